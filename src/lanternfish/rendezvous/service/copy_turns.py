"""The turns in which a finished download competes for a full topic as an origin does.

Such a copy cannot tell a flood that hides it from a real crowd of seeders, and thousands that always competed
would overload the ring and their own processors. So it competes for a fifth of the time at most. A turn
never depends on what a stranger can withhold, so a flood can delay a reader, but not for good.
"""

import math

COPY_TURN_S = 120.0
COPY_TURN_INTERVAL_S = 600.0  # The least time from the start of one turn to the start of the next.
# A copy that a reader has reached this recently is evidently found, so its turn waits. The reader may be the
# stranger, so it waits for a random part of one interval at most.
FOUND_LATELY_S = 30.0


class CopyTurns:
    """Decides when one copy of one collection has its turn."""

    def __init__(self, patience_fraction: float) -> None:
        """`patience_fraction` is a random number from 0 to 1, so that a crowd's turns do not coincide."""
        self.found_at = -math.inf  # When a reader last connected.
        self._patience_s = patience_fraction * COPY_TURN_INTERVAL_S
        self._began_at, self._wanted_since = -math.inf, math.inf

    def is_running(self, now: float) -> bool:
        return now < self._began_at + COPY_TURN_S

    def begin_if_due(self, now: float) -> None:
        """Notes a sign that a flood may be hiding the copy."""
        if now >= self._began_at + COPY_TURN_INTERVAL_S:
            self._wanted_since = min(self._wanted_since, now)
            if now >= min(self.found_at + FOUND_LATELY_S, self._wanted_since + self._patience_s):
                self._began_at, self._wanted_since = now, math.inf
