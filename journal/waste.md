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

## No onion layer for the guard

A cell between a user and its guard was sealed twice for the same two parties: by the link, and by the guard's layer. The link has a tag, a counter and a replay window, authenticates the guard, and has the
stronger handshake. That hop is also the only one at which a cell has all its layers, so it set the size of a chunk. Without the guard's layer, a chunk has 1,130 bytes instead of 1,110, which is **1.8% for every
download.** Users and guards each save one of their calls to the cipher, and a guard keeps no ciphers for a circuit.

Whatever a hostile guard alters or replays still dies at the middle, and what a hostile middle sends back still ends the circuit. One thing is lost: a thief of a guard's long-term key, who can also intercept
its links, could not open that layer without the onion key. But the link showed it the circuits and their timing anyway, and beneath the layer was only the middle's.

## A long download

    LANTERNFISH_PURE=1 python -m lab.experiments.cell_ledger long-haul --seconds 30 70

**The roofline.** A cell of 1,260 bytes carries 1,130, and five relays that each lose 3% send 5.48 cells for one that arrives. That makes 6.11 relayed bytes for a hidden seeder, and 3.56 for a public one.
`long-haul` has seven downloads at about 30 chunks a second on each connection, as on real machines. Each column is one run of seed 1, and has the larger chunk.

| percent of the cells that relays sent | before | acknowledgements for 64 cells or 2.5 s | for 80 or 4 s | what we kept, and fewer pings on links |
|---|---|---|---|---|
| useful chunks | 85.3 | 84.7 | 83.6 | 86.3 |
| lost on a link | 8.3 | 8.4 | 8.4 | 8.3 |
| acknowledgements: regular; all others | 2.5; 0.6 | 1.5; 0.7 | 1.5; 0.8 | 2.6; 0.6 |
| links' pings and their answers | 0.8 | 1.7 | 2.1 | 0.4 |
| duplicates | 0.6 | 0.9 | 1.1 | 0.4 |
| dropped in queues, or for closed circuits | 0.1 | 0.4 | 0.7 | 0.0 |
| building, closing and pinging circuits; lookups | 1.1 | 1.1 | 1.2 | 1.0 |
| grants; the lab's hurried directories | 0.2; 0.4 | 0.2; 0.4 | 0.2; 0.4 | 0.2; 0.4 |
| **relayed bytes for each useful one** | **6.44** | 6.45 | 6.49 | **6.34** |
| Mbit/s | 9.9 | 9.7 | 9.4 | 10.0 |

So a long download is 6% above its floor, and half of that is acknowledgements. **Fewer of them lost for a second time,** and now we know why. A link that sends 64 cells and hears nothing pings for a delay report, so
each acknowledgement that was saved came back as a ping and its answer. Cancellations also waited longer, and senders saw full queues later. `lab/experiments/wider_acks.patch` has it.

That patch also lets a relay skip such pings while other links bring reports, which saved 0.4%. **We took that back:** two lying neighbours of three could then keep the honest one from being asked, and
`test_two_relays_of_three_cannot_deepen_a_real_cut` failed. Sparing the reports of stragglers while pieces flow saved 0.1%, and is not worth a rule.

These are kept:

| | measured by | before | after |
|---|---|---|---|
| A connection that is being replaced keeps the requests that its seeder will serve before the next acknowledgement. | `long-haul`, duplicates | 0.47-0.67% | 0.39% |
| A seeder pings one introduction circuit every 5 s, and the other two every 15 s, until any fails. | pings of circuits: `overload`; `small-day` | 1.6%; 0.9% | 0.9%; 0.6% |
| On full relays, the endgame moves only requests that are not yet on their way, four or more at a time. | useful chunks on `overload`; duplicates at the end on `small-day` | 77.4%; 2.2% | 78.0%; 1.7% |

No redundant requests at all at the end of a turn gained nothing further.

## A short download

Days with many small downloads cost 6.5-7 relayed bytes for each verified one. A hidden seeder's floor is 6.22, of which 0.54 is loss on links. We expected one or two large items in the start and the end.

    LANTERNFISH_PURE=1 python -m lab.experiments.cell_ledger small-day

`small-day` has 22 downloads of 7.6 MB on average, on full relays. These runs are of seed 1 at ed1445a6, with finer labels than the command keeps. In the second, the two busiest relays die, and two more are throttled.

| percent of the cells that relays sent | no fault | faults |
|---|---|---|
| useful chunks | 77.2 | 73.8 |
| lost on a link | 7.9 | 8.3 |
| acknowledgements: regular; timed; for stragglers and HURRY; opening, idle, and other messages | 2.1; 0.8; 0.6; 1.1 | 2.1; 0.8; 0.9; 1.6 |
| answers to them | 0.3 | 0.4 |
| building and closing circuits | 2.0 | 3.2 |
| pings of circuits, mostly seeders' introduction circuits | 1.0 | 1.3 |
| links' handshakes, pings and grants | 1.7 | 2.1 |
| lookups, introductions and padding | 0.4 | 0.6 |
| the first piece's spare chunks | 1.8 | 1.0 |
| duplicates: in the endgame; tail probes; others | 0.9; 0.4; 0.6 | 0.8; 0.4; 0.7 |
| dropped in relays' queues | 0.4 | 0.7 |
| sent after the reader closed | 0.6 | 0.8 |
| lists of pieces, and chunks before the manifest | 0.4 | 0.5 |
| **relayed bytes for each verified one** | **7.37** | **7.74** |

