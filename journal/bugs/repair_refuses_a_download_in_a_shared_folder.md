# `--repair` refuses to restore a download that was saved inside a shared folder

**Found by.** An independent tester of an earlier fix.

**How it showed.** A download was saved inside a folder that was already shared. Before any check had passed, all its files were lost or truncated.
`verify --repair` refused, because the folder's link, which is older than the download, might be a later decision
(`repair_refuses_a_download_saved_in_a_shared_folder`).

**Cause.** Since a3a1d44b, a parent's link objects unless some file under the path is intact. A download has no place in the order of links.

**Fix.** Open. That commit stays, because without it a repair refills a folder that was emptied on purpose. Downloads could be ordered with links.

**Test.** `test_a_link_from_before_a_download_does_not_stop_the_repair_of_all_its_files` is a strict expected failure.

**Cost.** None.

**Failed attempts.** Not attempted, for lack of time.
