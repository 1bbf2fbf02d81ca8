# A mirror did not count some copies, and misreported a deletion

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `mirror_does_not_count_hidden_collections`, a publisher kept files in subfolders named
`.lanternfish`, and a mirror used three times its `--disk`. Reading the code showed two more faults. A copy with a
manifest and no piece was neither counted nor deleted. After an error halfway through a deletion, the mirror said that
it had kept the copy.

**Cause.** The mirror inferred whether it held a copy from a walk that skipped every folder of that name. It treated
every error in a deletion as a refusal.

**Fix.** A copy counts if its record says that it is saved, or if it has any file outside its own records. A copy with
only a manifest is deleted once its download has stopped. An error after a deletion has begun is reported as an
unfinished deletion, which the next scan completes; `tests/archive/test_every_disk_operation.py` checks that.

**Test.** In `tests/archive/test_copies.py`: `test_a_copy_is_counted_whatever_its_files_are_named`,
`test_a_copy_that_has_only_a_manifest_is_deleted_once_its_download_has_stopped`.

**Cost.** A download that yields its turn before its first piece may fetch its manifest again.
