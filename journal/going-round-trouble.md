# Going round a relay that has died, stalled or slowed

## The problem

`few-sources.json` has six lone downloads, and kills, pauses and throttles the busiest relays. Its median was
1.15, but its slowest download reached 1.9. A trace of each connection's rate, second by second, showed that noticing
was not the trouble: dead connections were gone in three seconds. Replacing them was.

1. A throttled relay still answers, so nobody shuns it. Having lost its circuits, it even looks like the least
   busy choice, and hints could lower a relay's weight only tenfold. Seeders chose it again and again.
2. An invitation that got stuck there held its place in the connection pool for ten seconds.
3. Its failure was put down to the seeder, who was then invited once at a time, although other connections to it
   were flowing.

One download ran at a fifth of its speed for 14 s, and another stood still for 18 s.

## What we did

Nothing waits for a verdict any more. Suspicion is cheap, and fades.

- An invitation unanswered after 3.5 s, or a connection that has gone quiet, is replaced at once, and may still succeed.
- A seeder whose circuit to a rendezvous point has not opened in 1.5 s tries a second route beside it.
- When a connection dies or crawls, those of our hops that carry no sound connection are doubted, and spare circuits
  through them are thrown away. Doubt only moves circuits among the three guards in use. It never brings
  in a new one, so it is no way to herd a user.
- Load hints count relative to the typical hint, down to 0.3% of a relay's capacity, and up to four times typical.

The slowest download of each run, `python -m lab.benchmarks.swarm yardstick/workloads/few-sources.json --seed N`:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | mean |
|---|---|---|---|---|---|---|---|
| before | 1.61 | 1.26 | 1.76 | 1.53 | 1.88 | 1.37 | 1.57 |
| **after** | 1.34 | 1.26 | 1.35 | 1.21 | 1.36 | 1.60 | 1.35 |
| after, with nine connections instead of six | 1.32 | 1.23 | 1.65 | 1.35 | 1.29 | 1.52 | 1.39 |

We expected the relative hints to fill scarce relays more evenly too. They did not: `scarce-relays.json` stayed
at 3.1-4.2, and trusting hints more (ten times typical, remembered twice as long) gave 3.5-4.3.

## Paths that merely lose more

A cell lost on the way has used the seeder's uplink for nothing, and paths differ: six links at 1-5% lose 17% ± 3. So at
first a connection that lost two points more than its siblings was retired, that is, it finished what it was asked for
and closed. We reckoned on 4%, and got 1% on a 200 MB download, which has time for few trials.

| `uneven-links.json`, seed | 1 | 2 | 3 |
|---|---|---|---|
| never | 1.084 | 1.057 | 1.061 |
| two points | 1.078 | 1.047 | 1.042 |
| half a point | 1.075 | 1.047 | 1.049 |

That rule also retired the fastest connection of `fast-lines.json`, where the seeder's uplink was not the limit. Now the
seeder does the choosing, and only while its uplink is full: a connection's weight falls steeply with the chance that
its cells arrive, and with each acknowledgement that it misses. So a dead connection also stops taking the uplink from
the others. On `steady.json`, seeds 1-12, the old rule gave 1.013, and weights in its place 1.009 (eighth power) and
1.002 (twentieth). Those weights favoured the single best connection, and a new one most of all. What it could not use
went to other downloaders, and one fell to 5 Mbit/s of a shared 41. Now all connections within 3% of the best weigh the
same. We did not measure `steady.json` again.

## Looking for trouble

Our workloads had been tuned on, so we drew 130 at random and read the timelines of the worst.

    python -m lab.benchmarks.assorted 1 60

No download was wrong or unfinished. These cost seconds, and were mended:

- A silent connection was given no work, so it looked starved, and a peer with a starved connection is not invited. That
  held replacements back until the silent ones had been dropped.
- A throttled relay lets a trickle through, so its connections were never silent. They now count as ailing by their
  loss.
- Its uplink then gets little to send, so it says that it is idle, and each such hint wiped out our doubt. Doubts are
  now kept apart.
- Nobody was doubted when every connection failed at once, which is just what a big guard's death does. Now all are,
  except a guard whose own link reports well.
