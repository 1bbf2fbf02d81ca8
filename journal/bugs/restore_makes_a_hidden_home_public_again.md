# A restore made a hidden home public again

**Found by.** An independent tester who checked records of requests against the promises.

**How it showed.** A public home was made hidden, and shared a folder. After a restore beside its record, it refused that share,
and accepted it with `--public`.

**Cause.** The record's kind counted only if the backup had none.

**Fix.** A record that is hidden makes the home hidden, unless it is a trial copy's.

**Test.** `test_a_home_that_was_made_hidden_after_the_backup_stays_hidden` in `tests/library/test_rollback.py`.

**Cost.** None.

**Failed attempts.** None.
