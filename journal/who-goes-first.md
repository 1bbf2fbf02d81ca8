# Who goes first on full relays

## The problem

Relays share equally among circuits, so a download's share is its number of connections. On uneven days the slowest downloads took 3 to 14 times their ideal.
Two rounds of tuning had not moved that, so we looked for a better kind of rule.

The ideal is max-min fair, which suggests that everybody should be slowed by the same factor. Our rule did the opposite. It favoured short downloads, and grew with a
download's own rate, so that one with unlucky paths opened fewer connections. **We expected an equalising rule to win. Every one lost.**

## The options

    python -m lab.experiments.flow_model with-ageing today equal-counts --workloads wide,evening,day,peak,duel-busy --first-seed 101 --seeds 18 --also worst

Each cell is time ÷ ideal at p50 / p95 / worst in the flow model, with blind placement, on 18 seeds that no search saw. Differences under 5% are noise, and under 10% for `evening`.

| design | the number of connections | `wide` | `evening` | `day` | `peak` | `duel-busy` |
|---|---|---|---|---|---|---|
| `with-ageing` | the earlier rule | 1.20 / 2.38 / 2.73 | 2.84 / 7.13 / 9.31 | 2.44 / 4.83 / 6.78 | 1.49 / 2.02 / 2.42 | 1.75 / 2.24 / 2.73 |
| `with-ageing min_chunks_when_full=400` | with only the lower limit of chunks | 1.20 / 2.39 / 2.74 | 2.65 / 6.30 / 8.58 | 2.23 / 4.83 / 7.45 | 1.43 / 2.07 / 2.52 | 1.60 / 2.16 / 2.70 |
| `with-ageing max_size=24` | with only the lower maximum | 1.23 / 2.28 / 2.71 | 2.79 / 7.03 / 9.40 | 2.40 / 4.81 / 6.86 | 1.49 / 2.03 / 2.42 | 1.75 / 2.21 / 2.73 |
| `no-ageing` | with only ageing removed | 1.22 / 2.34 / 2.69 | 2.86 / 6.85 / 9.07 | 2.45 / 4.64 / 7.29 | 1.49 / 1.97 / 2.30 | 1.73 / 2.27 / 2.75 |
| `today` | **the chosen rule** | 1.23 / 2.39 / 2.90 | 2.55 / 5.92 / 7.97 | 2.18 / 4.71 / 7.21 | 1.41 / 2.00 / 2.41 | 1.59 / 2.11 / 2.72 |
| `equal-counts` | ten for everybody | 1.49 / 2.89 / 3.41 | 2.77 / 6.51 / 8.04 | 2.61 / 6.13 / 8.40 | 2.06 / 2.54 / 2.88 | 1.93 / 2.80 / 4.00 |
| `equal-rates` | more for a slower download | 1.62 / 3.08 / 3.64 | 2.78 / 6.34 / 8.04 | 2.68 / 6.61 / 8.92 | 2.09 / 2.59 / 2.93 | 1.95 / 3.16 / 4.50 |
| `equal-stretch` | by the expected time over a guess at the ideal | 1.59 / 3.24 / 3.95 | 2.91 / 6.60 / 8.25 | 2.82 / 6.37 / 8.52 | 2.18 / 2.68 / 3.04 | 2.00 / 3.80 / 5.87 |
| `virtual-time` | by the work that an equal share would have left, as in fair sojourn scheduling | 1.26 / 2.39 / 2.81 | 2.53 / 5.62 / 7.67 | 2.18 / 5.14 / 6.98 | 1.53 / 2.25 / 2.59 | 1.70 / 2.10 / 2.42 |
| `best-connection` | by the fastest connection, which depends less on luck | 1.24 / 2.34 / 2.88 | 2.63 / 6.45 / 8.58 | 2.19 / 4.71 / 7.55 | 1.39 / 2.14 / 2.52 | 1.55 / 2.27 / 2.88 |
| `long-memory` | by the best rate of the last 100 s | 1.24 / 2.40 / 2.79 | 2.66 / 5.94 / 8.45 | 2.20 / 4.93 / 7.84 | 1.47 / 2.19 / 2.62 | 1.67 / 2.25 / 2.83 |
| `by-seeders` | more for more seeders, which bring more lanes | 1.24 / 2.39 / 2.98 | 2.60 / 5.83 / 7.98 | 2.28 / 4.78 / 7.42 | 1.40 / 2.39 / 2.67 | 1.59 / 2.23 / 2.84 |
| `by-fraction-done` | more as the fraction that is done rises | 1.22 / 2.32 / 2.86 | 2.55 / 6.17 / 8.51 | 2.15 / 4.80 / 7.71 | 1.39 / 2.03 / 2.49 | 1.54 / 2.09 / 2.64 |

