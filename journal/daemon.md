# The driver and the daemon

## Starting quickly

A download from the command line pays for Python's imports before its first datagram, and a short download
takes only seconds. So there is no asyncio in the driver (a `poll` loop does the same job), and `rich`, `aiohttp`
and `bagit` are imported by the commands that need them. A test holds that for `get` and `relay`.

`python -m lab.benchmarks.startup`, 21 runs each, on 32 cores with a load average of 29:

| launch to first datagram | median | range |
|---|---|---|
| as it is | 213 ms | 160-323 |
| with those libraries imported at the start | 416 ms | 372-686 |

No single module in what is left takes more than 6 ms, so we stopped there.

## Circuits in reserve

We expected ready circuits to be most of the daemon's advantage. They are not. A download builds its rendezvous circuit
circuits while it looks for seeders, and the lookup needs a new circuit either way, because its last relay
depends on the link. What the daemon really saves is the relay list and the links to the guards.

`python -m lab.benchmarks.readiness`: virtual time, the target's links, a hidden seeder, 20 seeds. Idle traffic
includes a testing network's very frequent lists, which is the 2.7 in the row without a reserve.

| in reserve | probed every | manifest: median, worst | 3 MB saved: median, worst | idle GB a month |
|---|---|---|---|---|
| cold start | | 2.92 s, 3.53 s | 8.22 s, 9.59 s | 0 |
| 0 | | 2.52 s, 3.03 s | 7.95 s, 9.01 s | 2.7 |
| 2 | 8 s | 2.36 s, 2.84 s | 7.69 s, 8.43 s | 5.9 |
| 4 | 8 s | 2.39 s, 2.79 s | 7.55 s, 8.33 s | 8.9 |
| 8 | 8 s | 2.40 s, 3.06 s | 7.63 s, 8.96 s | 14.3 |

The first version, four circuits probed as often as a download probes its own, cost every idle user 6 GB a month. Again
with rarer probes, and on a later commit (`IDLE_PING_INTERVAL_S` in `rendezvous/client/preemptive_circuits.py` sets the
interval):

| in reserve | probed every | manifest: median, worst | 3 MB saved: median, worst | idle GB a month |
|---|---|---|---|---|
| cold start | | 2.92 s, 3.54 s | 8.02 s, 9.15 s | 0 |
| 0 | | 2.45 s, 2.91 s | 7.79 s, 8.79 s | 2.7 |
| 2 | 30 s | 2.45 s, 3.03 s | 7.78 s, 8.81 s | 3.6 |
| **4** | **30 s** | 2.33 s, 2.75 s | 7.60 s, 8.54 s | 4.5 |

We keep four: 0.2 s for 1.8 GB a month. Two showed no gain in the second run, and eight none over four in the first.

## One way to run a transfer

`get` and `share` working alone use the same `Client` as the daemon, and merely do not save it. So limits, the
choice of files and the refusals cannot differ between the two. A command that follows the daemon polls a
summary five times a second, and makes the contract's events from it. A stream of events would need a buffer for
each slow client, and a rule for catching up after the daemon restarts; polling needs neither.

A node with no guards asks the authorities for each list. The first daemon took its guards only when
a transfer ran, so one that had reached its monthly limit would have shown itself to the authorities all month.
It now takes them at the start.

## Containing damage

An outside check found five faults here. They were of three kinds.

**A name that outlives what it named.** A share keeps its id when its files change, and the player looked the id up for
each piece, so it streamed 20 MB of another file. Cutting that response would not have been enough: a player asks again
with `Range`, and would have spliced the two itself. So a ticket is for one link, and each parcel is checked against the
manifest that its response began with.

**One failure that stopped everything.** We had listed the errors that a transfer may meet, and let any other end the
process, to be sure of seeing it. But the library is reloaded at each start, so one `bagit.txt` ended every start. Now
any error fails its own transfer, with its text in `list`. Likewise the control socket outlives a failed `accept`, the
page holds 32 connections and drops strangers first, and a relay's metrics port serves one at a time.

**State that was believed.** Catching more exceptions would have passed the check, but most flipped bits raise nothing:
they name another guard, another folder, or a last vote centuries ahead. So each row of `ROLE.db` and each record of
`library.json` has a CRC. The damaged file is set aside and its sound records are kept, because starting afresh means
new guards. Keys and `catalogues.db` are refused instead, since replacing them is a decision for their owner.

`verified_bytes` fell after a crash because it was saved every 10 s. Counting each ledger before answering would make
`list` wait for the slowest disk, and fail for an absent one. Saving `library.json` before each answer costs too much
with thousands of collections. So the figures of unfinished downloads have a small file of their own, which is written
before they are shown, and only if they have changed.

## Known limits

These were the limits at the time. Since then, [a damaged state file is reported](bugs/truncated_state_loses_guards_silently.md),
[a relay's key has a checksum](bugs/rotten_relay_key_is_a_new_identity.md), and [commands draw their guards
together](bugs/parallel_commands_each_draw_guards.md).

Damage to the first page of `ROLE.db`, which describes its table, can cost all of it, guards included. A flipped bit
that leaves a key file valid hexadecimal makes another key, and nothing notices.

Two commands that start for the very first time in one home, at the same moment, each choose guards, and
the home remembers only the later choice. That once, the user has been seen by up to six guards of a side.
