"""The directory protocol's periods, in seconds, and the limits that `--testing` changes with them."""

import math
from dataclasses import dataclass

from lanternfish.directory.network import Network

MINUTE, HOUR, DAY = 60, 3600, 86400


@dataclass(frozen=True, slots=True)
class Periods:
    consensus: int  # between lists
    step: float  # each of the three steps in which the authorities agree on a list
    follow: float  # between a node's polls for a newer list
    probe: float  # between an authority's probes of a relay that answers
    retry: float  # between its probes of a relay that does not
    misses: int  # unanswered probes in a row that make a relay dead; a bad link loses one in ten
    probation: float  # before a new relay is vouched for
    stable_after: float  # of service, to be a guard or on the ring; longer than a ring is known in advance
    measure: float  # between trains from one relay
    remeasure: float  # the same, after it fell short of its claim
    measure_wait: float  # how long a new relay is kept off the list for want of a measurement
    unproven: float  # the highest capacity that is listed before a relay's first train
    unscanned: float  # the same, before the scanner's first trial of it
    scan: float  # between the scanner's trials of one relay
    measure_budget: float  # bytes a second that an authority spends on trains
    new_guard: float  # between a user's draws of new guards
    absence: float  # for which a user waits for a delisted guard or middle, before it draws another
    demand: float  # the period over which a ring relay counts downloads
    large_network: int  # with more relays than this, lists and routine messages slow down in proportion

    def slowdown_factor(self, relays: int) -> float:
        return max(1.0, relays / self.large_network)


REAL = Periods(
    consensus=10 * MINUTE,
    step=30,
    follow=15 * MINUTE,
    probe=MINUTE,
    retry=5,
    misses=24,
    probation=5 * MINUTE,
    stable_after=4 * DAY,
    measure=12 * HOUR,
    remeasure=HOUR,
    measure_wait=5 * MINUTE,
    unproven=125_000,
    unscanned=2_500_000,
    scan=6 * HOUR,
    measure_budget=400_000,
    new_guard=2 * HOUR,
    absence=DAY,
    demand=4 * HOUR,
    large_network=5000,
)
TESTING = Periods(
    consensus=3,
    step=0.95,
    follow=3,
    probe=3,
    retry=0.5,
    misses=16,
    probation=0,
    stable_after=0,
    measure=HOUR,
    remeasure=MINUTE,
    measure_wait=45,
    unproven=math.inf,  # thousands cannot be measured in the few minutes that a test lasts
    unscanned=math.inf,
    scan=3 * HOUR,
    measure_budget=4_000_000,
    new_guard=30,
    absence=MINUTE,
    demand=15,
    large_network=300,
)


def periods(network: Network) -> Periods:
    return TESTING if network.testing else REAL
