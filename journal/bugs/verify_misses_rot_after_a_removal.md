# `verify` called a folder intact although a file that a removed share had given out had rotted

**Found by.** The model-based test (`--scene everything --seed 780006`).

**How it showed.** A folder was published, gained a file, and was shared. The share was removed, and that file rotted. `verify`
listed the file as added, and called the folder intact.

**Cause.** A check learns of new files from the path's links, and removing a share forgets those that no edition has listed.

**Fix.** A check also reads each added file that still has the size and date with which it was hashed for a link, and reports it as
damaged if its content differs. No link is left from which to repair it, so the message asks for a backup. Once such a file is edited or
deleted, it counts as one that no link has had.

**Test.** `test_rot_is_found_in_a_file_that_only_a_removed_share_had` in `tests/client/test_checks.py`.

**Cost.** Those files are read too.

**Failed attempts.** At first the model was changed to expect less. That also hid the case in which the folder had been checked
before, where the guide promises to cover every file that is published afterwards. The model is as strict as it was.
