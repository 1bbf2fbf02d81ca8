# One queue of peers

Two fixes made `peak` a third slower. Peers' turns opened most of a busy download's connections, and moved its bytes from a public
seeder's three relays to a hidden peer's five. Downloads also avoided all six seeding guards, which in a small network are its fastest relays.

## Turns

Turns exist so that slow or hostile seeders cannot keep a download from an honest one. There were three lines, each with a turn every 8 s, and
five constants to put them off while relays refused circuits.

A download cannot tell hostile seeders from overloaded relays, since both give it a few chunks a second. So no rule that depends on its rate
helps under overload. What does set the honest seeder apart is that it has not yet been heard. Trying each such peer once
is a cost for each peer, and not for each second. Everything else is a backstop, and can be slow.

| option | result |
|---|---|
| No turns | The floor in the table below. It gives up the promise. |
| Turns for partial peers only while the download is slow | Not built. Under overload every download is slow, so demand would make more demand. |
| One queue by deadline | Not built. After 24 peers have left, a newcomer waits behind all that are overdue, and twice if its invitation is lost. |
| One queue by fewest tries | Not built. A stream of new keys would starve a second invitation. |
| **One queue by multiples of patience** | Built. Waiting ages every peer, so nobody starves. |

Seeds 1 and 2 of [the budget's workloads](cost-budget.md), in the simulator. All but the last row are on 3331745e:

| | `full`: relayed bytes | circuits for each download | Mbit/s | `overload`: relayed bytes | circuits | kbit/s |
|---|---|---|---|---|---|---|
| three lines | 7.00, 7.03 | 185, 191 | 0.93, 0.97 | 13.2, 12.1 | 205, 174 | 22.1, 23.5 |
| three lines, and three guards left free | 6.56, 6.73 | 157, 157 | 1.05, 1.03 | | | |
| **one queue** | 5.90, 6.23 | 141, 160 | 1.12, 1.20 | 9.15, 9.18 | 87, 83 | 30.2, 29.2 |
| one queue, and no guard left free | 5.57, 5.48 | 113, 109 | 1.33, 1.35 | 9.41, 9.18 | 90, 88 | 29.3, 29.0 |
| no turns, and no guard left free | 5.20, 5.29 | 98, 109 | 1.36, 1.36 | 9.03, 8.82 | 87, 80 | 30.9, 29.8 |
| one queue, and three guards left free | 5.57, 5.48 | 113, 109 | 1.33, 1.35 | | | |

The rows with one queue but the last had a least routine patience of 240 s. It is now 180 s, so that in a small swarm a tried peer waits no longer than it could
before.

With `LATE_SEEDER_SEEDS=100:200`, all 201 runs of `tests/swarm/test_late_honest_seeder.py` kept the bound of 120 s. The queue also ended the bug in which
[a newcomer waited behind keys that had left](bugs/peers_that_left_delay_turns.md).

**A wrong guess.** At first only whole copies counted as newcomers. An independent check put an honest peer that lacked one piece beside eight hostile keys,
and it waited 381 s and more, against 3 to 21 s at 3331745e. A partial newcomer's patience now grows with the square of the swarm's size. Six seeds of that scene took
29 to 66 s, and `full` did not change, since its downloads end before those turns are due.

**A second wrong guess.** A peer that had served at first got only routine turns. In a storm over whole machines, the one good seeder's first connection was slow and
was dropped, and the download stayed with a seeder of 5 kB/s for 118 s. Such a peer's patience now doubles too, and that gives back part of the gain under overload:

| a served peer's first patience | `overload`, relayed bytes, seeds 1 and 2 |
|---|---|
| routine, 180 s | 9.64, 9.32 |
| 16 s | 10.75, 10.60 |
| **48 s** | 10.25, 10.20 |

**Under a siege.** With a turn every 4 s, one seed of the siege by fakes that answer took 62 s, against a bound of 60. Among more than 30 peers, turns may now come every 2.5 s,
about as often as the three lines gave them. Six seeds then took 34 to 58 s, against 34 to 62. Only that one gained, so the margin is thin.

**What it gives up.** An untried partial peer waits 106 s among 18 peers, and 522 s among 40. So does one that has served.
Ranking and the recovery from a stall can still choose either sooner.

## Guards: tried, and undone

7905f183 left only the three primary guards free, and relied on the claims for the reserves. It gained `full` 9% of its relayed bytes. Leaving none free was
rejected at once: a long download would come to claim all of the home's guards, and a share would wait for hours.

It had two costs. In a network of 16 relays, a share whose primary guards all failed during a download found at most one reserve unclaimed. And storm 50004 broke
`own_guard_meets_no_seeder`: a download met a public seeder at a relay through which a share of the same home had seeded until it was killed, 32 s earlier. Claims end with their
process, but the relay still had its link to that address. The three packets that the check saw were probably the kernel's answers to its pings, and the relay was probably a
reserve guard. Neither was proved. That storm also added 58 ms in its siege, at a load of 34 to 40.

Downloads therefore avoid all six again. A safe version would save which reserves have been used, and avoid those too. The rare fallback to the sample, when no other relay
works, has the same gap. [The safe version](waste.md#seeding-guards) has since been built.

## Under the judge

`peak` on 32 cores, with the two builds in turn. The new one has one queue and the four rules against lost data, but not the two corrections above. It also left only three guards
free, which has since been undone, so today's code is somewhat slower than this.
No run had a violation.

    yardstick/judge.py run yardstick/workloads/peak.json --seed N --command .venv/bin/lanternfish

| seeds 811, 812, 813 | 3331745e | new |
|---|---|---|
| time ÷ ideal, p50 | 2.03, 1.92, 1.93 | 1.45, 1.57, 1.59 |
| time ÷ ideal, p95 | 2.95, 2.67, 2.52 | 2.22, 2.16, 2.17 |
| relayed bytes for each verified one | 6.45, 6.37, 6.33 | 5.93, 5.87, 5.88 |
| longest stall, s | 26, 27, 25 | **28, 43, 27** |
| largest client, MiB | 113, 128, 123 | **136, 134, 135** |
| relays' processor seconds for each GB | 534, 497, 467 | 450, 428, **497** |
| processor seconds that the host withheld | 544, 76, 5 | 43, 240, 323 |

The stalls and the memory are back where they were before turns. Their causes were not traced.

The other workloads ran side by side, on eight cores each, so they read slower than on a whole machine. The load briefly passed 32 in five of the six rounds. The
new build here was 406d7938, with three guards left free and a served peer's patience of 16 s.

| seeds 811, 812, 813 | 3331745e | new |
|---|---|---|
| `overload`, p50 | stopped at 600 s, 3.48, 3.39 | 3.08, 3.14, 3.08 |
| `overload`, p95 | stopped, 4.11, 3.83 | 3.80, 3.77, 3.53 |
| `overload`, relayed bytes | stopped, 11.4, 11.4 | 10.0, 10.1, 10.2 |
| `overload`, seconds to the first piece, p95 | stopped, 130, 129 | **161, 151, 167** |
| `duel-busy`, p50 | 2.30, 2.20, 1.85 | 1.95, 1.97, **1.94** |
| `duel-busy`, p95 | 3.94, 2.95, 2.85 | 3.16, 2.55, 2.43 |
| `duel-busy`, worst download | 4.55, 3.08, 3.42 | **5.20, 3.12**, 2.87 |
| `duel-roomy`, p95 | 1.54, 1.55, 1.71 | 1.44, 1.43, 1.45 |
| `single-hidden` | 1.08, 1.07, 1.07 | 1.07, 1.07, 1.08 |
| `single-public` | 1.00, 0.99, 0.99 | 0.99, 0.99, 0.99 |
| `worst-links` | 1.18, 1.15, 1.16 | 1.17, 1.17, 1.14 |
| `sprint`, Mbit/s | 190, 186, 198 | **173, 180**, 213 |
| the crowd, added delay at p99, ms | 20, 22, 33 | **24, 29**, 25 |

## What is left

Vacancies, turns and the recovery from a stall still open connections independently. With three guards left free, turns cost `full` about 5% more relayed bytes than none would, and `overload` 15%.
The relays' processor time for each cell, which also rose after e2e0ed49, is unchanged.
