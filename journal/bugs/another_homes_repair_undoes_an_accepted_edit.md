# A repair undid an edit that another home had accepted meanwhile

**How it showed.** One home waited for a seeder, to undo an edit with `verify --repair`. Another home accepted that edit. The
repair then put the earlier version back, and the edit was only in `replaced`.

**Cause.** A repair looked for acceptances only in its own home.

**Fix.** While a repair's scratch folder exists, an acceptance is also counted in the destination, under its lock. The repair
compares that count before it moves anything.

**Test.** `test_a_waiting_repair_does_not_undo_an_edit_that_was_kept_meanwhile`, in the case "accept in another home".

**Cost.** A file of a few bytes in `.lanternfish`. An acceptance goes unnoticed if it comes between the repair's check and the
making of its scratch folder, or from a user who cannot write to `.lanternfish`. The edit is then kept in `replaced`, as before.
