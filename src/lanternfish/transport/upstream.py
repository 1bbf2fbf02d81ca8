"""Small messages from downloader to seeder: reliable, ordered and delivered once.

An acknowledgement is a whole cell and mostly empty, so each one simply repeats every message that is not yet
confirmed. A lost message then costs the wait for the next acknowledgement, not a round trip.
"""

from collections import deque
from collections.abc import Sequence
from itertools import islice

from lanternfish.transport.frames import MAX_UPSTREAM, MESSAGE_ROOM

# How far the downloader may run ahead of what is confirmed. The first limit follows from a confirmation being
# one byte. The second bounds what a seeder holds out of order. Messages beyond either wait, and are ignored
# if sent.
WINDOW_MESSAGES = 255
WINDOW_CELLS = 8

Run = tuple[int, tuple[bytes, ...]]  # the first one's number, and the messages that share a cell


class Outbox:
    __slots__ = ("_confirmed", "_messages", "_offered", "backlog")

    def __init__(self) -> None:
        self._messages: deque[bytes] = deque()
        self._confirmed = 0
        self._offered = 0  # how many of `_messages` have left at least once
        self.backlog = 0  # bytes, lengths included. Only the owner adds to it, and must bound it

    @property
    def has_unsent(self) -> bool:
        return self._offered < len(self._messages)

    def add(self, message: bytes) -> None:
        if len(message) > MAX_UPSTREAM:
            raise ValueError(f"a message of {len(message)} bytes does not fit an acknowledgement")
        self._messages.append(message)
        self.backlog += 2 + len(message)

    def runs(self) -> list[Run]:
        """Packs the messages that may be in flight into cells.

        There is always one cell, even if it is empty.
        """
        cells: list[list[bytes]] = [[]]
        room = MESSAGE_ROOM
        for message in islice(self._messages, WINDOW_MESSAGES):
            if 2 + len(message) > room:
                if len(cells) == WINDOW_CELLS:
                    break
                cells.append([])
                room = MESSAGE_ROOM
            cells[-1].append(message)
            room -= 2 + len(message)
        runs: list[Run] = []
        number = self._confirmed
        for cell in cells:
            runs.append((number, tuple(cell)))
            number += len(cell)
        self._offered = number - self._confirmed
        return runs

    def confirm(self, low_byte: int) -> bool:
        """Takes the seeder's latest count of messages delivered, and says whether that confirmed any more."""
        count = low_byte - self._confirmed & 255
        if not 0 < count <= self._offered:
            return False
        for _ in range(count):
            self.backlog -= 2 + len(self._messages.popleft())
        self._confirmed += count
        self._offered -= count
        return True


class Inbox:
    __slots__ = ("_early", "delivered")

    def __init__(self) -> None:
        self._early: dict[int, bytes] = {}
        self.delivered = 0

    def accept(self, first: int, messages: Sequence[bytes]) -> list[bytes]:
        """Takes a cell's messages, and returns those that can now be delivered in order."""
        early = self._early
        if first <= self.delivered or sum(map(len, early.values())) < WINDOW_CELLS * MESSAGE_ROOM:
            for number, message in enumerate(messages, first):
                if 0 <= number - self.delivered < WINDOW_MESSAGES:
                    early[number] = message
        ready = []
        while self.delivered in early:
            ready.append(early.pop(self.delivered))
            self.delivered += 1
        return ready
