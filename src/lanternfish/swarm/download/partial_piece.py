"""One parcel being put together from chunks, with a record of who sent which."""

from collections import defaultdict

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, PARITY_SET, chunk_count
from lanternfish.wire import parity
from lanternfish.wire.sizes import CHUNK

# Chunks kept as evidence from failed checks, to find a liar. Beyond this the oldest are forgotten.
MAX_SUSPECT_CHUNKS = 512

INITIAL_REFETCH_TIMEOUT_S = (
    5.0  # the seconds that a peer has for a parcel that failed its check, before another gets it
)


class PartialPiece:
    """The chunks and parity chunks of one parcel that have arrived. `RequestTable` fills it in."""

    __slots__ = (
        "chunks",
        "connections",
        "failed_verification",
        "free",
        "held_for",
        "lacking",
        "missing",
        "number",
        "parity",
        "senders",
        "size",
        "suspects",
        "unasked_parity",
    )

    def __init__(self, number: int, size: int) -> None:
        count = chunk_count(size)
        self.number = number
        self.size = size
        self.chunks = [b""] * count
        self.senders: list[PeerState | None] = [None] * count  # those of the parity chunks are appended
        self.missing = bits.first(count)
        self.lacking = count  # how many more chunks it needs, of either kind
        self.parity: list[tuple[int, PeerState, bytes]] = []  # each chunk with its index and its sender
        self.unasked_parity = PARITY_SET
        self.free = self.missing  # missing, and not expected from anyone
        self.connections: list[DownloadConnection] = []  # those that were asked for some of it
        self.failed_verification = False  # it has failed a check
        self.held_for: dict[PeerState, float] = defaultdict(float)  # seconds since then, by peer
        self.suspects: list[tuple[int, PeerState, bytes]] = []

    @property
    def untouched(self) -> bool:
        """Whether nothing has arrived, and nothing is expected."""
        asked = any(self.number in connection.asked for connection in self.connections)
        return not (asked or self.failed_verification or self.parity) and self.free == bits.first(
            len(self.chunks)
        )

    def is_turn_over(self, holder: PeerState, successor: PeerState) -> bool:
        """Whether the holder has had its chance. Turns grow, so that slow peers still finish a parcel."""
        return self.held_for.get(holder, 0) > 2 * self.held_for.get(successor, 0) + INITIAL_REFETCH_TIMEOUT_S

    def parcel(self) -> bytes:
        """The parcel's bytes, which have yet to be verified. It may restore some, so call it off the loop."""
        self.chunks[-1] = self.chunks[-1][: self.size - (len(self.chunks) - 1) * CHUNK]
        spares = {index - CHUNKS_IN_PARCEL: chunk for index, _, chunk in self.parity}
        return b"".join(parity.restore(self.chunks, spares) if spares else self.chunks)[: self.size]

    def reject(self, wrong: list[range]) -> list[PeerState]:
        """Forgets the chunks under these wrong bytes. Returns the peers who are certainly to blame.

        Where several sent parts of one block, its chunks are kept until the truth is known.
        """
        guilty = []
        self.failed_verification = True
        self.suspects, self.parity = self.suspects + self.parity, []
        # One wrong chunk spoils all that were restored. So those are fetched before any block is judged.
        for span in [] if self.missing else wrong:
            indexes = range(span.start // CHUNK, chunk_count(span.stop))
            sent = [(i, sender, self.chunks[i]) for i in indexes if (sender := self.senders[i])]
            if len({sender for _, sender, _ in sent}) == 1:
                guilty.append(sent[0][1])
            else:
                self.suspects = (self.suspects + sent)[-MAX_SUSPECT_CHUNKS:]
            self.missing |= bits.first(len(indexes)) << indexes.start
        self.free = self.missing
        self.lacking = self.missing.bit_count()
        return guilty

    def liars(self) -> list[PeerState]:
        """The peers whose earlier chunks differed, once the parcel has been verified."""
        right = dict(enumerate(self.chunks))
        if any(index not in right for index, _, _ in self.suspects):
            right |= enumerate(parity.encode(self.parcel()), CHUNKS_IN_PARCEL)
        return [sender for index, sender, chunk in self.suspects if chunk != right[index]]
