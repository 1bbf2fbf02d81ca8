"""A peer with two links and one relay tells whether the collections have one seeder, by their middles.

Nothing in the protocol stops this. Collections that must not be linked need a home each.

    python -m tests.attackers.side_channels.same_seeder SEEDS
"""

import sys

from lab.rigs.rendezvous import Seeder, uri_for
from lanternfish.directory import Side
from tests.attackers.hostile_peer import Stalker
from tests.attackers.side_channels.rig import Setting, Spy, running

MEETINGS, GAP, WAIT = 20, 0.15, 4  # seven seconds for each collection


def middles_in_common(seed: int, one_home: bool, relays: int = 3000) -> int:
    with running(Setting(seed, relays, 0)) as net:
        first = Seeder(net)
        seeders = {uri_for("one"): first, uri_for("other"): first if one_home else Seeder(net)}
        offers = {uri: seeder.offer(uri) for uri, seeder in seeders.items()}
        net.sim.run_until(lambda: all(uri in seeder.findable for uri, seeder in seeders.items()), step=0.5)
        spy, seen = Spy(net, first, Side.SEED), []
        for uri, offer in offers.items():
            stalker = Stalker(net, spy.relay)
            stalker.uri = uri
            spy.round_trips.clear()
            for number in range(MEETINGS):
                meet = lambda _, stalker=stalker, offer=offer: stalker.meet(offer.descriptor)  # noqa: E731
                stalker.host.timer(meet, net.sim.now + number * GAP)
            net.sim.run(MEETINGS * GAP + WAIT)
            stalker.hang_up()
            seen.append(set(spy.round_trips))
        return len(seen[0] & seen[1])


if __name__ == "__main__":
    for one_home in True, False:
        common = [middles_in_common(seed, one_home) for seed in range(1, int(sys.argv[1]) + 1)]
        print("one home:" if one_home else "two homes:", "middles in common", sorted(common))
