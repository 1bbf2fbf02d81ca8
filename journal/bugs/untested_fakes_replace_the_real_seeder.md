# Fakes that had sent nothing replaced the only seeder that was sending

**Found by.** The project's own tests and measurements.

**How it showed.** In `tests/attackers/test_rendezvous_floods.py`, a newcomer under a siege by fakes that answer needed
60.1 s on seed 7, where the limit is 60.

**Cause.** A stalled download tries dozens of peers at once, and their connections count as active with guessed rates. The
real seeder's connection lost a few of its first cells and became suspect. It was closed at once, because enough active
connections seemed to have replaced it, and it was invited again only 12 s later.

**Fix.** While a download is searching, the connection that has delivered most is never closed as surplus.

**Test.** `tests/swarm/download/test_connection_pool.py`. The siege now takes 41 s on that seed.

**Cost.** A searching download may keep one more connection.
