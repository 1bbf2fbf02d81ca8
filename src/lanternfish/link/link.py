"""A link as the layers above see it: circuits, flow queues and messages, whatever carries its cells."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.cell import CIRCUIT_KINDS, CIRCUIT_MASK, KIND_SHIFT, Kind
from lanternfish.link.uplink import FlowQueue, Held, Transmitter, Uplink
from lanternfish.wire import Address, Malformed, Reader, sizes
from lanternfish.wire.reader import sized


class CircuitEndpoint(Protocol):
    """A circuit's end of a link, which receives that circuit's cells."""

    def on_cell(self, kind: Kind, body: bytes, now: float) -> None: ...

    def on_link_lost(self, now: float) -> None: ...


class LinkDispatcher(Protocol):
    """Where a link delivers messages, and cells for circuits that it does not know."""

    host: Host
    on_unknown_circuit: Callable[["Link", Kind, int, bytes, float], None]
    message_handlers: dict[int, Callable[["Link", bytes, float], None]]


class Link(ABC):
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
        "is_open",
        "neighbour_key",
        "outgoing",
        "rtt",
        "standing",
    )

    def __init__(
        self, dispatcher: LinkDispatcher, uplink: Uplink, address: Address, outgoing: bool, now: float
    ) -> None:
        self.address = address
        self.outgoing = (
            outgoing  # only the side that opened a link creates circuits on it, unless it is standing
        )
        self.standing = False  # we opened it, and keep it open so that the neighbour can create circuits too
        self.neighbour_key = b""  # of a neighbour that opened the link, and has since proved who it is
        self.is_open = False
        self.closed = False
        self.rtt = 0.0
        self.heard_at = now
        self.healthy_at = -math.inf  # when the neighbour last reported little loss and delay for our cells
        self.circuits: dict[int, CircuitEndpoint] = {}
        self._dispatcher = dispatcher
        self._host = dispatcher.host
        self._uplink = uplink
        self._common_flow_queue: FlowQueue | None = None  # most links never need one

    @property
    def is_neighbour_busy(self) -> bool:
        """Whether the neighbour sent a COOKIE but no REPLY, which means that it is alive and busy."""
        return False

    @property
    def messages_waiting(self) -> int:
        return self._common_flow_queue.waiting if self._common_flow_queue else 0

    def flow_queue(self, circuit_id: int, through: Transmitter | None = None) -> FlowQueue:
        """A circuit's queue in the uplink. `through` stands between that queue and this link."""
        return FlowQueue(self._uplink, through or self, circuit_id)

    def send(self, kind: Kind, circuit_id: int, body: bytes, now: float) -> None:
        """Sends a cell that has no flow queue of its own, such as a message.

        All such cells share one flow queue, so provoking many of them gains no priority.
        """
        self._common_flow_queue = self._common_flow_queue or self.flow_queue(0)
        self._common_flow_queue.push(kind, body, now, circuit_id)

    def send_message(self, message_type: int, body: bytes, now: float) -> None:
        self.send(Kind.MESSAGE, 0, bytes([message_type]) + sized(body), now)

    def set_message_weight(self, weight: float) -> None:
        """Gives this link's messages as many turns in the uplink as `weight` other flow queues."""
        self._common_flow_queue = self._common_flow_queue or self.flow_queue(0)
        self._common_flow_queue.weight = weight

    def renew(self, now: float) -> None:  # noqa: B027
        """Keeps a link that we opened from ending as idle, for nearly a whole timeout from now."""

    @abstractmethod
    def close(self, now: float) -> None:
        """Closes the link, and tells its circuits that it is lost."""

    @abstractmethod
    def transmit(self, head: int, body: bytes, now: float) -> None:
        """Sends a cell whose turn in the uplink has come."""

    @abstractmethod
    def hold(self, flow_queue: FlowQueue, cell: Held | None) -> None:
        """Called when a flow queue is given a cell, or is woken, while the link is not open."""

    def _deliver(self, head: int, body: bytes, now: float) -> None:
        kind, circuit_id = head >> KIND_SHIFT, head & CIRCUIT_MASK
        if kind == Kind.MESSAGE:
            self._deliver_message(body, now)
        elif endpoint := self.circuits.get(circuit_id):
            endpoint.on_cell(CIRCUIT_KINDS[kind], body, now)
        else:
            self._dispatcher.on_unknown_circuit(self, CIRCUIT_KINDS[kind], circuit_id, body, now)

    def _deliver_message(self, body: bytes, now: float) -> None:
        reader = Reader(body)
        try:
            handler, message = self._dispatcher.message_handlers[reader.uint(1)], reader.sized()
        except (KeyError, Malformed):
            self._host.drops["bad link message"] += 1
        else:
            handler(self, message, now)

    def _lose(self, circuit_ids: list[int], now: float) -> None:
        for circuit_id in circuit_ids:
            if endpoint := self.circuits.pop(circuit_id, None):
                endpoint.on_link_lost(now)

    def _lose_all_soon(self, now: float) -> None:
        # This is deferred, because the caller of `close` may be one of those circuits.
        self._host.timer(lambda now: self._lose(list(self.circuits), now), now)


class LoopbackLink(Link):
    """One end of a relay's link to itself. Its cells never leave the process."""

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
        self._arrived: list[tuple[int, bytes]] = []  # emptied in every turn
        self._timer = self._host.timer(self._deliver_arrived)

    def close(self, now: float) -> None:
        for end in (self, self._other):
            end.is_open, end.closed = False, True
            end._lose_all_soon(now)

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._other._arrived.append((head, body.ljust(sizes.BODY, b"\0")))
        self._other._timer.set_by(now)

    def hold(self, flow_queue: FlowQueue, cell: Held | None) -> None:
        """Drops the cell, since a loop that is not open never will be."""

    def _deliver_arrived(self, now: float) -> None:
        arrived, self._arrived = self._arrived, []
        self.heard_at = now
        for head, body in arrived:
            if self.is_open:
                self._deliver(head, body, now)
