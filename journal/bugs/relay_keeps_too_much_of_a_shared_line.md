# A relay keeps too much of a line that it shares

**Found by.** A developer of the line estimator.

**How it showed.** In the simulator, a relay should fall to an eighth of a line that its household uses. Beside BBR it kept a quarter, and up to 61%
after three minutes. Beside CUBIC under CoDel it keeps 42 to 62%. A downlink with half as much room as `--upload` holds a queue of 250 ms.

**Cause.** A link's base delay expired after two minutes unless it was seen again for 0.2 s, and BBR empties its queue for no longer than that. The
queue then became part of the base. Links that were opened behind the queue, which had been blamed, made no difference. BBR's and CoDel's
queues are also about as short as the jitter, so they often pass for empty. And a relay never takes its downlink to be slower than its uplink, so that a
flood or a lie can cost it only little.

**Fix.** One sample now keeps a base delay, and only lowering it needs confirmation. Beside BBR a relay stays at 23 to 27%, on six runs. The rest is open.

**Test.** In `tests/link/test_changing_lines.py`: `test_a_relay_takes_no_more_from_bbr_after_three_minutes_than_in_the_first`, and the two tests
after it, which are expected failures.

**Cost.** None.

**Failed attempts.** Counting any firm delay above 4 ms as a queue while the line is contested left 48 to 58% under CoDel. Letting the downlink be
a quarter of the uplink emptied both downlinks' queues. But a brief lie then held the relay to 17% of its rate, in
`test_a_relay_recovers_from_a_brief_lie_about_its_downlink`.
