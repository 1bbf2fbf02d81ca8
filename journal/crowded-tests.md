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

We expected bytecode in the Windows bundle to shorten the tests under Wine. A first start took 2.4, 2.8 and 6.0 s with it, and 3.7-4.1 s without.
Later starts were the same, and the installer grew from 29 to 37 MB, so it was undone.

On a slow host, a second `get` under Wine once succeeded where it should have been refused. Probably the first had ended while the second was
starting, so the test now starts it beforehand. We could not reproduce the failure: on one core beside three busy processes both forms
passed, and beside eight neither download got far enough to be killed.

## What a request costs a daemon

Every request and event used to examine every transfer. Beside 40 busy processes, a daemon took on only 1,539 collections in twelve minutes.
The rule is now that a change costs what it changes. `library/changes.py` compares tables by the identity of their records, and keeps what is
derived from each record. `client/agenda.py` sets settled transfers aside.

We expected that to bring `tests/cli/test_many_collections.py` under 250 s, and were wrong: the test still needs a quiet machine. These are
single runs on four cores of a busy machine. The old code has no run under the same conditions, so they do not show the gain.

| build | other work on those cores | requests a second | end |
|---|---|---|---|
| uncompiled | two test workers | 4 at first, 2-3 near 1,500 collections | stopped at 500 s |
| compiled | none at first, then three test workers | 6 at first, 4 near 500 collections, then 1.5-2 | stopped at 900 s, with all 2,000 shared but before the restart |

Much of the cost is there from the first request. Each collection's announcements build circuits on the event loop, and the daemon uses a whole
core while only about half of a profile's samples hold the interpreter's lock. We suspect the hand-overs of that lock between threads.

Some costs still grow. Comparing identities took 18% of the samples above 1,100 collections, before it had a shortcut for tables that only
grow. The rollback record is rewritten whole (5%), and each transfer's rate is sampled (4%) and its progress checked (3%) on timers. A daemon
with hundreds of transfers still stores their progress less often.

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
