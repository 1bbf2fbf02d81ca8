# A share seeded what a download had given out, and its owner had excluded

**Found by.** An independent tester of the gate.

**How it showed.** Another folder of the same home had a copy of the file, and went on serving it.

**Cause.** Only what shares had given out was withdrawn from the whole home.

**Fix.** An exclusion from any download or mirror's copy withdraws that content from the whole home, whether or not it is known to
have been seeded.

**Test.** `test_no_share_seeds_what_a_download_gave_out_and_its_owner_then_excluded` in `tests/library/test_gate.py`.

**Cost.** Another share with the same file stops until its owner confirms it, even if the download never seeded.

**Failed attempts.** Withdrawing only what the daemon was seeding missed removed downloads, and commands without a daemon.
