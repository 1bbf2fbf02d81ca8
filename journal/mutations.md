# Mutations, reordering and coverage

A code review put 16 deliberate bugs, or mutations, into the source, and five of them passed `make test`. It also found
that no simulated link ever reordered packets, and that nobody had measured coverage. This entry records what came of
those three findings. Reordering exposed two real bugs.

## The review's five mutations

At 3f85e29, `make test` caught four: no tolerance of reordering, no backoff of probes, no close on key exhaustion or
window abuse (tried as two mutations), and evicting the oldest circuit. The fifth still survived: resampling could
retire the last connection to a peer with unique pieces. It now has a test.

## Forty new mutations

Four mutations were chosen in each of ten packages, from the source alone, before any test was read. Each removes or
reverses one rule that a comment or a promise depends on. None merely changes a constant, because the protocol's table
of parameters would catch that without testing any behaviour.

**The first score was 27 of 40**, at 3f85e29. The package's own fast tests caught 23. Sixteen of the other 17 were then
applied together for one run of `make test`, which caught four, and each of the four was confirmed alone. The last makes
every share public and could have masked the others, so it ran alone, against every folder of tests that runs its line.

| package | caught at first | the bugs that survived |
|---|---|---|
| transport | 3 of 4 | An acknowledgement that a newer one had overtaken was still applied. |
| link | 2 of 4 | A cookie was good for any address. Any answer to a challenge moved a link to a new address. |
| relay | 1 of 4 | A middle extended to an outbound-only relay. A layer's exhausted key stayed in use. Cells from the next hop kept an abandoned circuit alive. |
| onion | 3 of 4 | Relays could inflate a circuit's round-trip time without limit. |
| crypto | 4 of 4 | |
| swarm | 2 of 4 | A wrong manifest from several peers got the first of them banned. A seeder accepted any number of open requests. |
| rendezvous | 3 of 4 | A seeder answered for one collection on another's introduction circuit, which links the two. |
| client | 2 of 4 | **A hidden share was served as a public one.** A restored file was not served again until the next retry. |
| directory | 3 of 4 | New authorities could sign a consensus dated before they took over. |
| manifest | 4 of 4 | |

The code was right in all 13 cases, and each now has a test. Most are defences against a hostile neighbour, which
honest runs never exercise. The hidden share is the serious one: the tests of anonymity start seeders below `client`,
so nothing fast checked that `client` passes on the owner's choice.

The mutations are now all caught, but that says little about the next forty. The first score is the estimate to use:
the fast tests miss about a third of such bugs.

    make mutations                         # all of them: about six minutes of processor time
    python -m tests.mutations link.        # those whose names contain "link."
    python -m tests.mutations --check      # only whether each still applies to the source

`tests/mutations/mutations.toml` holds each mutation as a short piece of code and its replacement. It names a package and
no file or line, and comments and line breaks are ignored. Patches would go stale at every edit nearby. Even so, two
rounds of renaming and two changes of behaviour made eight anchors stale, which took a line each to mend. So the check is not
part of `.ci/run`, where it would fail for harmless changes. A tool that generates mutations was not tried: one run of
`make test` takes over 15 minutes of processor time, and it would need thousands.

## Reordering

`Weather(reorder=0.05, max_hold=0.02)` makes every link hold back 5% of datagrams for up to 20 ms. It is off by default,
and then draws no random number, so the existing tests keep their runs. Additional cases run a link, an uplink,
a circuit, a whole download, the random faults of `tests/swarm/test_mayhem.py` and the storms of `tests/promises` with
reordering. The transport's path model reorders data and acknowledgements. No case saved a wrong byte or blamed an honest
peer, but two control loops collapsed.

**The link's loss meter invented loss.** It took a late cell's lower number for a change of keys, restarted its count
there, and so counted the cells that had overtaken it as lost: up to 90% of them. The uplink estimator then cut its rate
to match. The first guess was that late timestamps looked like a queue. They do, but a trace showed that the deep cuts
came from the loss. One rule covers both: a link ignores the report in a cell that was overtaken (380ca67).

**The transport took late cells for loss, and for a standing queue.** With seed 38 of the random faults, where each link
holds a quarter of its datagrams for up to a second, a connection ran at five cells a second and the download missed
its deadline. Such links are far worse than those that Lanternfish is built for, so one option was to call that a
limit. The remedy is small and well known, however. As in RACK (RFC 8985), a cell that is acknowledged after it was
declared lost widens the reordering window, by up to a second, and the addition fades over 30 s. The congestion
controller subtracts the same time from its queueing delay (afc57e4b). The first version of this let a hidden queue
become part of the base delay, so the periodic drain now includes that time too.

