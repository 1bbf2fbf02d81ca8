"""Estimates the capacity of the node's uplink, and sets the rate at which the shaper sends.

A queue in the node's own modem delays the cells of every link equally, while congestion near a neighbour
delays only that neighbour's link. Every neighbour therefore reports the delay that it sees, and the estimator
acts when most reports agree. While the modem has a queue, cells leave the modem at exactly its capacity, so
the reports reveal that capacity. The estimator then drains the queue, sets the rate just below the capacity,
and raises the rate ever faster until a queue forms again. The modem is thus nearly always busy, but its queue
is often empty, which keeps the delay meters' base delays accurate.

Anybody can become a relay's neighbour, and the nearest neighbours report first. A relay therefore never acts
on one neighbour's word, and acts on a minority's only after the others have had time to disagree. One
party can have any number of addresses, and could invent, hide or exaggerate a queue with them. While enough
listed relays report, a relay therefore ignores all other neighbours.

Rates are in bytes per second, and durations in seconds. journal/uplink-estimator.md has the measurements
behind the constants.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable, Container
from statistics import median, median_high
from typing import NamedTuple

from lanternfish.host import TokenBucket, evict_oldest_entries
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.creep import Creep, creep_fraction

USABLE_FRACTION_OF_RATE_LIMIT = (
    0.98  # The rate never exceeds this fraction of the configured bandwidth ceiling.
)
# A relay sends at most this fraction of its downlink's capacity. The downlink is taken to be at least as fast
# as the uplink, so a false measurement cannot cost more than the remaining fraction.
USABLE_FRACTION_OF_DOWNLINK = 0.6
# The initial rate when no ceiling is configured and no rate was saved by an earlier run.
INITIAL_UPLINK_BYTES_PER_S = 500_000.0
MIN_UPLINK_BYTES_PER_S = 32_000.0

# Delay on every link can also be caused by a route change or an overloaded processor. The capacity estimate
# is therefore never lower than the best known rate divided by MAX_RATE_REDUCTION_FACTOR. The stricter
# APP_LIMITED_RATE_REDUCTION_FACTOR applies while the node sends less than the shaper allows, because light
# traffic does not measure capacity.
MAX_RATE_REDUCTION_FACTOR = 32
APP_LIMITED_RATE_REDUCTION_FACTOR = 4

# When the event loop runs late, the shaper may catch up with a burst of SHAPER_BURST_CELLS cells, clamped to
# between MIN_BURST_S and MAX_BURST_S seconds of traffic. Such a burst may queue in the modem at every hop of
# a circuit.
SHAPER_BURST_CELLS = 20
MIN_BURST_S, MAX_BURST_S = 0.005, 0.012

MIN_QUEUE_DELAY_S = 0.035  # A queueing delay below this many seconds may be only jitter.
# A queueing delay of this many seconds stops the rate from doubling during the search for the capacity.
DEEP_QUEUE_DELAY_S = 0.08
HEAVY_LOSS_DELIVERY_FRACTION = 0.5  # Loss counts as heavy if at most this fraction of the cells arrives.
# A queue must last this many seconds before the rate is cut, because a shorter delay may come from a stalled
# process.
CONFIRM_QUEUE_AFTER_S = 0.1
# If no more than this many neighbours report a queue, the queue may be on their own access links.
MAX_NEIGHBOURS_FOR_WEAK_EVIDENCE = 2
# One neighbour that sees no queue outvotes this many that report one.
REPORTS_OUTVOTED_BY_A_DENIAL = 3
NEIGHBOURS_PINGED_FOR_DELAY = 3  # Weak evidence is put to this many other neighbours at a time.
# A relay does not choose its neighbours, so its evidence is weak for as long as those that it asks could
# outvote it.
MAX_NEIGHBOURS_FOR_WEAK_EVIDENCE_AT_RELAY = REPORTS_OUTVOTED_BY_A_DENIAL * NEIGHBOURS_PINGED_FOR_DELAY
# It is also weak, however many neighbours give it, unless this many of them are listed relays. So many relays
# can outvote one that lies, so they decide alone.
MIN_RELAYS_FOR_STRONG_EVIDENCE = REPORTS_OUTVOTED_BY_A_DENIAL + 2
# They do so only if they have all reported within this many seconds. Rarer reports show a queue too late.
FREQUENT_REPORTS_S = 0.4
# If this many listed relays report a queue and none denies it, other neighbours cannot deny it either.
# So many also decide when a probe turns back, and how deep a cut is.
MIN_RELAYS_TO_OVERRULE_DENIALS = 3
# The other neighbours can make that cut shallower, if one relay reports this fraction of the capacity that
# they do, and no drain has ended within this many seconds.
MIN_AGREEING_CAPACITY_FRACTION, REPEATED_CUT_WITHIN_S = 0.97, 2.0
# A neighbour is expected to report again if it has reported within this many seconds.
REPORTER_LIFETIME_S = 2.0
MAX_REPORTERS = 512  # Beyond this many, the neighbour that has been silent for longest is forgotten.
# When only a few neighbours report a queue, the other neighbours get this many seconds to contradict them.
CONFIRM_WEAK_QUEUE_EVIDENCE_AFTER_S = 1.0
# Only delay samples from the last this many seconds of sending count as evidence of a queue.
DELAY_SAMPLE_WINDOW_S = 0.8

# The node requests at most this many delay samples per second. It accepts twice as many, of which no
# neighbour may supply more than an equal share, however many links it has.
DELAY_SAMPLES_PER_S = 200
DELAY_SAMPLE_BURST = 32
MAX_STORED_DELAY_SAMPLES = 512  # When more delay samples than this are stored, the oldest is discarded.
RATE_UPDATE_INTERVAL_S = 0.05  # The rate is updated at most once in this many seconds.
# The fraction of time in which cells wait for the shaper is averaged over about this many seconds.
BACKLOG_AVERAGING_WINDOW_S = 0.3
# The initial estimate of the seconds between sending a cell and receiving its delay report.
INITIAL_FEEDBACK_LAG_S = 0.25
# During the search for the capacity, the rate takes at least this many seconds to double.
MIN_RATE_DOUBLING_TIME_S = 0.15
# Without a ceiling, each cut multiplies the best known rate by this factor, but not below the new capacity
# estimate.
BEST_RATE_DECAY = 0.95

# After a cut and its drain, sending resumes at this fraction of the estimated capacity.
RATE_FRACTION_AFTER_CUT = 0.975
# After t seconds of growth, the rate has risen by LINEAR_GROWTH * t + QUARTIC_GROWTH * t**4 times the
# estimated capacity.
LINEAR_GROWTH, QUARTIC_GROWTH = 0.005, 0.0003
# The rate stops growing after this many seconds without a delay report, because the uplink may be down.
DELAY_REPORT_TIMEOUT_S = 1.5
# If the rate reaches this multiple of the estimated capacity without causing a queue, the estimate is
# discarded and the search starts again.
RESTART_SEARCH_CAPACITY_FACTOR = 3
# After GROWTH_PLATEAU_START_S seconds of growth, the rate is 4% above the estimated capacity. The rate is
# held there for GROWTH_PLATEAU_LENGTH_S seconds, because a queue takes most of a second to be reported and
# confirmed.
GROWTH_PLATEAU_START_S, GROWTH_PLATEAU_LENGTH_S = 3.6, 1.6
# Growth runs twice as fast after this many seconds without a cut. A normal cycle is shorter, so the uplink
# has probably become faster.
FAST_GROWTH_AFTER_S = 5.5
MAX_QUEUE_DRAIN_S = (
    1.0  # The longest time, in seconds, for which the rate is halved to drain the modem's queue.
)
MIN_MEASURABLE_DRAIN_S = 0.3  # A drain of this many seconds is long enough to measure the modem's capacity.


class DelaySample(NamedTuple):
    """One neighbour's report of how long a timestamped cell was queued on its way to that neighbour."""

    sent_at: float
    sent_cells: int  # The total of cells sent on all links, up to and including this cell.
    queued_s: float
    neighbour: str
    arriving: float = 1.0  # The fraction of this node's cells that reach the neighbour, rounded up.
    is_relay: bool = False  # Whether the neighbour is a listed relay.


