# `bag` denied that a moved download had been saved

**Found by.** The independent review of a58953ad.

**How it showed.** A download was moved, and a symbolic link left in its place. `verify` took that name, and `bag` refused it.

**Cause.** `bag` resolved the link before it looked for the record, which stays beside the link.

**Fix.** It finds the download as `verify` does.

**Test.** `test_a_moved_download_is_bagged_by_its_old_name` in `tests/archive/test_bag_command.py`.

**Cost.** None.

**Failed attempts.** None.
