# Catching up after a pause

**The problem.** Fast relays with a backlog sent only about 80% of their rate. The shaper made up for one turn of the
loop and two milliseconds, and [gave up the rest](pauses.md) of every pause. The simulator had no pauses, and the
judge's `lateness` is the emulator's, so neither showed it.

## What is lost

A trace recorded by how much each turn of a backlogged relay overran that allowance. These are the first 90 s of `wide`
under the judge, on seeds 7201 to 7203, in the seconds in which a relay was over 60% busy.

| relays, Mbit/s | cores | overruns a second | % of the line lost | with 6 ms more | with 18 ms more |
|---|---|---|---|---|---|
| above 60 | 20 | 32-37 | 13.7-15.6 | 4.7-5.3 | 0.9-1.0 |
| above 60 | 32 | 2-15 | 0.3-3.4 | 0-0.6 | 0 |
| 16 to 60 | 20 | 5-9 | 1.1-2.8 | 0.2-0.8 | 0-0.2 |
| below 16 | 20 | 1-3 | 0.2-0.6 | 0-0.1 | 0 |

We had blamed the virtual machine's host. But the host withheld only 18 s of 2,100 in two of the runs on 20 cores, and
the loss nearly vanishes on 32. So it is probably the kernel's scheduler, which makes the busiest process wait for the
others. The loop's own `lag` stayed near zero, because it times only wake-ups. The simulator's relays now pause in
proportion to their speed, and lose about 6% at 100 Mbit/s under the old rule, which lies between the two machines.

## The options

A line cannot send during a pause unless the modem holds a queue. So catching up by 20 ms means keeping up to 20 ms in
the modem, at each of the six relays' uplinks that an echo crosses.

| option | result |
|---|---|
| 20 ms everywhere | It fails four tests of bursts and of quiet circuits' delay. |
| Only above some speed | Not built. It would pass the crowd's test at 50 Mbit/s, and delay quiet circuits at faster relays for no gain whenever a rare pause occurs. |
| Pacing by the kernel | Not built. UDP is paced only under the `fq` discipline, which few volunteers have. |
| A shorter scheduler slice (`sched_setattr`) | Added [later](#short-slices-and-a-smaller-margin). |
| **The least that keeps the loss near 1%** | Chosen. Only time in which cells waited counts, and a relay that keeps up behaves exactly as before. |

## The gain by itself

Old and new ran in turn under the judge: `wide` for 220 s on 20 cores, beside `crowd` on 12.

| seed | `wide`: relays busy | its median goodput, Mbit/s | `crowd`: ms added at p99 |
|---|---|---|---|
| 7211 | 65.0% to 73.7% | 5.75 to 6.31 | 46 to **148** |
| 7212 | 66.2% to 70.2% | 6.98 to 8.32 | 41 to **60** |
| 7213, set aside: the host withheld 868 s from the old run | 64.0% to 72.6% | 5.73 to 8.60 | 274 to 36 |

The crowd's goodput was the same. **Both of its misses are unexplained.** Each is in one phase, whose median did not
move, and those relays stood still for 0.1-0.3% of the run, so they look like [single pauses of the
machine](pauses.md#what-is-left). But that first version added some milliseconds after any pause, which may have
contributed. The allowance therefore now rests below zero, and needs about 100 ms of short pauses before it acts.

## Short slices and a smaller margin

We divided each relay's idle seconds by its state, on real processes under the judge, on six cores of a busy machine. These are points of the live relays' capacity.

| cause | half of `evening`, seed 7350 | a third of `peak`, seed 7352 |
|---|---|---|
| the relay was offered too little | 26.5 | 6.8 |
| the same, while its downlink was [wrongly tight](measuring-the-downlink.md#one-judge-of-a-slower-line) or throttled | 4.6 | 0 |
| held back by its own grants | 0.9 | 0 |
| a backlogged shaper below its rate | 1.2 | 1.0 |
| the shaper's margin of 2% | 0.7 | 1.2 |
| a queue that ran dry for a moment, or a low estimate | 0.2 | 0.6 |

Sharing `evening`'s snapshots out again gave 3 points to senders below their share, 2 to tight downlinks, and 23 to placement. So a relay's own losses are small. But they fall on the full relays, which set every download's rate.

**The margin is now 0.5%.** The allowance for catching up bounds the modem's queue whatever the margin is, and a margin only drains a queue that the next pause would have used.

**A relay asks Linux for slices of 0.4 ms,** which needs no privilege and leaves its share of the processor alone. A loop that works for 0.3 or 0.6 ms in every 2 ms lost this much of its time in pauses beyond 4 ms:

| busy programs beside it | the usual 2.8 ms | 1 ms | 0.4 ms | 0.1 ms |
|---|---|---|---|---|
| one, on one core | 0.3-3.2% | 0-0.1% | 0-0.1% | 0-0.1% |
| three, on two cores | 0.8-3.6% | 0-0.1% | 0% | 0-0.1% |
| two, on one core | 6-25% | 9-10% | 0.3-4.7% | 1.0-1.3% |

The shortest slice interrupts an ordinary turn, so we chose the next. In one judged network, relays with the usual slice had a lag of 3.0-4.9 ms, and those with 0.1 or 0.7 ms had 1.0-2.1.
Their shapers lost the same there, since the machine's host made most of the pauses.
