# Boxes that swap names while their symbolic link moves are said to miss each other's files

**Found by.** An independent tester of moves and checks.

**How it showed.** The holdings went to a new disk, and two boxes changed names before the next publication.

**Cause.** Each baseline is stored under the link's name. A publication looks for it by the new real path, which no check has connected with
it yet, and so cannot drop the other box's files.

**Fix.** The inventory is in the collection's [one record](../one-place.md). The exchange is a question, and `--moved` exchanges the records.

**Test.** `test_boxes_that_swap_names_on_their_way_to_a_new_disk_miss_no_files` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None was built. Dropping the baseline that is stored under the link's name would also drop that of a box which the move
has emptied.
