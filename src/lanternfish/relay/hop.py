"""The state of one circuit at one relay, in the part that is common to every path position.

A hop has no timer. It retransmits only in response to the originator's retransmissions, and `CircuitTable`
periodically removes abandoned hops.
"""

from collections.abc import Hashable
from typing import Protocol

from lanternfish.crypto.sealing import CELLS_PER_KEY, NOTE_BITS, CellDecryptor, CellEncryptor
from lanternfish.host import Host
from lanternfish.link import DATA_CELL_KIND, CellKind, Link, Links
from lanternfish.onion.handshake import HopHandshake, HopVerdict
from lanternfish.onion.layers import (
    CELLS_BEFORE_DEFERENCE,
    CELLS_PER_LOAD_REPORT,
    CIRCUIT_KEEPALIVE_S,
    MAX_LEAD_CELLS,
    MIN_DEFERRING_RATE,
    onion_layer_size,
    weight_of_deference,
)
from lanternfish.onion.outbound import NO_DESTROY_REPLY_ID_BIT, SILENT_CIRCUIT_DESTROY_COPIES
from lanternfish.relay.closed_hops import ClosedHops
from lanternfish.relay.load import LoadMeter
from lanternfish.wire.sizes import ONION_LAYER_OVERHEAD, ONION_LAYERS

# A relay keeps its CREATED answer for this long, which is longer than any originator retransmits its CREATE.
CREATED_RETENTION_S = 12.0
CIRCUIT_IDLE_TIMEOUT_S = 3 * CIRCUIT_KEEPALIVE_S

# This many retransmitted CREATEs that arrive after the relay has answered are exempt from the shared rate
# limit. Anybody can observe that limit, and whether such a CREATE still arrives shows the round trip to the
# previous hop. A last hop could otherwise time the link between a seeder's guard and its middle.
FREE_REPEATS_AFTER_ANSWER = 2


class HopTable(Protocol):
    """The parts of a relay's circuit table that a hop uses."""

    host: Host
    links: Links
    closed_hops: ClosedHops
    load: LoadMeter

    @property
    def has_room_for_ciphers(self) -> bool: ...

    def allows_repeat(self, link: Link, now: float, earlier_repeats: int) -> bool: ...

    def answers_unknown_circuits(self, link: Link) -> bool: ...

    def forget(self, hop: "Hop") -> None: ...


