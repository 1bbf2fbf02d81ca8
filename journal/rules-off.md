# Switching each rule off

## The problem

The swarm's rules were added one at a time, each for a slow run that somebody had traced. Later changes may have made
any of them useless, and few had a test: with eight switched off at once, 68 of 71 fast tests still passed. So we gave
each rule a switch, and ran the simulator without it.

    python -m lab.experiments.rules_off youth dash --seed 1
    python -m pytest -p lab.experiments.rules_off --off youth tests/swarm

The first plays a workload. The second shows the rule's test failing: most rules in `lab/experiments/switches.py` have
one. The controller's rules have since become values of its `MultipathParameters`, which `python -m lab.experiments.tuning` changes.

## Results

Figures are means over the same seeds, with the rule and without. *Ratio* is time over the ideal, at p95 where there are
several downloads. *Bytes* are relayed bytes for each one verified. `crush`, `flash` and `swarms` are `overload`,
`flash-crowd` and `three-swarms`, cut down. *Trouble* is `tests/swarm/download/test_trouble.py`. One run of `lone` or
`crush` varies by about 7% in ratio, and of the others by 3-5%. Bytes are steadier. So with three or four seeds, only
differences of 5% in ratio or 2% in bytes mean much.

**A clear gain.**

| rule | measured by (seeds) | with | without |
|---|---|---|---|
| `youth`: twice the work for a young connection | `dash`, ratio (6) | 1.19 | 1.23 |
| `rarities`: an origin is asked only for what others lack | `flash`, ratio (4) | 0.34 | 0.39 |
| `taken`: it says what it is sending to others | the same | 0.34 | 0.39 |
| `origin`: two connections to it | the same | 0.34 | 0.37 |
| `help`: moving work at the end¹ | `dash`, ratio (6) | 1.19 | 1.30 |
| `last-gasp` | `short-worst`, ratio (7) | 1.18 | 1.25 |
| `copies` of the last flight | `short-worst`, ratio (8) | 1.17 | 1.30 |
| `copies-above`: none on busy relays | `small-peak`, bytes (4) | 6.00 | 6.18 |
| `doubt-path` | trouble, seeds that fail (15) | 0 | 6 |
| `slow-fall` of the typical rate | a paused seeder's return, seeds that fail (100) | 1 | 9 |
| `slow-start` | `crush`, bytes (2) | 9.87 | 10.27 |
| `discount` for public seeders | `small-peak`, median ratio and bytes (4) | 1.57, 6.00 | 1.73, 6.54 |
| `complete-bonus` | `small-peak`, seconds to the first piece (4) | 19.5 | 25.1 |
| `full-peer`: eight connections to it | `short`, bytes (12) | 7.46 | 7.81 |
| `worthwhile`: no growth for the last chunks | `crush`, bytes (3) | 9.93 | 10.53 |
| `strained-size` | `crush`, ratio and bytes (2) | 6.9, 9.9 | 9.5, 13.3 |
| `crowded-lookups` and `strained-lookups`, together | `overload`, bytes (3) | 8.31 | 8.63 |

¹ Off together with `try-out` and `stragglers`, which alone changed nothing there.

**A small gain, near the noise.** These stay for now.

| rule | measured by (seeds) | with | without |
|---|---|---|---|
| `overloaded`: a backlog is cut back | `dip` (5) and `flash` (4), ratio | 1.15, 0.34 | 1.19, 0.36 |
| `spares` | `lone`, ratio (5) | 1.19 | 1.25 |
| `fewer-spares` on a crowded network | `crush`, bytes (2) | 9.87 | 10.06 |
| `least-overlap` among spares | trouble, seeds that fail (13) | 0 | 2 |
| `inherit`: a dead sibling's rate | speed 2.5 s after a guard's death, seeds under 0.8 (120) | 4 | 8 |
| `spread-middles` | the same | 4 | 7 |
| `late` invitations are replaced | trouble, seeds that fail (128) | 5 | 6 |
| `crawling` connections are doubted | the same | 5 | 6 |
| `ending`: no growth for the last seconds | `short`, bytes (12) | 7.46 | 7.56 |
| `merits` at the seeder | `uneven-links`, ratio (8) | 1.078 | 1.090 |

`late` and `crawling` were run off together, and each further failure was then traced to one of them. On `lone` neither
gains (16 seeds).

**No gain in these workloads, but another purpose.**

| rule | without it |
|---|---|
| `overdue` requests are taken back | A peer that withholds one chunk of each parcel keeps them open, until the limit on parcels stops the download |
| `evict-starved` | Peers that have nothing keep their places, while others go untried |
| `recount` | News that crossed on its way leaves us believing that nobody has a piece |
| `missed-acks` | A dead connection keeps its part of the seeder's uplink |
| `resampling` | `small-peak` is the same (1.74, against 1.77), but a relay that is new or back gets next to nothing |
| `floor`: room for more where peers are full | Peers on thin lines are taken for busy relays |
| `luck` | Whoever is listed first gets everybody's first connections |
| `nearness` | `swarms` is the same (1.45, against 1.44), but its files are too small to tell. [The flow model](multipath.md) shows the gain |

**No gain.**

| rule | measured by (seeds) | with | without | |
|---|---|---|---|---|
| `try-out`: a few chunks for a connection that has no work | `short` (11) and `crush` (3), ratio | 0.925, 6.6 | 0.926, 6.2 | deleted, and brought back |
| `stragglers`: early reports of a piece's last losses | `small-peak`, ratio (3); `crush`, seconds to the first piece (3) | 1.77, 70 | 1.76, 71 | deleted, and brought back |
| `held-up` invitations wait longer | `overload`, ratio and bytes (3) | 3.10, 8.31 | 2.97, 8.05 | since deleted |
| | 400 downloads of 150 KB (3) | 10.7, 16.6 | 10.1, 15.8 | |
| `sparing-creates` | `overload`, ratio and bytes (3) | 3.10, 8.31 | 3.03, 8.35 | still there |

