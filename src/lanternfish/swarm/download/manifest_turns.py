"""Decides which single peer is asked for the manifest, once asking several together has failed.

A manifest has only one hash, so a liar can be identified only if it sent all of it. If a manifest proves
wrong, or its last chunks are being held back, peers therefore take turns, in the order in which they have
waited. A hostile peer can waste its own turn, but cannot lengthen anybody else's or jump the queue, and a
peer that sends nothing loses its turn within seconds.
"""

import math
from collections.abc import Sequence

from lanternfish.host import trim
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.peer_list import MAX_PEERS

# The second half of a manifest is overdue once it has taken this many times as long as the first, and these
# seconds more. Beginning again with one peer then costs less than has been wasted already.
OVERDUE_FACTOR = 2.0
OVERDUE_SLACK_S = 10.0

# A turn ends after this long, or after this long without a chunk. Both double with each turn that the same
# peer has failed to use, so that a slow but honest peer is given enough time in the end.
INITIAL_TURN_TIMEOUT_S = 8.0
INITIAL_SILENCE_TIMEOUT_S = 3.0
MAX_SILENCE_TIMEOUT_S = 24.0
MAX_TIMEOUT_DOUBLINGS = (
    10  # the longest turn, of over two hours, is enough for the largest manifest on a slow path
)


class ManifestDeadline:
    """Notices when a manifest that several peers are sending has stopped short of its end."""

    def __init__(self, chunks: int) -> None:
        self._half = chunks / 2
        self._began_at = math.inf
        self._due_at = math.inf

    def is_overdue(self, received: int, now: float) -> bool:
        if received:
            self._began_at = min(self._began_at, now)
        if received >= self._half:
            self._due_at = min(self._due_at, now + OVERDUE_FACTOR * (now - self._began_at) + OVERDUE_SLACK_S)
        return now > self._due_at


class ManifestTurns:
    """The queue of peers that wait for a turn, and the time that is left of the present turn."""

    def __init__(self) -> None:
        self._failures: dict[
            PeerState, int
        ] = {}  # the turns that each has failed to use, in the queue's order
        self._holder: PeerState | None = None
        self._began_at = 0.0
        self._heard_at = 0.0
        self._received = 0

    def choose(self, connected: Sequence[PeerState], received: int, now: float) -> PeerState | None:
        """The peer whose turn it is now. `received` counts the chunks that have been accepted so far."""
        for peer in connected:
            self._failures.setdefault(peer, 0)
        if received != self._received:
            self._received = received
            self._heard_at = now
        holder = self._holder
        # A peer that has no rival keeps its turn, and with it the chunks that it has sent.
        if holder and holder in connected and (len(connected) == 1 or not self._is_over(holder, now)):
            return holder
        if holder in self._failures:
            self._failures[holder] = min(self._failures.pop(holder) + 1, MAX_TIMEOUT_DOUBLINGS)
        self._holder = next((peer for peer in self._failures if peer in connected), None)
        self._began_at = self._heard_at = now
        trim(self._failures, MAX_PEERS)
        return self._holder

    def next_up(self, connected: Sequence[PeerState]) -> PeerState | None:
        """The peer whose turn comes after the present one."""
        return next((peer for peer in self._failures if peer in connected and peer is not self._holder), None)

    def _is_over(self, holder: PeerState, now: float) -> bool:
        scale = 1 << self._failures.get(holder, 0)
        is_silent = now > self._heard_at + min(INITIAL_SILENCE_TIMEOUT_S * scale, MAX_SILENCE_TIMEOUT_S)
        return is_silent or now > self._began_at + INITIAL_TURN_TIMEOUT_S * scale
