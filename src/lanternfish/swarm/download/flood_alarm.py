"""Tells when the peers that the ring names are of no use, so that a seeder may be hidden behind a flood.

The alarm sets origins to work, so the download's own troubles must not raise it. A peer counts as tried only
once it has been invited, which takes a circuit that works.
"""

from collections.abc import Collection

from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.stall_recovery import FLOWING_CHUNKS, TRIAL_TIME

EARLIEST = 12.0  # after chunks last flowed
ENOUGH_TRIED = 48  # or else half of those known


class FloodAlarm:
    def __init__(self, now: float) -> None:
        self._flowed_at = now
        self._delivered: dict[DownloadConnection, int] = {}  # as of then
        self._tried_at: dict[PeerState, float] = {}  # since then; at most `ENOUGH_TRIED`

    def note_trial(self, peer: PeerState, now: float) -> None:
        if len(self._tried_at) < ENOUGH_TRIED:
            self._tried_at.setdefault(peer, now)

    def rings(self, peers: Collection[PeerState], connections: list[DownloadConnection], now: float) -> bool:
        if (
            sum(connection.delivered - self._delivered.get(connection, 0) for connection in connections)
            >= FLOWING_CHUNKS
        ):
            self._flowed_at, self._tried_at = now, {}
            self._delivered = {connection: connection.delivered for connection in connections}
        if now < self._flowed_at + EARLIEST:
            return False
        for connection in connections:
            self.note_trial(connection.peer, connection.opened_at)
        in_vain = sum(now > then + TRIAL_TIME for then in self._tried_at.values())
        return in_vain >= min(ENOUGH_TRIED, sum(not peer.banned for peer in peers) // 2)