**Both deletions were wrong.** Without `try-out`, fake seeders that answer and send nothing hold all the work, and a
newcomer never gets the collection (`tests/attackers/test_rendezvous_floods.py`). Without `stragglers`, bystanders in
the judge's `crowd` kept 0.99-1.08 in five runs, against a median of 1.09 with it, and relays sent 3% more. Neither was
among the runs by which we had judged them.

`held-up` turned out to be harmful, and [is gone](ordering.md#waste-that-we-removed-on-the-way). `sparing-creates`
should go next. It belongs to [the retry budget](retry-budget.md), so the run of 400 whole downloads and the recovery at
3,000 relays must be repeated without it.

## What surprised us

- **Most rules earn something.** After a first round, ten looked useless. `help` was the first candidate, since
  `short-worst` is 3% *faster* without it. Only a fast download showed what it is for.
- **Twenty seeds hide a rule that matters on one seed in ten.** `slow-fall` passed every test on the first dozen.
- **Slow start costs a lone download 2%** on `short` (0.925, against 0.903). The bytes that it saves under overload are
  worth more.
- **A rule may pass a test by the order in which connections open.** After `compare`, a liar that claims a long round
  trip could get all of a small download first. Honest connections then had no work by which to prove themselves, and
  only proven ones could `help`. Now a new one may take work from one that has stalled. Of twelve seeds, eleven finish
  in 14-17 s and one in 23, where two of eight had taken 30.
- **A slow seeder could hold a download for good**, by claiming to be public and never saying FULL. The discount
  outweighed every peer that had not been tried, so none ever was. It happened on three seeds of ten. Now the discount
  counts only while a hidden seeder has been invited in the last minute (`compare`). With this and the changes below,
  `small-peak` stayed the same, and `swarms` went from 1.42 to 1.26.
- **Sixteen peers of 0.6 Mbit/s were used nine at a time**, after a minute. A thin line takes long to find that it is
  full, and further connections went to peers that already were. Now each full peer makes room for 1.3 connections, and
  promises only its part (`full-share`). Thirteen are in use within 100 s. At 0.3 Mbit/s, which is near the least rate
  that an uplink's estimate may have, we saw only five before that change, and did not measure again. Each full peer has
  since come to make room for two, and 15 or 16 are in use within 60 s.
- **A seek waited behind the backlog,** and then for its last lost chunk. On 7 seeds of 30, 22 or more of a recording's
  31 pieces had come before the four that the player wanted. Now a seek takes back what is not yet in flight
  (`make-way`), and an awaited piece's last 16 chunks are asked of three connections (`rush-tail`). The worst of 34
  seeds is 19 pieces, and waste in that test rose from 1.5% to 5%.

## The dialler's rules

Some rules were added later, and now have switches too. These runs follow [the present size rule](who-goes-first.md). They were few, and **we deleted none of these rules.**

| switched off | measured by (seeds) | with | without | |
|---|---|---|---|---|
| `dearer`, `last-seconds`, `refund`, `excused`, `inherit` and `stragglers`, together | `small-peak`, p95 and bytes (2) | 1.77, 6.42 | 1.78, 6.41 | |
| the first five of those | a guard's death, seeds that miss (120) | 1 | 5 | The limit is 4, so `inherit` or `excused` earns its place. |
| `last-seconds`: no growth near the end | `short`, ratio and bytes (6) | 0.814, 6.94 | 0.817, 6.99 | A small gain. |
| `refund` and `dearer` | the tests of trials, stalls and costly seeders | | one fails | A seeder that has rebooted often waits behind its old keys. |
| `hurry` and `stragglers` | `small-day`, longest stall in seconds and bytes (1) | 8.6, 7.37 | 12.8, 7.38 | This run preceded the size rule. |

`dearer`, which kept resampling while a download grew towards a public seeder, showed no gain and had no test. It has since been **deleted.** On the budget's `full`, seeds 1 and 2 gave 4.82 and 5.06 relayed bytes with it, and
4.76 and 5.13 without, at 1.44 and 1.45 Mbit/s against 1.44 and 1.42.
`late`, `choked`, `crawling`, `overdue-parcels` and `plateau` have switches, but were not run.

## The first rules

`python -m lab.experiments.first_rules WORKLOAD` sizes downloads by [the first rules](connection-count.md), with relays'
exact load as an oracle. The rest is as today, so it does not collapse as 79e9ced did.

| ratio, and bytes (seeds) | first rules | multipath |
|---|---|---|
| `small-peak` (4) | 2.02, 7.07 | 1.72, 5.97 |
| `crush` (3) | 9.52, 16.1 | 6.26, 9.95 |
| `swarms` (4) | **1.12**, 7.16 | 1.27, 6.09 |
| `flash` (4) | 0.33, 8.17 | 0.34, 7.95 |
| `lone` (8) | 1.20, 7.16 | 1.18, 7.12 |

The first rules still win on `swarms`, where relays have bytes to spare and more connections simply help.

## What is left

- A seeder that appears while a download is under way on a slow one is used within 8 s on only 24 seeds of 30. The rest
  take up to 12 s.
- On one seed of 128, a lone download runs at a tenth of its speed for its first 13 s, with six connections open. We
  have not found why.
- One download puts only about 1 Mbit/s on a new relay of 8 within 70 s, since it tries one path every 8 s.
