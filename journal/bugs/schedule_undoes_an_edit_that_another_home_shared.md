# A schedule undid a redaction that another home had shared through a subfolder or a parent

**Found by.** An independent tester of an earlier fix.

**How it showed.** A daemon with `verify --repair --every` was stopped. A file was redacted, and a second home shared its subfolder. When the
daemon was started again, it put the unredacted text back, and kept the redaction in `.lanternfish/replaced`.

**Cause.** A new link changed [the marks](restored_schedule_undoes_accepted_edits.md) only of its own path, and of those that the same home shares.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
No schedule undoes an edit, so homes need not tell each other of their links.

**Test.** `test_a_schedule_undoes_no_redaction` in `tests/client/test_confirmed_repairs.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** A link was made to tell each marked folder inside it whose files differ from its last link. The case for a parent then passed. It was not
merged, because the wider tests did not finish in time, so it remains the fix to try. It misses a link that is issued again, an emptied folder, and a schedule
for a single file. Looking beside each file too took 0.44 ms a file on a busy machine. A parent's first link would also
[take the permission from another home's schedule](unchanged_share_ends_a_waiting_repair.md), although nothing had changed.
