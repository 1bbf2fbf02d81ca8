"""The congestion controller, which keeps a short queue at the bottleneck and measures the rate from it.

Relays use fair queueing, so while a connection has cells queued at a relay, those cells arrive at exactly the
connection's fair rate. Acknowledgements are a second or two old, so the controller predicts the present
backlog: the queue that the last acknowledged cell met, plus every cell sent since, draining at the estimated
rate. The controller paces above that rate while the predicted backlog is below a target, and below that rate
otherwise.

The same rule probes for more bandwidth. If the backlog has drained, a short burst refills it, and the arrival
rate of the burst becomes the new estimate. A probe that finds no spare bandwidth adds only the target backlog
to the queue, instead of a whole round trip of data. The constants come from journal/congestion.md.
"""

import math
from collections import deque
from collections.abc import Sequence

from lanternfish.transport.congestion import DeliverySample
from lanternfish.transport.signals import LossMonitor, PathBaseDelay

# The target backlog at the bottleneck is this many seconds of data plus this many cells. Fair queueing at
# relays keeps that backlog from delaying other circuits.
TARGET_QUEUE_DELAY_S = 0.2
TARGET_EXTRA_QUEUED_CELLS = 2
# A connection that is slower than this keeps more, and drains them gently, so that a run of losses does not
# empty its queue. Each turn that it missed would lengthen a gap that is already near the promised bound.
CRAWLING_CELLS_PER_S, CRAWLING_DOUBLINGS, CRAWLING_DRAIN_GAIN = 4.0, 1, 0.75
MAX_CRAWLING_RTT_S = 8.0  # Beyond this, its backlog is so old that relays would drop it.

# Thresholds of queueing delay, in seconds. Jitter that does not reorder cells looks like a queue, so only a
# delay above QUEUE_DETECTED_DELAY_S counts as one. Above OVERFULL_QUEUE_DELAY_S, the queue is assumed to be
# overflowing.
QUEUE_DETECTED_DELAY_S = TARGET_QUEUE_DELAY_S / 2
OVERFULL_QUEUE_DELAY_S = TARGET_QUEUE_DELAY_S * 2

# The pacing gains: the multiples of the estimated rate at which to send while the predicted backlog is below
# the target and above the target.
QUEUE_FILL_PACING_GAIN = 2.0
QUEUE_DRAIN_PACING_GAIN = 0.5

# After this many consecutive bursts that build no queue, the bursts become longer and use a higher pacing
# gain. A connection therefore regains its rate quickly when competing traffic stops.
HIGH_GAIN_AFTER_BURSTS = 2
HIGH_PACING_GAIN = 3.0
MAX_QUEUE_TARGET_DOUBLINGS = (
    3  # Each burst that builds no queue doubles TARGET_EXTRA_QUEUED_CELLS, at most this many times.
)

# The highest initial rate, in cells per second. Eight connections that start together at this rate just fill
# a downlink of 9 Mbit/s.
MAX_INITIAL_CELLS_PER_S = 100.0
# The highest pacing gain during startup. The gain is raised only as far as the downloader's rate hint.
MAX_STARTUP_PACING_GAIN = 4.0
MIN_ESTIMATED_CELLS_PER_S = 0.05  # The rate estimate never falls below this many cells per second.

# The shortest intervals over which a rate is measured, in seconds, cells and round trips. A relay gives
# priority to the first 8-16 cells of a quiet circuit, so a burst is measured over more cells than that. A
# rate taken from a standing queue is used for a whole round trip, so it is measured over longer.
MIN_BURST_RATE_SAMPLE_S = 0.05
MIN_BURST_RATE_SAMPLE_CELLS = (16, 48)
MIN_QUEUED_RATE_SAMPLE_S = 0.2
MIN_QUEUED_RATE_SAMPLE_CELLS = 16
MIN_QUEUED_RATE_SAMPLE_RTTS = 0.5
# A rate sample with few cells is still accepted if its cell count multiplied by its duration in seconds
# reaches this value.
MIN_SAMPLE_CELL_SECONDS = 1.5

# Relays drop cells that have been queued for too long, so the predicted backlog is capped at this many
# seconds of data plus this many cells.
MAX_PREDICTED_BACKLOG_S = 1.5
CONGESTION_WINDOW_SLACK_CELLS = 16

# A round-trip time above this many seconds does not enlarge the congestion window any further.
MAX_RTT_FOR_WINDOW_S = 4.0

# A drain of the backlog is lengthened by this many seconds, to allow for error in the rate estimate.
DRAIN_MARGIN_S = 0.08

# At most this many samples, and as many application-limited pauses, are remembered.
MAX_HISTORY_SAMPLES = 256
# Samples that are older than both this many seconds and this many cells are discarded, because no rate is
# measured over so long an interval. A seeder has hundreds of slow connections, and a full history takes 50
# KB.
RATE_SAMPLE_HISTORY_S = MAX_RTT_FOR_WINDOW_S
SAMPLE_HISTORY_CELLS = 64
# Samples sent less than this many seconds apart are skipped, so that a full history covers at least a second
# at any rate.
MIN_SAMPLE_SPACING_S = 0.005


