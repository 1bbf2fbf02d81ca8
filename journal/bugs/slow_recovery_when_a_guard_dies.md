# A download was sometimes slow to recover from a guard's death

**How it showed.** `tests/swarm/download/test_trouble.py` missed its limit on 4 seeds of 120, which is all that it
allows, and one of them was among the first twenty.

**Cause.** In a network of twelve relays, the dead guard is often the seeder's middle relay too, so up to six of seven
connections die. Replacing them takes about 2.7 s, of which up to 0.3 s was spent waiting for the next review. In other
misses, the seeder's uplink estimate overshoots and is then halved.

**Fix.** A connection that falls silent is reviewed at once, and the invitations that went over it are repeated through
the introduction points. The uplink estimate is unchanged, so a seed in about a hundred can still miss a limit.

**Test.** `tests/swarm/download/test_connection_pool.py` and `tests/swarm/download/test_trouble.py`.

**Cost.** None was measured.

**Failed attempts.** Four spare circuits in place of two made 6 seeds of 240 miss, where 1 had. Suspecting connections
after a shorter silence changed nothing.
