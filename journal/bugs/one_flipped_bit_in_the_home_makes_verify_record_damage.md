# After one flipped bit in the home, `verify` took a truncated file for the reference

**Found by.** A tester of restores and upgrades.

**How it showed.** The home was salvaged. `verify` called its next check of a shared folder the first, recorded a truncated file, and exited with 0.

**Cause.** Only a path's record referred to its inventory, and a path without a record counted as new.

**Fix.** [A lost record is never a first visit](../lost-records.md). A salvage or a restore marks each place of which it finds a trace but no record,
and a check of that place fails until `--accept`.

**Test.** `tests/library/test_lost_inventories.py`, whose first three tests damage each file, table and page of a home in turn.

**Cost.** A salvage, and the first use of a copied home, read the logs of checks once. The marks are new files in `fixity`.

**Failed attempts.** None.
