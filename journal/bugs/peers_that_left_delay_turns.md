# Peers that had left delayed a new seeder's turn

**How it showed.** In the simulator, a new seeder waited 80 to 111 s for its turn in a download that knew of seven to ten
seeders that had left. A download remembers up to 256 peers.

**Cause.** All peers waited in one line, and each took 8 s of it, whether or not it had ever answered.

**Fix.** Peers whose last invitation went unanswered wait in a second line, with its own interval. The same runs took 16
to 38 s.

**Test.** `test_peers_that_have_left_do_not_delay_a_newcomers_turn` in `tests/swarm/download/test_peer_turns.py`.

**Cost.** Up to one more invitation every 8 s.
