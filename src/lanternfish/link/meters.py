"""Measures the queues on one link, both ways, from the delay report in its cells.

    stamp (12 bits) | tag of the last stamp received (8) | its delay (12)

Now and then a sender stamps a cell with a millisecond clock. The receiver subtracts the stamp from its own
clock, and repeats the result in every cell that it sends. Each end of each link has a clock with its own
random zero, which wraps every four seconds. So a delay has an unknown offset, and only its rise above the
least seen means anything: that is time spent in queues.
"""

import math
import struct
from random import Random

from lanternfish.link.cell import LOSS_MASK

TICKS_PER_S = 1000
WRAP = 1 << 12
TAG_TICKS = 16  # a tag is a stamp's high bits
ECHO_BITS = 20

MAX_MARKS = 48  # stamps that await an echo; beyond this the oldest is forgotten
_MARK = struct.Struct("dQ")  # when a stamp was sent, and the uplink's count of cells at that time

# The least delay is remembered for one to two of these, so that a new route or a drifting clock is learnt.
BASE_PERIOD = 60

# A new minimum counts only once no delay has been higher for this long. If our process pauses, a stamp that
# waited can look early on a clock that wraps. As the minimum, it would make all later cells look queued.
HOLD_FOR = 0.2

# On a starved machine a cell also waits for the loop, before it leaves and after it arrives, and the worst
# waits are well above the usual. So this many times the host's lag is subtracted from each delay.
LAGS_IN_A_DELAY = 4

LOSS_CELLS = 32  # loss is measured over at least this many cells


class Baseline:
    __slots__ = ("_first", "_held", "_held_since", "_least", "_least_before", "_until")

    def __init__(self) -> None:
        self._first: int | None = None  # the first delay, around which later ones are unwrapped
        self._least = self._least_before = 0
        self._held = 0  # the highest delay since `_held_since`
        self._held_since = self._until = math.inf

    def queued_s(self, delay: int, now: float) -> float | None:
        """Returns how far this delay is above the minimum, or None for the first delay."""
        if self._first is None:
            self._first, self._until = delay, now + BASE_PERIOD
            return None
        delay = (delay - self._first + WRAP // 4) % WRAP - WRAP // 4
        if self._held_since == math.inf:
            self._held, self._held_since = delay, now
        elif delay > self._held:
            self._held = delay
        if now >= self._held_since + HOLD_FOR:
            self._held_since = math.inf
            if now > self._until:
                self._least_before, self._least, self._until = self._least, self._held, now + BASE_PERIOD
            self._least = min(self._least, self._held)
        return max(0, delay - min(self._least, self._least_before)) / TICKS_PER_S


class DelayMeter:
    __slots__ = (
        "_echo",
        "_inward",
        "_marks",
        "_outward",
        "_stamp",
        "_tags",
        "_their_echo",
        "_zero",
        "inward_s",
        "report",
    )

    def __init__(self, random: Random) -> None:
        self.report = 0  # for the cells that we send
        self.inward_s = 0.0  # how long the last stamped cell queued on its way here
        self._zero = random.randrange(WRAP)
        self._stamp = self._echo = self._their_echo = 0
        # Oldest first. They are packed, as a neighbour that never echoes keeps them full.
        self._tags, self._marks = b"", b""
        self._inward, self._outward = Baseline(), Baseline()

    @property
    def is_behind(self) -> bool:
        """Whether many stamps await an echo. If so, more would push them out before their echoes came."""
        return len(self._tags) > MAX_MARKS // 2

    def stamp(self, sent_cells: int, now: float) -> None:
        """Puts the time in `report`, for a cell that leaves now."""
        self._stamp = self._clock(now)
        self.report = self._stamp << ECHO_BITS | self._echo
        tag = self._stamp // TAG_TICKS
        tags, marks = self._tags, self._marks
        at = tags.find(tag)
        if at >= 0 or len(tags) == MAX_MARKS:
            at = max(at, 0)
            tags, marks = (
                tags[:at] + tags[at + 1 :],
                marks[: at * _MARK.size] + marks[(at + 1) * _MARK.size :],
            )
        self._tags, self._marks = tags + tag.to_bytes(), marks + _MARK.pack(now, sent_cells)

    def read(self, report: int, stamped: bool, now: float) -> tuple[float, int, float | None] | None:
        """Reads a report.

        For a new echo, returns when that cell left, the uplink's count then, and its delay.
        """
        stamp, echo = divmod(report, 1 << ECHO_BITS)
        if stamped:
            delay = (self._clock(now) - stamp) % WRAP
            self.inward_s = self._inward.queued_s(delay, now) or 0.0
            self._echo = stamp // TAG_TICKS * WRAP + delay
            self.report = self._stamp << ECHO_BITS | self._echo
        if echo == self._their_echo:
            return None
        self._their_echo = echo
        tag, delay = divmod(echo, WRAP)
        if (at := self._tags.find(tag)) < 0:
            return None
        sent_at, sent_cells = _MARK.unpack_from(self._marks, at * _MARK.size)
        self._tags, self._marks = self._tags[at + 1 :], self._marks[(at + 1) * _MARK.size :]
        return sent_at, sent_cells, self._outward.queued_s(delay, now)

    def _clock(self, now: float) -> int:
        return (int(now * TICKS_PER_S) + self._zero) % WRAP


class LossMeter:
    """Measures heavy loss, in levels: at level n, at most 2 ** (-n / 2) of the cells arrive."""

    __slots__ = ("_heard", "_number", "inward", "outward")

    def __init__(self) -> None:
        self.inward = self.outward = 0
        self._number = self._heard = 0

    @property
    def arriving(self) -> float:
        """The fraction of our cells that arrive, as the neighbour reports it."""
        return math.pow(2, -self.outward / 2)

    def count(self, number: int, heard: int) -> None:
        """Updates the inward loss from the latest cell's number, and the count of all cells received.

        Numbers start again with new keys.
        """
        sent = number - self._number
        if sent >= LOSS_CELLS:
            self.inward = min(LOSS_MASK, max(0, int(2 * math.log2(sent / (heard - self._heard)))))
        if not 0 <= sent < LOSS_CELLS:
            self._number, self._heard = number, heard
