# A scheduled check that could not finish was not tried again for a whole interval

**Found by.** An independent tester of the operator's tools.

**How it showed.** With `--every 30d`, a disk that was unplugged at the moment of the check went unchecked for 30 more
days. So did damage whose repair had been killed. The tester read this in the code, and the tests below then showed it,
with and without a daemon.

**Cause.** Any attempt counted as the interval's check, whatever its outcome.

**Fix.** A log entry that leaves reading or a repair still to be done is marked `unfinished`, and does not satisfy a
schedule. The check is repeated after a minute, or ten times its duration if that is longer, and the pause doubles up to
the interval. A restart repeats it at once. A repair that has used up its patience counts as finished, so that a
collection with no seeder is not read again and again.

In `unfinished_repair_still_waits_a_whole_interval`, any refusal during a repair passed for used-up patience, including a full disk
without a daemon, and a stop. Now the repair itself says whether every one of its attempts waited in vain.

**Test.** `tests/client/test_unfinished_checks.py` and `tests/cli/test_periodic_checks.py`.

**Cost.** Log entries may have one more field. A path that stays absent adds about 15 failures to the log in its first
30 days, and again after each restart. The repeated check reads the whole collection.
