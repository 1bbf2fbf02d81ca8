# After one `sudo lanternfish verify`, a service could neither check nor repair

**Found by.** An independent tester of the operator's tools.

**How it showed.** `replaced`, the log of checks and the baselines had become root's.

**Cause.** Only some files were given to the owner, each by its own caller.

**Fix.** The functions that create files, folders and locks give whatever root makes to the owner of the folder that it is in.
Only backups of a key stay root's.

**Test.** `test_root_leaves_nothing_of_its_own_in_a_services_home_or_downloads` in `tests/archive/test_permissions.py`.

**Cost.** Root examines the folder at each write.

**Failed attempts.** None.
