# A new schedule for a transfer did not reach the paths that it no longer held

**Found by.** A developer, by reading.

**How it showed.** A catalogue had a schedule, and then dropped a folder. A new schedule with its `id` left that folder's interval and terms as
they were, so the daemon went on undoing edits there after the permission had been withdrawn. The schedule of a mirror that had given up all
its copies could be neither changed nor cancelled.

**Cause.** Only [cancelling](cancelled_mirror_schedule_fails_on_deleted_copies.md) covered the former paths, and only if the transfer had a
present one.

**Fix.** Every schedule that is given by `id` applies to the former paths too. They never gain the permission to undo edits, since their owner
may be editing them now, so later collections inherit from a present path if there is one.

**Test.** `test_a_new_interval_reaches_a_transfers_former_paths`,
`test_a_former_path_loses_the_permission_to_undo_edits_but_never_gains_it`, and
`test_the_mark_of_a_cancelled_schedule_leaves_a_mirrors_next_copy_deletable`.

**Cost.** None. A copy that a mirror fetches again is a former path until then, so `insist` must be given again for it.

**Failed attempts.** None.
