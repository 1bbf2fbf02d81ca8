# Grants: keeping the queue out of a relay's downlink

**The problem.** A connection starts blind at 256 cells a second, and probes at two to four times its rate. That is harmless in a fair
queue, but a relay's downlink is first in, first out. On a symmetric line the excess waited there, in front of quiet circuits. Relays
answered by sending at 60%, which [came too late](bugs/bursts_fill_a_relays_downlink.md), [was too
little](bugs/an_arriving_crowd_outruns_the_downlink_limit.md), [lengthened the gaps](bugs/long_gaps_on_symmetric_lines.md) and [could be
provoked](bugs/one_flood_slows_a_relay_for_minutes.md). Gentler gains had failed too, so the congestion controller is unchanged.

**The fix** is backpressure. The relay tells each neighbour a rate, and the excess waits in that neighbour's fair queue.

How a relay learns its capacity has since changed: see [Measuring the downlink](measuring-the-downlink.md).

## Results

These are the scenes of `tests/promises/test_provoked_crowds.py`, in the simulator, with the delay added at the 99th percentile.

| scene, with Mbit/s up/down | without grants | with them, on the new seeds 41 to 50 |
|---|---|---|
| the start of one download, 50/50 | 219 to 505 ms | 26 to 49 ms |
| 400 circuits at once, 10/20 | 325 to 405 ms | 12 to 27 ms |
| established users at once, 10/40 | 91 to 143 ms | 11 to 29 ms |
| an arriving crowd after its first 15 s, 5/5 | 120 to 561 ms | 23 to 33 ms |
| a full crowd's gaps, 5/5 | 3.2 to 7.1 s | 2.70 to **3.14 s**, and 2.51 to 2.67 s with the floor below |

Three of those ten runs exceeded 3 s. Other relays' circuits had a floor of 1.2 cells a second, but users' circuits had none, so the seeders' grants
kept falling. The last figures are from seven seeds, which include those three. A higher floor for relays alone gave up to 3.48 s, and steadier waits 3.42 s.

On real processes (`yardstick/symmetric.py`), these are three runs each of release 0.2.0 and of 04f8186f, which has other changes too:

| scene | added ms, before | after | MB verified in 30 s, before | after |
|---|---|---|---|---|
| `one` | 504, 457, 506 | 29, 53, 42 | 62 to 66 | 89 to 92 |
| `at-once` | 214, 236, 324 | 38, 35, 28 | 4.5 to 5.0 | **1.3 to 2.9** |
| `arriving` | 505, 543, 511 | **365, 270, 92** | 1.6 to 7.9 | 20 to 29 |

