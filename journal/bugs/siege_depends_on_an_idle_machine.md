# The siege failed its own condition on a busy machine

**Found by.** The independent review of e2e0ed49.

**How it showed.** On a relay that was short of processor time, the siege ended with too few circuits to prove anything.
It also left out introductions and old relay lists, and ran only by hand.

**Cause.** The attackers kept to the real clock, and a relay whose processor is busy rightly refuses circuits.

**Fix.** The real `relay` command now runs in lockstep with the attackers, on their virtual clock, as the relay of
`brimming` does. Its socket is counted as always full, and proofs of work are waived. The siege adds 48 old lists and a
flood of the longest introductions, checks that six more tables filled, and checks that newcomers are served after the
attackers vanish. The limit is still 200 MiB. Announcements now arrive through other relays, and circuits towards the
listed relays at 100 a second instead of 200, so that limits on the rate of users' circuits do not keep the tables
empty.

**Test.** `tests/promises/test_siege.py`, which is one of the slow tests.

**Cost.** Two minutes of processor time in CI. The relay's own event loop and sockets are not part of this siege, so the
earlier one is kept as `tests/promises/siege_on_sockets.py`, with the same rates and conditions. It now asks again for
circuits that a busy relay refused, and still runs only by hand.

**Failed attempts.** The first run with old lists reached 209 MiB, and the relay shed load. Part of that was [a
bug](old_lists_keep_their_own_records.md), and 8 MiB were the test's own modules, which the child process had imported.
