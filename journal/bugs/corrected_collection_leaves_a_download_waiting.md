# A download whose collection was corrected waited without advice

**Found by.** The independent review of a58953ad, from [the journal](../editions.md).

**How it showed.** It said only that nobody was seeding, or that no seeder had answered, for good.

**Cause.** A correction ends the old link, and nothing on the network tells that from an owner who is away.

**Fix.** After a minute without a seeder, the reason names both possibilities, and says how to get the current link. The download still cannot know
which is true, so it goes on waiting.

**Test.** `test_a_download_whose_link_has_ended_says_what_to_do`. `test_a_download_whose_link_has_ended_fails` is an expected failure.

**Cost.** None.

**Failed attempts.** Neither was built. Looking catalogues up at a stall would let a seeder learn which ones its reader follows. A notice that the link has
ended cannot be trusted: a link names no owner, so anybody who has it could end everybody's download.
