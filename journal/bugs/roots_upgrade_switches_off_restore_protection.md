# After root had opened a service's home, its stamps stopped

**Found by.** The independent review of a58953ad, by reading. An independent tester of the operator's tools reproduced it.

**How it showed.** Root ran `home show` in a home of 0.1.0. A later restore by `rsync` went unnoticed, and served a withdrawn
file.

**Cause.** The upgrade wrote `exclusions.key` anew, as root's. Each of the service's commits then swallowed a PermissionError, and
kept its old stamp.

**Fix.** The keys, stamps and records that root makes belong to the home's owner. A key that cannot be read is replaced like a
damaged one. No commit keeps its old stamp.

**Test.** `test_the_files_that_root_makes_for_a_services_home_belong_to_the_service` and
`test_a_key_that_belongs_to_root_stops_neither_stamps_nor_records` in `tests/library/test_rollback.py`.

**Cost.** None.

**Failed attempts.** None.