The last scene includes [a crowd's first seconds](bugs/first_seconds_of_a_crowd_fill_a_slow_line.md). Beside relays of 0.2.0, an upgraded seeder gave
8.4 Mbit/s and an old one 9.4, in one run on a busy machine.

## What it costs

A tight downlink keeps 12% free, or up to a third at 5 Mbit/s, where the limit that it replaces kept 40%. It does so for 30 s after it was full, even if the relay is idle, and for as long as it is busy. The cost budget holds unchanged.
A download's first CREATE cells to a guard are 40 ms apart, and a link starts at a tenth of its relay's rate.
In the simulator, lone downloads through ample relays of 5, 20 and 50 Mbit/s took 3% longer, 2% longer and 2% less. A crowd that starts at once gets going later, as `at-once` shows.

## Faults that the slow tests and a tester found

**Spaced CREATE cells slowed the search through 250 false seeders,** in "siege, reserved slots" of `tests/attackers/test_rendezvous_floods.py`.
The search builds 60 circuits a second in bursts, and each took 0.95 s instead of 0.7.

| CREATE cells are spaced | the newcomer's wait, s, of 60 allowed | 400 circuits at once, ms |
|---|---|---|
| never | 54, 57, 56 | about 370 |
| always | 58, 69, 66 | 14 to 33 |
| until the link has a grant, or has sent its starting rate | 53, 60, 57 | 97 |
| until the link has sent 100 of them | not run, 55, 58 | 24 to 239, because a crowd's links all reached 100 together |
| **less and less once 24 circuits are open** | 53, 56, 58 | 14 to 32 |

**A flood of polls left a download 28% of its speed.** We had guessed that the polls took 60% of the budget, but the line was never tight. Users were
granted 1.5 times the uplink together, and the polls used that up while the uplink stood 60% idle. Cells that end at the relay no longer count, and the download keeps 86%.

**A link that never got a grant [stayed at its starting rate](bugs/upgraded_seeder_crawls_beside_old_relays.md).** It may now send twice its recent average.
That cannot replace the rule by which 256 cells earn a grant: without it, 15 MB on gigabit lines took 3.9 s, where a test allows 3.5.

**Grants took 1% of a full uplink,** because each change of 5% cost a cell. That lengthened a crowd's gaps from 246 to 250 ms, and their test held on
7 seeds of 12, where it needs 9. A change is now sent only if it exceeds the part of the grant that goes unused: 247 ms, and 10 of 12.

**A crowd's circuits time out together,** and their DESTROY cells filled the downlink. They now use the link's pace, which took the worst of seven seeds
from 54 ms to 35.

## Neighbours that ignore grants

Nodes of 0.2.0 drop GRANT cells. With grants alone, one such download on 50/50 added 501 to 505 ms for as long as it ran, which the limit of 60% had prevented.
A relay whose downlink stays full for 4 s therefore still forwards only 60% of it, and that download adds 2 to 9 ms (seven seeds). The old limit could
not tell when to end. This one grants only 45%, so that whoever ignores grants keeps showing it, and ends five seconds after the last such neighbour stops.
With 1.5 s, obedient neighbours set it off too, while a deep queue drained. An arriving crowd that ignores grants adds 154 to 673 ms, about as it did before.

## Two attacks on the relay

The first version let a stranger who ignored its grant cut five honest relays from 0.97 Mbit/s to 0.07, or to 0.15 with a floor that idle circuits
diluted. Relays that feigned a queue for 3 s cut an ample line from 4.76 to 3.35 Mbit/s for good.

- **Ignored grants.** The relay counts each circuit only up to the common rate, and weighs a user by its busy circuits, so idle ones
  dilute nothing. The floor of an equal share stays, because a slow circuit can exceed the rate by two cells unnoticed.
- **Endless tightness.** Every five seconds, a tight relay that is within its budget lets one backlogged neighbour send nine cells more.
  If they arrive faster than the supposed capacity, that rises by 2%. Twelve cells queued for 25 ms at 5 Mbit/s. Choosing among links
  evenly made a circuit 8% faster if it was alone on its link, so links are now drawn by what they send.

Both are tested in `tests/link/test_ignored_grants.py`. Closing them first broke the arriving crowd, here on seeds 1 to 10:

| version | worst two, ms |
|---|---|
| datagrams other than DATA count for at most a quarter of the budget | 53, 46 |
| and bursts are asked for only within the budget | 156, 43 |
| and 40% of headroom while circuits open, which was not kept | 66, 44 |
| they count for up to 60%, because the crowd's handshakes really took that much | 61, 58 |
| and slow circuits' waits vary by a fifth | 44, 37 |

The last step came from a trace: at a common rate of 1.2 cells a second, the circuits fell into step, and arrivals swung between 164 and 305.

## What grants tell an attacker

A peer switches a download from a hidden seeder on and off, and sends a burst to each of about 45 candidates among 200 relays
(`python -m tests.attackers.side_channels grants --relays 200`, and `timed_bursts`). The download also loads three middles, so the table counts the guards
among the first six, of 15 in five runs. Chance gives two.

| the attacker | 60 cells each | 300 cells each |
|---|---|---|
| reads the grants of the first version | **13** | 13 |
| reads the merged grants | 3 | 10 |
| reads no grant, and times its cells | 6 | 14 |

The patch gave every user its part of the budget, and so told the other load exactly. Now a neighbour hears nothing until it sends a quarter of its limit, and a
user's grant ignores the other load until half of the uplink's rate arrives. A grant then shows no more than [timing
does](bugs/timed_bursts_find_a_busy_guard.md), in this scene. Guards that the download saturates were not tried.

The present version was attacked with 60 cells each on 24 seeds. Timing put 20 guards among the best three, both before grants and with them. Reading
grants put 13 there, and chance gives 4.8.

## Spacing CREATE cells alone

Spacing had seemed to do most of the work in one scene, and it needs no new cell, so it was tried by itself
(`lab/experiments/create_spacing.patch`). These are the added milliseconds at the 99th percentile, on three seeds that nobody had used, from
`python -m tests.promises.crowd_seeds 11 12 13`. Both patches were applied to 7eca0ee3.

| scene, with Mbit/s up/down | a58953ad | CREATE cells 40 ms apart | grants |
|---|---|---|---|
| the start of one download, 50/50 | 495, 492, 219 | 230, 497, 441 | 35, 33, 29 |
| 400 circuits at once, 10/20 | 397, 325, 405 | 214, 197, 179 | 14, 14, 17 |
| established users at once, 10/40 | 116, 125, 91 | 51, 58, 54 | 11, 23, 27 |
| an arriving crowd, 5/5 | 149, 120, 561 | 296, 324, 518 | 34, 31, 31 |

Spacing alone halves two scenes, and meets the bound of 50 ms in none of the twelve runs.

## Decisions

- **A relay's grant is for each circuit, and a user's for its link.** The first version paced every link as a whole. A link between
  relays is shared, so a burst of fifty cells from a suspected guard to a known middle would have shown whether that link was already
  busy with the attacker's download. That version was dropped by reasoning, before any attack was run.
- **Idle users are told nothing, and nobody is granted more than four times what it sends.** Dividing the spare capacity among all
  links in advance would bound every start, but it would be a report of the relay's load that anybody could follow.
- **The capacity is a high-water mark, and not the line estimator's rate.** That estimator climbs until it meets a queue, and an echo
  crosses six downlinks. Arrivals can never be faster than the line, so they prove a capacity without any queue. The vote on whether
  the line is full is the uplink's own, `link/witnesses.py`.
- **Slow lines keep more headroom:** 12% from about 20 Mbit/s up, and 25% at 5 Mbit/s, where a cell takes 2 ms. That
  becomes 34% while circuits are opening.

## What each step gained

| step | scene | added delay, p99, ms |
|---|---|---|
| none | one download, 50/50 | 505 |
| grants, with a budget that grew 5% a second unproven | the same | 45, and 63 a little later |
| a budget that only arrivals raise | the same | 12, and 41 a little later |
| grants | 400 circuits at once, 10/20 | 368, from 361 |
| a downloader's CREATE cells 30 or 40 ms apart | the same | 51 or 27 |
| grants with 15% of headroom | an arriving crowd, 5/5 | 216, from 303 |
| 29% of headroom, and a quicker common rate | the same | 55, with gaps of 3.1 s |
| 25%, and only circuits below a noise of 2 exempt, not 5 | the same | 57, with gaps of 2.9 s |
| a common rate that rises more slowly than it falls | the same | 54, from 65 |
| an idle relay's shaper bursts by 2 ms, not 12 | the same | 33 |

**Wrong guesses.** We had blamed a starting crowd's first data. It was their handshakes: each downloader sent forty CREATE cells in a
quarter of a second, to one guard. And half of the last 50 ms was not in the downlinks at all, but in the uplinks' modems. Ending the
tight state a minute after the last queue let the crowd fill the line again, and added 657 ms, so it now lasts as long as the load.

## What remains

- [The first seconds of a crowd](bugs/first_seconds_of_a_crowd_fill_a_slow_line.md) on a symmetric line.
- A downlink that is slower than `--upload`, or that the household is using, is not followed below the uplink's rate.
