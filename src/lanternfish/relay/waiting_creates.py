"""Spreads a burst of circuit handshakes over time, so that the cells of open circuits do not wait for it.

A handshake takes about 0.25 ms of processor time. When a crowd starts, hundreds of CREATE cells arrive
together, and handling them in the order of arrival would stop every other circuit for up to 100 ms.
"""

from collections import Counter
from collections.abc import Callable

from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import Link
from lanternfish.link.sources import Source

# Handshakes take at most half of the processor, and about 8 ms at a stretch.
HANDSHAKES_PER_S = 2000
HANDSHAKE_BURST = 32
# When more CREATE cells than this wait, the next is handled at once. None is dropped, because a flood could
# then crowd out other sources' cells before admission control had seen them.
MAX_WAITING_CREATES = budget.WAITING_CREATES.max_entries
# A user's further waiting cells go to a second queue, so that one address cannot delay everybody's circuits.
# A relay's cells never do, because delays would then show which circuits come from the same relay.
MAX_FIRST_QUEUED_CREATES_PER_USER = 4


class WaitingCreates:
    """Hands CREATE cells to `handle` from two queues in turn, no faster than handshakes are allowed."""

    def __init__(self, host: Host, handle: Callable[[Link, int, bytes, float], None]) -> None:
        self._handle = handle
        self._first: dict[tuple[Link, int], tuple[bytes, Source]] = {}
        self._second: dict[tuple[Link, int], bytes] = {}
        self._first_queued: Counter[Source] = Counter()
        self._is_seconds_turn = False
        self._handshakes = TokenBucket(HANDSHAKE_BURST)
        self._timer = host.timer(self._serve)

    def __len__(self) -> int:
        return len(self._first) + len(self._second)

    def add(self, link: Link, source: Source, circuit_id: int, create: bytes, now: float) -> None:
        """Handles a CREATE now or soon, unless one for the same circuit is already waiting."""
        if (key := (link, circuit_id)) not in self._first and key not in self._second:
            if isinstance(source, str) and self._first_queued[source] >= MAX_FIRST_QUEUED_CREATES_PER_USER:
                self._second[key] = create
            else:
                self._first[key] = create, source
                self._first_queued[source] += 1
        self._serve(now)

    def cancel(self, link: Link, circuit_id: int) -> None:
        self._remove((link, circuit_id))

    def count_handshake(self) -> None:
        """Records that a CREATE needed cryptography. One that is refused costs too little to count."""
        if len(self) < MAX_WAITING_CREATES:  # An overflow leaves no debt.
            self._handshakes.spend()

    def _remove(self, key: tuple[Link, int]) -> bytes:
        if key not in self._first:
            return self._second.pop(key, b"")
        create, source = self._first.pop(key)
        self._first_queued[source] -= 1
        if not self._first_queued[source]:
            del self._first_queued[source]
        return create

    def _serve(self, now: float) -> None:
        while self._first or self._second:
            tokens = self._handshakes.available_tokens(HANDSHAKES_PER_S, now)
            if tokens < 1 and len(self) <= MAX_WAITING_CREATES:
                self._timer.set_no_later_than(now + 1 / HANDSHAKES_PER_S)
                return
            self._is_seconds_turn = bool(self._second) and not (self._first and self._is_seconds_turn)
            link, circuit_id = oldest = next(iter(self._second if self._is_seconds_turn else self._first))
            create = self._remove(oldest)
            if not link.closed:
                self._handle(link, circuit_id, create, now)
