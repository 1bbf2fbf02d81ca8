"""What a hostile seeder learns of a downloader within minutes, in the simulator.

python -m tests.attackers.side_channels.downloaders {draws,same_reader,round_trips} --seeds 10

The last two succeed only against the alternatives in journal/downloader-paths.md.
"""

from collections import Counter, defaultdict
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

from lab import MBIT
from lab.options import new_parser
from lab.rigs.lanes import lasting_middles
from lab.rigs.rendezvous import Downloader, Seeder, uri_for
from lab.weather import ROUGH
from lab.world import Original, World
from lanternfish.directory import Side
from lanternfish.directory.periods import HOUR
from lanternfish.host import no_op_callback
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.rendezvous.service import SeederListener
from tests.attackers.side_channels.rig import Setting, Spy, running
from tests.attackers.side_channels.round_trips import agreement, distance

RELAYS = 3000
WATCHED_FOR = 180  # seconds of a download
INVITATIONS, GAP = 6, 0.5  # as many as a download sends at its start
CONNECTIONS = 300  # half an hour of a download


def draws(seed: int) -> str:
    """The circuits that a download builds for its one seeder, if that serves and if it never answers."""

    def an_hour(answers: bool) -> str:
        world, built = World(seed, ROUGH, relays=20), Counter[int]()
        original = Original.make("film", [100_000_000])
        world.seeder(original, up=4 * MBIT)
        world.settle()
        build = CircuitManager.build

        def counted(self, path, request, *arguments, **options):
            built[request[0]] += self.paths.side is Side.DOWNLOAD
            return build(self, path, request, *arguments, **options)

        with (
            patch.object(CircuitManager, "build", counted),
            nullcontext() if answers else patch.object(SeederListener, "_answer", no_op_callback),
        ):
            world.downloader(original)
            world.sim.run(WATCHED_FOR)
        waits, introductions = (
            built[kind] * HOUR / WATCHED_FOR for kind in (ServiceRequest.WAIT, ServiceRequest.INTRODUCE)
        )
        return f"{waits:.0f} rendezvous circuits and {introductions:.0f} introductions an hour"

    return f"served: {an_hour(True)}; unanswered: {an_hour(False)}"


def same_reader(seed: int) -> str:
    """A seeder's one slow relay is its introduction point, and compares the middles of two downloads."""
    with running(Setting(seed, RELAYS, 0)) as net:
        reader, other, seeder = Downloader(net), Downloader(net), Seeder(net, public=True)
        spy, seen = Spy(net, reader, Side.DOWNLOAD), []
        seeder.circuits.paths.pick_relay = lambda *_, **__: spy.relay
        for number, victim in enumerate([reader, reader, other]):
            victim.uri = uri = uri_for(number)
            offer = seeder.offer(uri)
            net.sim.run_until(lambda uri=uri: uri in seeder.findable, step=0.5)
            spy.round_trips.clear()
            for _ in range(INVITATIONS):
                victim.meet(offer.descriptor)
                net.sim.run(GAP)
            net.sim.run(5)
            seen.append(set(spy.round_trips))
            while victim.connections:
                victim.connections.pop().circuit.close(net.sim.now)
        return f"middles in common: one reader {len(seen[0] & seen[1])}, two readers {len(seen[0] & seen[2])}"


def round_trips(seed: int) -> str:
    """A seeder is told each rendezvous point, and is given the downloader's round trip to it.

    It is also given any lasting middles, which `same_reader` shows that it can see.
    """
    setting = Setting(seed, RELAYS, 0)
    with running(setting) as net:
        victim, beyond = Downloader(net), defaultdict(list)

        def ready(rendezvous: RendezvousCircuit, now: float) -> None:
            beyond[rendezvous.circuit.path[-1]].append(rendezvous.circuit.rtt)
            victim.host.timer(rendezvous.close, now + 30)

        for _ in range(CONNECTIONS):
            RendezvousCircuit(
                victim.host,
                victim.circuits,
                net.sim.now,
                seed_side=False,
                on_ready=ready,
                on_failed=no_op_callback,
                collection=victim.uri,
            )
            net.sim.run(6)
        rtt = partial(distance, net, setting)
        if middles := lasting_middles(victim.circuits.paths, net.sim.now):
            # It cannot tell which middle a connection crosses, so it tries each. The wrong ones scatter.
            beyond = {
                middle: [time - rtt(middle, point) for point, times in beyond.items() for time in times]
                for middle in middles
            }
        result = net.rank(victim, Side.DOWNLOAD, partial(agreement, beyond, rtt))
        return f"{result.hits} named; the true guards rank {result.ranks} of {result.candidates}"


def main() -> None:
    attacks = {attack.__name__: attack for attack in (draws, same_reader, round_trips)}
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("attack", choices=attacks)
    parser.add_argument("--seeds", type=int, default=10)
    options = parser.parse_args()
    for seed in range(1, options.seeds + 1):
        print(f"seed {seed}: {attacks[options.attack](seed)}", flush=True)


if __name__ == "__main__":
    main()
