"""Requests a download's first piece in the handshakes of its first connections, to save a round trip.

Each handshake requests one share of the piece: usually a sixth of its chunks, and as many parity chunks. Four
are then usually enough to reconstruct the piece, so it waits neither for retransmissions nor for the slowest
connections. The handshakes may be sent before the manifest is known, so the chunks that they bring are held
here until the request table can accept them.
"""

from dataclasses import replace

from lanternfish.manifest import Manifest
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import (
    MAX_SHARE_CHUNKS,
    FirstPieceShare,
    manifest_parcel_count,
)

# A received chunk: the parcel's number, the chunk's index within the parcel, its bytes and its label.
ReceivedChunk = tuple[int, int, bytes, bytes]


class FirstPiecePrefetch:
    """Assigns shares of the first piece to handshakes, and holds their chunks until the manifest arrives."""

    def __init__(self, table: RequestTable) -> None:
        # The chunks received on each connection whose share is not yet in the request table.
        self.waiting: dict[DownloadConnection, list[ReceivedChunk]] = {}
        self._table = table
        self._latest: FirstPieceShare | None = None

    def next_share(self, piece: int, parts: int) -> FirstPieceShare | None:
        """Returns the share for the next handshake. The first call decides the piece and its parts."""
        latest = self._latest or FirstPieceShare(piece, 0, parts)
        self._latest = replace(latest, part=latest.part + 1)
        return self._latest if latest.part < latest.parts else None

    def buffer_chunk(self, connection: DownloadConnection, chunk: ReceivedChunk) -> None:
        if len(self.waiting[connection]) < MAX_SHARE_CHUNKS:
            self.waiting[connection].append(chunk)

    def register_share(
        self, connection: DownloadConnection, manifest: Manifest, now: float
    ) -> list[ReceivedChunk]:
        """Enters a connection's share in the request table, and returns the chunks that were held for it."""
        assert connection.share
        table = self._table
        number, chunks = connection.share.parcel_and_chunks(manifest)
        if table.picker.unstarted >> number & 1:
            table.start(number)
        partial_piece = table.open.get(number)
        useful = 0
        is_head = partial_piece and partial_piece.size < manifest.parcel_size(
            number - manifest_parcel_count(manifest.uri)
        )
        # A handshake cannot forbid packing, so its share would only undo a fall back to the plain form.
        has_fallen_back = partial_piece and partial_piece.is_plain_only and table.keeps_peers_apart
        if partial_piece and not (partial_piece.failed_verification or is_head or has_fallen_back):
            partial_piece.accept_either_form()
            useful = chunks & (partial_piece.missing | partial_piece.unasked_parity)
            if useful:
                table.request_chunks(connection, partial_piece, useful, now)
        connection.record_handshake_request(number, unwanted=chunks & ~useful)
        return self.waiting.pop(connection)
