# The ledger of waste

On `peak` at 3331745e, 8.5% of the relays' capacity was idle, 4.9% carried control cells, and 5% carried onion and end-to-end headers.

## Seeding guards

A download avoided all six of its home's seeding guards as rendezvous points. Guards are the fastest relays, so on the cost budget's `full`
the two fastest `seed` relays were 44% and 70% busy, and the slowest 95%. [Avoiding only three](one-queue-of-peers.md#guards-tried-and-undone) was unsafe,
because a relay remembers a share that has been killed.

A home now records which guards have **not** seen its address, and strikes each off before its first use. A lost record, or a home from an earlier release,
therefore avoids all six. A download reads the record again after it has claimed a relay, so it cannot miss another command's use. It also leaves the first guard free, so
that a share can begin, and all six while the home offers a whole copy, so that an archive can turn to its reserves. A `get --seed` in a small network may find its reserves
taken until it has finished.

| `full`, seeds 2 and 4 | all six avoided (the recorded budget) | only those needed |
|---|---|---|
| relayed bytes for each verified one | 6.23, 6.38 | 5.48, 5.74 |
| circuits for each download | 160, 163 | 109, 113 |
| goodput, Mbit/s | 1.20, 1.03 | 1.35, 1.27 |

The second column also has the fair queue's new priority rule. The budget's eight seeds average 6.09 bytes, so these two began worse than most. Among 3,000
relays the gain should vanish.

## Weights of their own for public paths: no gain

The weights assume five relays in every path. We weighted paths to public seeders so that they would fill the relays evenly by themselves: the rendezvous point by plain
capacity, and the middle by what a third for guards and a third for rendezvous points leaves. A static model of fair shares promised 3%. The flow model, in which downloads
replace their slow connections as ours do, showed none, so it is not in the product. Each cell has the relays' use, and p50 / p95, over 24 or 32 seeds.

| | `peak` | `full` | `duel-busy` | random workloads |
|---|---|---|---|---|
| one set of weights | 91% 1.44 / 2.14 | 85% 1.51 / 1.86 | 88% 1.62 / 2.07 | 81% 2.56 / 4.46 |
| two | 90% 1.45 / 2.16 | 85% 1.50 / 1.89 | 88% 1.63 / 2.10 | 81% 2.59 / 4.56 |

## Control cells

In the first 40 s of `full` at e04cbc85, 1,094 circuits cost 14 cells each to build and close, or 4.3% of all that the relays sent. About a third of that is the second copy of
each CREATE and its answers, which [halves the tail of a build](circuit-building.md), and stays. Two repeats bought nothing:

- A seeder repeated its greeting after 0.5 s, before an answer could have come: 175 times for 233 connections. It now waits 1 s.
- A download rebuilt each spare circuit every 20 s, although a ping costs 6 cells every 12 s. It now keeps those that it wants for 90 s.

Together they should save under 1%. Over the first 20 s of one seed, building and closing took 11,386 cells instead of 11,891, which is within the noise.

In the budget's `overload`, the first 40 s delivered almost nothing. Its 40 downloads began 569 rendezvous circuits in that time, for 131 connections, and two lookups in three were refused
as busy. The spares that a download builds before it knows any seeder are the next thing to cut.

## Onion tags of 64 bits: sound, but too slow

Three shorter tags would make a chunk 1,134 bytes instead of 1,110, which is 2.2% more.

**The review.** Links and the two ends would keep 128 bits, so only a relay of the circuit can offer a forged layer, and no forgery can alter a file. What it could gain is one
altered cell that passes an honest hop, as a mark for an accomplice, and dropping cells gives it such a mark for nothing. A truncated GCM tag over 75 blocks is forged with a chance of about 2^-57 a try,
and each success reveals part of the authentication key. The originator already ends a circuit at the first failure. A hop would have to do so too, after a few. With that rule, the tags are sound.

**The cost.** The library's one-shot call cannot check a short tag.

| opening one layer of 1,180 bytes | µs |
|---|---|
| full tag | 1.15 |
| short tag, by encrypting twice and comparing | 3.2 |
| short tag, through the streaming interface | 8.6 |

A downloader opens three layers, so it would spend 6 µs more on each chunk, where 700 Mbit/s allows 13 in all. Every node would also have to upgrade at once. We kept the full tags.
