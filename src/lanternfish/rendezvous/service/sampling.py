"""Notices, between a large archive's rare renewals, that a ring relay has lost slots and stayed listed.

Each receipt says how long the slot had left. One that had less than it was given shows that the relay has
been emptied or restored, so the seeder doubts all its slots there. If no receipt has come from a relay for a
while, the newest slot there is renewed early, since any backup lacks that one first.
"""

import math
from collections.abc import Callable
from typing import TYPE_CHECKING

from lanternfish.host import Host, evict_oldest_entries

if TYPE_CHECKING:
    from lanternfish.rendezvous.service.placement import Placement

SAMPLE_AFTER_SILENCE_S = 60.0
MIN_SAMPLE_INTERVAL_S = 4.0  # Over all relays, so a seeder at over fifteen samples each more rarely.
MAX_DOUBTED_RELAYS = 1024  # Beyond this many, the earliest loss is forgotten.


class RingSampler:
    """Follows the slots that one announcer counts on for many minutes."""

    def __init__(self, host: Host, slowdown: Callable[[], float], on_loss: Callable[[float], object]) -> None:
        self.lost_at: dict[bytes, float] = {}  # When each relay was last found to have lost slots.
        self.loss_count = 0
        self._slowdown = slowdown
        self._on_loss = on_loss
        # By relay id, with the relay that was asked longest ago first, and its newest slot last.
        self._slots: dict[bytes, dict[Placement, None]] = {}
        self._asked_at: dict[bytes, float] = {}
        self._timer = host.timer(self._sample)

    def follow(self, placement: "Placement", now: float) -> None:
        """Call this after each receipt for a slot that will not be renewed for a long time."""
        self.forget(placement)
        self._slots.setdefault(placement.relay.id, {})[placement] = None
        self._note_asking(placement.relay.id, now)
        if not self._timer.armed:
            self._timer.set(now + SAMPLE_AFTER_SILENCE_S)

    def forget(self, placement: "Placement") -> None:
        if (slots := self._slots.get(id := placement.relay.id)) is not None:
            slots.pop(placement, None)
            if not slots:
                del self._slots[id], self._asked_at[id]

    def note_loss(self, relay_id: bytes, given_at: float, now: float) -> None:
        """Doubts a relay's slots, unless an earlier loss explains that of the one given at `given_at`."""
        if self.lost_at.get(relay_id, -math.inf) <= given_at:
            self.lost_at.pop(relay_id, None)
            self.lost_at[relay_id] = now
            evict_oldest_entries(self.lost_at, MAX_DOUBTED_RELAYS)
            self.loss_count += 1
            for placement in self._slots.get(relay_id, ()):
                placement.doubt(now)
            self._on_loss(now)

    def _note_asking(self, relay_id: bytes, now: float) -> None:
        self._asked_at.pop(relay_id, None)
        self._asked_at[relay_id] = now

    def _sample(self, now: float) -> None:
        if not self._asked_at:
            return
        relay_id, asked_at = next(iter(self._asked_at.items()))
        if now >= (due := asked_at + SAMPLE_AFTER_SILENCE_S * self._slowdown()):
            self._note_asking(relay_id, now)
            if not (newest := next(reversed(self._slots[relay_id]))).failing:
                newest.reannounce_now(now)
        self._timer.set(max(due, now + MIN_SAMPLE_INTERVAL_S * self._slowdown()))
