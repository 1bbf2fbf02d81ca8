"""Loss recovery: tracks which cells arrived, chooses retransmissions, and detects false acknowledgements.

As in QUIC, every transmission takes a new cell number, so an acknowledgement is never ambiguous.
"""

import math
from bisect import bisect
from collections import deque
from collections.abc import Callable

from lanternfish.transport.congestion import DeliverySample
from lanternfish.transport.frames import Ack
from lanternfish.wire import Malformed

# The tolerance of reordering, in seconds. A missing cell is declared lost once it is overdue by this long,
# judging by the arrival of a later cell. A quarter of the round-trip time is used if that is shorter.
REORDERING_WINDOW_S = 0.03

# A cell that arrives after it was declared lost shows that the path reorders by more than that tolerance. As
# in TCP's RACK (RFC 8985), the tolerance then grows, by at most MAX_REORDERING_S. The addition fades with a
# time constant of REORDERING_MEMORY_S.
MAX_REORDERING_S = 1.0
REORDERING_MEMORY_S = 30.0
MAX_LOSSES_WATCHED_FOR_REORDERING = (
    32  # Only this many of the latest lost cells are watched for a late arrival.
)


class DownstreamMessage:
    """One downstream message, shared by all the cells that transmit or retransmit it."""

    __slots__ = ("body", "copies")

    def __init__(self, body: bytes) -> None:
        # The body is set to None once the message has been acknowledged or withdrawn.
        self.body: bytes | None = body
        self.copies = 0  # The number of copies that are in flight or queued for retransmission.


class SentCell:
    """One transmission of a message."""

    __slots__ = ("message", "number", "ordinal", "sent_at")

    number: int
    ordinal: int  # The cell's place among the data cells, counted from one.
    sent_at: float
    message: DownstreamMessage


def _has_arrived(bitmap: bytes, age: int) -> bool:
    """Whether an acknowledgement's bitmap reports the cell that is `age` numbers below its highest."""
    return 0 <= age < 8 * len(bitmap) and bitmap[len(bitmap) - 1 - (age >> 3)] >> (age & 7) & 1 == 1


class InFlightTracker:
    """Tracks one connection's cells in flight, and its lost messages that await retransmission.

    The sender bounds this state by accepting no new message while too many are unacknowledged.
    """

    def __init__(self) -> None:
        self.sent = 0  # The total of data cells sent, including retransmissions.
        self.reported = 0  # The value that `sent` had just after the highest acknowledged cell was sent.
        self.arrived = 0
        self.unacknowledged = 0  # The number of messages that are neither acknowledged nor withdrawn.
        self.lost: deque[DownstreamMessage] = deque()
        self._cells: deque[SentCell] = deque()
        self._skipped: deque[int] = deque()
        # For each cell that was recently declared lost, its number and the seconds by which it was overdue.
        self._watched_losses: deque[tuple[int, float]] = deque(maxlen=MAX_LOSSES_WATCHED_FOR_REORDERING)
        self._reordering_s = 0.0  # How far the path has been seen to reorder, as of `_sampled_at`.
        # The send time of the newest acknowledged cell when `_reordering_s` last decayed.
        self._sampled_at = 0.0

    def add_message(self, body: bytes) -> DownstreamMessage:
        self.unacknowledged += 1
        return DownstreamMessage(body)

    def on_cell_sent(self, message: DownstreamMessage, number: int, now: float) -> None:
        message.copies += 1
        self.sent += 1
        cell = SentCell.__new__(SentCell)  # Compiled, this saves turning each number into an object.
        cell.number, cell.ordinal, cell.sent_at, cell.message = number, self.sent, now, message
        self._cells.append(cell)

    def record_skipped_number(self, number: int) -> None:
        """Records a cell number that is deliberately never sent, to detect optimistic acknowledgements."""
        self._skipped.append(number)

    def pop_lost_message(self) -> DownstreamMessage | None:
        while self.lost:
            message = self.lost.popleft()
            message.copies -= 1
            if message.body is not None:
                return message
        return None

    def choose_tail_loss_probe(self) -> DownstreamMessage | None:
        """Chooses the message to send as a tail-loss probe.

        A lost message comes first, then the newest message with only one copy in flight, then the newest
        unacknowledged message.
        """
        if (lost := self.pop_lost_message()) is not None:
            return lost
        best = None
        for cell in reversed(self._cells):
            if cell.message.body is not None:
                if cell.message.copies == 1:
                    return cell.message
                best = best or cell.message
        return best

    def count_sent_before(self, time: float) -> int:
        """Returns how many of the cells in flight were sent no later than `time`."""
        return bisect(self._cells, time, key=lambda cell: cell.sent_at)

    def cancel_messages(self, unwanted: Callable[[bytes], bool]) -> None:
        for message in [*self.lost, *(cell.message for cell in self._cells)]:
            if message.body is not None and unwanted(message.body):
                message.body = None
                self.unacknowledged -= 1

    def apply_ack(self, ack: Ack, rtt: float) -> list[DeliverySample]:
        """Applies an acknowledgement, and returns the new samples for the congestion controller."""
        top, bitmap = ack.end - 1, ack.bitmap
        self._check_skipped(top, bitmap)
        self._check_late_arrivals(top, bitmap)
        cells, marks = self._cells, dict(ack.marks)
        samples, missing = [], []
        while cells:
            cell = cells.popleft()
            if cell.number > top:
                cells.appendleft(cell)
                break
            if not _has_arrived(bitmap, top - cell.number):
                missing.append(cell)
                continue
            self.arrived += 1
            if cell.message.body is not None:
                cell.message.body = None
                self.unacknowledged -= 1
            if cell.ordinal > self.reported:
                self.reported = cell.ordinal
                if (arrived_at := marks.get(cell.number)) is not None:
                    samples.append(
                        DeliverySample(
                            cell.ordinal, self.arrived, cell.sent_at, arrived_at, self._reordering_s
                        )
                    )
        if samples:
            self._reordering_s *= math.exp((self._sampled_at - samples[-1].sent) / REORDERING_MEMORY_S)
            self._sampled_at = samples[-1].sent
        if missing:
            # An acknowledgement with no new sample means that the missing cells were already missing at the
            # previous acknowledgement, so all of them are declared lost.
            overdue = samples[-1].sent + ack.time - samples[-1].arrived if samples else float("inf")
            self._declare_lost(missing, overdue, min(REORDERING_WINDOW_S, rtt / 4) + self._reordering_s)
        return samples

    def _check_skipped(self, top: int, bitmap: bytes) -> None:
        while self._skipped and self._skipped[0] <= top:
            if _has_arrived(bitmap, top - self._skipped.popleft()):
                raise Malformed("the receiver acknowledged a cell that was never sent")

    def _check_late_arrivals(self, top: int, bitmap: bytes) -> None:
        for loss in list(self._watched_losses):
            number, overdue_s = loss
            if _has_arrived(bitmap, top - number):
                self._watched_losses.remove(loss)
                self._reordering_s = max(self._reordering_s, min(overdue_s, MAX_REORDERING_S))

    def _declare_lost(self, missing: list[SentCell], overdue: float, tolerance_s: float) -> None:
        while missing and missing[-1].sent_at > overdue - tolerance_s:
            self._cells.appendleft(missing.pop())
        for cell in missing:
            message = cell.message
            if overdue < math.inf:
                self._watched_losses.append((cell.number, overdue - cell.sent_at))
            if message.body is not None and message.copies == 1:
                self.lost.append(message)
            else:
                message.copies -= 1
