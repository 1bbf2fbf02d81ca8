# `list` went on calling a share damaged after it had been repaired

**Found by.** An independent tester of an earlier fix.

**How it showed.** A folder with a rotten file was shared, with a warning. `verify` repaired the file, and a reader saved the link. `list` then showed both
"Damaged, so readers cannot finish" and "Checked: intact".

**Cause.** The scan's warning was kept as text for as long as the share ran.

**Fix.** The share keeps the list of damaged files, reads one again when it has changed on disk, and drops it from the warning once it is intact. The warning
could not be left to the seed, which learns of corruption only when a reader asks for the piece.

**Test.** `test_a_scans_warning_ends_with_the_repair_of_its_last_file` in `tests/client/test_damage_notice.py`.

**Cost.** Each damaged file is read once more, and its date is looked at every five seconds until it has been repaired.
