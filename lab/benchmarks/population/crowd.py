"""Thousands of users ask for one new link within a minute. It has one hidden seeder to begin with.

Each user looks the link up and invites a random known seeder until a connection opens. One in ten then offers
the collection too, as `get --seed` does. No content moves: this is about finding sources.
"""

import math
from collections import Counter

from lab import MBIT
from lab.benchmarks.population.cast import Population, User, offer
from lab.benchmarks.population.steady import Meter, spread
from lab.rigs.rendezvous import uri_for
from lanternfish.directory import Side
from lanternfish.rendezvous.client import RendezvousCircuit

URI = uri_for("news")
SEEDING = 0.1
WINDOW = 5
TIMEOUT = 300


class CrowdUser(User):
    """A simulated user who looks up a popular new collection, connects to one seeder, and may then seed."""

    def __init__(self, population: Population) -> None:
        super().__init__(population)
        self.peer_s = self.connection_s = math.inf
        self._peers = {}

    def ask(self, now: float) -> None:
        self.started = now
        self._finder = self.search(URI, self._found, now)

    def _found(self, descriptor, now: float) -> None:
        self._peers[descriptor.key] = descriptor
        if self.peer_s == math.inf:
            self.peer_s = now - self.started
            self._meet(None, now)

    def _meet(self, failed, now: float) -> None:
        circuits = self.node.circuit_manager(Side.DOWNLOAD)
        RendezvousCircuit(
            self.machine.host, circuits, now, seed_side=False, on_ready=self._invite, on_failed=self._meet
        )

    def _invite(self, rendezvous: RendezvousCircuit, now: float) -> None:
        descriptor = self.machine.host.random.choice(list(self._peers.values()))
        rendezvous.invite(descriptor, URI, b"", now, on_open=self._opened)

    def _opened(self, connection, now: float) -> None:
        self.connection_s = now - self.started
        self._finder.wants_more_seeders = False
        connection.circuit.close(now)
        if self.machine.host.random.random() < SEEDING:
            offer(self.listen(public=False), URI, False, now)


def run(seed: int, relays: int, users: int) -> dict:
    population = Population(seed, relays)
    sim, fans = population.sim, []
    while len(fans) < users:
        fans += [CrowdUser(population) for _ in range(min(20, users - len(fans)))]
        sim.run(1)
    offer(User(population, 50 * MBIT, 100 * MBIT).listen(public=False), URI, True, sim.now)
    sim.run(20)

    began, busiest, queued = sim.now, Counter(), 0
    for fan in fans:
        fan.machine.host.timer(fan.ask, began + sim.random.uniform(0, 60))
    while sim.now < began + TIMEOUT and any(fan.connection_s == math.inf for fan in fans):
        meters = [Meter(machine, sim.now) for machine in population.relays.values()]
        sim.run(WINDOW)
        for meter in meters:
            machine = meter.machine
            busiest[machine] = max(busiest[machine], meter.rates(sim.now)[0] / machine.up.rate)
            queued = max(queued, machine.node.links.uplink.queued)
    drops = sum((machine.host.drops for machine in population.relays.values()), Counter())
    return {
        "seed": seed,
        "relays": relays,
        "users": users,
        "first_seeder_known_s": spread([fan.peer_s for fan in fans if fan.peer_s < math.inf]),
        "channel_open_s": spread([fan.connection_s for fan in fans if fan.connection_s < math.inf]),
        "without_a_channel": sum(fan.connection_s == math.inf for fan in fans),
        "fullest_relay_uplinks": [share for _, share in busiest.most_common(5)],
        "busiest_relay_mbit": max(share * machine.up.rate for machine, share in busiest.items()) / MBIT,
        "longest_relay_queue_cells": queued,
        "relay_drops": dict(drops.most_common(12)),
    }
