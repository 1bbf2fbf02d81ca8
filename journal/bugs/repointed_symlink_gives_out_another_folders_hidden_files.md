# An unrelated folder behind the same symbolic link gave out its hidden files

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `current` was pointed from one year to the next. `verify` also called the new year damaged.

**Cause.** [An earlier fix](repointed_symlink_gives_out_an_excluded_file.md) copied the whole record at any repointing.

**Fix.** Exclusions always follow, and `--hidden` never. The baseline follows only if the new place has one of the
files.

**Test.** `test_another_folder_behind_the_same_symbolic_link_gets_only_the_exclusions` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
