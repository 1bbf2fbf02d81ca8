"""A peer who has the link, and also runs one relay. How long does it take to find a hidden seeder's guard?

The attacker names its own relay as the rendezvous point, and so sees the seeder's middles. It sees a guard
only once its relay is itself one of those middles. That part is a matter of months, and `becoming_a_guard.py`
measures it. The rest is a matter of seconds, and runs in the simulator.

    python -m tests.attackers.hostile_peer
"""

import math
import statistics

from lab.rigs.lanes import lasting_middles
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import Downloader, Seeder
from lab.simulator import Machine
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory import Relay
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.rendezvous.client import RendezvousCircuit


class Stalker(Downloader):
    """A downloader whose every rendezvous point is at one relay, which need not exist."""

    def __init__(self, world: World, rendezvous_point: Relay) -> None:
        super().__init__(world)
        honestly = self.circuits.paths.choose_path

        def choose(now, *, last=None, last_side=None, busy):
            return honestly(now, last=last, busy=busy) if last else (self.rendezvous_point,)

        self.rendezvous_point = rendezvous_point
        self.circuits.paths.choose_path = choose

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


if __name__ == "__main__":
    times = sorted(seconds_once_a_middle(seed) for seed in range(10))
    print(f"once a middle: median {statistics.median(times):.1f} s, longest {times[-1]:.1f} s", flush=True)