Three more options needed [relays that refuse free hops](full-relays.md) in the model, and are not kept. They ran on 16 to 20 other seeds, so each has its own baseline.

| p50 / p95, or p95 / worst where marked | `wide` | `evening` | `day` | `peak` | `duel-busy` |
|---|---|---|---|---|---|
| the chosen rule | 1.16 / 2.24 | 2.24 / 4.42 | 1.99 / 3.33 | 1.26 / 1.83 | 1.55 / 1.97 |
| the network's median rate for a new circuit replaces the download's own, which removes all luck | 1.17 / 2.30 | 2.36 / 4.75 | 1.95 / 3.48 | 1.49 / 1.85 | 1.79 / 2.03 |
| and an unlucky download opens more | 1.19 / 2.31 | 2.42 / 4.98 | 2.01 / 3.52 | 1.60 / 1.94 | 1.84 / 2.09 |
| the earlier rule, p95 / worst | 2.16 / 2.61 | 5.46 / 7.35 | 3.59 / 5.27 | 1.85 / 2.20 | 2.09 / 2.40 |
| a bound: relays know each download's ideal time, p95 / worst | 1.83 / 1.97 | 4.25 / 4.85 | 4.66 / 5.40 | 1.92 / 1.95 | 2.09 / 2.14 |

The bound's relays were 9-16 points less busy, so a better one exists. But it shows where knowledge would help: at the worst ratio, and hardly at p95.

We also ran two evolution strategies over a general formula, with 14 and 12 values and about 500 candidates in all. Without large collections, the search went to "connections are
950 s divided by the time left". That gained 3-5% overall, and took the p95 of `real-85`, whose collections have 200 MB to 20 GB, from 2.2 to 4.1. With them it gained 2% at most. Both searches set the
exponent of age to zero, kept that of the rate near 0.9, and cut the chunks that a connection must repay to 420 and 600.

## Why equalising loses

- **Equal shares are the slowest order.** The ideal counts three relays for a byte, and we pay for more than six. A network that keeps up in the ideal therefore has a backlog in fact. Serving short
  downloads first empties it sooner, and the long ones end no later.
- **A download's own rate says where there is room.** A connection that is added beside fast ones mostly takes idle capacity. One that is added beside slow ones takes it from a neighbour
  at the same full lane, and pays for its circuits too.
- **The worst ratios belong to those with the lowest ideal,** who came early, or have a fast line and many seeders. A download cannot tell that from its own rates.

## The choice

The form stays, and is simpler:

    9 × (the rate / 200 chunks a second)^0.9 × (20,000 / the chunks left)^0.55

