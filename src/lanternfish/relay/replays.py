"""Detects replayed CREATE cells.

The first message of a handshake can be replayed. Without this check, the previous hop could make a relay
repeat the same extension or request many times, in a pattern that an accomplice could recognise.
"""

from lanternfish.host import budget

# The replay cache keeps two generations of this many entries. When the newer is full, the older is discarded.
REPLAY_CACHE_ENTRIES_PER_GENERATION = budget.REPLAY_MARKS.max_entries // 2
# A CREATE is remembered by this many bytes of its ephemeral key. An attacker cannot aim for a collision with
# a key that it has not seen.
_FINGERPRINT_BYTES = 8


class ReplayCache:
    """A bounded set of the CREATE cells that a relay has recently accepted."""

    def __init__(self) -> None:
        self._newer: set[int] = set()
        self._older: set[int] = set()

    def __contains__(self, create: bytes) -> bool:
        fingerprint = _fingerprint(create)
        return fingerprint in self._newer or fingerprint in self._older

    def add(self, create: bytes) -> None:
        if len(self._newer) >= REPLAY_CACHE_ENTRIES_PER_GENERATION:
            self._older, self._newer = self._newer, set()
        self._newer.add(_fingerprint(create))


def _fingerprint(create: bytes) -> int:
    return int.from_bytes(create[1 : 1 + _FINGERPRINT_BYTES])
