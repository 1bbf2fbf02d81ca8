# After its line has slowed, a relay fills its modem again

**Found by.** A developer of the line estimator.

**How it showed.** In the simulator, a busy relay's line fell to a quarter. After the first queue had drained, a second of 50 to 250 ms followed on
many seeds.

**Cause.** There were two. While a buffer overflows, the rate comes from reported loss, which is late and coarse, and is often a tenth too high. The
relay resumed at 98% of it. And the same error made a drain seem to fail just as the queue was falling, so the relay took the queue for its
household's, and then returned to its old rate.

**Fix.** A drain that began with an overflow does not fail while the queue falls. After it, a relay resumes at 90%, and climbs at about 4% a second.
The table counts the runs with a second queue of over 50 ms, on seeds 100 to 119, on which nothing was tuned.

| the line after its fall, and the neighbours | before | after | longest, before and after |
|---|---|---|---|
| 5 Mbit/s, 8 | 4 | 0 | 251 ms, under 50 |
| 5 Mbit/s, 4, with turns | 9 | 3 | 248 ms, 68 |
| 2.5 Mbit/s, 12 | 6 | 3 | 241 ms, 224 |
| 2 Mbit/s, 8, with turns | 6 | 5 | 181 ms, 199 |

**Open.** On the slower lines, reports are up to a second old, and the rate can be a fifth too high. Echoing a count of the cells received would
give it exactly, but needs room in every cell's header, and was not built.

**Test.** `test_a_relay_whose_line_has_fallen_to_5_mbit_never_fills_its_modem_again_and_seldom_queues` in `tests/link/test_changing_lines.py`,
which judges twenty seeds together. The test after it asks for the whole bound on a slower line, and is an expected failure.

**Cost.** None that was measured. The relay uses 96 to 99% of the slower line, as before.

**Failed attempts.** Resuming at 85% or 80% left 6 runs of 80, and cost up to 5% of the line. At 85%, two lying relays of three held a relay to 80% of
its line. Staying wary after a drain that was not believed changed nothing.
