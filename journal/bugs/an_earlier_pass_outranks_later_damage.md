# After a restart, `list` showed an earlier pass in the place of later damage

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A daemon that had restarted called a rotten folder intact, or repaired, in each of these cases:

- The pass was in one log and the damage in another (`--log`), and the clock had gone back or not moved between them.
- Damage to a different folder was dated in the future, and held back the rest of its log.
- The line with the damage was unreadable, and another log had a pass that was later than the line before it.
- A bad sector ended the reading of a log early.
- The pass was logged under a symbolic link to the folder, and the clock had gone back.
- A repair had restored only some of the damaged files, and was killed before it logged the rest.

**Cause.** The order of checks was inferred from their dates, and a read error was taken for the end of the log.

**Fix.** Each entry has an `order`, which rises with every entry that the home writes to any log. Dates now order only the
entries of earlier releases. What cannot be read cancels every pass that it may have followed. A result applies to each name
of its folder, and a repair clears only the damage that it names.

**Test.** The first six tests in `tests/client/test_risk.py`.

**Cost.** A new field in the log, and the file `fixity.order` in the home, which costs a sync or two for each entry. While a
log cannot be read, or ends with a damaged line, each start of the daemon repeats the scheduled checks.

## Gaps in that fix

**How it showed.** A pass in one log still hid later damage in another if the home was restored or full while its clock was
behind, or if an earlier release had logged the damage.

**Cause.** The counter was kept only in the home, and entries without an `order` ranked before all others.

**Fix.** A new entry's `order` also exceeds the last one in each log that the daemon reads. Damage that an earlier release has
logged stands against every pass that is dated before it.

**Test.** `test_a_home_that_has_lost_its_counter_still_orders_its_logs`,
`test_damage_that_an_earlier_release_found_outranks_an_earlier_pass`.

**Cost.** Each entry costs a read of the end of every scheduled log.
