# `--moved` of a parent folder dropped the checksums of what 0.3.0 had only checked

**Found by.** A tester of restores and upgrades.

**How it showed.** After an upgrade and a copy to a new disk, `verify --moved OLD NEW` recorded a truncated master as the reference.

**Cause.** Such a path had only a file that is named after its hash, and a move looked for collections only among the database's records.

**Fix.** While the home has such files, or marks of [lost inventories](../lost-records.md), a declared move walks the new folder, and tries each path
under its old name.

**Test.** `test_a_move_takes_along_what_an_earlier_release_had_only_checked` in `tests/library/test_lost_inventories.py`.

**Cost.** In such a home, a move lists the new folder's tree once. Other homes list one folder of their own.

**Failed attempts.** The log of checks has the old paths, and was not used, since `--log` may have sent them elsewhere.