class UplinkEstimator:
    """Chooses the uplink's sending rate from the queueing delay and loss that neighbours report."""

    def __init__(
        self,
        ceiling: float | None,
        ask_others: Callable[[Container[str], float], bool],
        *,
        at_relay: bool = False,
    ) -> None:
        """Creates an estimator whose rate stays below `ceiling`, if a ceiling is given.

        The `ask_others` callback pings neighbours other than those named, and returns whether there were any.
        """
        self.ceiling = ceiling
        self.cuts = 0
        self._ask_others = ask_others
        self._at_relay = at_relay
        # When each neighbour's latest sample was accepted, oldest first. A relay keeps the listed relays in
        # the second table, so that users cannot crowd them out.
        self._reporters: tuple[dict[str, float], dict[str, float]] = {}, {}
        # Samples for cells that were sent after the last drain ended.
        self._samples: deque[DelaySample] = deque(maxlen=MAX_STORED_DELAY_SAMPLES)
        # Samples for cells that were sent during the last drain.
        self._drain_samples: deque[DelaySample] = deque(maxlen=MAX_STORED_DELAY_SAMPLES)
        self._intake = TokenBucket(DELAY_SAMPLE_BURST), TokenBucket(DELAY_SAMPLE_BURST)  # One for each table.
        self._stamp_at = self._step_at = self._reported_at = -math.inf
        self._cut_at = self._drained_at = self._queue_seen_at = -math.inf
        # While other neighbours are given time to deny a queue: when that time began, and when the queue was
        # first said to have begun.
        self._doubt: tuple[float, float] | None = None
        self._queued_s = 0.0  # The queueing delay in the latest report.
        # The seconds for which cells have waited for the shaper since the last update of the rate.
        self._held_back_s = 0.0
        self._pressure = 0.0  # The fraction of recent time in which cells waited for the shaper.
        # The smoothed time from sending a cell to receiving its delay report.
        self._report_delay = INITIAL_FEEDBACK_LAG_S
        self._capacity: float | None = None  # The estimated capacity, or None during the search for it.
        # The best known rate. The rate may grow back to this value even while the node sends little.
        self._best = ceiling or INITIAL_UPLINK_BYTES_PER_S
        self._growth_s = 0.0  # The seconds of growth since the last cut.
        self._first_rate = self._best
        self._downlink = math.inf
        self._creep = Creep(0.0)
        self._set(self._best)

    def set_ceiling(self, ceiling: float | None) -> None:
        self.ceiling = ceiling
        self._best = ceiling or self._best
        self._set(self.rate)

    def set_downlink_capacity(self, capacity: float) -> None:
        if capacity != self._downlink:
            self._downlink = capacity
            self._set(self.rate)

    @property
    def rate_without_downlink_limit(self) -> float:
        return min(self._capacity or self._best, USABLE_FRACTION_OF_RATE_LIMIT * self._best)

    @property
    def proven_rate(self) -> float | None:
        """A rate that the uplink is known to carry, or None if there is no evidence yet.

        This is the measured capacity or, during the search, the rate before the latest doubling.
        """
        return self._capacity or (self.rate / 2 if self.rate > 2 * self._first_rate else None)

    def resume_from_saved_rate(self, rate: float) -> None:
        """Starts the search for the capacity from a rate that an earlier run saved.

        The best known rate is not raised, so the first cut can be deep if the machine has moved to a slower
        uplink.
        """
        self._first_rate = rate
        self._set(rate)

    def claim_delay_sample(self, now: float) -> bool:
        if now < self._stamp_at:
            return False
        self._stamp_at = now + 1 / DELAY_SAMPLES_PER_S
        return True

    def on_shaper_delay(self, seconds: float, now: float) -> None:
        """Records that a cell must wait `seconds` for the shaper, which shows demand for a higher rate."""
        self._held_back_s += seconds
        self._step(now)

    def on_tick(self, now: float) -> None:
        """Ends a drain that is over, even if no cell waits and no report arrives."""
        if self._capacity and not self._growth_s and now >= self._drained_at:
            self._set(self._capacity * RATE_FRACTION_AFTER_CUT)

    def on_delay_sample(self, sample: DelaySample, now: float) -> None:
        if not self._accepts_report(sample.neighbour, sample.is_relay, now):
            return
        self._reported_at, self._queued_s = now, sample.queued_s
        self._report_delay += (min(now - sample.sent_at, 1.0) - self._report_delay) / 16
        if sample.sent_at >= self._drained_at:
            self._samples.append(sample)
            if sample.queued_s > MIN_QUEUE_DELAY_S:
                self._queue_seen_at = now
        elif sample.sent_at >= self._cut_at:
            self._drain_samples.append(sample)
        self._step(now)

    def _accepts_report(self, neighbour: str, is_relay: bool, now: float) -> bool:
        for reporters in self._reporters:
            while reporters and reporters[oldest := next(iter(reporters))] < now - REPORTER_LIFETIME_S:
                del reporters[oldest]
        is_listed = is_relay and self._at_relay
        if not is_listed and self._relays_report(MIN_RELAYS_FOR_STRONG_EVIDENCE, now):
            return False
        reporters, per_second = self._reporters[is_listed], 2 * DELAY_SAMPLES_PER_S
        too_soon = now - reporters.get(neighbour, -math.inf) < (len(reporters) + 1) / per_second
        if too_soon or not self._intake[is_listed].try_take(per_second, now):
            return False
        reporters.pop(neighbour, None)
        reporters[neighbour] = now
        evict_oldest_entries(reporters, MAX_REPORTERS)
        return True

    def _relays_report(self, count: int, now: float) -> bool:
        """Whether at least `count` listed relays have reported just now."""
        latest = itertools.islice(reversed(self._reporters[True].values()), count)
        return sum(at > now - FREQUENT_REPORTS_S for at in latest) == count

    def _set(self, rate: float) -> None:
        self.rate = min(
            max(rate, MIN_UPLINK_BYTES_PER_S / 2),
            USABLE_FRACTION_OF_RATE_LIMIT * (self.ceiling or math.inf),
            USABLE_FRACTION_OF_DOWNLINK * max(self._downlink, self._best),
        )
        self.spacing = CELL_WIRE_BYTES / self.rate  # The interval between cells, in seconds.
        self.burst_s = min(max(SHAPER_BURST_CELLS * self.spacing, MIN_BURST_S), MAX_BURST_S)

    def _step(self, now: float) -> None:
        elapsed = now - self._step_at
        if elapsed < RATE_UPDATE_INTERVAL_S or now < self._drained_at:
            return
        suspect = self._queue_seen_at > self._step_at or self._doubt is not None
        self._step_at = now
        needed_s, self._held_back_s = self._held_back_s, 0.0
        self._pressure += (min(1, needed_s / elapsed) - self._pressure) * min(
            1, elapsed / BACKLOG_AVERAGING_WINDOW_S
        )
        if suspect and (evidence := self._own_queue(now)):
            self._cut(evidence, now)
        else:
            self._climb(
                min(elapsed if self.rate < self._best else needed_s, elapsed, 4 * RATE_UPDATE_INTERVAL_S), now
            )

    def _climb(self, seconds: float, now: float) -> None:
        if self._capacity is None:
            # The rate doubles only while delay reports keep arriving and the latest report shows no deep
            # queue.
            if (
                now - self._reported_at < 2 * self._report_delay + RATE_UPDATE_INTERVAL_S
                and self._queued_s < DEEP_QUEUE_DELAY_S
            ):
                self._set(self.rate * 2 ** (seconds / max(MIN_RATE_DOUBLING_TIME_S, 2 * self._report_delay)))
            return
        if now - self._reported_at > DELAY_REPORT_TIMEOUT_S:
            return
        if self._at_relay:
            self._growth_s += seconds
            relays_only = self._relays_report(MIN_RELAYS_TO_OVERRULE_DENIALS, now)
            samples = (sample for sample in self._samples if sample.is_relay or not relays_only)
            delays = ((sample.sent_at, sample.neighbour, sample.queued_s) for sample in samples)
            if self._pressure >= 0.5 and self._creep.turns_back(delays, self._growth_s):
                self._capacity = self._creep.capacity_at_turn(self._capacity, self._growth_s)
                self._growth_s = 0.0
            fraction = creep_fraction(self._growth_s)
        else:
            self._growth_s += seconds * (2 if self._growth_s > FAST_GROWTH_AFTER_S else 1)
            climbed_s = min(
                self._growth_s, max(GROWTH_PLATEAU_START_S, self._growth_s - GROWTH_PLATEAU_LENGTH_S)
            )
            fraction = RATE_FRACTION_AFTER_CUT + LINEAR_GROWTH * climbed_s + QUARTIC_GROWTH * climbed_s**4
        self._set(self._capacity * fraction)
        if fraction > RESTART_SEARCH_CAPACITY_FACTOR:
            self._capacity = None

    def _own_queue(self, now: float) -> list[DelaySample]:
        """Returns the samples that show a queue in this node's modem, oldest first, or an empty list."""
        since = max(sample.sent_at for sample in self._samples) - DELAY_SAMPLE_WINDOW_S
        recent = sorted(sample for sample in self._samples if sample.sent_at > since)
        # For each neighbour that reports a queue, the time at which that queue began.
        onsets: dict[str, float] = {}
        calm: dict[str, float] = {}  # For each other neighbour, the latest time at which it saw no queue.
        for sent_at, _, queued_s, neighbour, arriving, _ in recent:
            if queued_s > MIN_QUEUE_DELAY_S:
                onsets.setdefault(neighbour, sent_at)
                calm.pop(neighbour, None)
            # A low delay proves nothing under heavy loss, because the base delay may have been measured with
            # the modem's buffer full.
            elif arriving > HEAVY_LOSS_DELIVERY_FRACTION:
                onsets.pop(neighbour, None)
                calm[neighbour] = sent_at
        if not onsets:
            self._doubt = None
            return []
        onset = median(onsets.values())
        relays = {sample.neighbour for sample in recent if sample.is_relay}
        if not self._is_agreed(onsets, calm, relays, onset, now):
            return []
        # The rate is cut only for a queue that persists, unless loss is heavy. An overflowing modem drops so
        # many timestamped cells that the reports could not show persistence.
        if (
            recent[-1].sent_at - onset < CONFIRM_QUEUE_AFTER_S
            and _arriving(recent) > HEAVY_LOSS_DELIVERY_FRACTION
        ):
            return []
        evidence = [
            each for each in recent if each.neighbour in onsets and each.queued_s > MIN_QUEUE_DELAY_S / 2
        ]
        from_relays = [each for each in evidence if each.is_relay]
        overrule = MIN_RELAYS_TO_OVERRULE_DENIALS
        if (
            len({each.neighbour for each in from_relays}) >= overrule
            and self._relays_report(overrule, now)
            and not self._overrules_relays(_credible(evidence), from_relays, now)
        ):
            evidence = from_relays
        return _credible(evidence)

    def _overrules_relays(self, evidence: list[DelaySample], relayed: list[DelaySample], now: float) -> bool:
        """Whether all the neighbours together call for a shallower cut than the relays, and one relay agrees.

        Two relays of three could otherwise deepen a cut. The others may be lying instead, so they have no say
        if the queue comes back.
        """
        if now < self._drained_at + REPEATED_CUT_WITHIN_S:
            return False
        by_relay: dict[str, list[DelaySample]] = {}
        for sample in relayed:
            by_relay.setdefault(sample.neighbour, []).append(sample)
        highest = max(map(self._capacity_shown_by, by_relay.values()))
        agreed = highest / MIN_AGREEING_CAPACITY_FRACTION
        return self._capacity_shown_by(_credible(relayed)) < self._capacity_shown_by(evidence) <= agreed

    def _capacity_shown_by(self, samples: list[DelaySample]) -> float:
        return min(self.rate, _delivery_rate(samples), self.rate * _arriving(samples))

    def _is_agreed(
        self, onsets: dict[str, float], calm: dict[str, float], relays: set[str], onset: float, now: float
    ) -> bool:
        """Whether the neighbours agree on a queue that began at `onset`, or have had time to deny it."""
        doubt, self._doubt = self._doubt, None
        if doubt is None or now - doubt[0] > 2 * CONFIRM_WEAK_QUEUE_EVIDENCE_AFTER_S:
            doubt = now, onset
        # Denials count from the onset that was first claimed. Otherwise a near neighbour could keep claiming
        # a queue that is too new for anybody else to have seen.
        doubted_at, first_onset = doubt
        deniers = {neighbour for neighbour, at in calm.items() if at >= min(onset, first_onset)}
        accusing_relays = len(relays & onsets.keys())
        if len(onsets) <= REPORTS_OUTVOTED_BY_A_DENIAL * len(deniers):
            if not self._at_relay or not accusing_relays or relays & deniers:
                return False
            # The denials may all be one party's, so more relays are asked.
            if accusing_relays < MIN_RELAYS_TO_OVERRULE_DENIALS:
                self._ask_others(onsets, now)
                return False
        if self._at_relay and accusing_relays < len(relays & deniers):
            return False
        few = (
            MAX_NEIGHBOURS_FOR_WEAK_EVIDENCE_AT_RELAY if self._at_relay else MAX_NEIGHBOURS_FOR_WEAK_EVIDENCE
        )
        is_weak = len(onsets) <= few or (self._at_relay and accusing_relays < MIN_RELAYS_FOR_STRONG_EVIDENCE)
        is_weak = is_weak and self._ask_others(onsets, now)
        is_minority = 2 * len(onsets) <= sum(map(len, self._reporters))
        if is_weak or is_minority:
            self._doubt = doubt
            if now - doubted_at < CONFIRM_WEAK_QUEUE_EVIDENCE_AFTER_S:
                return False
        return len(onsets) > 1 or not self._at_relay

    def _cut(self, evidence: list[DelaySample], now: float) -> None:
        capacity = min(self.rate, _delivery_rate(evidence))
        queued_s = median(sample.queued_s for sample in evidence[-3:])
        # If the queue survived the previous drain, the rate at which cells left the modem during that drain
        # is a better estimate of the capacity.
        outlived = self._capacity and evidence[0].sent_at < self._drained_at + DELAY_SAMPLE_WINDOW_S / 2
        neighbours = {sample.neighbour for sample in evidence}
        draining = sorted(sample for sample in self._drain_samples if sample.neighbour in neighbours)
        queued = [sample for sample in draining if sample.queued_s > MIN_QUEUE_DELAY_S]
        if outlived and queued and queued[-1].sent_at - queued[0].sent_at > MIN_MEASURABLE_DRAIN_S / 2:
            capacity = min(capacity, _delivery_rate(queued))
        # A modem with a full buffer drops the excess, so its delay stops rising and it appears to carry
        # everything that is sent. The capacity is therefore also capped by the fraction of cells that arrive,
        # unless the queue shrank during the last drain. The losses then date from before that drain.
        if not (outlived and queued and queued[0].queued_s - queued[-1].queued_s > DEEP_QUEUE_DELAY_S):
            capacity = min(capacity, self.rate * _arriving(evidence))
        if self._pressure < 0.5:
            # A saved rate may have been measured on a different uplink, so it does not limit the depth of the
            # first cut.
            trusted = self._best if not self.cuts and self._first_rate > self._best else self.rate
            capacity = max(
                capacity,
                trusted / 2,
                min(self._capacity or math.inf, self._best / APP_LIMITED_RATE_REDUCTION_FACTOR),
            )
        capacity = max(capacity, self._best / MAX_RATE_REDUCTION_FACTOR, MIN_UPLINK_BYTES_PER_S)

        # The queue has kept growing since the sampled cells were sent. When the node sends at half the
        # capacity, a queue drains in twice its queueing delay.
        growth = min(2 * queued_s, (now - evidence[-1].sent_at) * (self.rate / capacity - 1))
        drain_s = max(
            2 * (queued_s + growth - MIN_QUEUE_DELAY_S / 2), MIN_MEASURABLE_DRAIN_S if outlived else 0
        )
        self._cut_at, self._drained_at = now, now + min(drain_s, MAX_QUEUE_DRAIN_S)
        self._step_at = self._queue_seen_at = self._drained_at - RATE_UPDATE_INTERVAL_S
        self._capacity = capacity
        self._best = self.ceiling or max(BEST_RATE_DECAY * self._best, capacity)
        self._growth_s = 0.0
        self._doubt = None
        self._creep = Creep(capacity)
        self._samples.clear()
        self._drain_samples.clear()
        self.cuts += 1
        self._set(capacity / 2)


