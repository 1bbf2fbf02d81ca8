"""A circuit's place at one relay: what is common to every position in a path.

A hop has no timer. It acts on the originator's repeats, and `CircuitTable` sweeps away the abandoned.
"""

from typing import Protocol

from lanternfish.crypto import Opener, Sealer
from lanternfish.crypto.sealing import CELLS_PER_KEY
from lanternfish.host import Host
from lanternfish.link import DATA, Kind, Link, Links
from lanternfish.onion.handshake import Proposed, Verdict
from lanternfish.onion.layers import KEEPALIVE, layer_size
from lanternfish.onion.outbound import SILENT, SILENT_DESTROYS
from lanternfish.relay.closed_hops import ClosedHops

CREATED_RETENTION_S = 12.0  # longer than any originator repeats its CREATE
CIRCUIT_IDLE_TIMEOUT_S = 3 * KEEPALIVE


class HopTable(Protocol):
    host: Host
    links: Links
    closed_hops: ClosedHops

    def allows_repeat(self, now: float) -> bool: ...

    def answers_unknown_circuits(self, link: Link) -> bool: ...

    def forget(self, hop: "Hop") -> None: ...


class Hop:
    """A hop's side towards the originator. Subclasses say what lies beyond it."""

    __slots__ = (
        "_answer",
        "_circuit_id",
        "_flow_queue",
        "_link",
        "_opener",
        "_proposed",
        "_repeated",
        "_sealer",
        "_size",
        "_table",
        "closed",
        "heard_at",
    )

    def __init__(self, table: HopTable, link: Link, circuit_id: int, proposed: Proposed, now: float) -> None:
        self.heard_at = now  # only the originator's cells keep a circuit alive
        self.closed = False
        self._table = table
        self._link = link
        self._circuit_id = circuit_id
        self._flow_queue = link.flow_queue(circuit_id)
        self._repeated = False
        self._size = layer_size(proposed.depth)
        self._proposed: Proposed | None = proposed  # until answered
        self._answer: bytes | None = None  # our CREATED, while it may have to be repeated
        self._opener: Opener | None = None  # set, like the sealer, only while the circuit is open
        self._sealer: Sealer | None = None
        link.circuits[circuit_id] = self

    def on_cell(self, kind: Kind, body: bytes, now: float) -> None:
        if kind is DATA:
            inner = self._opener.open(body[: self._size]) if self._opener is not None else None
            if inner is None:
                self._table.host.drops["layer forged or replayed"] += 1
                return
            self.heard_at = now
            self._answer = None
            self._forward(inner, now)
        elif kind is Kind.CREATE:
            # Every originator sends two copies, so the first repeat is exempt from the rate limit.
            if not self._repeated or self._table.allows_repeat(now):
                self._repeated = True
                self._repeat(now)
            else:
                self._table.host.drops["CREATE repeated too often"] += 1
        elif kind is Kind.DESTROY:
            self.destroy(now, tell_previous=False)

    def on_link_lost(self, now: float) -> None:
        self.destroy(now, tell_previous=False)

    def sweep(self, now: float) -> None:
        quiet = now - self.heard_at
        if quiet > CREATED_RETENTION_S:
            self._answer = None
            if self._sealer is None or quiet > CIRCUIT_IDLE_TIMEOUT_S:
                self.destroy(now)
        elif self._sealer and self._opener and max(self._sealer.count, self._opener.number) >= CELLS_PER_KEY:
            self.destroy(now)

    def destroy(self, now: float, tell_previous: bool = True) -> None:
        if self.closed:
            return
        self.closed = True
        self._proposed = self._answer = self._opener = self._sealer = None
        self._link.circuits.pop(self._circuit_id, None)
        if tell_previous:
            if self._circuit_id & SILENT:
                self._table.closed_hops.add(self._link, self._circuit_id)
            for _ in range(1 if self._table.answers_unknown_circuits(self._link) else SILENT_DESTROYS):
                self._flow_queue.push(Kind.DESTROY, b"", now)
        self._flow_queue.close()
        self._table.forget(self)
        self._release(now)

    def _conclude(self, verdict: Verdict, rtt: float, inner: bytes, now: float) -> None:
        """Sends CREATED. After a refusal the hop stays without keys, only to repeat that answer."""
        assert self._proposed is not None
        keys, self._answer = self._proposed.answer(verdict, rtt, inner, self._table.host.random)
        self._proposed = None
        if verdict is Verdict.ACCEPTED:
            self._opener, self._sealer = Opener(keys.receive), Sealer(keys.send)
        self._flow_queue.push(Kind.CREATED, self._answer, now)

    def _repeat(self, now: float) -> None:
        if self._answer is not None:
            self._flow_queue.push(Kind.CREATED, self._answer, now)

    def _forward(self, inner: bytes, now: float) -> None:
        raise NotImplementedError

    def _release(self, now: float) -> None:
        """Lets go of whatever lies beyond this hop."""
        raise NotImplementedError
