# A schedule's torn or unreadable log made every restart forget every pass

**Found by.** An independent tester of the fixes to saved downloads, by reading.

**How it showed.** A schedule had its own `--log`, which ended in a torn line or could not be read. After each restart, `list` said
`unchecked` of every other collection, however often it had passed since. A bad sector in any log also hid all the entries after it.

**Cause.** Damage at the end of a log was taken to be later than every entry of every log. [The earlier
fixes](torn_home_log_voids_every_pass_made_with_another_log.md) append an entry after it, but only to the home's own logs.

**Fix.** When a starting daemon first sees such an end, it notes the log's size and the next `order` in `fixity.damage`. While the log keeps
that size, the damage voids only the passes before that note. A reader skips up to 16 bad sectors, and takes each for a damaged line.

**Test.** In `tests/client/test_risk.py`: `test_a_schedules_damaged_log_voids_only_the_passes_before_it` and
`test_a_bad_sector_in_a_log_hides_none_of_the_entries_after_it`.

**Cost.** One more file in a home that has met such a log. Passes are voided when a daemon first sees the damage, and once more when the log
next grows, since nothing in the log says when its damaged line was written.

**Failed attempts.** None.
