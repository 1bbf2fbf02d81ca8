"""Finds the neighbours to which a busy user may send many cells in one system call.

Segmentation offload saves a fast seeder a fifth of its processor time. But some network cards refuse
segments, and Linux silently gives them wrong checksums if its own NAT sends them into a tunnel. No local call
reveals that, so two marked pings are sent in segments, and data follows them only once both are answered.
The trial is repeated, because a route can change. journal/fast-lines.md has the figures.
"""

import math
from collections.abc import Callable, Iterable

from lanternfish.host import Host
from lanternfish.link.cell import CELL_KIND_SHIFT, CellKind
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.scheduling.uplink import Uplink
from lanternfish.wire import Address

TRIAL_INTERVAL_S = 1.0
PROOF_LIFETIME_S = 3.5  # Two trials in a row may be lost by chance.
PINGS_IN_TRIAL = 2
MAX_TRIAL_MARK = 255  # A mark is one byte, and an ordinary ping has a zero there.

# A slower node has too few cells for one neighbour in a turn to gain anything. On a slower link, the trials
# would be more than 1% of the cells.
MIN_NODE_CELLS_PER_S, MIN_LINK_CELLS_PER_S = 2500, 200


class SegmentTrials:
    """Keeps `host.segments.proven` up to date."""

    def __init__(self, host: Host, uplink: Uplink, links: Callable[[], Iterable[SealedLink]]) -> None:
        self._host, self._uplink, self._links = host, uplink, links
        self._tried_at = -math.inf
        self._sent_cells = 0  # The node's total at the last trials.
        self._link_cells: dict[SealedLink, int] = {}  # Each link's total then, if the node was busy.
        self._mark = 0
        self._answers: dict[Address, int] = {}  # How many pings of each running trial have been answered.
        self._proven_at: dict[Address, float] = {}
        host.segments.review = self._review

    def on_answer(self, address: Address, mark: int, now: float) -> None:
        if mark == self._mark and address in self._answers:
            self._answers[address] += 1
            if self._answers[address] == PINGS_IN_TRIAL:
                self._proven_at[address] = now
                self._host.segments.proven.add(address)

    def _review(self, now: float) -> list[tuple[list[bytes], Address]]:
        for address, proven_at in list(self._proven_at.items()):
            if now > proven_at + PROOF_LIFETIME_S:
                del self._proven_at[address]
                self._host.segments.proven.remove(address)
        elapsed = now - self._tried_at
        if elapsed < TRIAL_INTERVAL_S or self._uplink.held_until > now:
            return []
        is_busy = self._uplink.sent_cells - self._sent_cells >= MIN_NODE_CELLS_PER_S * elapsed
        before, self._tried_at, self._sent_cells = self._link_cells, now, self._uplink.sent_cells
        self._link_cells = {link: link.sealed_cells for link in self._links() if link.is_open and is_busy}
        self._mark, self._answers = self._mark % MAX_TRIAL_MARK + 1, {}
        return [
            (self._start_trial(link, now), link.address)
            for link, cells in self._link_cells.items()
            if cells - before.get(link, 0) >= MIN_LINK_CELLS_PER_S * elapsed
            and link.address not in self._host.streams.open
        ]

    def _start_trial(self, link: SealedLink, now: float) -> list[bytes]:
        self._answers[link.address] = 0
        cells = []
        for _ in range(PINGS_IN_TRIAL):
            link.transmit(CellKind.PING << CELL_KIND_SHIFT, self._mark.to_bytes(), now)
            cells.append(self._host.outbox.pop()[0])
        self._uplink.postpone(PINGS_IN_TRIAL * self._uplink.estimator.spacing, now)
        return cells
