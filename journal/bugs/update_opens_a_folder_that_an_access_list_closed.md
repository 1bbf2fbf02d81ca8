# An update opened a folder that an access list had closed

**Found by.** A review of release 0.3.0.

**How it showed.** A folder had mode 700 and a list that admitted one colleague. After `get --update` it had mode 750 and no list.

**Cause.** Only files kept their attributes, and a mode's group bits are the list's mask. The setgid and sticky bits, default lists and
Windows' lists were lost too. What was kept was applied only after the swap, so a crash left the folder open.

**Fix.** `system.copy_permissions` copies all of it, before the swap, and removes lists that the original lacks. New entries inherit from
their folder. If the group or a list cannot be copied, the mode admits fewer accounts. Repairs use the same function.

**Test.** `tests/store/test_permissions.py`. The branch for macOS has not been run.

**Cost.** One more walk of the new edition. A read-only file now stays read-only. The draft of an update is still as open as
`.lanternfish`, which other accounts' checks must read. It holds only what anybody with the link can fetch.

**Failed attempts.** None.
