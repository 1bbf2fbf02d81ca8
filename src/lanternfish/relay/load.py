"""The measure of a relay's load, which it gives to every new circuit as a coarse class.

Each flow queue weighs about the square root of its rate. Bytes alone would make all full relays look alike,
and a count of circuits would make a relay with many slow ones look full. A class stands for the relay's
*room*, which is the square of its capacity over the total weight. A full relay's room is about the rate of
its circuits, and a half-full one's is four times that.

Anybody can read the class, so it must not show which relay is the guard of a user whose transfer a peer
switches on and off. Rates therefore count only as slow averages, which are taken up once in an epoch,
with noise, and each user's part is capped. Only the number of circuits from other relays counts at once,
because a user's traffic slows those circuits but does not close them. journal/free-hops.md has the
measurements.
"""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable
from random import Random

from lanternfish.link import CELL_WIRE_BYTES, Uplink
from lanternfish.link.scheduling.flow_rates import FLOW_STATS_INTERVAL_S
from lanternfish.onion.handshake import AMPLE_ROOM_CELLS_PER_S, CLASSES_PER_HALVING, MAX_LOAD_CLASS

# Below this rate a flow queue weighs in proportion to its cells, so that idle circuits add no load.
SLOW_FLOW_CELLS_PER_S = 8.0
# From this rate on, a flow queue counts as a whole one, however much it is slowed.
BUSY_FLOW_CELLS_PER_S = 2.0
# The weight of the circuit that asks. Without it, an idle relay would have ample room however slow it is.
NEW_CIRCUIT_WEIGHT = 4.0
# One user counts for at most this weight, which is about seven circuits, plus this many times the weight of
# the circuits from other relays. A quiet guard thus shows nothing, and a busy one is not mistaken for idle.
MAX_USER_WEIGHT, MAX_USER_TO_RELAYED_RATIO = 50.0, 2.0

LOAD_MEMORY_S = 10.0  # The time constant of the averages.
LOAD_EPOCH_S = 5.0
LOAD_NOISE = 0.2  # The standard deviation of the logarithm of each epoch's secret error.


class LoadMeter:
    """Follows the rates in one relay's uplink."""

    def __init__(self, uplink: Uplink, random: Random) -> None:
        self._uplink = uplink
        self._random = random
        self._relayed_flows = 0.0  # The busy flow queues of circuits that come from other relays.
        self._mean_relayed_flows = self._mean_relayed_weight = self._mean_users_weight = 0.0
        self._averaged_at = -math.inf
        # What the averages were when this epoch began.
        self._weight_per_relayed_flow, self._users_weight = NEW_CIRCUIT_WEIGHT, 0.0
        self._epoch = -math.inf
        uplink.on_flow_rates = self._count

    def load_class(self, now: float) -> int:
        self._advance(now)
        capacity = max(1, min(self._uplink.rate, self._uplink.max_inflow) / CELL_WIRE_BYTES)
        weight = NEW_CIRCUIT_WEIGHT + self._users_weight + self._relayed_flows * self._weight_per_relayed_flow
        halvings = math.log2(AMPLE_ROOM_CELLS_PER_S / (capacity / weight) ** 2)
        return max(0, min(MAX_LOAD_CLASS, math.ceil(CLASSES_PER_HALVING * halvings)))

    def _count(self, rates: Iterable[tuple[Hashable, float]], now: float) -> None:
        self._advance(now)
        part, self._relayed_flows = FLOW_STATS_INTERVAL_S / LOAD_MEMORY_S, 0.0
        by_user: defaultdict[Hashable, float] = defaultdict(float)
        for user, rate in rates:
            weight = rate / math.sqrt(rate + SLOW_FLOW_CELLS_PER_S)
            if user is None:
                self._relayed_flows += min(1, rate / BUSY_FLOW_CELLS_PER_S)
                self._mean_relayed_weight += part * weight
            else:
                by_user[user] += weight
        most = MAX_USER_WEIGHT + MAX_USER_TO_RELAYED_RATIO * self._mean_relayed_weight
        self._mean_users_weight += part * sum(min(weight, most) for weight in by_user.values())
        self._mean_relayed_flows += part * self._relayed_flows

    def _advance(self, now: float) -> None:
        """Fades the averages, and takes them up if an epoch has begun."""
        kept = math.exp((self._averaged_at - now) / LOAD_MEMORY_S)
        self._averaged_at = now
        self._mean_relayed_flows *= kept
        self._mean_relayed_weight *= kept
        self._mean_users_weight *= kept
        # Epochs follow the clock, because their phase would otherwise show when a user's traffic began.
        if now // LOAD_EPOCH_S != self._epoch:
            self._epoch = now // LOAD_EPOCH_S
            self._users_weight = 0.0
            if self._mean_users_weight > NEW_CIRCUIT_WEIGHT:
                self._users_weight = self._mean_users_weight * self._random.lognormvariate(0, LOAD_NOISE)
            # One imaginary circuit stands in for the average until there are real ones.
            total = self._mean_relayed_weight + NEW_CIRCUIT_WEIGHT
            self._weight_per_relayed_flow = total / (self._mean_relayed_flows + 1)
