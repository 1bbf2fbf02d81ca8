# A relay that fell idle after a cut stayed at half its rate

**Found by.** The independent review of e2e0ed49.

**How it showed.** In 2 of 132 random runs with hostile neighbours, an idle relay ended at half its rate.

**Cause.** A cut halves the rate until the modem's queue has drained. Only a later delay report ended that drain, and a
relay whose neighbours had left got none.

**Fix.** The uplink's update of its statistics, once a second, also ends a drain that is over.

**Test.** `test_a_relay_that_falls_idle_during_a_drain_does_not_stay_at_half_its_rate` in
`tests/link/test_false_reports.py`. The random runs were not repeated.

**Cost.** None.

**Failed attempts.** None.
