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

Single BUSY answers to relays go to whoever asks first. The refusals that they leave out are listed in one message for each neighbouring relay, four times a second
(`relay/refusals.py`), so in the test a circuit hears BUSY ten times of ten during a flood. A limit on those lists that depended on traffic would show which
relays already have one waiting, and so whether a seeder's refused circuit came through a candidate. Each is therefore sent with a fixed chance: the number of single
answers, divided by the number of listed relays. That is certain among 8 relays at 5 Mbit/s, and among about 125 at 100 Mbit/s. In a larger network, which is the other open
part, a refused circuit may still learn so from a timeout.

**Test.** `test_one_source_cannot_use_up_the_resets_that_announce_a_restart` in `tests/link/test_sources.py`, and
`tests/relay/test_shared_answers.py`, where each open part is a strict expected failure.

**Cost.** One source alone gets three quarters of the BUSY answers, and half the burst of answers to retransmissions. A
circuit that has often been retransmitted gets less of the burst. During a flood, lists of refusals can take another 5% of the uplink.
Earlier releases drop them.

**Failed attempts.** Limits on a dominant relay were built: a quarter of the answers to retransmissions, and three
quarters of the BUSY answers. Both leaked. After ten retransmissions of somebody else's, a stranger got 20 answers
through the relay that had carried them, and 30 through another. After one refusal, it got 5 BUSY answers against 6. By
calculation, that tests two to four candidates for a guard each second.
`test_the_answers_to_a_strangers_repeats_do_not_show_which_relay_carried_somebody_elses` now guards against the first.

Granting each circuit some retransmissions when it is admitted was modelled in the scene of the expected failure, a flood through one relay at 5 Mbit/s, whose uplink has 496 cells a second.

| granted | honest second retransmissions answered, of 20 | fifth | answers a second to the flood |
|---|---|---|---|
| none, which is the rule | 0 | 0 | 66 |
| 2 | 20 | 0 | 126 |
| 4 | 20 | 20 | 185 |
| 16, as many as an originator makes | 20 | 20 | 550 |

The flood takes every grant, ahead of all transfers. Paying for the grants by admitting fewer circuits would refuse everybody sooner, so it was not kept.
