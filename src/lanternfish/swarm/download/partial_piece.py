"""Reassembles one parcel from its chunks, and records which peer sent each chunk."""

import math
from collections.abc import Iterable

from lanternfish.host import evict_oldest_entries
from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.peer_queue import MAX_KNOWN_PEERS
from lanternfish.swarm.download.unpacking import WrongPacking
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, PARITY_CHUNKS_BITSET, chunk_count
from lanternfish.swarm.packed_parcel import PLAIN
from lanternfish.wire import packing, parity
from lanternfish.wire.sizes import CHUNK_SIZE

# Up to this many chunks from failed verifications are kept as evidence, to identify the peer that sent bad
# data. Beyond that, the oldest are discarded.
MAX_SUSPECT_CHUNKS = 512

# A peer gets this long to resend a parcel that failed verification, before another peer is asked.
INITIAL_REFETCH_TIMEOUT_S = 5.0
REFETCH_TIMEOUT_GROWTH = 3
MAX_REFETCH_ROUNDS = 6  # Turns stop growing after this many rounds, when they last an hour.


class PartialPiece:
    """The chunks and parity chunks received so far for one parcel. `RequestTable` fills it in."""

    __slots__ = (
        "chunks",
        "connections",
        "failed_verification",
        "free",
        "holder",
        "is_plain_only",
        "label",
        "lacking",
        "missing",
        "number",
        "parity",
        "refetched",
        "requested_at",
        "senders",
        "size",
        "suspects",
        "turn_s",
        "turns",
        "unasked_parity",
        "wrong_packing",
    )

    def __init__(self, number: int, size: int) -> None:
        self.number = number
        self.size = size
        self.expect(PLAIN, chunk_count(size))
        self.unasked_parity = PARITY_CHUNKS_BITSET
        self.is_plain_only = False  # Whether every outstanding and future request forbids packing.
        self.wrong_packing: WrongPacking | None = None
        # The connections on which any chunk of this parcel has been requested.
        self.connections: list[DownloadConnection] = []
        self.failed_verification = False  # Whether an earlier copy of this parcel failed its hash check.
        self.requested_at = math.inf  # When a chunk of this parcel was first requested.
        # After a failed verification, the chunks to fetch again, and the one peer that may send them. A
        # second failure therefore identifies a malicious peer.
        self.refetched = self.missing
        self.holder: PeerState | None = None
        self.turn_s = 0.0  # How long the holder's turn has lasted.
        # How many turns each peer has had as the holder. The dictionary's order is the queue for turns.
        self.turns: dict[PeerState, int] = {}
        self.suspects: list[tuple[int, PeerState, bytes]] = []

    def expect(self, label: bytes | None, count: int) -> None:
        """Discards all chunks, and expects `count` of them with this label."""
        # While the label is None, the first chunk to arrive sets it, and the count is a guess.
        self.label = label
        self.chunks = [b""] * count
        # The peer that sent each chunk. The senders of parity chunks are appended at the end.
        self.senders: list[PeerState | None] = [None] * count
        self.missing = bits.lowest_n_bits(count)
        # The number of further chunks, either data or parity, that are needed to complete the parcel.
        self.lacking = count
        # The parity chunks received, each as its index, its sender and its bytes.
        self.parity: list[tuple[int, PeerState, bytes]] = []
        # The bitset of chunks that are missing and not currently requested from any peer.
        self.free = self.missing

    @property
    def is_unstarted(self) -> bool:
        """Whether no chunk of this parcel has arrived, and none is currently requested."""
        asked = any(self.number in connection.asked for connection in self.connections)
        has_history = self.failed_verification or self.wrong_packing or self.parity
        return not (asked or has_history) and self.free == bits.lowest_n_bits(len(self.chunks))

    def accept_either_form(self) -> None:
        self.is_plain_only = False
        if not self.connections and self.lacking == len(self.chunks):
            self.label = None

    def next_in_line(self, peers: list[PeerState]) -> PeerState | None:
        """Returns the one of these peers that has waited longest. Newcomers join the end of the queue."""
        for peer in peers:
            self.turns.setdefault(peer, 0)
        evict_oldest_entries(self.turns, MAX_KNOWN_PEERS)
        return next((peer for peer in self.turns if peer in peers), None)

    def is_turn_over(self, holder: PeerState, waiting: Iterable[PeerState]) -> bool:
        """Whether the holder has had long enough to deliver this parcel.

        Turns grow, so that long round trips fit into them. But no turn is longer than that of any waiting
        peer will be, so a peer cannot earn a long turn by wasting short ones.
        """
        rounds = min(
            self.turns.get(holder, 1) - 1, MAX_REFETCH_ROUNDS, *(self.turns.get(peer, 0) for peer in waiting)
        )
        return bool(self.turn_s > INITIAL_REFETCH_TIMEOUT_S * REFETCH_TIMEOUT_GROWTH**rounds)

    def holders_chunks(self) -> dict[int, bytes]:
        """Returns the chunks that the holder has sent again, by index."""
        sent = self.refetched & ~self.missing
        return {index: chunk for index, chunk in enumerate(self.chunks) if sent >> index & 1}

    def start_turn(self, peer: PeerState, earlier: dict[int, bytes]) -> None:
        """Makes `peer` the holder, and replaces what the last holder sent with its `earlier` chunks."""
        self.turns[peer], self.turn_s = self.turns.pop(peer, 0) + 1, 0
        evict_oldest_entries(self.turns, MAX_KNOWN_PEERS)
        self.holder, self.missing = peer, self.refetched
        for index, chunk in earlier.items():
            # One chunk is always left to fetch, because only an arrival completes a parcel.
            if self.missing >> index & 1 and self.missing.bit_count() > 1:
                self.chunks[index], self.senders[index] = chunk, peer
                self.missing ^= 1 << index
        self.free, self.lacking = self.missing, self.missing.bit_count()

    def assemble_parcel(self) -> bytes:
        """Returns the parcel's unverified bytes, or raises `Malformed` if they cannot be unpacked.

        This may decode parity chunks and unpack, so call it on a worker thread.
        """
        if not self.label:
            self.chunks[-1] = self.chunks[-1][: self.size - (len(self.chunks) - 1) * CHUNK_SIZE]
        spares = {index - CHUNKS_IN_PARCEL: chunk for index, _, chunk in self.parity}
        joined = b"".join(parity.recover_missing_chunks(self.chunks, spares) if spares else self.chunks)
        return packing.unpack(joined, self.size) if self.label else joined[: self.size]

    def blame_packing(self) -> list[PeerState]:
        """Returns the sender of a wrong packing. If there were several, keeps their chunks as evidence."""
        assert self.label
        sent = [(i, sender, chunk) for i, chunk in enumerate(self.chunks) if (sender := self.senders[i])]
        sent += self.parity
        if len({sender for _, sender, _ in sent}) == 1:
            return [sent[0][1]]
        self.wrong_packing = WrongPacking(self.label, sent)
        return []

    def discard_corrupt_ranges(self, wrong: list[range]) -> list[PeerState]:
        """Discards the chunks that overlap the `wrong` byte ranges, and returns the peers certainly at fault.

        If several peers sent parts of one bad block, its chunks are kept as evidence until the correct bytes
        are known.
        """
        guilty = []
        self.failed_verification = True
        self.suspects, self.parity = self.suspects + self.parity, []
        # If chunks were reconstructed from parity, no peer is blamed yet, because one bad chunk corrupts
        # every reconstructed chunk. The reconstructed chunks are fetched directly first.
        for span in [] if self.missing else wrong:
            indexes = range(span.start // CHUNK_SIZE, chunk_count(span.stop))
            sent = [(i, sender, self.chunks[i]) for i in indexes if (sender := self.senders[i])]
            if len({sender for _, sender, _ in sent}) == 1:
                guilty.append(sent[0][1])
            else:
                self.suspects = (self.suspects + sent)[-MAX_SUSPECT_CHUNKS:]
            self.missing |= bits.lowest_n_bits(len(indexes)) << indexes.start
        self.free = self.refetched = self.missing
        self.lacking = self.missing.bit_count()
        return guilty

    def peers_with_corrupt_chunks(self) -> list[PeerState]:
        """Returns the peers whose earlier chunks differ from the parcel, which must now be verified."""
        if not self.suspects:
            return []
        right = dict(enumerate(self.chunks))
        if any(index not in right for index, _, _ in self.suspects):
            right |= enumerate(parity.compute_parity_chunks(self.assemble_parcel()), CHUNKS_IN_PARCEL)
        return [sender for index, sender, chunk in self.suspects if chunk != right[index]]
