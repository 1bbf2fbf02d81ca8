# A killed update hid the saved copy, dropped its files, or stranded the reader's own

**Found by.** The independent review of e2e0ed49.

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
crash until the next command.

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

## Two more gaps in recovery

**How it showed.** e2e0ed49 was killed with the folder absent, and the reader copied the earlier edition back from `replaced`.
Recovery then recorded that folder as the new edition. Separately, a bad sector in either copy of the journal stopped every
command in that folder.

**Cause.** One file that both editions share was taken as proof that the new files had arrived. Both copies of the journal
were read in one call.

**Fix.** A file has arrived only if its draft has gone. Each copy of the journal is read by itself.

**Test.** `test_an_earlier_edition_that_the_reader_copied_back_is_not_taken_for_the_new_one`,
`test_a_bad_sector_in_one_copy_of_the_journal_stops_no_recovery`.

**Cost.** None.

## Open: disks that cannot exchange two names

`test_a_killed_update_never_leaves_the_folder_absent_on_a_disk_that_cannot_exchange` still fails, and no order of steps can
make it pass. On such a disk, each atomic step creates, deletes or renames one name, and a rename can replace only a file or
an empty folder. Take two editions that differ in two files, and the first step after which `DIR/NAME` is no longer the
earlier edition:

- If the step acts on a name inside the folder, it changes at most one of the two files, or takes away the folder that has
  both. The result is a mixture, or an edition with files missing.
- If it acts on `DIR/NAME` itself, it cannot replace that folder, which is not empty. So it moves it away.

A crash can follow any step, so one of these states can be left behind. We choose absence, because nobody can mistake it for
an edition. Making `DIR/NAME` a symbolic link would avoid the choice, but exFAT has none, Windows reserves them for
administrators, and a download would no longer be a folder that can be moved or copied.

The argument does not cover a collection that is a single file, which is absent in the same way
(`test_a_killed_update_never_leaves_a_single_file_absent_on_a_disk_that_cannot_exchange`). We tried linking the earlier file into
`replaced`, checking that both names still led to it, and renaming the new file over it. The file was then absent after none of
41 kills, against 3 of 45. But a version that an editor saved just before that rename was destroyed, at 1 of 41 steps, whereas two
renames never lose one. The attempt was undone. It could not have helped exFAT, which has no links.

## Open: added files leave the folder for a moment

**How it showed.** After a kill just after the exchange, the reader's own files are only in `replaced` until the next command.

**Cause.** They move into the new edition after the exchange.

**Fix.** Open. Nothing is lost.

**Test.** `test_a_killed_update_leaves_added_files_in_the_folder`, an expected failure.

**Failed attempts.** No single step can both exchange the folders and move a file between them. So an added file is out of the folder
either before the exchange or after it, unless it has a stand-in in the waiting edition. We tried both kinds that can hold its bytes.

- **Hard links** (89117b40 to ab0d9488) passed that test, but a file with two names goes wrong when its owner works on it
  during the swap. Attacks found a save that was reverted, a deleted file that came back, and a recovery that was misled on a
  disk that ignores case. Those were mended. The last could not be: if the reader renames `notes` just before the exchange,
  the link brings that name back, and writing new notes there overwrites the renamed file. That destroyed a file in 3 of
  about 2,400 random runs on a real disk, even with a check just before the exchange. Nothing can keep other programs out of
  the folder, and lost data is worse than a file that returns late, so the links were removed.
  `test_a_new_file_does_not_overwrite_the_added_file_that_had_its_name` fails with them, and passes now.
- **Copies** were in the folder after all of 101 kills. But a copy does not follow its original. When the notes were edited
  just before the exchange, 3 of the kills left the earlier version in the folder, even after recovery, and the edit only in
  `replaced`.
