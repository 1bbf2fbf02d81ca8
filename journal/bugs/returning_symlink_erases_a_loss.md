# A symbolic link that returned from another collection erased a loss from the first one's baseline

**Found by.** An independent tester of the fixes to moves and exclusions.

**How it showed.** An acceptance through the link never named the lost file, and the folder was then called intact.

**Cause.** The link's baseline still counted as the continuation of the one that it had left behind.

**Fix.** Accepting changes at that place ends the connection.

**Test.** `test_a_symbolic_link_that_returns_from_another_collection_erases_no_loss` in `tests/client/test_baselines.py`.

**Cost.** If a collection returns, and a change is accepted before any other check, its real path reports the changes that were accepted
meanwhile.

**Failed attempts.** None.
