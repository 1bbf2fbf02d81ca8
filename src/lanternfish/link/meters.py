"""Measures the queueing delay and the loss on one link, in both directions.

    stamp (12 bits) | tag of the last stamp received (8) | its delay (12)

Every cell carries a delay report in the format above. A sender periodically timestamps a cell with a
millisecond clock. The receiver subtracts the timestamp from its own clock, and echoes the difference in every
cell that it sends. Each end of each link has its own clock with a random origin, which wraps every four
seconds. A measured delay therefore includes an unknown offset, and only its excess over the lowest recent
delay is meaningful. That excess is the time spent in queues.
"""

import math
import struct
from random import Random

from lanternfish.link.cell import LOSS_MASK

TIMESTAMP_TICKS_PER_S = 1000
TIMESTAMP_MODULUS = 1 << 12
TICKS_PER_TIMESTAMP_TAG = (
    16  # A timestamp is identified by a tag, which is the timestamp divided by this number.
)
TIMESTAMP_ECHO_BITS = 20
CLOCK_ROUNDING_S = 2 / TIMESTAMP_TICKS_PER_S  # The error in a delay that two clocks' whole ticks can cause.

# At most this many timestamps await an echo. Beyond that, the oldest is discarded.
MAX_UNECHOED_TIMESTAMPS = 48
# The record of one timestamp: when it was sent, and the uplink's total of cells sent at that time.
_MARK = struct.Struct("dQ")

# The lowest delay is remembered for between one and two periods of this many seconds, so that the base delay
# follows route changes and clock drift.
BASE_DELAY_PERIOD_S = 60

# A lower base delay is accepted only if no delay was higher for this many seconds. If the process pauses, a
# timestamp that waited can appear early because the clock wraps. Taking that value as the base delay would
# make every later cell appear to have been queued.
BASE_DELAY_CONFIRMATION_S = 0.2

# On an overloaded machine, a cell also waits for the event loop before it is sent and after it arrives, and
# the longest waits are well above the average. This multiple of the event loop's lag is therefore subtracted
# from each measured delay.
LOOP_LAG_CORRECTION_FACTOR = 4

LOSS_WINDOW_CELLS = 32  # The loss rate is measured over at least this many cells.


class LinkBaseDelay:
    """Tracks the base delay of one direction of a link, to convert raw delays into queueing delays."""

    __slots__ = ("_first", "_held", "_held_since", "_least", "_least_before", "_until")

    def __init__(self) -> None:
        # The first delay measured. Later delays are unwrapped relative to this value.
        self._first: int | None = None
        self._least = self._least_before = 0
        # The highest delay in the current interval of BASE_DELAY_CONFIRMATION_S seconds, which is the
        # candidate for the base delay.
        self._held = 0
        self._held_since = self._until = math.inf

    def queue_delay_s(self, delay: int, now: float) -> float | None:
        """Returns the seconds by which a delay exceeds the base delay, or None for the first delay."""
        if self._first is None:
            self._first, self._until = delay, now + BASE_DELAY_PERIOD_S
            return None
        delay = (delay - self._first + TIMESTAMP_MODULUS // 4) % TIMESTAMP_MODULUS - TIMESTAMP_MODULUS // 4
        if self._held_since == math.inf:
            self._held, self._held_since = delay, now
        elif delay > self._held:
            self._held = delay
        if now >= self._held_since + BASE_DELAY_CONFIRMATION_S:
            self._held_since = math.inf
            if now > self._until:
                self._least_before = self._least
                self._least = self._held
                self._until = now + BASE_DELAY_PERIOD_S
            self._least = min(self._least, self._held)
        return max(0, delay - min(self._least, self._least_before)) / TIMESTAMP_TICKS_PER_S


class DelayMeter:
    """Writes and reads one link's delay reports, and derives the queueing delay in each direction."""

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
        self.report = 0  # The encoded delay report to put in outgoing cells.
        # The seconds for which the latest timestamped cell from the neighbour was queued on its way to this
        # node.
        self.inward_s = 0.0
        self._zero = random.randrange(TIMESTAMP_MODULUS)
        self._stamp = self._echo = self._their_echo = 0
        # The timestamps that await an echo, oldest first. They are packed into bytes to save memory, because
        # a neighbour that never echoes keeps these records at their limit.
        self._tags = b""
        self._marks = b""
        self._inward = LinkBaseDelay()
        self._outward = LinkBaseDelay()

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

    def read(self, report: int, stamped: bool, now: float) -> tuple[float, int, float | None] | None:
        """Processes the delay report in a received cell.

        If the report echoes a timestamp for the first time, returns when the timestamped cell was sent, the
        uplink's total of cells sent at that time, and that cell's queueing delay in seconds. Otherwise
        returns None, as it does for an impossible report.
        """
        stamp, echo = divmod(report, 1 << TIMESTAMP_ECHO_BITS)
        if stamped:
            delay = (self._clock(now) - stamp) % TIMESTAMP_MODULUS
            self.inward_s = self._inward.queue_delay_s(delay, now) or 0.0
            self._echo = stamp // TICKS_PER_TIMESTAMP_TAG * TIMESTAMP_MODULUS + delay
            self.report = self._stamp << TIMESTAMP_ECHO_BITS | self._echo
        if echo == self._their_echo:
            return None
        self._their_echo = echo
        tag, delay = divmod(echo, TIMESTAMP_MODULUS)
        if (at := self._tags.find(tag)) < 0:
            return None
        sent_at, sent_cells = _MARK.unpack_from(self._marks, at * _MARK.size)
        queued_s = self._outward.queue_delay_s(delay, now)
        if queued_s and queued_s > now - sent_at + CLOCK_ROUNDING_S:
            # No cell can have queued for longer than it has existed. Either the neighbour lies, or it echoes
            # an older timestamp that had the same tag before the clock wrapped.
            return None
        self._tags, self._marks = self._tags[at + 1 :], self._marks[(at + 1) * _MARK.size :]
        return sent_at, sent_cells, queued_s

    def _clock(self, now: float) -> int:
        return (int(now * TIMESTAMP_TICKS_PER_S) + self._zero) % TIMESTAMP_MODULUS


class LossMeter:
    """Measures heavy loss on one link, as a level for each direction.

    At level n, the fraction of cells that arrive is at most 2 ** (-n / 2).
    """

    __slots__ = ("_heard", "_number", "inward", "outward")

    def __init__(self) -> None:
        self.inward = self.outward = 0
        self._number = self._heard = 0

    @property
    def delivery_fraction(self) -> float:
        """The fraction of this node's cells that reach the neighbour, according to the neighbour."""
        return math.pow(2, -self.outward / 2)

    def update_inbound_loss(self, number: int, heard: int) -> None:
        """Updates the inbound loss level from the latest cell's number and the total of cells received.

        Cell numbers restart when the link's keys change, and the measurement then restarts too.
        """
        sent = number - self._number
        if sent >= LOSS_WINDOW_CELLS:
            self.inward = min(LOSS_MASK, max(0, int(2 * math.log2(sent / (heard - self._heard)))))
        if not 0 <= sent < LOSS_WINDOW_CELLS:
            self._number, self._heard = number, heard
