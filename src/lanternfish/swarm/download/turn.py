"""While its guards have no free place, a download fetches only its manifest, and then waits until one calls.

A download that had to wait is thrifty in its turn: it keeps a few connections, and builds nothing in reserve.
It needs no turn while it takes little from the relays, or they have room:

- if the user's small allowance covers all that it lacks,
- if a player waits for it, or the user has limited its rate or fixed its circuits,
- if its seeders or its own line are the limit, or nothing arrives,
- or if its own connections are fast, whatever the guards say.

`onion/turns.py` talks to the guards. journal/turns-at-the-guards.md has the measurements.
"""

import math

from lanternfish.onion.turns import TURN_S, Holder, Ticket
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.wait import WaitReason

TURN_CONNECTIONS = 3  # With fewer, the places gather on the slowest paths.
# A turn has more connections only while each gets this rate, and has this many parcels left to repay it.
THRIFTY_CHUNKS_PER_S, PARCELS_PER_CONNECTION = 16.0, 2
# Only after so long without data is the ration lifted. In a crowd, a search for seeders would feed the stall.
STALLED_AFTER_S = 90.0
# A download with less time left than this when its turn ends goes on, since the next may be minutes away.
OVERSTAY_S = TURN_S / 2


class Turn:
    """Decides whether one download waits, and how many connections it may have."""

    def __init__(self, ticket: Ticket, table: RequestTable, on_news: Holder, now: float) -> None:
        self._ticket = ticket
        self._table = table
        self._on_news = on_news
        self._is_waiting = self._has_had_turn = False
        self._covered_parcels = 0  # Those that were paid for from the allowance, and have not arrived yet.
        self._free_until = -math.inf
        self._received, self._moved_at = 0, now

    def ration(self, pool: ConnectionPool, has_manifest: bool, now: float) -> int | None:
        """Returns the number of connections: zero during a wait, and None if the download may choose."""
        if self._table.received_chunks != self._received or self._is_waiting:
            self._received, self._moved_at = self._table.received_chunks, now
        # A seeder can cause both. The pause is long, or it could switch our ticket on and off as a signal.
        if pool.is_limited_at_an_end(now) or now > self._moved_at + STALLED_AFTER_S:
            self._free_until = now + TURN_S
        if now < self._free_until or self._table.throttle.rate or (has_manifest and self._is_awaited):
            self.give_up(now)
            return None
        ration = self._ration_by_ticket(pool, has_manifest, now)
        self._is_waiting = ration == 0
        return ration

    def give_up(self, now: float) -> None:
        self._is_waiting = False
        self._ticket.release(self._on_news, now)

    def wait_reason(self, now: float) -> WaitReason | None:
        if not self._is_waiting:
            return None
        seconds = max(30, self._ticket.wait_s(now))
        about = f"about {round(seconds / 60)} minutes" if seconds >= 90 else "about a minute"
        cause = f"the network is full, so downloads take turns. This one's is due in {about}"
        return WaitReason("turn", cause, round(seconds))

    @property
    def _is_awaited(self) -> bool:
        table, preferred = self._table, self._table.picker.preferred
        return bool(
            preferred and (preferred & table.picker.unstarted or any(preferred >> n & 1 for n in table.open))
        )

    def _ration_by_ticket(self, pool: ConnectionPool, has_manifest: bool, now: float) -> int | None:
        ticket, multipath, left = self._ticket, pool.multipath, self._table.parcels_left
        was_covered, self._covered_parcels = self._covered_parcels > 0, min(self._covered_parcels, left)
        if left == self._covered_parcels > 0 or (was_covered and not left):
            self.give_up(now)
            return None
        ticket.hold(self._on_news, now)
        if ticket.awaits_answers(now):
            return multipath.ration if pool.connections else 1
        self._has_had_turn |= has_manifest and not ticket.is_in_line
        if not ticket.is_crowded or (
            pool.connections and multipath.has_measured and multipath.relays_have_room
        ):
            return None
        is_finishing = self._has_had_turn and multipath.time_left_s < OVERSTAY_S
        if not ticket.is_in_line or is_finishing or (not has_manifest and self._table.first_piece_parcel > 1):
            earned = int(sum(c.rate for c in pool.connections if c.has_measured_rate) / THRIFTY_CHUNKS_PER_S)
            affordable = min(earned, left // PARCELS_PER_CONNECTION, multipath.tuning.max_size)
            return max(TURN_CONNECTIONS, affordable, min(multipath.ration or 0, earned + 1))
        if not (has_manifest and left):
            return 1
        if ticket.take_from_allowance(left - self._covered_parcels, now):
            self._covered_parcels = left
            return None
        return 0
