"""Keeps the queue out of a relay's downlink, by granting its neighbours rates that fit the line.

Senders probe at several times their rate. A downlink is first in, first out, so what exceeds it delays quiet
circuits. A neighbour that obeys a grant keeps those cells in its own fair queue, where quiet cells pass them.

A user's grant covers its whole link, which starts at a small rate. Another relay's grant covers each circuit
separately, is the same for all relays, and is sent only while the downlink is tight. Otherwise a
circuit's speed would show which other circuits use its link.

Nobody is told a rate until it sends a good part of that rate, so only a neighbour that loads the relay learns
of its load. What a circuit sends beyond the common rate is not counted, so those who obey never pay for those
who do not. journal/grants.md has the measurements.
"""

import math
from bisect import bisect
from collections.abc import Collection, Sized
from dataclasses import dataclass, field
from typing import Protocol

from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.relay_downlink import MAX_FULL_S, RelayDownlink
from lanternfish.link.lines.witnesses import DelaySample
from lanternfish.link.scheduling.pace import (
    GRANT_LIFETIME_S,
    GRANT_STRUCT,
    MIN_STARTING_CELLS_PER_S,
    starting_rate,
)
from lanternfish.link.scheduling.uplink import Uplink
from lanternfish.wire.sizes import CELL_SIZE

MIN_LINK_CELLS_PER_S, MIN_CIRCUIT_CELLS_PER_S = 8.0, 1.2  # No grant is lower than these.
# No neighbour is told of a limit above this multiple of what it sends.
MAX_GRANT_GAIN = 4
# While less than this fraction of the uplink's rate arrives, a user's grant depends only on what it sends.
HIDDEN_LOAD_FRACTION = 0.5
# A user's list may give this relay far less than its rate, so a user also earns a grant by this many cells.
PERSISTENT_CELLS = 256
# Users are granted no more than brings the cells to forward to the first multiple of the uplink's rate, since
# more could only be dropped. Other relays' cells cannot lower that limit below the second multiple.
USEFUL_UPLINKS, MIN_USERS_UPLINKS = 1.5, 0.7
# Users' grants follow what they send, except for this fraction, which follows their numbers of circuits.
FAIR_FRACTION = 0.1
# How quickly the circuits' common rate follows the ratio of budget to arrivals. Senders use a rise late.
LEVEL_FALL_PER_S, LEVEL_RISE_PER_S = 3.0, 0.7
# Grants act late, so a tight downlink leaves room for rising arrivals: this multiple of their excess over
# their average for this many seconds.
RISE_FACTOR, RISE_AVERAGING_S = 0.7, 1.0
CROWD_CIRCUITS = 50  # With fewer busy circuits it leaves less, since each then follows the level closely.
# Few circuits probe at the same time, so the level may exceed the fastest by this many shares of the room.
PROBING_ROOM_FACTOR = 3.0

ROUND_S = 0.1  # The seconds between two divisions of the budget.
USAGE_AVERAGING_S = 0.3
# An obedient circuit's average may exceed the common rate by this factor and by two cells.
OBEDIENT_FACTOR, OBEDIENT_CELLS_PER_S = 1.1, 2 / USAGE_AVERAGING_S
MIN_TRACKED_CELLS_PER_S = 0.1  # A circuit is forgotten once its average is lower.
# Other datagrams take at most this part of the circuits' budget. An arriving crowd's handshakes need so much.
MAX_OTHER_FRACTION = 0.6
MAX_UNPACED_FRACTION = 0.25  # What users send beyond their grants takes at most this part of the users' room.
# A grant is renewed when it changes by this fraction or reaches this age, but only after so many cells.
MIN_GRANT_CHANGE, GRANT_RENEWAL_S, CELLS_PER_GRANT = 0.05, 1.0, 16
CELLS_BEFORE_FIRST_GRANT = 8  # Several links that start together can fill a slow line in half a second.

