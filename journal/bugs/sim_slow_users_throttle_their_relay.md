# Honest users on slow lines made their relay cut its rate

**Found by.** The independent review of e2e0ed49.

**How it showed.** A quarter of a relay's users were given lossy lines with two seconds of queue each way. The relay cut
its uplink to an eighth, and quiet circuits gained 6.9 s.

**Cause.** A link's clock wraps after 4.096 s. An echo that took longer matched a new timestamp with the same tag, so
two seconds of queue passed for the newest news, which no other neighbour could have contradicted yet.

**Fix.** A report whose queue is longer than the time since its cell was sent is discarded. It changes neither the
uplink's rate nor the link's round-trip time. [A minority's reports](sim_one_liar_throttles_a_relay.md) also wait for
the others now.

**Test.** `test_an_echo_from_before_the_clock_wrapped_does_not_pass_for_news` in `tests/link/test_false_reports.py`.

**Cost.** None. The format of reports is unchanged.

**Failed attempts.** None.
