# Grants: keeping the queue out of a relay's downlink

**The problem.** A connection starts blind at 256 cells a second, and probes at two to four times its rate. That is harmless in a fair
queue, but a relay's downlink is first in, first out. On a symmetric line the excess waited there, in front of quiet circuits. Relays
answer by sending at 60%, which [came too late](bugs/bursts_fill_a_relays_downlink.md), [was too
little](bugs/an_arriving_crowd_outruns_the_downlink_limit.md), [lengthened the gaps](bugs/long_gaps_on_symmetric_lines.md) and [could be
provoked](bugs/one_flood_slows_a_relay_for_minutes.md). Gentler gains had failed too, so the congestion controller is unchanged.

**The fix** is backpressure. The relay tells each neighbour a rate, and the excess waits in that neighbour's fair queue.
The sections from [Results](#results) on record the earlier versions.

## Why it was taken out again

Grants were merged, and taken out when the slow tests ran. `lab/experiments/grants.patch` has that version, with its tests and documents.

| scene in `tests/attackers/test_rendezvous_floods.py` | limit | without grants | with them |
|---|---|---|---|
| a newcomer during "siege, reserved slots", seeds 1 to 3 | 60 s | 54, 57, 56 | 62, 68, 71 |
| the share of its speed that a download keeps in a flood of polls | 50% | passes | 28% |

The first comes from the spacing of CREATE cells, which slows the dialling of 250 false seeders. On seeds 1 and 2, a spacing of 30 ms gave
64 and 71 s, one of 20 ms gave 62 and 67, and none gave 54 and 56. Left to try: spacing only until the link has a grant. The second was not traced.
Our guess is that the polls, which may count for 60% of the budget, take it from the circuits.

A tester also found that an upgraded seeder falls from 9.1 to 2.6 Mbit/s beside relays of 0.2.0, which never grant it anything. On the new seeds
21 to 30, three scenes added at most 47 ms, and the arriving crowd 20 to 36 ms on nine of them, but **109 ms** on seed 22.

## As it was merged

All the scenes of `tests/promises/test_provoked_crowds.py` hold in the simulator. The arriving crowd added 21 to 44 ms on seeds 1 to 10, on which it was
tuned. The other three starts added 14 to 41 ms on seeds 1 to 3, a few changes earlier. A full crowd's gaps at 5/5 were 2.7 to 2.9 s on seeds 1 to 5.

On real processes (`yardstick/symmetric.py`), three runs without grants had 32 idle cores:

| scene | added p99 without grants, ms | with grants |
|---|---|---|
| `one` | 383, 257, 490, with 61 to 62 MB verified | 40, with 86 MB, in one run on five busy cores |
| `at-once` | 377, 219, 307 | not measured |
| `arriving` | 519, 517, 474 | not measured |

The three runs with grants timed out without figures. They also ran `sprint`, which [a bug](bugs/a_low_listing_holds_users_to_their_starting_rate.md)
had slowed tenfold. After its fix, 200 MB of `sprint` ran at 158 Mbit/s on busy cores, against 179 to 205 for the whole file on idle ones without grants.
**So the cost in speed and processor time on real processes is not known,** and nodes of 0.2.0 were not tried. The cost budget holds unchanged. Seeders that pack
differently wasted 11.6 to 19.5% of the chunks on eight seeds, against 9.3 to 14.2% before, where their test allows 20%.

### The two attacks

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

### What grants tell an attacker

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
does](bugs/timed_bursts_find_a_busy_guard.md), in this scene. Guards that the download saturates were not tried. The table predates the grant that 256 cells now earn.

## Results

These are the scenes of `tests/promises/test_provoked_crowds.py`, in the simulator. The constants were tuned on seeds 1 to 4.

| scene, with Mbit/s up/down | without grants | with them, over the last few versions |
|---|---|---|
| the start of one download, 50/50 | 505 ms, 2,323 cells a second | 18 to 50 ms, about 3,070 cells a second |
| 400 circuits at once, 10/20 | 361 ms | 18 to 56 ms |
| established users at once, 10/40 | 143 ms, 197 cells a second in the first 15 s | 12 to 25 ms, but only 79 to 105 cells a second |
| an arriving crowd, 5/5 | 303 ms | 37 ms, and 40, 27 and 45 on the untuned seeds 5 to 7 |
| a full crowd's gaps, 5/5 | 5.9 s | 2.9 to 3.1 s |
| a full crowd's gaps, 5/20 | 2.8 to 3.1 s | 2.8 to 4.0 s, and **3.4 s** in the last version |

The last version passed the first five, with little margin. In an earlier one, a download of 20 MB took 0.3 to 0.5 s longer on
`single-hidden`, and 0.6 and 2.7 s longer on `worst-links`. One seed of the cost budget's full network lost nothing.

### The latest version

