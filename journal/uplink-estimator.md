# Finding the uplink's real rate

[One estimator for both directions](access-line.md) has since replaced this design.

**The problem.** A fair queue isolates circuits only if the queue forms in it, and not in the modem. A relay's
`--upload` may be wrong, or the household may be using the line, and a user gives no figure at all. A seeder's uplink is
usually what limits a download, so every per cent that it leaves idle is a per cent of the download's time.

**The design** is in `link/uplink_estimator.py`. Each link cell carries a four-byte delay report. When more than three
quarters of the neighbours see over 35 ms of queue, it is ours. The slope of that delay gives the modem's rate. The
uplink estimator drains the queue, settles at 97.5% of that rate, and climbs until a queue forms again, about every five
seconds.

We did not build a controller that holds a standing queue, as LEDBAT does. Every new link would take that queue for its
baseline and vouch that there is none. A queue that empties in each cycle corrects such baselines by itself.

## Results

Real processes on emulated links, one run each, on a busy machine (lateness under 0.001).

    python -m lab.benchmarks.seeder_uplink yardstick/workloads/single-hidden.json

How busy the seeder's 20 Mbit/s modem was, by seconds from the first bulk traffic (commit 1ece270):

| workload | 0-2 | 2-5 | 5-10 | 10-30 | later | mean queue later | modem drops |
|---|---|---|---|---|---|---|---|
| single-public | 43% | 96% | 99.6% | 99.5% | 99.5% | 13 ms | 0 |
| single-hidden | 41% | 88% | 98% | 99.4% | 99.6% | 13 ms | 0 |
| worst-links | 34% | 74% | 96% | 99.2% | 99.2% | 13 ms | 0 |

The first seconds include the connections' own start. An earlier version started faster, and dropped 114 and 223 cells
in its third second. With an endless backlog, in the simulator, the uplink estimator alone loses 1.0 s in finding
20 Mbit/s (1.3 s on the worst links) and 2.2 s in finding 60, and overshoots once, dropping 230-450 and 1,400-1,900
cells.

    python -m lab.benchmarks.uplink_fall --circuits 50

A 50 Mbit/s relay's uplink falls to 12.5. Echo times in ms, p50 / p95 / p99, over a path that crosses it twice:

| circuits | idle | loaded | 0-5 s after | 5-10 s | 15-60 s | its uplink, 15-60 s |
|---|---|---|---|---|---|---|
| 50 | 785 / 792 / 796 | 804 / 812 / 815 | 1050 / 1267 / 1274 | 819 / 886 / 897 | 815 / 874 / 885 | 12.4 Mbit/s |
| 500 | 787 / 794 / 797 | 808 / 815 / 818 | 964 / 1304 / 1306 | 823 / 888 / 892 | 817 / 879 / 900 | 12.4 Mbit/s |

Quiet circuits are back in five seconds, to 30 ms over idle at the median. The 99th percentile sits at the 100 ms that
we aimed for: 89 and 103 ms over idle here, and 96 and 100 in earlier runs. That tail is the probing. When the line
comes back, the relay averages 28 Mbit/s (19 with 500 circuits) over the first 15 s, and 49 after that.

At 912f62f, after the changes for thin lines, that tail was 113 and 114 ms over idle, which is past our aim. The rest
was alike, and so was the next table, with the downloader's ping at 53 ms (145).

    python -m lab.benchmarks.household relay

| beside | ping, median (p95) | TCP download | TCP upload |
|---|---|---|---|
| a relay, 10 up and 50 down | 25 to 28 ms (32) | 48.0 to 39.6 Mbit/s | 9.6 to 8.1 Mbit/s |
| a downloader, 5 up and 20 down | 25 to 42 ms (175) | 19.3 to 11.6 Mbit/s | 4.8 to 4.6 Mbit/s |

The downloader's row is the work of `transport/downlink.py`, which reads the same reports. Before that it was 182 ms and
5.3 Mbit/s.

## What went wrong

- **A full modem looks fast.** It drops the excess, so the delay stops growing and the slope says "all that you sent".
  We first cut to 60% whenever a queue outlived a drain. That also fired when the drain was merely too short: a 5 Mbit/s
  line was used 72-81%, and one run on 1 Mbit/s dropped 431,000 cells. Now the rate is also measured during the drain,
  and those lines are used 99%.
- **A lone neighbour won in the end.** With one busy neighbour and one idle, the idle one's denial aged out, and the
  rate was cut 3-4 times in 8 s. Now a lone neighbour makes us ask others, and wait a second for them.
