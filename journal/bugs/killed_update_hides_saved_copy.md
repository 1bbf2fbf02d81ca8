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

## Gaps in that fix

**How it showed.** Each release was killed at every rename of an update, and the other release then ran.

- After e2e0ed49 was killed, `get --update --only` said `saved` with none of the earlier files, the next edition's update
  left the reader's notes in `replaced` without a word, and `verify` found the folder missing.
- After this release was killed, e2e0ed49 said `saved` without the notes, or called an intact folder damaged.
- One bad bit in the journal, or emptying `replaced` before recovery, left records that did not name the folder's edition.

**Cause.** Recovery knew only its own journal, which e2e0ed49 neither writes nor reads. A damaged journal was taken for an
incomplete one, and a missing `replaced` folder for a swap that had not happened.

**Fix.** `store/unjournaled.py` undoes or completes an update of e2e0ed49, before any `get` or `verify` in that folder.
During a swap, both editions' records carry a format version that earlier releases refuse. The journal is stored twice,
and commands stop with a message if both copies are damaged. Without `replaced`, the folder's own files say which edition
it holds.

**Test.** `tests/store/test_interrupted_updates.py`.

**Cost.** A swap makes about a dozen more syncs. After a crash in one, an earlier release cannot use that download until
this release has run there.

**Open.** The two waits under the first "Cost" remain, as
`test_a_killed_update_never_leaves_the_folder_absent_on_a_disk_that_cannot_exchange` and
`test_a_killed_update_leaves_added_files_in_the_folder` show. Without an exchange, no single step can replace a folder
that has contents. Hard links to the added files, made before the exchange, might close the second, and were not tried.
