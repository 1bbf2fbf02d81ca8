"""A TCP connection as the links see it: it holds them back while it is full, and pays for its own overhead.

A stream carries the unchanged datagrams of one reader, so nobody else waits for its retransmissions.
"""

import math

from lanternfish.link.cell import CELL_WIRE_BYTES, CellKind
from lanternfish.link.encrypted.link import Link
from lanternfish.link.scheduling.uplink import CellTransmitter, FlowQueue, Uplink

# A stream takes between so many cells in one turn of the event loop. The number doubles while the socket
# accepts them all, and starts again when it does not. Any others stay in the fair queue.
MIN_BATCH_CELLS, MAX_BATCH_CELLS = 8, 64
# A stream whose overhead is this far ahead of its turns in the fair queue takes no cells until it has paid.
MAX_UNPAID_BYTES = 32 * CELL_WIRE_BYTES


class StreamAddress(tuple[str, int]):
    """The far end of one accepted connection, which equals no other address.

    A TCP port says nothing about the UDP port of the same number, which may be a listed relay's.
    """

    __slots__ = ()

    def __eq__(self, other: object) -> bool:
        return self is other

    def __ne__(self, other: object) -> bool:
        return self is not other

    def __hash__(self) -> int:
        return id(self)


class Stream(CellTransmitter):
    """Limits the cells that links put on one connection. The driver says how the socket is faring.

    Handshakes, larger headers and retransmissions use the uplink too. For those bytes the stream takes turns
    in the fair queue and sends nothing, so a relay's upload limit covers them.
    """

    def __init__(self, uplink: Uplink) -> None:
        super().__init__()
        self.is_open = True
        self.linked_at = -math.inf  # When a link last sent a cell here.
        self.used_at = -math.inf  # Likewise, for a link that carries circuits.
        self.unpaid_bytes = 0  # The overhead that has yet to have its turns.
        self._uplink = uplink
        self._batch = self._room = MIN_BATCH_CELLS
        self._is_written = True  # Whether the socket has taken every cell so far.
        self._full_links: list[Link] = []
        self._overhead = FlowQueue(uplink, self, 0)
        self._overhead.source = self._pay

    @property
    def is_in_debt(self) -> bool:
        return self.unpaid_bytes > MAX_UNPAID_BYTES

    def on_cell(self, link: Link, now: float) -> None:
        """Counts a cell that a link has just sent, and stops the link if there is no room for another."""
        self.linked_at = now
        if link.circuits:
            self.used_at = now
        self._room -= 1
        self._is_written = False
        if self._room <= 0 and not link.is_full:
            link.is_full = True
            self._full_links.append(link)

    def block(self) -> None:
        self._is_written, self._batch, self._room = False, MIN_BATCH_CELLS // 2, 0

    def unblock(self, now: float) -> None:
        """Records that the socket has taken everything so far."""
        self._is_written = True
        if not self.is_in_debt:
            if self._room <= 0:
                self._batch = min(2 * self._batch, MAX_BATCH_CELLS)
            self._room = self._batch
            self.resume_links(now)

    def charge(self, size: int, now: float) -> None:
        """Makes the uplink leave room for bytes that have been sent beyond those of the cells."""
        self.unpaid_bytes += size
        if self.unpaid_bytes > 0:
            self._overhead.wake(now)

    def close(self, now: float) -> None:
        """Lets the links go on, by whatever way they find next. Any overhead is still paid."""
        self.resume_links(now)
        self._overhead.close()
        for _ in range(math.ceil(min(self.unpaid_bytes, MAX_UNPAID_BYTES) / CELL_WIRE_BYTES)):
            self._overhead.push(CellKind.PONG, b"", now)
        del self._overhead  # A relay runs no full garbage collection, which a reference cycle would need.

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._uplink.count_departure(now)

    def _pay(self, now: float) -> bytes | None:
        if self.unpaid_bytes <= 0:
            return None
        was_held = self.is_in_debt
        self.unpaid_bytes -= CELL_WIRE_BYTES
        if was_held and self._is_written:
            self.unblock(now)
        return b""

    def resume_links(self, now: float) -> None:
        while self._full_links:
            self._uplink.resume(self._full_links.pop(), now)
