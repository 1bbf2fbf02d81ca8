# One brief flood slowed a relay for five minutes

**How it showed.** A flood of one second filled the downlink of a busy relay with 5 Mbit/s up and 6.5 down. The relay
then sent at 60% of its downlink for five minutes, although its own traffic had never needed the room. On symmetric lines
the sudden limit also upset a crowd's senders, and quiet circuits were delayed for 15 s after the flood had ended.

**Cause.** [The limit that keeps the queue out of the downlink](sim_one_download_fills_a_symmetric_line.md) lasted for a
fixed time, whatever had filled the downlink. The measurement is true, but one party can bring it about.

**Fix.** Fixed for one flood, and open for two. There are two rules.

The relay scales what arrives to its full rate, and works out whether that would queue in 85% of the downlink. It lifts
the limit after ten seconds of busy time in which no burst would have. In the simulator, a crowd on 10 Mbit/s up and 15
down has the full rate back 15 s after a flood, and on 12 or 13 down after 30 to 35 s.

On a symmetric line all traffic fails that test. The relay therefore also remembers the rate that it had been carrying
in the half minute before the queue. It keeps that rate through a queue of up to two seconds, and returns to it ten calm
seconds after a longer one. This needs no knowledge of who filled the downlink. It happens once in five minutes.

Each figure below counts the echoes, of about 700 in 90 s, that gained over 50 ms, followed by the share of the uplinks
that was used. There were 400 circuits through three relays with 10 Mbit/s each way, and two seeds. Both columns include
some echoes that [another bug](slowed_downloads_pass_for_quiet_circuits.md) delayed.

| scene | without the second rule | with it |
|---|---|---|
| A crowd uses 85% of the lines, and one relay is flooded for 1 s | 84, 45; 70% | 13, 14; 84% |
| The flood lasts 5 s | 128, 123; 70% | 70, 47; 78% |
| A fast download joins that crowd | 50, 33; 66% | 101, 58; 75% |
| A crowd that already fills the uplinks | 100, 80; 64% | 120, 147; 70% |
| That crowd with 11 Mbit/s down, and a flood of 1 s | 23, 31; 79% | 73, 29; 85-97% |

A second queue within five minutes still holds a busy symmetric relay to 60% for five minutes, whether a flood or a
download caused it. So does the first queue at a relay that was carrying less than that before. By reasoning, floods at
another port make an ample downlink look symmetric. A peer that downloads from a hidden seeder may thus leave a measurable
mark on a guard with such a line. That attack has not been tried.

**Test.** In `tests/link/test_relay_lines.py`: `test_a_brief_flood_slows_a_busy_relay_for_seconds_only`, the tests of an
established relay that follow it, and `test_a_relay_leaves_room_for_as_long_as_bursts_need_it`.
`test_two_floods_slow_a_busy_relay_for_seconds_only` is an expected failure.

**Cost.** If the relay's own traffic filled the downlink, quiet circuits wait through one more queue before the limit
holds, as the last three rows show. A relay that has lifted its limit is again open to [the start of a fast
download](bursts_fill_a_relays_downlink.md). Neither formats nor the protocol changed.

**Failed attempts.**

- Without the margin of 85%, the first rule lifted the limit on symmetric lines too. The crowd's senders overshot, filled
  the downlink again within ten seconds, and added 500 ms to quiet circuits.
- Raising the limit by 4% a second, and stepping back when arrivals reached 90% of the downlink, added 92 ms (p99) beside
  a crowd and 333 ms beside one download, where the fixed limit adds 11 and 5. Stepping back at 15 ms of queue instead
  added 495 and 387 ms. A crowd's senders take up to ten seconds to follow a lower rate, so the step comes too late.
- Forgiving every brief queue, for up to a tenth of the time, would bear repeated floods. But a crowd that fills the line
  causes just such queues, and half of the echoes were then late in one of two seeds.
