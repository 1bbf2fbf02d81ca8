# Every relay was killed at its start by its own systemd unit

**Found by.** A tester of deployments.

**How it showed.** Under the filter of `deploy/lanternfish-relay.service`, the relay died of SIGSYS without a word, at every start.

**Cause.** It asked for short slices with `sched_setattr`, which is in the group `@resources`. The unit forbids that group, and a
forbidden call killed. No test ran anything under a unit.

**Fix.** A child process makes the request on the relay's behalf, so a filter that kills takes only the child. Units that are
installed already therefore work, without short slices. The shipped relay unit allows that one call, and both system units now
answer a forbidden call with an error.

**Test.** `test_a_network_carries_a_download` in `tests/system/test_as_deployed.py` runs a directory, three relays and two daemons
under their units' filters, address families and ban on writable code, where every call that a filter lacks kills. It does so with
today's units, and with those of 0.4.0. The units' mounts and accounts are not imitated.

**Cost.** One short process at a relay's start. Under an old unit, the system's log has one line about that child at each start.

**Failed attempts.** None. Skipping the request wherever a filter is loaded was rejected, since every container has a filter, and
most allow the call.
