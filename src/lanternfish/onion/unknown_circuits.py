"""Replies to cells that belong to no circuit known at this node.

A DESTROY cell can be lost. The neighbour that missed it keeps sending cells, and each of those stray cells
prompts another DESTROY, unless the circuit was marked as silent.

All links share one rate limit for these replies. With a limit for each link, a peer could make a seeder's
cells arrive at its middle as strays. The peer could then identify the seeder's guard, by testing which
candidate's link had used up its limit.
"""

from collections import Counter

from lanternfish.link import CellKind, Link, Links
from lanternfish.onion.outbound import NO_DESTROY_REPLY_ID_BIT
from lanternfish.wire import sizes

# Replies are rate-limited, because a closed circuit may still have hundreds of cells in flight, and an
# attacker can send any number of invalid cells.
DESTROY_REPLY_LIMIT_PERIOD_S = 0.25
DESTROY_REPLY_UPLINK_FRACTION = 0.05
# Bounds on the number of replies in one period. Each circuit gets at most one reply, and cells beyond the
# limit get none.
MIN_DESTROY_REPLIES_PER_PERIOD = 8
MAX_DESTROY_REPLIES_PER_PERIOD = 256
# Where netblocks are limited, each may take this many replies in a period for every reply that it leaves.
NETBLOCK_REPLIES_PER_REPLY_LEFT = 3


class UnknownCircuitResponder:
    """Sends rate-limited replies, such as DESTROY, to cells for circuits that are not in any table."""

    def __init__(self, links: Links, *, limits_each_netblock: bool = False) -> None:
        """A netblock can safely have a limit of its own, because no stranger can send through it."""
        self._links = links
        self._limits_each_netblock = limits_each_netblock
        self._taken: Counter[str] = Counter()  # The replies to each netblock in this period.
        self._period_ends = 0.0
        self._allowed = 0
        self._answered: set[tuple[Link, int]] = set()

    def answer_with_destroy(
        self, link: Link, kind: CellKind, circuit_id: int, body: bytes, now: float
    ) -> None:
        if kind is not CellKind.DESTROY and not circuit_id & NO_DESTROY_REPLY_ID_BIT:
            self.answer(link, circuit_id, CellKind.DESTROY, b"", now)

    @property
    def replies_per_period(self) -> int:
        size = self._links.uplink.rate * DESTROY_REPLY_UPLINK_FRACTION * DESTROY_REPLY_LIMIT_PERIOD_S
        return int(
            min(max(size / sizes.CELL_SIZE, MIN_DESTROY_REPLIES_PER_PERIOD), MAX_DESTROY_REPLIES_PER_PERIOD)
        )

    def answer(self, link: Link, circuit_id: int, kind: CellKind, body: bytes, now: float) -> bool:
        """Returns whether the circuit has had an answer in this period."""
        if now >= self._period_ends:
            self._allowed = self.replies_per_period
            self._period_ends = now + DESTROY_REPLY_LIMIT_PERIOD_S
            self._answered.clear()
            self._taken.clear()
        left = self._allowed - len(self._answered)
        if left <= 0 or (link, circuit_id) in self._answered:
            return (link, circuit_id) in self._answered
        if self._limits_each_netblock and isinstance(source := self._links.source_of(link), str):
            if self._taken[source] >= NETBLOCK_REPLIES_PER_REPLY_LEFT * left:
                return False
            self._taken[source] += 1
        self._answered.add((link, circuit_id))
        link.create_flow_queue(circuit_id).push(kind, body, now)
        return True
