# A restarted seeder waited behind its own old keys

**Found by.** The slow tests.

**How it showed.** Behind twenty old keys, the seeder was reached after 100 to 125 s on four seeds, where 120 are allowed.

**Cause.** The live key was usually the last to be tried, and a trial that nobody answered cost as much as any other.

**Fix.** A peer's first trial costs 30% less if it goes unanswered. The same seeds take 75 to 100 s.

**Test.** `test_a_seeder_that_has_rebooted_many_times_does_not_wait_behind_its_old_keys` in `tests/swarm/download/test_peer_turns.py`.

**Cost.** Absent peers are tried a little sooner, and no more often.