class BacklogCongestionController:
    """The default `Controller`, which paces one connection to keep a target backlog at its bottleneck."""

    def __init__(self, fair_rate: float, rtt: float) -> None:
        self.rate = min(MAX_INITIAL_CELLS_PER_S, max(1.0, fair_rate / 2))
        # The downloader's estimate of the rate. It is reset to zero once the rate has been measured from a
        # standing queue.
        self._hint = fair_rate
        self._rtt = rtt
        self._drain_gain = QUEUE_DRAIN_PACING_GAIN
        self._max_rate = math.inf
        # The path's rate as it would be without the receiver's limit. It is resumed as that limit rises.
        self._unlimited_rate = self.rate
        # The line estimators answer for the queues in both ends' access lines, which may be other programs'.
        self._line_wait_s = 0.0
        self._baseline = PathBaseDelay()
        self._losses = LossMonitor()

        self._sent = 0
        self._clear_at = 0.0  # The predicted time at which the bottleneck's queue becomes empty.
        # The count of cells sent, and the time, when a cell last left with no backlog predicted.
        self._sent_when_empty, self._empty_at = 0, 0.0
        self._pauses: deque[int] = deque(maxlen=MAX_HISTORY_SAMPLES)

        self._history: deque[DeliverySample] = deque(maxlen=MAX_HISTORY_SAMPLES)
        self._queued_run = 0  # The number of consecutive recent samples that met a queue.
        self._clean_bursts = 0
        self._burst_ends = 0
        self._drain_until = -math.inf
        self._update_pacing()

    def on_cell_sent(self, now: float) -> float:
        backlog = self._clear_at - now
        if backlog < 0:
            self._sent_when_empty, self._empty_at = self._sent, now
            self._clear_at = now
        self._clear_at += self._service
        self._sent += 1
        return self._fast if backlog < self._target and now > self._drain_until else self._slow

    def on_app_limited(self) -> None:
        self._pauses.append(self._sent)

    def set_receiver_rate_limit(self, rate: float, line_wait_s: float) -> None:
        self._line_wait_s = line_wait_s
        if rate > self._max_rate and not self._queued_run:
            self.rate = max(self.rate, self._unlimited_rate)
        self._unlimited_rate = max(self._unlimited_rate, self.rate)
        if rate < math.inf:
            self._losses.stand_down(self._sent)
        self._max_rate = max(MIN_ESTIMATED_CELLS_PER_S, rate)
        self._update_pacing()

    def expect_rate(self, rate: float) -> None:
        # Without a queue, the estimate is only a lower bound on what the path can carry.
        if not self._queued_run and rate > self.rate:
            self.rate = rate
            self._update_pacing()

    def on_acknowledged(self, samples: Sequence[DeliverySample], rtt: float, now: float) -> None:
        self._rtt = rtt
        for sample in samples:
            excused_s = sample.reordering_s + self._line_wait_s
            queue = max(0.0, self._baseline.update_queue_delay(sample, now) - excused_s)
            if not self._history or sample.sent >= self._history[-1].sent + MIN_SAMPLE_SPACING_S:
                self._observe(sample, queue)
        if self._queued_run:
            self._follow_queue(queue)
        if queue > OVERFULL_QUEUE_DELAY_S:
            # The queueing delay has already reduced the rate, so losses from the same congestion must not
            # reduce it again.
            self._losses.ignore_losses(self._sent)
        self._losses.on_delivery_sample(sample, self.rate, rtt, self._sent)
        self.rate = max(MIN_ESTIMATED_CELLS_PER_S, min(self.rate, self._max_rate, self._losses.ceiling))
        self._predict(sample, queue, now)

        if self._queued_run:
            self._clean_bursts, self._burst_ends = 0, self._sent
        elif sample.ordinal > self._burst_ends:
            self._clean_bursts, self._burst_ends = self._clean_bursts + 1, self._sent
        if self._baseline.wants_drain:
            self._baseline.wants_drain = False
            # The delay that was attributed to reordering may hide a queue, which must be drained too.
            backlog_s = min(queue, OVERFULL_QUEUE_DELAY_S) + sample.reordering_s
            self._drain_until = now + (backlog_s + DRAIN_MARGIN_S + 4 / self.rate) / (1 - self._drain_gain)
        self._forget_old_samples()
        self._update_pacing()

    def _forget_old_samples(self) -> None:
        history = self._history
        sent_before = history[-1].sent - RATE_SAMPLE_HISTORY_S
        ordinal_before = history[-1].ordinal - SAMPLE_HISTORY_CELLS
        while len(history) > 1 and history[1].sent < sent_before and history[1].ordinal < ordinal_before:
            history.popleft()

    def _observe(self, sample: DeliverySample, queue: float) -> None:
        if (
            self._history
            and sample.sent - self._history[-1].sent
            > 2 * self._rtt + CONGESTION_WINDOW_SLACK_CELLS / self.rate
        ):
            self._queued_run = 0  # An outage or a long pause says nothing about the path's rate.
            self._losses.ignore_losses(sample.ordinal)
        self._history.append(sample)
        while self._pauses and self._pauses[0] < sample.ordinal:
            self._pauses.popleft()
            if queue < 2 * self._target:
                self._queued_run = 0  # An application-limited pause must not be mistaken for a slow path.
        if queue > QUEUE_DETECTED_DELAY_S:
            self._queued_run += 1
            return
        self._queued_run = 0
        cells = min(MIN_BURST_RATE_SAMPLE_CELLS[1], MIN_BURST_RATE_SAMPLE_CELLS[0] + self.rate / 8)
        start = self._span(MIN_BURST_RATE_SAMPLE_S, cells, len(self._history))
        if start is not None:
            # Cells arrive bunched together after a stall, so the measured rate is capped at the sending rate.
            seconds = max(sample.arrived - start.arrived, sample.sent - start.sent)
            self.rate = max(self.rate, self._losses.cells_through_bottleneck(start, sample, False) / seconds)

    def _follow_queue(self, queue: float) -> None:
        run = min(self._queued_run, len(self._history))
        span = max(MIN_QUEUED_RATE_SAMPLE_S, MIN_QUEUED_RATE_SAMPLE_RTTS * (self._rtt - queue))
        start = self._span(span, MIN_QUEUED_RATE_SAMPLE_CELLS, run) or self._history[-run]
        end = self._history[-1]
        # The receiver may report false arrival times, so the measured rate is capped at a small multiple of
        # the sending rate.
        seconds = max(end.arrived - start.arrived, (end.sent - start.sent) / HIGH_PACING_GAIN)
        cells = end.ordinal - start.ordinal
        # A few cells make a valid sample if they took long to arrive. Waiting for more cells would keep a
        # congested path overloaded in the meantime.
        if seconds >= MIN_QUEUED_RATE_SAMPLE_S / 2 and cells >= min(
            MIN_QUEUED_RATE_SAMPLE_CELLS / 2, max(2, MIN_SAMPLE_CELL_SECONDS / seconds)
        ):
            self.rate = (
                self._losses.cells_through_bottleneck(start, end, queue > OVERFULL_QUEUE_DELAY_S) / seconds
            )
            self._hint, self._unlimited_rate = 0.0, self.rate

    def _span(self, seconds: float, cells: float, within: int) -> DeliverySample | None:
        """Returns the latest sample that precedes the newest by at least `seconds` and `cells`.

        Only the last `within` samples are searched.
        """
        history = self._history
        ordinal, arrived = history[-1].ordinal - cells, history[-1].arrived - seconds
        for back in range(2, within + 1):
            sample = history[-back]
            if sample.ordinal <= ordinal and sample.arrived <= arrived:
                return sample
        return None

    def _predict(self, last: DeliverySample, queue: float, now: float) -> None:
        clear_at = last.sent + queue + (self._sent - last.ordinal + 1) / self.rate
        if self._sent_when_empty >= last.ordinal:
            clear_at = max(clear_at, self._empty_at + (self._sent - self._sent_when_empty) / self.rate)
        self._clear_at = min(
            clear_at, now + MAX_PREDICTED_BACKLOG_S + CONGESTION_WINDOW_SLACK_CELLS / self.rate
        )

    def _update_pacing(self) -> None:
        ceiling = min(self._max_rate, self._losses.ceiling)
        self.rate = rate = max(MIN_ESTIMATED_CELLS_PER_S, min(self.rate, ceiling))
        gain = max(
            HIGH_PACING_GAIN if self._clean_bursts >= HIGH_GAIN_AFTER_BURSTS else QUEUE_FILL_PACING_GAIN,
            min(MAX_STARTUP_PACING_GAIN, self._hint / rate),
        )
        crawls = rate < CRAWLING_CELLS_PER_S and self._rtt < MAX_CRAWLING_RTT_S
        self._drain_gain = CRAWLING_DRAIN_GAIN if crawls else QUEUE_DRAIN_PACING_GAIN
        doublings = max(self._clean_bursts, CRAWLING_DOUBLINGS * crawls)
        cells = TARGET_EXTRA_QUEUED_CELLS << min(doublings, MAX_QUEUE_TARGET_DOUBLINGS)
        # A burst with a higher gain reaches the target backlog sooner, so the target is raised to keep the
        # burst long enough to measure.
        self._target = (
            TARGET_QUEUE_DELAY_S if gain == QUEUE_FILL_PACING_GAIN else 2 * TARGET_QUEUE_DELAY_S
        ) + cells / rate
        self._service = 1 / rate
        self._fast = 1 / max(rate, min(gain * rate, ceiling))
        self._slow = self._service / self._drain_gain
        self.window = (
            2 * rate * (min(self._rtt, MAX_RTT_FOR_WINDOW_S) + TARGET_QUEUE_DELAY_S)
            + CONGESTION_WINDOW_SLACK_CELLS
        )
