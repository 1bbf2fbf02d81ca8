# A directory that restarted while another was down served no list for a minute

**Found by.** An independent tester of the operator's tools.

**How it showed.** On a `--testing` network, two directories restarted while the third was down. After about one restart in
eight they signed lists, but gave none to any relay or newcomer for 60 s.

**Cause.** A node serves no list until its sources have answered or timed out. Each new list restarted the request to the
dead colleague and forgot its silence, and new lists came faster than the timeout.

**Fix.** A restarted request keeps its count of timeouts. The request that a new list cuts short is not counted, so a
source that hands out lists cannot make the others seem silent.

**Test.** `test_authorities_that_restart_while_a_colleague_is_down_soon_serve_their_lists`, which fails in four of its six
cases without the fix.

**Cost.** None.

**Failed attempts.** None.
