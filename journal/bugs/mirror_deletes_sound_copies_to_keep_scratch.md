# A mirror deleted sound copies to make room for what failed repairs had left

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** After two repairs had given up, a mirror kept their pieces, and deleted two of its four collections at once.

**Cause.** [An earlier fix](failed_verify_leaves_an_uncounted_copy_in_a_mirror.md) took `.lanternfish/repair-ID` off the limit. It also deleted
that folder with its copy without looking at the repair's locks.

**Fix.** The folder is not counted. Before each choice, the mirror deletes it, unless the repair holds one of its locks or the folder has a
file that the copy lacks. A repair that loses its files between its two locks changes nothing, and says so.

**Test.** `test_a_mirror_discards_a_repairs_pieces_unless_it_is_running_and_deletes_no_copy_for_them` and the test after it.

**Cost.** The pieces of a running repair, or of another account's, [can exceed the limit](repair_takes_a_mirror_over_its_disk.md).
