# Two thousand circuits through three relays

**The problem.** In `yardstick/judge.py crowd` each bulk circuit gets two cells a second. The first version that
worked met the goodput, fairness and memory targets at once. It was marginal on the delay added to quiet circuits
(at most 50 ms), and missed `bystanders_keep` (at least 1.1), which says how much of an impaired quarter's share
the others inherit.

## Where it ended

`yardstick/judge.py crowd --seed N` at 53b8f08, three runs side by side on a shared 32-core machine at load 20:

| seed | added p99 | probe loss, loaded / impaired | goodput | fairness | bystanders keep | relay memory |
|---|---|---|---|---|---|---|
| 1 | 28 ms | 0.20 / 0.21 | 38.6 Mbit/s | 0.993 | 1.105 | 66 MiB |
| 2 | 26 ms | 0.20 / 0.21 | 38.5 | 0.996 | 1.128 | 66 |
| 3 | 22 ms | 0.23 / 0.22 | 38.6 | 0.995 | 1.125 | 65 |

The slack on `bystanders_keep` is about as large as its spread between runs, so a run may still miss it. Its ceiling
is near 1.2, not 1.33: the impaired users go on filling their own lines, through 30% loss. And that goodput
flatters us. Cells arrive at 36-37 Mbit/s, and the rest is pieces begun before the judge's window.

The delay figure needs a machine with cores to spare. At a load of 100-170 the same test gave 218, 468 and 821 ms,
while the emulator, which has real-time priority, reported no lateness. Two runs at loads of 20-40 gave 63 ms.

## What was wrong

Runs of the judge, without those three overloaded ones. Each row adds to the one above, as did other work meanwhile.

| change | added p99 | goodput | bystanders keep |
|---|---|---|---|
| the first version | 36 | 40.1 | 1.09 |
| begun pieces first; early word of a piece's last losses | 63 | 39.4 | 1.09 |
| credit by habit | 42 | 42.2 | 0.96 |
| quiet flow queues skip the batch; slow connections hold less work | 26 | 40.6 | 1.02 |
| a fixed connection pool splits its hint | 39, 43 | 39.6, 38.9 | 1.06, 1.07 |
| an acknowledgement every 12 cells at a crawl | 29, 29 | 37.9, 38.4 | 1.11, 1.10 |
| *connections take bites in turns (taken out again)* | 63, 35 | 38.1, 38.6 | 1.07, 1.08 |
| allowances below a cell a second | 28, 26, 22 | 38.6, 38.5, 38.6 | 1.11, 1.13, 1.13 |

**Goodput that was too good.** Three hops of 3% loss and the headers allow about 38 Mbit/s, so 42 meant that pieces were
finishing late. In the simulator a piece took 27 s from its first chunk to its last, half of that for the last 3%,
because a crawling connection acknowledged every ten seconds and repaired no sooner. Early acknowledgements for a
piece's last six chunks made that 19 s (they were [deleted later](rules-off.md)). Acknowledging every 12 cells instead
of 20 cost nothing measurable, since senders had been running dry while requests waited for a ride. Also, the first
users to arrive opened fifty connections on a hint meant for one, and began a piece on each.

**Quiet circuits queued behind bulk ones.** A flow queue that runs just under its share keeps its full credit, and when
a crowd shrinks nearly all do, so the credit queue became first come, first served. Now credit runs from 8 cells,
for a flow queue that takes its whole share, to 16 for one that takes none. Our first try, a bonus for the time since a
flow queue's last cell, made the median better and the tail worse (in the simulator, up to 925 ms against 839). We think
that a keepalive just before a probe put it behind everyone.

**Thin lines were overfilled.** A user's downlink allowed each connection at least four cells a second, which for fifty
connections on 0.2 Mbit/s is ten times the line. The excess had already used three relays.

**`share` never fell below a cell a second,** so no relay would ever have called itself crowded: rates that low are
mostly noise. A saturated uplink now also reads its share from the pace of its virtual time.

Tried in the simulator and left alone, for no clear gain: fewer probes, a shorter death for silent connections, bolder
or longer bursts, longer pauses between builds, and chasing the last 14 or 30 chunks instead of 6.

## Bulk circuits, and small fetches

`python -m lab.benchmarks.crowd --circuits N`, seed 1, at 53b8f08. A fetch is 64 KB, by a new process with an empty
home.

| | 50 circuits | 2,000 |
|---|---|---|
| gap between delivered cells, p50 / p99 | 13 / 32 ms | 524 / 1,477 ms |
| the same, with a quarter of the others impaired | 10 / 24 ms | 415 / 1,186 ms |
| fetch, idle relays, p50 / p95 | 3.5 / 3.7 s | 3.5 / 3.7 s |
| fetch, loaded | 4.4 / 4.5 s | 5.9 / 7.2 s |

At first a fetch through the crowd took about 10 s in the simulator: its connections paced themselves at their share,
and left their credit unused. Now a transfer that is already ending sends its first 16 cells at once. That made it
*slower* (12 s) until we found the credit going on eight copies of the manifest. Letting every new connection sprint,
with a credit of 24 or 32, gave a median of 7 s, but some fetches took 25 s or never ended.

## Floods

`python -m lab.benchmarks.crowd --flood --seconds 600`, at 3669d1b. Two hundred of the 2,000 circuits ignore all
feedback, and offer each rendezvous point twice its uplink.

- Quiet circuits: p99 of 826 ms, against 814 idle. Probe loss 0.22.
- Honest users: 0.88 Mbit/s each, against 0.92 in a crowd without floods. Gap p99 1,477 ms.
- The largest relay, each minute: 80.3, 80.5, 81.1, 81.8, 81.9, 82.1, 82.4, 82.5, 82.7, 83.0, 83.3 MiB. That is nearly
  flat. [Later](thin-flows.md#a-relays-creeping-memory) we found out what the 0.3 MiB a minute was.

`python -m lab.benchmarks.circuit_flood`: ten hosts ask for three-hop circuits and keep them. Every relay's table fills
(6,000 hops). The guard's downlink is 100 Mbit/s.

| flood | relay memory | a running download keeps | a new one takes |
|---|---|---|---|
| 83 Mbit/s (`--seconds 90`) | 83 MiB | 53% | 10.6 s |
| 227 Mbit/s (`--requests 150`) | 88 MiB | 37% | 7.5 s |
| 346 Mbit/s from 200 addresses (`--requests 150 --ports 20`, at 22bfe09) | 91 MiB | 18% | 8.6 s |

One shorter run (`--seconds 45`) of an earlier form of this benchmark, at 100 Mbit/s on a busy machine, left the
download 11%.

These fill one table. With all of a relay's tables full at once it weighs about 200 MiB
(`python -m tests.promises.brimming`), so the bound under any load is 256 MiB, not 128.
