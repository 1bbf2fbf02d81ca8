"""Gives peers their turns in a download whose number of connections is fixed.

A peer's connection cannot be an extra one there, so it takes the place of the slowest. Turns are therefore
short and come one at a time, and a peer that was much slower than the one that made way gives the place back.
"""

import math
from collections.abc import Sequence

from lanternfish.swarm.download.connection import DownloadConnection, PeerState

BORROWED_PLACE_PROBATION_S = 5.0
# A peer gives the place back if it reaches less than this fraction of its predecessor's rate.
MIN_RATE_FRACTION_TO_STAY = 0.5
# The next turn then waits this long, so that the predecessor gets some time however many peers are waiting.
PAUSE_AFTER_SLOW_TURN_S = 6.0
REST_AFTER_SLOW_TURN_S = 90.0  # And the slow peer's own next turn waits this long.


class FixedSizePlaces:
    """Decides which connection makes way for a new one, and whether it is brought back."""

    def __init__(self) -> None:
        self.owed_to: PeerState | None = None  # The peer to invite before any other.
        self._next_turn_at = -math.inf
        # Each connection on probation, with the peer whose place it took, and that peer's rate.
        self._borrowers: dict[DownloadConnection, tuple[PeerState, float]] = {}

    def allows_turn(self, now: float) -> bool:
        return not self._borrowers and now >= self._next_turn_at

    def make_way(
        self, new: DownloadConnection, others: Sequence[DownloadConnection], size: int, now: float
    ) -> DownloadConnection | None:
        """Returns the connection that must be given up for a new one, if every place is taken."""
        placed = [each for each in others if each.takes_requests]
        if len(placed) < size:
            return None
        leaver = min(placed, key=lambda each: (now < each.probation_until, each.rate))
        rate = leaver.rate if leaver.has_measured_rate else leaver.peer.last_rate or 0
        self._borrowers[new] = self._borrowers.pop(leaver, (leaver.peer, rate))
        new.probation_until = now + BORROWED_PLACE_PROBATION_S
        return leaver

    def end_probations(
        self, connections: Sequence[DownloadConnection], now: float
    ) -> list[DownloadConnection]:
        """Returns the connections that must give their places back."""
        slow = []
        for borrower, (lender, rate) in list(self._borrowers.items()):
            if now >= borrower.opened_at + BORROWED_PLACE_PROBATION_S or borrower not in connections:
                del self._borrowers[borrower]
                if borrower not in connections or borrower.rate < MIN_RATE_FRACTION_TO_STAY * rate:
                    self.owed_to, self._next_turn_at = lender, now + PAUSE_AFTER_SLOW_TURN_S
                    borrower.peer.rests_until = now + REST_AFTER_SLOW_TURN_S * bool(borrower.delivered)
                    slow.append(borrower)
        return [each for each in slow if each in connections]
