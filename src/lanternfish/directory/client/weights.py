"""The probability of choosing each relay for each path position, and the penalties for bad circuits.

A busy network runs out of relay upload bandwidth, so the weights aim to fill all relays' uplinks at the same
pace. The faster relays serve as guards and as seeders' middle relays, and the other positions are weighted by
the capacity that remains. Users keep guards and lanes for months, so a newcomer has little of that duty yet,
and more room for the other positions (journal/twentieth.md).
"""

import math
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import accumulate
from random import Random

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.host import evict_oldest_entries

# Each side's guards carry this fraction of all relayed bytes, because a path to a hidden seeder has five
# relays.
GUARD_TRAFFIC_FRACTION = 1 / 5
# The guard candidates are the fastest relays that together hold this fraction of their side's capacity. A
# seeder's guard carries many downloads, so it must be faster.
DOWNLOAD_GUARD_CAPACITY_FRACTION = 0.9
SEED_GUARD_CAPACITY_FRACTION = 0.8
# Outbound-only relays count for at most this fraction of the reachable relays' capacity, because they can
# fill only one of a path's five positions.
MAX_OUTBOUND_CAPACITY_FRACTION = 1 / 4
MIN_GUARD_CANDIDATES = 6
# A guard sees a hidden seeder's address, so one fast machine must not become the guard of too many seeders.
# When seeders draw guards, the relays at one IP address count for at most this many bytes per second. Their
# remaining capacity serves other positions.
MAX_SEED_GUARD_WEIGHT = 80e6 / 8
# The stable flag is ignored while stable relays hold less than this fraction of the capacity. Otherwise the
# few stable relays, which may include an attacker's, would be every user's guards.
MIN_STABLE_CAPACITY_FRACTION = 0.1
# A seeder's lane is as slow as the slower of its two relays. Its middle relay is therefore drawn from the
# fastest relays of either side, which together hold this fraction of all capacity.
LANE_MIDDLE_CAPACITY_FRACTION = 0.7
MIN_MIDDLE_CANDIDATES = 12
MIDDLE_TRAFFIC_FRACTION = 1 / 5  # Downloaders' middle relays carry this fraction of all relayed bytes.
# The middle relays of seeders' lanes carry up to this fraction of all relayed bytes. They carry less when
# seeders are public, but the slower relays, which then get more of the other positions, have room to spare.
LANE_MIDDLE_TRAFFIC_FRACTION = 1 / 5
# Even a heavily used guard keeps this fraction of its capacity as its weight for other path positions.
MIN_SPARE_CAPACITY_FRACTION = 0.1

# After this many rejected random draws, the exact probability of every relay is computed instead.
DRAWS_BEFORE_LINEAR_SCAN = 24

PENALTY_WEIGHT_FACTOR = 0.35  # Each penalty multiplies a relay's selection weight by this factor.
RELAY_PENALTY_DECAY_S = 20.0  # A relay's penalties decay by a factor of e in this time.
MAX_PENALTIES_PER_RELAY = 6
MAX_PENALISED_RELAYS = 4096  # When more relays than this have penalties, the oldest entry is forgotten.


class WeightedRelayPool:
    """A set of weighted relays, from which one can be drawn at random in logarithmic time."""

    def __init__(self, relays: Sequence[Relay], weight: Callable[[Relay], float]) -> None:
        self.relays = relays
        self.capacity = sum(relay.capacity for relay in relays)
        self._weights = [weight(relay) for relay in relays]
        self._totals = list(accumulate(self._weights))

    def draw(self, random: Random, weight_factor: Callable[[Relay], float]) -> Relay | None:
        """Draws a relay in proportion to its weight times its `weight_factor`, which is between 0 and 1."""
        if not self.relays:
            return None
        for _ in range(DRAWS_BEFORE_LINEAR_SCAN):
            relay = self.relays[
                bisect(self._totals, random.random() * self._totals[-1], hi=len(self.relays) - 1)
            ]
            if random.random() < weight_factor(relay):
                return relay
        chances = [
            weight * weight_factor(relay) for relay, weight in zip(self.relays, self._weights, strict=True)
        ]
        return random.choices(self.relays, chances)[0] if any(chances) else None


