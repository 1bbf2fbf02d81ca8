"""Gives a connection's sender its chunks, one for each cell.

A chunk is cut from its parcel only as it is sent. Chunks that were cut ahead would have left the processor's
cache by then, and would be a second copy of every parcel that is read ahead.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from lanternfish.swarm import bits
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, SeederMessage
from lanternfish.transport.sender import Sender
from lanternfish.wire.buffers import copy_part
from lanternfish.wire.sizes import CHUNK_SIZE

# A part of a parcel is copied in short runs, so that a slow connection frees what it has sent.
MAX_COPIED_RUN_CHUNKS = 12

_INDEX_BYTES = tuple(index.to_bytes() for index in range(CHUNKS_IN_PARCEL))


class UnsentChunks(NamedTuple):
    """Chunks of one parcel that were taken out of the queue."""

    number: int
    chunks: int  # A bitset.
    packed_chunks: int  # The number of chunks in the parcel's packing, or zero if it is sent as it is.


class ChunkRun:
    """Consecutive chunks of one parcel, from `index` to before `end`. The `content` begins with `first`."""

    __slots__ = ("content", "end", "first", "index", "number", "packed_chunks", "prefix")

    def __init__(self, number: int, packed_chunks: int, content: bytes, first: int, end: int) -> None:
        kind = SeederMessage.PACKED if packed_chunks else SeederMessage.CHUNK
        self.prefix = bytes([kind]) + number.to_bytes(3)
        self.number, self.packed_chunks, self.content = number, packed_chunks, content
        self.first, self.index, self.end = first, first, end


def cut_runs(number: int, packed_chunks: int, content: bytes, chunks: int, first: int = 0) -> list[ChunkRun]:
    """Returns the runs of a bitset of chunks. Only a run of the whole content keeps that in memory."""
    runs = []
    for start, count in bits.set_bit_runs(chunks):
        step = count if count * CHUNK_SIZE >= len(content) else MAX_COPIED_RUN_CHUNKS
        for index in range(start, start + count, step):
            end = min(index + step, start + count)
            part = content[(index - first) * CHUNK_SIZE : (end - first) * CHUNK_SIZE]
            runs.append(ChunkRun(number, packed_chunks, part, index, end))
    return runs


class ChunkSupply:
    """The part of an `UploadConnection` that belongs to the cell plane."""

    _sender: Sender

    def __init__(self, now: float) -> None:
        self.sent_chunks = 0
        self.served_at = now  # When a chunk was last taken for sending.
        self._runs: deque[ChunkRun] = deque()
        self._ready_chunks = 0
        self._read_ahead_chunks = 0
        # The bitset of requested chunks that are not yet queued for sending, by parcel, oldest request first.
        self._wanted: dict[int, int] = {}
        self._loading = self._announcement_due = False
        self._turns = self._turns_passed = 0

    def _refill(self, now: float) -> None:
        raise NotImplementedError

    def _next_announcement(self, now: float) -> bytes | None:
        raise NotImplementedError

    def _add_runs(self, runs: list[ChunkRun]) -> int:
        """Queues chunks, and returns their number."""
        count = sum([run.end - run.index for run in runs])
        self._runs.extend(runs)
        self._ready_chunks += count
        return count

    def _withdraw(self, unwanted: Callable[[int], int]) -> list[UnsentChunks]:
        """Takes out of the queue, for each parcel's number, the bitset of chunks that `unwanted` gives."""
        runs, self._runs, self._ready_chunks = self._runs, deque(), 0
        unsent = []
        for run in runs:
            queued = bits.lowest_n_bits(run.end) ^ bits.lowest_n_bits(run.index)
            if chunks := queued & unwanted(run.number):
                unsent.append(UnsentChunks(run.number, chunks, run.packed_chunks))
                self._add_runs(
                    cut_runs(run.number, run.packed_chunks, run.content, queued ^ chunks, run.first)
                )
            else:
                self._add_runs([run])
        return unsent

    def _poll(self, now: float) -> bytes | None:
        payload = self._sender.next_payload(now)
        self._turns += 1
        if payload is None:
            self._turns_passed += 1
        return payload

    def _supply(self, now: float) -> bytes | None:
        if self._ready_chunks < self._read_ahead_chunks and self._wanted and not self._loading:
            self._refill(now)
        if self._announcement_due and (news := self._next_announcement(now)):
            return news
        if not self._ready_chunks:
            return None
        self.sent_chunks += 1
        self.served_at = now
        return self._cut_chunk()

    def _cut_chunk(self) -> bytes:
        self._ready_chunks -= 1
        run = self._runs[0]
        index = run.index
        run.index = index + 1
        if run.index == run.end:
            self._runs.popleft()
        at = (index - run.first) * CHUNK_SIZE
        return run.prefix + _INDEX_BYTES[index] + copy_part(run.content, at, at + CHUNK_SIZE)
