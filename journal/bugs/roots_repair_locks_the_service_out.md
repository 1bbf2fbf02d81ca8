# After root's repair, a service could not read its own file

**Found by.** An independent tester of the operator's tools.

**How it showed.** `sudo lanternfish verify` repaired a file of mode 640. The new one was root's, and no reader could finish.

**Cause.** A replacement took the old file's mode, but not its owner, group or extended attributes.

**Fix.** It takes those too, as far as the account may set them. A lost file or folder takes the owner and group of the folder
above it. The same holds for a repair by `get`.

**Test.** `test_roots_repair_leaves_a_file_to_its_owner` in `tests/archive/test_permissions.py`.

**Cost.** None. An account other than root still becomes the owner of what it repairs.

**Failed attempts.** None.
