# One mirror's damaged file made another in the same folder delete its copies

**Found by.** An independent tester of the clients.

**How it showed.** A mirror repaired a file, and then gave up that copy. Another mirror in the same folder counted the damaged file
against its own `--disk`, and gave up its sound copy to other seeders. In `refetched_copy_can_never_be_deleted`, the first mirror fetched
its copy again, and would then never delete it.

**Cause.** The copy's folder outlasted the copy, without a marker. It so counted [against every
mirror](repair_takes_a_mirror_over_its_disk.md), and passed for a person's download.

**Fix.** A mirror that deletes a repaired copy leaves a marker, by which the damaged files count against it alone. A folder with
nothing but such files is nobody's download.

**Test.** `test_the_damaged_files_of_a_deleted_copy_count_only_against_its_own_mirror` and
`test_a_copy_that_is_fetched_again_after_a_repair_can_be_deleted_again`.

**Cost.** An empty file stays in `.mirror`, which earlier builds ignore. The damaged files of copies that they deleted still count against every mirror.
