# After a restore without a record, the waiver passes a folder that the backup does not know

**Found by.** An independent tester of the changes to restores.

**How it showed.** `--all-new-files` gave out a file that had been excluded after the backup, if its folder had a new path, or was
first shared later.

**Cause.** The restore's hold is on the backup's paths, and only a request that has one of them loses the waiver.

**Fix.** Open.

**Test.** The strict expected failure is `test_the_waiver_does_not_pass_a_restore_without_a_record_at_another_path` in
`tests/library/test_rollback.py`.

**Cost.** None.

**Failed attempts.** None was built. Refusing the waiver for every unknown folder while any path is held would never end, since a
moved folder's old path stays held. A fix could note the restore's date, and ask about any folder that is older.
