"""Moves datagrams between a node and its TCP connections, on the node's own event loop."""

import socket
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

from lanternfish.host import Host
from lanternfish.link.encrypted.streams import StreamAddress
from lanternfish.runtime.errors import describe_os_error
from lanternfish.runtime.streams.connection import Connection
from lanternfish.runtime.udp import UdpSockets
from lanternfish.system.sockets import monotonic
from lanternfish.system.tcp import abort
from lanternfish.wire import Address, Malformed
from lanternfish.wire.sizes import CELL_SIZE

READ_AT_ONCE_BYTES = 32 * 1024
# In each turn, streams are read for about as long as a batch of UDP takes. Those left over go first next.
MAX_READING_S = 0.002
# A full socket is tried again after this long, or after this fraction of the time for which it has been full.
WRITE_RETRY_S, WRITE_RETRY_FRACTION = 0.004, 1 / 8
REVIEW_INTERVAL_S = 0.1
MAX_STALL_S = 10.0  # A connection that has not taken one batch in this time is closed.

Outbox = list[tuple[bytes, Address]]


class StreamCarrier(ABC):
    """A node's TCP sockets. Their traffic is counted, and muted, together with that of `udp`."""

    def __init__(self, host: Host, udp: UdpSockets) -> None:
        # The sockets to poll, each with its handler, unless it is a connection's.
        self._watched: dict[int, Callable[[float], None] | None] = {}
        self.has_changed = True  # Whether `descriptors` would now return something else.
        self._host, self._udp = host, udp
        self._connections: dict[int, Connection] = {}
        self._routes: dict[Address, Connection] = {}
        self._stalled: dict[Connection, None] = {}
        self._retry_timer = host.timer(self._retry_writes)
        self._review_timer = host.timer(self._review_all)

    def descriptors(self) -> list[int]:
        self.has_changed = False
        return list(self._watched)

    def receive(self, ready: list[int], deliver: Callable[[bytes, Address, float], None]) -> bool:
        """Reads the sockets that are ready. Returns False if some had to be left for the next turn."""
        began, connections = monotonic(), self._connections
        ready.sort(
            key=lambda each: connections[each].read_at if each in connections else began - WRITE_RETRY_S
        )
        for descriptor in ready:
            now = monotonic()
            if connection := connections.get(descriptor):
                self._read(connection, deliver, now)
            elif handler := self._watched.get(descriptor):
                handler(now)
            if monotonic() > began + MAX_READING_S:
                return False
        return True

    def send(self, outbox: Outbox, now: float) -> Outbox:
        """Sends the datagrams whose addresses have streams, and returns those that are left for UDP."""
        routes, others = self._routes, []
        batches: dict[Connection, list[bytes]] = {}
        for entry in outbox:
            if entry[1] in routes and len(entry[0]) == CELL_SIZE:  # A probe of the path's MTU is shorter.
                batches.setdefault(routes[entry[1]], []).append(entry[0])
            elif type(entry[1]) is StreamAddress:
                self._host.drops["stream closed"] += 1
            else:
                others.append(entry)
        for connection, datagrams in batches.items():
            self._write(connection, now, datagrams)
        return others

    def status(self) -> dict[str, Any]:
        return {"streams": len(self._routes)}

    def close(self) -> None:
        for connection in self._connections.values():
            connection.sock.close()

    @abstractmethod
    def _review(self, now: float) -> bool:
        """Closes whatever has outstayed its time. Returns whether anything but connections needs reviews."""

    def _on_open(self, connection: Connection, now: float) -> None:
        self._routes[connection.address] = connection
        self._host.streams.open[connection.address] = connection.stream

    def _watch(self, sock: socket.socket, handler: Callable[[float], None] | None = None) -> None:
        self._watched[sock.fileno()], self.has_changed = handler, True

    def _unwatch(self, sock: socket.socket) -> None:
        self._watched.pop(sock.fileno(), None)
        self.has_changed = True

    def _add(self, connection: Connection, now: float) -> None:
        self._connections[connection.sock.fileno()] = connection
        self._watch(connection.sock)
        self._review_timer.set_no_later_than(now + REVIEW_INTERVAL_S)

    def _unroute(self, connection: Connection) -> None:
        if self._routes.get(connection.address) is connection:
            del self._routes[connection.address], self._host.streams.open[connection.address]

    def _drop(self, connection: Connection, why: str, now: float) -> None:
        self._measure(connection, now)
        self._unroute(connection)
        self._unwatch(connection.sock)
        self._stalled.pop(connection, None)
        del self._connections[connection.sock.fileno()]
        abort(connection.sock)
        connection.codec.close()
        connection.stream.close(now)

    def _read(
        self, connection: Connection, deliver: Callable[[bytes, Address, float], None], now: float
    ) -> None:
        try:
            cells = connection.read(READ_AT_ONCE_BYTES, now)
        except (OSError, Malformed) as error:
            self._drop(connection, describe_failure(error), now)
            return
        if not self._write(connection, now):
            return
        if connection.codec.is_open and not connection.was_open:
            connection.was_open = True
            self._on_open(connection, now)
        self._udp.received += len(cells)
        streams = self._host.streams
        for cell, lag_s in cells:
            streams.lag_s = lag_s
            deliver(cell, connection.address, now)
        streams.lag_s = 0.0

    def _write(self, connection: Connection, now: float, datagrams: list[bytes] | None = None) -> bool:
        """Returns False if the connection has had to be closed."""
        try:
            if self._udp.is_muted:
                raise Malformed("the node is resting")
            if datagrams:
                if dropped := connection.queue(datagrams, now):
                    self._host.drops["stream full"] += dropped
                self._udp.sent += len(datagrams) - dropped
            if connection.write(now):
                self._stalled.pop(connection, None)
                return True
        except (OSError, Malformed) as error:
            self._drop(connection, describe_failure(error), now)
            return False
        self._stalled[connection] = None
        connection.retry_at = now + max(WRITE_RETRY_S, WRITE_RETRY_FRACTION * (now - connection.stalled_at))
        self._retry_timer.set_no_later_than(connection.retry_at)
        return True

    def _retry_writes(self, now: float) -> None:
        for connection in list(self._stalled):
            if now >= connection.retry_at:
                self._write(connection, now)
            else:
                self._retry_timer.set_no_later_than(connection.retry_at)

    def _measure(self, connection: Connection, now: float) -> None:
        connection.measure(now)
        before, connection.counted_usage = connection.counted_usage, connection.usage
        self._udp.sent_bytes += max(0, connection.usage.sent_bytes - before.sent_bytes)
        self._udp.received_bytes += max(0, connection.usage.received_bytes - before.received_bytes)

    def _review_all(self, now: float) -> None:
        for connection in list(self._connections.values()):
            if now > connection.stalled_at + MAX_STALL_S:
                self._drop(connection, "the connection has stalled", now)
            else:
                self._measure(connection, now)
        if self._review(now) or self._connections:
            self._review_timer.set(now + REVIEW_INTERVAL_S)


def describe_failure(error: Exception) -> str:
    return describe_os_error(error) if isinstance(error, OSError) else str(error)