- **One limit of 400 chunks for each connection,** where full relays had 1,200. This is nearly all of the gain. On `evening` the slowest were downloads of 6 to 22 MB that could not grow beyond their first six
  connections. [The ledger](waste.md#a-short-download) puts a connection's cost at about 30 chunks, which is half of what we had assumed.
- **The chunks left are counted exactly.** Half-fetched parcels used to count as whole, and a slow download has ten or more of them. So it opened connections for work that it had already done. The model always counted exactly.
- **Ageing is deleted,** with the guess at a resumed download's age. It never kept a large download from starving, since the formula gave one of 20 GB under 0.1 connections on full relays. The least size of two does that.
- **At most 24 connections,** and not 32. The last eight were opened for the last seconds.

**The price** is paid by the largest downloads of a day. With refusals in the model, the p95 above 60 MB rose from 4.8 to 5.0, while that under 15 MB fell from 2.9 to 2.3.

| simulated, one run each | before | now |
|---|---|---|
| `small-day`, seed 1: p50 / p95 / worst; relayed bytes | 3.32 / 4.76 / 5.93; 7.37 | 2.99 / 4.50 / 5.44; 7.53 |
| `duel-busy`, seed 1 | 1.60 / 1.98 / 2.11; 5.62 | 1.55 / 2.00 / 2.11; 5.62 |
| the budget's `full`, seeds 1 and 2: Mbit/s; circuits for each download | 1.26, 1.24; 88, 74 | 1.30, 1.31; 96, 93 |
| `single-hidden`, seed 1 | 1.055 | 1.055 |
| `dash`, seeds 1 and 2: ratio; connections opened | 1.21, 1.02; 19, 10 | 1.21, 1.01; 14, 7 |

**The judge did not confirm the gain at p95.** On `evening` the median fell by a tenth, but p95 was worse on two seeds of three. [The figures](where-the-time-goes.md) are too few to
tell a loss from noise.

### Was it noise?

We played each design and the chosen rule on the same 120 seeds (7330 to 7449) of the flow model, in which all connections weigh the same. Each cell is the mean change from the chosen rule, whose own figures are
2.43 / 6.08 / 8.39 on `evening` and 2.10 / 4.36 / 6.92 on `day`. The standard errors are 0.8 points at p50, and 2 at p95 and at the worst, or less.

| p50 / p95 / worst | `evening` | `day` |
|---|---|---|
| the earlier rule, `with-ageing` | +11% / +15% / +14% | +8% / +5% / +1% |
| `age_exponent=0.15` | 0% / -3% / -2% | 0% / +2% / -1% |
| `age_exponent=0.3 reference_size=8` | +1% / 0% / -5% | -2% / +7% / +3% |
| `virtual-time` | +2% / -3% / -3% | 0% / +10% / +1% |

On one seed of `evening`, the p95 of two designs differs with a standard deviation of **21%.** The mean of three pairs is therefore uncertain by 12%, and the judge's 9% said nothing either way. Seeing a tenth there would take
about twenty pairs. In the model the earlier rule is clearly worse, ageing changes these tails by 3% at most, and `virtual-time` loses on `day`. So ageing is no cure for an uneven day. It has since come back
for another reason, which is to [let equal downloads end in turn](pooling.md).

## A lone fast download

A download that is limited by a processor at either end grew to 27 connections, which cost its seeder a tenth of its rate. Connections that are faster than 400 chunks a second now grow by at most a half
until the total rate has changed by a fifth. Applied to slow connections too, that limit made a day's small downloads 7-11% slower in the model, so it is not.

## Why relays' use falls over a long run

On [many machines](where-the-time-goes.md), relays' use fell by a tenth in ten minutes while nine downloads in ten still ran. We played that workload in the flow model (`population-1-0.15`), which has the order of
downloads, resampling, readers who become seeders, and churn. Use stayed at 92.0% from 100 to 500 s, and was 91.0% at 800 s. A limit on each download's middles changed that by at most 0.5 points,
and so did wiped relays that lose their users. Large relays, whose use fell most in fact, fell by under a point. So none of these is the cause.

What the model lacks is a relay's own state. A false verdict of a full downlink lasted for as long as the relay was busy, so such verdicts could only accumulate, and fast relays were the likeliest to reach one.
That is an inference, and no long run has confirmed it.
