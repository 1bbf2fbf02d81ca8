"""A seeder's lanes. A lane is one of the seeder's guards, paired with one long-lived middle relay.

A downloader chooses the last hop of a seeder's circuit, so an attacker can see the middle relay and measure
the round-trip time and loss beyond it. Measurements through several middle relays would identify their common
guard among all relays. Measurements through a single middle relay reveal almost nothing. Each lane also adds
a secret delay, so that round-trip times through successive middle relays cannot be compared. journal/lanes.md
has the attacks and the figures.
"""

import math
import struct
from collections.abc import Callable, Container
from dataclasses import dataclass

from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT
from lanternfish.directory.client.tenure import DrawRateLimiter, RelayListingHistory
from lanternfish.directory.periods import DirectoryTimings
from lanternfish.directory.relays import RELAY_ID_SIZE, Relay
from lanternfish.host import Host

# Each lane adds a random delay of up to this much to its round trip. The range equals the spread of
# round-trip times on the links that the network is designed for.
MAX_SECRET_DELAY_S = 0.22
MIDDLE_REDRAW_BURST = 6

# A guard repeats its link handshake with the middle relay for a user who has been away for four minutes, and
# the last hop could use that handshake to time the link. A circuit that a downloader requests therefore uses
# only a warm lane: one on which a circuit opened within this time.
LANE_STAYS_WARM_S = 180.0

# The consensus does not say how busy a lane's relays are, but the rates of the seeder's own circuits do. A
# lane's share of new circuits is proportional to this power of its measured rate. A slow lane gets no new
# circuits to measure, so its rate is remembered, and the penalty decays by a factor of e in
# `LANE_RATE_DECAY_S`.
LANE_RATE_EXPONENT = 2
LANE_RATE_DECAY_S = 20.0
LANE_RATE_WINDOW_S = 2.0  # The rates that a lane's circuits report are averaged over this long.

_ROW = struct.Struct(f">{RELAY_ID_SIZE}s{RELAY_ID_SIZE}sdQQQ")


@dataclass(slots=True, repr=False)
class Lane:
    """The middle relay, secret delay and measurements that a seeder keeps for one of its guards.

    The fields that have defaults are not saved across restarts.
    """

    middle_id: bytes
    delay: float
    # The guard's capacity, rounded to a power of two and never updated. A downloader can count the circuits
    # on each lane, and an exact capacity would identify the guard in the consensus.
    guard_capacity: int
    # The middle relay's history in the consensus, which decides when it may be replaced.
    tenure: RelayListingHistory
    opened_at: float = -math.inf  # The time at which the latest circuit on this lane opened.
    suspect: bool = False  # Whether a circuit has failed on this lane since the last one opened.
    tested_at: float = -math.inf
    rate: float = 0  # The mean rate of one circuit on this lane, in chunks per second.
    reports: float = 0  # The number of reports in the mean rate, with older reports weighted less.
    measured_at: float = -math.inf

    def note_rate(self, rate: float, now: float) -> None:
        self.reports = 1 + self.reports * math.exp((self.measured_at - now) / LANE_RATE_WINDOW_S)
        self.rate += (rate - self.rate) / self.reports
        self.measured_at = now

    def is_warm(self, now: float) -> bool:
        return now < self.opened_at + LANE_STAYS_WARM_S


