# An honest peer that lacked one piece waited minutes for a trial

**Found by.** The author of [the queue of peers](../one-queue-of-peers.md).

**How it showed.** It waited 106 s among 18 peers, and 522 s among 40, while hostile ones held the download.

**Cause.** A partial peer's patience grows with the square of the swarm's size, even if it has never been tried.

**Fix.** While no piece is being verified, an untried peer's patience stops at 48 s, in a swarm of any size, unless more than 64 peers are untried.

What stays open is not about parts. Behind 40 hostile keys that are untried too, the honest peer was reached after 250 s, whether it had a part or the whole,
because trials come about every six seconds, in the order of arrival. The bound of 120 s has only ever been for eight keys.

**Test.** `test_a_newcomer_with_a_part_is_soon_tried_in_a_large_swarm_that_delivers_nothing`, and
`test_a_peer_with_part_of_the_collection_is_soon_tried_among_hostile_keys`, whose case of 40 keys is an expected failure.

**Cost.** A slow download tries each partial peer sooner. Larger overloads than the cost budget's were not measured.

**Failed attempts.** Without any limit, a download among 250 untried peers on refusing relays made 500 trials in 12,000 s, where 400 are allowed. A limit on all known
peers, in place of the untried ones, left a newcomer among 100 waiting. Reaching the 41st key in 120 s takes a trial every three seconds from every slow download, which
under overload is all of them.
