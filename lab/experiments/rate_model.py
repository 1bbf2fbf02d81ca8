"""The line estimator that lost: a model of the delivery rate. It takes the arguments of `lab.lines`.

The estimator climbs until a queue or loss appears, takes the rate at which its cells were then delivered, and
drains: it leaves out exactly as much traffic as is queued. Each drain is also an experiment.

- If the queue goes, it was ours, and the delivered rate is the line's capacity.
- If the delay does not move at all, it is no queue. The paths have become longer.
- Otherwise somebody else keeps the queue, and the part that went shows our share of the line. The estimator
  then competes for half of the line or yields, until that queue is gone.

Rates are in bytes per second. journal/access-line.md has the measurements.
"""

import math
from dataclasses import dataclass

from lab.lines.__main__ import main as play_scenes
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines import line, uplink_estimator
from lanternfish.link.lines.line import Reading
from lanternfish.transport import downlink

MIN_LINE_BYTES_PER_S = 32_000.0  # No line is taken to be slower than this.

MIN_QUEUE_DELAY_S = 0.035  # A shorter delay may be only jitter.
# A yielding sender that knows its capacity turns back sooner: at this delay, plus so many times the noise.
GENTLE_DELAY_S, NOISE_FACTOR = 0.005, 4
MIN_GENTLE_FRACTION = 0.95  # Such weak evidence never takes it below this part of the measured rate.
EMPTY_QUEUE_S = 0.012  # A deep queue counts as gone below this delay.
FLAT_DELAY_S = 0.008  # A delay that stays within this range throughout a drain belongs to the paths.

RANDOM_LOSS = 0.05  # This much loss is taken to be random, and more only if a cut fails to lower it.
MAX_RANDOM_LOSS = 0.35
EXCESS_LOSS_CELLS = 16  # The rate is cut once so many cells have been lost beyond the random loss.
LOSS_LAG_S = 0.4  # A reading's loss can be this much older than its delay.

MIN_DRAIN_S, MAX_DRAIN_S = 0.2, 3.0  # A drain at most halves the rate, so a long queue needs several.
RESUME_FRACTION = 0.985  # A climb starts at this fraction of the delivered rate.
# A climb gains this fraction a second, or twice that if it competes, until it has gained CREEP_FRACTION. Its
# slope then doubles every STEEPENING_S, up to that of a search, which doubles the rate in two feedback lags.
CREEP_PER_S, CREEP_FRACTION, STEEPENING_S = 0.0075, 0.0375, 0.7
MIN_DOUBLING_S = 0.15
# A capacity below this fraction of the peak may be a passing dip. So many searches test that, if the sender
# competes. One that yields makes none, because each builds a queue.
DIP_FRACTION, SEARCHES_AFTER_DIP = 0.8, 6
PEAK_PROOF_S = 0.7  # A rate becomes the peak only if no cut follows within this long.

FAIR_SHARE = 0.55  # Between drains, a competing sender aims at this part of a contested line.
MIN_SHARE = 0.125  # A yielding sender keeps this part.
OWN_RESPONSE = 0.75  # A queue is ours if it shrinks by this fraction of the traffic that a drain left out.
CONTEST_HOLD_S = 1.5  # The time between two drains on a contested line.

CELLS_PER_REPORT = 48  # So many cells may be sent between two readings, however slow the line is.
INITIAL_LAG_S, MAX_LAG_S = 0.25, 2.0
MAX_STEP_S = 0.2  # A longer pause between two updates counts as this long.


@dataclass(slots=True)
class _Drain:
    """One drain, from its start until the reports of its last cells arrive."""

    began: float
    offered: float  # The rate before it.
    limited: bool  # Whether that rate was holding traffic back.
    ends: float = 0.0
    omitted_s: float = 0.0  # The traffic that it leaves out.
    before_s: float = 0.0  # The delay at its start, and the range of the delay since.
    least_s: float = math.inf
    most_s: float = 0.0
    misfit_s: float = 0.0  # How far the delay has been from that of a queue of our own.
    delivered: float = 0.0  # The rate at which its cells were last seen to leave a queue.


def _is_near(one: float, other: float, fraction: float) -> bool:
    return min(one, other) > fraction * max(one, other)


