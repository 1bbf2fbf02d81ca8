# After a restore without a record, the waiver passes a folder that the backup does not know

**Found by.** An independent tester of the changes to restores.

**How it showed.** `--all-new-files` gave out a file that had been excluded after the backup, if its folder had a new path, or was
first shared later.

**Cause.** The restore's hold is on the backup's paths, and only a request that has one of them loses the waiver.

**Fix.** The home notes when it was restored. A path that has never been answered for is held like the backup's own, if any of its
files is older than that.

**Test.** `test_the_waiver_does_not_pass_a_restore_without_a_record_at_another_path` in `tests/library/test_rollback.py`.

**Cost.** A service in such a home is asked once about each new folder of old files, until `home confirm --up-to-date`. A folder
whose files have all been copied without their dates passes for new, as it does in any home.

**Failed attempts.** Refusing the waiver for every unknown folder while any path is held would never end, since a moved folder's
old path stays held.
