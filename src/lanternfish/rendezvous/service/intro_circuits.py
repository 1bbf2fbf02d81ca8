"""A seeder's circuits to its three introduction points, which it keeps open and rebuilds on failure."""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from lanternfish.directory import Relay, RelayList, Side
from lanternfish.host import Host
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.descriptors import (
    INTRO_CIRCUITS_PER_DESCRIPTOR,
    IntroCircuitAddress,
    intro_circuit_id,
)
from lanternfish.rendezvous.introduction import unbundle_introductions
from lanternfish.rendezvous.messages import (
    CLAIM_SECRET_SIZE,
    DEFER_UNTIL_CONFIRMED,
    LISTEN_ALONGSIDE,
    ServiceCommand,
    ServiceRequest,
    last_hop_failed,
)
from lanternfish.wire import Malformed, Reader

# One circuit of a set is pinged at the first interval, which finds an outage. While all are open, the others
# are pinged at the second, since a download needs only one of them.
INTRO_CIRCUIT_PING_INTERVAL_S, SPARE_INTRO_CIRCUIT_PING_INTERVAL_S = 5.0, 15.0
# A broken circuit is first rebuilt to the same introduction point, because changing the point requires
# announcing a new descriptor.
MAX_ATTEMPTS_PER_INTRO_POINT = 3
# The number of attempts to choose a relay that is not already one of our introduction points.
MAX_INTRO_POINT_DRAWS = 8
# Each of those attempts draws up to this many relays, to find one outside the others' family or subnet.
MAX_UNRELATED_POINT_DRAWS = 32
# Path selection treats each relay on an existing introduction circuit as carrying this many extra circuits,
# which keeps the introduction circuits on separate relays.
SHARED_HOP_PENALTY_CIRCUITS = 1000
NO_PATH_BACKOFF_S = 5.0
# The minimum time between builds of one introduction circuit, so that a relay that closes each circuit
# immediately cannot cause a tight loop.
MIN_REBUILD_INTERVAL_S = 1.0
# A circuit that broke, and was rebuilt on another circuit's lane, looks for a free lane after this long.
# By then, its old lane has passed a test or has been replaced by a backup.
SHARED_LANE_TOLERATED_S = 30.0


class IntroPointClaim(NamedTuple):
    """An introduction point, and the secret with which a seeder listens there."""

    relay_id: bytes
    claim: bytes

    def __repr__(self) -> str:
        return "IntroPointClaim()"

    @property
    def address(self) -> IntroCircuitAddress:
        return IntroCircuitAddress(self.relay_id, intro_circuit_id(self.claim))


