"""A guard learns which collection of a public catalogue its user once seeded, or looked up.

The guard keeps the CREATEs that it passed to middles, and sends them again once the user has gone and the
relays have forgotten them. It then asks for the tallies of every collection. Without the fix, a replayed
ANNOUNCE shows as a seeder where there should be none, and replayed LOOK_UPs show as demand.

A relay forgets a CREATE after some 50,000 others, or a restart. Here its memory is emptied instead.

    python -m tests.attackers.side_channels.replayed_create SEEDS RELAYS [--without-fix]
"""

import sys
from collections import Counter
from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

from lab.rigs.rendezvous import Downloader, Seeder, uri_for
from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.host import no_op_callback
from lanternfish.link import CellKind
from lanternfish.onion.outbound import OutboundCircuit
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.replays import ReplayCache
from lanternfish.rendezvous.client import lookup, tally_query
from lanternfish.rendezvous.service import placement
from lanternfish.rendezvous.topic import topic_day_number
from tests.attackers.side_channels.rig import Net, Result, Setting, running

COLLECTIONS = 200
REPLAYS_OF_LOOKUPS = 40  # enough to show through the noise on tallies
COPIES_AFTER = 1.0, 1.4, 1.8


def attack(setting: Setting, seeding: bool) -> Result:
    """Ranks the victim's collection among all those of the catalogue."""
    recorded, extend = [], ForwardingHop.extend

    def record(transit, link, handshake, now):
        if transit._proposed.depth == 2:
            recorded.append((transit._table, link.address, transit._proposed.inner))
        extend(transit, link, handshake, now)

    with running(setting) as net, ExitStack() as patches:
        for module in () if setting.fixed else (placement, lookup):
            patches.enter_context(patch.object(module, "ring_request_ending", lambda day: b""))
        sim, uris = net.sim, [uri_for(number) for number in range(COLLECTIONS)]
        secret = sim.random.choice(uris)
        victim = Seeder(net) if seeding else Downloader(net, secret)
        then = victim.host.unix_time(sim.now)
        with patch.object(ForwardingHop, "extend", record):
            task = victim.offer(secret) if seeding else victim.search().finder
            sim.run(20)
            task.close(sim.now)
        guard = Counter(table for table, _, _ in recorded).most_common(1)[0][0]
        kept = [(net.at[middle], create) for table, middle, create in recorded if table is guard]
        sim.run(
            2 * PRODUCTION_TIMINGS.demand
        )  # until the victim's own announcements and lookups no longer show
        for _ in range(1 if seeding else REPLAYS_OF_LOOKUPS):
            _replay(net, guard, kept)
        if not seeding:
            sim.run(
                PRODUCTION_TIMINGS.demand - victim.host.unix_time(sim.now) % PRODUCTION_TIMINGS.demand + 1
            )
        tallies = _ask(net, uris, then)
        sim.random.shuffle(uris)
        uris.sort(key=lambda uri: -sum(each.seeders if seeding else each.downloads for each in tallies[uri]))
        return Result([uris.index(secret) + 1], COLLECTIONS)


def _replay(net: Net, guard, creates) -> None:
    sim = net.sim
    for machine in net.machines.values():
        machine.node.circuit_table._replays = ReplayCache()
    for middle, create in creates:
        link = guard.links.connect(middle.address, middle.key, sim.now)
        circuit_id = OutboundCircuit(no_op_callback, no_op_callback).attach_to_link(link, sim.random)
        for delay in COPIES_AFTER:
            guard.host.timer(partial(link.send, CellKind.CREATE, circuit_id, create), sim.now + delay)
    sim.run(4)


def _ask(net: Net, uris, then: float) -> dict:
    """The tallies of each collection's topic of that earlier time."""
    asker, found = Downloader(net), []
    with (
        patch.object(tally_query, "topic_day_number", lambda uri, _: topic_day_number(uri, then)),
        patch.object(tally_query, "TALLY_CIRCUITS_PER_S", 20),
    ):
        tally_query.SwarmSizeQuery(
            asker.host,
            asker.circuits,
            asker.node.directory_client,
            uris,
            net.sim.now,
            lambda tallies, now: found.append(tallies),
        )
        net.sim.run_until(lambda: found, timeout=300, step=1)
    return found[0]


if __name__ == "__main__":
    seeds, relays = map(int, sys.argv[1:3])
    for seeding in True, False:
        settings = (Setting(n, relays, 0, fixed="--without-fix" not in sys.argv) for n in range(1, seeds + 1))
        ranks = sorted(attack(setting, seeding).ranks[0] for setting in settings)
        print(
            "a seeder's" if seeding else "a reader's",
            f"collection ranks {ranks} of {COLLECTIONS}",
            flush=True,
        )
