# Scans named `licence-1901.pdf` were taken for a collection's licence

**Found by.** An independent tester of the last fixes.

**How it showed.** A copied subfolder of such scans did not get its collection's patterns, so `--all-new-files` gave out the next
private file.

**Cause.** Our own fix took any name that began with `licence`, `copying` or `readme` for a file that all collections have.

**Fix.** Only those whole names count, with or without an extension.

**Test.** `test_a_copied_part_gets_the_patterns_although_its_files_are_called_licences` in `tests/client/test_excluded_files.py`.

**Cost.** A common `LICENSE-MIT` and `README` bring another collection's patterns.

**Failed attempts.** None.
