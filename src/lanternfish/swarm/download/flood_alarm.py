"""Tells when the peers that the ring names are of no use, so that a seeder may be hidden behind a flood.

The alarm sets origins to work, so the download's own troubles must not raise it. A peer counts as tried only
once it has been invited, which takes a circuit that works.
"""

from collections.abc import Collection

from lanternfish.swarm.download.connection import Feed, Supplier
from lanternfish.swarm.download.stall_recovery import FLOWING_CHUNKS, TRIAL_TIME

EARLIEST = 12.0  # after chunks last flowed
ENOUGH_TRIED = 48  # or else half of those known


class Alarm:
    def __init__(self, now: float) -> None:
        self._flowed_at = now
        self._delivered: dict[Feed, int] = {}  # as of then
        self._tried_at: dict[Supplier, float] = {}  # since then; at most `ENOUGH_TRIED`

    def note_trial(self, supplier: Supplier, now: float) -> None:
        if len(self._tried_at) < ENOUGH_TRIED:
            self._tried_at.setdefault(supplier, now)

    def rings(self, suppliers: Collection[Supplier], feeds: list[Feed], now: float) -> bool:
        if sum(feed.delivered - self._delivered.get(feed, 0) for feed in feeds) >= FLOWING_CHUNKS:
            self._flowed_at, self._tried_at = now, {}
            self._delivered = {feed: feed.delivered for feed in feeds}
        if now < self._flowed_at + EARLIEST:
            return False
        for feed in feeds:
            self.note_trial(feed.supplier, feed.opened_at)
        in_vain = sum(now > then + TRIAL_TIME for then in self._tried_at.values())
        return in_vain >= min(ENOUGH_TRIED, sum(not supplier.banned for supplier in suppliers) // 2)
