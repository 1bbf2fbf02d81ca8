"""One parcel being put together from chunks, with a record of who sent which."""

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.messages import chunk_count
from lanternfish.wire.sizes import CHUNK

# Chunks kept as evidence from failed checks, to find a liar. Beyond this the oldest are forgotten.
MAX_SUSPECTS = 512


class PartialPiece:
    __slots__ = (
        "chunks",
        "connections",
        "free",
        "missing",
        "number",
        "senders",
        "size",
        "suspects",
        "tainted",
    )

    def __init__(self, number: int, size: int) -> None:
        count = chunk_count(size)
        self.number = number
        self.size = size
        self.chunks = [b""] * count
        self.senders: list[PeerState | None] = [None] * count
        self.missing = bits.first(count)
        self.free = self.missing  # missing, and not expected from anyone
        self.connections: list[DownloadConnection] = []  # those that were asked for some of it
        self.tainted = False
        self.suspects: list[tuple[int, PeerState, bytes]] = []

    @property
    def untouched(self) -> bool:
        """Whether nothing has arrived, and nothing is expected."""
        asked = any(self.number in connection.asked for connection in self.connections)
        return not asked and not self.tainted and self.free == bits.first(len(self.chunks))

    def parcel(self) -> bytes:
        self.chunks[-1] = self.chunks[-1][: self.size - (len(self.chunks) - 1) * CHUNK]
        return b"".join(self.chunks)

    def reject(self, wrong: list[range]) -> list[PeerState]:
        """Forgets the chunks under these wrong bytes. Returns the peers who are certainly to blame.

        Where several sent parts of one block, its chunks are kept until the truth is known.
        """
        guilty = []
        self.tainted = True
        for span in wrong:
            indexes = range(span.start // CHUNK, chunk_count(span.stop))
            sent = [(i, sender, self.chunks[i]) for i in indexes if (sender := self.senders[i])]
            if len({sender for _, sender, _ in sent}) == 1:
                guilty.append(sent[0][1])
            else:
                self.suspects = (self.suspects + sent)[-MAX_SUSPECTS:]
            self.missing |= bits.first(len(indexes)) << indexes.start
        self.free = self.missing
        return guilty

    def liars(self) -> list[PeerState]:
        """The peers whose earlier chunks differed, once the parcel has been verified."""
        return [sender for i, sender, chunk in self.suspects if chunk != self.chunks[i]]
