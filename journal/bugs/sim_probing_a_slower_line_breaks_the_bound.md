# A relay on a slower line filled its modem with every probe

**Found by.** The independent review of e2e0ed49.

**How it showed.** When a relay's line carried a tenth less than its `--upload`, quiet circuits gained 90 ms for good.

**Cause.** Every five seconds the uplink estimator raised its rate until the modem had over 35 ms of queue, and an echo
waited in that queue twice.

**Fix.** A relay that knows its capacity raises its rate by 0.75% a second, and turns back when three quarters of its
neighbours see 3 ms more delay. The steep probe follows only after six seconds without that sign, or after sixty turns.
Quiet circuits now gain 34 ms.

**Test.** `test_a_relay_on_a_slower_line_probes_it_without_filling_its_modem` in `tests/link/test_relay_lines.py`.

**Cost.** The crowd's goodput on that line changed by between -5% and +1%. A relay with five neighbours regains a
restored line in 5 to 25 s, mostly under 12, where it took 4 to 8. With so few reports, or with 20 ms of jitter, it
sometimes misses the first sign and probes as deeply as before. Neighbours whose delays all wander together could hold
it at its old rate for a few minutes. Users probe as before.

**Failed attempts.** Probing more slowly, with no earlier sign to turn back on, failed an existing test.
