# A download's rot was taken for an edit, or given out, if the download was reached by another path

**Found by.** An independent tester of the clients.

**How it showed.** A download was moved to a larger disk, with a symbolic link in its place, and one bit rotted. `share` gave out
the rotten file under a new link. In `accept_records_rot_in_a_moved_single_file` the download was one file, so `verify` took the rot
for an edit, and `--accept` recorded it as intact. Conversely, such rot blocked `--accept` for a share that skips the link.

The tests showed three more cases. `share` gave out the rot from a subfolder of a download, or from a folder that holds one. A second
link to the first hid the download from `verify`. A waiting `--repair` of a moved single file undid a later edit.

**Cause.** `share`, `verify` and `--accept` each looked for a download's record in their own way. For a single file, the size and date
were read from the link.

**Fix.** The record is looked for beside every name that the path leads through, and files are matched by their real paths. Sizes and
dates are those of the real file. `share` and `--accept` use one function, `unedited_downloads`.

`share .` inside such a download named only its new place, because the system gives the working folder's real path. It and `catalogue publish` now go
by the shell's `PWD` if that leads through the link, so the collection takes the link's name. A share also looks for links to its path in
the folders of the downloads that the daemon lists.

**Open.** A download that is named only by its new place is taken for the user's own folder if no running daemon lists it, or if no link was
left. `test_rot_in_a_moved_download_is_not_given_out_from_its_new_place[False]` shows that. No check can tell the two apart: a move leaves
the record behind, a symbolic link cannot be found from its target, and the home keeps no list of past downloads, which another home may
have made. The folder and the home are then exactly what they would be if the user had written those bytes. `verify` of the new place says that its
first check proves nothing.

**Test.** `test_rot_in_a_moved_download_is_not_given_out_or_recorded_under_any_name`,
`test_rot_in_a_moved_single_file_is_not_accepted_and_is_repaired`, `test_a_repair_of_a_moved_single_file_does_not_undo_a_later_edit`,
`test_rot_in_a_download_within_a_shared_folder_is_given_out_only_as_an_edit` and
`test_rot_behind_a_link_that_a_share_skips_is_no_obstacle`; also
`test_a_share_from_inside_a_moved_download_does_not_give_out_its_rot`.

**Cost.** Sharing makes one more `stat` for each folder, and for each file of a download that it overlaps. It also reads the
records of downloads in every folder above the path, and not only in its parent. A folder that holds a
download whose rot was first hashed as content is refused until that file is repaired, touched or excluded. Each share lists the daemon's download folders once.
