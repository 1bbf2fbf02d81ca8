"""The directory protocol's timing, in seconds, and the limits that differ on a `--testing` network."""

import math
from dataclasses import dataclass

from lanternfish.directory.network import Network

MINUTE, HOUR, DAY = 60, 3600, 86400


@dataclass(frozen=True, slots=True)
class DirectoryTimings:
    """The timers and limits of the directory protocol, for either a real or a testing network."""

    consensus: int  # The interval between consensuses.
    step: float  # The length of each of the three voting steps in which the authorities agree on a consensus.
    follow: float  # The interval at which a node polls for a newer consensus, if it has heard of none.
    # Within this time of a relay's getting a consensus, the other relays and all busy users have it too, and
    # have announced by it.
    changeover: float
    probe: float  # The interval at which an authority probes a relay that is answering.
    retry: float  # The interval at which an authority probes a relay that has stopped answering.
    # A relay counts as dead after this many consecutive unanswered probes. A bad link loses about one probe
    # in ten.
    misses: int
    probation: float  # How long a new relay must be up before an authority votes for it.
    # The uptime that a relay needs to be a guard or to join the hash ring. It is longer than the time for
    # which a ring's order is known in advance.
    stable_after: float
    measure: float  # The interval between bandwidth measurements of one relay by packet train.
    # The shorter interval between packet trains after a relay fell short of its claimed bandwidth.
    remeasure: float
    # The longest that a new relay is kept out of the consensus while it waits to be measured.
    measure_wait: float
    # The highest capacity, in bytes per second, that is listed for a relay before its first packet train.
    unproven: float
    # The highest capacity, in bytes per second, that is listed for a relay before the scanner's first test
    # download through it.
    unscanned: float
    scan: float  # The interval between the scanner's test downloads through one relay.
    measure_budget: float  # The bytes per second that an authority may spend on receiving packet trains.
    new_guard: float  # The average interval at which a user may draw a new guard.
    # How long a user waits for a delisted guard or middle relay to return before replacing it.
    absence: float
    demand: float  # The period over which a relay on the hash ring counts a collection's downloads.
    # With more relays than this, consensuses and routine messages become proportionally less frequent.
    large_network: int

    def slowdown_factor(self, relays: int) -> float:
        return max(1.0, relays / self.large_network)


PRODUCTION_TIMINGS = DirectoryTimings(
    consensus=10 * MINUTE,
    step=30,
    follow=15 * MINUTE,
    changeover=75,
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
TEST_NETWORK_TIMINGS = DirectoryTimings(
    consensus=3,
    step=0.95,
    follow=3,
    changeover=6,
    probe=3,
    retry=0.5,
    misses=16,
    probation=0,
    stable_after=0,
    measure=HOUR,
    remeasure=MINUTE,
    measure_wait=45,
    # Unmeasured relays are not capped, because thousands of relays cannot be measured in the few minutes that
    # a test lasts.
    unproven=math.inf,
    unscanned=math.inf,
    scan=3 * HOUR,
    measure_budget=4_000_000,
    new_guard=30,
    absence=MINUTE,
    demand=15,
    large_network=300,
)


def timings_for_network(network: Network) -> DirectoryTimings:
    return TEST_NETWORK_TIMINGS if network.testing else PRODUCTION_TIMINGS
