# Taking turns under overload, and background downloads

The seeders' line has been replaced by [turns at the guards](turns-at-the-guards.md). The rule for background downloads stands.

## The problem

In `overload`, 200 downloads crawl side by side and all finish at the end. A free queue, which simply started 40 of them
at a time, took time ÷ ideal from 3.4 / 3.9 to 1.5 / 2.6 (p50 / p95). A real queue must be found and joined through the
same overloaded relays.

## The choice

The line is at the seeder, but **the downloader does the waiting**: it asks for a turn on an open connection, and requests
nothing until it is called. [The protocol](../docs/protocol.md#turns) has the rules. A seeder cannot enforce a line anyway,
because tokens are free. And only the downloader knows that all its sources are slow, that its own line is not the reason,
and that no player is waiting. So pings, manifests, small downloads and `--circuits` never meet the line, and strangers
who fill it delay nobody on a network with room.

Telling a reader to come back later was not built. It needs a second introduction, and a connection costs the relays about
5% of one of `overload`'s downloads, against 2% for keepalives during a usual wait (both calculated).

## What each step gained

All runs are in the simulator, on `lab/budget/overload.json`, with trial builds. Its relays have a fifth of `overload`'s
speed but the same limits on handshakes, so for seed 2 we scaled those limits down too. Each row is one run.

| design | seed | p50 / p95 | worst | mean seconds | relayed bytes | relays used |
|---|---|---|---|---|---|---|
| no line | 1 | 3.24 / 3.96 | 8.3 | 424 | 10.0 | 86% |
| a line for each collection, with the usual controller in a turn | 1 | 3.13 / 4.78 | 11.0 | 418 | 11.9 | 79% |
| no line, and no duplicate handshake cells at relays | 2 | 3.05 / 3.57 | 6.7 | 419 | 9.3 | 81% |
| one line for each seeder, six places, one connection in a turn | 2 | 3.06 / 3.32 | 6.3 | 402 | 9.2 | 76% |
| four places | 2 | 2.61 / 3.41 | 6.7 | 363 | 9.0 | 73% |
| and a refused download waits for the answer | 2 | 2.41 / 3.55 | 3.8 | 343 | 8.4 | 62% |
| **and two connections in a turn** | 2 | **2.21 / 2.94** | 3.2 | 295 | 8.6 | 80% |

The last two rows also have the changes that others made to links and guards meanwhile.

Seed 3 was not used for tuning. With the real limits on handshakes it gave 2.16 / 3.40, a mean of 310 s, and 9.0 relayed bytes.

`overload` itself (seed 1) was stopped at 420 s, when 161 of 200 downloads were saved. Half were saved by about 262 s, which
is about 1.65 times the ideal. The pace pointed to a p95 near 3.2, so **the line gains at the median, and little or nothing at
p95.** Relays sent 7.6 to 10.3 bytes for each useful one after the first 80 s. Towards the end only 15 of 90 downloads were
running, on relays that were 80% busy. We therefore gave seeders more places: 120 replaced 200 in their formula, and turns may
average 20 chunks a second, not 40. Seed 3 above has the first of those changes. [The judge](peak-with-the-dialler.md#after-the-fixes) has since run both.

## Wrong guesses

- **Forty chunks a second is no proof of overload.** On merely full relays the controller leaves a large download two connections,
  which can give less. In a contended run of `duel-busy`, 4 of 40 downloads were told to wait, and downloads could not grow in 19% of
  their reviews, against none without the line. A download now first asks below 16, and none was told to wait in later runs of `duel-busy` or `peak`.
- **The first line lost.** A download that was called still had its optimistic first estimates, opened six connections at
  100 cells a second, and flooded the relays that the line had just relieved.
- **With one connection each, the places gather on the slowest paths,** because turns on fast paths end sooner. A third of
  the relays' capacity then stood idle.
- **Measuring a peer before asking took 30 s** on overloaded relays, since the question and its answer queued behind the
  chunks. That is why refusals by the download's own guards stand in for the measurement.
- **A place in three lines** balanced nothing, and cost about 8.0 relayed bytes in steady state, against 7.4 for one.
- **A floor of places for each collection** suits either one collection or six, but not both.
- **Backing off CREATE's retransmissions** gained nothing once relays stopped queueing duplicates. That step alone left 2
  of 40 readers unconnected after 40 s where there had been 34.

## What is left

- **The cold start.** In `overload`, the first minute delivers 3% of the content, and is over a tenth of the whole run. Each
  download builds about 35 circuits in it, and seeders send most of their first cells blind. The free queue never paid
  this, which is much of the gap to it. In the simulator, 200 downloads begin 2,900 rendezvous circuits and 1,650 for introductions in 30 s, and
  get 440 connections. Making no trials would save about 7 s there, and then leave relays idler. Starting with two connections showed no gain
  under the judge (81 MB after 190 s, against 101), but that run was short of processors.
- **Every waiting download tries each other seeder once,** so that a hostile WAIT cannot hold it.
- A collection with one reader never waits, so the line does not help when rare collections overload the network.

## Background downloads

The first rule was one connection unless the typical connection was fast. That rate remembers peaks, so one burst let a
background download grow to 22 connections on full relays. It now multiplies its count by its connections' present rate
over 50 chunks a second, and by the cube of that when it is below one.

On `lab/budget/full.json` with 4 of 16 downloads in the background (seed 1), they were down to one connection each after
about 30 s. The others took 1.27 / 1.49 times their ideal, and the slowest background download 1.67. A background download
still starts with six connections, and tries other peers as often as any other.
