"""Fetches one document from one cache, in parts, and asks again for those that were lost.

The parts in flight are limited by a window that doubles every round trip, like TCP's slow start. Arriving
parts clock the ASKs, so a cache never has more than one or two to answer at once.
"""

from itertools import islice

from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import (
    INITIAL_REQUEST_PARTS,
    MAX_PARTS_ASKED,
    NO_DOCUMENT_ID,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
)
from lanternfish.link import Link, Links
from lanternfish.wire import Address

ANSWER_TIMEOUT_S = 0.5  # beyond the link's round trip
MAX_SILENT_ASKS = 5

# The window grows by one for each part that arrives, and shrinks by `WINDOW_DECREASE_PER_LOSS` for each that
# is lost. So a link's usual loss hardly slows it, while a modem that overflows keeps it at the minimum.
MIN_WINDOW_PARTS, MAX_WINDOW_PARTS = MAX_PARTS_ASKED, 5 * MAX_PARTS_ASKED
WINDOW_DECREASE_PER_LOSS = 4
# A window holds at least two ASKs, so that the parts of one reveal the loss of the other without a timeout.
PARTS_IN_ASK = MIN_WINDOW_PARTS // 2


class DirectoryRequest:
    """One transfer. Its owner calls `ask` whenever `due` has passed."""

    def __init__(self, links: Links, address: Address, key: bytes, held: Consensus, low_retry: bool) -> None:
        self._links, self.address, self._key, self._low_retry = links, address, key, low_retry
        self.link: Link | None = None
        self.restart(held)

    def restart(self, held: Consensus) -> None:
        self._held = held
        self._name = NO_DOCUMENT_ID
        self._count = INITIAL_REQUEST_PARTS
        self._parts: dict[int, bytes] = {}
        self._in_flight: list[int] = []  # the parts that were asked for, in that order
        self._window = MIN_WINDOW_PARTS
        self._lost_at = 0.0  # if nothing arrives until then, every part in flight is lost
        self._silent_asks = 0
        self.serial = 0  # of the list on offer, by the cache's own account
        self.due = 0.0  # when to ask again

    @property
    def started(self) -> bool:
        return bool(self._parts)

    @property
    def large(self) -> bool:
        return self._count > INITIAL_REQUEST_PARTS

    @property
    def silent(self) -> bool:
        return self._silent_asks >= MAX_SILENT_ASKS

    @property
    def is_neighbour_busy(self) -> bool:
        """Whether the source is an authority that is too busy even to send BUSY."""
        return self._low_retry and self.link is not None and self.link.is_neighbour_busy

    def ask(self, now: float, copies: int = 1) -> None:
        if now >= self._lost_at:
            self._in_flight.clear()
            self._window = MIN_WINDOW_PARTS
            self._silent_asks += 1
        missing = self._next_parts()
        if self.large and len(missing) <= INITIAL_REQUEST_PARTS:
            copies = 2  # These are the last repairs. No later part would show their loss, only a timeout.
        ask = ConsensusRequest(
            self._held.serial, self._held.header.digest, self._name, tuple(missing)
        ).encode()
        previous, self.link = (
            self.link,
            self._links.connect(self.address, self._key, now, low_retry=self._low_retry),
        )
        if (
            self.link.is_open or self.link is not previous
        ):  # otherwise the last copies are still waiting for the link to open
            for _ in range(copies):
                self.link.send_message(MessageType.ASK, ask, now)
        self._in_flight += missing
        self._schedule_next_ask(now)

    def receive(self, part: ConsensusPart, now: float) -> bytes | None:
        """Returns the document once it is whole."""
        if (part.name, part.count) != (self._name, self._count):
            self._name, self._count, self.serial = part.name, part.count, part.serial
            self._parts.clear()
            self._in_flight = [number for number in self._in_flight if number < part.count]
        if part.number not in self._parts:
            self._parts[part.number] = part.data
            self._silent_asks = 0
            self._note_arrival(part.number)
            self._schedule_next_ask(now)
        if len(self._parts) < self._count:
            return None
        return b"".join(self._parts[number] for number in range(self._count))

    def _schedule_next_ask(self, now: float) -> None:
        self._lost_at = now + self._timeout()
        has_room = 0 < len(self._next_parts()) <= self._window - len(self._in_flight)
        self.due = now if has_room else self._lost_at

    def _next_parts(self) -> list[int]:
        """What the next ASK would name: the first parts that have neither arrived nor are on their way."""
        coming = set(self._in_flight)
        missing = (number for number in range(self._count) if number not in self._parts)
        return list(islice((number for number in missing if number not in coming), PARTS_IN_ASK))

    def _note_arrival(self, number: int) -> None:
        """Notes an arrival. Parts leave in order, so those that were asked for before it are lost."""
        if number in self._in_flight:
            lost = self._in_flight.index(number)
            del self._in_flight[: lost + 1]
            self._window = min(
                max(self._window + 1 - WINDOW_DECREASE_PER_LOSS * lost, MIN_WINDOW_PARTS), MAX_WINDOW_PARTS
            )

    def _timeout(self) -> float:
        return ANSWER_TIMEOUT_S + (self.link.rtt if self.link and self.link.is_open else ANSWER_TIMEOUT_S)
