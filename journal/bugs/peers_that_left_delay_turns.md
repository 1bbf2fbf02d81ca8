# Peers that had left delayed a new seeder's turn

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, a new seeder waited 80 to 111 s for its turn in a download that knew of seven to ten
seeders that had left. A download remembers up to 256 peers.

**Cause.** All peers waited in one line, and each took 8 s of it, whether or not it had ever answered.

**Fix.** Peers whose last invitation went unanswered wait in a second line, with its own interval. The same runs took 16
to 38 s.

**Test.** `test_peers_that_have_left_do_not_delay_a_newcomers_turn` in `tests/swarm/download/test_peer_turns.py`.

**Cost.** Up to one more invitation every 8 s.

## Newcomers that still waited

**How it showed.** Three scenes beside slow seeders broke the bound of 120 s. A newcomer whose first invitation was lost
joined the line of 24 peers that had left, and waited 209 to 238 s. A large archive that had rebooted 20 times waited 166 to
181 s behind its own old keys. While relays refused half of the circuits, six hostile keys that kept announcing themselves
held a newcomer up for 59 to 149 s.

**Cause.** Both lines serve the longest wait first, so every dead or hostile key in them costs a newcomer 8 s.

**Fix.** A third line takes the peer that was found last, among those that have never been reached and have failed fewer
than three times. They keep their places in the other lines too. The scenes then took 22 to 54 s, 11 s, and 7 to 43 s.

**Test.** `test_a_newcomer_whose_first_invitation_is_lost_does_not_wait_behind_peers_that_left` and
`test_a_seeder_that_has_rebooted_many_times_does_not_wait_behind_its_old_keys` in `tests/swarm/download/test_peer_turns.py`, and the two there about peers that keep
announcing themselves.

**Cost.** Up to one more invitation every 8 s, and at most three unanswered ones for each peer.

**Failed attempts.** A third line that served the longest wait first filled up with dead keys too. The first scene still
took 59 to 125 s, and the second was not helped.

**Later.** Keys that are found after the newcomer precede it in the third line. With seven such dead keys added to the
first scene, three seeds took 128, 152 and 24 s. That scene's test has this case as a strict expected failure. Serving
the fewest failures first gave 109, 117 and 21 s. That leaves hardly any margin, and would put a restarted seeder's old keys
ahead of a second invitation, so it was not kept.

[One queue](../one-queue-of-peers.md) then replaced the three lines, and that case now passes.
