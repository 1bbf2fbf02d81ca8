# A lasting link ignored a mirror's corrected edition

**Found by.** An independent tester of the clients.

**How it showed.** With the newest edition unserved, `get` resolved to the link of the edition that it held, and waited for ever.
A reader who held none failed, although it had just fetched the mirror's.

**Cause.** The resolver gave up after 30 s, just as the subscriber would have fallen back. It also read which edition was held
before the update.

**Fix.** It waits up to a minute longer while the ring offers an untried advance, and reads the held edition afterwards.

**Test.** `test_a_lasting_link_takes_a_mirrors_edition_if_nobody_serves_the_newest` in `tests/client/test_citing.py`.

**Cost.** That minute, if the mirror does not deliver.

**Failed attempts.** None.
