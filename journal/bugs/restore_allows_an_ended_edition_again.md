# A restored publisher allowed an edition that it had ended

**Found by.** Two independent testers, each by themselves.

**How it showed.** After a restore beside the record, the next `publish` silently allowed an unredacted edition again, and mirrors
served it.

**Cause.** An edition inherits the allowances of the home's last one, which was the backup's. An ending was forgotten once it had
been signed, and the record had none.

**Fix.** An ended link is remembered until it is allowed again, and the record beside the home carries all that has been taken
back. It now also carries the excluded files of downloads, and a gateway's subscriptions.

**Test.** `test_an_edition_that_was_ended_after_the_backup_is_not_allowed_again` in `tests/client/test_other_editions.py`, and the
last two tests of `tests/library/test_rollback.py`.

**Cost.** A gateway keeps a record beside its home, even if it seeds nothing.

**Failed attempts.** None.
