"""Fetches one document from one cache, in parts, asking again for those that were lost."""

from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import FIRST_PARTS, MAX_PARTS_ASKED, NO_NAME, Ask, Heading, Part
from lanternfish.link import Link, Links
from lanternfish.wire import Address

ANSWER_TIME = 0.5  # beyond the link's round trip
MAX_SILENT_ASKS = 5


class DirectoryRequest:
    def __init__(self, links: Links, address: Address, key: bytes, held: Consensus, gently: bool) -> None:
        self._links, self.address, self._key, self._gently = links, address, key, gently
        self.link: Link | None = None
        self.restart(held)

    def restart(self, held: Consensus) -> None:
        self._held = held
        self._name = NO_NAME
        self._count = FIRST_PARTS
        self._parts: dict[int, bytes] = {}
        self._last_asked = -1
        self._silent_asks = 0
        self.serial = 0  # of the list on offer, by the cache's own account
        self.due = 0.0  # when to ask again

    @property
    def started(self) -> bool:
        return bool(self._parts)

    @property
    def large(self) -> bool:
        return self._count > FIRST_PARTS

    @property
    def silent(self) -> bool:
        return self._silent_asks >= MAX_SILENT_ASKS

    @property
    def kept_waiting(self) -> bool:
        """Whether the source is an authority that is too busy even to send BUSY."""
        return self._gently and self.link is not None and self.link.kept_waiting

    def ask(self, now: float, copies: int = 1) -> None:
        missing = [number for number in range(self._count) if number not in self._parts][:MAX_PARTS_ASKED]
        ask = Ask(self._held.serial, self._held.header.digest, self._name, tuple(missing)).encode()
        previous, self.link = (
            self.link,
            self._links.connect(self.address, self._key, now, gently=self._gently),
        )
        if (
            self.link.is_open or self.link is not previous
        ):  # otherwise the last copies are still waiting for the link to open
            for _ in range(copies):
                self.link.send_message(Heading.ASK, ask, now)
        self._last_asked = missing[-1]
        self._silent_asks += 1
        self.due = now + self._timeout()

    def receive(self, part: Part, now: float) -> bytes | None:
        """Returns the document once it is whole."""
        if (part.name, part.count) != (self._name, self._count):
            self._name, self._count, self.serial = part.name, part.count, part.serial
            self._parts.clear()
        if part.number not in self._parts:
            self._parts[part.number] = part.data
            self._silent_asks = 0
            # Parts leave in order, so after the last one, whatever has not come is lost.
            self.due = now if part.number == min(self._last_asked, self._count - 1) else now + self._timeout()
        if len(self._parts) < self._count:
            return None
        return b"".join(self._parts[number] for number in range(self._count))

    def _timeout(self) -> float:
        return ANSWER_TIME + (self.link.rtt if self.link and self.link.is_open else ANSWER_TIME)
