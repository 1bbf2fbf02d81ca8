# Rot in a download was taken for an edit, and `--accept` recorded it as intact

**Found by.** An independent tester of the clients.

**How it showed.** A bit flipped, while the file's size and date stayed the same. `verify` did not repair it, and advised
`--accept`, after which the file counted as intact. In `accept_records_rot_in_a_download_with_added_files`, an update or a second
`get` had brought the file after an earlier `--accept`, and the second acceptance might not even name it. In
`rot_in_copied_download_is_taken_for_an_edit`, the download had been copied without its dates, and had passed a check since.

**Cause.** Once a download had a baseline, only the home's hash cache was asked for dates, and that knows nothing of files that
are downloaded later. The download's own record of dates was never renewed by a check.

**Fix.** The download's dates count for every file that is expected to be as it was downloaded, with or without a baseline. Each
check records the new date of a file that it finds intact. Rot that comes between a copy and its first check still cannot be told
from an edit.

A second tester still had rot accepted: through a symbolic link, in an original that `get` had put back after an accepted edit, and
after a check whose repair had failed. `--accept` now asks every download that holds the real path or lies in it, whatever the baseline says, and
dates are also recorded before a repair. A check still expects the accepted edit, so in the second case `get` is what repairs the file.

**Test.** `tests/archive/test_rot_in_downloads.py`.

**Cost.** The first check after a copy reads the files twice, and writes to the download's record. `--accept` also reads a
download's unedited files once more.

**A failed attempt at rot between a copy and its first check (K25).** If no file had kept its date, and at least half were intact, a check
took the dates for a copy's, and put the files that differed at the same size in doubt. That caught the rot. But an independent tester showed
that `sed -i` on all files looks the same ([`redaction_by_sed_is_called_corruption`](redaction_by_sed_is_called_corruption.md)), which is plain use
and worse, so it was undone. `test_rot_in_a_copy_without_dates_is_not_taken_for_an_edit` is an expected failure. Still to try: require the
folder's own inode to be new too, and leave such a file out of the default plan.
