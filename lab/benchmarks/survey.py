"""What a mirror's survey of 10,000 collections costs the relays.

    python -m lab.benchmarks.survey

A circuit's bytes are measured on a small network with 3% loss, less what its relays send at rest. The number
of circuits is counted on a ring of 3,000 places.
"""

import math
from bisect import bisect
from collections import Counter
from random import Random

from lab.options import new_parser
from lab.rigs.rendezvous import Downloader, uri_for
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.rendezvous.client import SwarmSizeQuery
from lanternfish.rendezvous.client.tally_query import TALLY_CIRCUITS_PER_S
from lanternfish.rendezvous.messages import MAX_TALLIES_PER_REQUEST
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS

COLLECTIONS, RELAYS = 10_000, 3000


def bytes_per_circuit(seed: int, circuits: int = 400) -> float:
    world, done = World(seed, ROUGH_WITHOUT_JITTER, relays=12), []
    user, sim = Downloader(world), world.sim
    sim.run(60)

    def sent() -> int:
        return sum(relay.node.links.uplink.sent_bytes for relay in world.relays)

    uris = map(uri_for, range(circuits * MAX_TALLIES_PER_REQUEST // DESCRIPTOR_REPLICAS))
    began, before = sim.now, sent()
    SwarmSizeQuery(
        user.host, user.circuits, user.node.directory_client, uris, sim.now, lambda *_: done.append(1)
    )
    sim.run_until(lambda: done, circuits)
    busy, before = sent() - before, sent()
    sim.run(sim.now - began)
    return (busy - (sent() - before)) / circuits


def circuits_at_the_target(random: Random) -> int:
    ring = sorted(random.random() for _ in range(RELAYS))
    firsts = [bisect(ring, random.random()) for _ in range(COLLECTIONS)]
    topics = Counter((first + step) % RELAYS for first in firsts for step in range(DESCRIPTOR_REPLICAS))
    return sum(math.ceil(count / MAX_TALLIES_PER_REQUEST) for count in topics.values())


def main() -> None:
    seed = new_parser(__doc__).parse_args().seed
    each, circuits = bytes_per_circuit(seed), circuits_at_the_target(Random(seed))
    print(f"{circuits} circuits of {each / 1e3:.1f} kB, in {circuits / TALLY_CIRCUITS_PER_S:.0f} s")
    print(
        f"{circuits * each / 1e6:.0f} MB, or "
        f"{8 * circuits * each / PRODUCTION_TIMINGS.demand / 1e3:.0f} kbit/s in all"
    )


if __name__ == "__main__":
    main()
