# After a restore, a script published a withdrawn collection again

**Found by.** An independent tester of the operator's tools.

**How it showed.** Beside its record, a confirmed home's nightly `publish --keep --all-new-files` listed a collection that had
been taken down after the backup.

**Cause.** `--keep` took the backup's list, and a collection that was taken back was forgotten once that had been signed.

**Fix.** Whatever leaves an edition stays taken back until a request names it again, and [the record carries
that](restore_allows_an_ended_edition_again.md).

**Test.** `test_nor_does_a_script_that_keeps_the_backups_collections_list_it_again` in `tests/client/test_restored_homes.py`.

**Cost.** None.

**Failed attempts.** None.
