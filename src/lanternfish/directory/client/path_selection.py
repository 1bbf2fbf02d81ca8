"""Chooses a user's guards, and the other relays of its circuits, in one role: downloading or seeding.

The first hop is always one of the role's guards. A seeder's second hop comes from a small lasting set too,
like Tor's vanguards: the downloader chooses the third, and could otherwise retry until the middle was its
own. No two hops that we choose share a relay, a family or a subnet.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from types import MappingProxyType
from typing import Any

from lanternfish.directory.addresses import is_ipv6, subnet
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.guard_sample import GuardSample
from lanternfish.directory.client.guards import Guards
from lanternfish.directory.client.path_bias import SUSPICIOUS_BELOW, PathBias
from lanternfish.directory.client.weights import Doubts, Pool, Weights
from lanternfish.directory.periods import DAY
from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.host import Host, ignore, trim

GUARDS, GUARD_TERM = 6, 120 * DAY
MIDDLES, MIDDLE_TERM = 8, 12 * DAY
REVIEW_EVERY = 10.0
WARN_EVERY = 3600.0

SHUN_FOR = 20.0
MAX_SHUNNED = 1024  # then the oldest is forgiven
LAST_RESORT = 1e-6  # the weight of a relay that failed lately: in a tiny network it may be the only way

SHUFFLE = 1.25  # guards and middles are ranked with a random factor up to this, which breaks near ties

Path = tuple[Relay, Relay, Relay]
NOT_BUSY: Mapping[bytes, int] = MappingProxyType({})

# Both roles of a user hold the same list.
_weigh = lru_cache(maxsize=1)(Weights)


class PathSelector:
    def __init__(self, host: Host, directory_client: DirectoryClient, side: Side) -> None:
        self.side = side
        self._host, self._random, self._directory_client = host, host.random, directory_client
        interval = directory_client.periods.new_guard
        # Only some relays can be reached without IPv4, so such a network has guards of its own.
        self._ipv6_only = not host.has_ipv4
        name = f"entries-{side.value}" + "-ipv6" * self._ipv6_only
        self._guard_sample = GuardSample(host, name, GUARDS, GUARD_TERM, interval)
        self._middles = (
            GuardSample(host, "middles", MIDDLES, MIDDLE_TERM, interval) if side is Side.SEED else None
        )
        self._guards = Guards()
        self._doubts = Doubts()
        self._path_bias = PathBias()
        self._warned_at = -math.inf
        self._shunned: dict[bytes, float] = {}  # until when, by relay id
        self._listed = RelayList(0, ())
        self._weights = Weights(self._listed)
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
        busy: Mapping[bytes, int] = NOT_BUSY,
    ) -> Path | None:
        """A path that ends at `last`, or else at any relay of `last_side`. None if the list allows none."""
        self._directory_client.used(now)
        for guard in self._ranked(self.guards(now), busy, now):
            end = last or self._draw(last_side, [guard], now)
            if end and not self._related(guard, [end]) and (middle := self._middle([guard, end], busy, now)):
                return guard, middle, end
        return None

    def towards(
        self, rendezvous_point: Relay, now: float, busy: Mapping[bytes, int] = NOT_BUSY
    ) -> Path | None:
        """A path to a relay that a stranger chose.

        It may be one of our own guards or middles. Avoiding those would tell the stranger which they are.
        """
        self._directory_client.used(now)
        for guard in self._ranked(self.guards(now), busy, now):
            if middle := self._middle([guard], busy, now):
                return guard, middle, rendezvous_point
        return None

    def pick(self, now: float, *, side: Side | None, avoid: Iterable[Relay] = ()) -> Relay | None:
        self._directory_client.used(now)
        self._review(now)
        return self._draw(side, list(avoid), now)

    def failed(self, relay: Relay, now: float) -> None:
        self._shunned.pop(relay.id, None)
        self._shunned[relay.id] = now + SHUN_FOR
        trim(self._shunned, MAX_SHUNNED)

    def doubt(self, relay: Relay, now: float) -> None:
        """Lowers the weight of a relay that may have spoilt a circuit. This never brings in a new guard."""
        self._doubts.add(relay, now)

    def guard_failed(self, relay: Relay, now: float) -> None:
        """Notes that our link to a guard failed."""
        self.failed(relay, now)
        self._guards.failed(relay, now)
        self._directory_client.hurry(now)  # any answer will show that the fault is not ours

    def opened(self, path: Sequence[Relay], now: float) -> None:
        for relay in path:
            self._shunned.pop(relay.id, None)
            self._guards.heard(relay.address, now)
        self._path_bias.count(path[0].id, True, now)

    def cut(self, guard: Relay) -> None:
        """Notes that somebody else ended an open circuit. For a seeder, that is how they all end."""
        if self.side is not Side.SEED:
            self._path_bias.keep_place(guard.id)

    def closed(self, part: float) -> None:
        """Notes that we closed this part of our circuits ourselves."""
        self._path_bias.free_places(part)

    def failed_through(self, guard: Relay, now: float, *, opened: bool = False) -> None:
        """Notes that a guard answered, but that the circuit failed where no peer could have made it."""
        guards = self.guards(now)
        if guard not in guards:
            return
        if opened:
            self._path_bias.retract(guard.id, now)
        else:
            self._path_bias.count(guard.id, False, now)
        success = self._path_bias.success(guard.id, now)
        best = max(self._path_bias.success(other.id, now) for other in guards)
        if success < SUSPICIOUS_BELOW * best and now >= self._warned_at + WARN_EVERY:
            self._warned_at = now
            message = (
                f"Entry relay {guard.id.hex()[:8]} fails most circuits, while your others do not. It may be "
                "overloaded, or trying to steer your paths. It now gets fewer of them."
            )
            self._host.report("warning", message=message)

    def status(self, now: float) -> dict[str, Any]:
        return {"side": self.side.value, "entries": len(self._guards.in_use(now))}

    def _review(self, now: float) -> None:
        listed = self._directory_client.current
        if listed is None or (listed is self._listed and now < self._review_at):
            return
        if listed.relays != self._listed.relays:
            self._weights = _weigh(listed)
        self._listed, self._review_at = listed, now + REVIEW_EVERY
        candidates = self._weights.guards[self.side]
        if self._ipv6_only:
            candidates = Pool(
                [relay for relay in listed.relays if self._as_guard(relay.id)], lambda relay: relay.capacity
            )
        self._guard_sample.review(self._as_guard, lambda members: self._recruit(candidates, members), now)
        members = self._guard_sample.members
        self._guards.update([_by_ipv6(relay) for relay in members] if self._ipv6_only else members)
        if self._middles:
            self._middles.review(
                listed.get, lambda members: self._recruit(self._weights.middles, members), now
            )

    def _as_guard(self, relay_id: bytes) -> Relay | None:
        relay = self._listed.get(relay_id)
        if relay is None or relay.side is not self.side:
            return None
        return relay if not self._ipv6_only or is_ipv6(relay.addresses[-1]) else None

    def _recruit(self, pool: Pool, members: list[Relay]) -> Relay | None:
        """Draws a new guard or middle, by the list's weights alone.

        Our own failures must not count here, or whoever can break our circuits could steer the choice.
        """
        return pool.draw(self._random, lambda relay: not self._related(relay, members)) or pool.draw(
            self._random, lambda relay: relay not in members
        )

    def _middle(self, others: list[Relay], busy: Mapping[bytes, int], now: float) -> Relay | None:
        if self._middles is None:
            return self._draw(None, others, now, busy)
        ranked = self._ranked(self._middles.members, busy, now)
        return next((relay for relay in ranked if not self._related(relay, others)), None)

    def _draw(
        self, side: Side | None, others: list[Relay], now: float, busy: Mapping[bytes, int] = NOT_BUSY
    ) -> Relay | None:
        """Draws a hop by weight.

        A relay with many of our circuits is drawn less, as its loss would cost more.
        """
        hops = sum(busy.values())

        def appeal(relay: Relay) -> float:
            if self._related(relay, others):
                return 0
            part = (1 + hops * relay.capacity / self._weights.capacity) / (1 + busy.get(relay.id, 0))
            return self._standing(relay, now) * min(1, part) ** 2

        return self._weights.others[side].draw(self._random, appeal)

    def _ranked(self, relays: Sequence[Relay], busy: Mapping[bytes, int], now: float) -> list[Relay]:
        """Sorts guards or middles, best first.

        A user has too few circuits for chance to spread them evenly.
        """
        return sorted(
            relays, key=lambda relay: -self._promise(relay, busy, now) * self._random.uniform(1, SHUFFLE)
        )

    def _promise(self, relay: Relay, busy: Mapping[bytes, int], now: float) -> float:
        """A score that spreads our circuits in proportion to capacity."""
        appeal = self._standing(relay, now) * self._path_bias.appeal(relay.id, now)
        places = busy.get(relay.id, 0) + self._path_bias.kept_places.get(relay.id, 0)
        return appeal * relay.capacity / (1 + 2 * places)

    def _standing(self, relay: Relay, now: float) -> float:
        return LAST_RESORT if now < self._shunned.get(relay.id, now) else self._doubts.appeal(relay, now)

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
