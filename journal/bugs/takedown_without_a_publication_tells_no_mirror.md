# A takedown told no mirror while nothing was publishing

**Found by.** A review of the known limits, and a tester of the page.

**How it showed.** An exclusion signed nothing unless a publication was running. After **Remove…** on the catalogue, the page said
"here and on every mirror", and no mirror was told. A publisher could also stop just after `published`, with status 0, before any
mirror had its takedown.

**Cause.** Only a publication could sign and announce, and a takedown counted as done once it had been announced.

**Fix.** A courier signs and announces it if nothing is publishing, and a takedown is done only when a mirror has reported the
edition. A command that is stopped sooner fails, and `stop` and Python's `close` say what is left. [The
design](../finishing-takedowns.md) has the options.

**Test.** The first four tests in `tests/client/test_finishing_takedowns.py`, and those of refused and stopped commands and of a
removed publication in `tests/cli/test_takedowns.py`.

**Cost.** Without a daemon, a refused command that has taken something down runs for about 20 s more, or until a mirror reports if
the catalogue has any, which a script awaits for 165 s at most. A daemon whose publication was removed announces the edition again
for as long, and for two weeks at most. The home's format gains a stage and a flag. A mirror that was offline still misses the
takedown if all who hold it have gone when it returns.

**Failed attempts.** At first a refused command waited without a limit, and showed its refusal only afterwards
(`refused_command_hides_its_refusal_until_a_mirror_returns`). A mirror whose full home could not store the edition also counted as
holding it (`full_mirror_is_said_to_hold_a_takedown_that_it_cannot_pass_on`), and now reports no version. A tester found both.
