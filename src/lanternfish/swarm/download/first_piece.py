"""Asks for a download's first piece in the hellos of its first invitations, which saves a round trip.

Each hello names one share of the piece: a sixth of its chunks, and as many parity chunks. Four shares
usually restore the piece, so it waits neither for repairs nor for the slowest connections. The hellos may
leave before the manifest is known, so what they bring is held here until the request table can take it.
"""

from lanternfish.manifest import Manifest
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import FIRST_PIECE_SHARES, MAX_SHARE_CHUNKS, FirstPieceShare, manifest_parts

Chunk = tuple[int, int, bytes]  # the parcel's number, the chunk's index, and its bytes


class FirstPiece:
    """Hands out the shares, and enters each in the request table once it has a connection and a manifest."""

    def __init__(self, table: RequestTable) -> None:
        self.waiting: dict[DownloadConnection, list[Chunk]] = {}  # those whose share has yet to be entered
        self._table = table
        self._piece: int | None = None
        self._shares = 0

    def next_share(self, piece: int) -> FirstPieceShare | None:
        """The share for the next hello. All are of the piece that the first call names."""
        if self._piece is None:
            self._piece = piece
        self._shares += 1
        return FirstPieceShare(self._piece, self._shares) if self._shares <= FIRST_PIECE_SHARES else None

    def hold(self, connection: DownloadConnection, chunk: Chunk) -> None:
        if len(self.waiting[connection]) < MAX_SHARE_CHUNKS:
            self.waiting[connection].append(chunk)

    def enter(self, connection: DownloadConnection, manifest: Manifest, now: float) -> list[Chunk]:
        """Records a waiting connection's share as a request, and returns the chunks that were held."""
        assert connection.share
        table = self._table
        number, chunks = connection.share.resolve(manifest)
        if table.picker.unstarted >> number & 1:
            table.start(number)
        partial_piece = table.open.get(number)
        useful = 0
        is_head = partial_piece and partial_piece.size < manifest.parcel_size(
            number - manifest_parts(manifest.uri)
        )
        if partial_piece and not partial_piece.failed_verification and not is_head:
            useful = chunks & (partial_piece.missing | partial_piece.unasked_parity)
            if useful:
                table.ask(connection, partial_piece, useful, now)
        connection.asked_in_hello(number, unwanted=chunks & ~useful)
        return self.waiting.pop(connection)
