# Thin flows, and too few cores

**The problem.** On `sprint.json` a relayed cell costs about 11 us. With many links and a few cells on each it cost
37-52, and `swarm.json` needed 15 cores. Given too few it did not slow down in proportion, but collapsed. We aimed to
halve the cost.

    python -m lab.benchmarks.cell_cost thin --seed N
    python -m lab.benchmarks.cell_cost swarm --seed N

All the figures are from a shared 32-core virtual machine at a load of 30-130. So versions ran side by side, and only
figures in one row or one list can be compared. "Before" is 960d454 without the C modules, the copied methods, the
rhythm or the lab's changes.

## Where it ended

Processor seconds for a delivered gigabyte, all roles and the lab's emulation together, at e836695:

| | load | before | after |
|---|---|---|---|
| thin, seed 1 | 39 | 580 | **483** |
| swarm, seed 1 | 34 | 287 | **234** |
| swarm, seed 2 | 103 | 384 | 301 |
| swarm, seed 1 | 141 | 1,032 | 433 |
| thin, seed 2 | 154 | 665 | *1,254* |
| thin, seed 1 | 160 | nothing delivered | nothing delivered |

So it is a fifth less where there are cores to spare, which **misses the target**. The last two rows had hardly begun to
download when they ended, and the worse of them is unexplained: its relayed cells were cheaper (67 us against 87), but
it verified half as much. In the one run of the judge on two cores (below) at this commit, at a load of 130, the median
download had 1.74 Mbit/s against 0.87, and 5 of 12 finished against none.

## With a cipher in C, since removed

Most of our runs had a second C module, which sealed cells by calling OpenSSL directly and was worth 10% of a relay's
time. We had overlooked the rule that every primitive comes from `cryptography`, and took it out. **The rest of this
entry's figures include it.**

Processor seconds for a delivered gigabyte, at feef5cf, for seeds 1, 2 and 3:

| | | relays | seeders | downloaders | all, with idle users |
|---|---|---|---|---|---|
| thin | before | 254, 341, 305 | 45, 71, 57 | 159, 201, 188 | 470, 633, 565 |
| | after | 197, 199, 225 | 41, 49, 50 | 142, 142, 159 | **395, 407, 450** |
| swarm | before | 177, 183, 163 | 45, 47, 29 | 62, 64, 60 | 284, 294, 252 |
| | after | 116, 102, 114 | 34, 31, 23 | 46, 41, 50 | **196, 174, 187** |

That is 16-41% less. With too few cores the gain is far larger:

    taskset -c 0,1 yardstick/judge.py run lab/benchmarks/third-of-swarm.json --seed N

| on two cores | median download, Mbit/s | finished in 220 s | relays' seconds a gigabyte |
|---|---|---|---|
| before, seeds 2 and 3 | 1.30, 1.34 | 1 and 0 of 12 | 403, 396 |
| after | **4.08, 4.10** | all | **131, 135** |

For these we made `os.cpu_count` answer 2. Otherwise the emulator starts 16 threads, which interrupt the nodes 55,000
times a second. That way neither version finished, at 0.77 Mbit/s before and 1.3-1.7 with a draft of the changes.

Nothing else paid for it. Sprint's runs alternated:

| | before | after |
|---|---|---|
| single-hidden, ratio | 1.07, 1.06, 1.07 | 1.06, 1.07, 1.05 |
| worst-links, ratio | 1.16, 1.20, 1.18 | 1.16, 1.15, 1.16 |
| sprint, Mbit/s | 337, 301, 311 | 387, 350, 329 |
| sprint, relays' seconds a gigabyte | 32, 31, 32 | 19, 23, 21 |
| crowd, added p99 in ms | 25, 28, **92** | 23, 28, **76** |
| crowd, bystanders keep | 1.108, 1.101, **1.089** | 1.109, 1.118, 1.105 |

The third crowd ran at a load of 115, and both versions missed the bound of 50 ms. The first compared 5eda284 with a
draft.

## What we changed

The profile of a relay is flat: sockets 19%, sealing 17%, the loop 15%, the lab 13%, and most of the rest in `link`. The
kernel is only 13% of it all. What makes thin flows dear is that each cell finds its link, its circuit and the
interpreter's own state cold.

