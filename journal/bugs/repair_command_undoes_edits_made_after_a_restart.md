# A waiting `verify --repair` undid later edits if the daemon restarted

**Found by.** An independent tester of the clients.

**How it showed.** `verify --repair` waited for a seeder, a file was edited, and the daemon restarted. The command then replaced the edited
file too. The edit was kept in `replaced`.

**Cause.** The command sent its request again, with the same permission to undo or accept any change.

**Fix.** A request that is sent again names the changes that its first attempt reported, as the page does. Any other change stops it.

**Test.** `test_a_repair_that_outlives_its_daemon_undoes_no_later_edit`.

**Cost.** If the daemon stops or is too busy before its first report, a `--repair` or `--accept` that has an edit to act on fails, and must be repeated.
