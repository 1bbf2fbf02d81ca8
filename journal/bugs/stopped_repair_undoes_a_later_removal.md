# What a stopped repair had fetched made `verify` undo a later removal

**Found by.** An independent tester of the clients, by reading the code. A developer then reproduced it.

**How it showed.** A repair fetched a file, and was refused or stopped before it swapped that in. The owner then deleted the file.
A plain `verify` put it back, although only `--repair` may undo a removal.

**Cause.** On a disk that cannot exchange two files, a repair can be killed between its two renames. Any replacement in
`.lanternfish/repair-ID` was taken as proof of that.

**Fix.** The proof now also needs the old file to be in `.lanternfish/replaced`, in a folder that has changed since the replacement
was written.

**Test.** `test_what_a_stopped_repair_has_fetched_does_not_undo_a_later_removal`.
`test_a_file_that_an_interrupted_repair_had_moved_aside_is_not_taken_for_a_removal` imitated the kill by deleting the file, which is
this very case. It now interrupts a real swap between its renames.

**Cost.** Somebody who empties `replaced` after such a kill must use `--repair` to get the file back.
