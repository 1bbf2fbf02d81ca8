# While relays refused circuits, a download took minutes to try a new seeder

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, slow seeders held a download whose guards refused 50% or 70% of its circuits. A fast
seeder then arrived. In 12 runs of 18 it delivered nothing within 120 s, and in five nothing within 400 s.

**Cause.** Any refusal that made the user back off, however briefly, put all turns three minutes apart for the next two
minutes. A turn whose introduction was refused then cost the peer its place.

**Fix.** Refusals put off only the turns of peers that have already been reached. Once they have lasted 30 s, a newly
announced peer gets its turn at the usual interval, until it answers or has failed six times. An unanswered turn is
repeated after 16 s at first. The same 18 runs took 10 to 74 s.

Turns for new peers at first restarted the three minutes, so one peer that kept announcing itself shut out all the peers
that had been reached before. Only a turn that is open to every peer now restarts them.

**Test.** `test_a_fast_seeder_is_soon_tried_while_relays_refuse_circuits` and the four tests before it, in
`tests/swarm/download/test_peer_turns.py`.

**Cost.** On an overloaded network, a download opens one connection to each peer that it learns of, at most one every
8 s. The crowd in `tests/swarm/download/test_overload.py` costs the relays 11.4 to 12.0 times its content, where 16 is allowed.
