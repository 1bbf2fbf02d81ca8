"""Limits each relay's weight by what it sustains for circuits that it cannot tell from users'.

A trial asks for about half of the relay's weight. On a busy network no relay gives one circuit that much, so
a shortfall is compared with a control: the same path with another middle. That also clears a relay of the
faults of the other hops, and of our own line. The weight may then be multiplied by twice the ratio.

A control counts only if it did about as well as most recent trials. Slow relays could otherwise cover for
each other.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from statistics import median

from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.anchors import Anchors
from lanternfish.directory.authority.bandwidth import MIN_RATED_BYTES_PER_S
from lanternfish.directory.authority.history import RelayHistory
from lanternfish.directory.authority.votes import ownership_groups
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.periods import MINUTE
from lanternfish.host import Host, trim
from lanternfish.link import Links
from lanternfish.scanner.trial import RAMP_UP_S, TRIAL_DURATION_RANGE_S, BandwidthTrial

TRIAL_RATE_FRACTION_RANGE = (
    0.4,
    0.6,
)  # of the weight. It varies, so that a relay cannot recognise a trial by its rate
PASSING_RATE_FRACTION = 0.5  # of the pace, or of the control's rate: with this much a relay keeps its weight
MAX_TRIAL_ATTEMPTS = 3  # the best counts, so that a hostile guard or a bad moment harms nobody
RETRY_DELAY_RANGE_S = (2 * MINUTE, 30 * MINUTE)
MIN_WEIGHT_FACTOR = 1 / 32
RECENT_TRIALS_KEPT = 31  # whose latest trials set the usual rate; then the oldest is forgotten
# candidates for the other hops, so that a few relays with false weights are not the only ones
MIN_HELPER_RELAYS = 12

MAX_TRIAL_LINK_FRACTION = 1 / 3  # of our own link
MEAN_SCAN_LINK_FRACTION = (
    1 / 10
)  # of our own link, on average. When more trials are due than that allows, they wait
IDLE_POLL_INTERVAL_S = MINUTE


@dataclass(slots=True)
class _Scan:
    due: float
    attempts: int = 0
    best: float = 0.0  # the best ratio so far


class Scanner:
    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        history: RelayHistory,
        bandwidth: float,
        now: float,
    ) -> None:
        """`bandwidth` is that of our own link."""
        self._host, self._links, self._directory_client = host, links, directory_client
        self._history, self._bandwidth = history, bandwidth
        self._scans: dict[bytes, _Scan] = {}  # by key, for the listed relays only
        self._recent: dict[bytes, float] = {}  # the rate of a relay's last trial, by key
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
            trim(self._recent, RECENT_TRIALS_KEPT)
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
        size = pace * (RAMP_UP_S + sum(TRIAL_DURATION_RANGE_S) / 2)
        self._free_at = max(self._free_at, now) + size / (self._bandwidth * MEAN_SCAN_LINK_FRACTION)
        BandwidthTrial(self._host, self._links, path, pace, now, on_done)

    def _helpers(self, relay: Relay, listed: RelayList, pace: float) -> list[Relay] | None:
        """A guard, a control and a rendezvous point, of which none shares a subnet or family with another."""
        testing = self._directory_client.network.testing
        taken, helpers = set(ownership_groups(relay, testing)), []
        guards = [other for other in listed.relays if other.side is Side.DOWNLOAD]
        if relay.outbound_only:
            guards = Anchors(listed).of(relay.id)
        for candidates in guards, listed.relays, listed.relays:
            free = [other for other in candidates if taken.isdisjoint(ownership_groups(other, testing))]
            if not free:
                return None
            # We prefer fast relays, since through slow ones every relay would pass.
            free.sort(key=lambda other: -other.capacity)
            del free[max(MIN_HELPER_RELAYS, sum(other.capacity >= pace for other in free)) :]
            helpers += self._host.random.choices(free, [min(other.capacity, 2 * pace) for other in free])
            taken.update(ownership_groups(helpers[-1], testing))
        return helpers

    def _record_result(self, relay: Relay, ratio: float | None, now: float) -> None:
        """Records a trial's result. Without a ratio, the trial said nothing about this relay."""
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
        """Schedules a relay's next trial. The less of its weight it has kept, the sooner that comes."""
        periods = self._directory_client.periods
        return _Scan(now + max(periods.scan * kept, periods.remeasure) * self._host.random.uniform(0.5, 1.5))
