# An arriving crowd delays quiet circuits on symmetric lines, although the relays have slowed down

**Found by.** A developer, while measuring [the gaps of such a crowd](long_gaps_on_symmetric_lines.md).

**How it showed.** In the simulator, 200 circuits arrived over 30 s at three relays with 5 Mbit/s each way and 5% loss.
Between 40 and 120 s after the first arrival, quiet circuits gained over 50 ms (p99) in seven of eight seeds, and up to 421 ms.

**Cause.** The delay is in the relays' downlinks, where no scheduler can reorder cells. In three traced seeds, the late echoes
coincided with downlink queues of up to 250 ms, at relays that had long [limited themselves to
60%](sim_one_download_fills_a_symmetric_line.md). The modems' uplink queues stayed under 15 ms. Late echoes recurred throughout
the arrivals and for 10 to 35 s afterwards, and then stopped.

By reasoning, the senders cause those queues. The limit leaves room for 1.7 times the relay's rate, but senders probe at two to
four times theirs. Until their estimates have settled, many do so together, and they hear of the queue seconds later.

**Fix.** [Grants](../grants.md) limit what arrives, instead of what the relay sends.

**Test.** `test_a_crowd_that_keeps_arriving_on_symmetric_lines` in `tests/promises/test_provoked_crowds.py`.

**Cost.** A new kind of cell, and some throughput: see [the measurements](../grants.md#what-it-costs).

**Failed attempts.** Five changes were run in that scene, with the same three or four seeds. The table gives the added delay
(p99) from 40 to 120 s, and the busy circuits' gaps (p99) in the worst ten seconds. None kept either bound in every seed. The
best for delay, the last, lost 12 to 21% of the throughput, and missed the bound on gaps every time.

| change | added delay, ms | gaps, s |
|---|---|---|
| none | 152, 92, 57, 290 | 5.70, 3.31, 3.79, 6.63 |
| Relays send at 50% of the downlink | 52, 56, 33, 82 | 3.68, 3.43, 3.46, 10.9 |
| Senders probe at only twice their rate, with at most four extra cells | 217, 43, 444 | 3.84, 3.20, 6.42 |
| Senders keep four extra cells queued, not two | 51, 53, 46 | 3.03, 3.13, 3.28 |
| Four extra cells at all times, and probes at twice the rate | 175, 290, 37, 25 | 3.10, 6.87, 3.78, 2.86 |
| Four extra cells, and relays at 50% | 52, 42, 30, 30 | 3.46, 3.95, 3.61, 3.94 |
