"""Path selection: chooses the guard and the other relays for a downloader's or a seeder's circuits.

The first hop is always one of the role's guards. A downloader draws a new middle relay for each circuit,
within the limit in `middle_sets.py`. A seeder pairs each guard with one long-lived middle relay: see
`lanes.py`. No two hops that the user chooses share a relay, a family or a subnet.
"""

import math
from collections.abc import Callable, Container, Hashable, Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import filterfalse
from types import MappingProxyType
from typing import Any

from lanternfish.directory.addresses import is_ipv6, provider_subnet
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.failed_relays import FailedRelays
from lanternfish.directory.client.guard_sample import GuardSample
from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT, GuardFault, Guards
from lanternfish.directory.client.lanes import MAX_SECRET_DELAY_S, Lane, Lanes
from lanternfish.directory.client.middle_sets import MiddleSets
from lanternfish.directory.client.outbound_middles import OutboundMiddles, shares_subnet
from lanternfish.directory.client.path_bias import WARN_BELOW_SUCCESS_RATIO, PathBias
from lanternfish.directory.client.pinned_loads import PinnedLoads
from lanternfish.directory.client.tenure import ListTime
from lanternfish.directory.client.weights import PathWeights, RelayPenalties, WeightedRelayPool
from lanternfish.directory.relays import Relay, RelayList, Side, dialled_by_ipv6
from lanternfish.host import Host

GUARD_REVIEW_INTERVAL_S = 10.0
PATH_BIAS_WARNING_INTERVAL_S = 3600.0

NO_ROOM_FOR_GUARDS_MESSAGE = (
    "the home's disk is full or cannot be written, so the choice of entry relays cannot be recorded. Make"
    " room there"
)

# The weight factor of a relay that failed recently. It is not zero, because a tiny network may have no
# alternative.
FAILED_RELAY_WEIGHT = 1e-6

# Each guard's score is multiplied by a random factor of up to this, to break near ties.
GUARD_RANKING_JITTER_FACTOR = 1.25

Path = tuple[Relay, Relay, Relay]
NO_OPEN_CIRCUITS: Mapping[bytes, int] = MappingProxyType({})

# The path weights are cached, because a user's downloading and seeding roles use the same consensus.
_weigh = lru_cache(maxsize=1)(PathWeights)


def keys_of_spares(side: Side) -> list[str]:
    """Returns the saved values that limit a side's draws of spares. Emptying them allows one more draw."""
    kinds = "spares", "adopted-entries"
    return [f"{kind}-{side.value}{version}" for kind in kinds for version in ("", "-ipv6")]


def has_saved_guards(host: Host, side: Side) -> bool:
    """Whether the home has ever drawn guards on a side, in either IP version."""
    return any(host.load_saved_value(f"entries-{side.value}{version}") for version in ("", "-ipv6"))