class _LossAlarm:
    """Adds up the cells lost beyond the line's random loss, and learns that loss from cuts that fail."""

    def __init__(self) -> None:
        self._random = RANDOM_LOSS
        self._excess = self._cells = 0.0
        self._counts_from = -math.inf
        self._last_cut = 0.0, 0.0  # The rate and the loss that led to it.

    @property
    def is_raised(self) -> bool:
        return self._excess > EXCESS_LOSS_CELLS

    def count(self, reading: Reading, seconds: float) -> None:
        if reading.at >= self._counts_from:
            cells = seconds * reading.delivered / CELL_WIRE_BYTES
            self._excess = max(0, self._excess + cells * (reading.loss - self._random))
            self._cells = self._cells + cells if self._excess else 0
            if reading.loss < self._random / 2:
                self._random = max(RANDOM_LOSS, self._random * math.exp(-cells / 1000))

    def forget_until(self, at: float) -> None:
        self._excess, self._cells, self._counts_from = 0, 0, at + LOSS_LAG_S

    def goodput(self, reading: Reading) -> float:
        if self._excess < EXCESS_LOSS_CELLS / 2:
            return reading.delivered
        return reading.delivered * min(1, (1 - reading.loss) / (1 - self._random + RANDOM_LOSS))

    def calls_for_cut(self, rate: float) -> bool:
        """Whether the alarm is raised by loss that is ours, rather than by loss that outlived a cut."""
        if not self.is_raised:
            return False
        loss = self._random + self._excess / self._cells
        (rate_before, loss_before), self._last_cut = self._last_cut, (rate, loss)
        if_ours = 1 - rate_before * (1 - loss_before) / max(rate, 1)
        if if_ours < loss_before / 2 < loss - if_ours / 2 and loss < min(MAX_RANDOM_LOSS, 1.5 * loss_before):
            self._random, self._excess = loss + RANDOM_LOSS / 2, 0
        return self.is_raised


