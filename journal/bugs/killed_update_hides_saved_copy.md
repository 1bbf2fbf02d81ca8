# A killed update hid the saved copy, dropped its files, or stranded the reader's own

**How it showed.** In `killed_update_hides_saved_copy`, `DIR/NAME` was absent after a kill. In
`killed_update_drops_saved_files`, `get --update --only` then said `saved` with none of the earlier files in place. In
`killed_update_strands_added_files`, the reader's notes stayed in `replaced`, and the next update did not say so.

**Cause.** The swap was two renames and a merge, and only the same command could finish them. It inferred what to
inherit from a folder that was no longer there.

**Fix.** The destination's journal lists the new edition's files before anything moves. `store/swap.py` gathers them,
and exchanges the two folders atomically on Linux and macOS. Whoever next takes the lock, including `verify` and any
`get` in that folder, undoes a swap that had not happened, and completes one that had. Just before the swap, an update
checks that the earlier edition has gained no files that it would drop. `tests/archive/test_every_disk_operation.py`
kills each command, and fails one call, at every disk operation.

**Test.** In `tests/store/test_place.py`: `test_a_killed_update_never_leaves_the_folder_absent`,
`test_a_killed_update_of_some_files_still_inherits_the_others`,
`test_the_next_update_brings_back_the_files_that_a_killed_one_had_set_aside`, `test_recovery_may_itself_be_cut_short`,
`test_an_update_of_some_files_stops_if_more_were_saved_meanwhile`.

**Cost.** Recovery from a crash around the exchange may hash the new edition once, because only the contents show
whether an exchange has happened. Windows, exFAT and NFS cannot exchange names, so there the folder is absent from the
crash until the next command. On any disk, the files that the reader added return only with the next command.

**Failed attempts.** The first version failed the test that injects errors: one failed read of the earlier record made
it look absent, so the reader's notes were not moved back. Reads are now repeated once after an I/O error, and the
journal always names the edition that was checked.
