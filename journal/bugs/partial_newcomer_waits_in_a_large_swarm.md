# An honest peer that lacked one piece waited minutes for a trial

**Found by.** The author of [the queue of peers](../one-queue-of-peers.md).

**How it showed.** It waited 106 s among 18 peers, and 522 s among 40, while hostile ones held the download.

**Cause.** A partial peer's patience grows with the square of the swarm's size, even if it has never been tried.

**Fix.** While no piece is being verified, an untried peer's patience stops at 48 s. It stays open for swarms of more than 64 peers,
and a whole scene with 40 hostile keys still misses 120 s.

**Test.** `test_a_newcomer_with_a_part_is_soon_tried_in_a_large_swarm_that_delivers_nothing`, whose case of 100 peers is an expected failure, and
`test_a_peer_with_part_of_the_collection_is_soon_tried_among_hostile_keys`.

**Cost.** A slow download among 16 to 64 peers tries each partial one sooner. The cost budget's figures did not change. Larger overloads were not measured.

**Failed attempts.** Without the limit of 64, a download among 250 peers on refusing relays made 500 trials in 12,000 s, where 400 are allowed.
