"""Finds the rate that a node may use on one direction of its access line.

The estimator aims at a nearly empty queue, and has three states:

- **Climb.** While there is no queue, the rate rises: slowly near the last measurement, then ever faster.
- **Drain.** A queue or excess loss sets the rate below what the line delivers, in proportion to the queue.
  If the queue shrinks by the traffic that this leaves out, that rate is the line's capacity. Otherwise the
  next climb hurries. A delay that does not move at all belongs to the paths.
- **Contest.** A queue that outlasts the traffic left out is somebody else's, and cutting cannot remove it.
  The rate then slides to a fixed part of the line, and back whenever the queue is empty.

No estimate grows without traffic to bear it out. Beyond the peak, and unless a ceiling is given, the rate
rises only while it is being used in full. The peak rises only to a few times what has just been delivered.

Rates are in bytes per second. A lag is the time until a change of rate shows in the readings.
journal/access-line.md has the measurements, and the designs that lost.
"""

import math
from collections import deque
from dataclasses import dataclass
from itertools import takewhile
from typing import NamedTuple

from lanternfish.link.cell import CELL_WIRE_BYTES

MIN_LINE_BYTES_PER_S = 20_000.0  # No line is taken to be slower than this.
MIN_CEILING_FRACTION = 1 / 32  # Nor can a relay's neighbours take it below this part of its ceiling.

# A delay counts as a queue above this target, plus so many times the usual change between two readings.
TARGET_DELAY_S, NOISE_FACTOR = 0.012, 2
# A relay's own probes must not delay its quiet circuits, so it turns back at this lower target.
GENTLE_TARGET_DELAY_S = 0.004
# A shorter delay is weak evidence at a relay, whose neighbours may lie. Unless it is firm, it counts only
# above this part of the rate that better evidence has shown, and it leaves at least this part of the rate.
MIN_QUEUE_DELAY_S, MIN_PROBING_FRACTION, MIN_GENTLE_FRACTION = 0.035, 0.93, 0.95
# A queue has begun once it has lasted this part of a lag. A shallow queue that we meet while the rate holds
# nothing back is probably another program's burst, and must last for so many lags.
SETTLE_LAGS, SHALLOW_QUEUE_S, BURST_LAGS = 0.22, 0.1, 2
MAX_UNSEEN_QUEUE_S = 0.1  # The silence before its first reading counts for this much: we may have stalled.
MIN_EMPTY_S = 0.3  # It has ended after this long, since BBR empties its queue for a moment every ten seconds.
SURGE_S = 0.3  # A queue that grows by this much in a second is as urgent as excess loss.
FLAT_DELAY_S, FLAT_WINDOW_S = 0.006, 1.5  # A delay that stays in this range during a drain is no queue.
FLOOR_WINDOW_S = 12.0  # Nor is one that mostly stays at its least value for this long in a contest.
MAX_PATH_GROWTH_S = 0.15  # A longer delay is a queue however flat it lies.

RANDOM_LOSS = 0.065  # This much loss is taken to be random, and more only if a cut fails to lower it.
MAX_RANDOM_LOSS = 0.35
OVERFLOW_LOSS = 0.25  # TCP backs off long before it causes this much loss, so the queue must be ours.
COARSE_LOSS = 0.8  # Above this, so few cells arrive that a reading can be wrong by half.
# The rate is cut once so many cells have been lost beyond the random loss. Bursts of random loss do that a
# few times a minute, so cells have this lower weight unless the line seems to be full.
EXCESS_LOSS_CELLS, UNEXPECTED_LOSS_WEIGHT = 16, 1 / 3
MAX_SAMPLED_CELLS_PER_S = 500  # Reports describe only a sample of the cells, so more add no evidence.
REPEATED_LOSS_S = 20.0  # A line drops cells before it queues them if it does so twice in this long.
LOSS_LAG_S = 0.4  # A reading's loss can be this much older than its delay.

