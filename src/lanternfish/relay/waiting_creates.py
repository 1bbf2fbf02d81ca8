"""Spreads a burst of circuit handshakes over time, so that the cells of open circuits do not wait for it.

A handshake takes about 0.25 ms of processor time. When a crowd starts, hundreds of CREATE cells arrive
together, and handling them in the order of arrival would stop every other circuit for up to 100 ms.
"""

from collections import Counter, deque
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
MAX_FIRST_QUEUED_CREATES_PER_USER = 4

_Queue = dict[tuple[Link, int], tuple[bytes, Source]]


class WaitingCreates:
    """Hands CREATE cells to `handle` from three queues in turn, no faster than handshakes are allowed."""

    def __init__(self, host: Host, handle: Callable[[Link, int, bytes, float], None]) -> None:
        self._handle = handle
        self._first: _Queue = {}
        self._second: _Queue = {}
        # All relays share one queue. Delays would otherwise show which circuits come from the same one.
        self._relayed: _Queue = {}
        self._turns = deque([self._first, self._second, self._relayed])
        self._first_queued: Counter[Source] = Counter()
        self._handshakes = TokenBucket(HANDSHAKE_BURST)
        self._timer = host.timer(self._serve)

    def __len__(self) -> int:
        return sum(map(len, self._turns))

    def add(self, link: Link, source: Source, circuit_id: int, create: bytes, now: float) -> None:
        """Handles a CREATE now or soon, unless one for the same circuit is already waiting."""
        key = link, circuit_id
        if not any(key in queue for queue in self._turns):
            if not isinstance(source, str):
                self._relayed[key] = create, source
            elif self._first_queued[source] >= MAX_FIRST_QUEUED_CREATES_PER_USER:
                self._second[key] = create, source
            else:
                self._first[key] = create, source
                self._first_queued[source] += 1
        self._serve(now)

    def cancel(self, link: Link, circuit_id: int) -> None:
        for queue in self._turns:
            if (link, circuit_id) in queue:
                self._remove(queue, (link, circuit_id))

    def count_handshake(self) -> None:
        """Records that a CREATE needed cryptography. One that is refused costs too little to count."""
        if len(self) < MAX_WAITING_CREATES:  # An overflow leaves no debt.
            self._handshakes.spend()

    def _remove(self, queue: _Queue, key: tuple[Link, int]) -> bytes:
        create, source = queue.pop(key)
        if queue is self._first:
            self._first_queued[source] -= 1
            if not self._first_queued[source]:
                del self._first_queued[source]
        return create

    def _serve(self, now: float) -> None:
        while any(self._turns):
            tokens = self._handshakes.available_tokens(HANDSHAKES_PER_S, now)
            if tokens < 1 and len(self) <= MAX_WAITING_CREATES:
                self._timer.set_no_later_than(now + 1 / HANDSHAKES_PER_S)
                return
            self._turns.rotate(-1)
            if queue := self._turns[-1]:
                link, circuit_id = oldest = next(iter(queue))
                create = self._remove(queue, oldest)
                if not link.closed:
                    self._handle(link, circuit_id, create, now)
