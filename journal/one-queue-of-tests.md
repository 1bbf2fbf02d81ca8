# One queue of tests

`.ci/run` took 35-40 minutes on 32 cores, and timing decided some of its failures. Five stages ran in series. Two used only four or five
workers, so that a few named tests had the machine to themselves, while other tests forked eight processes that nobody counted. The first failed
stage hid all later ones.

Every figure below is from a single run on a virtual machine of 32 cores, which other work shared unless it says otherwise. They show causes and rough sizes.

## The queue

`tests/scheduling.py` is a scheduler for pytest-xdist. It starts the longest test whose declared cores are free. The builds, Wine, the linters
and the fuzzers run beside it, and on fewer than 16 cores they run after it.

| question | options | choice |
|---|---|---|
| How are real-time tests kept from simulations? | Pin each test to its cores, divide the machine in two, or use priorities. | Priorities, with half of the cores counted for real-time tests. Such a test mostly waits, and then wants several cores for a browser, a daemon and eight relays. Sixteen of them used 7-9 cores, with Wine beside them. Pinning was not built: one core would slow those bursts, and two would idle. |
| Where does the order come from? | A marker on each test, or a generated file. | A file, by function. A name that it lacks counts as a minute, and so starts early. A stale name does nothing. |
| xdist's worker starts a test only once it holds the next. | Accept that, replace the worker's loop, or send each test twice. | Send it twice, and skip the repeat. Otherwise the second-longest test can wait behind the longest. The price is that a module's fixtures are set up for each test, which concerns two modules. |

## What each change gained by itself

| change | before | after |
|---|---|---|
| The queue, with the other stages beside it | 35-40 minutes | 21 min 7 s in a fresh clone on the nearly idle machine, of which installing and compiling took 1.5. It used 584 processor minutes, so no order can bring it under 18.3. An earlier run took 26 min 24 s, while other work took 8-18 cores for the first 16 minutes. |
| The twelve seeds of a crowd in trouble run in three processes. | It needs 318 s of processor time, and timed out in that run. | 108 s |
| The cost budget plays its three workloads at once. Its figures are identical. | `make check` took about 5 minutes. | It took under 3. |
| `Person.transfer` polls the daemon's socket, and runs the command only once there is a match. | 276 ms of processor time for each poll | under 1 ms; the effect on a whole run was not measured |
| Three pauses in the scenes of old homes and two in the tests of drafts were replaced, or preceded, by a wait for an event. | | No time was gained. A slow machine can no longer skip the step. |
| Tests whose readers fetched equal links now salt their content. | Eight tests shared one link. | No failure had been traced to this. |

That earlier run had no idle tail: its last tests took under a second each. The real-time tests were over after nine minutes, and the builds and Wine
too. Its order came from partial timings, and all its simulations had the low priority. Another run, which got only a third of the machine, was
stopped after 15 minutes. What remains is processor time, which no scheduler can shorten.

## What failed, or was not worth it

**One browser for each worker.** A launch costs 1.9 s on one core, and a new window in a running browser 0.5 s, so about 130 tests would save
three processor minutes in all. But closing a window hung for good in 9 of 40 tries, when a daemon had just stopped and its two tabs were leaving
their address. Closing the whole browser has a deadline, after which Playwright kills it. Each test therefore still starts its own.

**A low priority for every simulation.** Four of the longest, which have the default timeout of 480 s, need 130-195 s of processor time. When other work took two
thirds of the machine, five tests timed out. With a third taken, one needed 422 s. Simulations of two minutes or more now keep their priority.

**Background jobs of a shell ignore SIGINT,** and so do all their children. The stages restore the signal, since tests interrupt commands.

**Cheaper simulations.** We expected waste in the rigs, and found a flat profile. In the simulated attacks no function has over 7% of the samples.

| idea | measurement |
|---|---|
| Remember verified signatures. | It saves 11% of an idle world's time, and nothing of a download's. It would put a cache between the tests and the code that they check. |
| Debian's optimised Python | It saves 5% of an idle world's time, and nothing of a download's. |
| Collect the tests only once. | Collecting takes 8 s in each worker, or 28 s in a fresh clone, but all workers do so at the same time. |
| Share a settled world among tests. | Settling takes 0.9 s, which is about 3% of the tests that were profiled. |
| Skip idle simulated time. | Ten idle relays and three directories cost 30 ms for each simulated second, so a test that waits an hour takes two minutes. That is the largest item left, but the waits belong to the scenes. Slower directories would change every seed's run. |

The tests that are not slow took 185 processor minutes with every core busy, where about 90 had been recorded. Each core of this machine is much
slower when all are in use, so filling idle cores gains less than their number suggests.

## Which tests can fail by chance

**Simulated homes.** We ran 13 simulated tests twice, and compared each simulator's final agenda. Eight differed, because a home draws
its keys from the system, and a catalogue's key decides which relays list it. With `os.urandom` seeded by the test's name, none
differed, although the hash seeds and the temporary folders did. This finds no bug. It makes a failure repeatable, and `--draws=N` looks for more.

**Real processes.** The 433 real-time tests of under 140 s ran once, eight at a time on four shared cores. Fifty browsers and the demo
ran out of patience, when they took six times as long as usual. One test's socket path was too long for a longer temporary folder.
The narrowest numeric bounds were then repeated:

| Test | Measured | Limit |
|---|---|---|
| The siege, in MiB | 196.3 twice | 200 |
| Its circuits that last | 5,355 twice | over 5,220 |
| Searching a whole PDF, in MB | 10.5-11.5 in five runs | 13.1 |
| Idle connections, in MiB | 16.8-18.2 in five | 24 |
| Fifty browsers whose seeder dies, in MB | 27-30 in five | 41 |
| Their longest wait for photos, in seconds | 9-12 in five | 30 |

The siege hardly varies, but 500 more bytes for each link would fail it.

**Not done.** More workers than cores would shorten the run, at the price of the real-time tests' margins. The four scenes of
`test_trouble.py` could share each seed's start by forking, which we estimate would save half a minute.
