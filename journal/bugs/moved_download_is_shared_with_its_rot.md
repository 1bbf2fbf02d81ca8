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

A first `verify .` from inside a moved download used to record its rot as the baseline. It is now refused, with the name to use, if the
shell's `PWD` leads through the link. `PWD` only ever causes that refusal, and never becomes the name of a path, unlike in the failed attempt
below (`test_a_first_check_from_inside_a_moved_download_does_not_record_its_rot`).

A move leaves the record behind, and a symbolic link cannot be found from its target. So the home also keeps fingerprints of what it
saves, and [recognises the files in any place](../files-in-doubt.md#files-that-are-moved-or-copied)
(`test_rot_in_a_download_is_recognised_in_its_new_place`). `share .` first takes those of the download that `PWD` leads through
(`test_a_share_from_inside_a_moved_download_does_not_give_out_its_rot`).

**What cannot be known.** If another home made the download, this one never saw it, and it is named only by its new place, nothing
tells it from the user's own folder. `test_rot_in_a_moved_download_is_not_given_out_from_its_new_place` stays an expected failure for
that. `verify` of the new place says that its first check proves nothing.

**Test.** `test_rot_in_a_moved_download_is_not_given_out_or_recorded_under_any_name`,
`test_rot_in_a_moved_single_file_is_not_accepted_and_is_repaired`, `test_a_repair_of_a_moved_single_file_does_not_undo_a_later_edit`,
`test_rot_in_a_download_within_a_shared_folder_is_given_out_only_as_an_edit` and
`test_rot_behind_a_link_that_a_share_skips_is_no_obstacle`.

**Cost.** Sharing makes one more `stat` for each folder, and for each file of a download that it overlaps. It also reads the
records of downloads in every folder above the path, and not only in its parent. A folder that holds a
download whose rot was first hashed as content is refused until that file is repaired, touched or excluded.

**Failed attempts.** 06c14ce8 went by the shell's `PWD` if that led through the link, and looked for links to the shared path in the
folders of the daemon's downloads. It cured `share .` and the listed download, but was undone, because an independent tester found two
worse bugs that it caused:

- `hung_download_folder_blocks_every_share`: one hung disk that a download folder was on, or had a link to, blocked every share on
  healthy disks, although no download had been moved. A request must read only its own paths.
- `share_dot_in_a_moved_download_skips_the_first_withdrawal`: `.` became a name that the home had never seen, so a refused
  `share . --exclude` no longer withdrew the file. If the new place had another name, an unchanged folder also got a new link.
