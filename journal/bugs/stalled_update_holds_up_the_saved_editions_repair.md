# An update without a seeder holds up the repair of the saved edition

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** In a daemon, an update had lost its only seeder. The reader lost a file of the saved edition, whose seeder was online, and ran
`get OLD --update`. The file was not fetched, since "a new edition is about to replace it". This is a regression of
[the fix for the opposite case](update_waits_for_good_behind_the_last_updates_repair.md). Before that, the file came back, although the command then waited too.

**Cause.** `arrange` in `client/download_order.py` stops the repair for any unfinished update of its folder, even one that cannot move.

**Fix.** Open. The repair could go on until the update is ready to take the folder.

**Test.** The strict expected failure is a case of `test_an_update_without_a_seeder_lets_the_saved_edition_be_repaired` in
`tests/client/test_known_issues_with_controls.py`.

**Cost.** None.

**Failed attempts.** None was built.
