# One relay can know the addresses of two people who both seed

**Found by.** The independent review of e2e0ed49.

**How it showed.** The fifth promise was first worded as "no single relay sees both the downloader's address and the
seeder's". Among 3,000 relays, some relay knows both addresses for 1.9% of pairs in which the seeder is hidden and the
downloader also seeds, for 3.6% if both do both, and for 4.1% if the seeder is public (`python -m
tests.attackers.side_channels.both_addresses`, 10,000 pairs). That relay is not next to both ends of their transfer.

**Cause.** Every user shows its address to at least one relay. If 40,000 users all seed and download, any two may be the
ends of a transfer. The number of pairs that share a relay is least when users are spread evenly, because moving a user
from a fuller relay to an emptier one removes more pairs than it adds. Then 1,000 relays have 14 users and 2,000 have
13, which makes 1,000 × 91 + 2,000 × 78 = 247,000 pairs, or 0.03% of all. So some pairs must share a relay as soon as
more users do both than there are relays. People who only seed or only download escape the argument, because the sides
keep them apart.

The argument shows that such pairs exist, and not that they must exchange data. To refuse them, however, the two would
have to find out whether they share a guard. However privately they compared, the answer would be one bit about a set
that a hostile peer can choose freely, so about ten connections would single out one guard among 700 candidates. It
would also deny a reader any collection whose only seeder shares a guard with it.

**Fix.** Open, and impossible for every pair. What can be met is promised in [the threat
model](../../docs/threat-model.md#any-one-relay): no relay is next to both ends of a transfer, and none sees both an
address that only seeds and one that only downloads.

**Test.** `test_no_relay_knows_the_addresses_of_two_people_who_both_seed_and_download` in
`tests/attackers/test_one_relay.py` is a strict expected failure.

**Cost.** None.

**Failed attempts.** One seeding guard for readers who seed was built as an experiment. These are shares of 4,000 pairs
(`python -m tests.attackers.side_channels.both_addresses 4000 3000 1`):

| the seeder | three guards | one |
|---|---|---|
| hidden, only seeds | 1.7% | 0.7% |
| hidden, also downloads | 3.4% | 2.3% |
| public | 3.9% | 1.5% |

It costs little (`python -m lab.experiments.one_seeding_guard lab/budget/full.json --scale 1 --seeds 1 2 3`): median times rose by 2%, 9% and 2%, and relayed bytes by 5%, 8% and 1%.

It was not kept, because it marks the people who have most to hide. A peer with one relay [sees a seeder's lanes in seconds](../../docs/threat-model.md#finding-a-guard-through-side-channels), and
the one with three would be the original, among any number of readers. A reader could go back to three once it has the whole collection, and so bear no mark. But the same relays then learn its
address, only later. Giving originals one guard too would put an archive's whole upload through one lane. We reasoned about those, and did not run them.
