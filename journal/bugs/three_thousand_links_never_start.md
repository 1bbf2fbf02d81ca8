# Sharing 3,000 folders took quadratic work

**Found by.** The developer who measured release 0.2.0. Three runs of `large_archive 3000 --bare` were cut off after 900 s.

**How it showed.** After four minutes, `share` had used 265 processor seconds and 462 MiB, and had announced 745 of its links.

**Cause.** A profile of that process blamed neither the threads nor the circuits, which we had suspected.

| samples that held the interpreter's lock | work |
|---|---|
| 56% | One commit for each link. Nearly all of it derived, read and rewrote the whole record beside the home. |
| 18% | After every event, the command asked each of its 3,000 tasks whether it had failed. |
| 8% | Reconciling the tasks after each commit. |

Apart from that, the first announcement of a bare link takes four circuits, of which 32 are built at once. On the benchmark's lossy links that is 3.7 links a second,
however idle the processor is, so 3,000 need 800 s. The cut-off at 900 s left no time for the restart.

**Fix.** In a home of a hundred transfers or more, the shares that are ready at about the same time get their links in one commit (`client/batcher.py`). If that
commit is refused, each repeats it alone, so only the share at fault fails. The command examines its tasks less often the more it has. A link that waits for its turn
to be announced says so, where it used to blame the relays.

These are single runs of `python -m lab.benchmarks.large_archive N --bare --seed 901`, on four cores that other tests shared.

| links | until all are announced | processor seconds | memory | a reader after a restart | processor seconds until then |
|---|---|---|---|---|---|
| 300 | 79 s | 16 | 72 MiB | 9-11 s | 4 |
| 3,000 | 805 s | 186 | 208 MiB | 29-30 s | 27 |

**Not changed.** The rate of first announcements, which is linear, and which a catalogue does not wait for. A daemon that is sent its requests one at a time
still commits each before it answers, and each commit rewrites the record beside the home.

`tests/cli/test_many_collections.py`, which does that with 2,000 collections, passed on a real disk with its limit of 900 s, beside other tests at a load of about 50 on 32 cores.
It took 371 s on a58953ad, and 466 s with this change and three simulations on the same four cores. These single runs show no gain for that test.

**Test.** `test_many_shares_take_few_commits`, and `test_a_duplicate_among_many_shares_is_refused_alone`.

**Cost.** A share waits 30 ms for each hundred transfers of its home before it gets its link.
