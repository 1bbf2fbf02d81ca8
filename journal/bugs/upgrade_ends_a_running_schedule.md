# A home is upgraded under an earlier release's `verify --every`

**Found by.** An independent tester of the operator's tools.

**How it showed.** The old command stayed up, reported a failure at each turn, and never checked a file again.

**Cause.** Between its checks, that command holds no lock, socket or open file in the home.

**Fix.** Open. The released commands cannot be changed, and nothing in the home shows them. The upgrade's first step is to stop
every command.

**Test.** The strict expected failure is `test_nor_under_an_earlier_release_that_checks_on_a_schedule` in
`tests/upgrade/test_going_back.py`.

**Cost.** None.

**Failed attempts.** None was built. Searching the system's list of processes would depend on each system, and on guessing a
command's home.
