# An old home lists a download again that an update has replaced

**Found by.** The independent check of the promises.

**How it showed.** In two storms over whole machines (seed 39004 at f5c72a4e, and 38016 at 1d790938), a restored daemon listed
an earlier edition's download as `looking`, with fewer verified bytes than it had reported.

**Cause.** The update removed that transfer from the home, and the backup still has it. The daemon notices that another
edition has taken its place, but keeps the transfer waiting.

If the backup was made before the download had begun, and the later edition only dropped files, it was worse: the revived
download adopted the folder, fetched the dropped files again, and so undid the update.

**Fix.** An update writes down in the destination, as `former-ID`, that the earlier edition was saved there and under which
name. Each request records which edition, if any, had already replaced its link. A stored download whose place another edition
has taken since its request is removed, as the update removed it from the home that was lost. The daemon checks this before its
first answer, even for a paused download, and again whenever a download locks its destination.

**Test.** In `tests/client/test_destinations.py`: `test_an_old_home_does_not_revive_a_download_that_an_update_has_replaced`,
`test_an_old_home_does_not_bring_back_a_file_that_an_update_dropped`, and the three tests after it.

**Cost.** One small file stays for each replaced edition, and a swap makes two more syncs. A daemon also drops, at its next
start, a download that a command in another home has updated.

**Failed attempts.** None. Removing every saved download whose folder holds another edition was rejected unbuilt: the folder may
be on another disk at the same mount point, and an early backup does not know the folder's name.

## Updates that an earlier release made

**How it showed.** Those updates wrote no `former-ID`, so an old home still revived the download, and could bring back a file
that the update had dropped.

**Fix.** An update that changes or drops a file keeps the earlier edition's records in `replaced`, and has done so in every
release. They now serve as `former-ID` does. So does the `lineage` that be7f61bf wrote, if it is the hash of this edition's name.

**Test.** `test_an_old_home_does_not_bring_back_a_file_that_an_earlier_releases_update_dropped`,
`test_an_old_home_does_not_revive_a_download_that_a_lineage_names`.

**Cost.** Starting a download that is not saved lists the `replaced` folder, and reads each saved download's `lineage`.

An update by e2e0ed49 may have left no trace. A restored home now [waits for its owner](../restored-homes.md), and lists the
download, which can be removed first (`test_an_old_home_whose_update_left_no_trace_lists_its_download_and_lets_it_be_removed_first`).

## A wanted download was dropped

The reader deleted an updated folder, asked for the earlier edition again, and made an empty folder of that name. The next start
removed the download, because the later edition's record had outlived its files. An empty folder now counts as no edition
(`test_an_empty_folder_is_not_taken_for_the_edition_that_once_replaced_a_download`). This costs one listing of the folder.
