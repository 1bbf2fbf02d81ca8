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

**Failed attempts.** None was built. The measured share is far above the bound, because a user has three guards on a
side, and prefers fast relays. One guard would divide it by about nine, but a single relay's failure would then stop
every circuit.
