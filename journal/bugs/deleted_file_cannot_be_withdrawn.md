# A file that had been deleted, or whose second copy had been redacted, could not be withdrawn

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** An owner deleted a private file that had gone out, and then excluded it. The exclusion was refused,
and the home's other collections went on serving the same bytes. In a second scene, the folder had two copies, of which
one was excluded and one was overwritten with as many bytes. The exclusion was accepted, but withdrew nothing.

**Cause.** A new pattern had to match something on the disk. Content counted as still given out, and so was spared, if a
file had the old name and size.

**Fix.** A pattern may also match a file that the folder has given out. If all such files have gone, the request's new
files must be confirmed even at a first exclusion, since one may be the private file under another name. Content is
spared only if the file that stays has its old date, or is read and has the same bytes.

**Test.** `test_a_file_that_has_been_deleted_can_still_be_withdrawn`,
`test_a_first_exclusion_of_a_file_that_has_gone_asks_about_what_has_come` and
`test_a_second_copy_that_has_been_redacted_does_not_keep_content_from_being_withdrawn` in `tests/client/test_withdrawing.py`.

**Cost.** Such a first exclusion asks about new files.

**Failed attempts.** None.