**There is no large item.** Fifteen points are spread over more than a dozen causes. About three of them are fixed costs of links and of idle seeders, which shrink on a faster network. A download
built 13 introduction circuits and 12.5 rendezvous circuits for its 8.9 connections, and each circuit cost about 17 cells. With its first acknowledgements, drops and probes, a connection costs about 30 chunks. The last 100 chunks took
2.9 s, which is 2 s more than their share.

| tried | relayed cells | why it is not in the product |
|---|---|---|
| An acknowledgement for 64 cells or 2.5 s, and not 32 or 1.5 s. Five pairs of runs with six fixed connections | 5.73 a chunk, against 5.71 | Readers sent 8% fewer datagrams, where we expected half. Reports of stragglers replaced the regular acknowledgements, and seeders sent 1% more. Goodput changed by -1 to +4%, which is within the noise. |
| No HURRY, and no reports of stragglers | 7.38 bytes, against 7.37 | Regular acknowledgements and the endgame took up the saving, and the mean longest stall rose from 8.6 to 12.8 s. |

In the steady state a chunk costs 5.71 cells, where the losses alone make it 5.48. So only 4% is left to win on a long download.

### Introductions

The lower limit of chunks for each connection raised the budget's `full` from 81 to 94 circuits a download, and over 20 of them were introductions. We guessed that second copies were the cause, and sent
one copy while a download flows and no connection is suspect. That saved only two to five circuits, since few introductions go to new peers at such times.

A count by caller showed the real cause. An invitation travels over an open connection, but was also sent through two introduction points whenever a sibling was suspect. That is meant for a dead relay, which may have hit the
carrier too. But on full relays eight connections of 24 became suspect merely for being slow. Now only a silent or choked sibling counts. On seed 1, repeated introductions fell from 8.8 to 0.9 for each download.
The second run also has the choice of free hops by load, which made slow connections four times rarer, so not all of that fall is this rule's.

Our first attempt also counted any sibling that had lost half of its cells, and saved almost nothing. Probably slow new connections usually have.

### Spare circuits

A download kept two spare circuits to its end, although it neither grows nor resamples by then. On full relays it now stops building them. These runs of `full` are at 5ae89866, whose redraws of free hops had taken it over its limit of 97.7.

| circuits for each download | seed 1 | seed 2 |
|---|---|---|
| 5ae89866 | 99.9 | 99.2 |
| no repeat for a slow sibling | 98.3 | 98.5 |
| **and no spares near the end** | 96.8 | 97.3 |
| the same, with two copies of every introduction again | 101.4 | |

## A public seeder that was left half idle

On `full`, the public seeder sent 14 of its 25 Mbit/s, while readers opened six connections each to hidden peers. We blamed its FULL, which it said for 1.5 s during the crowd's first pieces, and which
readers believe for ten. That was only the trigger. A trace showed readers then closing all but two of their connections to it, and coming back at one connection in 13 s.

Two is the limit for a full *origin*. A peer counted as one if it had a piece that the incomplete peers lacked, which is true of every whole seeder in a young swarm, however many there are. The same mistake
protected the last connection to each hidden seeder from being replaced. Now:

- A peer is irreplaceable only if no other whole copy is known.
- A seeder says FULL only after its uplink has been full for 2 s.
- A flowing download makes no trial with under 20 s left. Each finished download used to draw a trial from all the others, most of them about to finish.
- A further introduction to a peer that has one pending goes in one copy less.

| `full` | relayed bytes | circuits for each download | Mbit/s |
|---|---|---|---|
| before, seeds 1 to 3 | 5.66, 5.61, 5.22 | 97, 97, 93 | 1.17, 1.24, 1.32 |
| all four, seeds 1 to 4 | 4.73, 4.97, 4.81, 4.99 | 89, 86, 83, 86 | 1.42, 1.45, 1.37, 1.45 |

These runs are simulated, and the four were not run one by one. **On many machines the public share did not rise:** it was 23.8% before and 23.1% after, in one run each, where the lines could give 31%. There, downloads that have a public
seeder finish first, so those lines probably idle for want of readers. If so, such readers would have to leave the hidden seeders to others, and be slower themselves.

## Under the judge

This entry's changes to chunks, pings and the endgame ran together with [those for the first arrivals](turns-at-the-guards.md#the-first-arrivals) on `overload`, on ten cores of an idle machine, with no violation. There is one pair, and one further run.

| | p50 / p95 / worst | relays busy | relayed bytes |
|---|---|---|---|
| 12384000, seed 7330 | 1.42 / 2.43 / 2.50 | 87% | 7.55 |
| with them, seed 7330 | 1.32 / 2.33 / 2.38 | 89% | **7.36** |
| seed 7331 | 1.28 / 2.32 / 2.39 | 87% | **7.27** |

## Leads

- A short download's first piece costs 1.6-1.8% of all cells in parity, and its first connections overshoot by 0.8%, because it assumes that relays have room. Its circuits' classes of load already say otherwise.
- Early acknowledgements and their copies, mostly at a download's end, are 2.5% of a short download's cells.
- A small seeder announces itself to four relays every 30 s. We estimate that at 1% of the target's capacity.
