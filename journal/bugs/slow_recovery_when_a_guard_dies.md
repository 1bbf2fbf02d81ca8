# A download was sometimes slow to recover when its guards died or were choked

**Found by.** The independent review of e2e0ed49.

**How it showed.** `tests/swarm/download/test_trouble.py` missed its limit for a guard's death on 4 or 5 seeds of 120,
where it allows 4. With two choked guards, seed 14 missed, and the test's earlier form required all of the first twenty.

**Cause.** In a network of twelve relays, a failed guard is often the seeder's middle relay too, so up to six of seven
connections die. Replacing them takes about 2.7 s, of which up to 0.3 s was spent waiting for the next review. Meanwhile
the survivor needed three round trips to raise its rate, because the seeder's full uplink had never let it measure more
than a sixth of the total. In seed 14, the seeder rebuilt its broken introduction circuits along the same choked lanes.
It then answered introductions along them too, because a lane that has lost its circuits looks like the emptiest one.

**Fix.** A connection that falls silent is reviewed at once, and the invitations that went over it are repeated through
the introduction points. A seeder with a full uplink offers a failing connection's rate to the same downloader's other
connections, which take it unless their paths show a queue. A lane whose introduction circuit breaks is suspect until it
passes a test, so the circuit is rebuilt along another lane, and it moves to a free lane 30 s later. A seeder does not
answer along a lane where a build has stalled, if it has another. A seed in a few hundred can still miss a limit.

At 63897cdc, none of the first twenty seeds missed any limit, which is what the earlier form required. Of all 120, seeds 35 and 111
missed after a guard's death, seed 34 after a seeder's pause, and none in the other two scenes.

**Test.** `tests/swarm/download/test_connection_pool.py`, `tests/swarm/upload/test_failover.py`,
`tests/rendezvous/service/test_lane_tester.py` and `tests/swarm/download/test_trouble.py`.

**Cost.** A surviving connection may exceed its path's rate for one round trip. A broken introduction circuit costs two
more circuits, and shares a lane with another for 30 s. An introduction point that breaks it sees a second middle relay,
as any downloader can.

**Failed attempts.** Four spare circuits in place of two made 6 seeds of 240 miss, where 1 had. Suspecting connections
after a shorter silence changed nothing. Avoiding stalled lanes did not cure seed 14 by itself.

A later idea was to keep two connections that share no relay of the reader's choice. At 8cb468c8, every one of the 120 scenes already had such a pair when its guard died, so the
rule would never have acted. None of those 120 missed its limit there.

Seeds 33, 42, 44 and 75 still missed after a seeder's pause. In the three that we traced, it had returned just as an invitation timed out, and the reader then left it alone for two
seconds. A download without connections now counts that pause from the sending of the invitation, if the seeder has served it. That costs up to a fifth more invitations to a seeder
that has gone. With it, no seed of 120 missed after a pause or a cut, and seed 79 alone with two choked guards. That one keeps `test_every_download_is_soon_back_at_speed` an expected
failure, and was not traced.
