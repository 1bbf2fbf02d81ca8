"""Finds the rate that a node may use on one direction of its access line.

The estimator aims at a nearly empty queue, and has three states:

- **Climbing.** While there is no queue, the rate rises: slowly near the last measurement, then ever faster.
- **Draining.** A queue or excess loss sets the rate below what the line delivers, in proportion to the queue.
  The traffic that this leaves out is added up. A queue of our own shrinks by as much. A delay that does not
  move at all belongs to the paths, and a queue that goes much faster shows that the line has room again.
- **Contest.** A queue that outlasts the traffic left out is somebody else's, and cutting cannot remove it.
  The rate then slides to a fixed part of the line, and back whenever the queue is empty.

Rates are in bytes per second. A lag is the time until a change of rate shows in the readings.
journal/access-line.md has the measurements, and the design that lost.
"""

import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from lanternfish.link.cell import CELL_WIRE_BYTES

MIN_LINE_BYTES_PER_S = 20_000.0  # No line is taken to be slower than this.
MIN_CEILING_FRACTION = 1 / 32  # Nor can a relay's neighbours take it below this part of its ceiling.

# A delay counts as a queue above this target, plus so many times the usual change between two readings.
TARGET_DELAY_S, NOISE_FACTOR = 0.012, 2
# A relay's own probes must not delay its quiet circuits, so it turns back at this lower target.
GENTLE_TARGET_DELAY_S = 0.004
# A shorter delay is weak evidence at a relay, whose neighbours may lie. It counts only while the relay
# probes, and never takes the rate below this part of what a deeper queue has shown.
MIN_QUEUE_DELAY_S, MIN_GENTLE_FRACTION = 0.035, 0.95
# A queue has begun or ended once that has lasted this part of a lag. A shallow queue that we meet while the
# rate holds nothing back is probably another program's burst, and must last for so many lags.
SETTLE_LAGS, SHALLOW_QUEUE_S, BURST_LAGS = 0.22, 0.1, 2
MIN_EMPTY_S = 0.3  # BBR empties its queue for a moment every ten seconds.
SURGE_S = 0.3  # A queue that grows by this much in a second is as urgent as excess loss.
FLAT_DELAY_S, FLAT_WINDOW_S = 0.006, 1.5  # A delay that stays in this range during a drain is no queue.
FLOOR_WINDOW_S = 12.0  # In a contest, the least delay of this long belongs to the paths.

RANDOM_LOSS = 0.065  # This much loss is taken to be random, and more only if a cut fails to lower it.
MAX_RANDOM_LOSS = 0.35
OVERFLOW_LOSS = 0.25  # TCP backs off long before it causes this much loss, so the queue must be ours.
COARSE_LOSS = 0.8  # Above this, so few cells arrive that a reading can be wrong by half.
EXCESS_LOSS_CELLS = 16  # The rate is cut once so many cells have been lost beyond the random loss.
LOSS_LAG_S = 0.4  # A reading's loss can be this much older than its delay.

RESUME_FRACTION, RESUME_FRACTION_AFTER_LOSS = 0.98, 0.93  # A climb starts at this part of the measured rate.
DRAIN_LAGS = 2.0  # A drain aims to remove the queue in this many lags, and then deepens by so much a lag.
DEEPENING_PER_LAG = 0.1
MIN_DRAIN_FRACTION = 0.5
# A climb gains this fraction a second, or half of it if the node yields. After CREEP_S, or half as long again
# at a relay, its slope doubles every STEEPENING_S, up to that of a search: twice the rate in two lags.
CREEP_PER_S, CREEP_S, STEEPENING_S = 0.015, 3.0, 0.8
# The line has dipped if it delivers less than this part of its peak. Each such measurement lowers the peak.
DIP_FRACTION, PEAK_DECAY = 0.7, 0.85
RETURN_FRACTION = 0.8  # A line that has room again is tried at up to this part of its peak.

