# Peers' turns are three minutes apart while relays refuse circuits

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** The bound of 120 s for reaching an honest seeder does not hold while a user is backing off.

**Cause.** Turns are put off then (`swarm/download/peer_turns.py`).

**Fix.** Open.

**Test.** `test_a_peer_gets_its_turn_within_two_minutes_while_relays_refuse_circuits`, an expected failure.

**Failed attempts.** Turns at a fixed interval, whatever the relays answered, failed the crowd in
`swarm/download/test_overload.py`.