class Lanes:
    """Pairs each of a seeder's guards with a long-lived middle relay.

    Only changes in the consensus, never circuit failures, cause a middle relay to be replaced.
    """

    def __init__(self, host: Host, name: str, periods: DirectoryTimings) -> None:
        self.by_guard: dict[bytes, Lane] = {}
        self._host = host
        self._name = name
        self._absence = periods.absence
        self._budget = DrawRateLimiter(periods.new_guard, MIDDLE_REDRAW_BURST)
        self._restore()

    def update_from_consensus(
        self,
        sample: Container[bytes],
        guards: list[Relay],
        listed: Callable[[bytes], Relay | None],
        is_related: Callable[[Relay, list[Relay]], bool],
        draw: Callable[[Relay, list[Relay]], Relay | None],
        pool: int,
        unix: float,
    ) -> dict[bytes, Relay]:
        """Updates the lanes from the consensus, and returns each usable lane's middle relay by guard id.

        `guards` are the sampled guards that are currently listed. `draw` chooses a middle relay, given a
        guard and the relays to avoid if possible. `pool` is the total capacity of all listed relays, and
        `unix` is the time according to the consensus. A middle relay that has come to share a family or a
        subnet with its guard counts as delisted.
        """
        self.by_guard = {id: lane for id, lane in self.by_guard.items() if id in sample}
        listed_guards, middles = {guard.id: guard for guard in guards}, {}
        for id, each in self.by_guard.items():
            middle = listed(each.middle_id)
            if middle and id in listed_guards and is_related(middle, [listed_guards[id]]):
                middle = None
            each.tenure.record_listing(middle is not None, unix)
            if middle and id in listed_guards:
                middles[id] = middle
        # New guards get their lanes first, because those lanes may make it unnecessary to replace a delisted
        # middle relay that could still return.
        for guard in sorted(guards, key=lambda guard: guard.id in self.by_guard):
            lane = self.by_guard.get(guard.id)
            if lane and not (self._is_due(lane, len(middles), pool, unix) and self._budget.allows(unix)):
                continue
            others = [middle for id, middle in middles.items() if id != guard.id]
            if middle := draw(guard, others):
                if lane:
                    self._budget.spend()
                middles[guard.id] = middle
                delay = self._host.random.uniform(0, MAX_SECRET_DELAY_S)
                capacity = 2 ** round(math.log2(guard.capacity))
                self.by_guard[guard.id] = Lane(middle.id, delay, capacity, RelayListingHistory(pool))
        self._save()
        return middles

    def weight_factor(self, lane: Lane, now: float) -> float:
        """Returns a factor of at most 1 on a lane's share of new circuits, lower for slower lanes."""
        if lane.measured_at == -math.inf:
            return 1
        since = lane.measured_at - LANE_RATE_DECAY_S
        best = max(each.rate for each in self.by_guard.values() if each.measured_at > since)
        shortfall = (1 - lane.rate / best if best else 0) * math.exp(
            (lane.measured_at - now) / LANE_RATE_DECAY_S
        )
        return math.pow(1 - shortfall, LANE_RATE_EXPONENT)

    def _is_due(self, lane: Lane, whole_lanes: int, pool: int, unix: float) -> bool:
        """Whether a lane's middle relay should be replaced.

        A downloader can see the middle relays, and can flood one out of the consensus in minutes. The seeder
        therefore waits for a delisted middle relay to return, as long as enough other lanes are usable.
        """
        if lane.tenure.absent_since:
            return whole_lanes < PRIMARY_GUARD_COUNT or not lane.tenure.is_briefly_absent(self._absence, unix)
        return lane.tenure.has_pool_doubled(pool)

    def _restore(self) -> None:
        saved = self._host.load_saved_value(self._name) or b""
        self._budget.paid_until = int.from_bytes(saved[:8])
        for guard_id, middle_id, delay, capacity, *figures in _ROW.iter_unpack(saved[8:]):
            self.by_guard[guard_id] = Lane(middle_id, delay, capacity, RelayListingHistory(*figures))

    def _save(self) -> None:
        rows = b"".join(
            _ROW.pack(
                id,
                lane.middle_id,
                lane.delay,
                lane.guard_capacity,
                lane.tenure.pool_at_draw,
                lane.tenure.absent_since,
            )
            for id, lane in self.by_guard.items()
        )
        if rows != (self._host.load_saved_value(self._name) or b"")[8:]:
            self._host.save_at_once(self._name, self._budget.paid_until.to_bytes(8) + rows)
