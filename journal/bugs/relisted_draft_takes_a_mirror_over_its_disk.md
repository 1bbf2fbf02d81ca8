# A draft that was listed again took a mirror over its limit

**Found by.** An independent tester of [an earlier fix](limited_mirror_is_blocked_by_a_stranded_draft.md), on real processes.

**How it showed.** A collection was withdrawn while the mirror fetched it, another took its room, and it was listed again. The mirror
reached 150% of `--disk`.

**Cause.** That fix gave a stranded draft's room away, but every listed copy on the disk was still resumed.

**Fix.** Such a draft waits for the next review to measure it. No unfinished copy grows while the listed copies, at their whole sizes, exceed the limit.

**Test.** `test_a_draft_that_is_listed_again_does_not_grow_while_it_has_no_room` in `tests/client/test_mirror_room.py`.

**Cost.** Unfinished copies then wait for the next review that makes room.

**Failed attempts.** Charging it in full at once overlooked the copies that had been fetched since the last review.
