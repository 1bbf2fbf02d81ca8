"""The interface that links offer to higher layers: circuits, flow queues and messages."""

import math
from abc import abstractmethod
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.cell import CELL_KIND_SHIFT, CIRCUIT_CELL_KINDS, CIRCUIT_ID_MASK, CellKind
from lanternfish.link.scheduling.uplink import CellTransmitter, FlowQueue, Uplink
from lanternfish.wire import Address, Malformed, Reader, sizes
from lanternfish.wire.reader import length_prefixed


class CircuitEndpoint(Protocol):
    """Receives the cells of one circuit on one link, and is told if the link is lost."""

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None: ...

    def on_link_lost(self, now: float) -> None: ...


class LinkDispatcher(Protocol):
    """Receives a link's messages, and the cells whose circuit the link does not know."""

    host: Host
    on_unknown_circuit: Callable[["Link", CellKind, int, bytes, float], None]
    message_handlers: dict[int, Callable[["Link", bytes, float], None]]


class Link(CellTransmitter):
    """An association with one neighbouring node, which carries the cells of many circuits."""

    __slots__ = (
        "_common_flow_queue",
        "_dispatcher",
        "_host",
        "_uplink",
        "address",
        "circuits",
        "closed",
        "healthy_at",
        "heard_at",
        "neighbour_key",
        "outgoing",
        "rtt",
        "standing",
    )

    def __init__(
        self, dispatcher: LinkDispatcher, uplink: Uplink, address: Address, outgoing: bool, now: float
    ) -> None:
        super().__init__()
        self.address = address
        # Whether this node opened the link. Only the opener may create circuits on a link, unless it is a
        # standing link.
        self.outgoing = outgoing
        # Whether this node opened the link and keeps it open, so that the neighbour can create circuits on it
        # too.
        self.standing = False
        # The public key of the neighbour that opened this link, once the neighbour has proved its identity.
        self.neighbour_key = b""
        self.closed = False
        self.rtt = 0.0
        self.heard_at = now
        # The last time that the neighbour reported low loss and low queueing delay for the cells that this
        # node sends.
        self.healthy_at = -math.inf
        self.circuits: dict[int, CircuitEndpoint] = {}
        self._dispatcher = dispatcher
        self._host = dispatcher.host
        self._uplink = uplink
        # The queue for cells that belong to no circuit. It is created on demand, because most links never
        # need one.
        self._common_flow_queue: FlowQueue | None = None

    @property
    def is_neighbour_busy(self) -> bool:
        """Whether the neighbour answered the handshake with only a cookie, so it is alive but overloaded."""
        return False

    @property
    def queued_message_count(self) -> int:
        return self._common_flow_queue.queued_cell_count if self._common_flow_queue else 0

    def create_flow_queue(self, circuit_id: int, through: CellTransmitter | None = None) -> FlowQueue:
        """Creates a circuit's queue in the uplink.

        If `through` is given, the queue's cells go to it instead of directly to this link.
        """
        return FlowQueue(self._uplink, self, circuit_id, through)

    def send(self, kind: CellKind, circuit_id: int, body: bytes, now: float) -> None:
        """Sends a cell that has no flow queue of its own, such as a directory message.

        All such cells on a link share one flow queue, so provoking many of them gains an attacker no extra
        bandwidth.
        """
        self._common_flow_queue = self._common_flow_queue or self.create_flow_queue(0)
        self._common_flow_queue.push(kind, body, now, circuit_id)

    def send_message(self, message_type: int, body: bytes, now: float) -> None:
        self.send(CellKind.MESSAGE, 0, bytes([message_type]) + length_prefixed(body), now)

    def set_message_weight(self, weight: float) -> None:
        """Gives this link's messages `weight` times an ordinary flow queue's share of the uplink."""
        self._common_flow_queue = self._common_flow_queue or self.create_flow_queue(0)
        self._common_flow_queue.weight = weight

    def ping(self, now: float) -> None:
        """Asks the neighbour for a sign of life, if the link crosses the network."""

    def postpone_idle_timeout(self, now: float) -> None:
        """Postpones the idle timeout of an outgoing link to nearly a whole timeout from now."""

    @abstractmethod
    def close(self, now: float) -> None:
        """Closes the link, and notifies each of its circuits."""

    def _deliver(self, head: int, body: bytes, now: float) -> None:
        kind, circuit_id = head >> CELL_KIND_SHIFT, head & CIRCUIT_ID_MASK
        if kind == CellKind.MESSAGE:
            self._deliver_message(body, now)
        elif endpoint := self.circuits.get(circuit_id):
            endpoint.on_cell(CIRCUIT_CELL_KINDS[kind], body, now)
        else:
            self._dispatcher.on_unknown_circuit(self, CIRCUIT_CELL_KINDS[kind], circuit_id, body, now)

    def _deliver_message(self, body: bytes, now: float) -> None:
        reader = Reader(body)
        try:
            handler, message = (
                self._dispatcher.message_handlers[reader.uint(1)],
                reader.read_length_prefixed(),
            )
        except (KeyError, Malformed):
            self._host.drops["bad link message"] += 1
        else:
            handler(self, message, now)

    def _lose(self, circuit_ids: list[int], now: float) -> None:
        for circuit_id in circuit_ids:
            if endpoint := self.circuits.pop(circuit_id, None):
                endpoint.on_link_lost(now)

    def _lose_all_soon(self, now: float) -> None:
        # The circuits are notified from a timer, because the caller of `close` may be one of those circuits.
        self._host.timer(lambda now: self._lose(list(self.circuits), now), now)


class LoopbackLink(Link):
    """One end of a relay's link to itself, whose cells never leave the process."""

    def __init__(
        self,
        dispatcher: LinkDispatcher,
        uplink: Uplink,
        address: Address,
        now: float,
        other: "LoopbackLink | None" = None,
    ) -> None:
        super().__init__(dispatcher, uplink, address, other is None, now)
        self.is_open = True
        self._other = other or LoopbackLink(dispatcher, uplink, address, now, self)
        # The cells from the other end that await delivery. The list is emptied in every iteration of the
        # event loop.
        self._arrived: list[tuple[int, bytes]] = []
        self._timer = self._host.timer(self._deliver_arrived)

    def close(self, now: float) -> None:
        for end in (self, self._other):
            end.is_open, end.closed = False, True
            end._lose_all_soon(now)

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._other._arrived.append((head, body.ljust(sizes.CELL_BODY_SIZE, b"\0")))
        self._other._timer.set_no_later_than(now)

    def _deliver_arrived(self, now: float) -> None:
        arrived, self._arrived = self._arrived, []
        self.heard_at = now
        for head, body in arrived:
            if self.is_open:
                self._deliver(head, body, now)
