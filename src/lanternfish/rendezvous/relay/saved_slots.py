"""Keeps a ring relay's long-lived slots across a restart.

A large archive repeats each announcement only every hour or so, and cannot see that a relay has restarted. A
round of upgrades would otherwise empty all the replicas of its collections, one after another.
"""

import struct
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from lanternfish.host import Host
from lanternfish.rendezvous.messages import CLAIM_SECRET_SIZE
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, RING_POSITION_SIZE

# Slots are saved in pages, by their places in the store, so that each save writes little.
SAVED_SLOTS_PAGE_KEY = "slots-{}"
SLOTS_PER_PAGE = 16
SLOTS_SAVE_DELAY_S = 10.0  # A crash forgets the announcements of at most this many seconds.

_ROW = struct.Struct(f">{RING_POSITION_SIZE}s{CLAIM_SECRET_SIZE}s{ENCRYPTED_DESCRIPTOR_SIZE}sq??")


class SavedSlot(NamedTuple):
    """What a relay saves about one slot."""

    position: bytes
    claim: bytes
    sealed: bytes
    expires_at_unix: int
    public: bool
    is_reserved: bool


class SavedSlots:
    """Saves the slots in a store's first `places` places. `read` returns those worth saving in a range."""

    def __init__(self, host: Host, places: int, read: Callable[[slice, float], Iterable[SavedSlot]]) -> None:
        self._host = host
        self._pages = range(-(-places // SLOTS_PER_PAGE))
        self._read = read
        self._changed_pages: set[int] = set()
        self._timer = host.timer(self.save)

    def load(self, now: float) -> Iterator[SavedSlot]:
        for page in self._pages:
            if saved := self._host.load_saved_value(SAVED_SLOTS_PAGE_KEY.format(page)):
                self.note_change(page * SLOTS_PER_PAGE, now)  # Its slots may have expired.
                yield from map(SavedSlot._make, _ROW.iter_unpack(saved))

    def note_change(self, place: int, now: float) -> None:
        if (page := place // SLOTS_PER_PAGE) in self._pages:
            self._changed_pages.add(page)
            self._timer.set_no_later_than(now + SLOTS_SAVE_DELAY_S)

    def save(self, now: float) -> None:
        for page in sorted(self._changed_pages):
            slots = self._read(slice(page * SLOTS_PER_PAGE, (page + 1) * SLOTS_PER_PAGE), now)
            key, rows = SAVED_SLOTS_PAGE_KEY.format(page), b"".join(_ROW.pack(*slot) for slot in slots)
            if rows != (self._host.load_saved_value(key) or b""):
                self._host.save_value(key, rows)
        self._changed_pages.clear()
