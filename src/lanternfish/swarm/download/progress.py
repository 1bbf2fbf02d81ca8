"""Whether a download is flowing or stalled, and whether it should raise the flood alarm.

If no known peer helps, a real seeder may have been crowded out of the hash ring by a flood of announcements.
The alarm tells that seeder to bid for its slot with proof of work.
"""

import math

from lanternfish.swarm.download.connection import DownloadConnection, PeerState

# A download is flowing for this long after each verified parcel, which takes about 30 kB/s.
FLOWING_FOR_S = 8.0
# A download is stalled when it has had a choice of peers for this long without receiving this many chunks.
STALLED_AFTER_S = 5.0
MIN_PROGRESS_CHUNKS = 16
# Chunks cannot be verified until their parcel is complete, so they count as progress on credit. The credit
# ends this long after the first chunks that followed the last verified parcel.
UNVERIFIED_CREDIT_S = 60.0

# The alarm makes seeders compute proofs of work, so a local fault must not raise it. It takes this long
# without progress, and this many peers (or half of all) invited in vain, which requires working circuits.
RAISE_FLOOD_ALARM_AFTER_S = 12.0
PEERS_TRIED_BEFORE_ALARM = 48
TRIED_IN_VAIN_AFTER_S = 4.0


class ProgressWatch:
    """Judges a download's progress by what arrives and is verified, and never by what peers claim."""

    def __init__(self, now: float) -> None:
        self.alarmed = False
        # Each connection's count of delivered chunks, at the last time that the download made progress.
        self._delivered: dict[DownloadConnection, int] = {}
        self._tried_at: dict[PeerState, float] = {}  # When peers were first tried since then.
        self._progressed_at = self._no_choice_at = now
        self._verified_at = -math.inf
        self._credit_until = math.inf

    def is_flowing(self, now: float) -> bool:
        return now < self._verified_at + FLOWING_FOR_S

    def stalled_for_s(self, now: float) -> float:
        return max(0, now - max(self._progressed_at, self._no_choice_at) - STALLED_AFTER_S)

    def on_verified(self, now: float) -> None:
        self._verified_at, self._credit_until = now, math.inf

    def on_tried(self, peer: PeerState, now: float) -> None:
        if len(self._tried_at) < PEERS_TRIED_BEFORE_ALARM:
            self._tried_at.setdefault(peer, now)

    def excuse(self, now: float) -> None:
        """Records that no data is expected just now, so that the lack of it does not count as a stall."""
        self._progressed_at, self._credit_until, self._tried_at = now, math.inf, {}
        self.alarmed = False

    def update(self, known_peers: int, connections: list[DownloadConnection], now: float) -> None:
        self._delivered = {each: self._delivered.get(each, 0) for each in connections}
        if sum(each.delivered - self._delivered[each] for each in connections) >= MIN_PROGRESS_CHUNKS:
            self._credit_until = min(self._credit_until, now + UNVERIFIED_CREDIT_S)
            if now < self._credit_until:
                self._progressed_at, self._tried_at = now, {}
            self._delivered = {each: each.delivered for each in connections}
        if known_peers < 2:
            self._no_choice_at = now
        self.alarmed = False
        if now >= self._progressed_at + RAISE_FLOOD_ALARM_AFTER_S:
            for connection in connections:
                self.on_tried(connection.peer, connection.opened_at)
            in_vain = sum(now > then + TRIED_IN_VAIN_AFTER_S for then in self._tried_at.values())
            self.alarmed = in_vain >= min(PEERS_TRIED_BEFORE_ALARM, known_peers // 2)
