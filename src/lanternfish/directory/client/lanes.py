"""A seeder's lanes: each of its guards, with the one lasting middle that it is used with.

A peer chooses the last hop of a seeder's circuit, so it sees the middle, and can measure the round trip and
the loss behind it. Measurements through several middles would pick their common guard out of all the relays.
Through one middle they say almost nothing. Each lane also has a secret delay, so that the next middle's
round trip cannot be compared with this one's. journal/lanes.md has the attacks and the figures.
"""

import math
import struct
from collections.abc import Callable, Container
from dataclasses import dataclass

from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT
from lanternfish.directory.client.tenure import DrawRateLimiter, Tenure
from lanternfish.directory.periods import Periods
from lanternfish.directory.relays import ID_SIZE, Relay
from lanternfish.host import Host

MAX_SECRET_DELAY_S = (
    0.22  # added to a lane's round trip: as wide as the spread of the links that we design for
)
MIDDLE_REDRAW_BURST = 6

# A guard makes a new handshake with the middle for a user that has not come for four minutes, and the last
# hop could time that link alone. So a peer's circuit takes only a lane on which one opened within this time.
LANE_STAYS_WARM_S = 180.0

# The list does not say how busy a lane's relays are, but the rates of our own circuits do. A lane's appeal
# goes with this power of its rate. A slow lane loses its circuits, so its rate is remembered for a while, and
# fades by a factor of e in `LANE_RATE_DECAY_S`.
LANE_RATE_EXPONENT = 2
LANE_RATE_DECAY_S = 20.0
LANE_RATE_WINDOW_S = 2.0  # over which its circuits' reports are averaged

_ROW = struct.Struct(f">{ID_SIZE}s{ID_SIZE}sdQQQ")


@dataclass(slots=True, repr=False)
class Lane:
    """What a seeder keeps for one guard. The fields with defaults do not outlast a restart."""

    middle_id: bytes
    delay: float
    # A peer can count the circuits on each lane, and an exact capacity would name the guard in the list. So
    # this is rounded to a power of two, and does not follow later lists.
    guard_capacity: int
    tenure: Tenure  # the middle's
    opened_at: float = -math.inf  # of its latest circuit
    suspect: bool = False  # a circuit has failed on it since
    tested_at: float = -math.inf
    rate: float = 0  # what one of its circuits gets, in chunks a second
    reports: float = 0  # how many that is the mean of, with older ones counting less
    measured_at: float = -math.inf

    def note_rate(self, rate: float, now: float) -> None:
        self.reports = 1 + self.reports * math.exp((self.measured_at - now) / LANE_RATE_WINDOW_S)
        self.rate += (rate - self.rate) / self.reports
        self.measured_at = now

    def is_warm(self, now: float) -> bool:
        return now < self.opened_at + LANE_STAYS_WARM_S


class Lanes:
    """The lane of each guard in the sample. A middle is replaced only because of what the list says."""

    def __init__(self, host: Host, name: str, periods: Periods) -> None:
        self.by_guard: dict[bytes, Lane] = {}
        self._host = host
        self._name = name
        self._absence = periods.absence
        self._budget = DrawRateLimiter(periods.new_guard, MIDDLE_REDRAW_BURST)
        saved = host.recall(name) or b""
        self._budget.paid_until = int.from_bytes(saved[:8])
        for guard_id, middle_id, delay, capacity, *tenure in _ROW.iter_unpack(saved[8:]):
            self.by_guard[guard_id] = Lane(middle_id, delay, capacity, Tenure(*tenure))

    def review(
        self,
        sample: Container[bytes],
        guards: list[Relay],
        listed: Callable[[bytes], Relay | None],
        draw: Callable[[Relay, list[Relay]], Relay | None],
        pool: int,
        now: float,
    ) -> dict[bytes, Relay]:
        """Follows the list, and returns the middle of each lane that has both its relays, by guard id.

        `guards` are the sample's listed members. `draw` is given a guard and the relays that its middle had
        better not be. `pool` is the capacity of all listed relays.
        """
        unix = self._host.unix_time(now)
        self.by_guard = {id: lane for id, lane in self.by_guard.items() if id in sample}
        for each in self.by_guard.values():
            each.tenure.observe(listed(each.middle_id) is not None, pool, unix)
        middles = {
            guard.id: middle
            for guard in guards
            if guard.id in self.by_guard and (middle := listed(self.by_guard[guard.id].middle_id))
        }
        # New guards come first. Their lanes may spare us from replacing a middle that could still return.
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
                self.by_guard[guard.id] = Lane(middle.id, delay, capacity, Tenure(pool))
        self._save()
        return middles

    def weight_factor(self, lane: Lane, now: float) -> float:
        """A factor up to 1 on the lane's share of new circuits, by how its rate compares with the best."""
        if lane.measured_at == -math.inf:
            return 1
        since = lane.measured_at - LANE_RATE_DECAY_S
        best = max(each.rate for each in self.by_guard.values() if each.measured_at > since)
        shortfall = (1 - lane.rate / best if best else 0) * math.exp(
            (lane.measured_at - now) / LANE_RATE_DECAY_S
        )
        return math.pow(1 - shortfall, LANE_RATE_EXPONENT)

    def _is_due(self, lane: Lane, whole_lanes: int, pool: int, unix: float) -> bool:
        """Whether a lane's middle should be replaced.

        A peer knows the middles, and can flood one off the list in minutes. So an absent middle is waited
        for, as long as there are enough other lanes to use.
        """
        if lane.tenure.absent_since:
            return whole_lanes < PRIMARY_GUARD_COUNT or not lane.tenure.may_return(self._absence, unix)
        return lane.tenure.is_outgrown(pool)

    def _save(self) -> None:
        rows = b"".join(
            _ROW.pack(
                id,
                lane.middle_id,
                lane.delay,
                lane.guard_capacity,
                lane.tenure.min_pool_capacity,
                lane.tenure.absent_since,
            )
            for id, lane in self.by_guard.items()
        )
        if rows != (self._host.recall(self._name) or b"")[8:]:
            self._host.remember(self._name, self._budget.paid_until.to_bytes(8) + rows)
