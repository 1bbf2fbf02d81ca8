"""How likely each relay is to be chosen: what the list says about it, and what our circuits have shown.

Relays' uplinks are what a busy network runs out of, so all of them should fill at the same pace. The duties
of guards and of seeders' middles fall on the faster relays, and the other positions get whatever capacity
that leaves.
"""

import math
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import accumulate
from random import Random

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.host import trim

GUARD_TRAFFIC_FRACTION = (
    1 / 5
)  # of all relayed bytes, for each side's guards: a hidden seeder's path has five relays
# Guards are the fastest relays that together hold this much of their side's capacity. A seeder's guard
# carries many downloads, so it must be faster.
DOWNLOAD_GUARD_CAPACITY_FRACTION = 0.9
SEED_GUARD_CAPACITY_FRACTION = 0.8
MAX_OUTBOUND_CAPACITY_FRACTION = (
    1 / 4
)  # of the reachable capacity. Outbound-only relays serve in one place of the five
MIN_GUARD_CANDIDATES = 6
# A guard sees a hidden seeder's address, so one fast machine must not be drawn by too many. The relays at one
# IP address count for this much capacity at most in that draw, and do other duty with the rest.
MAX_SEED_GUARD_WEIGHT = 80e6 / 8
# Where hardly any relay lasts, the few that do would be everybody's guards, an attacker's among them. So
# stability is ignored while the stable relays hold less than this part of the capacity.
MIN_STABLE_CAPACITY_FRACTION = 0.1
# A lane is as slow as its slower relay. So its middle is one of the fastest relays of either side, which
# together hold this much of all capacity.
LANE_MIDDLE_CAPACITY_FRACTION = 0.7
MIN_MIDDLE_CANDIDATES = 12
MIDDLE_TRAFFIC_FRACTION = 1 / 5  # of all relayed bytes, for downloaders' middles
# Lanes' middles could carry as much. But public seeders have no lanes, and a lane fills only its slower
# relay. Capacity that is kept free for them in vain stays idle, while circuits soon leave a relay that is too
# full, so we keep half.
LANE_MIDDLE_TRAFFIC_FRACTION = 1 / 10
MIN_SPARE_CAPACITY_FRACTION = (
    0.1  # a relay keeps at least this fraction of its capacity as its weight for other positions
)

DRAWS_BEFORE_SCAN = 24

PENALTY_WEIGHT_FACTOR = 0.35  # each doubt multiplies a relay's weight by this
PENALTY_DECAY_S = 20.0  # doubts fade by a factor of e in this time
MAX_PENALTIES_PER_RELAY = 6
MAX_PENALISED_RELAYS = 4096  # relays; then the oldest is forgotten


class WeightedRelayPool:
    """Relays with weights, to draw from in logarithmic time."""

    def __init__(self, relays: Sequence[Relay], weight: Callable[[Relay], float]) -> None:
        self.relays = relays
        self.capacity = sum(relay.capacity for relay in relays)
        self._weights = [weight(relay) for relay in relays]
        self._totals = list(accumulate(self._weights))

    def draw(self, random: Random, weight_factor: Callable[[Relay], float]) -> Relay | None:
        """Draws a relay in proportion to its weight times its `weight_factor`, which is between 0 and 1."""
        if not self.relays:
            return None
        for _ in range(DRAWS_BEFORE_SCAN):
            relay = self.relays[
                bisect(self._totals, random.random() * self._totals[-1], hi=len(self.relays) - 1)
            ]
            if random.random() < weight_factor(relay):
                return relay
        chances = [
            weight * weight_factor(relay) for relay, weight in zip(self.relays, self._weights, strict=True)
        ]
        return random.choices(self.relays, chances)[0] if any(chances) else None