The gaps at 5/20 had [another cause](crawling-connections.md#the-cause-was-waste), and without it grants gave 1.8 s there. Three more
changes are in the patch: a link starts at a tenth of its relay's listed rate, acknowledgements wait while a confirmation is overdue,
and users are granted no more than brings the arrivals to 1.5 times the uplink. The last took seed 2 of the second row from 74 ms to 15,
and only the second and third rows ran with it.

| scene, with Mbit/s up/down | seeds | p99 |
|---|---|---|
| the start of one download, 50/50 | 1, 2 | 25, 34 ms |
| 400 circuits at once, 10/20 | 1, 2, and the untuned 4, 5 | 19, 15, 33, 18 ms |
| established users at once, 10/40 | 1 | 28 ms |
| an arriving crowd, 5/5 | 1, 2 | 46, 37 ms |
| a full crowd's gaps, 5/5 | 1, 2 | 2.81, 2.79 s |

The last two rows have little margin. At 75% of 5 Mbit/s, each of 200 circuits gets about 1.2 cells a second. With the whole patch, the
file's five expected failures pass, and so do three of its other tests. Its three longest were not run.

### Spacing CREATE cells alone

Spacing had seemed to do most of the work in one scene, and it needs no new cell, so it was tried by itself
(`lab/experiments/create_spacing.patch`). These are the added milliseconds at the 99th percentile, on three seeds that nobody had used, from
`python -m tests.promises.crowd_seeds 11 12 13`. Both patches were applied to 7eca0ee3.

| scene, with Mbit/s up/down | a58953ad | CREATE cells 40 ms apart | grants |
|---|---|---|---|
| the start of one download, 50/50 | 495, 492, 219 | 230, 497, 441 | 35, 33, 29 |
| 400 circuits at once, 10/20 | 397, 325, 405 | 214, 197, 179 | 14, 14, 17 |
| established users at once, 10/40 | 116, 125, 91 | 51, 58, 54 | 11, 23, 27 |
| an arriving crowd, 5/5 | 149, 120, 561 | 296, 324, 518 | 34, 31, 31 |

Spacing alone halves two scenes, and meets the bound of 50 ms in none of the twelve runs. Grants meet it in all, so the work that remains
is [closing their two attacks](#why-it-was-not-merged-at-first), and checking that the common rate does not help to find a guard.

### What it costs

These are simulations of 31185487, without and with the patch, before it had the floor described below. Lone downloads were cut to 15 MB,
or 60 MB in `sprint`, which magnifies the cost of a start.

| scene | seeds | without grants | with them | change of the mean |
|---|---|---|---|---|
| `single-public`, s | 1 to 3 | 13.2, 12.9, 12.6 | 12.3, 12.5, 12.2 | -4.4% |
| `single-hidden`, s | 1 to 3 | 14.2, 15.2, 14.8 | 14.1, 16.3, 15.2 | +3.4% |
| `worst-links`, s | 1 to 3 | 20.2, 21.6, 23.8 | 21.5, 22.1, 21.3 | -1.1% |
| `sprint`, s | 1 to 3 | 3.89, 3.97, 3.88 | 3.91, 4.17, 3.78 | +1.0% |
| the cost budget's `roomy`, Mbit/s | 1 to 4 | 6.16, 6.18, 6.02, 5.87, as recorded earlier | 6.10, 6.32, 6.00, 6.08 | +1.1% |
| its `full`, Mbit/s | 1 | 1.255 | 1.259 | +0.3% |
| its `overload`, Mbit/s | 1 | 0.036 | 0.040 | about +10% |

The budget's relayed bytes and circuits were at most 1% worse. With so few seeds, none of these changes is known to be real.

## Why it was not merged at first

Five listed relays send to a busy relay with an uplink of 5 Mbit/s. The figure is the Mbit/s of their cells that it can forward. The patch has
these scenes in its `test_ignored_grants.py`, whose three cases all pass without grants. With them, those of the last two rows fail.

| attack | without grants | with them | with a floor as well |
|---|---|---|---|
| On a symmetric line, a stranger ignores its grant and sends 3.8 Mbit/s beside their 1 (three seeds) | 0.97 | **0.07 to 0.08** | 0.97 |
| It also holds 100 nearly idle circuits (three seeds) | 0.96 to 0.97 | not run | **0.15 to 0.16** |
| They send 5 Mbit/s to an ample downlink, and all feign a queue for 3 s. Six minutes later (one seed) | 4.76 | **3.35** | **3.4** |

- **The common rate punishes only those who obey it.** It falls until the arrivals fit the budget, so a stranger who fills the budget drives it
  to its minimum, although the line has room for everybody. The floor, which is in the patch, keeps it at an equal share for each circuit.
  But circuits are cheap, so the stranger dilutes that share.
- **A tight downlink never ends under load.** Only arrivals prove a faster line, and obedient neighbours never send enough to prove one.
  The limit of 60% is deeper, but ends after five minutes. Ending the tight state by a timer [filled the line again](#what-each-step-gained).

Five of 664 quick tests also failed, before the floor was added:

| test | what was found |
|---|---|
| Two in which two relays of three deepen a cut | They fail on 8 and 4 of ten seeds with grants, and [on 3 and 6 without](bugs/many_addresses_hide_or_deepen_a_queue.md). |
| A stalled process is not taken for a queue | It fails on two of ten seeds with grants, on one if an idle relay keeps its longer burst, and on none without grants. |
| A user is soon granted more than the relay's uplink | It got 4.9 Mbit/s, where 5 is required. |
| A home without room keeps a share and a download apart | A public seeder sent a relay 104 datagrams in 40 s, and the test takes 100 for a rendezvous. What they carried was not traced. |

The patch deletes the downlink meter but keeps the transport's loss cap, and the source grows by about 280 lines.

**What to try next.** Divide the budget among sources before circuits, and count no source for more than it was granted. Let a tight relay
raise its budget for a few cells at a time, too few to delay a quiet circuit, so that an ample line proves itself. Then run the crowd and
`peak` under the judge, where a user's long turns may look like the 12 ms of queue at which a relay takes its downlink for full.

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

- Nodes of 0.2.0 drop GRANT cells, and the limit of 60% is gone, so their downloads fill a symmetric relay's downlink.
- When a user's link started at 1.6 Mbit/s, several fast seeders that started together at a slow symmetric relay still filled its
  downlink, for about two seconds. At 5 Mbit/s with eight seeders that added about 500 ms. The test of an arriving crowd begins after it.
- Other relays are limited only once the downlink has been seen full, so a middle relay is open to the first round trips of a download.
- A downlink that is slower than `--upload`, or that the household is using, is not followed below the uplink's rate.
