# One brief flood slowed a relay for five minutes

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A flood of one second filled the downlink of a busy relay with 5 Mbit/s up and 6.5 down. The relay
then sent at 60% of its downlink for five minutes, although its own traffic had never needed the room. On symmetric lines
the sudden limit also upset a crowd's senders, and quiet circuits were delayed for 15 s after the flood had ended.

**Cause.** [The limit that keeps the queue out of the downlink](sim_one_download_fills_a_symmetric_line.md) lasted for a
fixed time, whatever had filled the downlink. The measurement is true, but one party can bring it about.

**Fix.** [Grants](../grants.md) replace the limit, so a flood lowers the rate at which a relay sends only while it lasts, and for five seconds more. A line that really is
symmetric keeps its headroom for as long as it is busy, and any other proves itself faster by small bursts.

On a symmetric line it is thus only narrowed. One flood makes the relay keep the headroom that its first download would have made it keep, 12 to 25% instead
of 40%, for as long as it stays busy. [Ending that by a timer](../grants.md#what-each-step-gained) let a crowd fill the line again, and added 657 ms.

A relay now [measures its line](../measuring-the-downlink.md) instead. Trains undo a false verdict in seconds, and a symmetric line keeps its headroom whenever it is busy, with or without a flood.

**Test.** `test_a_brief_flood_slows_a_busy_relay_for_seconds_only` in `tests/link/test_relay_lines.py`, whose symmetric case is an expected failure, and
`test_a_relay_recovers_from_a_brief_lie_about_its_downlink` in `tests/link/test_ignored_grants.py`.

**Cost.** A new kind of cell, and some throughput: see [the measurements](../grants.md#what-it-costs).

**Failed attempts.**

- Without the margin of 85%, the relay lifted the limit on symmetric lines too. The crowd's senders overshot, filled
  the downlink again within ten seconds, and added 500 ms to quiet circuits.
- Raising the limit by 4% a second, and stepping back when arrivals reached 90% of the downlink, added 92 ms (p99) beside
  a crowd and 333 ms beside one download, where the fixed limit adds 11 and 5. Stepping back at 15 ms of queue instead
  added 495 and 387 ms. A crowd's senders take up to ten seconds to follow a lower rate, so the step comes too late.
- Forgiving every brief queue, for up to a tenth of the time, would bear repeated floods. But a crowd that fills the line
  causes just such queues, and half of the echoes were then late in one of two seeds.
- Once in five minutes, the relay kept or regained the rate that it had been carrying before the queue (1b9025c5). That
  restored throughput after one flood, but more than doubled the late echoes when its own traffic had filled the downlink. It
  was undone, because the promise is about delay. Forgiving only if arrivals had been below 90% of the downlink removed
  the harm in two seeds, but also the benefit, in the one seed that was tried.

The table counts the echoes, of about 620 in 80 s, that gained over 50 ms, for each seed. The share of the uplinks that was
used follows. There were 400 circuits through three relays with 10 Mbit/s each way.

| scene | without forgiveness | with it |
|---|---|---|
| A crowd uses 85% of the lines, and one relay is flooded for 1 s | 18, 98, 25; 63% | 19, 32, 26; 84% |
| A fast download joins that crowd | 74, 104, 118; 73% | 64, 67, 134; 79% |
| A crowd fills the uplinks, and the downlinks fall to their speed | 82, 46, 9, 81; 64% | 134, 155, 92, 164; 69% |
| That crowd has run for five minutes, and the measurement expires | 45, 14, 45; 62% | 20, 20, 45; 70% |
