# Jams

**State.** Three collapses are traced and reproduced, and [one patch](../lab/experiments/jams_door.patch) ends all three in the simulator, with no margin on one target. An earlier
form of it ended the two of a crowd with real processes. It is not merged. [The next steps](#next-steps) say what it lacks.

## The problem

Turns begin once a link and a circuit are open, and small downloads skip them. Before that, nothing controls the load.

| scene | what happens | target |
|---|---|---|
| [`narrow`](bugs/crowd_jams_the_guards_with_its_own_retries.md) | 320 readers of 200 kB arrive in 40 s at three guards with 5 Mbit/s each way | all in 120 s |
| [`starved`](bugs/slow_guards_never_work_off_a_crowd.md) | 160 arrive in 20 s at three guards with 4% of a core each | all in 165 s |
| [`throttled`](bugs/slow_uplink_drowns_in_its_own_retries.md) | Three readers of 1 MB have uplinks of 64 kbit/s, with a buffer of 8 s | all in 150 s, with no spare guard contacted |

No reader may be told that UDP is blocked. The scenes are in `lab/rigs/crowds.py`, and their tests in `tests/promises/test_jams.py`.

    python -m lab.experiments.jams narrow --seconds 120                  # a jam takes 2 to 3 minutes of a core
    LANTERNFISH_PURE=1 python -m lab.experiments.jams starved --trace    # what is sent, by kind
    git apply lab/experiments/jams_door.patch && make compiled
    python -m lab.experiments.jams_parts door,budget narrow              # the patch without those parts

### How true the simulator is

`CpuLimitedMachine` works without interruption and reports no lateness. `StarvedMachine` gets its core in slices of 4 ms, and reads a batch before it sends.
Its one fitted number is how much dearer cold caches make its work, and the result is sensitive to that. With a factor of 1.7 and slices of 2 ms, all 160 were saved in 60 s.
With slices of 4 ms they jammed for a minute and were saved in 99 s. With factors of 2.5, 3.2 and 4, at most four were saved in 120 s. We took 2.5.

| | real processes | simulator, seed 1 |
|---|---|---|
| `narrow` | 24 saved after 221 s (the tester's run, at 55dfe400) | 21 after 120 s |
| `starved` | 17 after 277 s (the tester's), and 45 after 279 s (ours, at 55dfe400) | 2 after 120 s |
| `starved`, eight at a time | all in about 110 s (the tester's) | all in 125 s |
| `throttled` | nothing verified, and 12 relays contacted (the tester's) | the same, with 11 or 12 |
| `throttled`, with a buffer of 0.3 s | 17 to 22 s (the tester's) | 15 to 22 s |
| `narrow`, with the patch | **all in 128 s** | all in 119 s |
| `starved`, with the patch | **all in 82 s** | all in 74 s |

The two rows with the patch were not used for fitting. Each is one real run, before the part called "line" below existed. The machine's load was near or above 100,
and the readers' cores were full, so they arrived later than planned, in our run of 55dfe400 too. The 128 s therefore neither meets the target nor refutes it. We made no more real runs, because
they slowed everybody else's work on that machine.

## The trace

**`narrow`.** Cells a second, from all readers together. The guards' lines carry 1,470.

| seconds | all | CREATE | PING | messages | DESTROY | DATA | saved |
|---|---|---|---|---|---|---|---|
| 0-15 | 1,039 | 450 | 127 | 114 | 105 | 122 | 3 |
| 15-30 | 2,888 | 1,152 | 1,000 | 320 | 145 | 47 | 13 |
| 30-45 | 6,524 | 1,966 | 3,017 | 496 | 244 | 35 | 13 |
| 45-60 | 4,931 | 2,047 | 1,830 | 416 | 240 | 13 | 13 |

At first, refusals are heard, and circuits end as "busy". From 15 s they time out, and from 30 s most end as "guard lost". The guard's downlink overflows, so it cuts its own
uplink to 60% (`Grants._is_overrun`). Then relays are delisted, which closes the circuits that worked. The guards' loops are 5% busy throughout.

**`starved`.** A guard refuses as "processor busy", its socket fills, and it holds 2,000 queued cells. It demands cookies, and drops thousands of its answers to handshakes. Readers end 400 circuits
a second as "guard lost". The guards are delisted, fall idle, are listed again, and jam again.

**`throttled`.** The line carries 6.3 cells a second. The first second sends 16 to the directories and six HELLOs, which is a queue of 2.5 s before any guard has been heard.
Timeouts of 3 s do the rest, and the reader offers 25 cells a second for good.

**A fourth cause appeared once the retries were gone.** On full relays, a small download opens up to 12 connections at once, to get its share beside large ones (`Turn.small_shares`). That is
about 23 circuits for 200 kB. In a crowd of small downloads nobody gains by it.

## The design in the patch

| part | rule | where |
|---|---|---|
| door | A download guard has one place for a starting reader for each 40 cells a second of its line or processor. Others get a COOKIE with a time, for no cryptography. The times are spaced so that returns take 2% of the guard. Relays and authorities never wait. | `relay/door.py` |
| first | A reader who has a place is refused only if datagrams wait 0.6 s for the loop, and its first 12 circuits are exempt from the limits on handshakes. | `relay/admission.py` |
| reply | On an open link, one message refuses all of a reader's new circuits, and names a time. It replaces the shared ration of BUSY cells for them. | `onion/come_back.py` |
| budget | A reader has a window of 12 unanswered requests to each guard, and of 4 while that guard is busy or its own line is slow or untried. Beyond it, probes thin out with the silence. | `link/encrypted/request_budget.py` |
| one | While two guards are busy, a download of one parcel has one connection. | `swarm/download/turn.py` |
| loop | A loop that has lost its core for 20 ms in the middle of a batch sends before it reads on. | `runtime/turns.py` |
| line | If no guard's handshake is prompt, the time that the earlier cells took gives the line's rate, and the uplink keeps to it for a minute. | `link/encrypted/own_line.py` |

Some rules hold in every row below that uses the patch. A guard that has said to wait counts as heard, is ranked last, is never replaced, and may be silent three times as long. The reader
does not ask the directories meanwhile, and says that its entry relays are serving other newcomers first, with the time of its next request. It sends no DESTROY for a circuit that the guard has refused.

## Every option

All figures are from the simulator, on seed 1 unless they say otherwise. A count is the number saved after 120 s, and a time is when the last was saved. Differences of under ten
seconds mean nothing.

| | `narrow`, of 320 | `starved`, of 160 |
|---|---|---|
| no change | 21 | 2 |
| **the whole patch** | **119 s** | **74 s** |
| the same, on seeds 2 and 3 | 118 s, **123 s** | 74 s, 77 s |
| only door and first | 107 | 10 |
| only budget | 20 | 111 s |
| only loop | not run: the guards are never late | 99 s |
| only reply | 160 | 108 s |
| without door, and so without first | 132 | 78 s |
| without first | 118 s | 70 s |
| without budget | 318 | 68 s |
| without one | 171 | 145 |
| without loop | not run | 73 s |
| [no circuit before a turn](../lab/experiments/jams_turn_first.patch) | 163 | 151, and 8 blamed UDP |
| [a shaper that makes up a second](../lab/experiments/jams_long_bursts.patch) | not run | 105 s |
| the patch, with three times the readers in the same time | no result: the simulation ran out of time | all 480 in 198 s |
| the patch, with files of 20 kB | 57 s | not run |
| the patch, with one place for each 60 cells a second | 128 s | not run |

| `throttled` | saved after (s), for three readers | relays contacted |
|---|---|---|
| no change | never | 11 or 12 |
| **the whole patch,** seeds 1 to 3 | **46, 41, 48; 43, 37, 63; 36, 50, 38** | 3 |
| the same, with a buffer of 0.3 s | 14, 21, 17 | 3, 3, 6 (as without the patch, one reader tries its reserves) |
| without line | 67, 76, 71 | 6 |
| without budget | 74, 86, 58 | 3 |
| an earlier form, whose late handshakes only shrank the window, seeds 1 to 3 | 67 to 189, and one not in 180 | 3 to 6 |
| [a lower floor for the line's estimate](../lab/experiments/jams_lower_floor.patch), seeds 1 to 3 | never | 11 or 12 |
| an earlier form that was told the true rate at once, after 1 s, and after 3 s, on two seeds | 25 to 47, 30 to 48, and 42 to 96 | 3, and once 5 |

**Why this design.** `narrow` needs both the door and "one". It only just meets its target, and misses it on one seed. No other design came near, because a start is wasted unless all of it succeeds, and only the door refuses a reader before it
has cost anything. Waiting for a turn uses what exists, but needs three links, their pings and a ticket for every waiting reader, and costs a lone start a round trip.
`starved` has several cures, of which "loop" is the smallest and removes the livelock itself. Long bursts work too, but would put up to a second of cells in a relay's modem. We did not measure that delay.
`throttled` needs the line's rate. **"First" gains nothing that we could measure, and the budget gains nothing in a crowd once the door is there.** The budget helps the throttled reader, and is what remains when the door is passed by, as below.

### What it costs elsewhere

| | without the patch | with it |
|---|---|---|
| A lone cold start of 200 kB, 90 runs in ordinary weather: mean, 90%, worst (s) | 3.07, 3.74, 4.06 | 3.08, 3.70, 4.20 |
| The same in the worst weather | 5.19, 6.35, 6.94 | 5.31, 6.64, 8.00 |
| `make budget`, goodput on two seeds: roomy | 6.28, 6.47 | 6.21, 6.24 |
| full | 1.44, 1.43 | 1.38, 1.50 |
| overload | 0.0461, 0.0490 | 0.0458, 0.0487 |

The budget passes. In the worst weather a start is 2% slower, and its 90% mark 5%, perhaps because an untried line gets only four HELLOs at once.

With the patch, we ran the 821 tests of `tests/link`, `tests/relay`, `tests/onion` and `tests/attackers` that do not need the real clock. 791 passed, 27 failed as expected, 1 gave no result, and **two fail:**

- `test_a_quiet_guards_class_shows_its_seeder_only_without_the_limit_on_one_users_weight`. Its defence holds. Its control, which must find the guard once the defence is removed, no longer does.
  It passes without the patch, and we have not found why.
- `test_a_replayed_create_names_the_collection_only_without_the_fix[seeder]`. We have not looked at which half fails, or run it without the patch.

The jams' own three tests pass with the patch as it stands.

## Wrong guesses, and bad runs

- **We expected the budget to be the cure.** Alone, it saves 20 of 320. Three hundred readers who each behave well still send more than three small lines carry.
- **The first door saved 319 in 165 s,** and its guards refused thousands of admitted readers' circuits as "too fast from one source". We exempted those, and it got *worse*: 104 after 90 s, against 113.
  That limit had been hiding the twelve connections. Following single readers through the scene found them, after totals had not.
- **A tie sent circuits to guards that had said to wait,** whenever the one open guard's window was full. Guards are now ranked by the time until they are ready.
- **A window does not bound a modem's queue.** First copies, DESTROYs, messages and a circuit's own pings pass it, and the queue stayed at 8 s. With a window of 12 for each guard, one reader of three was saved in 90 s.
- **Lowering the floor of the line's estimate changed nothing.** Probably its delay reports need open links, and the reader loses those first.
- **Dropping the held cells of unknown circuits** when a link opens also dropped the raw CREATEs of a test's attacker, so that an expected failure passed. The patch now drops only those with a DESTROY behind them.
  All figures above are from before that change, and before "line" was confined to nodes that have never had a prompt handshake.
- Giving a reader its true rate as an upload limit [crashed it](bugs/sim_tiny_upload_limit_crashes_a_download.md), without the patch too. That is fixed.

## What is unknown

- **A crowd whose links are already open passes the door,** which stands only at the HELLO. Daemons that all begin at an announcement are such a crowd. Expect the row "without door".
- **The door leaks.** A reader loses its place after 15 s, or after 3 s without a circuit, and stays inside. So readers are let in whether or not any finish, which is why the door alone fails in `starved`.
  With the whole patch, `narrow` saves only 18 in its first 30 s, and then nearly four a second. That slow beginning is where its margin is.
- **The order is a lottery.** The time that a reader is told is that of its next request, and not of its service. Nobody gains by having waited.
- **Attacks on the door are not studied.** A dozen subnets can hold a small guard's places. A COOKIE's time shows the size of the crowd, and a guard that never says to wait gets more of a reader's circuits.
  An attacker's guard can hold a new reader to 48 kbit/s for a minute while the others are silent, and that also limits what it seeds.
- "Line" takes a burst to begin with an empty modem, and was tried only on cold starts over UDP. Its limit ends after a minute, whatever the line does.
  One prompt handshake switches it off for the node's life, or a single lost handshake could throttle a daemon. So it misses a line that is throttled later.
- Only readers have budgets. A throttled seeder, a reader over TCP, and guards dialled by IPv6 were not tried. The simulator has no TCP, so "never turns to TCP" rests on any COOKIE counting as an arrival.
- The download's clocks run while it waits at the door, so it may raise its flood alarm or give up its ticket. A relay that is not yet listed, or has no address of its own, waits like a reader.
- Files larger than 200 kB, the third promise, and a relay's memory were not measured.

## Next steps

1. Apply the patch, explain the two failures above, and run the whole suite. Look first at the tests that bound the time to notice a dead guard or a block of UDP, and at `tests/promises/test_provoked_crowds.py`.
2. Add a scene with open links, and put the door before a reader's first CREATE after a pause too. Free a place when its reader has finished or has a ticket, and not by the clock.
3. Trace the first 30 s of `narrow`. Then run three times the readers, and files of 20 kB to 20 MB (`--readers`, `--size`), against the best of `--arriving` and `--together`.
4. Delete what gains nothing. Begin with "first", the limit for new users in `relay/admission.py`, which the door should replace, and the strikes for timeouts in `RetryBudget`. Check each with `symmetric.py arriving` and `at-once`.
5. Put the time of a reader's first HELLO in its cookie, so that the door can prefer those who have waited, and quote the real wait. Write the attackers' tests for the door and for "line".
6. Describe the COOKIE's wait and message 43 in `docs/protocol.md`, add both to the fuzz targets, and put "loop" under a test of the real `Turns`. The patch tests it only through `StarvedMachine`, which imitates it.
7. On an otherwise idle machine, run both crowds with real processes, three times each beside 55dfe400, then the throttled reader over UDP and TCP, and the judge's `peak` and `overload`.
8. Overload the directories, ring relays, introduction and rendezvous points and seeders in the same way. `StarvedMachine` suits any of them.
