"""While its guards have no free place, a download fetches only its manifest, and then waits until one calls.

A download that had to wait is thrifty in its turn: it keeps a few connections, and builds nothing in reserve.
It needs no turn while it takes little from the relays, or they have room:

- if the user's small allowance covers all that it lacks,
- if a player waits for it, or the user has limited its rate or fixed its circuits,
- if its seeders or its own line are the limit, or nothing arrives,
- or if its own connections are fast, whatever the guards say. During a long wait it *probes* with one.

`onion/turns.py` talks to the guards. journal/turns-at-the-guards.md has the measurements.
"""

import math

from lanternfish.onion.turns import TURN_S, Holder, Ticket
from lanternfish.rendezvous.client.free_hops import MIDDLE, OVERLOADED_CLASS
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import MAX_SHARES, MIN_SHARES
from lanternfish.swarm.wait import WaitReason

TURN_CONNECTIONS = 3  # With fewer, the places gather on the slowest paths.
# A turn has more connections only while each gets this rate, and has this many parcels left to repay it.
THRIFTY_CHUNKS_PER_S, PARCELS_PER_CONNECTION = 16.0, 2
# Only after so long without data is the ration lifted. In a crowd, a search for seeders would feed the stall.
STALLED_AFTER_S = 90.0
# A download with less time left than this when its turn ends goes on, since the next may be minutes away.
OVERSTAY_S = TURN_S / 2
# A small download has a connection for each share for this long. If it is still running, it chooses as usual.
SMALL_START_S = 10.0
# A waiting download probes after the first time if the relays beyond its guards last said that they had room,
# and otherwise after the second. A probe costs the relays as much as 35 chunks, so a crowd can afford few.
PROBE_AFTER_S, PROBE_FULL_RELAYS_AFTER_S = 120.0, 300.0
PROBE_MEASURED_S, MAX_PROBE_S = 8.0, 25.0  # A probe ends at whichever comes first.


class Turn:
    """Decides whether one download waits, and how many connections it may have."""

    def __init__(self, ticket: Ticket, table: RequestTable, on_news: Holder, now: float) -> None:
        self._ticket = ticket
        self._table = table
        self._on_news = on_news
        self._is_waiting = self._has_had_turn = False
        self._covered_parcels = 0  # Those that were paid for from the allowance, and have not arrived yet.
        self._prepaid_parcels = 0  # Paid for before the manifest came, on the seeders' word that it is small.
        self._shares, self._shares_until = 0, -math.inf
        self._free_until = -math.inf
        self._probe_at = math.inf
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
        if self._is_waiting:
            return int(self._is_probing(pool, now))
        if self._probe_at <= now and ration is None:  # More connections will each be slower than the probe.
            self._free_until = now + TURN_S
        self._probe_at = math.inf
        return self.small_shares(pool, False, now) or ration

    def give_up(self, now: float) -> None:
        self._is_waiting, self._probe_at = False, math.inf
        self._ticket.release(self._on_news, now)

    def wait_reason(self, now: float) -> WaitReason | None:
        if not self._is_waiting:
            return None
        seconds = max(30, self._ticket.wait_s(now))
        about = f"about {round(seconds / 60)} minutes" if seconds >= 90 else "about a minute"
        cause = f"the network is full, so downloads take turns. This one's is due in {about}"
        return WaitReason("turn", cause, round(seconds))

    def small_shares(self, pool: ConnectionPool, is_first: bool, now: float) -> int:
        """Returns how many connections a small download opens at once on full relays, or else zero.

        Its first invitation takes the seeders' word for the size, which saves three round trips. A lie uses
        up some of the allowance, and jumps no line.
        """
        if is_first and not self._shares and self._ticket.is_crowded:
            said = min(peer.descriptor.shares for peer in pool.dialler.queue.peers.values())
            if MIN_SHARES <= said <= MAX_SHARES and self._ticket.take_from_allowance(1, now):
                self._shares, self._shares_until, self._prepaid_parcels = said, now + SMALL_START_S, 1
                self._on_news(now)
        return self._shares * (now < self._shares_until)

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
        if self._prepaid_parcels and not (has_manifest and left):
            return None
        is_finishing = self._has_had_turn and multipath.time_left_s < OVERSTAY_S
        if not ticket.is_in_line or is_finishing or (not has_manifest and self._table.first_piece_parcel > 1):
            earned = int(sum(c.rate for c in pool.connections if c.has_measured_rate) / THRIFTY_CHUNKS_PER_S)
            affordable = min(earned, left // PARCELS_PER_CONNECTION, multipath.tuning.max_size)
            return max(TURN_CONNECTIONS, affordable, min(multipath.ration or 0, earned + 1))
        if not (has_manifest and left):
            return 1
        prepaid, self._prepaid_parcels = self._prepaid_parcels, 0
        if ticket.take_from_allowance(left - self._covered_parcels - prepaid, now):
            self._covered_parcels = left
            return None
        return 0

    def _is_probing(self, pool: ConnectionPool, now: float) -> bool:
        """Keeps the schedule of probes. The download keeps its place in line meanwhile."""
        is_measured = any(each.measured_for > PROBE_MEASURED_S for each in pool.connections)
        is_over = now > self._probe_at + (0 if is_measured else MAX_PROBE_S)
        if is_over or self._probe_at == math.inf:
            loads = [load for each in pool.connections for load in each.circuit.loads[MIDDLE:]]
            has_room = max(loads, default=0) < OVERLOADED_CLASS
            self._probe_at = now + (PROBE_AFTER_S if has_room else PROBE_FULL_RELAYS_AFTER_S)
        return now >= self._probe_at
