"""Chooses a user's guards, and the other relays of its circuits, in one role: downloading or seeding.

The first hop is always one of the role's guards. A downloader draws the middle afresh for each circuit. A
seeder uses each guard with one lasting middle: see `lanes.py`. No two hops that we choose share a relay, a
family or a subnet.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache, partial
from types import MappingProxyType
from typing import Any

from lanternfish.directory.addresses import is_ipv6, subnet
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.guard_sample import GuardSample
from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT, Guards
from lanternfish.directory.client.lanes import Lane, Lanes
from lanternfish.directory.client.outbound_middles import OutboundMiddles
from lanternfish.directory.client.path_bias import WARN_BELOW_SUCCESS_RATIO, PathBias
from lanternfish.directory.client.weights import RelayPenalties, WeightedRelayPool, Weights
from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.host import Host, ignore, trim

GUARD_REVIEW_INTERVAL_S = 10.0
PATH_BIAS_WARNING_INTERVAL_S = 3600.0

AVOID_FAILED_RELAY_S = 20.0
MAX_AVOIDED_RELAYS = 1024  # then the oldest is forgiven
FAILED_RELAY_WEIGHT = (
    1e-6  # the weight of a relay that failed lately: in a tiny network it may be the only way
)

GUARD_RANKING_JITTER_FACTOR = (
    1.25  # guards are ranked with a random factor up to this, which breaks near ties
)

Path = tuple[Relay, Relay, Relay]
NO_OPEN_CIRCUITS: Mapping[bytes, int] = MappingProxyType({})

# Both roles of a user hold the same list.
_weigh = lru_cache(maxsize=1)(Weights)


class PathSelector:
    """One role's guards and lanes, and what its circuits have shown about relays."""

    def __init__(self, host: Host, directory_client: DirectoryClient, side: Side) -> None:
        self.side = side
        self._host, self._random, self._directory_client = host, host.random, directory_client
        self._load_guards()
        self._guards = Guards()
        self._penalties = RelayPenalties()
        self._path_bias = PathBias()
        self._warned_at = -math.inf
        self._avoided_until: dict[bytes, float] = {}  # until when, by relay id
        self._listed = RelayList(0, ())
        self._weights = Weights(self._listed)
        self._outbound_middles = OutboundMiddles(self._listed)
        self._review_at = -math.inf
        self.on_guards: Callable[[list[Relay], float], None] = ignore  # called before the guards are used
        directory_client.on_answer.append(self._guards.heard)

    def listed(self, relay_id: bytes) -> Relay | None:
        return self._directory_client.current.get(relay_id) if self._directory_client.current else None

    def guards(self, now: float) -> list[Relay]:
        self._review(now)
        guards = self._guards.in_use(now)
        self.on_guards(guards, now)
        return guards

    def choose(
        self,
        now: float,
        *,
        last: Relay | None = None,
        last_side: Side | None = None,
        busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS,
    ) -> Path | None:
        """A path that ends at `last`, or else at any relay of `last_side`. None if the list allows none."""
        self._directory_client.note_path_selection(now)
        for guard in self._ranked(self.guards(now), busy, now):
            if path := self.path_from_guard(guard, now, last=last, last_side=last_side, busy=busy):
                return path
        return None

    def path_from_guard(
        self,
        guard: Relay,
        now: float,
        *,
        last: Relay | None = None,
        last_side: Side | None = None,
        busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS,
    ) -> Path | None:
        """As `choose`, but the path starts at this guard."""
        middle = self._lane_middles.get(guard.id)
        if self._lanes is not None and middle is None:
            return None
        fixed = [guard, middle] if middle else [guard]
        end = last or self._draw(last_side, fixed, now)
        if end is None or self._related(end, fixed):
            return None
        middle = middle or self._draw(None, [guard, end], now, busy)
        return (guard, middle, end) if middle else None

    def redirect(self, path: Sequence[Relay], last: Relay, now: float) -> Path | None:
        """A path with the same guard and middle, but another last hop. None if that is not allowed."""
        guard, middle = path[:2]
        allowed = guard in self.guards(now) and not self._related(last, [guard, middle])
        return (guard, middle, last) if allowed else None

    def path_to_rendezvous(
        self, rendezvous_point: Relay, now: float, busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS
    ) -> Path | None:
        """A seeder's path to a relay that a stranger chose, along a warm lane.

        That relay may be one of our own guards or middles. Avoiding those would tell the stranger which they
        are.
        """
        self._directory_client.note_path_selection(now)
        warm = [guard for guard, lane in self.lanes_in_use(now) if lane.is_warm(now)]
        for guard in self._ranked(warm, busy, now):
            return guard, self._lane_middles[guard.id], rendezvous_point
        return None

    def lanes_in_use(self, now: float) -> list[tuple[Relay, Lane]]:
        """Each guard in use with its lane. A downloader has none."""
        return [(guard, lane) for guard in self.guards(now) if (lane := self._lane(guard))]

    def delay(self, path: Sequence[Relay]) -> float | None:
        """The secret delay that we add to this path's round trip, or None if it is not along a lane."""
        lane = self._lane(path[0]) if len(path) > 1 else None
        return lane.delay if lane else None

    def with_outbound_middle(self, path: Path, now: float) -> Path:
        """The path, or one with an outbound-only relay as its middle. Only for a downloader's rendezvous.

        The last hop learns from such a middle that the guard is among its anchors. So the last hop must be
        one that we drew ourselves, and never one that a stranger or a share URI chose.
        """
        guard, last = path[0], path[-1]
        middle = self._outbound_middles.draw(
            guard,
            last,
            self._random,
            lambda relay: (
                0 if self._related(relay, [guard, last]) else self._failure_weight_factor(relay, now)
            ),
        )
        return (guard, middle, last) if middle else path

    def pick(self, now: float, *, side: Side | None, avoid: Iterable[Relay] = ()) -> Relay | None:
        self._directory_client.note_path_selection(now)
        self._review(now)
        return self._draw(side, list(avoid), now)

    def failed(self, relay: Relay, now: float) -> None:
        self._avoided_until.pop(relay.id, None)
        self._avoided_until[relay.id] = now + AVOID_FAILED_RELAY_S
        trim(self._avoided_until, MAX_AVOIDED_RELAYS)

    def penalise(self, relay: Relay, now: float) -> None:
        """Lowers the weight of a relay that may have spoilt a circuit. This never brings in a new guard."""
        self._penalties.add(relay, now)

    def guard_failed(self, relay: Relay, now: float) -> None:
        """Notes that our link to a guard failed."""
        self.failed(relay, now)
        self._guards.failed(relay, now)
        if lane := self._lane(relay):
            lane.suspect = True
        self._directory_client.refresh_soon(now)  # any answer will show that the fault is not ours

    def lane_failed(self, guard: Relay, now: float) -> None:
        """Notes that our own test found this guard's middle dead or flooded. A stand-in lane takes over."""
        self._guards.back_off(guard.id, now)

    def opened(self, path: Sequence[Relay], now: float) -> None:
        if len(path) > 1 and (lane := self._lane(path[0])):
            lane.opened_at = now
            lane.suspect = False
            path = path[:2]  # a stranger may have chosen the last hop, to see whether it is one of our guards
        for relay in path:
            self._avoided_until.pop(relay.id, None)
            self._guards.heard(relay.address, now)
        self._path_bias.count(path[0].id, True, now)

    def measured(self, path: Sequence[Relay], rate: float, now: float) -> None:
        """Notes the rate that one of a seeder's circuits gets."""
        if len(path) > 1 and (lane := self._lane(path[0])) and path[1].id == lane.middle_id:
            lane.note_rate(rate, now)

    def cut(self, guard: Relay, life_left: float) -> None:
        """Notes that somebody else ended an open circuit, with this part of its expected life left.

        For a seeder, that is how they all end.
        """
        if self.side is not Side.SEED:
            self._path_bias.count_cut_circuit(guard.id, life_left)

    def closed(self, part: float) -> None:
        """Notes that we closed this part of our open circuits ourselves."""
        self._path_bias.reduce_cut_circuit_load(part)

    def failed_through(self, guard: Relay, now: float, *, opened: bool = False) -> None:
        """Notes that a guard answered, but that the circuit failed where no peer could have made it."""
        if lane := self._lane(guard):
            lane.suspect = True  # a guard with one middle has none to choose among, so there is no path bias
            return
        guards = self.guards(now)
        if guard not in guards:
            return
        if opened:
            self._path_bias.retract(guard.id, now)
        else:
            self._path_bias.count(guard.id, False, now)
        success = self._path_bias.success(guard.id, now)
        best = max(self._path_bias.success(other.id, now) for other in guards)
        if (
            success < WARN_BELOW_SUCCESS_RATIO * best
            and now >= self._warned_at + PATH_BIAS_WARNING_INTERVAL_S
        ):
            self._warned_at = now
            message = (
                f"Entry relay {guard.id.hex()[:8]} fails most circuits, while your others do not. It may be "
                "overloaded, or trying to steer your paths. It now gets fewer of them."
            )
            self._host.report("warning", message=message)

    def status(self, now: float) -> dict[str, Any]:
        return {"side": self.side.value, "entries": len(self._guards.in_use(now))}

    def _load_guards(self) -> None:
        """Loads the guards for our address family. Only some relays have IPv6, so it has its own guards."""
        self._ipv6_only = not self._host.has_ipv4
        name = self.side.value + "-ipv6" * self._ipv6_only
        periods = self._directory_client.periods
        self._guard_sample = GuardSample(self._host, f"entries-{name}", periods)
        self._lanes = Lanes(self._host, f"lanes-{name}", periods) if self.side is Side.SEED else None
        self._lane_middles: dict[bytes, Relay] = {}  # by guard id, for the lanes that have both their relays

    def _review(self, now: float) -> None:
        if self._ipv6_only == self._host.has_ipv4:  # the other family has turned out to be the one that works
            self._load_guards()
            self._guards.update([])
            self._avoided_until.clear()
            self._review_at = now
        listed = self._directory_client.current
        if listed is None or (listed is self._listed and now < self._review_at):
            return
        if (listed.relays, listed.outbound) != (self._listed.relays, self._listed.outbound):
            self._weights = _weigh(listed)
            self._outbound_middles = OutboundMiddles(listed)
        self._listed, self._review_at = listed, now + GUARD_REVIEW_INTERVAL_S
        candidates = self._weights.guards[self.side]
        if self._ipv6_only:
            candidates = WeightedRelayPool(
                [relay for relay in listed.relays if self._as_guard(relay.id)], lambda relay: relay.capacity
            )
        sample = self._guard_sample
        # Tenure goes by the capacity of all the relays that could serve, whatever their flags. The
        # candidates' own capacity jumps when stability begins or ceases to count, which a few relays decide.
        pool = (candidates if self._ipv6_only else self._weights.others[self.side]).capacity
        sample.review(self._as_guard, partial(self._draw_guard, candidates), pool, now)
        members = sample.members
        if self._lanes is not None:
            self._lane_middles = self._lanes.review(
                sample, members, listed.get, self._draw_lane_middle, self._weights.capacity, now
            )
            members = [guard for guard in members if guard.id in self._lane_middles] or members
        self._guards.update([_by_ipv6(relay) for relay in members] if self._ipv6_only else members)

    def _lane(self, guard: Relay) -> Lane | None:
        return self._lanes.by_guard[guard.id] if self._lanes and guard.id in self._lane_middles else None

    def _as_guard(self, relay_id: bytes) -> Relay | None:
        relay = self._listed.get(relay_id)
        if relay is None or relay.side is not self.side:
            return None
        return relay if not self._ipv6_only or is_ipv6(relay.addresses[-1]) else None

    def _draw_guard(self, pool: WeightedRelayPool, members: list[Relay]) -> Relay | None:
        """Draws a new guard, by the list's weights alone.

        Our own failures must not count here, or whoever can break our circuits could steer the choice.
        """
        return pool.draw(self._random, partial(self._unrelated, members)) or pool.draw(
            self._random, lambda relay: relay not in members
        )

    def _draw_lane_middle(self, guard: Relay, other_middles: list[Relay]) -> Relay | None:
        """Draws a lane's middle.

        Lanes that share a relay fill and fail together, so they do that only in a tiny network.
        """
        first_guards = self._guard_sample.members[:PRIMARY_GUARD_COUNT]
        for pool, avoided in (
            (self._weights.middles, [guard, *first_guards, *other_middles]),
            (self._weights.others[None], [guard, *first_guards, *other_middles]),
            (self._weights.others[None], [guard, *first_guards]),
            (self._weights.others[None], [guard]),
        ):
            if middle := pool.draw(self._random, partial(self._unrelated, avoided)):
                return middle
        return None

    def _draw(
        self, side: Side | None, others: list[Relay], now: float, busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS
    ) -> Relay | None:
        """Draws a hop by weight.

        A relay with many of our circuits is drawn less, as its loss would cost more.
        """
        hops = sum(busy.values())

        def weight_factor(relay: Relay) -> float:
            if self._related(relay, others):
                return 0
            part = (1 + hops * relay.capacity / self._weights.capacity) / (1 + busy.get(relay.id, 0))
            return self._failure_weight_factor(relay, now) * min(1, part) ** 2

        return self._weights.others[side].draw(self._random, weight_factor)

    def _ranked(self, relays: Sequence[Relay], busy: Mapping[bytes, int], now: float) -> list[Relay]:
        """Sorts guards, best first.

        A user has too few circuits for chance to spread them evenly.
        """
        score = self._guard_score if self._lanes is None else self._lane_score
        return sorted(
            relays,
            key=lambda relay: -score(relay, busy, now) * self._random.uniform(1, GUARD_RANKING_JITTER_FACTOR),
        )

    def _guard_score(self, relay: Relay, busy: Mapping[bytes, int], now: float) -> float:
        """A score that spreads a downloader's circuits by the square root of each guard's capacity.

        Fast relays are already more often drawn as guards. Counting capacity twice would overfill them.
        """
        weight_factor = self._failure_weight_factor(relay, now) * self._path_bias.weight_factor(relay.id, now)
        places = busy.get(relay.id, 0) + self._path_bias.cut_circuit_load.get(relay.id, 0)
        return weight_factor * math.sqrt(relay.capacity) / (1 + 2 * places)

    def _lane_score(self, guard: Relay, busy: Mapping[bytes, int], now: float) -> float:
        """A score that spreads a seeder's circuits by each lane's slower relay, and by its measured rate."""
        lane = self._lane(guard)
        if self._lanes is None or lane is None:
            return 0
        weight_factor = self._lanes.weight_factor(lane, now) * (FAILED_RELAY_WEIGHT if lane.suspect else 1)
        middle = self._lane_middles[guard.id]
        return weight_factor * min(
            self._failure_weight_factor(relay, now) * capacity / (1 + 2 * busy.get(relay.id, 0))
            for relay, capacity in ((guard, lane.guard_capacity), (middle, middle.capacity))
        )

    def _failure_weight_factor(self, relay: Relay, now: float) -> float:
        return (
            FAILED_RELAY_WEIGHT
            if now < self._avoided_until.get(relay.id, now)
            else self._penalties.weight_factor(relay, now)
        )

    def _unrelated(self, others: Iterable[Relay], relay: Relay) -> bool:
        return not self._related(relay, others)

    def _related(self, relay: Relay, others: Iterable[Relay]) -> bool:
        testing = self._directory_client.network.testing
        subnets = [subnet(address, testing) for address in relay.addresses]
        return any(
            other.id == relay.id
            or (relay.family and other.family == relay.family)
            or any(subnet(address, testing) in subnets for address in other.addresses)
            for other in others
        )


def _by_ipv6(relay: Relay) -> Relay:
    """The relay with its IPv6 address first. The IPv4 one stays, since it counts for the rule on subnets."""
    return replace(relay, address=relay.address6, address6=relay.address) if relay.address6 else relay
