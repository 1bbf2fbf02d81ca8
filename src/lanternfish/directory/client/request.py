"""Downloads one consensus document from one cache, in parts, and requests lost parts again.

The parts in flight are limited by a window that doubles every round trip, like TCP's slow start. Each ASK
message is triggered by arriving parts, so a cache never has more than one or two ASKs to answer at once.
A routine update is the exception: each of its few parts has an ASK of its own.
"""

from itertools import islice

from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import (
    INITIAL_REQUEST_PARTS,
    MAX_PARTS_PER_REQUEST,
    MAX_ROUTINE_UPDATE_PARTS,
    NO_DOCUMENT_ID,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
)
from lanternfish.link import Link, Links
from lanternfish.wire import Address

# A requested part counts as lost if nothing arrives for one round trip plus this long.
CONSENSUS_PART_TIMEOUT_S = 0.5
MAX_UNANSWERED_REQUESTS = 5

# The window of parts in flight grows by one for each part that arrives, and shrinks by
# `WINDOW_DECREASE_PER_LOSS` for each lost part. Ordinary random loss therefore hardly slows the transfer,
# whereas an overflowing modem queue keeps the window at its minimum.
MIN_WINDOW_PARTS, MAX_WINDOW_PARTS = MAX_PARTS_PER_REQUEST, 5 * MAX_PARTS_PER_REQUEST
WINDOW_DECREASE_PER_LOSS = 4
# The window holds at least two requests, so that the answers to one request reveal the loss of the other
# without a timeout.
CONSENSUS_PARTS_PER_REQUEST = MIN_WINDOW_PARTS // 2


class DirectoryRequest:
    """One download of a consensus document from one source.

    The owner must call `request_missing_parts` whenever the time `due` has passed.
    """

    def __init__(self, links: Links, address: Address, key: bytes, held: Consensus, low_retry: bool) -> None:
        self._links = links
        self.address = address
        self.key = key
        self._low_retry = low_retry
        self.link: Link | None = None
        self.wants_history = (
            False  # Whether to ask for every handover, even if `held` names none that it lacks.
        )
        self._silent_asks = 0
        self.restart(held)

    def restart(self, held: Consensus) -> None:
        """Asks for something newer than `held`. The source's earlier silence still counts against it."""
        self._held = held
        self._name = NO_DOCUMENT_ID
        self._count = 1 if held.serial else INITIAL_REQUEST_PARTS
        self._parts: dict[int, bytes] = {}
        # The numbers of the outstanding parts, in the order in which they were requested.
        self._in_flight: list[int] = []
        self._window = MIN_WINDOW_PARTS
        self._lost_at = 0.0  # If nothing arrives before this time, every outstanding part counts as lost.
        # The latest request has not had its full time, so a new list cannot make a source seem silent.
        self._silent_asks = max(0, self._silent_asks - 1)
        # The serial of the consensus that the cache claims to be sending. It is not yet verified.
        self.serial = 0
        self.due = 0.0  # The time at which the next request should be sent.

    @property
    def has_received_parts(self) -> bool:
        return bool(self._parts)

    @property
    def is_large_document(self) -> bool:
        return self._count > INITIAL_REQUEST_PARTS

    @property
    def is_source_silent(self) -> bool:
        return self._silent_asks >= MAX_UNANSWERED_REQUESTS

    @property
    def is_neighbour_busy(self) -> bool:
        """Whether the source is an authority that is alive but too overloaded even to reply BUSY."""
        return self._low_retry and self.link is not None and self.link.is_neighbour_busy

    def request_missing_parts(self, now: float, copies: int = 1) -> None:
        if now >= self._lost_at:
            self._in_flight.clear()
            self._window = MIN_WINDOW_PARTS
            self._silent_asks += 1
        missing = self._next_parts()
        if self.is_large_document and len(missing) <= INITIAL_REQUEST_PARTS:
            # The request for the last missing parts is sent twice, because only a timeout could reveal its
            # loss.
            copies = 2
        groups = [tuple(missing)]
        if self._held.serial and self._count <= MAX_ROUTINE_UPDATE_PARTS:
            groups, copies = [(number,) for number in missing], 1
        previous = self.link
        self.link = self._links.connect(self.address, self.key, now, low_retry=self._low_retry)
        # While the same link is still opening, the previous request is still queued on it, so no new request
        # is sent.
        if self.link.is_open or self.link is not previous:
            for parts in groups * copies:
                ask = ConsensusRequest.from_holder(self._held, self._name, parts, self.wants_history)
                self.link.send_message(MessageType.ASK, ask.encode(), now)
        self._in_flight += missing
        self._schedule_next_ask(now)

    def receive(self, part: ConsensusPart, now: float) -> bytes | None:
        """Stores one part of the document. Returns the whole document once every part has arrived."""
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
        """Returns the numbers of the first few parts that are neither received nor in flight."""
        coming = set(self._in_flight)
        missing = (number for number in range(self._count) if number not in self._parts)
        return list(
            islice((number for number in missing if number not in coming), CONSENSUS_PARTS_PER_REQUEST)
        )

    def _note_arrival(self, number: int) -> None:
        """Updates the window when a part arrives.

        Parts are sent in order, so any outstanding part that was requested earlier has been lost.
        """
        if number in self._in_flight:
            lost = self._in_flight.index(number)
            del self._in_flight[: lost + 1]
            self._window = min(
                max(self._window + 1 - WINDOW_DECREASE_PER_LOSS * lost, MIN_WINDOW_PARTS), MAX_WINDOW_PARTS
            )

    def _timeout(self) -> float:
        return CONSENSUS_PART_TIMEOUT_S + (
            self.link.rtt if self.link and self.link.is_open else CONSENSUS_PART_TIMEOUT_S
        )
