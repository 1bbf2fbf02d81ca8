"""A peer who has the link, and also runs one relay. How long does it take to find a hidden seeder's guard?

The attacker names its own relay as the rendezvous point, and so sees the seeder's middles. It sees a guard
only once its relay is itself one of those middles. That part is a matter of months, and is measured with the
production choice of paths on a changing list. The rest is a matter of seconds, and runs in the simulator.

    python -m tests.attackers.hostile_peer
"""

import math
import statistics
from random import Random
from types import SimpleNamespace

from lab import MBIT
from lab.rigs.lanes import lasting_middles
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import Downloader, Seeder
from lab.simulator import Machine
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import HOUR, REAL
from lanternfish.host import Host
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.rendezvous.client import RendezvousCircuit

CHURN = 0.05  # of relays, each hour
SEEDERS = 300


class Stalker(Downloader):
    """A downloader whose every rendezvous point is at one relay, which need not exist."""

    def __init__(self, world: World, rendezvous_point: Relay) -> None:
        super().__init__(world)
        honestly = self.circuits.paths.choose

        def choose(now, *, last=None, last_side=None, busy):
            return honestly(now, last=last, busy=busy) if last else (self.rendezvous_point,)

        self.rendezvous_point = rendezvous_point
        self.circuits.paths.choose = choose

    def invite_blindly(self, descriptor: SeederDescriptor) -> None:
        """Without waiting for the rendezvous point to answer."""
        self.sim.run_until(lambda: self.node.directory_client.current)
        ignore = lambda *_: None  # noqa: E731
        rendezvous = RendezvousCircuit(
            self.host, self.circuits, self.sim.now, seed_side=False, on_ready=ignore, on_failed=ignore
        )
        rendezvous.invite(descriptor, self.uri, b"", self.sim.now, on_open=ignore)

    def pester(self, descriptor: SeederDescriptor, times: int, gap: float = 0.2) -> None:
        """Opens connections, and breaks each as soon as it is there."""
        self.sim.run_until(lambda: self.node.directory_client.current)
        for _ in range(times):
            self.meet(descriptor)
            self.sim.run(gap)
            self.hang_up()
        self.sim.run(3)

    def hang_up(self) -> None:
        while self.connections:
            self.connections.pop().circuit.close(self.sim.now)


def listing(world: World, machine: Machine) -> Relay:
    return next(
        r for r in world.relays[0].node.directory_client.current.relays if r.address == machine.address
    )


def seconds_once_a_middle(seed: int) -> float:
    """Until the attacker's relay, as the rendezvous point, gets a circuit from itself, and so knows the hop
    before.
    """
    auditor = Auditor()
    with auditor.reading_everything():
        world = World(seed, ROUGH_WITHOUT_JITTER, relays=20)
        seeder = Seeder(world)
        auditor.follow(seeder.machine)
        offer = seeder.offer()
        world.sim.run_until(lambda: seeder.findable)
        paths = seeder.circuits.paths
        middle = world.sim.random.choice(lasting_middles(paths, world.sim.now))
        for relay in world.relays:
            auditor.recruit(relay)
        stalker = Stalker(world, middle)
        world.sim.run_until(lambda: stalker.node.directory_client.current)
        started = world.sim.now
        while not any(len(t.relays) == 3 and t.relays[1] is t.relays[2] for t in auditor.trails()):
            if world.sim.now > started + 60:
                return math.inf
            stalker.meet(offer.descriptor)
            world.sim.run(0.2)
            stalker.hang_up()
        return world.sim.now - started


def days_to_become_a_middle(attacker_mbit: float, churn: float, days: int, seed: int = 1) -> list[float]:
    """For each of many seeders among 3,000 relays. The attacker's relay never leaves."""
    random = Random(seed)

    def relay(mbit: float | None = None) -> Relay:
        mbit = mbit or min(150, 5 * random.paretovariate(0.9))
        address = (f"{random.randrange(1, 224)}.{random.randrange(256)}.0.1", 7000)
        return Relay(random.randbytes(32), address, random.choice(list(Side)), int(mbit * MBIT))

    attacker, honest = relay(attacker_mbit), [relay() for _ in range(2999)]
    directory_client = SimpleNamespace(
        current=None, periods=REAL, on_answer=[], network=SimpleNamespace(testing=False)
    )
    seeders = [PathSelector(Host(Random(n), 1.8e9), directory_client, Side.SEED) for n in range(SEEDERS)]
    found, step = [], 6
    for hour in range(0, 24 * days, step):
        honest = [relay() if random.random() > (1 - churn) ** step else each for each in honest]
        directory_client.current = RelayList(hour, [attacker, *honest])
        for paths in list(seeders):
            if attacker in lasting_middles(paths, hour * HOUR):
                seeders.remove(paths)
                found.append(hour / 24)
    return found + [math.inf] * len(seeders)


if __name__ == "__main__":
    times = sorted(seconds_once_a_middle(seed) for seed in range(10))
    print(f"once a middle: median {statistics.median(times):.1f} s, longest {times[-1]:.1f} s", flush=True)
    for mbit, churn in (150, CHURN), (20, CHURN), (150, CHURN / 10):
        days = days_to_become_a_middle(mbit, churn, 120)
        shares = {limit: f"{sum(day <= limit for day in days) / SEEDERS:.0%}" for limit in (0, 1, 7, 30, 120)}
        print(f"{mbit} Mbit/s, churn {churn:.1%}: median {statistics.median(days)} days; by day {shares}")
