# A repair moved a private edit to where other accounts could read it

**Found by.** An independent tester of the operator's tools.

**How it showed.** A file in a folder of mode 700 was replaced, and kept in a `replaced` folder of mode 755.

**Cause.** Those folders took the umask, whatever had protected the file.

**Fix.** The top folder of each replacement, and a repair's scratch folder, have mode 700. Root's repair gives the former to the
collection's owner.

**Test.** `test_a_replaced_file_is_closed_to_other_accounts` in `tests/archive/test_permissions.py`.

**Cost.** Colleagues cannot inspect the files that another account has replaced. On Windows the folders still inherit their
permissions.

**Failed attempts.** None.
