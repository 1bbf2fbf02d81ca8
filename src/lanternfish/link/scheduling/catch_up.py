"""How much lost time a relay's shaper makes up for after its process has stood still.

The burst with which it catches up waits in the modem, and keeps the line busy through the next pause. That
queue drains only by the shaper's margin, and quiet circuits wait in it too. So a relay catches up by the
least that keeps its loss near `TOLERATED_LOSS`: by nothing extra while it keeps up, or has no backlog.
journal/catching-up.md measures the gain and the cost.
"""

# Every relay catches up by one turn of its loop plus this many seconds.
RELAY_CATCH_UP_S = 0.002
MAX_EXTRA_CATCH_UP_S = 0.018
TOLERATED_LOSS = 0.01  # The fraction of its line that a relay leaves unused before it catches up by more.
GAIN = 0.2  # The extra time changes by this fraction of what was lost beyond that.


class CatchUp:
    """The extra seconds by which a backlogged relay may catch up."""

    def __init__(self) -> None:
        # It rests below zero, so that a few pauses at one moment lead to no catching up.
        self._level_s = -MAX_EXTRA_CATCH_UP_S
        self._lost_s = 0.0

    @property
    def extra_s(self) -> float:
        return max(0.0, self._level_s)

    def on_loss(self, seconds: float) -> None:
        """Records that the line was given up for this long, although cells waited."""
        # No burst could make up for the rest of a long pause.
        self._lost_s += min(seconds, MAX_EXTRA_CATCH_UP_S)

    def review(self, elapsed_s: float) -> None:
        level_s = self._level_s + GAIN * (self._lost_s - TOLERATED_LOSS * elapsed_s)
        self._level_s = min(max(level_s, -MAX_EXTRA_CATCH_UP_S), MAX_EXTRA_CATCH_UP_S)
        self._lost_s = 0.0
