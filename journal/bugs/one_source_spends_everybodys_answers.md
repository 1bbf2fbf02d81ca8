# One source used up a relay's answers to everybody else

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** While one address flooded a relay, its neighbours got no RESET after a restart, its users got no BUSY
when it refused them, and nobody's retransmitted CREATE was answered. Each of them waited for a timeout instead.

**Cause.** These three rate limits went to whoever asked first.

**Fix.** Each now refuses its heaviest source first. All relays count as one source, because a limit for each would show
a stranger which guard a seeder's circuits come through. Among the circuits that come through relays, those that have
had the most answers to retransmissions are refused first, and a circuit whose answer is forgotten spends nothing. That
holds through any number of relays, and depends on no relay's identity. A flood can compete only with new circuits,
which have their own limits.

Two parts are open. A flood that opens new circuits as fast as they are admitted, 30 a second at the slowest relays,
leaves an honest circuit its free retransmissions and one more. The next was answered 0 times of 20, as it was before the
ranking. Five new circuits a second leave it 20 of 20. Only the relay that carries them sets such circuits apart.

The BUSY answers to relays go to whoever asks first, so during a flood through one relay, a circuit
that is refused anyway may learn so from a timeout. A refused circuit has no state by which to rank it.

**Test.** `test_one_source_cannot_use_up_the_resets_that_announce_a_restart` in `tests/link/test_sources.py`, and
`tests/relay/test_shared_answers.py`, where each open part is a strict expected failure.

**Cost.** One source alone gets three quarters of the BUSY answers, and half the burst of answers to retransmissions. A
circuit that has often been retransmitted gets less of the burst.

**Failed attempts.** Limits on a dominant relay were built: a quarter of the answers to retransmissions, and three
quarters of the BUSY answers. Both leaked. After ten retransmissions of somebody else's, a stranger got 20 answers
through the relay that had carried them, and 30 through another. After one refusal, it got 5 BUSY answers against 6. By
calculation, that tests two to four candidates for a guard each second.
`test_the_answers_to_a_strangers_repeats_do_not_show_which_relay_carried_somebody_elses` now guards against the first.
