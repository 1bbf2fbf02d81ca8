# A path's own older link kept `--repair` from restoring a lost file

**Found by.** An independent tester of [an earlier fix](schedule_undoes_an_edit_shared_through_another_folder.md).

**How it showed.** A folder was shared. A file was added, shared through a subfolder, accepted, and then lost. `--repair` said that the loss had been
shared, and advised `--accept`, although the subfolder's link had the file and a seeder.

**Cause.** The path's own link was always taken to be later than the record. Only overlapping links had been given an order.

**Fix.** The own link does not protect a change if an overlapping link with a higher serial number has the recorded version. It still protects a
file that has its content, and the other overlapping links may still object. A file that was accepted, but that no link of this home has, is still left
alone, because nothing says whether the acceptance or the link came last.

**Test.** `test_the_paths_own_link_stops_a_repair_only_if_it_is_the_later_one` in `tests/archive/test_link_order.py`.

**Cost.** None.
