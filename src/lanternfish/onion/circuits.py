"""Builds a user's circuits, and reports their outcomes to path selection and to the retry budget."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.client import PathSelector
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Link, Links
from lanternfish.onion.circuit import Circuit, CloseReason
from lanternfish.onion.lane_delay import DelayedLink
from lanternfish.onion.retry_budget import RetryBudget
from lanternfish.onion.seed_guards import SeedGuards
from lanternfish.onion.unknown_circuits import UnknownCircuitResponder
from lanternfish.wire import sizes

LAST_HOP_INDEX = sizes.HOPS_PER_CIRCUIT - 1
# The ways in which a guard could end an open circuit without breaking its link to the user.
CLOSED_BY_OTHERS_REASONS = (
    CloseReason.DESTROYED,
    CloseReason.SILENT,
    CloseReason.FORGED,
)

# No circuit is started while this node's uplink has more than this much traffic queued. Additional circuits
# would delay the existing ones, which would then time out and be replaced too.
MAX_UPLINK_BACKLOG_S = 0.25
# A downloader's CREATE cells to one guard are this far apart, or a crowd's would fill that guard's downlink.
CREATE_SPACING_S = 0.04
# A user with more open circuits than this is past its start, and the spacing falls with their number squared.
MAX_STARTING_CIRCUITS = 24

# A circuit that somebody else closed still counts towards its guard's load for the rest of a typical
# circuit's lifetime. Circuits that last less than this long, such as single requests, are left out of that
# typical lifetime because they would make it too short.
SHORT_LIVED_CIRCUIT_S = 1.0

# The number of guards whose delay queues are cached for reuse. The least recently used queue is dropped from
# the cache, but keeps serving its existing circuits.
MAX_DELAYED_LINKS = 6
MAX_FIRST_LINKS = 8  # More than a user has guards on one side. Older links are forgotten.
# A levelled circuit's round trip beyond its guard is padded to this, which is two of the longest links.
LEVELLED_RTT_S = 0.6


class CircuitManager:
    """Builds and tracks all of a user's circuits in one role, either downloading or seeding."""

    def __init__(
        self, host: Host, links: Links, paths: PathSelector, seed_guards: SeedGuards | None = None
    ) -> None:
        self.paths = paths
        # Shared between a user's downloading and seeding roles. None for a node that can never seed.
        self.seed_guards = seed_guards
        # The number of open or half-built circuits through each relay, by relay id.
        self.circuits_per_relay: Counter[bytes] = Counter()
        self.budget = RetryBudget()
        self.is_sparing = False  # Set while the guards have a line. Nothing is then sent twice at once.
        self._host = host
        # A clock that counts in mean circuit lifetimes: it advances by about one each time that we have
        # closed as many circuits as are open.
        self._turnover = 0.0
        self._circuits: dict[Circuit, None] = {}  # Both open and half-built.
        # For each open circuit, the time at which it opened and the value of `_turnover` at that time.
        self._open: dict[Circuit, tuple[float, float]] = {}
        self._delayed_links: dict[bytes, DelayedLink] = {}  # Keyed by the guard's id.
        self._levelling: dict[Circuit, DelayedLink] = {}  # The levelled circuits that have not opened yet.
        # By first hop, the builds that have started since a circuit last opened there, with their times.
        self._unanswered_builds: dict[bytes, dict[Circuit, float]] = {}
        # The links on which circuits have begun lately, by first hop, with the latest last.
        self.first_links: dict[bytes, Link] = {}
        self.links = links
        links.on_unknown_circuit = UnknownCircuitResponder(links).answer_with_destroy

    def build_delay_s(self, now: float) -> float:
        """Returns how many seconds a caller must wait before starting a new circuit.

        A circuit that completes an operation already in progress may be built without waiting.
        """
        return max(self.budget.next_circuit_in_s(now), self.links.uplink.backlog_s - MAX_UPLINK_BACKLOG_S)

    def build(
        self,
        path: Sequence[Relay],
        request: bytes,
        now: float,
        *,
        on_open: Callable[[bytes, float], object],
        on_cell: Callable[[int, bytes, float], object],
        on_close: Callable[[CloseReason, float], object],
        padded: bool = False,
        levelled: bool = False,
    ) -> Circuit:
        """Builds a circuit along `path`, and delivers `request` to the last hop.

        The request's first byte selects a service, whose reply is passed to `on_open`. A downloader sets
        `padded` when an attacker could have chosen the last hop. The guard then pads its round trip to the
        middle, so that timing does not identify the guard. A seeder relies on lanes instead.

        A downloader sets `levelled` when its middle is one of few, so that many round trips could be matched
        with them. Once the circuit is open, its whole round trip beyond the guard is then padded.
        """
        link = self.links.connect(path[0].address, path[0].key, now)
        self.first_links.pop(path[0].id, None)
        self.first_links[path[0].id] = link
        evict_oldest_entries(self.first_links, MAX_FIRST_LINKS)
        if self.links.is_user:
            link.grant.start_slowly(path[0].capacity)
        if self.paths.side is Side.DOWNLOAD:
            growth = max(1, len(self._open) / MAX_STARTING_CIRCUITS)
            link.grant.create_spacing = CREATE_SPACING_S / growth**2
        low_retry = self.is_sparing or self.budget.is_backing_off(now)
        levelling = DelayedLink(self._host, link, self.links.uplink, 0) if levelled else None
        circuit = Circuit(
            self._host,
            self,
            link,
            path,
            request,
            now,
            on_open,
            on_cell,
            on_close,
            padded=padded,
            low_retry=low_retry,
            delayed_link=levelling or self._delayed_link_for(link, path),
        )
        self._circuits[circuit] = None
        if levelling:
            self._levelling[circuit] = levelling
        self.budget.spend(now)
        self._unanswered_builds.setdefault(path[0].id, {})[circuit] = now
        self.circuits_per_relay.update(relay.id for relay in self._counted_hops(path))
        return circuit

    def leave_unlisted_relays(self, listed: RelayList, now: float) -> None:
        """Closes the circuits through any relay that a new list lacks, and the link to such a first hop."""
        for circuit in list(self._circuits):
            if not all(listed.get_reachable_or_outbound(relay.id) for relay in circuit.path):
                circuit.abort(CloseReason.NOT_LISTED, now)
        for id, link in self.first_links.items():
            if not (listed.get_reachable_or_outbound(id) or link.closed):
                link.close(now)

    def stalled_first_hops(self, since: float) -> list[bytes]:
        """Returns the first hops where a build has waited since this time, and no circuit has opened."""
        return [id for id, builds in self._unanswered_builds.items() if next(iter(builds.values())) <= since]

    def on_circuit_opened(self, circuit: Circuit, now: float) -> None:
        self._unanswered_builds.pop(circuit.path[0].id, None)
        if levelling := self._levelling.pop(circuit, None):
            levelling.lengthen(max(0, LEVELLED_RTT_S - circuit.rtt + levelling.link.rtt))
            circuit.rtt += levelling.delay
        self._open[circuit] = now, self._turnover
        self.paths.on_circuit_opened(circuit.path, now)
        self.paths.on_loads_reported(circuit.path, circuit.loads, now)
        self.budget.on_circuit_opened(circuit.path[0].id, now)
        self._update_budget_rate(circuit, now)

    def on_rate_measured(self, circuit: Circuit, rate: float, now: float) -> None:
        self.paths.on_rate_measured(circuit.path, rate, now)

    def on_circuit_ended(self, circuit: Circuit, why: CloseReason | None, now: float) -> None:
        builds = self._unanswered_builds.get(circuit.path[0].id, {})
        if builds.pop(circuit, None) is not None and not builds:
            del self._unanswered_builds[circuit.path[0].id]
        self._circuits.pop(circuit, None)
        self._levelling.pop(circuit, None)
        opened_at, turnover_then = self._open.pop(circuit, (now, 0))
        if why is None and now > opened_at + SHORT_LIVED_CIRCUIT_S:
            part = 1 / (1 + len(self._open))
            self._turnover += part
            self.paths.on_own_circuits_closed(part)
        elif why in CLOSED_BY_OTHERS_REASONS and circuit.has_opened:
            if circuit.spare:
                self.paths.on_failure_beyond_guard(circuit.path[0], now, opened=True)
            else:
                self.paths.on_circuit_cut(circuit.path[0], math.exp(turnover_then - self._turnover))
        for relay in self._counted_hops(circuit.path):
            self.circuits_per_relay[relay.id] -= 1
            if not self.circuits_per_relay[relay.id]:
                del self.circuits_per_relay[relay.id]
        if circuit.failed_relay is not None:
            self._record_relay_failure(circuit, circuit.failed_relay, why, now)
        elif why in (CloseReason.TIMED_OUT, CloseReason.SILENT):
            self.penalise_suspect_hops(circuit, now)
        was_given_up = why is CloseReason.NOT_LISTED and circuit.failed_at is None
        if why is not None and not (circuit.has_opened or was_given_up):
            self._charge_failed_build(circuit, why, now)

    def penalise_suspect_hops(self, circuit: Circuit, now: float) -> None:
        """Lowers the selection weights of a slow circuit's relays, when the relay at fault is unknown."""
        for relay in self._counted_hops(circuit.path):
            if relay in circuit.suspect_hops(now):
                self.paths.penalise_relay(relay, now)

    def _delayed_link_for(self, link: Link, path: Sequence[Relay]) -> DelayedLink | None:
        """Returns the queue that adds this path's secret delay, or None if the path has no such delay."""
        delay = self.paths.secret_delay_s(path)
        if delay is None:
            return None
        delayed = self._delayed_links.pop(path[0].id, None)
        if delayed is None or delayed.link is not link or delayed.delay != delay:
            delayed = DelayedLink(self._host, link, self.links.uplink, delay)
        self._delayed_links[path[0].id] = delayed
        evict_oldest_entries(self._delayed_links, MAX_DELAYED_LINKS)
        return delayed

    def _charge_failed_build(self, circuit: Circuit, why: CloseReason, now: float) -> None:
        """Charges a failed build to the retry budget.

        A failure at the last hop is not charged, because an attacker may have chosen that relay.
        """
        first_hop = circuit.path[0]
        if why is CloseReason.GUARD_LOST:
            self.budget.on_first_hop_timeout(first_hop.id)
        elif why is CloseReason.REFUSED:
            # The path had room. Otherwise false invitations, which never succeed, would prolong a backoff.
            if self.budget.is_backing_off(now):
                self.budget.on_circuit_opened(first_hop.id, now)
        elif circuit.failed_at != LAST_HOP_INDEX:
            charge = (
                self.budget.on_circuit_refused
                if why in (CloseReason.BUSY, CloseReason.TIMED_OUT)
                else self.budget.on_later_hop_timeout
            )
            charge(first_hop.id, now)
            self.paths.on_failure_beyond_guard(first_hop, now, not_listed=why is CloseReason.NOT_LISTED)
        self._update_budget_rate(circuit, now)

    def _update_budget_rate(self, circuit: Circuit, now: float) -> None:
        if len(circuit.path) > 1:
            self.budget.select_best_first_hop([guard.id for guard in self.paths.refresh_guards(now)], now)
        else:  # A public seeder's one-hop circuits do not use guards.
            self.budget.select_best_first_hop(self.budget.recent_first_hop_ids, now)

    def _counted_hops(self, path: Sequence[Relay]) -> Sequence[Relay]:
        """Returns the hops of a path that are counted in `circuits_per_relay`.

        A seeder's last hop is not counted. Peers choose that relay, and could otherwise steer the seeder away
        from a guard by naming the guard as their rendezvous point.
        """
        return path[:2] if self.paths.side is Side.SEED else path

    def _record_relay_failure(
        self, circuit: Circuit, relay: Relay, why: CloseReason | None, now: float
    ) -> None:
        """Tells path selection that a relay caused a circuit to fail.

        A guard is judged only by our own link to it. If other relays' reports counted, those relays could
        force us to change guards.
        """
        if circuit.failed_at == 0:
            if why is CloseReason.GUARD_LOST and len(circuit.path) > 1:
                self.paths.on_guard_failed(relay, now)
                self.links.uplink.estimator.on_link_lost(now)
            else:
                self.paths.on_relay_failed(relay, now)
        elif all(relay.id != guard.id for guard in self.paths.refresh_guards(now)):
            self.paths.on_relay_failed(relay, now)
