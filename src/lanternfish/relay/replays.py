"""The CREATEs that a relay has lately acted on.

A first message can be replayed. Without this, the hop before could make us extend to the same relay, or
serve the same request, again and again in a pattern that an accomplice might recognise.
"""

from lanternfish.host import budget

GENERATION = budget.REPLAY_MARKS.entries // 2  # marks. Two generations are kept, and replaced in turn
_MARK = 8  # bytes of the ephemeral key. Nobody can aim to collide with a key that it has not seen


class Replays:
    def __init__(self) -> None:
        self._newer: set[int] = set()
        self._older: set[int] = set()

    def __contains__(self, create: bytes) -> bool:
        mark = _mark(create)
        return mark in self._newer or mark in self._older

    def add(self, create: bytes) -> None:
        if len(self._newer) >= GENERATION:
            self._older, self._newer = self._newer, set()
        self._newer.add(_mark(create))


def _mark(create: bytes) -> int:
    return int.from_bytes(create[1 : 1 + _MARK])
