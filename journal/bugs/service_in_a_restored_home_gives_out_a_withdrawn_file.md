# A service lifted a restored home's hold on its files

**Found by.** The independent review of a58953ad.

**How it showed.** After a restore on a new disk and `home confirm`, an unattended `share` served a file that had been excluded
after the backup.

**Cause.** A hold made the review strict only for a command that could ask. Reading the fix showed two more ways past it:
`--all-new-files`, and a `--confirm` code that had been left in a service's command since an earlier restore.

**Fix.** A hold makes every review strict. Where no record vouched for the home, the waiver does not apply, and the code covers a
random name of that restore.

**Test.** `test_no_flag_that_a_service_repeats_lifts_a_hold` in `tests/library/test_rollback.py`.

**Cost.** After such a restore, a service exits with the question until a person has answered it once.
From then on it counts as a home that has excluded something, as a daemon's did already, so new files need the code or the waiver. A tester
reported that (`restored_service_is_asked_about_new_files_for_ever`). It is kept, since a lost pattern may have covered those files.

**Failed attempts.** None.