class RateModel:
    """Chooses the rate for one direction of an access line, from its witnesses' readings."""

    def __init__(self, rate: float, *, yields: bool) -> None:
        self.rate = rate
        self.yields = yields
        self.ceiling = math.inf
        self.capacity: float | None = None  # The rate that the line last delivered to us alone.
        self.peak = rate  # The rate to return to when a dip or a contest ends.
        self.cuts = 0
        self._level = self._last_level = rate  # The rates at which the last two drains end.
        self._drain: _Drain | None = None
        self._next_drain_at: float | None = None  # This is set while the line is contested.
        self._climbed_s = math.inf  # The age of this climb, which is infinite in a search.
        self._failed_searches = SEARCHES_AFTER_DIP
        self._dip_ends_at = math.inf  # If cells sent after this time meet no queue, a dip is over.
        self._carried, self._carried_at = 0.0, -math.inf  # A rate that may become the peak.
        self._measured = 0.0  # The rate that the last deep queue or loss showed.
        self._loss = _LossAlarm()
        self._floor_s = 0.0  # The part of the reported delay that belongs to the paths.
        self._noise_s = 0.0  # The usual change of the delay between two readings.
        self.lag_s = INITIAL_LAG_S  # The age of a reading, less the time in the queue.
        self._last = Reading(-math.inf, 0.0, 0.0, 0.0)
        self._updated_at = self._heard_at = -math.inf

    def update(self, reading: Reading | None, limited: bool, now: float) -> float:
        """Returns the rate to use now. `limited` says whether the rate has been holding traffic back."""
        seconds, self._updated_at = min(now - self._updated_at, MAX_STEP_S), now
        if reading:
            reading = reading if reading.delivered else reading._replace(delivered=self.rate * limited)
            self._observe(reading, now)
            limited = limited or self._overflows(reading)
            if self._drain:
                self._follow_drain(self._drain, reading, now)
            elif self._next_drain_at is not None:
                self._contest(reading, limited, now >= self._next_drain_at, now)
            elif self._queue_s > self._tolerance_s(limited) or self._loss.calls_for_cut(reading.delivered):
                self._cut(reading, limited, now)
            elif reading.loss <= RANDOM_LOSS:
                self._confirm(reading)
        if drain := self._drain:
            depth = drain.omitted_s / (drain.ends - drain.began) if now + seconds / 2 < drain.ends else 0
            self.rate = self._level * (RESUME_FRACTION - depth)
        elif self._next_drain_at is None and (limited or self.rate < self.peak or self.ceiling < math.inf):
            self._climb(seconds, now)
        self.rate = min(self.rate, self.ceiling)
        return self.rate

    @property
    def _queue_s(self) -> float:
        return max(0.0, self._last.queue_s - self._floor_s)

    def _observe(self, reading: Reading, now: float) -> None:
        self._loss.count(reading, min(now - self._heard_at, LOSS_LAG_S))
        step_s = min(abs(reading.queue_s - self._last.queue_s), 2 * self._noise_s + 0.001)
        self._noise_s += (step_s - self._noise_s) / 32
        self._floor_s = min(self._floor_s, reading.queue_s + FLAT_DELAY_S / 4)
        self._last, self._heard_at = reading, now
        lag_s = min(now - reading.at - self._queue_s, 1.5 * self.lag_s, MAX_LAG_S)
        self.lag_s += (lag_s - self.lag_s) / 16

    def _tolerance_s(self, limited: bool) -> float:
        if self.yields and limited and self.capacity and self.rate < self.ceiling:
            return min(MIN_QUEUE_DELAY_S, GENTLE_DELAY_S + NOISE_FACTOR * self._noise_s)
        return MIN_QUEUE_DELAY_S

    def _confirm(self, reading: Reading) -> None:
        """Learns from cells that met neither a queue nor loss."""
        if reading.at > self._dip_ends_at:
            self._return_to_peak()
        elif reading.at > self._carried_at + PEAK_PROOF_S:
            if self._carried > DIP_FRACTION * self.peak:
                self.peak, self._failed_searches = max(self.peak, self._carried), 0
            self._carried, self._carried_at = min(reading.delivered, self.rate), reading.at

    def _climb(self, seconds: float, now: float) -> None:
        if now - self._last.at > 2 * self.lag_s + CELLS_PER_REPORT * CELL_WIRE_BYTES / self.rate:
            return
        if self._queue_s < MIN_QUEUE_DELAY_S / 2:
            self._climbed_s += seconds
        slope = CREEP_PER_S if self.yields else 2 * CREEP_PER_S
        doublings = max(0, self._climbed_s - CREEP_FRACTION / slope) / STEEPENING_S
        self.rate *= math.exp(seconds * min(slope * 2 ** min(doublings, 20), self._search_slope))

    @property
    def _search_slope(self) -> float:
        return math.log(2) / max(MIN_DOUBLING_S, 2 * self.lag_s)

    def _cut(self, reading: Reading, limited: bool, now: float) -> None:
        level = min(self.rate, self._loss.goodput(reading))
        if not limited:  # Light traffic says little about the capacity.
            least = 0 if self._loss.is_raised else min(self.rate, MIN_SHARE * self.peak)
            level = max(math.sqrt(level * self.rate), self.rate / 4, least)
        elif not self._loss.is_raised and self._queue_s < MIN_QUEUE_DELAY_S:
            level = max(level, self.rate * (1 - 2 * self._queue_s), MIN_GENTLE_FRACTION * self._measured)
        else:
            self._measured = level
        self._level = max(level, MIN_LINE_BYTES_PER_S)
        self._begin_drain(reading, limited, now)

    def _begin_drain(self, reading: Reading, limited: bool, now: float) -> None:
        self.cuts, self._carried = self.cuts + 1, 0.0
        self._drain, self._dip_ends_at = _Drain(now, self.rate, limited), math.inf
        self._plan(self._drain, reading)

    def _plan(self, drain: _Drain, reading: Reading) -> None:
        """Sizes a drain for the reported queue, and for what has joined it since."""
        growth_s = (drain.began - reading.at) * max(0, drain.offered / self._level - 1)
        drain.before_s = self._queue_s
        drain.omitted_s = min(self._queue_s + min(growth_s, 2 * self._queue_s), MAX_DRAIN_S / 2)
        drain.ends = drain.began + max(MIN_DRAIN_S, 2 * drain.omitted_s)

    def _has_collapsed(self, reading: Reading) -> bool:
        """Whether the line delivers far less than even a drain sends."""
        return max(self._loss.goodput(reading), MIN_LINE_BYTES_PER_S) < self._level / 3

    def _overflows(self, reading: Reading) -> bool:
        return self._queue_s > MIN_QUEUE_DELAY_S and reading.loss > MAX_RANDOM_LOSS

    def _is_empty(self) -> bool:
        return self._queue_s < EMPTY_QUEUE_S + CELL_WIRE_BYTES / max(self.peak, self._level)

    def _follow_drain(self, drain: _Drain, reading: Reading, now: float) -> None:
        drain.limited |= self._overflows(reading)
        is_queued = drain.limited and self._queue_s > MIN_QUEUE_DELAY_S
        drained_for_s = max(0.0, reading.at - drain.began)
        if self._is_empty() and drain.before_s > drained_for_s + 2 * MIN_QUEUE_DELAY_S:
            self._return_to_peak()  # The queue went far sooner than this drain could have removed it.
        elif is_queued and self._queue_s > 0.97 * drain.before_s and self._has_collapsed(reading):
            self._next_drain_at = None
            self._cut(reading, True, now)
        elif drained_for_s:
            drain.least_s, drain.most_s = min(drain.least_s, self._queue_s), max(drain.most_s, self._queue_s)
            expected_s = max(0, drain.before_s - min(drain.omitted_s, drained_for_s / 2))
            drain.misfit_s = max(drain.misfit_s, abs(self._queue_s - expected_s))
            if is_queued and drained_for_s > MIN_DRAIN_S:
                drain.delivered = reading.delivered
            if reading.at >= drain.ends or (self._is_empty() and drain.before_s > MIN_QUEUE_DELAY_S):
                self._drain, self._climbed_s = None, 0.0
                self._judge(drain, reading, now)
                self._loss.forget_until(drain.ends)
                self.rate = max(MIN_LINE_BYTES_PER_S, self._level * RESUME_FRACTION)
        elif now < drain.ends and self._queue_s > 0.97 * drain.before_s:
            if is_queued and self._next_drain_at is None:
                # The loss is the coarser measure, and serves only if the queue's growth was not seen.
                is_blind = self._level > DIP_FRACTION * drain.offered
                shown = self._loss.goodput(reading) if is_blind else reading.delivered
                self._measured = self._level = max(MIN_LINE_BYTES_PER_S, min(self._level, shown))
            self._plan(drain, reading)
        elif self._queue_s > 2 * drain.before_s + MIN_QUEUE_DELAY_S:
            self._cut(reading, drain.limited, now)
        else:
            drain.before_s = max(drain.before_s, self._queue_s)

    def _judge(self, drain: _Drain, reading: Reading, now: float) -> None:
        """Decides whose the queue is, from how it answered a drain."""
        response = (drain.before_s - drain.least_s) / max(drain.omitted_s, 0.001)
        spread_s = max(drain.most_s, drain.before_s) - min(drain.least_s, drain.before_s)
        stands = min(drain.least_s, drain.before_s) > MIN_QUEUE_DELAY_S
        was_contested, self._next_drain_at = self._next_drain_at is not None, None
        if stands and self._overflows(reading):
            return  # The buffer overflowed throughout, so the next cut goes deeper.
        if spread_s < min(FLAT_DELAY_S, drain.least_s / 3) and not self._loss.is_raised:
            self._floor_s += drain.least_s
            self._level = drain.offered
            if was_contested or not self.capacity:
                self._climbed_s = math.inf
        elif was_contested or (stands and response < OWN_RESPONSE):
            self._take_share(drain, response, now)
        elif self._is_capacity(drain):
            self.capacity = self.peak = self._level
        else:
            self._failed_searches += drain.limited
            self._climbed_s = math.inf
            if self._failed_searches <= SEARCHES_AFTER_DIP:
                self._dip_ends_at = now + math.sqrt(5 * MIN_QUEUE_DELAY_S / self._search_slope)

    def _is_capacity(self, drain: _Drain) -> bool:
        """Whether a drain that worked has shown the line's rate, so that no search need follow."""
        fits = drain.misfit_s < MIN_QUEUE_DELAY_S + drain.before_s / 8
        if fits and _is_near(drain.delivered, self._level, DIP_FRACTION):
            self._level = drain.delivered
        repeats, self._last_level = _is_near(self._level, self._last_level, 0.9), self._level
        is_dip = self._level < DIP_FRACTION * self.peak and self._failed_searches < SEARCHES_AFTER_DIP
        return drain.limited and (fits or repeats) and (self.yields or not is_dip)

    def _take_share(self, drain: _Drain, response: float, now: float) -> None:
        self._next_drain_at = now + CONTEST_HOLD_S
        if self.yields:
            self._level = min(2 * self._level, MIN_SHARE * self.peak)
        elif drain.limited:
            # TCP keeps a fixed amount queued, which waits less while our half of the line is free.
            response = min(1, max(0.15, response))
            share = 2 * response / (1 + response)
            self._level *= math.sqrt(FAIR_SHARE / share)
        else:
            self._level = drain.offered

    def _contest(self, reading: Reading, limited: bool, is_due: bool, now: float) -> None:
        if self._is_empty():
            self._return_to_peak()
        elif self._loss.calls_for_cut(reading.delivered) or (limited and self._has_collapsed(reading)):
            self._cut(reading, limited, now)
        elif is_due:
            self._begin_drain(reading, limited, now)

    def _return_to_peak(self) -> None:
        self._drain = self._next_drain_at = None
        self._failed_searches += 1
        if self.yields and self._failed_searches > 2:
            self.peak *= DIP_FRACTION
        self._dip_ends_at = math.inf
        self._loss.forget_until(self._updated_at)
        self._climbed_s = 0 if self.capacity and self.capacity > DIP_FRACTION * self.peak else math.inf
        self.rate = max(self.rate, self._level, self.peak)


class Substitute(RateModel):
    """Stands in for the shipped estimator, which goes on telling senders how long the line's queue is."""

    def __init__(self, rate, *, yields):
        super().__init__(rate if rate < math.inf else 1e6, yields=yields)
        self._shipped = line.LineEstimator(rate, yields=yields)
        self.longest_wait_s = self._shipped.longest_wait_s

    def update(self, reading, limited, now):
        self._shipped.update(reading, limited, now)
        return super().update(reading, limited, now)


if __name__ == "__main__":
    uplink_estimator.LineEstimator = downlink.LineEstimator = Substitute
    play_scenes()