| each adds to the one above (thin, seed 1) | us a relayed cell, in two runs |
|---|---|
| before | 52.2 |
| sealing and the replay window in C (removed) | 46.7 |
| one `recvmmsg` and one `sendmmsg` a turn, with addresses spelled once | 41.7, 44.2 |
| slots in links, and a copy of each hot method for each subclass (removed) | 41.6 in the second |
| the lab holds datagrams by the tick | 41.5 in the second: no gain that we could measure |

`runtime/_batches.c` is 190 lines, and holds no protocol: it copies strangers' bytes without looking at them. The same
tests, with random sizes and neighbours, run it and its twin, and we ran them once under the address and
undefined-behaviour sanitizers.

**The collapse** had two causes that feed each other. Fewer cells a turn make each cell dearer. And late turns look like
a queue in the modem, so uplink estimators cut their rates: 148 times in 30 s among 20 relays on one core. So
`runtime/loop_pacer.py` watches how late the process wakes. From 0.4 ms on average to 2 ms, turns grow from 8 cells or
5 ms to 48 cells or 20 ms. The node is told its `lag`, which the shaper and the senders make up for, and which is not
taken for a queue. An idle machine behaves as before. On two cores, seed 1:

| | median download, s | ratio, p95 |
|---|---|---|
| the C modules, without the rhythm | 114 | 5.7 |
| **up to 48 cells or 20 ms** | 68 | 3.7 |
| up to 96 cells or 35 ms | 65 | 2.9 |
| 20 ms, under `SCHED_BATCH` | 73 | 2.9 |

With 12 downloads the p95 is the worst one, and noisy. In another run 24 cells or 15 ms gave 117 s, against 99 for
20 ms. We stopped at 20 because every hop adds half a turn to a quiet circuit's delay. The price is that a starved relay
may overlook about 120 ms of queue in its modem, where an idle one overlooks 35. A system whose timers are always a
millisecond late would be taken for somewhat starved.

## Tried and dropped

- **A copy of each hot method for each subclass**, so that CPython's attribute caches would not miss when a relay's two
  kinds of link take turns. It shipped for a while. Then we replayed one relay's recorded input (48,210 cells sent)
  under `valgrind --tool=cachegrind`: 4,744 million instructions with the copies, and 4,886 without. That is 2.9% of the
  protocol code, which is itself under two thirds of a relay. In processor time it was lost in the noise: 0.53-0.59 s
  with, and 0.56-0.61 without.
- **Longer turns everywhere.** At 10 ms a cell cost 45 us against 52, but downloads were 6% slower. At 20 ms, without
  telling the node, they were a third as fast.
- **Compiling `link`, `relay` and the lab with mypyc:** 37 us against 48, for a 2.7 MB library, mypy at install time,
  and classes that tests cannot patch.
- **The counter and the replay window in C, around `cryptography`'s cipher:** 48.5 us against 51.2 on thin, and 33.0
  against 35.7 on swarm. (On the overloaded machine, 44 against 46, 36 against 43 and 74 against 67.) Too little for a
  second copy of such delicate code.
- **Fewer delay stamps among relays** (one in 0.5 s on a link, and 60 a second in all): 39 us against 41.5. But in the
  simulator a relay with 40 neighbours, whose line fell to a quarter, kept a long queue for 6.6 s instead of 1.1.
- **Fewer acknowledgements** are not the answer: on thin flows they are 8% of a connection's cells. Loss on six links
  takes 17%.

## A relay's creeping memory

Under `python -m lab.benchmarks.crowd --flood` a relay grew by 0.3 MiB a minute. A census of its objects showed two
causes, both bounded. The table of past CREATEs fills slowly, to 6 MiB. And each closed rendezvous circuit or lookup was
a reference cycle, which held its hop and flow queue until a full collection: none came in six minutes, as one needs
some 125,000 more objects than the last left. Those cycles are now broken on closing. With only the rendezvous circuits'
broken, the two flooded relays grew by 0.7 and 1.0 MiB in three and a half minutes, against 1.2 and 1.1 before
(`--seconds 240`). The lookups' was found in that run, and its effect was not measured.
