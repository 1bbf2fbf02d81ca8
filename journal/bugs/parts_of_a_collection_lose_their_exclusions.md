# With `--all-new-files`, excluded files went out from parts that were copied or moved

**Found by.** An independent tester of moves and checks.

**How it showed.** There were six ways: the excluded file was edited in the copy; it arrived a night after the rest; the part spent a night
outside the holdings; its collection was no longer listed; the copy replaced files of the same names; and a new file was put in an excluded
folder after a merge.

**Cause.** An exclusion followed only if the published files of a listed collection showed, in that very request, where a part had come
from.

**Fix.** [The home recognises the excluded files themselves](../excluded-files.md), and an excluded folder stays excluded as a whole.

**Test.** `tests/client/test_excluded_files.py`.

**Cost.** A script stops with a question in the first five cases.

**Failed attempts.** None.
