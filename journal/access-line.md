# Sharing an access line

**The problem.** The uplink estimator and the downlink's budget each took any queue for their own, and cut again for as
long as it stood. Another program's upload, or a longer path, all but stopped a transfer. Loss without a queue went
unnoticed. [The architecture guide](../docs/architecture.md#an-access-line) describes the estimator that replaced them.
This entry has the choice of its design and the uplink's figures. [The downlink](downlink.md) has the reader's.

Figures are time over ideal. Unless stated otherwise they are single simulated runs, from `python -m lab.lines`. A `user` or `relay`
scene runs only the link layer, and a `seeder` scene runs a whole download.

## Two designs

Both take the same readings from the same vote.

- **A, a rate model** after BBR and Nimbus. It measures the delivered rate, leaves out exactly one queue's worth of
  traffic, and judges that drain once. The part of the queue that went gives its share of a contested line.
- **B, a delay target** after Copa and LEDBAT++. It steers at every reading, keeps a running account of the traffic left
  out, and takes a fixed part of a contested line, whose capacity it measures by overflowing it every 90 s.

| scene, at 10 Mbit/s on seed 1 | A | B |
|---|---|---|
| user: video; CUBIC; BBR | **1.13**; **0.98**; 2.39 | 1.14; 1.11; **1.06** |
| user: handover | **1.02** | 1.10 |
| user: tenfold swing, and the part dropped | 4.50, **5%** | **1.27**, 20% |
| user: mobile trace | 1.66 | **1.31** |
| user: a call's loss behind 20 ms | 4.0% | **1.6%** |
| relay: video; swing; mobile trace | 2.21; 3.72; 2.45 | **1.27**; **1.26**; **1.25** |
| relay: seconds to return after CUBIC | 9.9 | **6.3** |

**B won,** although it had been tuned only on downlinks. A needs no overflow to find its share, but one wrong verdict
costs it a whole cycle. A burst that ends during a drain looks like a queue of our own, and a video then lowers the rate
at every burst. Its last version gave 1.08, 1.33 and 5.73 on three seeds of that scene. The choice was made on these
scenes, before the held-out ones had been run. A is kept in `lab/experiments/`.

## What each later change gained

| change | before | after |
|---|---|---|
| A seeder's connections leave the uplink's queue to its estimator | `seeder,swing` 2.63 | 1.24 |
| Leaping back to the peak once a dip is over | `user,swing` 1.94 | 1.42 |
| Sending an eighth while reports are overdue, with changes to A's drain | `user,swing` drops 47% | 29% |
| A relay does not take the flat part of CUBIC's queue for longer paths | back in 9.1 s | 1.5 to 1.9 s |
| Light traffic never measures the line | a surge cut an idle relay from 40 Mbit/s to 0.7 | above 4 |

Promise 3 cost a relay some of B's speed. It does not probe fast after its own line has slowed, because each probe
builds a queue, so `relay,swing` rose from 1.26 to about 4.

## What went wrong

- **A line that slows also silences its witnesses.** Reports ride on acknowledgements, so a tenfold fall went unseen for
  two seconds. A neighbour now reports at once when the delay jumps, and a busy node that hears nothing pings.
- **A full buffer has a flat delay, as a longer path has.** A relay took 250 ms for its new base, and stayed there.
  Heavy loss now forbids that conclusion, and undoes it.
- **Waiting a second for denials hid the queue's growth,** which is the only exact measure of the line. The vote now
  keeps the last reading in which the queue grew, and hands it over once the trouble is agreed.
- **Idle links outvoted busy ones on loss,** which they cannot measure. One loss level now means "unknown".
- **The first rate passed for a recent peak,** so a user on a thin line kept probing for 4 Mbit/s.

## Slower on a steady line

Under the judge, the first version lost 10 to 40% on undisturbed lines. No simulation had shown it.

| real processes, seeds 821 and 822 | single-public | single-hidden | worst-links |
|---|---|---|---|
| the earlier estimators | 0.995, 0.99 | 1.08, 1.06 | 1.18, 1.16 |
| the first version | 1.15, 1.13 | 1.16, 1.17 | 1.65, 1.44 |
| a whole turn counts as a wait; more evidence of loss; the simpler verdict | 1.00 | 1.07 | 1.27, 1.23 |
| jitter and sampled loss too, on a contended machine | not run | not run | 1.23, 1.17 |

A draft of the third row gave 1.00, 1.12 and 1.38 on a contended machine, and is the source of its first figure.

- **A real event loop rests for 5 ms, and a simulated one did not.** A user counted only the 2 ms until its shaper's timer as
  waiting, so it never seemed held back for half of the time. A seeder took 40 s to climb from 4 to 20 Mbit/s. With machines that
  rest, the simulator gave 1.12 instead of 0.99. An overloaded machine hides the fault, since its lag is added to the wait.
- **Loss reports describe a sample of the cells,** but were weighed as all of them. One false cut then marked the line as
  one that drops early, which invited the next.
- **Jitter of 20 ms gives a stream 8 ms of standing delay.** Repeated samples hid that noise, and one spike ended the first search,
  which cost 8 s.
- Wrong guesses: long turns, batched reports, and the wait that senders are told to ignore.

## A simpler verdict

The level now follows the delivered rate while the queue moves, and a drain ends with two questions: whether it explains the queue,
and whether the line has just dipped. The leap, the steadiness test, the rate from the steepest fall and the downlink's own filter of
loss went. The file is no shorter, because telling which readings to follow takes as many cases as the verdict lost.

| link layer with turns, 6 Mbit/s, seeds 1 to 3 | `user,video` | `user,swing`, and dropped |
|---|---|---|
| before | 1.19-1.26 | 1.50-1.76, 31% |
| believing every drain unless the queue goes early | 1.15-3.05 | 1.12-1.14, 19% |
| never raising the level after the cut | 1.20-1.29 | 1.55-1.95, about 19% |
| **the two questions** | 1.10-1.19 | 1.18-1.33, 15% |

These are whole simulated downloads with turns, of 60 s on seed 7. **Real processes have not confirmed them.** Seven tries ran on
a machine so overloaded that a quarter of the emulator's packets were late, and gave 1.6 to 5.9. One showed a real fault, since
fixed: a drain at the lowest rate could leave nothing out, and never became a contest.

| | reader | seeder | aim |
|---|---|---|---|
| a video | 1.05 | 1.13 | 1.15; 1.25 |
| CUBIC; BBR | 1.14; 0.88 | 1.18; 0.84 | 1.4 |
| Wi-Fi to mobile, and back at speed in | 1.08, **5.9 s** | 1.05, at once | 1.15, 5 s |
| tenfold swings, and dropped | **3.40, 19%** | 1.41, **21%** | 1.5, 10% |
| a call behind 20 ms: its loss, and dropped | 1.8%, 4.6% | | 5%, 10% |
| a policer: relayed bytes for each | 7.5 | | 7.5 |

Of the 33 held-out scenes on the link layer, these changed by more than 0.1, apart from a relay's yielding to bulk TCP:

| held out, seed 7 | before | after |
|---|---|---|
| a video on 40% of the line: user; downlink | 2.08; 1.03 | 1.18; **1.35** |
| CUBIC behind 60 ms: downlink | 1.20 | 0.88 |
| fourfold swings every 8 s: downlink | 1.30 | **1.74** |
| a mobile trace with a call: downlink; relay | 1.88; 1.34 | 1.44; **1.51** |

## One busy link among idle ones

A public seeder on a line of 1 Mbit/s, with a single rendezvous point, sent 1.1 to 1.5 Mbit/s for half a minute in the simulator. Its idle links
confirmed the queue but could measure no loss, so they outvoted the busy link, and the full buffer passed for another program's. Now one
witness's loss counts once the queue is agreed. That cured one of two such scenes. The other also needed the median, which judges a standing
queue, to keep that loss. Both now settle at 1.00 Mbit/s. We first blamed late reports, but counting those changed nothing.

## Known limits

- A tenfold swing drops 15 to 28% of packets. Most are sent before any report of the fall can arrive.
- A user behind a policer with a small burst can cost a call most of its packets: 69% in [one held-out scene](bugs/policer_drops_a_calls_packets.md).
- A relay [keeps a quarter of a line](bugs/relay_keeps_too_much_of_a_shared_line.md) beside BBR, and about half beside CUBIC under CoDel.
- After its line falls to 2 Mbit/s, a relay's next probes [still queue for over 50 ms](bugs/probes_refill_a_slowed_line.md) on 5 seeds of 20.
- The estimator has several rules that apply only to relays or only to downlinks. Most stem from loss being reported late and
  coarsely. Echoing a count of the cells received would give the delivered rate exactly.
