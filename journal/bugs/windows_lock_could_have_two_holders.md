# On Windows, a deleted lock file could have had two holders

**Found by.** The lead developer, who read the lock because a second `get` had once succeeded under Wine.

**How it showed.** It has not been seen. That test's first `get` had probably ended, since nothing deletes its lock meanwhile.

**Cause.** A process that had locked a file asked only whether its name still exists. Windows 10 frees a deleted name at once, so
a third process could have made and locked a new file of that name.

**Fix.** It asks whether its own handle's file has been deleted, as other systems do.

**Test.** `tests/system/test_lock_files.py`, which also runs under Wine. Wine keeps a deleted name until the last handle closes,
so only real Windows could show the test failing without the fix.

**Cost.** None.

**Failed attempts.** None.