class IntroCircuitSet:
    """Maintains the three introduction circuits that are listed in a seeder's descriptor."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        public: bool,
        now: float,
        *,
        on_introduction: Callable[[bytes, float], bytes],
        on_change: Callable[["IntroCircuitSet", float], None],
        inherited: Sequence[IntroPointClaim] = (),
    ) -> None:
        """`inherited` are the points at which the seeder listened before it restarted.

        `on_introduction` returns the answer to a roll call, which is otherwise empty.
        """
        self.is_inherited = bool(inherited)
        self._host = host
        self._circuits = circuits
        self._public = public
        self._on_introduction = on_introduction
        self._on_change = on_change  # Called when an introduction circuit is being rebuilt or has opened.
        # How many times an introduction circuit has opened while none of the others was open.
        self.times_became_reachable = 0
        self._listed_points: dict[bytes, Relay] = {}  # The points' records in the latest list, by relay id.
        self._members = [_OwnIntroCircuit(self, now) for _ in range(INTRO_CIRCUITS_PER_DESCRIPTOR)]
        for member, point in zip(self._members, inherited, strict=False):
            member.inherited = point
        self._addresses: tuple[IntroCircuitAddress, ...] | None = None  # Cleared whenever a point changes.

    @property
    def points(self) -> list[IntroPointClaim]:
        points = (IntroPointClaim(m.relay.id, m.claim) if m.relay else m.inherited for m in self._members)
        return [*filter(None, points)]

    @property
    def circuit_addresses(self) -> tuple[IntroCircuitAddress, ...]:
        """The addresses of the introduction circuits.

        Circuits that are still being built are included, so that the descriptor can be announced in parallel.
        """
        if self._addresses is None:
            self._addresses = tuple(point.address for point in self.points)
        return self._addresses

    @property
    def is_open(self) -> bool:
        return any(member.is_open for member in self._members)

    def follow_list(self, relays: RelayList, now: float) -> None:
        """Replaces any introduction point that is no longer listed, as downloaders could not reach it.

        A circuit whose guard and middle have become related is rebuilt. The introduction point is not
        compared with them, because it could change its family or its address in order to find the guard.
        """
        for member in self._members:
            if member.relay is None or relays.get_reachable(member.relay.id) is None:
                member.move_to_another_relay(now)
            elif member.circuit is not None and not self._public:
                guard, middle = (relays.get_reachable(hop.id) or hop for hop in member.circuit.path[:2])
                if self._circuits.paths.is_related(guard, [middle]):
                    member.rebuild(now)
        were_related = self._are_all_points_related()
        listed = (relays.get_reachable(member.relay.id) for member in self._members if member.relay)
        self._listed_points = {relay.id: relay for relay in listed if relay}
        # Only a change causes a new draw, because a small network may have no unrelated relay.
        if self._are_all_points_related() and not were_related:
            self._members[-1].move_to_another_relay(now)

    def _as_listed(self, point: Relay) -> Relay:
        return self._listed_points.get(point.id, point)

    def _are_all_points_related(self) -> bool:
        """Whether the last point shares a family or a subnet with each of the others."""
        points = [self._as_listed(member.relay) for member in self._members if member.relay]
        return len(points) == len(self._members) and all(
            self._circuits.paths.is_related(points[-1], [other]) for other in points[:-1]
        )

    def close(self, now: float) -> None:
        for member in self._members:
            member.close(now)

    def _pace_pings(self, now: float) -> None:
        are_all_open = all(member.is_open for member in self._members)
        for place, member in enumerate(self._members):
            is_spare = place and are_all_open
            interval = SPARE_INTRO_CIRCUIT_PING_INTERVAL_S if is_spare else INTRO_CIRCUIT_PING_INTERVAL_S
            if member.circuit:
                member.circuit.set_ping_interval(self._circuits.links.uplink.upkeep_slowdown * interval, now)

    def _path_to(self, relay: Relay, now: float) -> tuple[Relay, ...] | None:
        if self._public:
            return (relay,) if relay.side is Side.SEED else None
        return self._circuits.paths.choose_path(now, last=relay, busy=self._selection_counts())

    def _path_to_new_point(self, old: Relay | None, now: float) -> tuple[Relay, ...] | None:
        taken = [member.relay for member in self._members if member.relay is not None]
        if self._public:
            relay = self._circuits.paths.pick_relay(
                now, side=Side.SEED, avoid=list(map(self._as_listed, taken))
            )
            return None if relay is None else (relay,)
        usable = None
        for _ in range(MAX_INTRO_POINT_DRAWS):
            path = self._draw_path([self._as_listed(relay) for relay in taken if relay is not old], now)
            if path is not None and all(path[-1].id != relay.id for relay in taken):
                usable = path
                if path[-1].id not in self._relays_in_use():
                    break
        return usable

    def _draw_path(self, others: list[Relay], now: float) -> tuple[Relay, ...] | None:
        """Draws a path, if possible to a point that does not share a family or subnet with all the others.

        A downloader whose guards share it too would have no path to any of them.
        """
        paths, path = self._circuits.paths, None
        for _ in range(MAX_UNRELATED_POINT_DRAWS):
            if (path := paths.choose_path(now, busy=self._selection_counts())) is None:
                break
            is_kin = [path[-1].id != other.id and paths.is_related(path[-1], [other]) for other in others]
            if not (others and all(is_kin)):
                break
        return path

    def _relays_in_use(self) -> list[bytes]:
        return [relay.id for member in self._members if member.circuit for relay in member.circuit.path]

    def _selection_counts(self) -> Counter[bytes]:
        """Returns each relay's circuit count, inflated for the relays on existing introduction circuits.

        Path selection then avoids those relays, so that one relay's failure does not break several
        introduction circuits.
        """
        return self._circuits.circuits_per_relay + Counter(
            dict.fromkeys(self._relays_in_use(), SHARED_HOP_PENALTY_CIRCUITS)
        )


class _OwnIntroCircuit:
    """The seeder's end of one introduction circuit, which rebuilds itself when the circuit fails."""

    def __init__(self, owner: IntroCircuitSet, now: float) -> None:
        self.relay: Relay | None = None
        self.claim = b""
        self.inherited: IntroPointClaim | None = None  # The point to try first, until any has been chosen.
        self.circuit: Circuit | None = None
        self._owner = owner
        # The introduction point has confirmed that it registered the current circuit.
        self._confirmed = False
        self._failures = 0  # Consecutive failures at the current introduction point.
        self._is_displaced = False  # Whether the circuit may have left its lane because of a failure.
        self._built_at = now
        self._timer = owner._host.timer(self._build, now)
        self._spread_timer = owner._host.timer(self._move_to_free_lane)

    @property
    def is_open(self) -> bool:
        return self._confirmed and self.circuit is not None and self.circuit.is_open

    def move_to_another_relay(self, now: float) -> None:
        self.relay = self._owner._addresses = None
        self.rebuild(now)

    def rebuild(self, now: float) -> None:
        self.close(now)
        self._timer.set(now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._spread_timer.cancel()
        if self.circuit is not None:
            self.circuit.close(now)
            self.circuit = None

    def _build(self, now: float) -> None:
        owner = self._owner
        if wait := owner._circuits.build_delay_s(now):
            self._timer.set(now + max(wait, MIN_REBUILD_INTERVAL_S / 4))
            return
        path = owner._addresses = None
        if self.inherited:
            self.relay = owner._circuits.paths.reachable_relay_by_id(self.inherited.relay_id)
            self.claim = self.inherited.claim
        if self.relay is not None and self._failures < MAX_ATTEMPTS_PER_INTRO_POINT:
            path = owner._path_to(self.relay, now)
        if path is None:
            path = owner._path_to_new_point(self.relay, now)
            if path is None:
                # No other relay is available, so the old introduction point will be tried again.
                self._failures = 0
                self._timer.set(now + NO_PATH_BACKOFF_S)
                return
            self.relay, self.claim, self._failures = (
                path[-1],
                owner._host.random.randbytes(CLAIM_SECRET_SIZE),
                0,
            )
        self._built_at, self.inherited = now, None
        self._confirmed = False
        flags = DEFER_UNTIL_CONFIRMED + LISTEN_ALONGSIDE * owner.is_inherited
        request = bytes([ServiceRequest.LISTEN]) + self.claim + flags
        self.circuit = owner._circuits.build(
            path,
            request,
            now,
            on_open=self._on_circuit_open,
            on_cell=self._receive,
            on_close=self._on_circuit_failed,
        )
        owner._pace_pings(now)
        owner._on_change(owner, now)

    def _on_circuit_open(self, _reply: bytes, now: float) -> None:
        assert self.circuit is not None
        self.circuit.confirm_to_last_hop(now, self._on_registered)

    def _on_registered(self, _reply: bytes, now: float) -> None:
        owner = self._owner
        self._confirmed = True
        self._failures = 0
        if self._is_displaced:
            self._is_displaced = False
            self._spread_timer.set(now + SHARED_LANE_TOLERATED_S)
        owner._pace_pings(now)
        owner.times_became_reachable += not any(
            member.is_open for member in owner._members if member is not self
        )
        owner._on_change(owner, now)

    def _move_to_free_lane(self, now: float) -> None:
        """Rebuilds the circuit if it shares its lane, so that one relay's failure does not break both."""
        others = [each.circuit for each in self._owner._members if each is not self and each.is_open]
        if self.circuit and any(other and other.path[0] == self.circuit.path[0] for other in others):
            self.rebuild(now)

    def _receive(self, command: int, payload: bytes, now: float) -> None:
        reader, answers = Reader(payload), b""
        try:
            while (
                command == ServiceCommand.INTRODUCTIONS
                and reader.remaining > 2
                and (each := reader.read_length_prefixed())
            ):
                for introduction in unbundle_introductions(each):
                    if answer := self._owner._on_introduction(introduction, now):
                        answers += answer
        except Malformed:
            self._owner._host.drops["malformed introductions"] += 1
        if answers and self.circuit:
            self.circuit.send(ServiceCommand.PRESENT, answers, now)

    def _on_circuit_failed(self, why: CloseReason, now: float) -> None:
        assert self.circuit is not None
        if last_hop_failed(self.circuit, why):
            self._failures = MAX_ATTEMPTS_PER_INTRO_POINT
        elif why is not CloseReason.GUARD_LOST:
            self._failures += 1
        if self.circuit.has_opened and len(self.circuit.path) > 1:
            # The lane may be failing, so the circuit is rebuilt along another while this one is tested.
            self._owner._circuits.paths.on_failure_beyond_guard(self.circuit.path[0], now)
            self._is_displaced = True
        self.circuit = None
        self._owner._pace_pings(now)
        self._timer.set(max(now, self._built_at + MIN_REBUILD_INTERVAL_S))