The price is that a connection on a reordering path keeps a longer queue in its own flow queue at the bottleneck, and
repairs real losses later. A relay on the path can cause that by delaying one cell. It could already do worse by
dropping cells.

`python -m lab.experiments.reordering` gives these figures for seeds 1, 2 and 3. The script is newer than the three
commits, and was copied into each.

| datagrams held back | use of a 10 Mbit/s uplink, before (a4c1005b) | after the first fix | seconds for 3 MB, before | after the first fix | after both |
|---|---|---|---|---|---|
| none | 9.9, 10.0, 9.9 | 9.9, 10.0, 9.9 | 7, 7, 7 | 7, 7, 7 | 7, 7, 7 |
| 5%, up to 20 ms | 10.0, 7.5, 9.9 | 9.9, 9.9, 9.9 | 7, 7, 7 | 7, 7, 7 | 7, 7, 7 |
| 5%, up to 50 ms | 6.1, 9.9, 7.7 | 10.0, 9.9, 9.9 | 7, 7, 7 | 7, 7, 7 | 7, 7, 8 |
| 25%, up to 200 ms | 1.6, 0.5, 0.4 | 9.9, 10.0, 9.9 | 8, 8, 8 | 9, 8, 9 | 9, 8, 8 |
| 25%, up to 1 s | 0.3, 2.0, 2.2 | 9.9, 9.9, 9.9 | 12, 14, 12 | 14, 15, 13 | 13, 11, 12 |

A short download over many connections hardly shows either bug. The second shows on one long connection:
`test_messages_arrive_both_ways_despite_loss_and_reordering_of_data_and_acknowledgements` delivered 850 of its 2,000
messages in time with 2 s of jitter, and now delivers them all. The random faults with reordering pass on seeds 0 to 69.

Neither fix changes a run in which cells stay in order. `python -m lab fingerprint yardstick/workloads/smoke.json`
gave 9c155523… before and after, and dc7eb178… with `--seed 2`. The yardstick does not reorder, so neither fix has been
timed with real processes.

## Branch coverage

`make coverage` at bfc9c6bc, where it took 41 minutes of processor time. Before the new tests, at 3f85e29, the
total was 84.1% of branches. Eight of the 2,173 tests failed in this run. Seven expected the old wording of
messages that had just been rewritten, and one checks the index of experiments.

| package | lines | branches | branches taken |
|---|---|---|---|
| api | 58.7% | 16.7% | 7 of 42 |
| archive | 97.9% | 92.1% | 313 of 340 |
| cli | 48.4% | 9.2% | 39 of 422 |
| client | 97.0% | 87.9% | 436 of 496 |
| crypto | 100.0% | 100.0% | 8 of 8 |
| daemon | 78.2% | 63.5% | 183 of 288 |
| directory | 99.2% | 96.1% | 755 of 786 |
| host | 99.7% | 97.1% | 66 of 68 |
| library | 96.6% | 88.8% | 584 of 658 |
| link | 99.4% | 96.8% | 397 of 410 |
| manifest | 99.5% | 98.1% | 106 of 108 |
| node | 100.0% | 100.0% | 34 of 34 |
| onion | 99.5% | 97.1% | 132 of 136 |
| operator | 74.6% | 56.7% | 17 of 30 |
| relay | 99.2% | 97.2% | 171 of 176 |
| rendezvous | 99.0% | 95.3% | 450 of 472 |
| runtime | 91.3% | 78.4% | 174 of 222 |
| scanner | 98.2% | 91.7% | 22 of 24 |
| store | 98.3% | 94.9% | 488 of 514 |
| swarm | 98.0% | 93.8% | 743 of 792 |
| system | 35.9% | 23.7% | 28 of 118 |
| transport | 99.7% | 97.9% | 229 of 234 |
| wire | 98.1% | 100.0% | 8 of 8 |
| all | 91.9% | 84.4% | 5390 of 6386 |

Only the test process is traced. Many tests of `cli`, `api`, `daemon` and `operator` start real processes, or are
among the slow tests, so those figures understate them. Much of `system` runs only on Windows. Coverage says less than
the mutations do: the ten mutated packages took between 88% and 100% of their branches, and still missed 13 bugs of 40.

## What a reviewer found in the reordering window

Any relay on a path can hold the window near its limit, by delaying one cell in 600 for 1.2 s. That connection's round
trip then rises from 0.62 to about 1.4 s, with the same goodput. Losing all acknowledgements for 3 s at 2,000 cells a
second also opens the window. Ordinary loss opened it in none of 54 runs. Requiring several late cells would probably
stop both, but we have not tried that.
