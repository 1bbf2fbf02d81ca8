# A stranger that keeps reconnecting takes a crowded seeder's free places

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A seeder whose uplink is crowded replaces one connection every 2 s. In the simulator, a stranger with
one link sent ten invitations a second to such a seeder. No reader of any of its collections was admitted within 130 s, in
six runs. A seeder that had merely reached its limit on connections served them within 5 s.

**Cause.** Each place went to the first invitation after it came free, so everybody's share was in proportion to how often
they asked. Ten invitations a second are too few to make the introduction points demand proofs of work.

**Fix.** Partly open. The busiest collection and all the others now have separate allowances, and readers of the others
finish in 5 to 6 s. A reader of a collection whose link the stranger has still competes by chance: of three runs, one took
177 s and two over 240 s. A stranger with a second link can do the same to the other collections.

Each allowance then became a fifth of the uplink, which is 2.5 replacements a second at 1 Mbit/s, and never less than before. The table is for a seeder that is really
that slow (`python -m lab.experiments.crowded_seeder SCENE 1 FRACTION`, one seed, up to 240 s).

| | one replacement in 2 s | a fifth of the uplink |
|---|---|---|
| six readers of 30 kB, beside the stranger | 94 s, and five unfinished | 71, 76, 135, 177, 198 s, and one unfinished |
| six readers of 300 kB, beside the stranger | all unfinished | all unfinished |
| the last of 120 honest readers of 100 kB | 197 s | 191 s |

A reader now gets its first place sooner, but loses it sooner too, so its share of the uplink is still its share of the invitations. Admitting everybody into an idle line was not
built: by calculation, the keepalives of 512 connections would take half of that uplink, and the stranger would fill the line as it does the places.

**Test.** `test_a_stranger_that_keeps_reconnecting_does_not_take_every_place_on_a_crowded_uplink` in
`tests/swarm/upload/test_full_seeder.py`. Its case of a very slow line is a strict expected failure.

**Cost.** A crowded seeder spends up to a fifth of its uplink on replacing connections, or two fifths if it has several collections.

**Failed attempts.** A waiting line by download token, with places for the first eight in it. If a token kept its position
for 15 s after each invitation, the reader took 21 s against fresh tokens, and 112 to 122 s against a stranger that
repeated 120 tokens. But a download that has slow seeders asks only every 40 s, so it would never have advanced. With
positions kept for 75 s, the stranger kept 700 tokens in the line, and the reader waited over 400 s
in all three runs. Tokens cost nothing.

An auction was therefore tried in the test's scene, with one seed. The crowded seeder held invitations for 2 s, and admitted the one with the best proof of work. A reader
spent 8,192 hashes on each invitation after an unanswered one. The hashing was modelled, at 10,000 a second on each core. The table gives the seconds that the four readers took.

| | seconds, up to 120 |
|---|---|
| No auction | 66, 77, and two unfinished |
| The stranger does no work | 5, 20, 31, 33 |
| The stranger uses one core | 20, 54, 78, and one unfinished |
| The stranger uses ten cores | all unfinished |
| The stranger does no work, and the readers are of an earlier release | 5, and three unfinished |

Places are so rare that one desktop computer restores the attack. Readers also cannot tell a crowded seeder from one that has left, so they would hash for every dead peer,
and those of earlier releases would lose to any bidder. It was not kept. Without identities, a seeder cannot tell the stranger from a crowd of new readers, so any rule
can only share the places in proportion to something that the stranger spends.
