# What was left of a pruned copy was taken for a whole one

**Found by.** A tester of mirrors.

**How it showed.** Every later check failed. If the publisher then allowed that edition, the mirror waited for a seeder for good,
although it had every byte (`pruned_mirror_never_finishes_once_the_edition_is_allowed`).

**Cause.** `prune` changed a copy's record only if all of the copy had gone.

**Fix.** Files leave the record before they are deleted, and any that stay are put back. Such a copy no longer counts as saved,
and when it is wanted again it links to the current copy's files.

**Test.** `test_what_was_pruned_leaves_the_copys_record` and
`test_a_pruned_edition_is_rebuilt_from_the_current_copy_once_it_is_allowed` in `tests/client/test_tidy_mirrors.py`.

**Cost.** A mirror reads each copy's record at its start, where it only looked for it. A copy that 0.4.0 has pruned cannot be told
from a damaged one, and still fails its check.

**Failed attempts.** None.
