"""Spreads a burst of circuit handshakes over time, so that the cells of open circuits do not wait for it.

A handshake takes about 0.25 ms of processor time. When a crowd starts, hundreds of CREATE cells arrive
together, and handling them in the order of arrival would stop every other circuit for up to 100 ms.
"""

from collections.abc import Callable

from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import Link

# Handshakes take at most half of the processor, and about 8 ms at a stretch.
HANDSHAKES_PER_S = 2000
HANDSHAKE_BURST = 32
# When more CREATE cells than this wait, the oldest is handled at once. None is dropped, because a flood could
# then crowd out other sources' cells before admission control had seen them.
MAX_WAITING_CREATES = budget.WAITING_CREATES.max_entries


class WaitingCreates:
    """Hands CREATE cells to `handle` in the order of their arrival, no faster than handshakes are allowed."""

    def __init__(self, host: Host, handle: Callable[[Link, int, bytes, float], None]) -> None:
        self._handle = handle
        self._waiting: dict[tuple[Link, int], bytes] = {}
        self._handshakes = TokenBucket(HANDSHAKE_BURST)
        self._timer = host.timer(self._serve)

    def add(self, link: Link, circuit_id: int, create: bytes, now: float) -> None:
        """Handles a CREATE now or soon, unless one for the same circuit is already waiting."""
        self._waiting.setdefault((link, circuit_id), create)
        self._serve(now)

    def cancel(self, link: Link, circuit_id: int) -> None:
        self._waiting.pop((link, circuit_id), None)

    def count_handshake(self) -> None:
        """Records that a CREATE needed cryptography. One that is refused costs too little to count."""
        if len(self._waiting) < MAX_WAITING_CREATES:  # An overflow leaves no debt.
            self._handshakes.spend()

    def _serve(self, now: float) -> None:
        while self._waiting:
            tokens = self._handshakes.available_tokens(HANDSHAKES_PER_S, now)
            if tokens < 1 and len(self._waiting) <= MAX_WAITING_CREATES:
                self._timer.set_no_later_than(now + 1 / HANDSHAKES_PER_S)
                return
            link, circuit_id = oldest = next(iter(self._waiting))
            create = self._waiting.pop(oldest)
            if not link.closed:
                self._handle(link, circuit_id, create, now)
