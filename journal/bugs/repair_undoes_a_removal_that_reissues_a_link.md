# `--repair` undid a removal whose share gave a subfolder a link that it had had before

**Found by.** An independent tester of [an earlier fix](schedule_undoes_an_edit_shared_through_another_folder.md).

**How it showed.** A subfolder was shared, a file was added to it, and its parent was shared. The file was deleted, and `--repair` of the parent
waited for a seeder. Meanwhile the subfolder was shared again, under its first link. The repair then put the file back. In a second scene, the
subfolder's share was removed and made again, and a later `--repair` took its link for one that a check had already outdated.

**Cause.** A waiting repair compared links by their content, so it did not see one being issued again. And the next serial number was worked
out from the links that remained, so a removed link's number came round again.

**Fix.** A repair that undoes an edit or a removal stops if the path, or one that overlaps it, has been issued any link since the check. A link that is
issued again also draws new marks if its path overlaps another, so that a [restored schedule](restored_schedule_undoes_accepted_edits.md) sees it. A
path's record keeps its highest serial number after its links have been forgotten.

**Test.** `test_a_waiting_repair_stops_if_a_removal_is_shared_under_an_earlier_link` and
`test_a_link_that_is_issued_again_after_its_share_was_removed_is_not_outdated` in `tests/archive/test_link_order.py`, and
`test_nor_does_it_if_the_edit_gave_a_subfolder_its_last_link_again` in `tests/client/test_restored_homes.py`.

**Cost.** A path's record gains `highest_serial`, which earlier releases ignore. Where paths overlap, sharing one of them again now counts as a
decision even if nothing has changed: a waiting repair must be run again, and a restored home or another home must be given `--repair` again. Each
share looks in the home for a mark of each of its files and folders.
