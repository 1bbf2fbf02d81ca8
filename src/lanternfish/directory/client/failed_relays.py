"""Remembers which relays have failed lately, so that new paths avoid them.

Most failures are known only on a guard's word. They are soon forgotten, or one guard could keep honest relays
out of the others' paths.
"""

from lanternfish.directory.client.guards import Guards
from lanternfish.host import evict_oldest_entries

AVOID_FAILED_RELAY_S = 20.0
# Once all other guards have failed, most relays may be dead, and each takes seconds to find. The last guard's
# word then stands for this long. It gains nothing by that, since it can fail any circuit in any case.
AVOID_BEHIND_LAST_GUARD_S = 600.0
# When more failed relays than this are being avoided, the oldest entry is forgotten.
MAX_AVOIDED_RELAYS = 1024


class FailedRelays:
    """The relays that one role avoids, by id."""

    def __init__(self, guards: Guards) -> None:
        self.outage: set[bytes] = set()  # Those that the authorities cannot reach, until the next list.
        self._guards = guards
        self._failed_at: dict[bytes, float] = {}

    def add(self, id: bytes, now: float) -> None:
        self.discard(id)
        self._failed_at[id] = now
        evict_oldest_entries(self._failed_at, MAX_AVOIDED_RELAYS)

    def discard(self, id: bytes) -> None:
        self._failed_at.pop(id, None)

    def clear(self) -> None:
        self._failed_at.clear()

    def is_avoided(self, id: bytes, now: float) -> bool:
        if (failed_at := self._failed_at.get(id)) is None or id in self.outage:
            return id in self.outage
        has_one_guard = self._guards.has_failures and len(self._guards.not_known_to_fail) == 1
        return now < failed_at + (AVOID_BEHIND_LAST_GUARD_S if has_one_guard else AVOID_FAILED_RELAY_S)
