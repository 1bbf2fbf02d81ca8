# A crowded seeder ignores the retry of a reader for whom it had no room

**Found by.** CI, in `swarm/upload/test_full_seeder.py`. The changes to relay lists had shifted that simulation's timing.

**How it showed.** Beside a stranger that keeps reconnecting, the last of four readers took 66 s, where 60 are allowed. Release
0.4.0 took 53 s with that seed. The trace showed one chance of a place every 12 s, although the reader also repeats each
introduction after 3 s.

**Cause.** The seeder remembered an introduction as a replay before it asked whether there was room. Its second copy and its retry
were therefore dropped.

**Fix.** Only an admitted introduction is remembered, so each is still answered at most once. In the simulator, with seeds 1 to 10, the last reader took 66,
31, 8, 8, 19, 54, 8, 8, 19 and 8 s before, and 7, 6, 6, 8, 4, 4, 6, 3, 9 and 6 s after. It has not been measured on real
processes.

**Test.** `test_an_introduction_that_found_no_room_works_once_when_it_is_sent_again` in `tests/rendezvous/client/test_finding.py`,
and the unchanged test that found it.

**Cost.** A crowded seeder does the handshake's first step for each copy of an introduction that it refuses, and not only for the
first.
A hostile introduction point can replay a refused one for about a day, until it is admitted. That can displace one reader, and start
one useless circuit. Before, delivering it late gave that relay a single try.

**Failed attempts.** None.
