# A restored mirror deleted a collection that had been named with `--keep` since the backup

**Found by.** A tester of the operator's tools.

**How it showed.** The mirror deleted it seconds after its start. The publisher still had a copy.

**Cause.** The folder's note of the last request had only its size, so only a larger size stopped deletions.

**Fix.** The note has the names too. A mirror that lacks any of them deletes nothing until the command is run again.

**Test.** `test_a_restored_home_deletes_nothing_that_was_named_since` in `tests/client/test_kept_collections.py`.

**Cost.** The note gains a line for each name. One from 0.4.0 has none until the command is next run.

**Failed attempts.** None.
