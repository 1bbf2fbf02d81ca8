"""Chooses a single peer to send the manifest, after fetching it from several peers at once has failed.

A manifest has only one hash, so a malicious peer can be identified only if it sent the whole manifest. If a
manifest is wrong, or its last chunks are being withheld, peers therefore take turns, starting with the one
that has waited longest. A hostile peer can waste its own turn, but cannot lengthen another peer's turn or
jump the queue. A peer that sends nothing loses its turn within seconds.
"""

import math
from collections.abc import Sequence

from lanternfish.host import evict_oldest_entries
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.peer_list import MAX_KNOWN_PEERS

# The second half of a manifest is overdue once it has taken this many times as long as the first half, plus
# this many seconds. Starting again with one peer then costs less than the time already wasted.
MANIFEST_OVERDUE_FACTOR = 2.0
MANIFEST_OVERDUE_SLACK_S = 10.0

# A peer's turn to send the manifest ends after the first timeout, or after the second timeout without a
# chunk. Both timeouts double with each turn in which that peer failed, so that a slow but honest peer
# eventually gets enough time.
INITIAL_TURN_TIMEOUT_S = 8.0
INITIAL_SILENCE_TIMEOUT_S = 3.0
MAX_SILENCE_TIMEOUT_S = 24.0
# After this many doublings a turn lasts over two hours, which is enough for the largest manifest on a slow
# path.
MAX_TIMEOUT_DOUBLINGS = 10


class ManifestDeadline:
    """Detects that a manifest being fetched from several peers has stalled before its end."""

    def __init__(self, chunks: int) -> None:
        self._half = chunks / 2
        self._began_at = math.inf
        self._due_at = math.inf

    def is_overdue(self, received: int, now: float) -> bool:
        if received:
            self._began_at = min(self._began_at, now)
        if received >= self._half:
            self._due_at = min(
                self._due_at,
                now + MANIFEST_OVERDUE_FACTOR * (now - self._began_at) + MANIFEST_OVERDUE_SLACK_S,
            )
        return now > self._due_at


class ManifestSourceRotation:
    """Gives peers turns at sending the whole manifest, and ends a turn that takes too long."""

    def __init__(self) -> None:
        # The number of turns in which each peer failed to deliver the manifest. The dictionary's order is the
        # queue for turns.
        self._failures: dict[PeerState, int] = {}
        self._holder: PeerState | None = None
        self._began_at = 0.0
        self._heard_at = 0.0
        self._received = 0

    def choose_current_peer(
        self, connected: Sequence[PeerState], received: int, now: float
    ) -> PeerState | None:
        """Returns the peer whose turn it is to send the manifest.

        `received` counts the chunks accepted so far.
        """
        for peer in connected:
            self._failures.setdefault(peer, 0)
        if received != self._received:
            self._received = received
            self._heard_at = now
        holder = self._holder
        # The only connected peer keeps its turn indefinitely, so that the chunks it has sent are not
        # discarded.
        if holder and holder in connected and (len(connected) == 1 or not self._is_over(holder, now)):
            return holder
        if holder in self._failures:
            self._failures[holder] = min(self._failures.pop(holder) + 1, MAX_TIMEOUT_DOUBLINGS)
        self._holder = next((peer for peer in self._failures if peer in connected), None)
        self._began_at = self._heard_at = now
        evict_oldest_entries(self._failures, MAX_KNOWN_PEERS)
        return self._holder

    def next_peer(self, connected: Sequence[PeerState]) -> PeerState | None:
        """Returns the peer that will get the next turn at sending the manifest."""
        return next((peer for peer in self._failures if peer in connected and peer is not self._holder), None)

    def _is_over(self, holder: PeerState, now: float) -> bool:
        scale = 1 << self._failures.get(holder, 0)
        is_silent = now > self._heard_at + min(INITIAL_SILENCE_TIMEOUT_S * scale, MAX_SILENCE_TIMEOUT_S)
        return is_silent or now > self._began_at + INITIAL_TURN_TIMEOUT_S * scale