- Spare circuits stuck at the bad relay counted as spares for 8 s. Invitations sent down a failing connection waited 6 s
  for another way.
- A new connection expected no more than its crawling siblings, asked for three chunks a second, and took four seconds
  to learn better.
- A seeder that came back from a pause said nothing, while downloaders rested between tries. Now it announces again. One
  that had just answered could also still be resting, and got one connection instead of six.
- A download that seeds found its own descriptor, and opened connections to itself.
- Throttled guards passed for a queue in the user's own line, in both directions: see
  [uplink-estimator.md](uplink-estimator.md) and [downlink.md](downlink.md).

The slowest download of each run, as a geometric mean and then the worst, in the simulator. Before is c31d9fd. After is
5d01a67, which also has another choice of paths. `lone` and `dip` are in `lab/benchmarks/workloads/`. Two runs that
differ in one timer can differ by 0.5, so a mean of 24 is good to about 0.02.

| | seeds | before | after |
|---|---|---|---|
| assorted | 1-60 | 1.164, 2.18 | 1.135, 2.06 |
| lone | 1-24 | 1.260, 1.53 | 1.173, 1.30 |
| few-sources | 1-7 | 1.421, 1.61 | 1.247, 1.38 |
| sole-seeder | 1-8 | 1.531, 1.71 | 1.465, 1.60 |
| dip | 1-12 | 1.192, 1.27 | 1.156, 1.22 |
| smoke | 1-8 | 1.192, 1.45 | 1.055, 1.25 |
| mangled | 1-4 | 1.727, 1.84 | 1.670, 1.68 |

With real processes, `yardstick/judge.py run yardstick/workloads/NAME.json --seed N` gave these p95 ratios on seeds 1-3,
and no violations. The later runs shared a machine that was at times saturated.

| | before | after |
|---|---|---|
| sole-seeder | 1.57, 1.59, 1.59 | 1.48, 1.51, 1.55 |
| mobile | 1.20, 1.21, 1.20 | 1.18, 1.24, 1.12 |
| few-sources | 1.57, 1.22, 1.22 | 1.39, **1.62, 1.41** |

Since two of those were worse, we ran both commits again, side by side. Seed 2 gave 1.19 before and 1.27 after, and seed
3 gave 1.50 and 1.25. So these few real runs neither confirm nor refute the simulator's gain on `few-sources.json`.

### What did not pay

| idea | result |
|---|---|
| The seeder doubts its own hops when a connection fails | lone, 32 seeds: 1.169 to 1.168 |
| Ten connections, not six, once the manifest is known | dash 1.22 to 1.15, but thin 0.95 to 0.97, and a player's jump behind a slow seeder got slower |
| Connections start at 200 cells/s | dash 1.22 to 1.18. Not taken, for the sake of slow lines ([congestion.md](congestion.md)) |
| Double the connections at each step, and sooner | dash 1.22 to 1.20, for 3% more relayed bytes |
| First bursts of eight times the rate | dash 1.22 to 1.21 |
| At the end: three copies, an earlier last gasp, less moving of work | short and short-worst: 0.3 s at most, for up to 3% more bytes |

Four times as many acknowledgements in the last flight saved 0.1 s on `short.json` and 0.5 s on `short-worst.json`, and
stayed.

### What is left

- A dead guard still costs a lone download one to three seconds, and a returning seeder is idle for three or four. A
  link is given up after three silent seconds, so no connection outlives a pause.
- The last repairs take 1.5-2.5 s after the last new chunk has arrived. Only an erasure code would remove that
  ([loss-recovery.md](loss-recovery.md)).
- A piece is whole only after three or four rounds of repair, so a killed downloader loses 5-8 s of what it had
  received. That and a path loss of 40%, where the ideal allows 11%, are most of `mangled.json`.
- The worst random cases lose most of their big relays at once, which the ideal hardly notices. An invitation that fails
  at our own guard is then still held against the seeder.
- A fast seeder is held to the three guards that it drew, and 640 parcels in memory will limit a download at about
  170 Mbit/s.