class Hop:
    """One circuit's state at a relay, facing the circuit's originator.

    Subclasses either forward the cells or end the circuit.
    """

    __slots__ = (
        "_answer",
        "_asked_deference",
        "_cells",
        "_charged_repeats",
        "_circuit_id",
        "_counted_at",
        "_deference",
        "_flow_queue",
        "_free_repeats",
        "_is_open_guard",
        "_lead_cells",
        "_link",
        "_opener",
        "_proposed",
        "_sealer",
        "_size",
        "_table",
        "closed",
        "heard_at",
    )

    def __init__(
        self, table: HopTable, link: Link, circuit_id: int, proposed: HopHandshake, now: float
    ) -> None:
        # The time of the last cell from the originator. Cells in the other direction do not keep a circuit
        # alive.
        self.heard_at = now
        self.closed = False
        self._table = table
        self._link = link
        self._circuit_id = circuit_id
        self._flow_queue = link.create_flow_queue(circuit_id)
        # The number of duplicate CREATEs that are still exempt from the rate limit. It starts at one, because
        # every originator sends its CREATE twice.
        self._free_repeats = 1
        self._charged_repeats = 0
        self._cells = 0  # The DATA cells carried, in both directions.
        self._asked_deference = self._deference = 0
        self._lead_cells, self._counted_at = 0.0, now
        self._size = onion_layer_size(proposed.depth)
        # The decrypted CREATE request, kept until this relay has answered it.
        self._proposed: HopHandshake | None = proposed
        # This relay's CREATED answer, kept while it may need to be retransmitted.
        self._answer: bytes | None = None
        # The ciphers for this relay's onion layer, which exist only while the circuit is open.
        self._opener: CellDecryptor | None = None
        self._sealer: CellEncryptor | None = None
        # A guard has no ciphers, because its link to the originator already seals each cell.
        self._is_open_guard = False
        link.circuits[circuit_id] = self

    @property
    def carried_cells(self) -> int:
        return self._cells

    def charge_to(self, user: Hashable) -> None:
        """Names the user whose circuit this is, so that the uplink can rank that user's bursts last."""
        self._flow_queue.user = user

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        if kind is DATA_CELL_KIND:
            inner = body if self._is_open_guard else None
            if self._opener is not None:
                inner = self._opener.open(body, 0, self._size)
            if inner is None:
                self._table.host.drops["layer forged or replayed"] += 1
                return
            self.heard_at = now
            self._answer = None
            self._asked_deference = body[0] >> 8 - NOTE_BITS
            self._count_cell(now)
            self._forward(inner, now)
        elif kind is CellKind.CREATE:
            if self._admits_repeat(now):
                self._repeat(now)
            else:
                self._table.host.drops["CREATE repeated too often"] += 1
        elif kind is CellKind.DESTROY:
            self.destroy(now, tell_previous=False)

    def send_to_originator(self, inner: bytes, now: float) -> None:
        """Adds this relay's layer to a cell, without any padding that a link has added."""
        if self._sealer is not None:
            self._count_cell(now)
            sealed = self._sealer.seal(inner[: self._size - ONION_LAYER_OVERHEAD])
            self._flow_queue.push(DATA_CELL_KIND, sealed, now)
        elif self._is_open_guard:
            self._count_cell(now)
            self._flow_queue.push(DATA_CELL_KIND, inner, now)

    def keep_ciphers(self, keeps: bool) -> None:
        """Chooses between keeping the layer's two ciphers, and creating one for every cell."""
        if self._opener and self._sealer:
            self._opener.keeps_cipher = self._sealer.keeps_cipher = keeps
            if not keeps:
                self._opener.release_cipher()
                self._sealer.release_cipher()

    def on_link_lost(self, now: float) -> None:
        self.destroy(now, tell_previous=False)

    def expire_idle_state(self, now: float) -> None:
        quiet = now - self.heard_at
        if quiet > CREATED_RETENTION_S:
            self._answer = None
            if not (self._sealer or self._is_open_guard) or quiet > CIRCUIT_IDLE_TIMEOUT_S:
                self.destroy(now)
        elif self._sealer and self._opener and max(self._sealer.count, self._opener.number) >= CELLS_PER_KEY:
            self.destroy(now)

    def destroy(self, now: float, tell_previous: bool = True) -> None:
        if self.closed:
            return
        self.closed, self._is_open_guard = True, False
        self._proposed = self._answer = self._opener = self._sealer = None
        self._link.circuits.pop(self._circuit_id, None)
        if tell_previous:
            if self._circuit_id & NO_DESTROY_REPLY_ID_BIT:
                self._table.closed_hops.add(self._link, self._circuit_id)
            for _ in range(
                1 if self._table.answers_unknown_circuits(self._link) else SILENT_CIRCUIT_DESTROY_COPIES
            ):
                self._flow_queue.push(CellKind.DESTROY, b"", now)
        self._flow_queue.close()
        self._table.forget(self)
        self._release(now)

    def _conclude(self, verdict: HopVerdict, rtt: float, inner: bytes, now: float) -> None:
        """Answers the CREATE with a CREATED cell.

        After a refusal, the hop remains without keys, only so that it can retransmit that answer.
        """
        assert self._proposed is not None
        load = self._table.load.load_class(now)
        keys, self._answer = self._proposed.answer(verdict, rtt, inner, self._table.host.random, load)
        self._is_open_guard = verdict is HopVerdict.ACCEPTED and self._proposed.depth == ONION_LAYERS
        self._proposed = None
        self._free_repeats = FREE_REPEATS_AFTER_ANSWER
        if verdict is HopVerdict.ACCEPTED and not self._is_open_guard:
            self._opener = CellDecryptor(keys.receive, has_notes=True)
            self._sealer = CellEncryptor(keys.send, has_notes=True)
            self._sealer.note = load
            self.keep_ciphers(self._table.has_room_for_ciphers)
        self._flow_queue.push(CellKind.CREATED, self._answer, now)

    def _count_cell(self, now: float) -> None:
        self._cells += 1
        if not self._cells % CELLS_PER_LOAD_REPORT and self._sealer is not None:
            self._sealer.note = self._table.load.load_class(now)
        lead = max(0.0, self._lead_cells - (now - self._counted_at) * MIN_DEFERRING_RATE)
        self._lead_cells, self._counted_at = min(lead + 1, MAX_LEAD_CELLS), now
        deference = self._asked_deference if lead >= CELLS_BEFORE_DEFERENCE else 0
        if deference != self._deference:
            self._deference = deference
            self._set_weight(weight_of_deference(deference))

    def _set_weight(self, weight: float) -> None:
        self._flow_queue.weight = weight

    def _admits_repeat(self, now: float) -> bool:
        if self._free_repeats:
            self._free_repeats -= 1
            return True
        if self._proposed is None and self._answer is None:
            return False  # There is nothing to send again, so an old circuit cannot spend the rate limit.
        is_allowed = self._table.allows_repeat(self._link, now, self._charged_repeats)
        self._charged_repeats += is_allowed
        return is_allowed

    def _repeat(self, now: float) -> None:
        if self._answer is not None and not self._flow_queue.queued_cell_count:
            self._flow_queue.push(CellKind.CREATED, self._answer, now)

    def _forward(self, inner: bytes, now: float) -> None:
        raise NotImplementedError

    def _release(self, now: float) -> None:
        """Closes the onward part of the circuit: the next link, the service, or the spliced circuit."""
        raise NotImplementedError
