"""Records the parcels being downloaded, and which chunks are requested on which connection.

This module only keeps records, and the scheduler makes the decisions. Every outstanding chunk of every
connection belongs to a parcel that is open in this table.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from lanternfish.host import evict_oldest_entries
from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.picker import PiecePicker
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.download.unpacking import SizeForecast
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, FULL_BITSET, PARITY_CHUNKS_BITSET, chunk_count
from lanternfish.swarm.packed_parcel import PLAIN
from lanternfish.wire.sizes import CHUNK_SIZE

# At most this many parcels are in memory, counted from their first request until they are on disk. At the
# limit no new parcel is started.
MAX_PARTIAL_PIECES = 640
# This many peers may each keep what they have sent of one parcel that failed verification, for their next
# turn. That takes at most 16 MiB.
MAX_UNFINISHED_COPIES = 64

# A seeder may put any byte in a chunk's index, whether the chunk is data or parity.
_BIT_OF_CHUNK = tuple(bits.bitset_of([index]) for index in range(2 * CHUNKS_IN_PARCEL))


class _UnfinishedCopy(NamedTuple):
    """The chunks of a failed parcel that one peer had sent when its turn ended."""

    number: int
    lacking: int
    chunks: dict[int, bytes]


class RequestTable:
    """Tracks a download's incomplete parcels and outstanding requests, and accepts the chunks that arrive."""

    def __init__(
        self, picker: PiecePicker, throttle: DownloadRateLimiter, size_of: Callable[[int], int]
    ) -> None:
        self.picker = picker
        self.throttle = throttle
        self.gives_way = False  # Whether other downloads come first under the user's limit.
        self.only: PeerState | None = None  # If set, chunks are requested and accepted only from this peer.
        self.open: dict[int, PartialPiece] = {}  # The incomplete parcels by number, oldest first.
        self.with_unrequested_chunks: dict[int, PartialPiece] = {}
        self.received_chunks = 0
        self.wasted_chunks = 0
        self.waits_for_disk: Callable[[], bool] = lambda: False  # While it does, no new parcel is started.
        self.spared_chunks = 0.0  # How many more chunks would have been received without packing.
        self.first_piece_parcel = 0  # The parcels before this one hold the manifest, which nobody packs.
        self.may_be_packed: Callable[[int], bool] = lambda number: True
        # Once chunks from two peers have failed to combine, peers are asked for different parcels.
        self.keeps_peers_apart = False
        self._forecast = SizeForecast()
        self._size_of = size_of
        self._in_memory = 0
        self._unfinished: dict[PeerState, _UnfinishedCopy] = {}

    @property
    def parcels_left(self) -> int:
        return self.picker.unstarted.bit_count() + len(self.open)

    @property
    def has_room(self) -> bool:
        return self._in_memory < MAX_PARTIAL_PIECES and not self.waits_for_disk()

    def start(self, number: int) -> PartialPiece:
        self.picker.unstarted ^= 1 << number
        self._in_memory += 1
        self.reopen(partial_piece := PartialPiece(number, self._size_of(number)))
        if number >= self.first_piece_parcel:
            if self.may_be_packed(number):
                partial_piece.expect(None, self._forecast.expected_chunks(number, partial_piece.lacking))
            else:
                partial_piece.is_plain_only = True
        return partial_piece

    def is_left_to_another(self, piece: PartialPiece, peer: PeerState) -> bool:
        """Whether another peer is sending a parcel, in a form that this peer may not share."""
        return (
            self.keeps_peers_apart
            and not piece.is_plain_only
            and any(other.peer is not peer and piece.number in other.asked for other in piece.connections)
        )

    def request_chunks(
        self, connection: DownloadConnection, partial_piece: PartialPiece, chunks: int, now: float
    ) -> None:
        if partial_piece.failed_verification:
            self.hand_over(partial_piece, connection.peer)
        connection.request_chunks(partial_piece.number, chunks, now, partial_piece.is_plain_only)
        partial_piece.requested_at = min(partial_piece.requested_at, now)
        if connection not in partial_piece.connections:
            partial_piece.connections.append(connection)
        partial_piece.free &= ~chunks
        partial_piece.unasked_parity &= ~chunks
        if not partial_piece.free:
            self.with_unrequested_chunks.pop(partial_piece.number, None)

    def receive(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes, label: bytes = PLAIN
    ) -> PartialPiece | None:
        """Stores a received chunk. Returns its parcel if that is now complete, or recoverable from parity.

        After verifying the parcel, the caller must call `free_completed_parcels` or `reopen`.
        """
        bit = _BIT_OF_CHUNK[index]
        if (asked_at := connection.asked_at.get(number, 0)) > connection.served_up_to:
            connection.served_up_to = asked_at
        partial_piece = self.open.get(number)
        if (
            partial_piece is not None
            and (label or partial_piece.label != label)
            and not self._agree_on_form(connection, partial_piece, label)
        ):
            self.wasted_chunks += 1
            return None
        asked = connection.take_arrived_chunk(number, bit)
        if partial_piece is None or not (asked or partial_piece.missing & bit):
            self.wasted_chunks += 1
            return None
        # A chunk that arrives after its request was cancelled is still used, except while the download is
        # trying to identify a peer that sent bad data.
        if not asked and (partial_piece.failed_verification or self.only):
            return None
        if self.throttle.rate:
            self.throttle.spend(CHUNK_SIZE, self.gives_way)
        connection.delivered += 1
        self.received_chunks += 1
        if label:
            self.spared_chunks += partial_piece.size / CHUNK_SIZE / label[0] - 1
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
        if partial_piece.lacking:
            for other in partial_piece.connections:
                if other is not connection:
                    other.cancel(number, bit)
            return None
        for other in partial_piece.connections:
            other.cancel(number, FULL_BITSET)
        del self.open[number]
        self.with_unrequested_chunks.pop(number, None)
        partial_piece.connections = []
        return partial_piece

    def free_completed_parcels(self, count: int = 1) -> None:
        """Records that `count` completed parcels are no longer held in memory."""
        self._in_memory -= count

    def reopen(self, partial_piece: PartialPiece) -> None:
        self.open[partial_piece.number] = self.with_unrequested_chunks[partial_piece.number] = partial_piece

    def fall_back_to_plain(self, piece: PartialPiece) -> None:
        """Requests a parcel anew in the one form that every peer sends alike. Plain chunks are kept."""
        for connection in piece.connections:
            connection.cancel(piece.number, FULL_BITSET)
        if piece.label != PLAIN:
            piece.expect(PLAIN, chunk_count(piece.size))
            piece.unasked_parity = PARITY_CHUNKS_BITSET
        piece.is_plain_only, piece.free = True, piece.missing
        self.reopen(piece)

    def hand_over(self, partial_piece: PartialPiece, peer: PeerState) -> None:
        """Makes one peer the only source of a parcel that failed verification."""
        if partial_piece.holder is not peer:
            for connection in partial_piece.connections:
                connection.cancel(partial_piece.number, FULL_BITSET)
            self._set_aside_holders_chunks(partial_piece)
            copy = self._unfinished.get(peer)
            partial_piece.start_turn(
                peer, copy.chunks if copy and copy.number == partial_piece.number else {}
            )
            self.reopen(partial_piece)

    def forget_connection(self, connection: DownloadConnection) -> None:
        """Cancels a closed connection's requests, and drops every reference to it."""
        self.cancel_parcel_requests(connection)
        for partial_piece in self.open.values():
            if connection in partial_piece.connections:
                partial_piece.connections.remove(connection)

    def release_for_duplication(self, connection: DownloadConnection) -> None:
        """Lets other connections request a silent connection's chunks, without cancelling them."""
        for number, chunks in connection.asked.items():
            self._set_free(self.open[number], chunks, connection)

    def cancel_chunk_requests(self, connection: DownloadConnection, number: int, chunks: int) -> None:
        partial_piece = self.open[number]
        connection.cancel(number, chunks)
        self._set_free(partial_piece, chunks, connection)
        if partial_piece.is_unstarted:
            # A parcel with no received or requested chunks returns to the picker, because it may no longer be
            # the rarest when a connection next has room.
            del self.open[number], self.with_unrequested_chunks[number]
            self._in_memory -= 1
            self.picker.unstarted |= 1 << number

    def cancel_parcel_requests(self, connection: DownloadConnection, parcels: int = -1) -> None:
        """Cancels a connection's requests for the given parcels, or by default for all parcels."""
        for number, chunks in list(connection.asked.items()):
            if parcels >> number & 1:
                self.cancel_chunk_requests(connection, number, chunks)

    def start_over(self, parcels: int, begun: Iterable[PartialPiece] = ()) -> None:
        """Cancels all outstanding requests, discards all incomplete parcels, and wants `parcels` instead.

        Those of them that are `begun` are continued.
        """
        for partial_piece in self.open.values():
            for connection in partial_piece.connections:
                connection.cancel(partial_piece.number, FULL_BITSET)
            partial_piece.connections, partial_piece.free = [], partial_piece.missing
        self.open, self.with_unrequested_chunks, self._in_memory = {}, {}, 0
        self.picker.unstarted = parcels
        for partial_piece in begun:
            self.picker.unstarted ^= 1 << partial_piece.number
            if partial_piece.lacking:
                self._in_memory += 1
                self.reopen(partial_piece)

    def _agree_on_form(self, connection: DownloadConnection, piece: PartialPiece, label: bytes) -> bool:
        """Returns whether a chunk with this label can be used. The first one decides the parcel's form."""
        plain_count = chunk_count(piece.size)
        count = label[0] if label else plain_count
        if piece.label is None and not label and count == len(piece.chunks):
            self._forecast.record(piece.number, 1)
            piece.label = PLAIN
        elif connection not in piece.connections or piece.is_plain_only:
            return False
        elif piece.label is None and (not label or 0 < count < plain_count):
            self._forecast.record(piece.number, count / plain_count)
            piece.expect(label, count)
            self._fit_requests(piece, connection)
        elif piece.label != label:
            self.keeps_peers_apart |= any(other.peer is not connection.peer for other in piece.connections)
            self.fall_back_to_plain(piece)
        return piece.label == label

    def _fit_requests(self, piece: PartialPiece, informant: DownloadConnection) -> None:
        """Corrects the requests that were made while the number of a parcel's chunks was a guess."""
        beyond = ~(piece.missing | PARITY_CHUNKS_BITSET)
        informant.remove_outstanding(piece.number, beyond)  # Its seeder has dropped these by itself.
        for connection in piece.connections:
            connection.cancel(piece.number, beyond)
            piece.free &= ~connection.asked.get(piece.number, 0)
        if piece.free:
            self.with_unrequested_chunks[piece.number] = piece
        else:
            self.with_unrequested_chunks.pop(piece.number, None)

    def _set_aside_holders_chunks(self, piece: PartialPiece) -> None:
        """Keeps the holder's work for its next turn, unless it is closer to finishing another parcel."""
        if piece.holder is None or not (chunks := piece.holders_chunks()):
            return
        copy = self._unfinished.pop(piece.holder, None)
        if copy is None or copy.number not in self.open or piece.lacking < copy.lacking:
            copy = _UnfinishedCopy(piece.number, piece.lacking, chunks)
        self._unfinished[piece.holder] = copy
        evict_oldest_entries(self._unfinished, MAX_UNFINISHED_COPIES)

    def _set_free(self, partial_piece: PartialPiece, chunks: int, by: DownloadConnection) -> None:
        # Cancelled parity chunks are redundant, so they need not be requested from another peer.
        chunks &= partial_piece.missing
        for other in partial_piece.connections:
            if other is not by:
                chunks &= ~other.asked.get(partial_piece.number, 0)
        if chunks:
            partial_piece.free |= chunks
            self.with_unrequested_chunks[partial_piece.number] = partial_piece