class PathWeights:
    """The relay weights for each position in a path.

    All users with the same consensus compute the same weights.
    """

    def __init__(self, listed: RelayList) -> None:
        self.capacity = sum(relay.capacity for relay in listed.relays)
        # Outbound-only relays take over downloaders' middle hops, which lets the network carry more traffic
        # in the other positions.
        outbound = sum(relay.capacity for relay in listed.outbound)
        traffic = self.capacity + min(outbound, self.capacity * MAX_OUTBOUND_CAPACITY_FRACTION)
        self.guards: dict[Side, WeightedRelayPool] = {}
        self.others: dict[Side | None, WeightedRelayPool] = {}
        middles = _fastest(listed.relays, LANE_MIDDLE_CAPACITY_FRACTION, MIN_MIDDLE_CANDIDATES)
        self.middles = WeightedRelayPool(middles, _capacity)
        self._duty = _expected_traffic(middles, traffic * LANE_MIDDLE_TRAFFIC_FRACTION, _capacity, listed)
        for side in Side:
            relays = [relay for relay in listed.relays if relay.side is side]
            part = SEED_GUARD_CAPACITY_FRACTION if side is Side.SEED else DOWNLOAD_GUARD_CAPACITY_FRACTION
            candidates = _fastest(relays, part, MIN_GUARD_CANDIDATES)
            weight = _limited_by_address(candidates) if side is Side.SEED else _capacity
            duties = _expected_traffic(candidates, traffic * GUARD_TRAFFIC_FRACTION, weight, listed)
            for id, duty in duties.items():
                self._duty[id] = self._duty.get(id, 0) + duty
            self.guards[side] = WeightedRelayPool(candidates, weight)
            self.others[side] = WeightedRelayPool(relays, self.spare_capacity)
        self.others[None] = WeightedRelayPool(listed.relays, self.spare_capacity)

    def spare_capacity(self, relay: Relay) -> float:
        return max(relay.capacity - self._duty.get(relay.id, 0), relay.capacity * MIN_SPARE_CAPACITY_FRACTION)


def _capacity(relay: Relay) -> float:
    return relay.capacity


def _limited_by_address(relays: Sequence[Relay]) -> Callable[[Relay], float]:
    """Returns a function that weights relays by capacity, with a cap on the total at each IP address."""
    at_address: Counter[str] = Counter()
    for relay in relays:
        at_address[relay.address[0]] += relay.capacity
    return lambda relay: relay.capacity * min(1, MAX_SEED_GUARD_WEIGHT / at_address[relay.address[0]])


def _stable(relays: Sequence[Relay], fewest: int) -> Sequence[Relay]:
    """Returns the stable relays, or all the relays if too few are stable."""
    stable = [relay for relay in relays if relay.stable]
    enough = sum(map(_capacity, stable)) >= MIN_STABLE_CAPACITY_FRACTION * sum(map(_capacity, relays))
    return stable if enough and len(stable) >= fewest else relays


def _fastest(relays: Sequence[Relay], part: float, fewest: int) -> list[Relay]:
    """Returns the fastest stable relays that together hold the fraction `part` of the stable capacity."""
    fastest = sorted(_stable(relays, fewest), key=lambda relay: -relay.capacity)
    totals = list(accumulate(relay.capacity for relay in fastest))
    if not totals:
        return []
    last = max(bisect(totals, totals[-1] * part), fewest - 1)
    slowest = fastest[min(last, len(fastest) - 1)].capacity
    return [relay for relay in fastest if relay.capacity >= slowest]


def _expected_traffic(
    candidates: list[Relay], duty: float, weight: Callable[[Relay], float], listed: RelayList
) -> dict[bytes, float]:
    """Divides the traffic `duty` among the candidates for a lasting position, which are drawn by `weight`.

    Seniority is squared, to err towards too little duty. Users redraw a free hop that is full, but nothing
    leads them to one that is idle.
    """
    shares = {relay.id: weight(relay) * listed.seniority(relay) ** 2 for relay in candidates}
    total = sum(shares.values())
    return {id: duty * share / total for id, share in shares.items()}


class RelayPenalties:
    """Temporarily lowers the selection weights of relays that may have degraded a recent circuit."""

    def __init__(self) -> None:
        # Each relay's number of penalties, and the time at which that number was updated, by relay id.
        self._penalties: dict[bytes, tuple[float, float]] = {}

    def add(self, relay: Relay, now: float) -> None:
        penalties = min(MAX_PENALTIES_PER_RELAY, self._count(relay, now) + 1)
        self._penalties.pop(relay.id, None)
        self._penalties[relay.id] = penalties, now
        evict_oldest_entries(self._penalties, MAX_PENALISED_RELAYS)

    def weight_factor(self, relay: Relay, now: float) -> float:
        return math.pow(PENALTY_WEIGHT_FACTOR, self._count(relay, now))

    def _count(self, relay: Relay, now: float) -> float:
        penalties, then = self._penalties.get(relay.id, (0.0, now))
        return penalties * math.exp((then - now) / RELAY_PENALTY_DECAY_S)