RESUME_FRACTION, RESUME_FRACTION_AFTER_LOSS = 0.98, 0.93  # A climb starts at this part of the measured rate.
RESUME_FRACTION_AFTER_OVERFLOW = 0.9  # At a relay, since such a measurement is often a tenth too high.
DRAIN_LAGS = 2.0  # A drain aims to remove the queue in this many lags, and then deepens by so much a lag.
DEEPENING_PER_LAG = 0.1
MIN_DRAIN_FRACTION = 0.5
MAX_DRAIN_S = 10.0  # At the lowest rate nothing can be left out, so a drain also fails after about this long.
# A queue of our own stays within a quarter of its depth, plus so many lags, of what a drain explains.
SLACK_LAGS = 0.03
RATE_TOLERANCE = 0.04  # Two rates agree if they differ by less than this fraction.
# A climb gains this fraction a second, or half of it if the node yields. After CREEP_S, or half as long again
# at a relay, its slope doubles every STEEPENING_S, up to that of a search: twice the rate in two lags.
CREEP_PER_S, CREEP_S, STEEPENING_S = 0.015, 3.0, 0.8
# A rate that rests on reported loss can be too low by this factor. Until a relay has passed that, its slope
# doubles only so many times, or it would meet the real capacity too fast to turn back.
ROUGH_LEVEL_FACTOR, MAX_WARY_DOUBLINGS = 1.35, 2.5
HASTE = 3  # A climb that hurries begins with its slope doubled so many times.
FAR_FRACTION = 0.7  # It also hurries from below this part of the line's peak.
# The line has dipped if it delivers less than this part of what it has just carried. Each measurement lowers
# the peak as much, or by this power of their ratio, so that a line that stays slow is soon probed gently.
DIP_FRACTION, PEAK_PULL = 0.85, 1 / 3
RETURN_FRACTION = 0.8  # After a dip, the line is tried at this part of its peak.
MAX_RETURN_QUEUE_S = 1.0  # A downlink's feedback is too slow to risk a second queue of this length.

FAIR_SHARE, MIN_SHARE = 0.58, 0.125  # The part of a contested line that a node keeps, or keeps if it yields.
SHARE_FALL_PER_S, SHARE_RISE_PER_S = 0.15, 0.45
# A contest hides the line's capacity, so a competing node overflows the line this often to measure it.
PEAK_LIFETIME_S = 90.0
# If it has too little traffic for that, the peak doubles, but only until that traffic fills half of its part.
MAX_PEAK_OVER_DELIVERED = 2 / FAIR_SHARE
RECOVERY_S = 4.0  # The other flows then get this long to come back, even if the queue is empty.

MIN_LAG_S = 0.15
# Until its first cut, a user's uplink believes a shorter lag. Later climbs would overshoot again and again.
# A line below this rate would gain little, and its first queue would be four times as long.
MIN_SEARCH_LAG_S, QUICK_SEARCH_ABOVE_BYTES_PER_S = 0.075, 2_500_000.0
SMOOTHING_S = 0.3  # Rates are averaged over about this long. A longer gap between readings counts as this.


class Reading(NamedTuple):
    """What the witnesses of a line agree on."""

    at: float  # When the rate that this evidence reflects was in force.
    delivered: float  # The rate at which our cells left the line's queue, with the lost ones counted.
    queue_s: float
    loss: float
    is_firm: bool = False  # Whether a short delay has been put to the same test as a long one.


def _agree(rate: float, other: float) -> bool:
    return math.isclose(rate, other, rel_tol=RATE_TOLERANCE)


