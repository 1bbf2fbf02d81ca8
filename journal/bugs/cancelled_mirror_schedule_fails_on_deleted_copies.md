# Cancelling a mirror's schedule started endless failing checks of its deleted copies

**Found by.** An independent tester of the fixes to saved state, on real processes.

**How it showed.** A mirror with a schedule deleted a copy to stay within `--disk`. After the user chose "Never", or removed the mirror and
its folder, `list` warned that the deleted copy did not pass its check.

**Cause.** Both requests covered only the transfer's present paths. Cancelling also detached the other schedules from the transfer, and [only
attached ones passed over a deleted copy](schedule_checks_a_mirrors_deleted_copies.md).

**Fix.** Cancelling by `id`, and removing a transfer, also end its schedule for the paths that it no longer holds. Every schedule passes over
a copy that its mirror has deleted.

**Test.** `test_ending_a_mirrors_schedule_starts_no_checks_of_its_deleted_copies`.

**Cost.** A schedule that names a mirror's copy by path no longer warns when the mirror deletes that copy. It still reports any other loss.

**Failed attempts.** None.