FAIR_SHARE, MIN_SHARE = 0.58, 0.125  # The part of a contested line that a node keeps, or keeps if it yields.
SHARE_FALL_PER_S, SHARE_RISE_PER_S = 0.15, 0.45
# A contest hides the line's capacity, so a competing node overflows the line this often to measure it.
PEAK_LIFETIME_S = 90.0
RECOVERY_S = 4.0  # The other flows then get this long to come back, even if the queue is empty.

# A queue of our own stays within a quarter of its depth, plus this much, of what a drain explains.
SLACK_S, SLACK_LAGS = 0.005, 0.02
STEADY_FRACTION = 0.06  # It is also ours if the delivered rate varies by less than this while it stands.
HASTE = 3  # After a dip or another's queue, a climb begins with its slope doubled so many times.
MIN_LAG_S = 0.15
SMOOTHING_S = 0.3  # Rates are averaged over about this long. A longer gap between readings counts as this.


class Reading(NamedTuple):
    """What the witnesses of a line agree on."""

    at: float  # When the rate that this evidence reflects was in force.
    delivered: float  # The rate at which our cells left the line's queue, with the lost ones counted.
    queue_s: float
    loss: float


class _LossAlarm:
    """Adds up the cells lost beyond the line's random loss, and learns that loss from cuts that fail."""

    def __init__(self) -> None:
        self.random = RANDOM_LOSS
        self._excess = self._cells = 0.0
        self._counts_from = -math.inf
        self._failed_cuts = 0
        self._last_cut = 0.0, 0.0  # The rate and the loss that led to it.

    def calls_for_cut(self, reading: Reading, seconds: float, now: float) -> bool:
        if reading.at < self._counts_from:
            return False
        cells = seconds * reading.delivered / CELL_WIRE_BYTES
        self._excess = max(0, self._excess + cells * (reading.loss - self.random))
        self._cells = self._cells + cells if self._excess else 0
        if reading.loss < self.random / 2:
            self.random = max(RANDOM_LOSS, self.random * math.exp(-cells / 1000))
        if self._excess <= EXCESS_LOSS_CELLS:
            return False
        loss = self.random + self._excess / self._cells
        self._excess, self._cells, self._counts_from = 0, 0, now + LOSS_LAG_S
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
    began: float
    rate_before: float
    resume_fraction: float
    is_deep: bool  # Whether it rests on more than a brief, short delay.
    is_ours: bool = True  # Whether the queue has so far shrunk by the traffic left out, and by no more.
    deepest_s: float = 0.0
    omitted_s: float = 0.0  # The traffic left out so far, as far as the readings can show it.
    fastest: float = 0.0  # The capacity that the steepest fall of the queue implies.
    overflowed: bool = False
    is_steady: bool = True  # Whether the line has delivered the same rate for as long as the queue stood.


@dataclass(slots=True)
class _Contest:
    began: float
    share: float
    is_measuring: bool = False


