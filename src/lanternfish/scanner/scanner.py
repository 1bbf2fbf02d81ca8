"""Limits each relay's weight by the rate that it sustains on test circuits that look like users'.

A trial is a test download at about half of the relay's listed capacity. On a busy network no relay gives one
circuit that much, so a shortfall is compared with a control: the same path with a different middle relay. The
control also stops the relay from being blamed for the other hops or for the authority's own connection. The
relay's capacity is then capped at its current value times twice the ratio of the two rates.

A control counts only if it was about as fast as most recent trials. Otherwise slow relays could excuse each
other.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from statistics import median

from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.directory.authority.bandwidth import MIN_RATED_BYTES_PER_S
from lanternfish.directory.authority.history import RelayHistory
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.periods import MINUTE
from lanternfish.directory.relays import ownership_groups
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Links
from lanternfish.scanner.trial import TRIAL_DURATION_RANGE_S, TRIAL_RAMP_UP_S, BandwidthTrial

# A test download runs at a random fraction of the relay's capacity in this range, so that the relay cannot
# recognise the test by its rate.
TRIAL_RATE_FRACTION_RANGE = (
    0.4,
    0.6,
)
# A relay keeps its weight if a test achieves this fraction of the target rate, or of the control circuit's
# rate.
PASSING_RATE_FRACTION = 0.5
# The best of this many test downloads counts, so that a hostile guard or a bad moment does not lower a
# relay's weight.
MAX_TRIAL_ATTEMPTS = 3
RETRY_DELAY_RANGE_S = (2 * MINUTE, 30 * MINUTE)
# One round of tests lowers a relay's weight to no less than this fraction of its previous value.
MIN_WEIGHT_FACTOR = 1 / 32
RECENT_TRIALS_KEPT = 31  # The typical test rate is the median of the latest tests of this many relays.
# The other hops of a test circuit are drawn from at least this many relays, so that a few relays with false
# weights cannot supply them all.
MIN_HELPER_RELAYS = 12

# One test download uses at most this fraction of the authority's own bandwidth.
MAX_TRIAL_LINK_FRACTION = 1 / 3
# On average, tests use at most this fraction of the authority's bandwidth. Tests that would exceed it are
# postponed.
MEAN_SCAN_LINK_FRACTION = 1 / 10
IDLE_POLL_INTERVAL_S = MINUTE


@dataclass(slots=True)
class _Scan:
    due: float
    attempts: int = 0
    # The best ratio of achieved rate to expected rate in this relay's current round of tests.
    best: float = 0.0


class RelayThroughputScanner:
    """Schedules test downloads through every listed relay, and records the rate that each one sustains."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        history: RelayHistory,
        bandwidth: float,
        now: float,
    ) -> None:
        """`bandwidth` is the speed of the authority's own connection, in bytes per second."""
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._history = history
        self._bandwidth = bandwidth
        self._scans: dict[bytes, _Scan] = {}  # The test schedule of each listed relay, by relay key.
        # The rate of the latest test of each recently tested relay, by relay key.
        self._recent: dict[bytes, float] = {}
        self._free_at = now
        self._timer = host.timer(self._start_next, now + IDLE_POLL_INTERVAL_S)

    def _start_next(self, now: float) -> None:
        listed = self._directory_client.current or RelayList(0, ())
        relays = listed.relays + listed.outbound
        self._scans = {relay.key: self._scans.get(relay.key) or self._next_scan(now) for relay in relays}
        relay = min(relays, key=lambda relay: self._scans[relay.key].due, default=None)
        if relay is None or self._scans[relay.key].due > now:
            self._timer.set(now + IDLE_POLL_INTERVAL_S)
            return
        pace = min(
            relay.capacity * self._host.random.uniform(*TRIAL_RATE_FRACTION_RANGE),
            self._bandwidth * MAX_TRIAL_LINK_FRACTION,
        )
        helpers = self._helpers(relay, listed, pace)
        if helpers is None:
            self._record_result(relay, None, now)
            return
        guard, control, last = helpers

        def tried(rate: float, now: float) -> None:
            self._recent.pop(relay.key, None)
            self._recent[relay.key] = rate
            evict_oldest_entries(self._recent, RECENT_TRIALS_KEPT)
            if rate >= PASSING_RATE_FRACTION * pace:
                self._record_result(relay, rate / pace, now)
                return

            def compared(control_rate: float, now: float) -> None:
                sound = control_rate > PASSING_RATE_FRACTION * min(pace, median(self._recent.values()))
                self._record_result(relay, rate / control_rate if sound else None, now)

            self._try((guard, control, last), pace, now, compared)

        self._try((guard, relay, last), pace, now, tried)

    def _try(
        self, path: Sequence[Relay], pace: float, now: float, on_done: Callable[[float, float], None]
    ) -> None:
        size = pace * (TRIAL_RAMP_UP_S + sum(TRIAL_DURATION_RANGE_S) / 2)
        self._free_at = max(self._free_at, now) + size / (self._bandwidth * MEAN_SCAN_LINK_FRACTION)
        BandwidthTrial(self._host, self._links, path, pace, now, on_done)

    def _helpers(self, relay: Relay, listed: RelayList, pace: float) -> list[Relay] | None:
        """Chooses a test's guard, control relay and rendezvous point, with no shared subnet or family."""
        testing = self._directory_client.network.testing
        taken, helpers = set(ownership_groups(relay, testing)), []
        guards = [other for other in listed.relays if other.side is Side.DOWNLOAD]
        if relay.outbound_only:
            guards = AnchorGuardAssignment(listed).guards_for_relay(relay.id)
        for candidates in guards, listed.relays, listed.relays:
            free = [other for other in candidates if taken.isdisjoint(ownership_groups(other, testing))]
            if not free:
                return None
            # Fast relays are preferred, because slow ones would also slow the control circuit, and every
            # tested relay would pass.
            free.sort(key=lambda other: -other.capacity)
            del free[max(MIN_HELPER_RELAYS, sum(other.capacity >= pace for other in free)) :]
            helpers += self._host.random.choices(free, [min(other.capacity, 2 * pace) for other in free])
            taken.update(ownership_groups(helpers[-1], testing))
        return helpers

    def _record_result(self, relay: Relay, ratio: float | None, now: float) -> None:
        """Records a test's result. `ratio` is None if the test showed nothing about this relay."""
        self._timer.set(max(now, self._free_at))
        scan = self._scans[relay.key]
        if ratio is not None:
            scan.attempts, scan.best = scan.attempts + 1, max(scan.best, ratio)
        if scan.best < PASSING_RATE_FRACTION and scan.attempts < MAX_TRIAL_ATTEMPTS:
            scan.due = now + self._host.random.uniform(*RETRY_DELAY_RANGE_S)
            return
        factor = max(MIN_WEIGHT_FACTOR, min(scan.best, 1) / PASSING_RATE_FRACTION)
        self._history[relay.key].sustained = max(MIN_RATED_BYTES_PER_S, math.ceil(relay.capacity * factor))
        self._scans[relay.key] = self._next_scan(now, min(factor, 1))

    def _next_scan(self, now: float, kept: float = 1) -> _Scan:
        """Schedules a relay's next test, which comes sooner if the last test lowered the relay's weight."""
        periods = self._directory_client.periods
        return _Scan(now + max(periods.scan * kept, periods.remeasure) * self._host.random.uniform(0.5, 1.5))
