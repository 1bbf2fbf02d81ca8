"""Simulates hours of normal use: relays come and go, and new users look up one collection and idle.

Every collection has a single seeder, an archive that holds a thousand. That is the hardest case for lookups,
as such a seeder repeats its announcements least often.
"""

import itertools
import math
from collections.abc import Iterator
from statistics import mean, quantiles

from lab import MBIT
from lab.benchmarks.population.cast import Population, User, is_live, offer
from lab.rigs.rendezvous import uri_for
from lab.simulator import Machine

HOUR = 3600
TICK = 5
CHURN = 0.05  # The fraction of the relays that are replaced each hour.
COLLECTIONS_PER_ARCHIVE = 1000
ANNOUNCE_PERIOD_S = 600
LOOKUP_TIMEOUT = 30
# A user's traffic for this many seconds after its first consensus still counts as the cost of fetching that
# consensus.
FIRST_CONSENSUS_GRACE_S = 2


class Visitor(User):
    """A simulated new user who fetches the consensus, looks up one collection, and then stays idle."""

    def __init__(self, population: Population, collection) -> None:
        super().__init__(population)
        self.uri, self.offer = collection
        self.list_s = self.lookup_s = self.cold_bytes = math.inf
        self.done = False
        self.idle_from = None
        self._finder = None
        self.node.directory_client.listeners.append(self._listed)

    def _listed(self, now: float) -> None:
        self.node.directory_client.listeners.remove(self._listed)
        self.list_s = now - self.started
        self.machine.host.timer(self._look_up, now + FIRST_CONSENSUS_GRACE_S)

    def _look_up(self, began: float) -> None:
        def on_descriptor(descriptor, now: float) -> None:
            if is_live(descriptor, self.offer, self.population):
                self.lookup_s = now - began
                end.set(now)

        self.cold_bytes = self.machine.down.bytes
        self._finder = self.search(self.uri, on_descriptor, began)
        end = self.machine.host.timer(self._finish, began + LOOKUP_TIMEOUT)

    def _finish(self, now: float) -> None:
        self._finder.close(now)
        self.done = True
        self.machine.host.timer(lambda now: setattr(self, "idle_from", Meter(self.machine, now)), now + 60)


class Meter:
    """Measures a simulated machine's traffic from the moment that the meter is created."""

    def __init__(self, machine: Machine, now: float) -> None:
        self.machine = machine
        self.since = now
        self._up = machine.up.bytes
        self._down = machine.down.bytes

    def rates(self, now: float) -> tuple[float, float]:
        """Returns the machine's mean upload and download rates, in bytes per second."""
        span = now - self.since
        return (self.machine.up.bytes - self._up) / span, (self.machine.down.bytes - self._down) / span


def spread(values: list[float]) -> dict[str, float]:
    if len(values) < 2:
        return {}
    cuts = quantiles(values, n=100, method="inclusive")
    return {"mean": mean(values), "p50": cuts[49], "p99": cuts[98], "max": max(values), "n": len(values)}


def run(seed: int, relays: int, users: int, collections: int, hours: int) -> Iterator[dict]:
    """Runs the simulation, and yields the cumulative measurements after each simulated hour."""
    population = Population(seed, relays)
    sim, random = population.sim, population.sim.random
    archives, catalogue = [], []
    for first in range(0, collections, COLLECTIONS_PER_ARCHIVE):
        archives.append(User(population, 100 * MBIT, 100 * MBIT))
        listener = archives[-1].listen(public=len(archives) % 2 == 0)
        for uri in map(uri_for, range(first, min(collections, first + COLLECTIONS_PER_ARCHIVE))):
            catalogue.append((uri, offer(listener, uri, True, sim.now)))
    random.shuffle(catalogue)
    zipf = list(itertools.accumulate(1 / rank for rank in range(1, collections + 1)))
    sim.run(ANNOUNCE_PERIOD_S)

    began, cpu_before = sim.now, dict(population.cpu)
    meters = {machine: Meter(machine, began) for machine in sim.machines.values()}
    busy, staying, results, peak = [], [], [], 0.0
    arrived = replaced = 0
    for minute in range(1, 60 * hours + 1):
        minutely = [Meter(machine, sim.now) for machine in population.authorities]
        for _ in range(60 // TICK):
            elapsed = sim.now - began
            for _ in range(int(relays * CHURN * elapsed / HOUR) - replaced):
                population.replace_a_relay()
                replaced += 1
            for _ in range(math.ceil(users * (elapsed + TICK) / (hours * HOUR) - 1e-6) - arrived):
                busy.append(Visitor(population, random.choices(catalogue, cum_weights=zipf)[0]))
                arrived += 1
            sim.run(TICK)
            for visitor in [visitor for visitor in busy if visitor.done]:
                busy.remove(visitor)
                results.append((visitor.list_s, visitor.cold_bytes, visitor.lookup_s))
                staying.append(visitor)
        peak = max(peak, *(rate for meter in minutely for rate in meter.rates(sim.now)))
        if minute % 60:
            continue
        now = sim.now
        idle = [
            v.idle_from.rates(now) for v in staying if v.idle_from and now - v.idle_from.since > HOUR * 0.9
        ]
        found = [seconds for _, _, seconds in results if seconds < math.inf]
        listed = population.authorities[0].node.authority.directory_client.current.relays
        rated = [r.capacity / population.relays[r.id].up.rate for r in listed if r.id in population.relays]
        yield {
            "seed": seed,
            "relays": relays,
            "collections": collections,
            "hours": minute // 60,
            "relays_replaced": replaced,
            "listed": len(listed),
            "listed_but_dead": len(listed) - len(rated),
            "rated_under_90_percent": sum(share < 0.9 for share in rated),
            "users_arrived": arrived,
            "users_unfinished_after_2_min": sum(now - visitor.started > 120 for visitor in busy),
            "first_list_s": spread([seconds for seconds, _, _ in results]),
            "first_list_kb": spread([size / 1000 for _, size, _ in results]),
            "idle_down_kb_per_hour": spread([down * HOUR / 1000 for _, down in idle]),
            "idle_kbit": spread([(up + down) / 125 for up, down in idle]),
            "lookups": len(results),
            "lookups_failed": len(results) - len(found),
            "lookup_s": spread(found),
            "archive_kbit": [sum(meters[archive.machine].rates(now)) / 125 for archive in archives],
            "relay_kbit": spread(
                [sum(meters[m].rates(now)) / 125 for m in population.relays.values() if m in meters]
            ),
            "directory_up_kbit": max(meters[m].rates(now)[0] for m in population.authorities) / 125,
            "directory_down_kbit": max(meters[m].rates(now)[1] for m in population.authorities) / 125,
            "directory_busiest_minute_kbit": peak / 125,
            "directory_cores": max(population.cpu[m] - cpu_before[m] for m in cpu_before) / (now - began),
        }
