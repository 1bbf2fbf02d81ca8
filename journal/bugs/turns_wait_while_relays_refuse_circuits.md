# Peers' turns were three minutes apart while relays refused circuits

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** The bound of 120 s for reaching an honest seeder did not hold while a user was backing off.

**Cause.** Turns were put off then (`swarm/download/peer_turns.py`).

**Fix.** Refusals now put off [only the turns of peers that have already been reached](refusals_put_off_a_new_seeders_turn.md).

**Test.** `test_a_peer_gets_its_turn_within_two_minutes_while_relays_refuse_circuits`.

**Cost.** That file gives it.

**Failed attempts.** Turns at a fixed interval, whatever the relays answered, failed the crowd in
`swarm/download/test_overload.py`.
