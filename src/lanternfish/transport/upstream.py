"""Small messages from the downloader to the seeder, delivered reliably, in order and exactly once.

An acknowledgement occupies a whole cell and is mostly empty, so the acknowledgements repeat the unconfirmed
messages until the seeder confirms them. A lost message is then delayed only until the next acknowledgement,
instead of by a round trip.
"""

from collections import deque
from collections.abc import Sequence
from itertools import islice

from lanternfish.transport.frames import MAX_UPSTREAM_MESSAGE_BYTES, MESSAGE_BYTES_PER_ACK_FRAME

# The window of unconfirmed upstream messages. The limit in messages follows from the one-byte confirmation
# counter. The limit in cells bounds what a seeder buffers out of order. The downloader holds back messages
# beyond either limit, and the seeder ignores such messages.
UPSTREAM_WINDOW_MESSAGES = 255
UPSTREAM_WINDOW_CELLS = 8

# The sequence number of a cell's first message, and all the messages in that cell.
MessageBatch = tuple[int, tuple[bytes, ...]]


class UpstreamSendQueue:
    """The downloader's queue of upstream messages that the seeder has not yet confirmed."""

    __slots__ = ("_confirmed", "_messages", "_offered", "backlog")

    def __init__(self) -> None:
        self._messages: deque[bytes] = deque()
        self._confirmed = 0
        self._offered = 0  # The number of queued messages that have been sent at least once.
        # The queued bytes, including length prefixes. The outbox sets no limit, so the code that adds
        # messages must bound this size.
        self.backlog = 0

    @property
    def has_unsent(self) -> bool:
        return self._offered < len(self._messages)

    def add(self, message: bytes) -> None:
        if len(message) > MAX_UPSTREAM_MESSAGE_BYTES:
            raise ValueError(f"a message of {len(message)} bytes does not fit an acknowledgement")
        self._messages.append(message)
        self.backlog += 2 + len(message)

    def batches_to_send(self) -> list[MessageBatch]:
        """Packs the unconfirmed messages that fit in the window into batches, one batch per cell.

        The result always has at least one batch, which may be empty.
        """
        cells: list[list[bytes]] = [[]]
        room = MESSAGE_BYTES_PER_ACK_FRAME
        for message in islice(self._messages, UPSTREAM_WINDOW_MESSAGES):
            if 2 + len(message) > room:
                if len(cells) == UPSTREAM_WINDOW_CELLS:
                    break
                cells.append([])
                room = MESSAGE_BYTES_PER_ACK_FRAME
            cells[-1].append(message)
            room -= 2 + len(message)
        runs: list[MessageBatch] = []
        number = self._confirmed
        for cell in cells:
            runs.append((number, tuple(cell)))
            number += len(cell)
        self._offered = number - self._confirmed
        return runs

    def apply_confirmation(self, low_byte: int) -> bool:
        """Applies the low byte of the seeder's count of delivered messages.

        Returns whether any message was newly confirmed.
        """
        count = low_byte - self._confirmed & 255
        if not 0 < count <= self._offered:
            return False
        for _ in range(count):
            self.backlog -= 2 + len(self._messages.popleft())
        self._confirmed += count
        self._offered -= count
        return True


class UpstreamReorderBuffer:
    """The seeder's reorder buffer, which delivers each upstream message once and in sequence."""

    __slots__ = ("_early", "delivered")

    def __init__(self) -> None:
        self._early: dict[int, bytes] = {}
        self.delivered = 0

    def insert_and_pop_ready(self, first: int, messages: Sequence[bytes]) -> list[bytes]:
        """Stores one cell's messages, and returns the messages that can now be delivered in order."""
        early = self._early
        if (
            first <= self.delivered
            or sum(map(len, early.values())) < UPSTREAM_WINDOW_CELLS * MESSAGE_BYTES_PER_ACK_FRAME
        ):
            for number, message in enumerate(messages, first):
                if 0 <= number - self.delivered < UPSTREAM_WINDOW_MESSAGES:
                    early[number] = message
        ready = []
        while self.delivered in early:
            ready.append(early.pop(self.delivered))
            self.delivered += 1
        return ready