class LineEstimator:
    """Chooses the rate for one direction of an access line, from its witnesses' readings.

    If the first rate is infinite, the rate is infinite whenever the line is not the bottleneck.
    """

    def __init__(self, rate: float, *, yields: bool) -> None:
        self.rate = self._level = rate  # The level is what the line delivered in the latest drain.
        self.yields = yields
        self.ceiling = math.inf
        self.capacity: float | None = None  # The rate that the line last delivered to us alone.
        self._may_let_go = rate == math.inf
        self.peak = 0.0 if self._may_let_go else rate  # The whole line's rate, when it has not dipped.
        self._measured = 0.0  # The level of the last drain that began with a deep queue or with loss.
        self.cuts = 0
        self.lag_s = 2 * MIN_LAG_S
        self._state: _Drain | _Contest | None = None
        self._climbed_s = math.inf  # The age of this climb, which is infinite in a search.
        self._climbed_to = rate
        self._drops_early = False  # Whether the line last dropped cells without a queue worth the name.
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
            if reading.queue_s < TARGET_DELAY_S and self._floor_s > SHALLOW_QUEUE_S / 2 and not self._state:
                self.rate = max(self.rate, RETURN_FRACTION * self.peak)  # It was somebody's queue after all.
            self._observe(reading, seconds, now)
            loses = self._loss.calls_for_cut(reading, seconds, now)
            overflows = loses or self._surges(now)
            if isinstance(self._state, _Contest):
                self._compete(self._state, overflows, seconds, now)
            elif (overflows and not self._is_relieved) or (
                not self._state and self._queue_stands(limited, now)
            ):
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

    def _observe(self, reading: Reading, seconds: float, now: float) -> None:
        if not self._state:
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

        surviving = min(1, (1 - reading.loss) / (1 - self._loss.random))
        self._goodput = max(MIN_LINE_BYTES_PER_S, reading.delivered * surviving)
        self._mean_goodput += (self._goodput - self._mean_goodput) * seconds / SMOOTHING_S
        self.peak = min(self.ceiling, max(self.peak, self._mean_goodput * (reading.loss < MAX_RANDOM_LOSS)))
        target_s = TARGET_DELAY_S
        if self._is_relay and not self._state:
            is_probing = self._measured and self.rate < self.ceiling and self._limited_at == now
            target_s = GENTLE_TARGET_DELAY_S if is_probing else MIN_QUEUE_DELAY_S
        elif self._drops_early and self._may_let_go:  # Loss would come too late for so slow a feedback.
            target_s = GENTLE_TARGET_DELAY_S - self._noise_s
        if self._queue_s > target_s + NOISE_FACTOR * self._noise_s + CELL_WIRE_BYTES / self._goodput:
            self._queued_at, self._empty_at = now, min(self._empty_at, now)
        else:
            self._empty_at = now

    @property
    def _is_lossy(self) -> bool:
        return self._last.loss > 2 * self._loss.random

    def _accept_flat_delay(self, since: float, now: float) -> bool:
        """Ends a drain or a contest if the delay has not moved, because the paths have become longer."""
        delays = sorted(self.delays_since(since))[1:-1]
        if len(delays) < 3 or delays[-1] - delays[0] > FLAT_DELAY_S or self._is_lossy:
            return False
        self._state, self._floor_s = None, delays[len(delays) // 2]
        self._climbed_s = CREEP_S if self.capacity else math.inf
        self.rate = max(self.rate, RESUME_FRACTION_AFTER_LOSS * self.peak)
        return True

    @property
    def _is_relay(self) -> bool:
        return self.yields and self.ceiling < math.inf

    @property
    def _is_light(self) -> bool:
        """Whether the node chooses to send so little that no queue or loss is likely to be its own."""
        is_held = self._may_let_go or self._limited_at > self._heard_at - RECOVERY_S
        return not is_held and self._last.delivered < MIN_SHARE * self.peak

    @property
    def _peak_is_a_guess(self) -> bool:
        return not self.capacity and not self._may_let_go

    @property
    def _is_relieved(self) -> bool:
        """Whether a drain has already answered the reported loss, or is visibly working."""
        if not isinstance(drain := self._state, _Drain):
            return False
        was_cut_since = self._level < DIP_FRACTION * self._rates[0][1] and self._goodput > self._level / 2
        return was_cut_since or self._queue_s < 0.9 * drain.deepest_s - FLAT_DELAY_S

    def delays_since(self, then: float) -> list[float]:
        """Returns the delays of the readings that came after the given time, newest first."""
        delays = []
        for at, delay_s in reversed(self._delays):
            if at <= then:
                break
            delays.append(delay_s)
        return delays

    def longest_wait_s(self, now: float) -> float:
        """Returns an upper bound on a recent cell's wait in the line, even if the queue is still growing."""
        delays = self.delays_since(now - FLAT_WINDOW_S) or [0.0]
        return 1.5 * max(delays) - 0.5 * min(delays) if max(delays) > 2 * TARGET_DELAY_S else 0.0

    def _surges(self, now: float) -> bool:
        if self._queue_s < SURGE_S:
            return False
        if self._state and self._last.at < self._state.began + 1:
            return MIN_LINE_BYTES_PER_S < self._last.delivered < self.rate / 2 and self._limited_at == now
        delays = self.delays_since(now - 1)
        return min(delays[:2]) > delays[-1] + SURGE_S

    def _queue_stands(self, limited: bool, now: float) -> bool:
        lags = SETTLE_LAGS if limited or self._queue_s > SHALLOW_QUEUE_S else BURST_LAGS
        return now - self._empty_at > lags * self.lag_s

    def _climb(self, limited: bool, seconds: float) -> None:
        self._climbed_s += seconds
        doublings = max(0, self._climbed_s - CREEP_S) / max(STEEPENING_S, self.lag_s)
        slope = CREEP_PER_S * 2 ** min(doublings - self.yields, 20)
        if self._may_let_go and doublings and self._rates[0][1] > 2 * self.peak:
            self.rate = math.inf
        elif limited or self._may_let_go or self.rate < self.peak or self.ceiling < math.inf:
            self.rate *= math.exp(seconds * min(slope, math.log(2) / (2 * self.lag_s)))
            may_leap = self.capacity and not (self._is_relay or self._may_let_go)
            if may_leap and RETURN_FRACTION * self._mean_goodput > self._level:
                self.rate = max(self.rate, RETURN_FRACTION * self.peak)  # The dip is over.

    def _cut(self, loses: bool, fills_line: bool, now: float) -> None:
        self.cuts += 1
        if not self._state:
            self._climbed_to = self.rate
        if loses:
            self._drops_early = max(self.delays_since(now - FLAT_WINDOW_S)) < MIN_QUEUE_DELAY_S
        if self._last.loss > OVERFLOW_LOSS:
            self._floor_s = 0.0  # A full buffer may have passed for longer paths.
        before = self._level if self._state else self.rate
        goodput = min(self._goodput, before)
        self._state = _Drain(
            now,
            0 if fills_line else self.rate,
            RESUME_FRACTION_AFTER_LOSS if loses else RESUME_FRACTION,
            loses,
        )
        # Light traffic says little about the capacity.
        is_measure = fills_line and (not self._is_light or self._last.loss > MAX_RANDOM_LOSS)
        self._level = max(goodput, 0 if is_measure else min(before, 2 * MIN_SHARE * self.peak))
        self.peak = max(self.peak, self._level * self._may_let_go)
        if self._last.loss > 3 * self._loss.random and self._level > PEAK_DECAY * self.peak:
            self._peak_measured_at = now

    def _drain(self, drain: _Drain, seconds: float, now: float) -> None:
        self._refine_level(drain, seconds, now)
        self._account(drain, seconds, now)
        overdue_lags = max(0, (now - drain.began) / self.lag_s - DRAIN_LAGS)
        depth = self._queue_s / (DRAIN_LAGS * self.lag_s) + DEEPENING_PER_LAG * overdue_lags
        is_queued = self._queued_at == now
        self.rate = self._level * max(MIN_DRAIN_FRACTION, drain.resume_fraction - depth * is_queued)
        # A short buffer that overflows a little lies flat too, until the cut is deep enough.
        was_cut = self._rates[0][1] < PEAK_DECAY * drain.resume_fraction * self._level
        is_long = self._queue_s > MIN_QUEUE_DELAY_S
        was_tested = (was_cut or is_long) and drain.omitted_s > 8 * FLAT_DELAY_S and not drain.overflowed
        if not is_queued:
            is_seen = self._last.at > drain.began or drain.deepest_s > SHALLOW_QUEUE_S
            if is_seen and now > self._queued_at + MIN_EMPTY_S:
                self._end_drain(drain)
        elif self._is_lossy:
            drain.omitted_s = 0.0  # An overflowing buffer stays full whoever fills it.
        elif was_tested and self._accept_flat_delay(now - FLAT_WINDOW_S, now):
            self.rate = max(self.rate, drain.rate_before)
        elif drain.omitted_s > 1.5 * drain.deepest_s + 0.05:
            self._state = _Contest(now, min(RETURN_FRACTION, self.rate / self.peak))

    def _refine_level(self, drain: _Drain, seconds: float, now: float) -> None:
        """Corrects the measured rate. A full buffer seems to deliver everything, so the queue must move."""
        if self._last.at > drain.began:
            falls = MIN_QUEUE_DELAY_S < self._queue_s < 0.8 * drain.deepest_s
            is_plausible = self._rates[0][1] < PEAK_DECAY * self._last.delivered < self._level
            if drain.overflowed and falls and is_plausible:
                self._level, drain.resume_fraction = self._last.delivered, RESUME_FRACTION
            return
        if self._is_relay and self._last.loss > COARSE_LOSS and self._level < DIP_FRACTION * self._goodput:
            self._level = self._goodput  # A relay would take many seconds to climb back from such an error.
        if self._goodput > self._level:
            counts = abs(self._queue_s - drain.deepest_s) > drain.deepest_s / 10 and not self._is_lossy
        else:
            stands = now - self._empty_at > SMOOTHING_S and self._queue_s > drain.deepest_s - TARGET_DELAY_S
            # The loss is the coarser measure, so it makes only large corrections.
            is_coarse = self._is_lossy and self._goodput > DIP_FRACTION * self._level
            counts = (
                stands
                and not (is_coarse or self._is_light)
                and (self._limited_at == now or self._queue_s > SURGE_S)
            )
        if counts:
            self._level += (self._goodput - self._level) * seconds / SMOOTHING_S

    def _account(self, drain: _Drain, seconds: float, now: float) -> None:
        """Compares the queue's fall with the traffic that the drain has left out."""
        offered = min(self._rates[0][1], self._level)
        if self._last.at > drain.began:
            drain.omitted_s += seconds * (1 - offered / self._level)
        drain.deepest_s = max(drain.deepest_s, self._queue_s)
        if self._last.loss > OVERFLOW_LOSS:
            drain.overflowed, drain.rate_before = True, 0
        if self._queue_s > MIN_QUEUE_DELAY_S and now > drain.began + SMOOTHING_S:
            drain.is_steady &= abs(self._goodput / self._level - 1) < STEADY_FRACTION
        drain.is_deep |= self._queue_s > MIN_QUEUE_DELAY_S or self._queued_at > drain.began + 1
        # Cells leave a shrinking queue faster than they joined it.
        then, earlier_s = next((each for each in reversed(self._delays) if each[0] < now - MIN_LAG_S), (0, 0))
        if (fall_s := earlier_s - self._last.queue_s - TARGET_DELAY_S) > 0:
            drain.fastest = max(drain.fastest, offered * (1 + fall_s / (now - then)))
        if drain.rate_before or self._peak_measured_at < drain.began:
            unexplained_s = self._queue_s - max(0, drain.deepest_s - drain.omitted_s)
            drain.is_ours &= abs(unexplained_s) < SLACK_S + SLACK_LAGS * self.lag_s + drain.deepest_s / 4

    def _end_drain(self, drain: _Drain) -> None:
        repeats = PEAK_DECAY * self._measured < self._level < self._measured / PEAK_DECAY
        # Beside another program's bursts, any slow climb ends at about the level at which it began.
        repeats &= (
            self._is_relay
            or self._measured < PEAK_DECAY * self._climbed_to
            or (self._may_let_go and drain.is_steady)
        )
        is_confirmed = repeats and self._climbed_s > CREEP_S and drain.deepest_s < SHALLOW_QUEUE_S
        drain.is_ours |= is_confirmed or (self._is_relay and (drain.overflowed or not drain.is_deep))
        self._state, self._climbed_s = None, -CREEP_S / 2 if self._is_relay else 0.0
        # Another program's queue would have kept our rate below the whole line's.
        drain.is_ours |= (repeats or drain.overflowed) and self._level > MIN_GENTLE_FRACTION * self.peak
        drain.is_ours |= drain.is_steady and drain.deepest_s > SHALLOW_QUEUE_S and drain.omitted_s > 0
        drain.is_ours &= not self._is_light or drain.overflowed
        if drain.is_deep:
            self._measured = self._level
        elif self._is_relay and self._level < MIN_GENTLE_FRACTION * self._measured:
            self.rate, self._measured = MIN_GENTLE_FRACTION * self._measured, 0.0  # A deep queue must decide.
        is_costly = self._may_let_go and drain.overflowed and drain.deepest_s > max(1, self.lag_s)
        if is_costly:  # Feedback is too slow for such dips, so stay near what the buffer absorbs in one lag.
            self.peak = min(self.peak, self._level * (3 + drain.deepest_s / self.lag_s))
        if not drain.is_ours:
            has_opened = drain.fastest > 2 * self._level and not self._may_let_go
            room = math.inf if has_opened else drain.fastest
            self.rate = max(self.rate, drain.rate_before, min(room, RETURN_FRACTION * self.peak))
        elif not (self._is_relay and self._floor_s > MIN_QUEUE_DELAY_S):
            is_clear = drain.deepest_s > (MIN_QUEUE_DELAY_S if drain.is_steady else SHALLOW_QUEUE_S)
            if self._peak_is_a_guess and (self._is_relay or is_clear):
                self.peak = 0.0
            self.capacity, self.peak = self._level, max(self._level, PEAK_DECAY * self.peak)
            if repeats and self._level > MIN_GENTLE_FRACTION * self.peak:
                self._peak_measured_at = drain.began - RECOVERY_S
            if self.yields:
                self.peak = math.sqrt(self.peak * self._level)
        if not drain.is_ours or (self.rate < DIP_FRACTION * self.peak and not self._is_relay):
            self._climbed_s = CREEP_S + HASTE * (not is_costly) * max(STEEPENING_S, self.lag_s)

    def _compete(self, contest: _Contest, overflows: bool, seconds: float, now: float) -> None:
        least = MIN_SHARE if self.yields else FAIR_SHARE
        delays = sorted(self.delays_since(-math.inf))
        if delays[len(delays) // 2] < delays[0] + TARGET_DELAY_S + NOISE_FACTOR * self._noise_s:
            self._floor_s = delays[0]
        if contest.is_measuring:
            # TCP needs time, and more loss than it causes itself, before it gives up the whole line.
            self.rate *= 1.4 ** (seconds / max(1, self.lag_s))
            overflows = self._surges(now) or self._last.loss > self._loss.random + OVERFLOW_LOSS / 2
            if not overflows and now < self._limited_at + RECOVERY_S:
                return
            if not overflows:
                self.peak *= 2  # The bottleneck is elsewhere, so this traffic fits into its part.
            elif self._peak_is_a_guess:
                self.peak = min(self.peak, self._mean_goodput / PEAK_DECAY)
            self._peak_measured_at = now
            self._state = contest = _Contest(now, least)
        elif overflows and self._last.at > contest.began + 1 and (self._is_lossy or not self._is_light):
            self.peak, self._peak_measured_at = self._mean_goodput, now - PEAK_LIFETIME_S + RECOVERY_S
            self._state = contest = _Contest(now, FAIR_SHARE)
        elif self._queued_at == now:
            # TCP's queue can lie flat for seconds, so a relay waits for the longer test above.
            may_be_paths = not self._is_relay and now < contest.began + FLAT_WINDOW_S
            if may_be_paths and self._accept_flat_delay(now - FLAT_WINDOW_S, now):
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
