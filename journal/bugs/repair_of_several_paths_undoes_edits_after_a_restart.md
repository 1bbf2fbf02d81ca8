# `verify A B --repair` that outlived its daemon undid a later edit in B

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The daemon was stopped while the repair of A waited for a seeder, and the user then edited a file in B. When the
daemon returned, the command replaced the edit and exited with 0. The edit was kept in `replaced`.

**Cause.** [An earlier fix](repair_command_undoes_edits_made_after_a_restart.md) withdrew the permission to undo or accept edits only
from the request that was sent again. Each further path was sent with the full permission.

**Fix.** Once a command has had to resume a check, it sends all of its later checks with an empty `seen` too.

**Test.** `test_a_restart_during_one_check_withdraws_the_permission_over_edits_from_the_next`.

**Cost.** After a restart, `--repair` and `--accept` have to be typed again for each remaining path that has an edit or a removal.
