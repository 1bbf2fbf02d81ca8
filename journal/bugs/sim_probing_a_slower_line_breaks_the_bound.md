# A relay on a slower line filled its modem with every probe

**How it showed.** When a relay's line carried a tenth less than its `--upload`, quiet circuits gained 90 ms for good.

**Cause.** Every five seconds the uplink estimator raised its rate until the modem had over 35 ms of queue, and an echo
waited in that queue twice.

**Fix.** A relay that knows its capacity raises its rate by 0.75% a second, and turns back when three quarters of its
neighbours see 3 ms more delay. The steep probe follows only after six seconds without that sign, or after sixty
turns. Quiet circuits now gain 23 and 24 ms (two seeds), which is about 10 more than on a line that is not slower.

**Test.** `test_a_relay_on_a_slower_line_probes_it_without_filling_its_modem` in `tests/link/test_relay_lines.py`.

**Cost.** The crowd's goodput on that line fell by 3%. A relay notices a faster line about two seconds later. Neighbours
whose delays all wander together could hold it at its old rate for a few minutes. Users probe as before.

**Failed attempts.** Probing more slowly, with no earlier sign to turn back on, failed an existing test.
