# In a restored home, `prune` deleted files of the newest edition's copy

**Found by.** A tester of the operator's tools.

**How it showed.** Before the restored mirror had run, `prune` called the newest copy old, and deleted its unchanged files. With
the publisher off, no reader could get the collection.

**Cause.** It believed the home's edition, although the mirror's folder had a later signed one.

**Fix.** It refuses while the folder has a later edition than the home.

**Test.** `test_a_restored_home_prunes_nothing_before_it_has_caught_up_with_the_folder` in `tests/client/test_tidy_mirrors.py`.

**Cost.** `prune` reads the folder's edition once.

**Failed attempts.** None.