class PathSelector:
    """Chooses circuit paths for one role (downloading or seeding), and learns from circuits that fail."""

    def __init__(self, host: Host, directory_client: DirectoryClient, side: Side) -> None:
        self.side = side
        self.used_at = -math.inf  # The time at which a path was last wanted.
        self._host = host
        self._random = host.random
        self._directory_client = directory_client
        self._load_guards()
        self.guards = Guards()
        self._penalties = RelayPenalties()
        self._path_bias = PathBias()
        self._suspicions = PathBias()  # The same, but without the failures that have an innocent cause.
        self._loads = PinnedLoads()
        self._middle_sets = MiddleSets(host.random)
        self._warned_at = -math.inf
        self._failed = FailedRelays(self.guards)
        self._listed = RelayList(0, ())
        self._weights = PathWeights(self._listed)
        self._outbound_middles = OutboundMiddles(self._listed)
        self._review_at = -math.inf
        self._time = ListTime()
        self._tested_middles: dict[
            bytes, Relay
        ] = {}  # The middle of a spare that is being adopted, by its id.
        # Asked before any guard is used. The next guard in the sample stands in for one that is refused.
        self.claim_guard: Callable[[Relay, float], bool] = lambda guard, now: True
        self.are_all_guards_refused = False
        # Returns a message for the user while every guard is dead although the user's own line works.
        self.explain_dead_guards: Callable[[], str | None] = lambda: None
        directory_client.rounds.on_answer.append(self.guards.on_any_node_answered)

    def wait_reason(self) -> str | None:
        """Returns a message for the user while no guard can be used."""
        dead = self.explain_dead_guards()
        awaits_room = self._guard_sample.awaits_room or (dead and self._spares.awaits_room)
        return NO_ROOM_FOR_GUARDS_MESSAGE if awaits_room else dead

    @property
    def sample(self) -> list[Relay]:
        """Every listed guard, whether it is in use or in reserve, as of the last review."""
        return self._as_dialled(self._guard_sample.members)

    @property
    def may_adopt_spare(self) -> bool:
        return self._guard_sample.may_adopt

    def reachable_relay_by_id(self, relay_id: bytes) -> Relay | None:
        return (
            self._directory_client.current.get_reachable(relay_id) if self._directory_client.current else None
        )

    def refresh_guards(self, now: float) -> list[Relay]:
        self._review(now)
        barred: list[bytes] = []
        while True:
            guards = self.guards.in_use(now, barred)
            if not (refused := [guard.id for guard in guards if not self.claim_guard(guard, now)]):
                self.are_all_guards_refused = bool(barred) and not guards
                return guards
            barred += refused

    def sampled_guards(self, now: float) -> list[Relay]:
        self._review(now)
        return self.sample

    @property
    def used_guards(self) -> list[Relay]:
        """The listed relays that may have seen the home's address as its seeding guards."""
        sample = self._guard_sample
        earlier = filter(None, map(self.reachable_relay_by_id, sample.used_ids))
        return [*{one.id: one for one in (*earlier, *filterfalse(sample.is_unused, self.sample))}.values()]

    @property
    def has_recorded_guard_use(self) -> bool:
        return bool(self._guard_sample.used_ids)

    def record_guard_use(self, guard: Relay) -> bool:
        return self._guard_sample.record_use(guard)

    def confirmed_outage(self, now: float) -> set[bytes]:
        """Returns the ids of the relays that the authorities cannot reach, if every guard is among them."""
        silent = self._directory_client.rounds.outages.silent_ids(now)
        return silent if all(guard.id in silent for guard in self._guard_sample.members) else set()

    def spare_guards(self, now: float) -> list[Relay]:
        """Returns the relays that may be asked when every guard is dead. They are kept as guards are.

        In a confirmed outage, the silent relays count as unlisted, as they would be by the next list.
        """
        self._spares.empty_if_forgotten()
        self._review_at = now
        self._review(now)
        (candidates, pool), gone = self._guard_candidates(), self.confirmed_outage(now)
        self._failed.outage = gone or self._failed.outage
        taken = [relay for relay in self._listed.relays if relay.id in self._guard_sample]
        # In a small network, the guards may be all the candidates that there are.
        if not self._ipv6_only and all(relay.id in gone or relay in taken for relay in candidates.relays):
            candidates = self._weights.others[self.side]
        self._spares.update_from_consensus(
            lambda id: None if id in self._guard_sample or id in gone else self._as_guard(id),
            lambda spares: self._draw_guard(candidates, taken + spares, gone),
            pool,
            self._time,
            now,
        )
        return self._as_dialled(self._spares.members)

    def path_from_spare(self, spare: Relay, failed_middles: list[Relay], now: float) -> Path | None:
        """Returns a path on which to test a spare. For a seeder, its first two hops would be the lane."""
        middle = self._draw_lane_middle(spare, [*self._lane_middles.values(), *failed_middles])
        last = middle and self._draw(None, [spare, middle], now)
        return (spare, middle, last) if middle and last else None

    def adopt_spare(self, tested: Path, now: float) -> None:
        self._guard_sample.adopt(tested[0], self._time.unix_time(now))
        self._review_at = now
        self._tested_middles[tested[0].id] = tested[1]
        self._review(now)
        self._tested_middles.clear()

    def choose_path(
        self,
        now: float,
        *,
        last: Relay | None = None,
        last_side: Side | None = None,
        busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS,
    ) -> Path | None:
        """Chooses a path that ends at `last`, or otherwise at any relay on `last_side`.

        Returns None if the consensus allows no such path. `busy` counts the user's open circuits through each
        relay.
        """
        self.used_at = now
        self._directory_client.rounds.note_path_selection(now)
        for guard in self._ranked(self.refresh_guards(now), busy, now):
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
        """Like `choose_path`, but the path starts at the given guard."""
        middle = self._lane_middles.get(guard.id)
        if self._lanes is not None and middle is None:
            return None
        fixed = [guard, middle] if middle else [guard]
        end = last or self._draw(last_side, fixed, now)
        if end is None or self._related(end, fixed):
            return None
        middle = middle or self._draw(None, [guard, end], now, busy)
        return (guard, middle, end) if middle else None

    def replace_last_hop(self, path: Sequence[Relay], last: Relay, now: float) -> Path | None:
        """Returns the path with its last hop replaced, or None if the path rules forbid that."""
        guard, middle = path[:2]
        allowed = guard in self.refresh_guards(now) and not self._related(last, [guard, middle])
        is_near = middle.outbound_only and shares_subnet(middle, [last])
        return (guard, middle, last) if allowed and not is_near else None

    def path_to_rendezvous(
        self, rendezvous_point: Relay, now: float, busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS
    ) -> Path | None:
        """Returns a seeder's path to a rendezvous point that a downloader chose, along a warm lane.

        The rendezvous point may be one of the seeder's own guards or middle relays. Refusing those would tell
        the downloader which relays they are.
        """
        self._directory_client.rounds.note_path_selection(now)
        warm = [guard for guard, lane in self.lanes_in_use(now) if lane.is_warm(now)]
        for guard in self._ranked(warm, busy, now):
            return guard, self._lane_middles[guard.id], rendezvous_point
        return None

    def lanes_in_use(self, now: float) -> list[tuple[Relay, Lane]]:
        """Returns each guard in use together with its lane. For a downloader the list is empty."""
        return [(guard, lane) for guard in self.refresh_guards(now) if (lane := self._lane(guard))]

    def failed_lanes_to_test(self, now: float) -> list[tuple[Relay, Lane]]:
        due = (guard for guard in self.guards.lanes_to_test(now) if self.claim_guard(guard, now))
        return [(guard, lane) for guard in due if (lane := self._lane(guard))]

    def secret_delay_s(self, path: Sequence[Relay]) -> float | None:
        """Returns the lasting secret delay of a seeder's lane, or None if the path has none."""
        if len(path) == 1:
            return None
        if lane := self._lane(path[0]):
            return lane.delay
        is_from_spare = self._lanes is not None
        return self._random.uniform(0, MAX_SECRET_DELAY_S) if is_from_spare else None

    def with_outbound_middle(self, path: Path, now: float) -> Path:
        """Returns the path, possibly with an outbound-only relay substituted as its middle hop.

        This is only for a downloader's rendezvous circuits. From such a middle hop, the last hop learns that
        the guard is one of that relay's anchors. The last hop must therefore be one that the downloader drew
        itself, never one that another party or a share URI determined.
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

    def with_known_middle(
        self, key: Hashable, path: Sequence[Relay], now: float, busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS
    ) -> Path | None:
        """Returns the path with one of the earlier middles of `key`, or None if it may keep its own."""
        if self._lanes is not None:
            return None
        guard, drawn, last = path

        def weight(relay: Relay) -> float:
            if self._related(relay, [guard, last]) or (
                relay.outbound_only and shares_subnet(relay, (guard, last))
            ):
                return 0
            return self._failure_weight_factor(relay, now) / (1 + busy.get(relay.id, 0)) ** 2

        middle = self._middle_sets.substitute(key, guard, drawn, self._listed, weight, now)
        return (guard, middle, last) if middle else None

    def pick_relay(self, now: float, *, side: Side | None, avoid: Iterable[Relay] = ()) -> Relay | None:
        self._directory_client.rounds.note_path_selection(now)
        self._review(now)
        return self._draw(side, list(avoid), now)

    def is_related(self, relay: Relay, others: Iterable[Relay]) -> bool:
        """Whether a relay is one of `others`, or shares a family or a subnet with one."""
        return self._related(relay, others)

    def on_relay_failed(self, relay: Relay, now: float) -> None:
        self._failed.add(relay.id, now)

    def has_failed_recently(self, relay: Relay, now: float) -> bool:
        return self._failed.is_avoided(relay.id, now)

    def penalise_relay(self, relay: Relay, now: float) -> None:
        """Lowers the weight of a relay that may have degraded a circuit. This never selects a new guard."""
        self._penalties.add(relay, now)

    def on_guard_failed(self, relay: Relay, now: float) -> None:
        """Records that the user's link to a guard failed."""
        self.on_relay_failed(relay, now)
        self.guards.on_guard_failed(relay, now)
        if lane := self._lane(relay):
            lane.suspect = True
        # A newer consensus may have replaced the guard, and a request that nobody answers reveals an outage.
        self._directory_client.rounds.refresh_soon(now)

    def on_guards_silent(self, keys: list[bytes], now: float) -> None:
        """Records that no guard answered a request for the consensus, so that the reserves get their turn."""
        for guard in self._guard_sample.members:
            if guard.key in keys:
                self.guards.on_guard_failed(guard, now)

    def on_lane_failed(self, guard: Relay, now: float, fault: GuardFault = GuardFault.MIDDLE_DEAD) -> None:
        """Takes a lane out of use after the seeder's own test found its middle relay dead or flooded."""
        self.guards.take_out_of_use(guard.id, fault, now)
        self.guards.on_any_node_answered(guard.address, now)

    def on_circuit_opened(self, path: Sequence[Relay], now: float) -> None:
        if len(path) > 1 and (lane := self._lane(path[0])):
            lane.opened_at = now
            lane.suspect = False
            # The last hop is ignored, because a downloader may have chosen it to test whether it is one of
            # the seeder's guards.
            path = path[:2]
        for relay in path:
            self._failed.discard(relay.id)
        self.guards.on_circuit_opened(path[0], now)
        for record in self._path_bias, self._suspicions:
            record.record_build_outcome(path[0].id, True, now)

    def on_loads_reported(self, path: Sequence[Relay], loads: Sequence[int], now: float) -> None:
        """Records the classes of load that a new circuit's hops have given."""
        if len(path) > 1:
            position = int(self._lanes is not None)
            self._loads.record(path[position], loads[position], now)

    def on_rate_measured(self, path: Sequence[Relay], rate: float, now: float) -> None:
        """Records the rate that one of a seeder's circuits achieves, in chunks per second."""
        if len(path) > 1 and (lane := self._lane(path[0])) and path[1].id == lane.middle_id:
            lane.note_rate(rate, now)

    def on_circuit_cut(self, guard: Relay, life_left: float) -> None:
        """Records that another party closed an open circuit, with `life_left` of its expected life unused.

        This is ignored for a seeder, whose circuits are always closed by the other party.
        """
        if self.side is not Side.SEED:
            self._path_bias.count_cut_circuit(guard.id, life_left)

    def on_own_circuits_closed(self, part: float) -> None:
        """Records that the user itself closed the fraction `part` of its open circuits."""
        self._path_bias.reduce_cut_circuit_load(part)

    def on_failure_beyond_guard(
        self, guard: Relay, now: float, *, opened: bool = False, not_listed: bool = False
    ) -> None:
        """Records that a circuit failed beyond its guard, at a stage when no peer could have caused that.

        During a changeover, an honest relay may not have the next hop on its list. Anybody could say so, and
        the guard therefore gets fewer circuits all the same, but the user is not warned.
        """
        if lane := self._lane(guard):
            # Path bias does not apply to a lane, because the guard has only one middle relay and so cannot
            # favour an accomplice.
            lane.suspect = True
            return
        if guard not in self.refresh_guards(now):
            return
        client = self._directory_client
        is_excused = not_listed and now < client.changed_at + client.changeover_s
        for record in (self._path_bias,) if is_excused else (self._path_bias, self._suspicions):
            if opened:
                record.reclassify_as_failure(guard.id, now)
            else:
                record.record_build_outcome(guard.id, False, now)
        if now >= self._warned_at + PATH_BIAS_WARNING_INTERVAL_S and (message := self.warning(now)):
            self._warned_at = now
            self._host.report("warning", message=message)

    def warning(self, now: float) -> str | None:
        """Names a guard in use that fails most circuits, for as long as it does."""
        rates = {guard.id: self._suspicions.success_rate(guard.id, now) for guard in self.guards.in_use(now)}
        for id, rate in rates.items():
            if rate < WARN_BELOW_SUCCESS_RATIO * max(rates.values()):
                return (
                    f"Entry relay {id.hex()[:8]} fails most circuits, while your others do not. It may be"
                    " overloaded, or trying to steer your paths. It now gets fewer circuits."
                )
        return None

    def status(self, now: float) -> dict[str, Any]:
        return {"side": self.side.value, "entries": len(self.guards.in_use(now))}

    def _load_guards(self) -> None:
        """Loads the saved guards for the IP version in use.

        An IPv6-only user has a separate guard sample, because only some relays have IPv6.
        """
        self._ipv6_only = not self._host.has_ipv4
        name = self.side.value + "-ipv6" * self._ipv6_only
        periods = self._directory_client.periods
        self._guard_sample = GuardSample(self._host, f"entries-{name}", periods, seeds=self.side is Side.SEED)
        self._spares = GuardSample(self._host, f"spares-{name}", periods)
        self._lanes = Lanes(self._host, f"lanes-{name}", periods) if self.side is Side.SEED else None
        # The middle relay of each lane whose two relays are both listed, by guard id.
        self._lane_middles: dict[bytes, Relay] = {}

    def _review(self, now: float) -> None:
        # The node has switched between IPv4 and IPv6 since the guards were loaded.
        if self._ipv6_only == self._host.has_ipv4:
            self._load_guards()
            self.guards.set_sampled_guards([])
            self._failed.clear()
            self._review_at = now
        listed = self._directory_client.current
        if listed is None or (listed is self._listed and now < self._review_at):
            return
        if (listed.relays, listed.outbound) != (self._listed.relays, self._listed.outbound):
            self._weights = _weigh(listed)
            if self.side is Side.DOWNLOAD:
                self._outbound_middles = OutboundMiddles(listed)
        if listed is not self._listed:
            self._failed.outage = set()
        self._time.note_consensus(listed.serial, listed.went_back, now)
        self._listed, self._review_at = listed, now + GUARD_REVIEW_INTERVAL_S
        sample, (candidates, pool) = self._guard_sample, self._guard_candidates()
        sample.update_from_consensus(
            self._as_guard, partial(self._draw_guard, candidates), pool, self._time, now
        )
        members = sample.members
        if self._lanes is not None:
            self._lane_middles = self._lanes.update_from_consensus(
                sample,
                members,
                listed.get_reachable,
                self._related,
                self._draw_lane_middle,
                self._weights.capacity,
                self._time.unix_time(now),
            )
            members = [guard for guard in members if guard.id in self._lane_middles] or members
        self.guards.set_sampled_guards(self._as_dialled(members))

    def _guard_candidates(self) -> tuple[WeightedRelayPool, int]:
        """Returns the relays from which guards are drawn, and the capacity on which replacement depends.

        That is the capacity of all relays on this side, whatever their flags. The candidates' own would be
        easy to manipulate, because a few relays can decide whether the stable flag is required.
        """
        if not self._ipv6_only:
            return self._weights.guards[self.side], self._weights.others[self.side].capacity
        candidates = WeightedRelayPool(
            [relay for relay in self._listed.relays if self._as_guard(relay.id)], lambda relay: relay.capacity
        )
        return candidates, candidates.capacity

    def _as_dialled(self, guards: list[Relay]) -> list[Relay]:
        return [dialled_by_ipv6(relay) for relay in guards] if self._ipv6_only else guards

    def _lane(self, guard: Relay) -> Lane | None:
        return self._lanes.by_guard[guard.id] if self._lanes and guard.id in self._lane_middles else None

    def _as_guard(self, relay_id: bytes) -> Relay | None:
        relay = self._listed.get_reachable(relay_id)
        if relay is None or relay.side is not self.side:
            return None
        return relay if not self._ipv6_only or is_ipv6(relay.addresses[-1]) else None

    def _draw_guard(
        self, pool: WeightedRelayPool, members: list[Relay], gone: Container[bytes] = ()
    ) -> Relay | None:
        """Draws a new guard, using only the weights from the consensus.

        The user's own circuit failures must not affect the draw, or an attacker who can break circuits could
        steer the choice.
        """
        unrelated = pool.draw(self._random, lambda one: one.id not in gone and self._unrelated(members, one))
        return unrelated or pool.draw(self._random, lambda one: one.id not in gone and one not in members)

    def _draw_lane_middle(self, guard: Relay, other_middles: list[Relay]) -> Relay | None:
        """Draws the middle relay for a seeder's lane.

        Lanes that share a relay become congested and fail together, so they share one only in a tiny network.
        """
        if guard.id in self._tested_middles:
            return self._tested_middles[guard.id]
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
        """Draws a relay for one hop, in proportion to its weight.

        A relay that already carries many of the user's circuits is drawn less often, because its failure
        would break them all.
        """
        hops = sum(busy.values())

        def weight_factor(relay: Relay) -> float:
            if self._related(relay, others):
                return 0
            part = (1 + hops * relay.capacity / self._weights.capacity) / (1 + busy.get(relay.id, 0))
            return self._failure_weight_factor(relay, now) * min(1, part) ** 2

        return self._weights.others[side].draw(self._random, weight_factor)

    def _ranked(self, relays: Sequence[Relay], busy: Mapping[bytes, int], now: float) -> list[Relay]:
        """Sorts guards by score, best first.

        Guards are ranked instead of drawn at random, because a user has too few circuits for chance to spread
        them evenly.
        """
        score = self._guard_score if self._lanes is None else self._lane_score
        pinned = {relay.id: self._lane_middles.get(relay.id, relay) for relay in relays}

        def rank(relay: Relay) -> float:
            room = self._loads.weight_factor(pinned[relay.id], [*pinned.values()], now)
            return -score(relay, busy, now) * room * self._random.uniform(1, GUARD_RANKING_JITTER_FACTOR)

        return sorted(relays, key=rank)

    def _guard_score(self, relay: Relay, busy: Mapping[bytes, int], now: float) -> float:
        """Scores a guard, so that a downloader's circuits are spread by the square root of guard capacity.

        Fast relays are already more likely to be chosen as guards. Weighting by capacity a second time would
        overload them.
        """
        weight_factor = self._failure_weight_factor(relay, now) * self._path_bias.weight_factor(relay.id, now)
        places = busy.get(relay.id, 0) + self._path_bias.cut_circuit_load.get(relay.id, 0)
        return weight_factor * math.sqrt(relay.capacity) / (1 + 2 * places)

    def _lane_score(self, guard: Relay, busy: Mapping[bytes, int], now: float) -> float:
        """Scores a seeder's lane by the capacity of its slower relay, its load, and its measured rate."""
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
            if self.has_failed_recently(relay, now)
            else self._penalties.weight_factor(relay, now)
        )

    def _unrelated(self, others: Iterable[Relay], relay: Relay) -> bool:
        return not self._related(relay, others)

    def _related(self, relay: Relay, others: Iterable[Relay]) -> bool:
        testing = self._directory_client.network.testing
        subnets = [provider_subnet(address, testing) for address in relay.addresses]
        return any(
            other.id == relay.id
            or (relay.family and other.family == relay.family)
            or any(provider_subnet(address, testing) in subnets for address in other.addresses)
            for other in others
        )
