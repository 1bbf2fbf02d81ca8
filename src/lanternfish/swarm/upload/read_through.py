"""A publisher's proof that it still has a whole collection: it reads and verifies every piece from its disk.

Sending the pieces would show no more, since a publisher can drop a collection a minute later anyway. It
would also take the very uplink that a mirror is making room to relieve.
"""

from collections.abc import Collection
from functools import partial

from lanternfish.host import Host, TokenBucket
from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import DamagedPiecesError, PieceSource, StoreError
from lanternfish.swarm.conversation import BrokenOffError, Conversation

PIECES_PER_STEP = 16
PIECE_COUNT_BYTES = 4
# Anybody can ask for proofs, so all of them together read this much at once, and then only at this rate.
READING_BURST_BYTES, READING_BYTES_PER_S = 32 << 30, 8 << 20
READING_RETRY_S = 1.0


class ProofReader:
    """Reads pieces for proofs, past every cache, and within one allowance."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._allowance = TokenBucket(READING_BURST_BYTES)

    async def read(self, source: PieceSource, pieces: Collection[int]) -> list[bytes]:
        """Raises BrokenOffError unless all are intact."""
        host = self._host
        while self._allowance.available_tokens(READING_BYTES_PER_S, host.now) <= 0:
            await host.sleep(READING_RETRY_S * host.random.uniform(0.5, 1.5))
        self._allowance.spend(len(pieces) * PIECE_SIZE)
        try:
            return await host.await_blocking_job(f"proofs {id(source)}", partial(_read, source, pieces))
        except (OSError, StoreError, DamagedPiecesError):
            raise BrokenOffError from None

    async def read_through(self, source: PieceSource, conversation: Conversation) -> None:
        """Says after each step how many pieces have been found intact."""
        pieces = range(source.manifest.piece_count)
        for start in range(0, len(pieces) or 1, PIECES_PER_STEP):
            count = len(await self.read(source, pieces[start : start + PIECES_PER_STEP]))
            conversation.say((start + count).to_bytes(PIECE_COUNT_BYTES))


def _read(source: PieceSource, pieces: Collection[int]) -> list[bytes]:
    return [source.read_piece(piece) for piece in pieces]
