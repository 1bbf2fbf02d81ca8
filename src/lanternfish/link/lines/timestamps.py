"""Writes and reads the delay report that every cell of a link carries.

    stamp (12 bits) | tag of the last stamp received (8) | its delay (12)

A delay report has the format above, in 32 bits. A sender periodically timestamps one of its cells with a
millisecond clock. The receiver subtracts the timestamp from its own clock, and echoes the difference in every
cell that it sends. Each end of each link has its own clock with a random origin, which wraps every four
seconds. A measured delay therefore includes an unknown offset, and only its excess over the lowest recent
delay is meaningful. That excess is the time spent in queues.
"""

import struct
from random import Random

TIMESTAMP_TICKS_PER_S = 1000
TIMESTAMP_MODULUS = 1 << 12
TICKS_PER_TIMESTAMP_TAG = (
    16  # A timestamp is identified by a tag, which is the timestamp divided by this number.
)
TIMESTAMP_ECHO_BITS = 20

# At most this many timestamps await an echo. Beyond that, the oldest is discarded.
MAX_UNECHOED_TIMESTAMPS = 48
# The record of one timestamp: its tag, when it was sent, and the uplink's total of cells sent at that time.
_MARK = struct.Struct("=BdQ")

_pack_mark, _unpack_mark, _MARK_SIZE = _MARK.pack, _MARK.unpack_from, _MARK.size
_TICKS_PER_S, _TICKS_PER_TAG = TIMESTAMP_TICKS_PER_S, TICKS_PER_TIMESTAMP_TAG
_MODULUS, _ECHO_BITS, _MAX_UNECHOED = TIMESTAMP_MODULUS, TIMESTAMP_ECHO_BITS, MAX_UNECHOED_TIMESTAMPS


class Timestamps:
    """One link's clock, the report for its outgoing cells, and the timestamps that await an echo."""

    __slots__ = ("_echo", "_marks", "_stamp", "_their_echo", "_zero", "inward_ticks", "report")

    def __init__(self, random: Random) -> None:
        self.report = 0  # The encoded delay report to put in outgoing cells.
        self.inward_ticks = 0  # The raw delay of the latest timestamped cell from the neighbour.
        self._zero = random.randrange(TIMESTAMP_MODULUS)
        self._stamp = self._echo = self._their_echo = 0
        # The timestamps that await an echo, oldest first. They are packed into bytes to save memory, because
        # a neighbour that never echoes keeps these records at their limit.
        self._marks = b""

    def has_echo_backlog(self) -> bool:
        """Whether so many timestamps await an echo that new ones could evict them before the echo comes."""
        return len(self._marks) > _MAX_UNECHOED // 2 * _MARK_SIZE

    def write_timestamp(self, sent_cells: int, now: float) -> None:
        """Writes the current time into `report`, for a cell that is about to be sent."""
        self._stamp = self._clock(now)
        self.report = self._stamp << _ECHO_BITS | self._echo
        tag = self._stamp // _TICKS_PER_TAG
        marks, at = self._marks, self._find_mark(tag)
        if at >= 0 or len(marks) == _MAX_UNECHOED * _MARK_SIZE:
            at = max(at, 0)
            marks = marks[:at] + marks[at + _MARK_SIZE :]
        self._marks = marks + _pack_mark(tag, now, sent_cells)

    def read(self, report: int, stamped: bool, now: float) -> tuple[float, int, int] | None:
        """Processes the delay report in a received cell.

        If the report echoes a timestamp for the first time, returns when the timestamped cell was sent, the
        uplink's total of cells sent at that time, and that cell's raw delay in ticks.
        """
        if stamped:
            stamp = report >> _ECHO_BITS
            self.inward_ticks = (self._clock(now) - stamp) % _MODULUS
            self._echo = stamp // _TICKS_PER_TAG * _MODULUS + self.inward_ticks
            self.report = self._stamp << _ECHO_BITS | self._echo
        echo = report % (1 << _ECHO_BITS)
        if echo == self._their_echo:
            return None
        self._their_echo = echo
        at = self._find_mark(echo // _MODULUS)
        if at < 0:
            return None
        _, sent_at, sent_cells = _unpack_mark(self._marks, at)
        self._marks = self._marks[at + _MARK_SIZE :]
        return sent_at, sent_cells, echo % _MODULUS

    def _find_mark(self, tag: int) -> int:
        """Returns the position in `_marks` of the timestamp with this tag, or -1."""
        at = 0
        while at < len(self._marks):
            if self._marks[at] == tag:
                return at
            at += _MARK_SIZE
        return -1

    def _clock(self, now: float) -> int:
        ticks = int(now * _TICKS_PER_S)
        return (ticks + self._zero) % _MODULUS
