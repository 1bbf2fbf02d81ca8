# Tests that ran out of time

The daemon with 2,000 collections, and the store's tests under Wine, exceeded their time limits when all of CI ran together. These are single
runs on a crowded virtual machine, which lost a third of its processor time to its host, so they show causes and not speeds.

| cause | evidence | change |
|---|---|---|
| A saved download looked for seeders whenever it started. | The daemon took on 625 downloads in 345 s. With this change alone, it took 937 in 180 s. | It looks only once it lacks a piece. |
| Hundreds of processes shared one filesystem's journal. | A process made 60 syncs a second, against 1,140 alone. | Tests with real processes keep their files in memory. |
| Tests of several minutes ran three to five times slower in a crowd. | | The longest run apart from the rest, four or ten at a time. |
| The environment set `PYTHONDONTWRITEBYTECODE`, so every process compiled the source anew. We looked everywhere else first. | Importing a node took 1.7 s of processor time, against 0.9 s with bytecode. | `make` unsets it. |
| Python's collector took 5-18% of three large simulations. | | The tests collect less often. |

A filesystem in memory reuses no inode numbers and makes syncs free. The quick and the simulated tests therefore stay on the real disk, but CI no
longer notices if real processes begin to sync more often.

We also expected to halve the test that fills every table of a relay, by passing it each datagram at once so that both processes work together.
The results were the same, and it cost 47 processor seconds in place of 34, so it was undone.

We expected Debian's optimised Python to save a quarter of the simulations' time. Sharing one core with the plain build, it saved under a tenth.

Each request still costs a daemon time in proportion to its number of transfers. Beside 40 busy processes, it took on only 1,539 collections
in twelve minutes, so that test still needs a quiet machine. Later it took on only three a second on a quiet but slow one, which
is too few. A daemon with hundreds of transfers now stores their progress less often. That has not been timed.

## What the whole suite then found

| test | cause | change |
|---|---|---|
| A newcomer under a flood of introductions took 103 s. | The seeder's backoff never ended, since false invitations gave it no successes. The reader never bid, since one introduction point accepted free copies that then starved. | With only the first mended, the reader had no connection after 39 s. With both, it finished in 9 s. |
| A public seeder carried 1.5 times what two hidden ones did, on full relays. | Each added connection postponed resampling. | It now carries 3.3 times as much. |

Both are single seeds of the simulator.

The flood's two changes have costs. Any hop's refusal now shortens a backoff, so a guard or a middle can do that without forwarding. And a hostile
introduction point can make a reader compute one bid by accepting a copy and then quoting a price, which shows the speed of its processor.

The cost budget's `full` and `overload` run without turns, as their figures were recorded. With turns, `overload` had not ended after seven minutes.
Faults of pacing on full relays therefore go unnoticed there.

Two attacks had stopped winning even without their fixes, since a seeder now repeats its greeting after 1 s and not 0.5 s. `stray_answers` had
its own copy of the old delay. `lost_handshakes` won on none of twelve seeds, and ranked a guard fourth on the first. Its peer now waits 8 s for
each meeting, and ranks that guard second; 5.5 s changed nothing. With the fix, no guard ranks above 400 either way.