class _LossAlarm:
    """Adds up the cells lost beyond the line's random loss, and learns that loss from cuts that fail."""

    def __init__(self) -> None:
        self.random = RANDOM_LOSS
        self._failed_cuts = 0
        self._last_cut = 0.0, 0.0  # The rate and the loss that led to it.
        self.forget(-math.inf)

    def forget(self, now: float) -> None:
        """Ignores the losses so far, with those that are yet to be reported."""
        self._excess, self._cells, self._counts_from = 0.0, 0.0, now + LOSS_LAG_S

    def calls_for_cut(self, reading: Reading, cells: float, now: float) -> bool:
        if reading.at < self._counts_from:
            return False
        self._excess = max(0, self._excess + cells * (reading.loss - self.random))
        self._cells = self._cells + cells if self._excess else 0
        if reading.loss < self.random / 2:
            self.random = max(RANDOM_LOSS, self.random * math.exp(-cells / 1000))
        if self._excess <= EXCESS_LOSS_CELLS:
            return False
        loss = self.random + self._excess / self._cells
        self.forget(now)
        (rate_before, loss_before), self._last_cut = self._last_cut, (reading.delivered, loss)
        if_ours = 1 - rate_before * (1 - loss_before) / reading.delivered
        has_failed = if_ours < loss_before / 2 < loss - if_ours / 2 and loss < min(
            MAX_RANDOM_LOSS, 1.5 * loss_before
        )
        self._failed_cuts = self._failed_cuts + 1 if has_failed else 0
        if self._failed_cuts > 1:  # A policer's burst makes the first cut too shallow.
            self.random = loss + RANDOM_LOSS / 2
            return False
        return True


@dataclass(slots=True)
class _Drain:
    """One attempt to remove a queue, and what it shows about whose queue that is."""

    began: float
    counted_to: float
    unused_rate: float  # The rate before the cut if it held nothing back, or else zero.
    is_deep: bool  # Whether it rests on more than a brief, short delay.
    is_light: bool
    deepest_s: float = 0.0
    omitted_s: float = 0.0  # The traffic left out so far, as far as the readings can show it.
    overflowed: bool = False
    is_explained: bool = True  # Whether the queue has so far shrunk by the traffic left out, and by no more.

    def account(self, reading: Reading, queue_s: float, sent_fraction: float, lag_s: float) -> None:
        if reading.at > self.counted_to:
            self.omitted_s += (reading.at - self.counted_to) * max(0, 1 - sent_fraction)
            self.counted_to = reading.at
        self.deepest_s = max(self.deepest_s, queue_s)
        if reading.loss > OVERFLOW_LOSS:
            self.overflowed, self.unused_rate = True, 0.0
        unexplained_s = queue_s - max(0, self.deepest_s - self.omitted_s)
        self.is_explained &= abs(unexplained_s) <= SLACK_LAGS * lag_s + self.deepest_s / 4

    def has_failed(self, lag_s: float, now: float) -> bool:
        is_overdue = now > self.began + MAX_DRAIN_S + 4 * self.deepest_s
        return is_overdue or self.omitted_s > 1.5 * self.deepest_s + 0.15 * lag_s

    @property
    def is_ours(self) -> bool:
        return self.is_explained or self.overflowed or self.deepest_s <= MIN_QUEUE_DELAY_S


@dataclass(slots=True)
class _Contest:
    began: float
    share: float
    is_measuring: bool = False
    most_delivered: float = 0.0  # While it measures.


