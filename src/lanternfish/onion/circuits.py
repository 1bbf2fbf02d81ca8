"""A user's circuits in one role, and what their fates teach about relays."""

from collections import Counter
from collections.abc import Callable, Sequence

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import PathSelector
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.onion.circuit import Circuit, Closed
from lanternfish.onion.handshake import Report
from lanternfish.onion.seed_guards import SeedGuards
from lanternfish.onion.unknown_circuits import UnknownCircuits

BACKLOGGED_ABOVE = 0.25


class Circuits:
    def __init__(
        self, host: Host, links: Links, paths: PathSelector, seed_guards: SeedGuards | None = None
    ) -> None:
        self.paths = paths
        self.seed_guards = seed_guards or SeedGuards(host)  # both roles of a user share it
        self.busy: Counter[bytes] = Counter()  # open or building circuits through each relay, by id
        self._host = host
        self.links = links
        links.on_stray = UnknownCircuits(links).disown

    @property
    def backlogged(self) -> bool:
        """Our uplink is behind. More circuits would make the others late, and those would be replaced too."""
        return self.links.uplink.backlog_s > BACKLOGGED_ABOVE

    def build(
        self,
        path: Sequence[Relay],
        request: bytes,
        now: float,
        *,
        on_open: Callable[[bytes, float], object],
        on_cell: Callable[[int, bytes, float], object],
        on_close: Callable[[Closed, float], object],
        padded: bool = False,
    ) -> Circuit:
        """The request's first byte names a service at the last hop, whose reply goes to `on_open`.

        `padded` is for a last hop that a stranger chose, and hides the guard from its timing. A seeder's
        circuits always are, as its middles last.
        """
        padded = padded or self.paths.side is Side.SEED
        link = self.links.connect(path[0].address, path[0].key, now)
        circuit = Circuit(
            self._host, self, link, path, request, now, on_open, on_cell, on_close, padded=padded
        )
        self.busy.update(relay.id for relay in self._counted(path))
        return circuit

    def opened(self, circuit: Circuit, reports: list[Report], now: float) -> None:
        for relay, report in zip(circuit.path, reports, strict=True):
            self.paths.observed(relay, report.fair_rate, now)

    def ended(self, circuit: Circuit, why: Closed | None, now: float) -> None:
        for relay in self._counted(circuit.path):
            self.busy[relay.id] -= 1
            if not self.busy[relay.id]:
                del self.busy[relay.id]
        if circuit.blamed is not None:
            self._blame(circuit, circuit.blamed, why, now)
        elif why in (Closed.TIMED_OUT, Closed.SILENT):
            self.doubt(circuit, now)

    def doubt(self, circuit: Circuit, now: float) -> None:
        """It is slow to open, and nothing says at which hop."""
        for relay in self._counted(circuit.path):
            if relay in circuit.suspects(now):
                self.paths.doubt(relay, now)

    def _counted(self, path: Sequence[Relay]) -> Sequence[Relay]:
        """Strangers choose a seeder's third hops. If those counted, they could steer it off its guards."""
        return path[:2] if self.paths.side is Side.SEED else path

    def _blame(self, circuit: Circuit, relay: Relay, why: Closed | None, now: float) -> None:
        """A guard is judged on our own link to it alone, or others could herd us off it."""
        if circuit.failed_at == 0:
            if why is Closed.GUARD_LOST and len(circuit.path) > 1:
                self.paths.guard_failed(relay, now)
            else:
                self.paths.failed(relay, now)
        elif all(relay.id != guard.id for guard in self.paths.guards(now)):
            self.paths.failed(relay, now)
