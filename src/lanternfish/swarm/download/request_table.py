"""The parcels that are under way, and who has been asked for which of their chunks.

It only keeps records: the scheduler makes the choices. Every chunk that a connection has been asked for
belongs to an open parcel.
"""

from collections.abc import Callable

from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.picker import PiecePicker
from lanternfish.swarm.download.throttle import Throttle
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, EVERYTHING
from lanternfish.wire.sizes import CHUNK

# Parcels in memory at once, from their first request until they are on disk. At the limit nothing new is
# started, which is also how a slow disk slows the download.
MAX_PARTIAL_PIECES = 640


class RequestTable:
    def __init__(self, picker: PiecePicker, throttle: Throttle, size_of: Callable[[int], int]) -> None:
        self.picker = picker
        self.throttle = throttle
        self.only: PeerState | None = None  # if set, only this peer is asked, or believed
        self.open: dict[int, PartialPiece] = {}  # oldest first
        self.with_unrequested_chunks: dict[int, PartialPiece] = {}
        self.received_chunks = 0
        self.wasted_chunks = 0
        self._size_of = size_of
        self._in_memory = 0

    @property
    def parcels_left(self) -> int:
        return self.picker.unstarted.bit_count() + len(self.open)

    @property
    def has_room(self) -> bool:
        return self._in_memory < MAX_PARTIAL_PIECES

    def start(self, number: int) -> PartialPiece:
        self.picker.unstarted ^= 1 << number
        self._in_memory += 1
        self.reopen(partial_piece := PartialPiece(number, self._size_of(number)))
        return partial_piece

    def ask(
        self, connection: DownloadConnection, partial_piece: PartialPiece, chunks: int, now: float
    ) -> None:
        connection.ask(partial_piece.number, chunks, now)
        self.throttle.spend(chunks.bit_count() * CHUNK)
        if connection not in partial_piece.connections:
            partial_piece.connections.append(connection)
        partial_piece.free &= ~chunks
        partial_piece.unasked_parity &= ~chunks
        if not partial_piece.free:
            self.with_unrequested_chunks.pop(partial_piece.number, None)

    def receive(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes
    ) -> PartialPiece | None:
        """Takes a chunk, and returns its parcel if that is now whole, or can be restored from its parity.

        Once the parcel has been verified, the caller must `finish` or `reopen` it.
        """
        bit = 1 << index
        if (asked_at := connection.asked_at.get(number, 0)) > connection.served_up_to:
            connection.served_up_to = asked_at
        asked = connection.settle(number, bit)
        partial_piece = self.open.get(number)
        if partial_piece is None or not (asked or partial_piece.missing & bit):
            self.wasted_chunks += 1
            return None
        # A chunk that was cancelled too late is still used, except while we are looking for a liar.
        if not asked and (partial_piece.failed_verification or self.only):
            return None
        connection.delivered += 1
        self.received_chunks += 1
        if index < CHUNKS_IN_PARCEL:
            partial_piece.chunks[index] = chunk
            partial_piece.senders[index] = connection.peer
            partial_piece.missing ^= bit
        else:
            partial_piece.parity.append((index, connection.peer, chunk))
            partial_piece.senders.append(connection.peer)
        partial_piece.lacking -= 1
        if partial_piece.free:
            partial_piece.free &= ~bit
        for other in partial_piece.connections:
            other.cancel(number, bit if partial_piece.lacking else EVERYTHING)
        if partial_piece.lacking:
            return None
        del self.open[number]
        self.with_unrequested_chunks.pop(number, None)
        partial_piece.connections = []
        # If the check fails again, this peer goes on, and not one that left wrong chunks and then withheld.
        partial_piece.held_for.pop(connection.peer, None)
        return partial_piece

    def finish(self, count: int = 1) -> None:
        """Notes that this many whole parcels have left memory."""
        self._in_memory -= count

    def reopen(self, partial_piece: PartialPiece) -> None:
        self.open[partial_piece.number] = self.with_unrequested_chunks[partial_piece.number] = partial_piece

    def release_for_duplication(self, connection: DownloadConnection) -> None:
        """Lets others be asked for a silent connection's chunks, without cancelling them there."""
        for number, chunks in connection.asked.items():
            self._set_free(self.open[number], chunks, connection)

    def take_back(self, connection: DownloadConnection, number: int, chunks: int) -> None:
        partial_piece = self.open[number]
        connection.cancel(number, chunks)
        self._set_free(partial_piece, chunks, connection)
        if partial_piece.untouched:
            # It goes back to the picker, since it may not be the rarest by the time a connection has room.
            del self.open[number], self.with_unrequested_chunks[number]
            self._in_memory -= 1
            self.picker.unstarted |= 1 << number

    def release(self, connection: DownloadConnection, parcels: int = -1) -> None:
        """Takes back what was asked of a connection, of these parcels or of all."""
        for number, chunks in list(connection.asked.items()):
            if parcels >> number & 1:
                self.take_back(connection, number, chunks)

    def start_over(self, parcels: int) -> None:
        """Forgets everything that is under way, and fetches these instead."""
        for partial_piece in self.open.values():
            for connection in partial_piece.connections:
                connection.cancel(partial_piece.number, EVERYTHING)
        self.open, self.with_unrequested_chunks, self._in_memory = {}, {}, 0
        self.picker.unstarted = parcels

    def _set_free(self, partial_piece: PartialPiece, chunks: int, by: DownloadConnection) -> None:
        chunks &= partial_piece.missing  # parity chunks are spares, which nobody else need be asked for
        for other in partial_piece.connections:
            if other is not by:
                chunks &= ~other.asked.get(partial_piece.number, 0)
        if chunks:
            partial_piece.free |= chunks
            self.with_unrequested_chunks[partial_piece.number] = partial_piece
