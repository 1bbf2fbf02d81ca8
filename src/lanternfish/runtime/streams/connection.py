"""One TCP socket with its framing, which never blocks and holds little that it has not sent."""

import math
import socket
from typing import Protocol

from lanternfish.host.streams import MIN_LAG_S
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.encrypted.streams import MAX_BATCH_CELLS, Stream
from lanternfish.system.tcp import TcpUsage, measure_usage, restart_rate_search
from lanternfish.wire import Address, Malformed
from lanternfish.wire.sizes import CELL_SIZE

# Links stop at one batch. Handshakes do not wait in the fair queue, so those beyond this limit are dropped.
MAX_UNWRITTEN_CELLS = MAX_BATCH_CELLS + 8
# Where the kernel keeps no count, headers and retransmissions are taken to add this fraction.
ASSUMED_OVERHEAD_FRACTION = 0.08
# On a lossy path, BBR's estimate sinks to whatever it was lately offered, and hardly rises again. Its search
# is therefore restarted once the socket has been full for a time in this range. The time doubles whenever the
# socket has been full for more than the given fraction since, because then the limit is the path's own.
MIN_FULL_BEFORE_SEARCH_S, MAX_FULL_BEFORE_SEARCH_S, STILL_FULL_FRACTION = 0.5, 32.0, 1 / 3


class Codec(Protocol):
    """The methods of `framing.Framing`, which is costly to import."""

    @property
    def is_open(self) -> bool: ...

    def send(self, cells: list[bytes], now: float) -> bytes: ...

    def take_output(self) -> bytes: ...

    def receive(self, data: bytes, now: float) -> list[tuple[bytes, float]]: ...

    def close(self) -> None: ...


class Connection:
    """Carries the datagrams of one address. Its methods raise OSError or `Malformed` when it has failed."""

    def __init__(
        self, sock: socket.socket, codec: Codec, address: Address, stream: Stream, now: float
    ) -> None:
        self.sock, self.codec, self.address, self.stream = sock, codec, address, stream
        self.began_at = self.read_at = self.sent_at = now
        self.stalled_at = math.inf  # Since when the socket has been refusing bytes.
        self.retry_at = now
        self.was_open = self.has_carried = False
        self.is_over_memory = False
        self.queue_s = 0.0  # So much of a cell's lag may be a real queue, and not a wait for repairs.
        self.usage = self.counted_usage = TcpUsage(0, 0, 0, 0)  # The latter is in the node's totals.
        self._unwritten = b""
        self._searched_at, self._full_s, self._patience_s = now, 0.0, MIN_FULL_BEFORE_SEARCH_S
        self._written_bytes = self._read_bytes = self._charged_bytes = 0
        self._taken_paid_bytes = self._taken_sent_bytes = 0

    @property
    def held_bytes(self) -> int:
        """What the kernel may still send, or send again, as of the last `measure`."""
        return max(0, self._written_bytes - self.usage.acknowledged_bytes)

    def read(self, size: int, now: float) -> list[tuple[bytes, float]]:
        self.read_at = now
        try:
            data = self.sock.recv(size)
        except BlockingIOError:
            return []
        if not data:
            raise Malformed("the connection was closed")
        self._read_bytes += len(data)
        cells = self.codec.receive(data, now)
        self.has_carried |= bool(cells)
        return [(cell, max(MIN_LAG_S, lag_s - self.queue_s)) for cell, lag_s in cells]

    def queue(self, datagrams: list[bytes], now: float) -> int:
        """Takes datagrams for the next `write`, and returns how many it had to drop."""
        room = max(0, MAX_UNWRITTEN_CELLS - len(self._unwritten) // CELL_SIZE)
        cells = [datagram for datagram in datagrams if len(datagram) == CELL_SIZE][:room]
        self._unwritten += self.codec.send(cells, now)
        self._charged_bytes += CELL_WIRE_BYTES * len(cells)  # The uplink has counted so much already.
        self.sent_at = now
        return len(datagrams) - len(cells)

    def write(self, now: float) -> bool:
        """Gives the socket what it will take, and stops or resumes the links. Returns whether it took all."""
        self._unwritten += self.codec.take_output()
        if self._unwritten and not self.is_over_memory:
            try:
                written = self.sock.send(self._unwritten)
            except BlockingIOError:
                written = 0
            self._written_bytes += written
            self._unwritten = self._unwritten[written:]
        if self._unwritten:
            self.stalled_at = min(self.stalled_at, now)
            self.stream.block()
        else:
            if self.stalled_at < now:
                self._count_full_time(now - self.stalled_at, now)
            self.stalled_at = math.inf
            self.stream.unblock(now)
        return not self._unwritten

    def _count_full_time(self, seconds: float, now: float) -> None:
        self._full_s += seconds
        if self._full_s >= self._patience_s:
            was_in_vain = self._full_s > STILL_FULL_FRACTION * (now - self._searched_at)
            longer_s = min(2 * self._patience_s, MAX_FULL_BEFORE_SEARCH_S)
            self._patience_s = longer_s if was_in_vain else MIN_FULL_BEFORE_SEARCH_S
            self._searched_at, self._full_s = now, 0.0
            restart_rate_search(self.sock)

    def take_traffic(self, now: float) -> tuple[int, int]:
        """Returns the bytes that the shaper has paid for since the last call, and those that have left."""
        self.measure(now)
        paid, sent = self._charged_bytes - self.stream.unpaid_bytes, self.usage.sent_bytes
        traffic = paid - self._taken_paid_bytes, sent - self._taken_sent_bytes
        self._taken_paid_bytes, self._taken_sent_bytes = paid, sent
        return traffic

    def measure(self, now: float) -> None:
        """Updates `usage`, and charges the uplink for what was sent beyond the cells."""
        factor = 1 + ASSUMED_OVERHEAD_FRACTION
        self.usage = measure_usage(self.sock) or TcpUsage(
            round(factor * self._written_bytes), round(factor * self._read_bytes), 0, self._written_bytes
        )
        if self.usage.sent_bytes > self._charged_bytes:
            self.stream.charge(self.usage.sent_bytes - self._charged_bytes, now)
            self._charged_bytes = self.usage.sent_bytes