def _credible(samples: list[DelaySample]) -> list[DelaySample]:
    """Discards the samples of neighbours that report a far deeper queue than the other neighbours.

    Such a neighbour either has a queue on its own access link or is lying.
    """
    deepest = {each.neighbour: each.queued_s for each in sorted(samples, key=lambda each: each.queued_s)}
    limit = 2 * median_high(deepest.values()) + DEEP_QUEUE_DELAY_S
    return [each for each in samples if deepest[each.neighbour] <= limit]


def _arriving(samples: list[DelaySample]) -> float:
    """Returns the median, over neighbours, of the fraction of cells that arrive.

    Each neighbour counts once, because one neighbour's loss may be local to that neighbour, or a lie.
    """
    return median_high({sample.neighbour: sample.arriving for sample in samples}.values())


def _delivery_rate(samples: list[DelaySample]) -> float:
    """Returns the rate at which cells left the modem's queue, in bytes per second.

    The result is a median over pairs of samples, because some neighbours' reports may be wrong.
    """
    half = len(samples) // 2
    rates = []
    for early, late in zip(samples, samples[half:], strict=False):
        took = late.sent_at + late.queued_s - early.sent_at - early.queued_s
        rates.append((late.sent_cells - early.sent_cells) * CELL_WIRE_BYTES / took if took > 0 else math.inf)
    return median(rates)