class Weights:
    """The weights for each position in a path. They are the same for everybody who holds one list."""

    def __init__(self, listed: RelayList) -> None:
        self.capacity = sum(relay.capacity for relay in listed.relays)
        # Outbound-only relays take over downloaders' middles, so the other positions have more to carry.
        outbound = sum(relay.capacity for relay in listed.outbound)
        traffic = self.capacity + min(outbound, self.capacity * MAX_OUTBOUND_CAPACITY_FRACTION)
        self.guards: dict[Side, WeightedRelayPool] = {}
        self.others: dict[Side | None, WeightedRelayPool] = {}
        middles = _fastest(listed.relays, LANE_MIDDLE_CAPACITY_FRACTION, MIN_MIDDLE_CANDIDATES)
        self.middles = WeightedRelayPool(middles, _capacity)
        self._duty = _duty(middles, traffic * LANE_MIDDLE_TRAFFIC_FRACTION, _capacity)
        for side in Side:
            relays = [relay for relay in listed.relays if relay.side is side]
            part = SEED_GUARD_CAPACITY_FRACTION if side is Side.SEED else DOWNLOAD_GUARD_CAPACITY_FRACTION
            candidates = _fastest(relays, part, MIN_GUARD_CANDIDATES)
            weight = _limited_by_address(candidates) if side is Side.SEED else _capacity
            for id, duty in _duty(candidates, traffic * GUARD_TRAFFIC_FRACTION, weight).items():
                self._duty[id] = self._duty.get(id, 0) + duty
            self.guards[side] = WeightedRelayPool(candidates, weight)
            self.others[side] = WeightedRelayPool(relays, self.spare)
        self.others[None] = WeightedRelayPool(listed.relays, self.spare)

    def spare(self, relay: Relay) -> float:
        return max(relay.capacity - self._duty.get(relay.id, 0), relay.capacity * MIN_SPARE_CAPACITY_FRACTION)


def _capacity(relay: Relay) -> float:
    return relay.capacity


def _limited_by_address(relays: Sequence[Relay]) -> Callable[[Relay], float]:
    """Weights by capacity, scaled down wherever one address has more than `MAX_SEED_GUARD_WEIGHT`."""
    at_address: Counter[str] = Counter()
    for relay in relays:
        at_address[relay.address[0]] += relay.capacity
    return lambda relay: relay.capacity * min(1, MAX_SEED_GUARD_WEIGHT / at_address[relay.address[0]])


def _stable(relays: Sequence[Relay], fewest: int) -> Sequence[Relay]:
    """The stable relays, or all of them if the network has too few."""
    stable = [relay for relay in relays if relay.stable]
    enough = sum(map(_capacity, stable)) >= MIN_STABLE_CAPACITY_FRACTION * sum(map(_capacity, relays))
    return stable if enough and len(stable) >= fewest else relays


def _fastest(relays: Sequence[Relay], part: float, fewest: int) -> list[Relay]:
    """The fastest stable relays that together hold that part of the stable relays' capacity."""
    fastest = sorted(_stable(relays, fewest), key=lambda relay: -relay.capacity)
    totals = list(accumulate(relay.capacity for relay in fastest))
    if not totals:
        return []
    last = max(bisect(totals, totals[-1] * part), fewest - 1)
    slowest = fastest[min(last, len(fastest) - 1)].capacity
    return [relay for relay in fastest if relay.capacity >= slowest]


def _duty(candidates: list[Relay], duty: float, weight: Callable[[Relay], float]) -> dict[bytes, float]:
    """The traffic that each relay can expect as a guard or as a lane's middle, if it is drawn by `weight`."""
    total = sum(map(weight, candidates))
    return {relay.id: duty * weight(relay) / total for relay in candidates}


class RelayPenalties:
    """The relays that may have spoilt one of our circuits lately."""

    def __init__(self) -> None:
        self._penalties: dict[bytes, tuple[float, float]] = {}  # how many, and as of when, by relay id

    def add(self, relay: Relay, now: float) -> None:
        penalties = min(MAX_PENALTIES_PER_RELAY, self._count(relay, now) + 1)
        self._penalties.pop(relay.id, None)
        self._penalties[relay.id] = penalties, now
        trim(self._penalties, MAX_PENALISED_RELAYS)

    def weight_factor(self, relay: Relay, now: float) -> float:
        return math.pow(PENALTY_WEIGHT_FACTOR, self._count(relay, now))

    def _count(self, relay: Relay, now: float) -> float:
        penalties, then = self._penalties.get(relay.id, (0.0, now))
        return penalties * math.exp((then - now) / PENALTY_DECAY_S)
