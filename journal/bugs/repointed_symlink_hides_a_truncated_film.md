# A collection whose every file was cut short in its move was called intact

**Found by.** An independent tester of the operator's tools.

**How it showed.** It was one film, behind a symbolic link, and a script had shared it again.

**Cause.** A move was recognised only by a file that had kept its size.

**Fix.** Shorter files count too, if the new place has the old one's name, and none of its files is longer.

**Test.** `test_a_move_that_cuts_every_file_short_is_noticed` and `test_another_years_folder_of_the_same_name_brings_no_baseline`
in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** Ignoring the sizes altogether gave `2025/scans` the baseline of `2024/scans`, as a second tester showed.