# The downlink is tight once it has less room than this multiple of the uplink's rate, which a crowd can add
# before grants take effect. It stays tight for this long.
SURGE_UPLINKS, TIGHT_S = 0.7, 30.0
# A line of this multiple or more is first made tight by a queue. Its trains may only have run out of senders,
# and grants also pace circuits that are nearly quiet.
NARROW_UPLINKS = 1.7
AMPLE_ROOM_UPLINKS = 1.25  # With this much room it is no longer tight, as when trains have shown it faster.
# A tight downlink keeps this fraction free, and on a slow line this multiple of the square root of its cells
# a second, since cells that arrive together by chance wait longer there.
MIN_HEADROOM_FRACTION, HEADROOM_FACTOR = 0.12, 5.5
# New circuits send unpaced cells, so for this long after one the multiple rises as far as this, provided that
# each busy circuit keeps this rate.
OPENING_S, OPENING_HEADROOM_FACTOR, CROWDED_CELLS_PER_S = 5.0, 7.5, 2.0

# A queue that stands for MAX_FULL_S, or half as long beside exceeded grants, shows that they are ignored. The
# relay then forwards only the first fraction of its downlink, which slows any sender that heeds delay, and
# leaves room for its bursts. It grants only the second, so that those who ignore grants go on showing it.
OVERRUN_FORWARDED_FRACTION, OVERRUN_BUDGET_FRACTION = 0.6, 0.45
# That ends once the cells beyond the grants have been less than this fraction of the downlink for this long.
MIN_IGNORED_FRACTION, OVERRUN_S = 0.02, 5.0


def _busy_count(rates: Collection[float]) -> float:
    """Returns about how many circuits carry most of the traffic."""
    return (sum(rates) / math.hypot(*rates)) ** 2 if rates else 1.0


class GrantedLink(Protocol):
    """The parts of an encrypted link that grants need."""

    arrivals: dict[int, int] | None
    closed: bool

    @property
    def circuits(self) -> Sized: ...

    @property
    def reporter(self) -> tuple[str, bool]: ...

    def send_grant(self, body: bytes, now: float) -> None: ...


@dataclass(slots=True)
class _Inflow:
    """What one link sends to this relay, and what it may send, in cells a second."""

    link: GrantedLink
    is_relay: bool
    heard: int  # The link's total of cells now, at the last round, and at the last grant.
    heard_at_round: int
    heard_at_grant: int
    circuit_count: int = 0
    usage: float = 0.0
    grant: float = MIN_STARTING_CELLS_PER_S
    granted_at: float = -math.inf
    circuit_usage: dict[int, float] = field(default_factory=dict)

    def measure(self, seconds: float, weight: float) -> None:
        """Adds a round's cells to the averages."""
        self.usage += weight * ((self.heard - self.heard_at_round) / seconds - self.usage)
        self.heard_at_round = self.heard
        usage = self.circuit_usage = {
            circuit: rate * (1 - weight)
            for circuit, rate in self.circuit_usage.items()
            if rate > MIN_TRACKED_CELLS_PER_S
        }
        for circuit, cells in (self.link.arrivals or {}).items():
            if circuit:  # Trains have no circuit.
                usage[circuit] = usage.get(circuit, 0.0) + weight * cells / seconds
        self.link.arrivals = {}

    def excess(self, level: float) -> float:
        """Returns what the link's circuits send beyond a common rate."""
        limit = OBEDIENT_FACTOR * level + OBEDIENT_CELLS_PER_S
        return sum([rate - limit for rate in self.circuit_usage.values() if rate > limit])

    def beyond_grant(self, now: float) -> float:
        """Returns what the link sends beyond the rate that it was told."""
        if now > self.granted_at + GRANT_LIFETIME_S:
            return 0.0
        if self.is_relay:
            return self.excess(self.grant)
        return max(0.0, self.usage - OBEDIENT_FACTOR * self.grant - OBEDIENT_CELLS_PER_S)

    @property
    def claim(self) -> float:
        """The link's weight in the fair part of the budget: its busy circuits, if it uses its grant."""
        return _busy_count(self.circuit_usage.values()) * min(1, self.usage / self.grant) ** 2

    def is_near(self, limit: float, now: float) -> bool:
        """Whether the link sends enough to be told of a limit, or of a change to the one that it has."""
        is_granted = now < self.granted_at + GRANT_LIFETIME_S
        return MAX_GRANT_GAIN * self.usage > (min(limit, self.grant) if is_granted else limit)

    @property
    def is_persistent(self) -> bool:
        return (
            2 * self.usage > MIN_STARTING_CELLS_PER_S and self.heard > self.heard_at_grant + PERSISTENT_CELLS
        )

    def offer(self, rate: float, now: float) -> None:
        unused = min(rate, self.grant) - self.usage  # A smaller change would limit nothing, and cost a cell.
        has_changed = abs(rate - self.grant) > max(MIN_GRANT_CHANGE * self.grant, unused)
        is_due = has_changed or now > self.granted_at + GRANT_RENEWAL_S
        cells = CELLS_PER_GRANT if now < self.granted_at + GRANT_LIFETIME_S else CELLS_BEFORE_FIRST_GRANT
        if is_due and self.heard >= self.heard_at_grant + cells:
            self.send(rate, now)

    def send(self, rate: float, now: float) -> None:
        self.grant, self.granted_at, self.heard_at_grant = rate, now, self.heard
        self.link.send_grant(GRANT_STRUCT.pack(min(round(rate * CELL_WIRE_BYTES), 0xFFFFFFFF)), now)


