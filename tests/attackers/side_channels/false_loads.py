"""Relays lie about their load, to be kept in more of a reader's circuits, or to make it try more middles.

The reader keeps a few connections, and replaces the oldest again and again, as a hostile seeder can make it
do. Honest relays give classes that differ widely, which helps a liar.

    python -m tests.attackers.side_channels.false_loads SEED
"""

import sys
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from lab.rigs.rendezvous import URI, Downloader
from lanternfish.directory import Relay
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.rendezvous.client.circuit_pool import CircuitPool
from tests.attackers.side_channels.rig import Setting, running

RELAYS, OPEN_CONNECTIONS = 300, 9
HONEST_CLASSES = range(3, 10)
ONE_LIAR_IN = 10
HIDDEN_SEEDER = SimpleNamespace(public=False)


@dataclass(frozen=True)
class Paths:
    """The paths of one reader's circuits, and who lied to it."""

    built: list[tuple[Relay, ...]]
    used: list[tuple[Relay, ...]]  # Those that a connection took.
    liars: set[Relay]  # These include one of its guards.

    @property
    def middles_seen(self) -> int:
        return len({path[1] for path in self.built})

    def liars_share(self, position: int) -> float:
        return sum(path[position] in self.liars for path in self.used) / len(self.used)


def idle_liars(is_liar: bool, honest_class: int) -> int:
    return 0 if is_liar else honest_class


def all_alike(is_liar: bool, honest_class: int) -> int:
    """Nobody's class differs, so the reader chooses as if there were none."""
    return 5


def read(seed: int, connections: int, claim: Callable[[bool, int], int] = idle_liars) -> Paths:
    with (
        patch.object(CircuitManager, "build", autospec=True, side_effect=CircuitManager.build) as build,
        running(Setting(seed, RELAYS, 0)) as net,
    ):
        sim, reader, random = net.sim, Downloader(net), Random(seed)
        guards = reader.circuits.paths.refresh_guards(sim.now)
        liars = {*random.sample(list(net.machines), RELAYS // ONE_LIAR_IN)} - {*guards} | {guards[0]}
        for relay, machine in net.machines.items():
            claimed = claim(relay in liars, random.choice(HONEST_CLASSES))
            machine.node.circuit_table.load.load_class = lambda _now, claimed=claimed: claimed
        pool, used = CircuitPool(reader.host, reader.circuits), []
        pool.collection = URI
        in_use = deque[RendezvousCircuit]()
        while len(used) < connections:
            pool.replenish(0, 2, sim.now)
            sim.run(0.5)
            if taken := pool.take_best_spare(HIDDEN_SEEDER, [each.circuit for each in in_use], sim.now):
                used.append(taken.circuit.path)
                in_use.append(taken)
            if len(in_use) > OPEN_CONNECTIONS:
                in_use.popleft().close(sim.now)
        return Paths([tuple(call.args[1]) for call in build.call_args_list], used, liars)


if __name__ == "__main__":
    for count in 8, 150:
        for each in all_alike, idle_liars:
            paths = read(int(sys.argv[1]), count, each)
            shares = " ".join(f"{paths.liars_share(position):.2f}" for position in range(3))
            print(count, each.__name__, "middles", paths.middles_seen, "liars' shares by position", shares)
