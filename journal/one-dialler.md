# One dialler

Vacancies, resampling, turns and the recovery from a stall each opened connections by their own rules, and a fifth module refereed them under
`--circuits`. They are now one dialler, with one target, one queue of peers and one budget for trials. Everything below is simulated.

## Trials

A download cannot tell hostile seeders from overloaded relays, so trials cannot depend on its rate. They can depend on verified pieces, which nobody
can fake. While those flow, a peer waits 2.5 times longer, and a trial that is answered costs 2.5 times more. Unanswered ones stay cheap, so peers that
have left do not delay a newcomer. A trial ends when its rate is known, and no longer after a fixed ten seconds.

Vacancies used to value a fake that had never been tried as highly as the real seeder. An unproven peer is now judged by the others of its kind. In the
siege by fakes that answer (`python -m lab.rigs.floods`), seeds 1, 7 and 10 took 37, 42 and 37 s. Seed 10 had taken 58 s, against a bound of 60. The
real seeder is invited within 3 s of being listed, and the first 26 to 30 s go to the alarm and its bid.

A stalled download still exceeds `--circuits`, as [its bug](bugs/fixed_circuits_are_exceeded.md) describes.

## Long stalls

The longest wait between two verified pieces on `peak` was 27 to 43 s. We guessed that a relay's death caused it. Snapshots of waiting downloads, in the budget's
`full` and in a quarter of `peak`, showed waits of 20 s with no fault at all, while 70 chunks a second were arriving:

1. On full relays a piece spends about 6 s in the seeders' queues, and then three rounds of repair of 2.5 s each.
2. Six new connections, each asked for twice its inflated rate, open up to nine pieces. The download then shrinks to one or two connections.
3. A large download kept one connection, sometimes of 6 chunks a second, which is 40 s for a piece.

The scenes below have 14 relays of 2 and 4 Mbit/s, and seven downloads of 5 MB from hidden seeders, at about 60 chunks a second. `min_remaining_chunks` was
30,000, or 40,000 where marked, so that they behave like large ones. With seeds 1 and 2 there are two seeders, and the busiest relay dies. With seeds 3 and 4
there are four, and no fault. Each cell is the median and the worst of the downloads' longest stalls, in seconds, and then the relayed bytes.

| | seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| the dialler alone (40,000) | 18, 25; 7.80 | | | |
| slow connections share pieces only with each other (40,000) | 17, 24; 7.85 | | | |
| the nearest piece is hurried by cancelling the others, and gets parity (40,000) | 15, 20; 8.98 | | | |
| two connections at least, and shorter queues on new and draining ones | 19, 22; 7.65 | 19, 22; 7.96 | 17, 19; 7.60 | 17, 24; 7.96 |
| and HURRY with parity after 4 s | 12, 15; 7.81 | 14, 19; 8.21 | 10, 13; 7.89 | 11, 17; 8.21 |
| instead, HURRY after 3 s, and parity after 6 s | 12, 16; 8.49 | 12, 17; 7.70 | 11, 14; 7.97 | 10, 13; 7.78 |
| **and fewer false suspicions** | 12, 14; 7.72 | 10, 19; 7.83 | 9, 12; 7.77 | 10, 13; 7.63 |

A download took 75 s on average in the last row, and 73 s in the fourth. These are also the seeds that we tuned on. Cancelling wastes the chunks that were
already on their way, so HURRY replaces it for a player's seeks too.

The target of 10 s is missed. At 30 chunks a second a piece takes 8 s, and losing both connections adds 5 s. A least size of three would help, but in the
flow model it costs `peak` 7% at the median.

## False suspicions

With no fault, each download replaced three connections. Of 43 suspicions, 37 were for loss on a connection under nine seconds old. The hint let its
seeder start at two to four times the typical rate, so it lost 50 to 80% of its first cells, and so did its replacement. Most of the rest were silences of one
round trip while the last chunks were repaired. With a lower hint on full relays, and neither counted as a fault, the four scenes built 53 circuits for each
download, instead of 62.

At first any low typical rate lowered the hint. That slowed the recovery when a seeder returned from an outage, so it now takes a measured connection
to a seeder whose uplink is not full.

## The number of connections

The values come from a search in the flow model. With packets they first made the budget's `full` much worse, because its downloads of 10 MB opened up to 32
connections. On full relays, a connection must now have 1,200 chunks left to repay it. Time ÷ ideal at p50 / p95, over six seeds, with a connection costing 150 chunks:

    python -m lab.experiments.flow_model "for-small-files open_cost=150" open_cost=150 --workloads peak,duel-busy,day --seeds 6

| | `peak` | `duel-busy` | generated days |
|---|---|---|---|
| the earlier values | 1.60 / 2.39 | 1.94 / 2.43 | 2.16 / 5.07 |
| retuned, with 400 chunks | 1.59 / 2.23 | 2.00 / 2.58 | 2.23 / 4.58 |
| 800 | 1.56 / 2.24 | 1.96 / 2.57 | 2.37 / 4.40 |
| **1,200** | 1.56 / 2.15 | 1.99 / 2.52 | 2.31 / 4.75 |

Those runs had a `min_connection_rate` of 6. It is now 8, so that overloaded downloads keep a single connection. They also had a `max_connection_rate` of 250.
With 400, one seed of `real-85` went from 1.60 / 3.09 to 1.26 / 2.51.

## Together

Seed 1 of the budget's `full`. Seeds differ by about 1 in relayed bytes, so the second row shows no gain.

| | relayed bytes | circuits for each download | mean seconds | longest stall, s |
|---|---|---|---|---|
| d29213eb | 5.85 | 134 | 71 | 21 |
| the dialler alone | 5.79 | 144 | 77 | 20 |
| and HURRY, fewer suspicions, and the new values with 400 chunks | 6.21 | 257 | 84 | 19 |
| with 1,200 chunks, and avoiding only the seeding guards in use | 5.28 | 88 | 60 | 10 |

The last two changes were not measured apart. None of this helped the budget's `overload`, which had 10.5 relayed bytes and 103 circuits before
seeders kept a line. Lookups built 30 of those circuits.
