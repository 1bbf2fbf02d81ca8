# `--repair` undid an edit that had been shared through a subfolder or a parent

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A folder had a schedule with `--repair`. A file in it was redacted, and its subfolder was shared. The next check put the
earlier text back, so the folder's link served it again, and nobody could finish the new link.

**Cause.** A repair consulted only the links of the very path that it was given.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
No edit is undone unless it is named and confirmed. Links need no order, so those of earlier releases stop nothing.

**Test.** `test_a_schedule_undoes_no_redaction` in `tests/client/test_confirmed_repairs.py`.
`test_no_overlapping_link_stops_a_confirmed_repair` in `tests/archive/test_repair_plans.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** 557ca540 guessed the order from the checked path's earlier links, and took a version that was in none of them for a
later one. It still undid a removal, and an independent tester showed that it guessed wrongly in both directions:

- `older_overlapping_link_stops_repair_of_a_lost_file`: a folder was shared, a file was edited, its subfolder was shared, and the file was lost.
  `--repair` of the subfolder refused, and said that the loss had been shared.
- `repair_brings_back_a_version_withdrawn_by_a_revert`: a return to an earlier version was shared only through a subfolder, and the file was
  lost. `--repair` restored the withdrawn version.
