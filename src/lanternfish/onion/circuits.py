"""A user's circuits in one role: builds them, and reports their failures to paths and the retry budget."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import PathSelector
from lanternfish.host import Host, trim
from lanternfish.link import Link, Links
from lanternfish.onion.circuit import Circuit, CloseReason
from lanternfish.onion.lane_delay import DelayedLink
from lanternfish.onion.retry_budget import RetryBudget
from lanternfish.onion.seed_guards import SeedGuards
from lanternfish.onion.unknown_circuits import UnknownCircuitResponder
from lanternfish.wire import sizes

LAST_HOP_INDEX = sizes.HOPS - 1
CLOSED_BY_OTHERS_REASONS = (
    CloseReason.DESTROYED,
    CloseReason.SILENT,
    CloseReason.FORGED,
)  # how a guard can end a circuit and keep its link

# No circuit is begun while our own uplink has more seconds queued than this. More circuits would make the
# others late, and those would then be replaced too.
MAX_UPLINK_BACKLOG_S = 0.25

# A cut circuit keeps its place at its guard for the rest of the time that we keep a circuit open. Circuits
# that only fetch an answer, and so are open for less than this, would make that time too short.
SHORT_LIVED_CIRCUIT_S = 1.0

MAX_DELAYED_LINKS = 6  # then the least recently used is left to the circuits that it still has


class CircuitManager:
    def __init__(
        self, host: Host, links: Links, paths: PathSelector, seed_guards: SeedGuards | None = None
    ) -> None:
        self.paths = paths
        self.seed_guards = seed_guards or SeedGuards(host)  # both roles of a user share it
        self.circuits_per_relay: Counter[bytes] = (
            Counter()
        )  # open or building circuits through each relay, by id
        self.budget = RetryBudget()
        self._host = host
        self._turnover = 0.0  # rises by one in the time for which we keep a circuit open, on average
        self._open: dict[Circuit, tuple[float, float]] = {}  # when each opened, and the turnover then
        self._delayed_links: dict[bytes, DelayedLink] = {}  # by guard id
        self.links = links
        links.on_unknown_circuit = UnknownCircuitResponder(links).answer_with_destroy

    def build_delay_s(self, now: float) -> float:
        """Seconds until a new circuit may be begun. A step that finishes something under way need not ask."""
        return max(self.budget.wait(now), self.links.uplink.backlog_s - MAX_UPLINK_BACKLOG_S)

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
    ) -> Circuit:
        """Builds a circuit. The request's first byte names a service, whose reply goes to `on_open`.

        `padded` is for a downloader's last hop that a stranger chose, and hides the guard from its timing. A
        seeder has lanes for that instead.
        """
        link = self.links.connect(path[0].address, path[0].key, now)
        low_retry = self.budget.is_backing_off(now)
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
            delayed_link=self._delayed_link_for(link, path),
        )
        self.budget.spend(now)
        self.circuits_per_relay.update(relay.id for relay in self._counted_hops(path))
        return circuit

    def opened(self, circuit: Circuit, now: float) -> None:
        self._open[circuit] = now, self._turnover
        self.paths.opened(circuit.path, now)
        self.budget.opened(circuit.path[0].id, now)
        self._update_budget_rate(circuit, now)

    def measured(self, circuit: Circuit, rate: float, now: float) -> None:
        self.paths.measured(circuit.path, rate, now)

    def ended(self, circuit: Circuit, why: CloseReason | None, now: float) -> None:
        opened_at, turnover_then = self._open.pop(circuit, (now, 0))
        if why is None and now > opened_at + SHORT_LIVED_CIRCUIT_S:
            part = 1 / (1 + len(self._open))
            self._turnover += part
            self.paths.closed(part)
        elif why in CLOSED_BY_OTHERS_REASONS and circuit.has_opened:
            if circuit.spare:
                self.paths.failed_through(circuit.path[0], now, opened=True)
            else:
                self.paths.cut(circuit.path[0], math.exp(turnover_then - self._turnover))
        for relay in self._counted_hops(circuit.path):
            self.circuits_per_relay[relay.id] -= 1
            if not self.circuits_per_relay[relay.id]:
                del self.circuits_per_relay[relay.id]
        if circuit.failed_relay is not None:
            self._record_relay_failure(circuit, circuit.failed_relay, why, now)
        elif why in (CloseReason.TIMED_OUT, CloseReason.SILENT):
            self.penalise_suspect_hops(circuit, now)
        if why is not None and not circuit.has_opened:
            self._charge_failed_build(circuit, why, now)

    def penalise_suspect_hops(self, circuit: Circuit, now: float) -> None:
        """Lowers the weights of a slow circuit's suspect hops, when nothing says which is at fault."""
        for relay in self._counted_hops(circuit.path):
            if relay in circuit.suspect_hops(now):
                self.paths.penalise(relay, now)

    def _delayed_link_for(self, link: Link, path: Sequence[Relay]) -> DelayedLink | None:
        """What adds the secret delay to the circuits of this path's lane, if it has one."""
        delay = self.paths.delay(path)
        if delay is None:
            return None
        delayed = self._delayed_links.pop(path[0].id, None)
        if delayed is None or delayed.link is not link or delayed.delay != delay:
            delayed = DelayedLink(self._host, link, delay)
        self._delayed_links[path[0].id] = delayed
        trim(self._delayed_links, MAX_DELAYED_LINKS)
        return delayed

    def _charge_failed_build(self, circuit: Circuit, why: CloseReason, now: float) -> None:
        """Charges a failed build to the retry budget.

        The last hop's failure is exempt: a stranger may have chosen it.
        """
        first_hop = circuit.path[0]
        if why is CloseReason.GUARD_LOST:
            self.budget.first_hop_timed_out(first_hop.id)
        elif why is not CloseReason.REFUSED and circuit.failed_at != LAST_HOP_INDEX:
            charge = (
                self.budget.refused
                if why in (CloseReason.BUSY, CloseReason.TIMED_OUT)
                else self.budget.later_hop_timed_out
            )
            charge(first_hop.id, now)
            self.paths.failed_through(first_hop, now)
        self._update_budget_rate(circuit, now)

    def _update_budget_rate(self, circuit: Circuit, now: float) -> None:
        if len(circuit.path) > 1:
            self.budget.select_best_first_hop([guard.id for guard in self.paths.guards(now)], now)
        else:  # a public seeder has no guards for these
            self.budget.select_best_first_hop(self.budget.first_hops, now)

    def _counted_hops(self, path: Sequence[Relay]) -> Sequence[Relay]:
        """The hops that count as busy.

        A seeder's third does not, or strangers could steer it off its guards.
        """
        return path[:2] if self.paths.side is Side.SEED else path

    def _record_relay_failure(
        self, circuit: Circuit, relay: Relay, why: CloseReason | None, now: float
    ) -> None:
        """Holds a failure against a relay.

        A guard is judged by our own link to it alone, or other relays could herd us off it.
        """
        if circuit.failed_at == 0:
            if why is CloseReason.GUARD_LOST and len(circuit.path) > 1:
                self.paths.guard_failed(relay, now)
            else:
                self.paths.failed(relay, now)
        elif all(relay.id != guard.id for guard in self.paths.guards(now)):
            self.paths.failed(relay, now)
