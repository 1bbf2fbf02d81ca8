# One source used up a relay's answers to everybody else

**How it showed.** While one address flooded a relay, its neighbours got no RESET after a restart, its users got no BUSY
when it refused them, and nobody's retransmitted CREATE was answered. Each of them waited for a timeout instead.

**Cause.** These three rate limits went to whoever asked first.

**Fix.** Each now refuses its heaviest source first. One part is still open: for CREATE cells, all relays count as one
source, so a flood through one of them takes the answers of the others. A limit for each relay would show a stranger
which guard a seeder's circuits come through, as [`stray_answers`](../../docs/threat-model.md) did.

**Test.** `test_one_source_cannot_use_up_the_resets_that_announce_a_restart` in `tests/link/test_sources.py`, and
`tests/relay/test_shared_answers.py`, whose case of two relays is a strict expected failure.

**Cost.** One source alone gets three quarters of the BUSY answers, and half the burst of answers to retransmissions.

**Failed attempts.** None.
