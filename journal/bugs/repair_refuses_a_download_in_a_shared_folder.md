# `--repair` refuses to restore a download that was saved inside a shared folder

**Found by.** An independent tester of an earlier fix.

**How it showed.** A download was saved inside a folder that was already shared. Before any check had passed, all its files were lost or truncated.
`verify --repair` refused, because the folder's link, which is older than the download, might be a later decision
(`repair_refuses_a_download_saved_in_a_shared_folder`).

**Cause.** Since a3a1d44b, a parent's link objects unless some file under the path is intact. A download has no place in the order of links.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
Links are no longer put in order, and none overrules a confirmed plan.

**Test.** `test_a_link_from_before_a_download_does_not_stop_the_repair_of_all_its_files` in `tests/archive/test_repair_plans.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** For a download, a parent's link without any file under the path was ignored. The expected failure then passed, but `--repair` refilled a
download that had been emptied on purpose and shared so. That is worse, and the change was dropped.
`test_a_download_that_was_emptied_and_then_shared_through_its_parent_is_not_refilled` fails with it. The two cases differ only in their order. Noting the
overlapping links as outdated when a download is first saved, as a clean check does, has not been tried.
