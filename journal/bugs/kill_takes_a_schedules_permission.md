# A kill could take away a schedule's permission to undo edits

**Found by.** A developer, by reading.

**How it showed.** A process was killed just after it had drawn [a folder's mark](restored_schedule_undoes_accepted_edits.md), for a new link
or at the first start after an upgrade. From then on, a schedule with `--repair` only reported edits and removals.

**Cause.** The home noted the mark after it was written, so it took its own mark for another home's decision. The mark was also not synced.

**Fix.** A home that is up to date notes the new mark beside the old one before it is written, and forgets the old one afterwards. The mark
is synced. A `verify --accept` that is killed still suspends the permission until it is repeated, since its owner meant to keep the edits.

**Test.** `test_a_kill_while_a_mark_is_replaced_leaves_a_schedule_its_permission`. The sync has no test.

**Cost.** Four or five more syncs for each such mark. The home's note now holds two marks, and one with a single mark is still read.

**Failed attempts.** None.
