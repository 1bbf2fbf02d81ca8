# A relay that had lost its open port stayed listed by knocking

**Found by.** The project's own tests and measurements.

**How it showed.** `test_with_real_periods_a_relay_that_loses_its_open_port_soon_says_so_and_serves_again` failed on about
one seed in nine. The authorities dropped and readmitted the relay in turn for a quarter of an hour.

**Cause.** The relay's KNOCK opened its firewall to the authority's usual port, so the next probe was answered, and the
relay was readmitted without a call from a fresh port.

**Fix.** A relay that has counted as dead must answer a call before it is probed again.

**Test.** `test_a_relay_that_has_lost_its_open_port_cannot_win_back_a_vote_by_knocking`.

**Cost.** One more round trip when a relay returns.
