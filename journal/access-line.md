# Sharing an access line

**The problem.** The uplink estimator and the downlink's budget each took any queue for their own, and cut again for as
long as it stood. Another program's upload, or a longer path, all but stopped a transfer. Loss without a queue went
unnoticed. [The architecture guide](../docs/architecture.md#an-access-line) describes the estimator that replaced them.
This entry has the choice of its design and the uplink's figures. [The downlink](downlink.md) has the reader's.

All figures are time over ideal in the simulator, from `python -m lab.lines`, and are single runs. A `user` or `relay`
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

## Known limits

- A tenfold swing drops 12 to 19% of packets. Most are sent before any report of the fall can arrive.
- A relay behind a 20 ms buffer still costs a call 5 to 11% of its packets. It treats so little loss as random, because
  liars could otherwise wear it down.
- A link whose first delay was measured behind a standing queue denies that queue. With two such links of eight, a relay
  took 60% of a line from BBR.
- The estimator has several rules that apply only to relays or only to downlinks, and its verdict at the end of a drain
  has more clauses than the guide's four.
