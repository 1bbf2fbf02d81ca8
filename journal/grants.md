# Grants: keeping the queue out of a relay's downlink

**The problem.** A connection starts blind at 256 cells a second, and probes at two to four times its rate. That is harmless in a fair
queue, but a relay's downlink is first in, first out. On a symmetric line the excess waited there, in front of quiet circuits. Relays
answer by sending at 60%, which [came too late](bugs/bursts_fill_a_relays_downlink.md), [was too
little](bugs/an_arriving_crowd_outruns_the_downlink_limit.md), [lengthened the gaps](bugs/long_gaps_on_symmetric_lines.md) and [could be
provoked](bugs/one_flood_slows_a_relay_for_minutes.md). Gentler gains had failed too, so the congestion controller is unchanged.

**The experiment** is backpressure. The relay tells each neighbour a rate, and the excess waits in that neighbour's fair queue.
**It is not merged.** [Its latest version](#the-latest-version) holds every scene, but has never run on real processes. All of it is
in `lab/experiments/grants.patch`.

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

Three things stand between it and a merge:

- `peak` and the lone downloads must run under the judge. A user's long turns may look like the 12 ms of queue at which a relay takes
  its downlink for full, and that relay would then give up 12% of its rate.
- The last two rows have little margin. At 75% of 5 Mbit/s, each of 200 circuits gets about 1.2 cells a second.
- Three of about 840 quick tests failed narrowly with one version or another, and the long tests were not run. In one, a user filled 93%
  of its uplink, where 96% is required.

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

- When a user's link started at 1.6 Mbit/s, several fast seeders that started together at a slow symmetric relay still filled its
  downlink, for about two seconds. At 5 Mbit/s with eight seeders that added about 500 ms. The test of an arriving crowd begins after it.
- Other relays are limited only once the downlink has been seen full, so a middle relay is open to the first round trips of a download.
- A downlink that is slower than `--upload`, or that the household is using, is not followed below the uplink's rate.