class Grants:
    """Divides a relay's downlink among its neighbours. Rates are in cells a second."""

    def __init__(self, uplink: Uplink) -> None:
        self.line = RelayDownlink()
        self.arriving = 0.0  # The recent rate of all datagrams, except for trains.
        self._usually_arriving = 0.0
        self._uplink = uplink
        self._inflows: dict[GrantedLink, _Inflow] = {}
        self._absorbed = 0.0  # The part of the arrivals that ends here, and needs no room in the uplink.
        self._pushed_at_round = self._bytes_at_round = 0
        self._level = math.inf  # The rate of each circuit, while the downlink is tight.
        self._overflowing_s = 0.0  # How long the line has been full despite the grants, less the time since.
        self._round_at = self._opened_at = self._tight_until = self._overrun_until = -math.inf

    def on_timestamp(self, link: GrantedLink, heard: int, queued_s: float, at: float, now: float) -> None:
        """Records how long a cell was queued on its way in. It brought the link's total to `heard`."""
        name, is_relay = link.reporter
        if (inflow := self._inflows.get(link)) is None:
            inflow = self._inflows[link] = _Inflow(
                link, is_relay, heard, heard - 1, heard, len(link.circuits)
            )
        inflow.heard, inflow.is_relay = heard, is_relay
        self.line.add_witness(DelaySample(at - queued_s, 0, queued_s, name, 1.0, is_relay), now)
        if now >= self._round_at + ROUND_S:
            self._divide(min(now - self._round_at, GRANT_LIFETIME_S), now)
            self._round_at = now

    @property
    def _sending(self) -> float:
        return self._uplink.estimator.rate_without_downlink_limit / CELL_WIRE_BYTES

    def _divide(self, seconds: float, now: float) -> None:
        weight = 1 - math.exp(-seconds / USAGE_AVERAGING_S)
        total_bytes = self.line.arrived_bytes - self.line.train_bytes
        cells, self._bytes_at_round = (total_bytes - self._bytes_at_round) / CELL_SIZE, total_bytes
        self.arriving += weight * (max(1, cells) / seconds - self.arriving)
        pushed, self._pushed_at_round = (
            self._uplink.pushed_cells - self._pushed_at_round,
            self._uplink.pushed_cells,
        )
        self._absorbed += weight * (max(0, cells - pushed) / seconds - self._absorbed)
        usual_weight = 1 - math.exp(-seconds / RISE_AVERAGING_S)
        self._usually_arriving += usual_weight * (self.arriving - self._usually_arriving)
        budget = self._update_budget(cells, seconds, now)
        for link, inflow in list(self._inflows.items()):
            inflow.measure(seconds, weight)
            if len(link.circuits) > inflow.circuit_count:
                self._opened_at = now
            inflow.circuit_count = len(link.circuits)
            if is_ungranted := now > inflow.granted_at + GRANT_LIFETIME_S:
                inflow.grant = starting_rate(self._sending * CELL_WIRE_BYTES)
            if link.closed or (is_ungranted and inflow.usage < 1):
                link.arrivals = None
                del self._inflows[link]
        if now < self._tight_until:
            self._uplink.max_inflow = budget * CELL_WIRE_BYTES
            rates = [rate for each in self._inflows.values() for rate in each.circuit_usage.values()]
            rise = max(0.0, self.arriving - self._usually_arriving) * min(
                1, _busy_count(rates) / CROWD_CIRCUITS
            )
            budget -= min(budget / 2, RISE_FACTOR * rise)
            self._update_level(rates, budget, seconds)
            self._grant_to_relays(now)
        elif self._level < math.inf:
            self._level = self._uplink.max_inflow = math.inf
            self._release_relays(now)
        self._grant_to_users(budget, now)

    def _update_level(self, rates: list[float], budget: float, seconds: float) -> None:
        excess = sum([each.excess(self._level) for each in self._inflows.values()])
        counted = max(1.0, min(self.arriving, sum(rates) + MAX_OTHER_FRACTION * budget) - excess)
        # The level stays near the fastest circuit's rate, so that lowering it takes effect at once.
        means = [each.usage / len(link.circuits) for link, each in self._inflows.items() if link.circuits]
        fastest = max(self._uplink.flow_rates.ascending[-1:] + means, default=budget)
        room = max(budget / 2 - counted, PROBING_ROOM_FACTOR * (budget - counted) / _busy_count(rates))
        most = 1.25 * fastest + max(0.0, room)
        gain = LEVEL_FALL_PER_S if counted > budget else LEVEL_RISE_PER_S
        level = self._level * math.pow(budget / counted, min(1, gain * seconds))
        # Slow circuits can exceed the level unnoticed, but equal shares always fit the budget.
        equal_share = budget / max(1, sum(len(link.circuits) for link in self._inflows))
        self._level = max(MIN_CIRCUIT_CELLS_PER_S, equal_share, min(level, most))

    def _grant_to_relays(self, now: float) -> None:
        for inflow in self._inflows.values():
            if inflow.is_relay and inflow.is_near(self._level, now):
                rate = min(self._level, MAX_GRANT_GAIN * inflow.usage)
                is_stale = now > inflow.granted_at + GRANT_LIFETIME_S / 3
                (inflow.send if is_stale else inflow.offer)(rate, now)

    def _release_relays(self, now: float) -> None:
        for inflow in self._inflows.values():
            if inflow.is_relay and now < inflow.granted_at + GRANT_LIFETIME_S:
                inflow.send(self.line.capacity(self._sending), now)

    def _update_budget(self, cells: float, seconds: float, now: float) -> float:
        sending = self._sending
        is_full = self.line.review(cells, seconds, sending, now)
        capacity = self.line.capacity(sending)
        is_near = self.arriving > capacity - SURGE_UPLINKS * sending
        is_narrow = capacity < NARROW_UPLINKS * sending
        if is_full or (is_near and (is_narrow or now < self._tight_until)):
            self._tight_until = now + TIGHT_S
        if self._is_overrun(is_full, capacity, seconds, now):
            self._uplink.estimator.set_downlink_limit(OVERRUN_FORWARDED_FRACTION * capacity * CELL_WIRE_BYTES)
            self._tight_until = now + TIGHT_S
            return OVERRUN_BUDGET_FRACTION * capacity
        self._uplink.estimator.set_downlink_limit(math.inf)
        if capacity >= self.arriving + AMPLE_ROOM_UPLINKS * sending and not is_full:
            self._tight_until = min(self._tight_until, now)
        if now >= self._tight_until:
            return capacity
        rates, root = self._uplink.flow_rates.ascending, math.sqrt(capacity)
        needed = CROWDED_CELLS_PER_S * (len(rates) - bisect(rates, CROWDED_CELLS_PER_S / 2))
        headroom = HEADROOM_FACTOR * root
        if now < self._opened_at + OPENING_S:
            headroom = max(headroom, min(OPENING_HEADROOM_FACTOR * root, capacity - needed))
        return max(0.6 * capacity, capacity - max(headroom, MIN_HEADROOM_FRACTION * capacity))

    def _is_overrun(self, is_full: bool, capacity: float, seconds: float, now: float) -> bool:
        """Whether neighbours that ignore their grants would keep the downlink full."""
        is_suspected = self.line.full_s > 0 or now < self._overrun_until
        ignored = sum([each.beyond_grant(now) for each in self._inflows.values()]) if is_suspected else 0.0
        is_ignored = ignored > MIN_IGNORED_FRACTION * capacity
        # Such a neighbour's queue comes and goes with its probes, so cells beyond a grant are evidence too.
        change_s = seconds * ((1 if is_full else -1) + is_ignored)
        self._overflowing_s = min(MAX_FULL_S, max(0.0, self._overflowing_s + change_s))
        if self._overflowing_s == MAX_FULL_S or (is_ignored and now < self._overrun_until):
            self._overrun_until = now + OVERRUN_S
        return now < self._overrun_until

    def _grant_to_users(self, budget: float, now: float) -> None:
        sending, ungranted = self._sending, starting_rate(self._sending * CELL_WIRE_BYTES)
        least = MIN_LINK_CELLS_PER_S if now < self._tight_until else ungranted
        users, used, relayed, unpaced = [], 0.0, 0.0, 0.0
        for inflow in self._inflows.values():
            if inflow.is_relay:
                relayed += max(0.0, inflow.usage - inflow.excess(self._level))
            elif inflow.is_persistent or inflow.is_near(max(2 * least, min(2 * ungranted, self._level)), now):
                users.append(inflow)
                used += min(inflow.usage, inflow.grant)
                unpaced += max(0.0, inflow.usage - inflow.grant)
            else:
                unpaced += inflow.usage
        if not users:
            return
        room = (budget - min(unpaced, MAX_UNPACED_FRACTION * budget)) * used / (used + relayed)
        room = min(
            room, self._absorbed + max(USEFUL_UPLINKS * sending - relayed, MIN_USERS_UPLINKS * sending)
        )
        is_light = now >= self._tight_until and self.arriving < HIDDEN_LOAD_FRACTION * sending
        claims = sum(user.claim for user in users)
        is_overbooked = sum(min(user.grant, MAX_GRANT_GAIN * user.usage) for user in users) > room
        for user in users:
            share = (1 - FAIR_FRACTION) * min(user.usage, user.grant) / used
            share += FAIR_FRACTION * user.claim / claims
            most = min(MAX_GRANT_GAIN * user.usage, self._level * max(1, len(user.link.circuits)))
            floor = MIN_CIRCUIT_CELLS_PER_S * len(user.link.circuits)  # As for another relay's circuits.
            rate = max(least, min(sending if is_light else max(room * share, floor), most))
            matters = 3 * user.usage > user.grant if rate > user.grant else is_overbooked and not is_light
            if matters or now > user.granted_at + GRANT_RENEWAL_S:
                user.offer(rate, now)
