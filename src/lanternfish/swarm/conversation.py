"""Short questions and answers between the two ends of a connection, beside its requests and chunks."""

from collections import deque
from collections.abc import Callable

from lanternfish.host import ConditionVariable, Host
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed

MAX_REMARK_BYTES = 720
MAX_UNREAD_REMARKS = 64  # Beyond this many, the oldest is dropped.


class BrokenOffError(Exception):
    """The other end has left, or has said nothing for too long."""


class Conversation:
    """One end of a conversation. A seeder's messages may be repeated or overtaken, so all are numbered."""

    def __init__(self, host: Host, send: Callable[[bytes], object], seeder_key: bytes = b"") -> None:
        self._send = send
        self._said = self._heard = 0
        self.seeder_key = seeder_key  # At the downloader's end, the key of the seeder's descriptor.
        self._unread: deque[bytes] = deque(maxlen=MAX_UNREAD_REMARKS)
        self._news = ConditionVariable(host)
        self._has_ended = False

    def say(self, remark: bytes) -> None:
        self._said += 1
        self._send(self._said.to_bytes(4) + length_prefixed(remark))

    async def wait_for_turn(self, patience_s: float) -> bool:
        """Returns whether the other end has said something, or has left."""
        return bool(await self._news.wait_until(lambda: self._unread or self._has_ended, patience_s))

    async def listen(self, patience_s: float) -> Reader:
        await self.wait_for_turn(patience_s)
        if not self._unread:
            raise BrokenOffError
        return Reader(self._unread.popleft())

    def deliver(self, message: Reader) -> None:
        """Ignores a remark that is no later than the last. Raises `Malformed`."""
        number, remark = message.uint(4), message.read_length_prefixed()
        if number > self._heard:
            self._heard = number
            self._unread.append(remark)
            self._news.notify()

    def end(self) -> None:
        self._has_ended = True
        self._news.notify()