class LineEstimator:
    """Chooses the rate for one direction of an access line, from its witnesses' readings.

    A downlink's first rate is infinite, and so is its rate whenever the line is not the bottleneck.
    """

    def __init__(self, rate: float, *, yields: bool) -> None:
        self.rate = self._level = rate  # The level is what the line delivered in the latest drain.
        self.yields = yields
        self.ceiling = math.inf
        self.capacity: float | None = None  # The rate that the line last delivered to us alone.
        self.most_delivered = 0.0  # The highest rate that our traffic has kept up on this line.
        self._is_downlink = rate == math.inf
        self.peak = 0.0 if self._is_downlink else rate  # The whole line's rate, when it has not dipped.
        self._measured = 0.0  # The level of the last deep drain.
        self._wary_below = 0.0  # The line's capacity may lie anywhere below this rate.
        self.cuts = 0
        self.lag_s = 2 * MIN_LAG_S
        self._state: _Drain | _Contest | None = None
        self._climbed_s = math.inf  # The age of this climb, which is infinite in a search.
        self._carried = self._most_carried = 0.0  # The most that was delivered in this climb, and in any.
        self._drops_early = False  # Whether the line drops cells without a queue worth the name.
        self._dropped_early_at = -math.inf
        self._loss = _LossAlarm()
        self._last = Reading(-math.inf, 0.0, 0.0, 0.0)
        self._goodput = self._mean_goodput = 0.0
        self._floor_s = 0.0  # The part of the reported delay that belongs to the paths.
        self._queue_s = self._noise_s = 0.0
        self._delays: deque[tuple[float, float]] = deque()  # When each recent reading came, and its delay.
        self._rates = deque([(-math.inf, rate)])  # The rates since the one that the last reading reflects.
        self._queued_at = self._limited_at = self._peak_measured_at = self._heard_at = -math.inf
        self._empty_at = math.inf

    def update(self, reading: Reading | None, limited: bool, now: float) -> float:
        """Returns the rate to use now. `limited` says whether the rate has been holding traffic back."""
        if limited:
            self._limited_at = now
        if reading:
            seconds = min(now - self._heard_at, SMOOTHING_S)
            self._observe(reading, seconds, now)
            loses = self._loss.calls_for_cut(reading, seconds * self._witnessed_cells_per_s, now)
            overflows = loses or self._surges(now)
            if isinstance(self._state, _Contest):
                self._compete(self._state, overflows, seconds, now)
            elif (overflows and not self._is_relieved) or (not self._state and self._queue_stands(now)):
                self._cut(loses, limited or overflows, now)
            if isinstance(self._state, _Drain):
                self._drain(self._state, seconds, now)
            elif not self._state and self._empty_at == now:
                self._climb(limited, seconds)
        least = MIN_CEILING_FRACTION * self.ceiling if self._is_relay else 0
        self.rate = min(self.ceiling, max(MIN_LINE_BYTES_PER_S, least, self.rate))
        if reading:
            self._rates.append((now, self.rate))
        return self.rate

    def longest_wait_s(self, now: float) -> float:
        """Returns an upper bound on a recent cell's wait in the line, even if the queue is still growing."""
        delays = self._delays_since(now - FLAT_WINDOW_S) or [0.0]
        return 1.5 * max(delays) - 0.5 * min(delays) if max(delays) > 2 * TARGET_DELAY_S else 0.0

    def _delays_since(self, then: float) -> list[float]:
        """Returns the recent readings' delays, with the latest first."""
        return [delay_s for _, delay_s in takewhile(lambda each: each[0] > then, reversed(self._delays))]

    def _observe(self, reading: Reading, seconds: float, now: float) -> None:
        # With few witnesses, several readings in a row rest on one sample, and would hide the noise.
        if not self._state and (reading.at != self._last.at or self._is_relay):
            step_s = min(abs(reading.queue_s - self._last.queue_s), 2 * self._noise_s + 0.001)
            self._noise_s += (step_s - self._noise_s) / 32
        self._last, self._heard_at = reading, now
        self._floor_s = min(self._floor_s, reading.queue_s + FLAT_DELAY_S / 3)
        self._queue_s = max(0.0, reading.queue_s - self._floor_s)
        age_s = now - reading.at
        self.lag_s += (max(MIN_LAG_S, age_s - self._queue_s, min(age_s, self.lag_s) / 2) - self.lag_s) / 8
        self._delays.append((now, reading.queue_s))
        while self._delays[0][0] < now - FLOOR_WINDOW_S:
            self._delays.popleft()
        while len(self._rates) > 1 and self._rates[1][0] <= max(reading.at, now - FLOOR_WINDOW_S):
            self._rates.popleft()

        # A relay believes no coarser loss. After so deep a cut, the queue is gone before it can be measured.
        loss = min(reading.loss, COARSE_LOSS) if self._is_relay else reading.loss
        surviving = min(1, (1 - loss) / (1 - self._loss.random))
        self._goodput = max(MIN_LINE_BYTES_PER_S, reading.delivered * surviving)
        self._mean_goodput += (self._goodput - self._mean_goodput) * seconds / SMOOTHING_S
        self.most_delivered = max(self.most_delivered, self._mean_goodput)
        if reading.loss < MAX_RANDOM_LOSS or self._is_downlink:
            self.peak = max(self.peak, self._mean_goodput)
        self.peak = min(self.peak, self.ceiling)
        if self._queue_s <= self._target_s + NOISE_FACTOR * self._noise_s + CELL_WIRE_BYTES / self._goodput:
            self._empty_at = now
            return
        if self._empty_at > self._queued_at:
            self._empty_at = min(max(self._empty_at, now - MAX_UNSEEN_QUEUE_S), now)
        self._queued_at = now

    @property
    def _target_s(self) -> float:
        if self._is_relay and not self._state:
            is_probing = 0 < MIN_PROBING_FRACTION * self._measured < self.rate < self.ceiling
            is_gentle = (is_probing or self._last.is_firm) and self._limited_at == self._heard_at
            return GENTLE_TARGET_DELAY_S if is_gentle else MIN_QUEUE_DELAY_S
        if self._is_relay and isinstance(self._state, _Drain) and not self._state.is_deep:
            return GENTLE_TARGET_DELAY_S
        if self._drops_early and self._is_downlink:  # Loss would come too late for so slow a feedback.
            return GENTLE_TARGET_DELAY_S - self._noise_s
        return TARGET_DELAY_S

    @property
    def _witnessed_cells_per_s(self) -> float:
        """The weight of the reported loss. A relay's witnesses have already ruled out mere bursts."""
        cells = self._last.delivered / CELL_WIRE_BYTES
        if self._is_relay or self._queue_s > MIN_QUEUE_DELAY_S:
            return cells
        return min(cells, MAX_SAMPLED_CELLS_PER_S) * (1 if self._drops_early else UNEXPECTED_LOSS_WEIGHT)

    @property
    def _is_relay(self) -> bool:
        return self.yields and self.ceiling < math.inf

    @property
    def _is_lossy(self) -> bool:
        return self._last.loss > 2 * self._loss.random

    @property
    def _is_light(self) -> bool:
        """Whether the node chooses to send so little that no queue or loss is likely to be its own."""
        is_held = self._is_downlink or self._limited_at > self._heard_at - RECOVERY_S
        return not is_held and self._last.delivered < MIN_SHARE * self.peak

    @property
    def _is_relieved(self) -> bool:
        """Whether a drain has already answered the reported loss, or is visibly working."""
        if not isinstance(drain := self._state, _Drain):
            return False
        was_cut_since = self._level < FAR_FRACTION * self._rates[0][1] and self._goodput > self._level / 2
        return was_cut_since or self._queue_s < 0.9 * drain.deepest_s - FLAT_DELAY_S

    @property
    def _peak_is_a_guess(self) -> bool:
        return not self.capacity and not self._is_downlink

    def _surges(self, now: float) -> bool:
        if self._queue_s < SURGE_S:
            return False
        if self._state and self._last.at < self._state.began + 1:
            return MIN_LINE_BYTES_PER_S < self._last.delivered < self.rate / 2 and self._limited_at == now
        delays = self._delays_since(now - 1)
        return min(delays[:2]) > delays[-1] + SURGE_S

    def _queue_stands(self, now: float) -> bool:
        lags = SETTLE_LAGS if self._limited_at == now or self._queue_s > SHALLOW_QUEUE_S else BURST_LAGS
        return now - self._empty_at > lags * self.lag_s

    def _climb(self, limited: bool, seconds: float) -> None:
        self._climbed_s += seconds
        if self.rate < self._wary_below:
            self._climbed_s = min(self._climbed_s, CREEP_S + MAX_WARY_DOUBLINGS * STEEPENING_S)
        self._carried = max(self._carried, min(self._goodput, self._mean_goodput))
        self._most_carried = max(self._most_carried, self._carried)
        doublings = max(0, self._climbed_s - CREEP_S) / max(STEEPENING_S, self.lag_s)
        slope = CREEP_PER_S * 2 ** min(doublings - self.yields, 20)
        if self._is_downlink and doublings and self._rates[0][1] > 2 * self.peak:
            self.rate = math.inf
        elif limited or self._is_downlink or self.rate < self.peak or self.ceiling < math.inf:
            self.rate *= math.exp(seconds * min(slope, math.log(2) / (2 * self._climbing_lag_s)))

    @property
    def _climbing_lag_s(self) -> float:
        age_s = self._heard_at - self._last.at
        is_first_search = not (self.cuts or self.yields or self._is_downlink)
        is_quick = is_first_search and age_s < MIN_LAG_S and self.rate > QUICK_SEARCH_ABOVE_BYTES_PER_S
        return max(MIN_SEARCH_LAG_S, age_s) if is_quick else self.lag_s

    def _cut(self, loses: bool, fills_line: bool, now: float) -> None:
        self.cuts += 1
        if loses:
            is_early = max(self._delays_since(now - FLAT_WINDOW_S)) < MIN_QUEUE_DELAY_S
            is_sure = now < self._dropped_early_at + REPEATED_LOSS_S or self._last.loss > OVERFLOW_LOSS
            self._drops_early = is_early and (is_sure or self._drops_early)
            self._dropped_early_at = now if is_early else -math.inf
        if self._last.loss > OVERFLOW_LOSS:
            self._floor_s = 0.0  # A full buffer may have passed for longer paths.
        before, least = self._level if self._state else self.rate, 0.0
        is_light = self._is_light and self._last.loss < MAX_RANDOM_LOSS
        if self._is_relay and not loses and self._queue_s < MIN_QUEUE_DELAY_S:
            least = MIN_GENTLE_FRACTION * min(before, self._rates[0][1])
        elif is_light or not fills_line:  # Such traffic says little about the capacity.
            least = 2 * MIN_SHARE * self.peak
        self._level = min(before, max(self._goodput, least))
        self._state = self._state or _Drain(now, now, 0 if fills_line else self.rate, loses, is_light)

    def _drain(self, drain: _Drain, seconds: float, now: float) -> None:
        is_queued, is_long = self._queued_at == now, self._queue_s > MIN_QUEUE_DELAY_S
        drain.is_light &= self._limited_at < now
        drain.is_deep |= (
            is_long or (self._is_lossy and not self._is_relay) or self._queued_at > drain.began + 1
        )
        if is_long and not drain.is_light:
            self._follow_delivery(drain, seconds, now)
        sent_fraction = self._rates[0][1] / self._level
        drain.account(self._last, self._queue_s, sent_fraction, self.lag_s)

        overdue_lags = max(0, (now - drain.began) / self.lag_s - DRAIN_LAGS)
        depth = self._queue_s / (DRAIN_LAGS * self.lag_s) + DEEPENING_PER_LAG * overdue_lags
        fraction = RESUME_FRACTION_AFTER_LOSS if self._drops_early and drain.is_deep else RESUME_FRACTION
        if self._is_relay and drain.overflowed and not is_queued:
            fraction = RESUME_FRACTION_AFTER_OVERFLOW
        self.rate = self._level * max(MIN_DRAIN_FRACTION, fraction - depth * is_queued)

        # A short buffer that overflows a little lies flat too, until the cut is deep enough.
        was_cut = is_long or sent_fraction < DIP_FRACTION * fraction
        was_tested = was_cut and drain.omitted_s > 8 * FLAT_DELAY_S and not drain.overflowed
        if not is_queued:
            is_seen = self._last.at > drain.began or drain.deepest_s > SHALLOW_QUEUE_S
            if is_seen and now > self._queued_at + MIN_EMPTY_S:
                self._state = None
                if drain.is_deep or self._is_relay or math.inf not in (self._climbed_s, drain.unused_rate):
                    self._end_drain(drain, now)
                else:  # A search or unlimited traffic would overshoot the line, so this was only jitter.
                    self.rate = max(self.rate, drain.unused_rate)
        elif self._is_lossy:
            drain.omitted_s = 0.0  # An overflowing buffer stays full whoever fills it.
        elif was_tested and self._accept_flat_delay(now):
            self.rate = max(self.rate, drain.unused_rate)
        elif drain.has_failed(self.lag_s, now) and not (drain.overflowed and self._queue_falls(now)):
            self._state = _Contest(now, min(RETURN_FRACTION, self.rate / self.peak))

    def _queue_falls(self, now: float) -> bool:
        return self._last.queue_s < max(self._delays_since(now - 2 * MIN_LAG_S)) - TARGET_DELAY_S

    def _follow_delivery(self, drain: _Drain, seconds: float, now: float) -> None:
        """Moves the level into the range of rates that the latest reading allows."""
        earlier_s = next((delay_s for at, delay_s in reversed(self._delays) if at < now - MIN_LAG_S), 0.0)
        moves = abs(self._last.queue_s - earlier_s) > TARGET_DELAY_S
        is_before_cut = self._last.at < drain.began
        # A queue that stands still passes on whatever it is given, even if other witnesses move the delay.
        passes_on = _agree(self._last.delivered, self._rates[0][1])
        least, most = self._goodput, max(self._goodput, self._last.delivered)  # The loss may be old.
        if self._is_downlink:  # It counts what arrives.
            least = most = self._goodput if moves or is_before_cut or self._is_lossy else self._level
        elif not is_before_cut:
            if passes_on:
                return
            if not moves or (self._is_relay and drain.overflowed):  # Dropped cells may still be counted.
                least = 0
        elif self._queue_s < drain.deepest_s - MIN_QUEUE_DELAY_S:  # Nothing overflows now.
            least = most
        elif passes_on or not moves:  # The buffer is full, and some of its loss is not reported yet.
            self._level = least if self._last.loss > COARSE_LOSS else self._level
            if self._is_relay and self._is_lossy and self._has_been_full_for(LOSS_LAG_S, now):
                self._level = max(self._level, self._last.delivered * (1 - self._last.loss))
            least, most = 0, least
        self._level += (max(least, min(self._level, most)) - self._level) * seconds / SMOOTHING_S

    def _has_been_full_for(self, seconds: float, now: float) -> bool:
        return min(self._delays_since(now - seconds)) > self._last.queue_s - MIN_QUEUE_DELAY_S

    def _end_drain(self, drain: _Drain, now: float) -> None:
        """Believes the level and creeps up from it, unless the queue was another's or the line has dipped."""
        level, was_long = self._level, drain.deepest_s > SHALLOW_QUEUE_S or drain.overflowed
        is_peak = _agree(level, max(level, self.peak))
        repeats = is_peak or _agree(level, self._measured)
        is_ours = drain.is_ours or (repeats and self._climbed_s >= CREEP_S)
        # The first search overshoots, and a node that yields must not fill a slower line twice.
        may_return = not is_ours if self.yields else self._is_downlink or self._measured > 0
        has_dipped = may_return and level < DIP_FRACTION * self._carried
        is_believed = is_ours and not (has_dipped or drain.is_light)
        if is_believed:
            if is_peak and self.capacity:
                self._peak_measured_at = drain.began - RECOVERY_S
            if self._peak_is_a_guess and (was_long or self._is_relay):
                self.peak = max(level, min(self.peak, self._most_carried))
            decay = min(DIP_FRACTION, (level / self.peak) ** PEAK_PULL)
            self.capacity, self.peak = level, max(level, decay * self.peak)
        else:
            is_risky = self._is_downlink and drain.deepest_s > MAX_RETURN_QUEUE_S
            returned = RETURN_FRACTION * min(self.peak, self._most_carried) * (has_dipped and not is_risky)
            self.rate = max(self.rate, drain.unused_rate, returned)

        self._carried, self._climbed_s = 0.0, -CREEP_S / 2 if self._is_relay else 0.0
        if not is_believed or (self.rate < FAR_FRACTION * self.peak and not self._is_relay):
            self._climbed_s = CREEP_S + HASTE * max(STEEPENING_S, self.lag_s)
        is_rough = is_believed and drain.overflowed and self._is_relay
        self._wary_below = ROUGH_LEVEL_FACTOR * level if is_rough else 0.0
        if is_rough:
            self._climbed_s = CREEP_S + MAX_WARY_DOUBLINGS * STEEPENING_S
        if drain.is_deep:
            self._measured = level
        if drain.deepest_s > MIN_QUEUE_DELAY_S:
            self._loss.forget(now)

    def _accept_flat_delay(self, now: float) -> bool:
        """Ends a drain or a contest if the delay has not moved, because the paths have become longer."""
        delays = sorted(self._delays_since(now - FLAT_WINDOW_S))[1:-1]
        if len(delays) < 3 or delays[-1] > min(delays[0] + FLAT_DELAY_S, MAX_PATH_GROWTH_S) or self._is_lossy:
            return False
        self._state, self._floor_s = None, delays[len(delays) // 2]
        self._climbed_s = CREEP_S if self.capacity else math.inf
        self.rate = max(self.rate, RESUME_FRACTION_AFTER_LOSS * self.peak)
        return True

    def _compete(self, contest: _Contest, overflows: bool, seconds: float, now: float) -> None:
        least = MIN_SHARE if self.yields else FAIR_SHARE
        delays = sorted(self._delays_since(-math.inf))
        if delays[len(delays) // 2] < delays[0] + TARGET_DELAY_S + NOISE_FACTOR * self._noise_s:
            self._floor_s = min(delays[0], MAX_PATH_GROWTH_S)
        if contest.is_measuring:
            # TCP needs time, and more loss than it causes itself, before it gives up the whole line.
            self.rate *= 1.4 ** (seconds / max(1, self.lag_s))
            contest.most_delivered = max(contest.most_delivered, self._mean_goodput)
            overflows = self._surges(now) or self._last.loss > self._loss.random + OVERFLOW_LOSS / 2
            if not overflows and now < self._limited_at + RECOVERY_S:
                return
            if not overflows:  # The bottleneck is elsewhere, so this traffic fits into its part.
                borne_out = MAX_PEAK_OVER_DELIVERED * contest.most_delivered
                self.peak = max(self.peak, min(2 * self.peak, borne_out))
            elif self._peak_is_a_guess:
                self.peak = min(self.peak, self._mean_goodput / DIP_FRACTION)
            self._peak_measured_at = now
            self._state = contest = _Contest(now, least)
        elif overflows and self._last.at > contest.began + 1 and (self._is_lossy or not self._is_light):
            self.peak, self._peak_measured_at = self._mean_goodput, now - PEAK_LIFETIME_S + RECOVERY_S
            self._state = contest = _Contest(now, FAIR_SHARE)
        elif self._queued_at == now:
            # TCP's queue can lie flat for seconds, so a relay waits for the longer test above.
            may_be_paths = not self._is_relay and now < contest.began + FLAT_WINDOW_S
            if may_be_paths and self._accept_flat_delay(now):
                return
            contest.share = max(least, contest.share - SHARE_FALL_PER_S * seconds)
            if (
                now > max(self._peak_measured_at + PEAK_LIFETIME_S, contest.began + FLAT_WINDOW_S)
                and not self.yields
            ):
                contest.is_measuring, self._limited_at = True, now
        elif now > max(self._peak_measured_at + RECOVERY_S, self._queued_at + MIN_EMPTY_S / 2):
            contest.share += SHARE_RISE_PER_S * seconds
        self.rate = min(contest.share, RESUME_FRACTION) * self.peak
        if contest.share >= RESUME_FRACTION:
            is_measured = now < self._peak_measured_at + PEAK_LIFETIME_S - RECOVERY_S
            self._state, self._climbed_s = None, 0.0 if is_measured else math.inf
