"""Answers to cells for circuits that do not exist here.

DESTROY may be lost. Whoever missed it goes on sending, and is told again, unless the circuit was a silent
one.

No link has a ration or a queue of its own for these answers. A peer can make a seeder's cells arrive at its
middle as strays, and could then ask through each candidate guard whose ration had been spent.
"""

from lanternfish.link import Kind, Link, Links
from lanternfish.onion.outbound import SILENT_CIRCUIT_ID_FLAG
from lanternfish.wire import sizes

# A closed circuit may have hundreds of cells on their way, and junk has no end, so answers are rate-limited.
ANSWER_LIMIT_PERIOD_S = 0.25
ANSWER_UPLINK_FRACTION = 0.05
MIN_ANSWERS_PER_PERIOD, MAX_ANSWERS_PER_PERIOD = (
    8,
    256,
)  # in a period, one for each circuit. The rest go unanswered


class UnknownCircuitResponder:
    def __init__(self, links: Links) -> None:
        self._links = links
        self._period_ends = 0.0
        self._allowed = 0
        self._answered: set[tuple[Link, int]] = set()

    def answer_with_destroy(self, link: Link, kind: Kind, circuit_id: int, body: bytes, now: float) -> None:
        if kind is not Kind.DESTROY and not circuit_id & SILENT_CIRCUIT_ID_FLAG:
            self.answer(link, circuit_id, Kind.DESTROY, b"", now)

    def answer(self, link: Link, circuit_id: int, kind: Kind, body: bytes, now: float) -> None:
        if now >= self._period_ends:
            cells = self._links.uplink.rate * ANSWER_UPLINK_FRACTION * ANSWER_LIMIT_PERIOD_S / sizes.CELL
            self._allowed = int(min(max(cells, MIN_ANSWERS_PER_PERIOD), MAX_ANSWERS_PER_PERIOD))
            self._period_ends = now + ANSWER_LIMIT_PERIOD_S
            self._answered.clear()
        if len(self._answered) < self._allowed and (link, circuit_id) not in self._answered:
            self._answered.add((link, circuit_id))
            link.flow_queue(circuit_id).push(kind, body, now)
