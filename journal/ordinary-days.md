# Ordinary days

The controller had been tuned on crowds of similar downloads that arrive together. `lab/days.py` generates the other
kind: 130 downloads of 5 to 250 MB that arrive steadily on about 50 relays, at 1 to 1.5 times what the relays can carry
from hidden seeders. In the flow model such days had a p95 of 3.6 to 5.6, with the relays only 72-85% busy.

Every figure here is from `python -m lab.experiments.flow_model`. The search saw seeds 1 to 12, and the tables use seeds
from 13 on: twelve of `day` and `duel-busy`, six or eight of `peak`, and four or six of `real-85`. Differences under 4%
are noise, and under 10% for `steady-arrivals` and `real-85`.

## Where the time goes

The slowest are the large downloads, not the small ones. The p95 was 2.4 below 15 MB, 4.7 up to 60 MB, and 6.3 above.

| bound | `day`: busy, p50 / p95 |
|---|---|
| the controller as it was | 80%, 2.07 / 4.74 |
| relays know each download's ideal time | 78%, 1.92 / 4.19 |
| all relays are one | 97%, 1.60 / 3.19 |
| both | 94%, 1.17 / 2.45 |

So balance is worth more than order, and halving the p95 would take perfection in both. A dump of one day showed why
relays idle: thirteen seeders have 39 lanes, which fall on the relays by lot. Of two equal relays, one carried three
lanes and was full, and the other carried none and was 42% busy. Only the two free hops can make up for that.

## What did not improve the balance

| setting | `day` p95 | `peak` p95 |
|---|---|---|
| none | 4.74 | 2.14 |
| guards are charged with more duty (`duty=.25`); and lanes too, with `least_free=.03` | 4.88; 5.41 | 2.21; 2.32 |
| with less (`duty=.16 lane_duty=.16`); `lane_duty=.12` | 4.80; 4.69 | 2.22; 2.17 |
| a middle on the side opposite to the rendezvous point, half the time; always | 4.68; 4.77 | 2.16; 2.23 |
| a relay doubles the weight of the circuits whose guard it is; and of lanes | 4.59; 4.67 | 2.18; 2.14 |
| six lanes for each seeder | 4.46 | about the same |
| resampling three times as often | 4.71 | 4% worse |
| relays publish their load over 10 s; 60 s; 600 s, and a free hop is the less busy of two | 4.12; 4.28; 4.42 | 2.04; 2.08; 2.14 |

We expected a guard's preference for its own users to push the free hops elsewhere. It does, but each download replaces
one circuit of eleven in ten seconds, which is too slow to matter. Only reports of load help, by 7-13%, and they would
show a stranger which relays a transfer crosses. Six lanes double a seeder's exposure to bad guards. Neither is built.

## The controller

An evolution strategy searched eleven values, for twelve generations of twenty. It minimised the logarithms of p95 and,
with less weight, of p50, the worst ratio and the number of circuits. Nearly all the gain comes from letting age count
for much less than remaining work, and from no longer giving fast downloads more connections.

Call *retuned* `rate_exponent=.875 remaining_exponent=.55 age_exponent=.15 min_remaining_chunks=6500
max_connection_rate=500 resample_interval_s=13`. Each cell is p50 / p95 / worst.

| | `day` | `peak` | `duel-busy` | `real-85` |
|---|---|---|---|---|
| before | 2.07 / 4.74 / 6.99 | 1.45 / 2.15 / 2.55 | 1.61 / 2.06 / 2.28 | 1.48 / 3.29 / 3.49 |
| the search's result, with a term for the whole size | 1.90 / 4.07 / 6.72 | 1.41 / 1.95 / 2.34 | 1.62 / 2.07 / 2.50 | 1.27 / 2.92 / 3.44 |
| retuned, `reference_size=8.5` | 1.92 / 4.19 / 6.16 | 1.41 / 1.95 / 2.33 | 1.61 / 2.05 / 2.52 | 1.26 / 2.68 / 3.03 |
| the same, with at least two connections | 1.94 / 4.31 / 6.49 | 1.43 / 2.01 / 2.38 | 1.61 / 2.08 / 2.52 | 1.22 / 2.79 / 3.02 |
| the same, with at least three | 1.93 / 4.34 / 6.89 | 1.53 / 2.06 / 2.51 | 1.64 / 2.10 / 2.54 | 1.29 / 2.63 / 2.90 |
| retuned, `reference_size=12 max_size=32 min_size=2` | 2.04 / 4.22 / 6.50 | 1.44 / 2.05 / 2.45 | 1.68 / 2.13 / 2.69 | 1.21 / 2.27 / 2.46 |

The term for the whole size gains nothing beyond noise, and raised the p95 of `steady-arrivals` from 4.4 to 5.5, so it
was left out. Every retuning raises the worst ratio of `duel-busy` by about a tenth.

## On fresh seeds

Days 101 to 124 and seeds 101 to 106 of `real-85` were never tuned on. The row for 3331745e is from that commit's own model, which has neither
peers' turns nor avoided guards, and so flatters it. Neither model has the seeders' line. Standard errors are about 4% at p50 and 6% elsewhere, and up to 11%
for `real-85`. **Packets have confirmed none of these figures.**

    python -m lab.experiments.flow_model today --workloads day --first-seed 101 --seeds 24 --also small

| | days: p50 | p95 | worst | p95 under 15 MB | 15-60 MB | over 60 MB | `real-85`: p50 / p95 / worst |
|---|---|---|---|---|---|---|---|
| 3331745e | 2.18 | 5.03 | 6.90 | 2.57 | 4.53 | 6.15 | 1.76 / 3.70 / 4.17 |
| **820e43f4** | **2.45** | 4.82 | 6.83 | **3.53** | 4.09 | 5.96 | 1.30 / 2.49 / 3.26 |
| with `min_chunks_when_full=400` | 2.23 | 4.84 | 7.34 | 2.73 | 3.89 | 6.32 | |
| `fewer-connections` | 2.12 | 4.81 | 7.86 | 2.65 | 3.84 | 6.77 | 1.37 / 3.13 / 3.49 |
| bound: all relays are one | 1.79 | 3.07 | 4.34 | 2.54 | 2.76 | 3.86 | |
| bound: and they know each ideal time | 1.33 | 2.78 | 3.34 | 1.78 | 2.52 | 3.12 | |
| [the floor](full-relays.md#the-targets) | | 1.3 (0.8-2.3 by day) | | | | | p95 of 1.05 |

The days' p95 has not moved beyond noise, where the aim was to halve it. The floor allows that, but no design here does. **Small downloads
are 37% slower than they were,** mostly because [a connection must have 1,200 chunks to repay it](one-dialler.md#the-number-of-connections): a download of 5 MB cannot
grow, while large ones keep up to 32 connections. Both cures raise the worst ratio, and 400 chunks made the budget's `full` much worse with packets.

## Public seeding

A byte from a public seeder crosses three relays and not five, so `get --seed --public` exists for institutions. It is
asked for in each request, and is not inferred from the home's kind, so that no stored request ever becomes public.