- **Delay that we did not cause.** On a machine starved of processor time, a relay using 5% of its 48 Mbit/s took that
  for its capacity, fell to 42 kB/s and refused circuits. Now the rate stays above a quarter of the best known unless
  cells are waiting for it.
- **A phantom queue after a pause.** Stamps read three seconds late wrap round and look early, which spoiled the
  baseline for two minutes. A delay now counts as the least only when it has held for 200 ms.
- **Making up for a late loop queues in the modem,** at every hop. With 10 ms of catch-up and 1 ms turns, on a very busy
  machine, loaded echoes were 41 ms over idle at the median. With 5 ms they were 19-27, though the machine was also
  quieter.

## A modem that overflows

Random workloads ([going-round-trouble.md](going-round-trouble.md)) turned up a seeder with 2.4 Mbit/s that sent 10-19
for 40 s. Behind it were four faults, each of which could leave a thin modem full for good.

1. **Delay alone cannot tell a modem that drops from one that keeps up.** So a stamped cell now says, in three spare
   bits, what share of the other side's cells arrive. A cut takes that share of the rate, and a neighbour that misses
   half our cells vouches for nothing.
2. **A link opened in the burst at start-up took that queue for none,** and then outvoted the other two. A quiet new
   link now measures again.
3. **Behind a second of queue every stamp was forgotten before its echo came,** so the uplink estimator heard nothing.
   Stamps now thin out.
4. **The search went on doubling while every report showed a deep queue,** once up to 73 times the line.

There was also the opposite fault: two throttled guards passed for our own modem, and a 21 Mbit/s seeder crept along at
5 for 10 s. Two neighbours, like one, now make us ask others.

    python -m lab.benchmarks.thin_modem

| Mbit/s, and buffer | seconds of long queue, of 25 | cells dropped | used after 10 s |
|---|---|---|---|
| 0.5, 250 ms | 22.8 → 6.7 | 35,166 → 1,856 | 99% → 91% |
| 1, 250 ms | 11.9 → 2.8 | 2,217 → 1,041 | 98% → 99% |
| 1, 1 s | 14.8 → 11.6 | 1,955 → 1,557 | 98% → **87%** |
| 2, 250 ms | 2.8 → 2.5 | 299 → **566** | 100% → 99% |
| 2, 100 ms, with jitter | 4.1 → 2.9 | 526 → **668** | 97% → 99% |
| 2, 1 s, with jitter | 4.3 → 4.6 | 77 → **377** | 99% → 99% |
| 5, 50 ms | 3.4 → 3.2 | 520 → 454 | 99% → 99% |

The drops on 2 Mbit/s rose with the second cure. We think that its fresh reports let the search start sooner, in a
benchmark that floods a link three seconds old. The test of a user's acknowledgements on 2 Mbit/s had been loosened for
this start, and has its first bound again: 215 ms, from the 10th second.

Before the loss report we tried to do with delay alone, and kept none of this:

| change | gain | cost |
|---|---|---|
| ping for reports while climbing | peak queue 147 to 110 ms on 1 Mbit/s | 3% of that line |
| cut to 60% on a deep, flat queue | 5.2 to 2.2 s of long queue on 2 Mbit/s | 1 Mbit/s used 87% in the first 10 s |
| halve when a drain goes unreported | 15.8 to 10.2 s on 1 Mbit/s | 5 Mbit/s with a short buffer used 88% |
| take the rate from the queue's growth only | next to none | |
| ignore a link until it has seen the others calm | none in its own test | |

## One voice for each neighbour

Neighbours voted on *whether* to cut, but the latest three reports said *how far*, and those come from the busiest or
nearest neighbour. One that reported heavy loss, truly or not, held a relay on a 4 Mbit/s line to 1.0-1.2 Mbit/s. One
that invented a deep queue held it to 3.6. Now the loss is the median over neighbours, and a neighbour whose queue is
over twice the median's is left out. Both cases use over 96% of the line
(`pytest tests/link/test_uplink_estimator.py -k deepen`). With only two neighbours, either can still exaggerate a queue.

## Known limits

- **An uplink under 4 Mbit/s that is asked for everything at once** still starts with a full modem, as the table shows.
  At 0.5 Mbit/s, or with a second of buffer, the first estimate is often too low, and the climb then overshoots once
  more.
- A link that is first opened while the modem is full can hide a queue until half of its cells are dropped.
- A line that falls below a quarter of its ceiling is followed all the way down only while circuits press on it, and
  never below 1/32.
- A modem with less than 35 ms of buffer never shows a queue. Only the transport's watch on loss protects it.
- A quarter of the neighbours can hide a queue by lying. To invent one at a relay takes
  [a majority of its active neighbours](bugs/sim_one_liar_throttles_a_relay.md), each with an address of its own.
