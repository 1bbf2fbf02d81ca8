# A share seeded what a download had given out, and its owner had excluded

**Found by.** An independent tester of the gate.

**How it showed.** Another folder of the same home had a copy of the file, and went on serving it.

**Cause.** Only what shares had given out was withdrawn from the whole home.

**Fix.** Partly open. An exclusion from a copy that the daemon is seeding or mirroring now withdraws that content. Nothing records
that a removed download, or a command without the daemon, once seeded it. Such content is kept only from downloads, mirrors and
gateways.

**Test.** `test_no_share_seeds_what_a_download_gave_out_and_its_owner_then_excluded` in `tests/library/test_gate.py`, whose second
case is an expected failure.

**Cost.** None.

**Failed attempts.** None.
