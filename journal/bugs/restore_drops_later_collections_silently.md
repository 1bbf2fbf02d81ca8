# After a restore, `--keep` dropped later collections without a word

**Found by.** A tester of the round.

**How it showed.** In `restore_drops_later_collections_silently`, a collection that was added after the backup left the
catalogue.

**Cause.** `--keep` goes by the home's own last edition, and the question about the newer one spoke only of exclusions.

**Fix.** The question, and the notice after signing, say that such collections are withdrawn. They name each one that the record
beside the home knows.

**Test.** `test_a_restored_home_names_the_later_collection_that_keep_would_drop` in `tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** Fetching the newer edition could identify a hidden publisher.
