# A schedule without `--repair` undid a redaction that had kept its size and date

**Found by.** A review of the open bugs.

**How it showed.** An owner shared a folder that a friend also seeded, and scheduled its checks. With the daemon stopped, the owner overwrote a name in one
file, keeping its size and date. After the restart, the schedule fetched the unredacted text and put it back, even if a second home had already shared the
redacted folder.

**Cause.** Such an edit cannot be told from corruption, and every check repaired corruption by itself.

**Fix.** [Only a person changes a person's files](../repair-plans.md). Outside a download, a check only lists such a file in a plan.

**Test.** `test_a_schedule_undoes_no_redaction` in `tests/client/test_confirmed_repairs.py`.

**Cost.** Real corruption in a person's own folder waits for a confirmation. Inside a download, such an edit is still taken for corruption, and is kept in
`.lanternfish/replaced`.

**Failed attempts.** None.

**Inside a download (K2).** Three kinds of edit are no longer undone: one that was saved as a new file with the old date, one whose
date looks like a change of time zone, and, by a second `get`, one of a file with another hard link. An edit in place that keeps size and
date is still open, as is a running seeder's restoring of a linked file. [The attempts](../files-in-doubt.md#signs-of-a-write) are
recorded, and `tests/archive/test_edits_that_look_like_rot.py` has the tests and the expected failure.

**By the difference.** A check, scheduled or not, now compares the file with its original once that has arrived (`archive/hidden_edits.py`). If the
change time allows a write, and some sector differs in more than one byte but has not been wholly replaced, nothing is repaired. The file then counts
as edited, for `get` and a seeder too (`test_a_check_undoes_no_redaction_in_place_but_repairs_a_bad_sector`). A wrong guess costs a plan, and lets
`--accept` take that file. The comparison reads both files once.

Still open are an edit of one byte or of whole sectors, and any edit in place that `get` or a seeder meets before a check does, since those set the
file aside before they have the original. The change time alone would cover them. It was not built again: a test from outside the kernel can make rot
only by writing, so the repair of rot (P55) could no longer be shown on real processes.
