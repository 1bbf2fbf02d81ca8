"""Takes an arriving chunk from its connection to the request table. This is part of the cell plane."""

from typing import TYPE_CHECKING

from lanternfish.swarm import messages
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, PARITY_PARCEL_OFFSET, SeederMessage
from lanternfish.swarm.packed_parcel import PLAIN
from lanternfish.wire.buffers import copy_part, read_word

if TYPE_CHECKING:
    from lanternfish.swarm.download.connection import DownloadConnection
    from lanternfish.swarm.download.connection_pool import ConnectionPoolOwner
    from lanternfish.swarm.download.first_piece import FirstPiecePrefetch
    from lanternfish.swarm.download.partial_piece import PartialPiece
    from lanternfish.swarm.download.request_table import RequestTable

_CHUNK, _PACKED = SeederMessage.CHUNK.value, SeederMessage.PACKED.value


class ChunkRouter:
    """The part of a `ConnectionPool` that passes chunks to its owner."""

    _owner: "ConnectionPoolOwner"

    def _on_message(self, connection: "DownloadConnection", message: bytes, now: float) -> None:
        head = read_word(message, 0)
        if head >> 24 == _CHUNK:
            chunk = copy_part(message, 5, len(message))
            self._owner.on_chunk(connection, head & 0xFFFFFF, message[4], chunk, PLAIN, now)
        elif head >> 24 == _PACKED:
            self._owner.on_chunk(connection, *messages.read_packed_chunk(message), now)
        else:
            self._on_news(connection, message, now)

    def _on_news(self, connection: "DownloadConnection", message: bytes, now: float) -> None:
        raise NotImplementedError


class ChunkIntake:
    """The part of a `PieceFetcher` that enters chunks in its table."""

    table: "RequestTable"
    _first_piece: "FirstPiecePrefetch"
    _parts: int

    def on_chunk(
        self,
        connection: "DownloadConnection",
        number: int,
        index: int,
        chunk: bytes,
        label: bytes,
        now: float,
    ) -> None:
        if connection in self._first_piece.waiting and number % PARITY_PARCEL_OFFSET >= self._parts:
            self._first_piece.buffer_chunk(connection, (number, index, chunk, label))
            return
        if number >= PARITY_PARCEL_OFFSET:
            number, index = number - PARITY_PARCEL_OFFSET, index + CHUNKS_IN_PARCEL
        if (whole := self.table.receive(connection, number, index, chunk, label)) is not None:
            self._on_whole(whole, now)

    def _on_whole(self, partial_piece: "PartialPiece", now: float) -> None:
        raise NotImplementedError
