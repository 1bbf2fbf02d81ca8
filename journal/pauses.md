# A relay's pauses

**The problem.** In 3 of 17 runs of `yardstick/judge.py crowd`, a quiet circuit gained 69, 127 and 285 ms, against a
bound of 50. The last was one pause that hit all probes in the same second. Nothing recorded whether the relay or its
machine had caused it.

## The record

`runtime/pauses.py` times each turn of the loop, from when the loop asked to be woken until it is ready to wait again.
For a turn of 10 ms or more it compares the wall clock with the processor time of the loop's thread, of the other
threads and of the garbage collector, and names the largest part. It also names the longest step of the turn, such as a
timer's callback. Operators see the ten longest in `lanternfish status`, and counts by cause in the metrics.

    python -m lab.benchmarks.pauses --seed 1

runs the judge's crowd, with an idle process on each core that only sleeps and notes when it wakes late. A
pause that an idle process saw too belongs to the machine.

## What was ours

| cause | seen | the change |
|---|---|---|
| Full garbage collections | 69 ms in the crowd, and 187 ms under siege | Closed links were a relay's only reference cycles, and are now broken on closing. Full collections run only above 128 MiB, as a safeguard. |
| Young collections | 30-36 ms | The collector's trigger counts net allocations, so in a steady relay it fired seldom, and then examined every queued cell. A relay now collects four times a second. |
| The shaper's bursts, waiting in the modem at each of six hops | Most of the usual delay, though no pause | The shaper's timer missed every other turn of the loop, and caught up on 5 ms or more after a late turn. A relay now sends a batch in every turn, and catches up on two milliseconds. |

## What is left

At 2c8f69c we ran the crowd 24 times, on virtual machines of 8 cores whose hosts stop them for about 100 ms every two
minutes.

| seed | milliseconds added to a quiet circuit, p99 |
|---|---|
| 1 | 36, 39, 43, 50, **51**, **65**, **83**, **96** |
| 2 | 17, 20, 25, 31, 32, **64**, **248**, **1,046** |
| 3 | 23, 25, 32, 33, 33, 35, **130**, **258** |

Of the five longest pauses of the relays in each run, all but two (15 and 29 ms) were the host's. In each of the nine
misses, an idle process saw a pause of 81 ms or more, at the same moment as a relay. The runs with 248 and 258 ms had
over a thousand such pauses of 10 ms or more. **The run with 1,046 ms is not explained:** its machine stood still for
only about a quarter of a second, so something of ours may have prolonged that. The uplink estimator is the first
suspect, since it could take the backlog after a pause for a queue in the modem. We have not checked. Bystanders kept
1.12 to 1.30 of their rate, except for 1.08 in the run with 258 ms. The test has yet to be repeated on a machine that
does not pause.

## The bulk connection that got nothing for 12.5 s

No connection was silent for that long. A healthy new connection fell short of the rate that the downloader had guessed
for it, and was replaced as degraded. The test then dated its replacement's first gap from the start of the phase. A
connection can now be degraded only against a rate that was measured, and the test counts replacements.

The expected failure among the crowd tests had a real cause. While a crowd arrived, round trips reached four or five
seconds, and each connection was asked for 2.2 times that. A user then held up to 25 nearly whole pieces for a minute.
Queues no longer multiply a connection's requests.

## A seeder's memory

At the peak, the largest client took 200 MiB. Most of a busy seeder's connections in memory were closed ones, held by a
reference cycle with their unacknowledged chunks. Each live one also kept 256 rate samples, of which a slow one uses a
dozen. Both are freed now, and the cache of parcels is 12 MB and not 24. Telling the C library to use one arena, or to
map every parcel separately, changed nothing that we could measure.

## Twenty more runs of the crowd

These ran at 3f85e29 on 32 cores, three or five at a time, with seeds 1 to 20.

| runs | milliseconds added | circumstances |
|---|---|---|
| 11 | 23 to 47 | Bystanders kept 1.15-1.21 of their rate. |
| 5 | 167 to 211 | We had overloaded the machine: its load reached 155. |
| 3 | 6,958 to 17,165 | The whole machine stalled for 18 s, which the idle processes recorded. |
| 1 | **3,106** | **Not explained.** No pause over 91 ms was recorded, and two runs beside it met the bound. |

The last happened in the phase in which a quarter of the crowd loses its lines, and may rebuild 500 circuits at once. So
[the credit of new circuits](queue.md#a-crowd-that-starts-all-at-once) may be the cause, but we have not shown that.
Sixteen further runs at 6a13b03, on machines of eight cores that were mostly overloaded, added 25-287 ms, and no relay
cut its uplink's rate in the seven that missed the bound.
