"""One parcel being put together from chunks, with a record of who sent which."""

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, PARITY_SET, chunk_count
from lanternfish.wire import parity
from lanternfish.wire.sizes import CHUNK

# Chunks kept as evidence from failed checks, to find a liar. Beyond this the oldest are forgotten.
MAX_SUSPECTS = 512


class PartialPiece:
    """The chunks and parity chunks of one parcel that have arrived. `RequestTable` fills it in."""

    __slots__ = (
        "chunks",
        "connections",
        "free",
        "lacking",
        "missing",
        "number",
        "parity",
        "rushed",
        "senders",
        "size",
        "suspect_parity",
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
        self.lacking = count  # how many more chunks it needs, of either kind
        self.parity: dict[int, tuple[PeerState, bytes]] = {}
        self.free = self.missing  # missing, and not expected from anyone
        self.connections: list[DownloadConnection] = []  # those that were asked for some of it
        self.rushed: list[DownloadConnection] = []  # those that were given their share for a player
        self.tainted = False
        self.suspects: list[tuple[int, PeerState, bytes]] = []
        self.suspect_parity: dict[int, tuple[PeerState, bytes]] = {}

    @property
    def untouched(self) -> bool:
        """Whether nothing has arrived, and nothing is expected."""
        asked = any(self.number in connection.asked for connection in self.connections)
        return not (asked or self.tainted or self.parity) and self.free == bits.first(len(self.chunks))

    @property
    def unasked_parity(self) -> int:
        """The parity chunks that have not arrived, and are not expected."""
        taken = bits.of(self.parity) << CHUNKS_IN_PARCEL
        for connection in self.connections:
            taken |= connection.asked.get(self.number, 0)
        return PARITY_SET & ~taken

    @property
    def contributors(self) -> list[PeerState]:
        """The peers who sent any of it, each once."""
        senders = [*self.senders, *(sender for sender, _ in self.parity.values())]
        return [sender for sender in dict.fromkeys(senders) if sender]

    def parcel(self) -> bytes:
        """The parcel's bytes, which have yet to be verified. It may restore some, so call it off the loop."""
        self.chunks[-1] = self.chunks[-1][: self.size - (len(self.chunks) - 1) * CHUNK]
        chunks = {index: chunk for index, chunk in enumerate(self.chunks) if not self.missing >> index & 1}
        if self.missing:
            spares = {index: chunk for index, (_, chunk) in self.parity.items()}
            chunks |= parity.restore(len(self.chunks), chunks, spares)
        return b"".join(chunks[index] for index in range(len(self.chunks)))[: self.size]

    def reject(self, wrong: list[range]) -> list[PeerState]:
        """Forgets the chunks under these wrong bytes. Returns the peers who are certainly to blame.

        Where several sent parts of one block, its chunks are kept until the truth is known.
        """
        contributors = self.contributors
        guilty = contributors if len(contributors) == 1 else []
        self.tainted = True
        self.suspect_parity |= self.parity
        self.parity = {}
        # One wrong chunk spoils all that were restored. So those are fetched before any block is judged.
        for span in [] if self.missing else wrong:
            indexes = range(span.start // CHUNK, chunk_count(span.stop))
            sent = [(i, sender, self.chunks[i]) for i in indexes if (sender := self.senders[i])]
            if len({sender for _, sender, _ in sent}) == 1:
                guilty.append(sent[0][1])
            else:
                self.suspects = (self.suspects + sent)[-MAX_SUSPECTS:]
            self.missing |= bits.first(len(indexes)) << indexes.start
        self.free = self.missing
        self.lacking = self.missing.bit_count()
        return guilty

    def liars(self) -> list[PeerState]:
        """The peers whose earlier chunks differed, once the parcel has been verified."""
        liars = [sender for i, sender, chunk in self.suspects if chunk != self.chunks[i]]
        right = parity.encode(self.parcel()) if self.suspect_parity else b""
        for index, (sender, chunk) in self.suspect_parity.items():
            if chunk != right[index * CHUNK : (index + 1) * CHUNK]:
                liars.append(sender)
        return liars
