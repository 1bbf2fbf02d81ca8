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
# The record of one timestamp: when it was sent, and the uplink's total of cells sent at that time.
_MARK = struct.Struct("dQ")


class Timestamps:
    """One link's clock, the report for its outgoing cells, and the timestamps that await an echo."""

    __slots__ = ("_echo", "_marks", "_stamp", "_tags", "_their_echo", "_zero", "inward_ticks", "report")

    def __init__(self, random: Random) -> None:
        self.report = 0  # The encoded delay report to put in outgoing cells.
        self.inward_ticks = 0  # The raw delay of the latest timestamped cell from the neighbour.
        self._zero = random.randrange(TIMESTAMP_MODULUS)
        self._stamp = self._echo = self._their_echo = 0
        # The timestamps that await an echo, oldest first. They are packed into bytes to save memory, because
        # a neighbour that never echoes keeps these records at their limit.
        self._tags = b""
        self._marks = b""

    @property
    def has_echo_backlog(self) -> bool:
        """Whether so many timestamps await an echo that new ones could evict them before the echo comes."""
        return len(self._tags) > MAX_UNECHOED_TIMESTAMPS // 2

    def write_timestamp(self, sent_cells: int, now: float) -> None:
        """Writes the current time into `report`, for a cell that is about to be sent."""
        self._stamp = self._clock(now)
        self.report = self._stamp << TIMESTAMP_ECHO_BITS | self._echo
        tag = self._stamp // TICKS_PER_TIMESTAMP_TAG
        tags, marks = self._tags, self._marks
        at = tags.find(tag)
        if at >= 0 or len(tags) == MAX_UNECHOED_TIMESTAMPS:
            at = max(at, 0)
            tags = tags[:at] + tags[at + 1 :]
            marks = marks[: at * _MARK.size] + marks[(at + 1) * _MARK.size :]
        self._tags, self._marks = tags + tag.to_bytes(), marks + _MARK.pack(now, sent_cells)

    def read(self, report: int, stamped: bool, now: float) -> tuple[float, int, int] | None:
        """Processes the delay report in a received cell.

        If the report echoes a timestamp for the first time, returns when the timestamped cell was sent, the
        uplink's total of cells sent at that time, and that cell's raw delay in ticks.
        """
        stamp, echo = divmod(report, 1 << TIMESTAMP_ECHO_BITS)
        if stamped:
            self.inward_ticks = (self._clock(now) - stamp) % TIMESTAMP_MODULUS
            self._echo = stamp // TICKS_PER_TIMESTAMP_TAG * TIMESTAMP_MODULUS + self.inward_ticks
            self.report = self._stamp << TIMESTAMP_ECHO_BITS | self._echo
        if echo == self._their_echo:
            return None
        self._their_echo = echo
        tag, delay = divmod(echo, TIMESTAMP_MODULUS)
        if (at := self._tags.find(tag)) < 0:
            return None
        sent_at, sent_cells = _MARK.unpack_from(self._marks, at * _MARK.size)
        self._tags, self._marks = self._tags[at + 1 :], self._marks[(at + 1) * _MARK.size :]
        return sent_at, sent_cells, delay

    def _clock(self, now: float) -> int:
        return (int(now * TIMESTAMP_TICKS_PER_S) + self._zero) % TIMESTAMP_MODULUS
