"""Lets peers take turns at sending the manifest, after a manifest from several peers at once was wrong.

A manifest has only one hash, so a malicious peer can be identified only if it sent the whole manifest. Each
peer therefore fills a copy of its own, and continues that copy in its next turn. No turn needs to be long
enough for a whole manifest, so every turn is bounded, and the peer that has waited longest goes next.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from lanternfish.manifest.share_uri import MAX_MANIFEST_BYTES
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.manifest_prefix import HashedPrefix
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.peer_queue import MAX_KNOWN_PEERS
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL
from lanternfish.wire.sizes import CHUNK_SIZE

MANIFEST_TURN_S = 8.0
# The peer that is on course to finish first keeps its turn for this long, so that a long manifest is not
# fetched from every peer at the same pace.
LEADERS_TURN_S = 40.0
# A peer's first turn ends after this long without a chunk. Later turns allow for a longer round trip.
FIRST_TURN_SILENCE_S = 3.0
# The unfinished copies hold at most this many chunks together. At the limit, the oldest copy of a peer that
# has left, or else the copy of the peer that was slowest in its last turn, shrinks to hashes and one parcel.
MAX_CHUNKS_IN_COPIES = 9 * MAX_MANIFEST_BYTES // CHUNK_SIZE


@dataclass(slots=True)
class _Copy:
    """What one peer has sent of the manifest."""

    parts: list[PartialPiece] = field(default_factory=list)
    chunks: int = 0
    rate: float | None = None  # The chunks per second in the peer's last turn, if it has had one.
    prefix: HashedPrefix = field(default_factory=HashedPrefix)
    chunks_when_shrunk: int = 0
    must_shrink: bool = False  # The copy was shrunk while its parts were still in the request table.

    @property
    def held_chunks(self) -> int:
        return self.chunks - len(self.prefix.hashes) * CHUNKS_IN_PARCEL

    def shrink(self) -> None:
        """Frees all but one parcel, and keeps the progress that the peer has made in order."""
        self.must_shrink = not self.parts
        begun = self.prefix.absorb(self.parts)
        self.parts = [begun] if begun else []
        self.chunks = len(self.prefix.hashes) * CHUNKS_IN_PARCEL
        self.chunks += len(begun.chunks) - begun.lacking if begun else 0
        self.chunks_when_shrunk = self.chunks


class ManifestSourceRotation:
    """Chooses the peer that sends the manifest, and keeps the other peers' unfinished copies."""

    def __init__(self, manifest_chunks: int) -> None:
        self._manifest_chunks = manifest_chunks
        self._copies: dict[PeerState, _Copy] = {}  # The dictionary's order is the queue for turns.
        self._holder: PeerState | None = None
        self._began_at = self._heard_at = 0.0
        self._received = self._received_in_turn = 0

    def choose_current_peer(
        self, connected: Sequence[PeerState], received: int, now: float
    ) -> PeerState | None:
        """Returns the peer whose turn it is to send the manifest.

        `received` counts the chunks accepted so far.
        """
        for peer in connected:
            self._copies.setdefault(peer, _Copy())
        holder = self._holder
        if holder and received != self._received:
            self._received_in_turn += received - self._received
            self._copies[holder].chunks += received - self._received
            self._heard_at = now
        self._received = received
        if holder:
            if holder in connected and not self._is_over(holder, connected, now):
                return holder
            self._copies[holder] = self._copies.pop(holder)
            self._copies[holder].rate = self._rate_in_turn(now)
        self._trim(connected)
        self._holder = next((peer for peer in self._copies if peer in connected), None)
        self._began_at = self._heard_at = now
        self._received_in_turn = 0
        return self._holder

    def peers_to_keep(self, connected: Sequence[PeerState]) -> list[PeerState]:
        """Returns the holder, the next peer in the queue and the leader, whose connections must stay open."""
        waiting = [peer for peer in self._copies if peer in connected and peer is not self._holder]
        next_up = [waiting[0], min(waiting, key=self._seconds_left)] if waiting else []
        return [self._holder, *next_up] if self._holder else []

    def set_aside(self, peer: PeerState, parts: list[PartialPiece]) -> None:
        """Keeps a peer's parts of the manifest until its next turn."""
        if (copy := self._copies.get(peer)) and (copy.chunks or copy.must_shrink):
            copy.parts = parts
            if copy.must_shrink:
                copy.shrink()

    def prefix_of(self, peer: PeerState) -> HashedPrefix:
        """Returns the hashes of the parcels that the peer has sent, but that are no longer held."""
        return self._copies[peer].prefix

    def resume(self, peer: PeerState) -> list[PartialPiece]:
        parts, self._copies[peer].parts = self._copies[peer].parts, []
        return parts

    def _is_over(self, holder: PeerState, connected: Sequence[PeerState], now: float) -> bool:
        copy, elapsed = self._copies[holder], now - self._began_at
        if now > self._heard_at + (FIRST_TURN_SILENCE_S if copy.rate is None else MANIFEST_TURN_S):
            return True
        if elapsed <= MANIFEST_TURN_S:
            return False
        best = min((self._seconds_left(peer) for peer in connected if peer is not holder), default=math.inf)
        is_leading = self._manifest_chunks - copy.chunks < best * self._rate_in_turn(now)
        return not is_leading or elapsed > LEADERS_TURN_S

    def _rate_in_turn(self, now: float) -> float:
        return self._received_in_turn / max(now - self._began_at, FIRST_TURN_SILENCE_S)

    def _seconds_left(self, peer: PeerState) -> float:
        """Estimates how long a peer needs to finish. A peer that has had no turn might need no time."""
        copy = self._copies[peer]
        if copy.rate is None:
            return 0
        return (self._manifest_chunks - copy.chunks) / copy.rate if copy.rate else math.inf

    def _trim(self, connected: Sequence[PeerState]) -> None:
        self._copies = {peer: copy for peer, copy in self._copies.items() if not peer.banned}
        while sum(copy.held_chunks for copy in self._copies.values()) > MAX_CHUNKS_IN_COPIES:
            begun = {
                peer: copy for peer, copy in self._copies.items() if copy.chunks > copy.chunks_when_shrunk
            }
            if not begun:
                break
            left = next((copy for peer, copy in begun.items() if peer not in connected), None)
            (left or min(begun.values(), key=lambda copy: copy.rate or 0)).shrink()
        absent = [peer for peer in self._copies if peer not in connected]
        for peer in sorted(absent, key=lambda peer: -self._copies[peer].chunks)[MAX_KNOWN_PEERS:]:
            del self._copies[peer]
