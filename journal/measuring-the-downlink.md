# Measuring a relay's downlink with trains

**The problem.** A relay learned its downlink only by overflowing it. That had two costs.

- [A crowd's first seconds](bugs/first_seconds_of_a_crowd_fill_a_slow_line.md) on a symmetric line added 92 to 365 ms to quiet circuits on real processes, where 50 are promised.
  Rules that were cautious before any overflow slowed ample lines by half, because a line that is kept to a budget never proves itself faster.
- A false verdict lasted for as long as the relay was busy. Its only way back was a burst of nine cells every five seconds, worth 2% each, so a relay that had
  capped a line of 245 Mbit/s at 22 needed ten minutes at best. [Arrival stamps](arrival-stamps.md) remove most such verdicts, but not those from a pause before the kernel.

**The rule.** A relay takes its line to be symmetric. Only trains raise that capacity, and [only a standing queue lowers it](#one-judge-of-a-slower-line), after which trains test it again.
The line is *tight* once it has less room than 0.7 of the uplink's rate. That is from 30% of load on a symmetric line. A line of 1.7 times the uplink or more is first made tight by a queue.

This replaced the proof from users' traffic, with its fading memory and its allowance for bunched reads, the 8% that was granted on trial, and the spare cells in a GRANT.
The vote on a standing queue stays, because lines change, and because a token bucket passes a short train faster than it passes a crowd.

## The measurement

Once it is listed, a relay draws 3 to 24 others by capacity, opens links, and asks each for an even train of 0.12 s. It staggers the requests by the round trips, so that the trains overlap.

- **With no circuits, it asks for three times its uplink at once.** Otherwise it asks for 1.35 times the known capacity, or 1.7 after a success, less what is arriving anyway.
- **The rate is the best over any 60 ms,** and counts all datagrams. An interval starts when its first cell *should* have arrived, by the sender's stamp, so a pause that delivers cells together inflates nothing.
- **The line is full only if every sender's last cells were delayed,** in two attempts running. One sender can neither lower the result nor raise it.
- **An attempt that settles nothing is repeated** after 1, 3, 9, 27 s and so on. So is one that finds the line slower than it has been. Otherwise the next comes in a day.

| simulated relays, Mbit/s | paths | capacity found, as a multiple of the uplink | when |
|---|---|---|---|
| three of 5/5, or of 50/50 | 3-5% loss | 1.00 | by `ready`, and confirmed 3 s later |
| twelve of 20/26 | 30 ms of jitter, bursty loss | 1.30 | the same |
| three of 10/20 | 3% loss | 1.89-1.93 | by `ready` |
| twelve of 20/100 | 300 ms, 20 ms of jitter, bursty 5% | 2.38-2.83 | ten by `ready`, and all 3 s later |
| 34 like those of `wide` | 10 ms of jitter, bursty loss | 2.4-3.0, except for two whose lines carry 1.7, and the three fastest, for which the senders reach 1.7-1.9 | all but two by `ready` |

On real processes, before trains were held to a third of an uplink, twelve relays of 20/100 each found 2.71 to 2.99 at the first attempt. Three of 10/10 found 1.00 to 1.02 in two to four.
An ample relay's measurement costs a third of a second of its uplink's rate, once a day.

The result is not saved. A restarted relay has it again in two seconds, and its machine may have moved.

## What each step gained

These are the milliseconds added at the 99th percentile in a crowd's first 15 s, in the simulator, by seed. Forty downloaders arrive over 20 or 30 s, with 40 circuits for each Mbit/s.
`python -m lab.experiments.downlink_rules` repeats the comparison with one rule taken away at a time.

| step | 50/50 | 10/10 | 5/5 |
|---|---|---|---|
| before | 148, 175, 203, 186 | 229, 148, 239, 90 | 678, 447, 270, 187 |
| a measured line, tight from 30% | 80, 18, 25, 43 | 31, 18, 21, 28 | 76, 15, 53, 16 |
| and a common rate that falls twice as fast, which was not kept | 34, 17, 30, 60 | | 43, 20, 42, 31 |
| instead, room for rising arrivals | 18, 16, 12, 33 | | 13 to 71, two of twelve over 50 |
| and links that start at 48 cells a second, not 80, and are granted after 8 cells, not 16 | | | -2 to 42, on twelve seeds |
| and more room for few circuits, below | 14, 17, 11, 15 | | 4 to 40 on seven seeds, and **76** on one |

That experiment gives the longest wait in any downlink at 5/5, with the final rules and admission at the guards, on seeds 1 to 4:

| rules | ms |
|---|---|
| as they are | 35, 25, 39, 25 |
| tight only after an overflow | 111, 95, 77, 85 |
| links start at 80 cells a second, and are granted after 16 | 141, 146, 81, 175 |
| no room for rising arrivals | 31, 23, 33, 42 |
| a faster fall instead | 20, 24, 26, 35 |
| no more room for few circuits | 22, 23, 25, 20 |

So on slow lines the links' start matters most, and the room for rising arrivals hardly at all. It is there for fast lines and large crowds.

**Our wrong guess was that knowing the line would be enough.** With every line tight from the start, 50/50 still added 75 ms. At the guard, acknowledgements and CREATE cells grew to a third of
the line, and the common rate, which only follows the excess, took two seconds to fall from 20 cells a second to 9. The budget now leaves room for the rise that it sees.

On real processes, sixteen downloaders of 25 circuits arrived in 10 s at three relays of 10/10, on three or four cores of a busy machine. That added 286 and 150 ms before, and 60 after, in one run.
The worst half second's mean wait in a downlink fell from 97 and 31 ms to 10. With nearly empty downlinks the pings still gained 30 to 45 ms there, from six rests between turns and six modems.
The whole `arriving` scene needs about eight idle cores: on four, the old build added 551 and 890 ms.

## What it costs a lone download

These are simulated seconds, on a network that has just started, as means of four to six seeds.

| relays | before | at first | with more room for few circuits |
|---|---|---|---|
| twelve of 20/100, hidden seeder, 25 MB | 16.9 | 16.6 | never tight |
| the same, public seeder | 10.8 | 10.95 | never tight |
| three of 5/100, 10 MB | 26.8 | 28.7 | 28.1 |
| three of 20/30, 25 MB | 18.2 | 19.3 | 18.7 |
| three of 20/20 | 20.7 | 23.6 | 21.0 |
| twelve of 20/20 | 11.3 | 13.1 | 12.0 |

The common rate had been held to 1.25 times the fastest circuit's, which is harmless in a crowd. Ten circuits then took six seconds to reach the budget. It may now exceed that by three shares of the
unused room, and the room for rising arrivals shrinks below 50 busy circuits. Eight shares and a faster rise gained nothing more.

Twelve symmetric relays still cost 6%, because a relay that never overflowed used to keep no headroom. Among three slow relays, the seeder's circuits came before the first trains, so the lines were measured in small steps,
and the download began before the last. The bolder second step was added for that.

With that step, and the new rules for a pool's size and for admission, the last four rows took 27.5, 18.4, 20.8 and 12.2 s. With lines that are tight only after an overflow, and the old start of a link,
the first and the last of those took 27.4 and 11.7. So only twelve symmetric relays still lose more than 3%.

We took that row apart later, with a public seeder on twelve seeds, and a hidden one on six:

| | public, s | hidden, s |
|---|---|---|
| ample lines | 11.14 | 17.07 |
| symmetric lines, tight only after an overflow | 11.52 | 18.01 |
| as it is | 11.94 | 18.21 |
| no extra headroom while circuits open | 11.85 | 17.99 |
| a common rate that rises four times as fast | 11.84 | 17.90 |

So being tight from the start costs 1 to 4%, and either easing wins back under 2%. Both rules hold back a crowd's first seconds, whose margin is thin, so they stay.

## What an attacker gains

**The first version failed its test.** A train ran at any rate, and its cells bore their true times. A listed relay that asked every candidate for 16 cells put a busy guard first among 680 in 83% of trials,
for 28 cells a candidate, where timed bursts of that cost reach 59%. A train now runs at a third of its sender's uplink at most, hides up to 10 ms of lateness, and comes four times, not sixteen.
With that speed and those stamps the attack reached 14 to 25% at any cost up to 400 cells. On a busy network it needs five to eleven trains. Below 64 relays eight are allowed, because a relay
that recovers from a slow spell asks the same senders six or seven times.
Below 18 relays it runs faster, because two senders at a third could never show a line ample.

Earlier grants on narrow lines showed no more than before. A peer that reads grants put 6 guards of 30 among its first six suspects at fc2e646a, and 8 now, on the same ten seeds. On five of those
it found 4 of 15 among ample lines, and 5 among symmetric ones. That peer is a user. A hostile relay that reads a narrow line's common rate was not tried.

- **A train with priority,** like the one that authorities ask for, was rejected unbuilt. Any relay could have stalled a candidate guard for a tenth of a second with one cell. At a weight of four circuits, a busy sender gives less, and the asker tries again.
- **Measuring when the load comes** would cost idle networks nothing, but the request would tell the senders that the asker had just become busy.
- **Asking the neighbours that a relay already has** would let an attacker make itself the only sender.
- **The gaps between ordinary arrivals** show a line's rate with no new cell. But cable, radio and virtual machines deliver in clumps, so that was not built either.

## Tight by load on every line was wrong

At first the room alone decided, on any line. Two senders can show only 1.9 times the uplink, so among three relays of 10/100 a crowd's start made ample lines tight. Grants exempt only circuits of about
a cell a second, and those of two a second gained 207 to 260 ms (`tests/promises/crowding.py`, four seeds). With the limit of 1.7 they gain 9 and 10, on the two seeds that had been worst afterwards.
The ablations above are all on symmetric lines, which this does not change. Such circuits can still wait that long on a line that really is narrow.

## One judge of a slower line

Trains and the vote on a standing queue could each lower the capacity, and only trains could raise it again. We traced half of `evening` on real processes (24 relays, 35 downloads, six cores, seed 7350).
Three relays were throttled to 3 Mbit/s for a minute. The trains that tested the queue's verdict confirmed it, and their pauses grew to 81 s. So those relays stayed tight for 28, 60 and over 110 s after their lines had recovered,
although they were receiving up to five times what they believed the line to carry.

**Now trains only raise the capacity, and only a standing queue lowers it.** A verdict is void once the line has delivered a quarter more for a second. That needs no train, and so tells nobody anything.
Each day's first trains start afresh. A relay that is no longer tight also lifts its grants, which used to linger for ten seconds.

| simulated: a busy relay of 20/100 is throttled to 3/3 for 60 s | seconds until it receives its uplink's rate again, on seeds 1 to 6 |
|---|---|
| before | 11, 108, 29, 68, 72, 21 |
| now | 11, 4, 4, 4, 8, 11 |

What is left is the uplink's own estimate, which takes 3 to 10 s to climb.

| other way to have one rule | why not (only the first was built) |
|---|---|
| Delete the vote, and measure daily | A line that slows would hold a full queue until the next day. Neighbours that ignore grants would go unnoticed. This one we did run, as `lab.experiments.queue_vote`: when busy relays' downlinks fall from 50 to 5 Mbit/s, the median queue is 4 ms with the vote, and 247 and 248 ms without it, on two seeds. |
| Let the vote only ask for trains | The vote's code stays, the queue stands for 3 s longer, and a line that changes often uses up its senders' allowances. |
| Let the vote judge the trains too | It doubts evidence that is younger than a second, and a train lasts 0.12 s. The trains' own test of a queue now only ends a survey. |
| Let traffic raise the capacity directly | A pause delivers cells in bunches, which an earlier design had to allow for. |

New draws showed two old gaps, both now closed. A neighbour that ignores grants makes a queue that comes and goes, which took ten seconds or more to count as overrun on two seeds of six. Cells beyond a grant now count
as evidence too, and six seeds of six add under 8 ms. And two lying relays of three could deepen an uplink's cut once the median took over, on 3 of 120 runs. The median now has no say while the queue falls: 0 of 150.

## Ten runs of each crowd

**Neither scene of `symmetric.py` kept its 50 ms in ten runs of ten,** so the README keeps its exception. These are the milliseconds added at the 99th percentile.

| machine | scene | runs |
|---|---|---|
| idle, four networks at once on 8 cores each, seeds 7355 to 7364 | `at-once` | 45, 44, 34, 40, 35, 39, 37, 39, 36, **52** |
| the same | `arriving` | **184, 51, 58, 52,** 44, **142, 191,** 49, 50, **97** |
| idle, two networks on 16 cores each, seeds 7355 to 7357 | `arriving`, at a0d19d2b | 37, 37, 35 |
| beside it | `arriving`, with the changes above | 35, 13, 38 |

We first feared a regression, but the last two rows show none. `arriving` follows the time for which the relays wait for a core. We ran it sixteen times on a shared machine, on 10 or 20 cores:

| each relay's wait for a core in the whole run, s | ms added |
|---|---|
| under 1 | 30, 32, 33, 37 |
| 1.2 to 1.9 | 56, 75, 89, 98, 115 |
| 2 to 10 | 96, 192, 212, 217, 363 |
| 12, without [short slices](catching-up.md#short-slices-and-a-smaller-margin), beside the run that added 75 | 432 |
| 14, at 12384000, beside the run that added 212 | 401 |

So the scene needs 16 idle cores, not eight, and the ten runs should be repeated on those. `at-once` fills the uplinks, so the smaller margin may have cost it a few milliseconds: earlier runs on other seeds gave 24 to 48. That was not paired.
The judge's `crowd` added 28 ms, at 36.9 Mbit/s, on seed 7365.

### Ten more, on 16 cores each

**Six of ten held in each scene, so the exception stays.** These are of 1af04216, on seeds 74010 to 74019, two networks at a time on an otherwise idle virtual machine. Its host withheld 42, 13, 17, 8 and 0.1% of the processor time in the five rounds.

| the emulator's share of packets over 5 ms late | `arriving`, ms | `at-once`, ms |
|---|---|---|
| under 0.0001 | 31, 31, 37, 41, 42 | 35, 35, 36, 36, 46 |
| 0.0002 to 0.0003 | 15, **58** | 45, **55, 56** |
| 0.0007 to 0.001 | **142, 152** | **81** |
| over 0.01, which the judge distrusts or nearly so | **368** | **252** |

The emulator has real-time priority, so it is late only when the machine itself stands still. All ten runs in which it did not held, and eight of the ten others failed. We chose that division after seeing the runs, so it is a lead, and no proof.

One stop is enough. A run has about 250 round trips, so its 99th percentile is the third longest, and seven or eight pings are under way at any moment. A stop of 100 ms delays most of them.

| design | why the bound was still missed |
|---|---|
| [Inferring the line from users' traffic](bugs/first_seconds_of_a_crowd_fill_a_slow_line.md), in seven forms | Each missed on some line, or slowed ample lines by a quarter to a half. |
| Trains, with room for rising arrivals and slower starts | The downlinks stay nearly empty. Three of ten held on 8 cores, where relays waited for the crowd's processes. |
| Short slices for relays, on 16 cores | They win a core from other programs, but not from the host. Six of ten held. |

**What separates it from the floor** is thus 30 to 45 ms of our own, from six rests between turns and six modems, and the host's stops, which the promise excepts. Shorter rests would widen the margin by perhaps 10 ms, at a
price in relays' processor time. That would have saved three of the eight failed runs at most. The next step is ten runs on a machine that withholds nothing, with that condition fixed beforehand.

## A trap for large simulations

The attackers' rig starts 3,000 listed relays at once, and their trains came to 4.6 million datagrams, so its tests timed out. It now gives its relays the capacity that they would have measured.

The trains also changed the draws of the test in which 300 relays rush three slow authorities, which then missed its 90 s. Without trains it took over 85. The stragglers had started together,
so they all knocked in the same second, every 15 s. An unlisted relay that has had no answer now shortens that longest wait by up to half, by its key. Seeds 1 to 3 take 59, 62 and 86 s.

## What remains

- Dozens of users who start in the same second fill a guard's line of 10 Mbit/s with CREATE cells, which no grant slows: 491 ms with the line tight from the start.
- A household that fills the line during a relay's first two attempts makes it seem slow for a day, which costs the headroom.
- A symmetric line [keeps its headroom](bugs/one_flood_slows_a_relay_for_minutes.md) whenever it is busy. That is the price of the bound.
