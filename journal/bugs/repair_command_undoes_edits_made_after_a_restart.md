# A waiting `verify --repair` undid later edits if the daemon restarted

**Found by.** An independent tester of the clients.

**How it showed.** `verify --repair` waited for a seeder, a file was edited, and the daemon restarted. The command then replaced the edited
file too. The edit was kept in `replaced`.

**Cause.** The command sent its request again, with the same permission to undo or accept any change.

**Fix.** A request that is sent again after the daemon has stopped has an empty `seen`. If it meets an edit or a removal, it changes
nothing, and fails with advice to check again. One that a busy daemon has merely turned away is sent unchanged.

**Test.** `test_a_repair_that_outlives_its_daemon_undoes_no_later_edit` and
`test_a_check_that_is_sent_again_after_a_restart_undoes_and_accepts_no_edit`.

**Cost.** After a restart, `--repair` and `--accept` have to be typed again, even if nothing more has changed.

**Failed attempts.** At first, the request named the files that it had already reported. In
`resent_repair_undoes_a_later_edit_of_the_same_file`, a tester wrote one of those files anew, and the command replaced it.
