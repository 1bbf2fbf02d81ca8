"""The CREATEs that a relay has lately acted on.

A first message can be replayed. Without this, the hop before could make us extend to the same relay, or
serve the same request, again and again in a pattern that an accomplice might recognise.
"""

from lanternfish.host import budget

ENTRIES_PER_GENERATION = (
    budget.REPLAY_MARKS.entries // 2
)  # marks. Two generations are kept, and replaced in turn
_FINGERPRINT_BYTES = (
    8  # bytes of the ephemeral key. Nobody can aim to collide with a key that it has not seen
)


class ReplayCache:
    def __init__(self) -> None:
        self._newer: set[int] = set()
        self._older: set[int] = set()

    def __contains__(self, create: bytes) -> bool:
        fingerprint = _fingerprint(create)
        return fingerprint in self._newer or fingerprint in self._older

    def add(self, create: bytes) -> None:
        if len(self._newer) >= ENTRIES_PER_GENERATION:
            self._older, self._newer = self._newer, set()
        self._newer.add(_fingerprint(create))


def _fingerprint(create: bytes) -> int:
    return int.from_bytes(create[1 : 1 + _FINGERPRINT_BYTES])
