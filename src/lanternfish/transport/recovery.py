"""Loss recovery: which cells arrived, which must be sent again, and whether the receiver lies.

Every transmission takes a new number, so no acknowledgement is ambiguous.
"""

from bisect import bisect
from collections import deque
from collections.abc import Callable

from lanternfish.transport.congestion import Sample
from lanternfish.transport.frames import Ack
from lanternfish.wire import Malformed

# A cell is lost once it is this much later than one sent after it, or a quarter of a round trip if less.
REORDERING = 0.03


class Message:
    __slots__ = ("body", "copies")

    def __init__(self, body: bytes) -> None:
        self.body: bytes | None = body  # None once it has arrived, or is no longer wanted
        self.copies = 0  # in flight, or waiting to be sent again


class Flight:
    """The cells in flight.

    The sender bounds them, by taking no new message while too many are outstanding.
    """

    def __init__(self) -> None:
        self.sent = 0  # data cells, ever
        self.reported = 0  # how many had been sent when the highest acknowledged one left
        self.arrived = 0
        self.unacknowledged = 0  # messages
        self.lost: deque[Message] = deque()
        self._cells: deque[tuple[int, int, float, Message]] = deque()  # number, ordinal, when sent, content
        self._skipped: deque[int] = deque()

    def admit(self, body: bytes) -> Message:
        self.unacknowledged += 1
        return Message(body)

    def record(self, message: Message, number: int, now: float) -> None:
        message.copies += 1
        self.sent += 1
        self._cells.append((number, self.sent, now, message))

    def skip(self, number: int) -> None:
        """Notes a number that is never sent. A receiver that acknowledges it is lying."""
        self._skipped.append(number)

    def next_lost(self) -> Message | None:
        while self.lost:
            message = self.lost.popleft()
            message.copies -= 1
            if message.body is not None:
                return message
        return None

    def next_probe(self) -> Message | None:
        """The message that gains most from one more copy."""
        if (lost := self.next_lost()) is not None:
            return lost
        waiting = (cell[3] for cell in reversed(self._cells) if cell[3].body is not None)
        best = None
        for message in waiting:
            if message.copies == 1:
                return message
            best = best or message
        return best

    def sent_before(self, time: float) -> int:
        """How many unacknowledged cells were sent before that time."""
        return bisect(self._cells, time, key=lambda cell: cell[2])

    def withdraw(self, unwanted: Callable[[bytes], bool]) -> None:
        for message in [*self.lost, *(cell[3] for cell in self._cells)]:
            if message.body is not None and unwanted(message.body):
                message.body = None
                self.unacknowledged -= 1

    def settle(self, ack: Ack, rtt: float) -> list[Sample]:
        """Applies an acknowledgement, and returns what it newly tells about the path."""
        top = ack.end - 1
        depth = 8 * len(ack.bitmap)
        # Indexing a string is much cheaper than shifting.
        bits = f"{int.from_bytes(ack.bitmap):0{depth}b}"[::-1]
        self._check_skipped(top, bits)
        cells, marks = self._cells, dict(ack.marks)
        samples, missing = [], []
        while cells and cells[0][0] <= top:
            number, ordinal, sent, message = cell = cells.popleft()
            if top - number >= depth or bits[top - number] == "0":
                missing.append(cell)
                continue
            self.arrived += 1
            if message.body is not None:
                message.body = None
                self.unacknowledged -= 1
            if ordinal > self.reported:
                self.reported = ordinal
                if number in marks:
                    samples.append(Sample(ordinal, self.arrived, sent, marks[number]))
        if missing:
            # Without a new sample, the missing cells were already missing at the last acknowledgement, so all
            # are lost.
            overdue = samples[-1].sent + ack.time - samples[-1].arrived if samples else float("inf")
            self._judge(missing, overdue - min(REORDERING, rtt / 4))
        return samples

    def _check_skipped(self, top: int, bits: str) -> None:
        while self._skipped and self._skipped[0] <= top:
            age = top - self._skipped.popleft()
            if age < len(bits) and bits[age] == "1":
                raise Malformed("acknowledged a cell that was never sent")

    def _judge(self, missing: list[tuple[int, int, float, Message]], overdue: float) -> None:
        while missing and missing[-1][2] > overdue:
            self._cells.appendleft(missing.pop())
        for _, _, _, message in missing:
            if message.body is not None and message.copies == 1:
                self.lost.append(message)
            else:
                message.copies -= 1
