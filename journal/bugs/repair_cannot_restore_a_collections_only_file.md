# A collection's only file could not be restored

**Found by.** An independent tester of the operator's tools.

**How it showed.** `verify --only '*'` printed no plan, and blamed the disk.

**Cause.** A path with none of its files was always taken for an absent disk.

**Fix.** A person who names files with `--only` gets a plan, which still needs its confirmation.

**Test.** `test_a_collections_only_file_is_restored_if_a_person_names_it` in `tests/archive/test_repair_plans.py`.

**Cost.** None.

**Failed attempts.** None.
