"""How likely each relay is to be chosen: what the list says about it, and what we have seen of its load.

Relays' uplinks are what a busy network runs out of, so all of them should fill at the same pace. Guard duty
falls on the faster relays, and the other positions get whatever capacity that leaves.
"""

import math
from bisect import bisect
from collections.abc import Callable, Sequence
from itertools import accumulate
from random import Random

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.host import trim
from lanternfish.wire import sizes

GUARD_DUTY = 1 / 5  # of all relayed bytes, for each side: a hidden seeder's path has five relays
GUARD_CAPACITY = 0.8  # guards are the fastest relays that together hold this much of their side's capacity
MIN_GUARD_CANDIDATES = 6
MIN_SPARE = 0.1  # of its capacity, a relay's weight in other positions however much guard duty it has

DRAWS_BEFORE_SCAN = 24

HINT_LIFE = 20.0  # a hint's effect fades by a factor of e in this time
MIN_FAIR_RATE = 0.5
MAX_GAIN = 4.0  # over a typical relay, for one that says it is idle, truly or not
OPTIMISM = 1.5  # the same, for one that we have not heard from: others may have passed it over too
OWN_WEIGHT = 2  # hints come too late to show our latest circuits, which would all take the same relay
TYPICAL_WEIGHT = 0.1  # of each hint, in a geometric mean
DOUBT = 0.35  # what each doubt leaves of a relay's weight. They fade as hints do
MAX_DOUBTS = 6
MAX_HINTS = 4096  # then the oldest is forgotten


class Pool:
    """Relays with weights, to draw from in logarithmic time."""

    def __init__(self, relays: Sequence[Relay], weight: Callable[[Relay], float]) -> None:
        self.relays = relays
        self._weights = [weight(relay) for relay in relays]
        self._totals = list(accumulate(self._weights))

    def draw(self, random: Random, appeal: Callable[[Relay], float]) -> Relay | None:
        """Each relay's chance goes with its weight times its appeal, which is between 0 and 1."""
        if not self.relays:
            return None
        for _ in range(DRAWS_BEFORE_SCAN):
            relay = self.relays[
                bisect(self._totals, random.random() * self._totals[-1], hi=len(self.relays) - 1)
            ]
            if random.random() < appeal(relay):
                return relay
        chances = [weight * appeal(relay) for relay, weight in zip(self.relays, self._weights, strict=True)]
        return random.choices(self.relays, chances)[0] if any(chances) else None


class Weights:
    """The part that is the same for everybody who holds one list."""

    def __init__(self, listed: RelayList) -> None:
        total = sum(relay.capacity for relay in listed.relays)
        self.guards: dict[Side, Pool] = {}
        self.others: dict[Side | None, Pool] = {}
        self.challengers: dict[Side | None, Pool] = {None: Pool(listed.relays, _capacity)}
        self._duty: dict[bytes, float] = {}
        for side in Side:
            relays = [relay for relay in listed.relays if relay.side is side]
            candidates = _guard_candidates(relays)
            self._duty |= _guard_duty(candidates, total * GUARD_DUTY)
            self.guards[side] = Pool(candidates, _capacity)
            self.others[side] = Pool(relays, self.spare)
            self.challengers[side] = Pool(relays, _capacity)
        self.others[None] = Pool(listed.relays, self.spare)
        self.middles = Pool(_stable(listed.relays, 2 * MIN_GUARD_CANDIDATES), self.spare)

    def spare(self, relay: Relay) -> float:
        return max(relay.capacity - self._duty.get(relay.id, 0), relay.capacity * MIN_SPARE)


def _capacity(relay: Relay) -> float:
    return relay.capacity


def _stable(relays: Sequence[Relay], fewest: int) -> Sequence[Relay]:
    """A young network has to make do with what it has."""
    stable = [relay for relay in relays if relay.stable]
    return stable if len(stable) >= fewest else relays


def _guard_candidates(relays: list[Relay]) -> list[Relay]:
    fastest = sorted(_stable(relays, MIN_GUARD_CANDIDATES), key=lambda relay: -relay.capacity)
    totals = list(accumulate(relay.capacity for relay in fastest))
    if not totals:
        return []
    last = max(bisect(totals, totals[-1] * GUARD_CAPACITY), MIN_GUARD_CANDIDATES - 1)
    slowest = fastest[min(last, len(fastest) - 1)].capacity
    return [relay for relay in fastest if relay.capacity >= slowest]


def _guard_duty(candidates: list[Relay], duty: float) -> dict[bytes, float]:
    """Capacity counts twice: in being drawn, and in the share of circuits beside two other guards."""
    if not candidates:
        return {}
    typical = sum(relay.capacity**2 for relay in candidates) / sum(relay.capacity for relay in candidates)
    shares = [relay.capacity**2 / (relay.capacity + 2 * typical) for relay in candidates]
    scale = duty / sum(shares)
    return {relay.id: fair_rate * scale for relay, fair_rate in zip(candidates, shares, strict=True)}


class Load:
    """The part that is one user's own: the cells a second that each relay would give a new circuit.

    A connection runs at the pace of its narrowest relay, so capacity is left over unless all give the same.
    """

    def __init__(self) -> None:
        self._hints: dict[bytes, tuple[float, float]] = {}  # the share, and when, by relay id
        self._doubts: dict[bytes, tuple[float, float]] = {}  # how many, and when
        self._typical = math.inf

    def observe(self, relay: Relay, fair_rate: float, now: float) -> None:
        fair_rate = max(MIN_FAIR_RATE, min(fair_rate, relay.capacity / sizes.CELL))
        typical = self._typical if self._hints else fair_rate
        self._typical = typical * math.pow(fair_rate / typical, TYPICAL_WEIGHT)
        _note(self._hints, relay, fair_rate, now)

    def doubt(self, relay: Relay, now: float) -> None:
        """A circuit through it did badly, and it may have been the cause.

        No hint clears that. A relay whose downlink has slowed gets little to send, and says that it is idle.
        """
        _note(self._doubts, relay, min(MAX_DOUBTS, self._doubted(relay, now) + 1), now)

    def fair_rate(self, relay: Relay, circuits: int, now: float) -> float:
        """For a relay that already carries `circuits` of ours."""
        capacity = relay.capacity / sizes.CELL
        unknown = min(OPTIMISM * self._typical, capacity)
        hinted, then = self._hints.get(relay.id, (unknown, now))
        fair_rate = min(unknown * math.pow(hinted / unknown, _faded(then, now)), MAX_GAIN * self._typical)
        rivals = capacity / fair_rate + OWN_WEIGHT * circuits
        return capacity / rivals * math.pow(DOUBT, self._doubted(relay, now))

    def _doubted(self, relay: Relay, now: float) -> float:
        doubts, then = self._doubts.get(relay.id, (0, now))
        return doubts * _faded(then, now)


def _faded(then: float, now: float) -> float:
    return math.exp((then - now) / HINT_LIFE)


def _note(notes: dict[bytes, tuple[float, float]], relay: Relay, value: float, now: float) -> None:
    notes.pop(relay.id, None)
    notes[relay.id] = value, now
    trim(notes, MAX_HINTS)
