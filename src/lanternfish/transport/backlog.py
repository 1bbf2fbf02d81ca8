"""The congestion controller, which keeps a short queue at the bottleneck and measures the rate from it.

Relays serve circuits fairly, so while a connection has cells waiting at one, they arrive at exactly its fair
rate. Feedback is a second or two old, which is why the controller steers by a prediction: the queue that the
last acknowledged cell met, plus all that was sent since, draining at that rate. It sends fast while the
predicted backlog is below a target, and slowly while it is above.

The same rule probes for more bandwidth. If the backlog turns out to be gone, it is refilled by a short burst,
called a spurt, and the speed at which the spurt arrives is the new rate. A wrong guess costs the target's
worth of queue, not a round trip's. The numbers come from journal/congestion.md.
"""

import math
from collections import deque
from collections.abc import Sequence

from lanternfish.transport.congestion import Sample
from lanternfish.transport.signals import Baseline, LossWatch

# The backlog to keep at a relay, where it delays nobody else: this many seconds, plus this many cells.
TARGET = 0.2
TARGET_CELLS = 2

# Jitter that does not reorder cells looks like a queue, so a delay below this is not taken for one.
QUEUED = TARGET / 2
OVERFULL = TARGET * 2

# The pace below and above the target, as multiples of the rate.
FAST = 2.0
SLOW = 0.5

# After this many spurts that build no queue, they grow longer and faster. That lets a connection recover
# quickly once a crowd has gone.
BOLD_AFTER = 2
BOLD = 3.0
MAX_DOUBLINGS = 3  # of TARGET_CELLS

# Eight connections that start together at this rate just fill a downlink of 9 Mbit/s.
FASTEST_START = 100.0
FAST_AT_START = 4.0  # but no faster than the downloader's hint
SLOWEST = 0.05

# The least that a rate is measured over. A relay lets a quiet circuit's first 8-16 cells jump the queue,
# so a spurt must be several times that. A standing queue's rate must hold for a whole round trip.
SPURT_SPAN = 0.05
SPURT_SPAN_CELLS = (16, 48)
QUEUE_SPAN = 0.2
QUEUE_SPAN_CELLS = 16
QUEUE_SPAN_RTTS = 0.5
TELLING = 1.5  # a span of few cells is still believed if its cells times its seconds reach this

# Relays drop what has waited longer, so a longer predicted backlog does not exist.
MAX_BACKLOG = 1.5
SPARE_CELLS = 16

MAX_RTT = 4.0  # a receiver that answers later than this gets no wider a window for it

DRAIN_MARGIN = 0.08  # seconds added to a drain, for the error in the rate

HISTORY = 256  # samples, and pauses, that are kept; the oldest are forgotten
# No rate is measured over more than this, so older samples are forgotten too. A seeder has hundreds of slow
# connections, and a full history weighs 50 KB.
HISTORY_SPAN = MAX_RTT
HISTORY_CELLS = 64
SAMPLE_INTERVAL = 0.005  # closer samples are skipped, so that the history spans a second at any rate


class BacklogController:
    def __init__(self, fair_rate: float, rtt: float) -> None:
        self.rate = self._first_rate = min(FASTEST_START, max(1.0, fair_rate / 2))
        self._hint = fair_rate  # the downloader's guess at the rate; zero once we have measured it
        self._rtt = rtt
        self._max_rate = math.inf
        self._baseline = Baseline()
        self._losses = LossWatch()

        self._sent = 0
        self._clear_at = 0.0  # a cell sent then would find the bottleneck's queue empty
        self._last_empty = (0, 0.0)  # the cells sent, and the time, when that was last true
        self._pauses: deque[int] = deque(maxlen=HISTORY)

        self._history: deque[Sample] = deque(maxlen=HISTORY)
        self._queued_run = 0  # how many of the latest samples met a queue
        self._clean_spurts = 0
        self._spurt_ends = 0
        self._drain_until = -math.inf
        self._plan()

    def sent(self, now: float) -> float:
        backlog = self._clear_at - now
        if backlog < 0:
            self._last_empty = (self._sent, now)
            self._clear_at = now
        self._clear_at += self._service
        self._sent += 1
        return self._fast if backlog < self._target and now > self._drain_until else self._slow

    def paused(self) -> None:
        self._pauses.append(self._sent)

    def allow(self, rate: float) -> None:
        if rate == math.inf and self.rate >= 0.9 * self._max_rate:
            self.rate = max(self.rate, self._first_rate)  # no longer limited, so start as a new connection
        self._max_rate = max(SLOWEST, rate)
        self._plan()

    def acknowledged(self, samples: Sequence[Sample], rtt: float, now: float) -> None:
        self._rtt = rtt
        for sample in samples:
            queue = self._baseline.queue(sample, now)
            if not self._history or sample.sent >= self._history[-1].sent + SAMPLE_INTERVAL:
                self._observe(sample, queue)
        if self._queued_run:
            self._follow_queue(queue)
        if queue > OVERFULL:
            self._losses.excuse(self._sent)  # the delay has already slowed us for this loss
        self._losses.observe(sample, self.rate, rtt, self._sent)
        self.rate = max(SLOWEST, min(self.rate, self._max_rate, self._losses.ceiling))
        self._predict(sample, queue, now)

        if self._queued_run:
            self._clean_spurts, self._spurt_ends = 0, self._sent
        elif sample.ordinal > self._spurt_ends:
            self._clean_spurts, self._spurt_ends = self._clean_spurts + 1, self._sent
        if self._baseline.wants_drain:
            self._baseline.wants_drain = False
            self._drain_until = now + (min(queue, OVERFULL) + DRAIN_MARGIN + 4 / self.rate) / (1 - SLOW)
        self._forget_old_samples()
        self._plan()

    def _forget_old_samples(self) -> None:
        history = self._history
        sent_before = history[-1].sent - HISTORY_SPAN
        ordinal_before = history[-1].ordinal - HISTORY_CELLS
        while len(history) > 1 and history[1].sent < sent_before and history[1].ordinal < ordinal_before:
            history.popleft()

    def _observe(self, sample: Sample, queue: float) -> None:
        if self._history and sample.sent - self._history[-1].sent > 2 * self._rtt + SPARE_CELLS / self.rate:
            self._queued_run = 0  # an outage, or a long pause, tells nothing of the rate
            self._losses.excuse(sample.ordinal)
        self._history.append(sample)
        while self._pauses and self._pauses[0] < sample.ordinal:
            self._pauses.popleft()
            if queue < 2 * self._target:
                self._queued_run = 0  # a pause for lack of data must not count as a slow path
        if queue > QUEUED:
            self._queued_run += 1
            return
        self._queued_run = 0
        cells = min(SPURT_SPAN_CELLS[1], SPURT_SPAN_CELLS[0] + self.rate / 8)
        start = self._span(SPURT_SPAN, cells, len(self._history))
        if start is not None:
            # Arrivals bunch up after a stall, so only a rate that we also sent at is believed.
            seconds = max(sample.arrived - start.arrived, sample.sent - start.sent)
            self.rate = max(self.rate, self._losses.carried(start, sample, False) / seconds)

    def _follow_queue(self, queue: float) -> None:
        run = min(self._queued_run, len(self._history))
        span = max(QUEUE_SPAN, QUEUE_SPAN_RTTS * (self._rtt - queue))
        start = self._span(span, QUEUE_SPAN_CELLS, run) or self._history[-run]
        end = self._history[-1]
        # The receiver's clock may lie, so it can claim only a few times the rate that we sent at.
        seconds = max(end.arrived - start.arrived, (end.sent - start.sent) / BOLD)
        cells = end.ordinal - start.ordinal
        # A few cells are enough if they took long. Waiting for more would overrun a crowded path.
        if seconds >= QUEUE_SPAN / 2 and cells >= min(QUEUE_SPAN_CELLS / 2, max(2, TELLING / seconds)):
            self.rate = self._losses.carried(start, end, queue > OVERFULL) / seconds
            self._hint = 0.0

    def _span(self, seconds: float, cells: float, within: int) -> Sample | None:
        """The latest of the last `within` samples that lies at least that far behind the newest."""
        history = self._history
        ordinal, arrived = history[-1].ordinal - cells, history[-1].arrived - seconds
        for back in range(2, within + 1):
            sample = history[-back]
            if sample.ordinal <= ordinal and sample.arrived <= arrived:
                return sample
        return None

    def _predict(self, last: Sample, queue: float, now: float) -> None:
        clear_at = last.sent + queue + (self._sent - last.ordinal + 1) / self.rate
        sent, empty_at = self._last_empty
        if sent >= last.ordinal:
            clear_at = max(clear_at, empty_at + (self._sent - sent) / self.rate)
        self._clear_at = min(clear_at, now + MAX_BACKLOG + SPARE_CELLS / self.rate)

    def _plan(self) -> None:
        ceiling = min(self._max_rate, self._losses.ceiling)
        self.rate = rate = max(SLOWEST, min(self.rate, ceiling))
        gain = max(BOLD if self._clean_spurts >= BOLD_AFTER else FAST, min(FAST_AT_START, self._hint / rate))
        cells = TARGET_CELLS << min(self._clean_spurts, MAX_DOUBLINGS)
        # A faster spurt is over sooner, and must still be long enough to measure.
        self._target = (TARGET if gain == FAST else 2 * TARGET) + cells / rate
        self._service = 1 / rate
        self._fast = 1 / max(rate, min(gain * rate, ceiling))
        self._slow = self._service / SLOW
        self.window = 2 * rate * (min(self._rtt, MAX_RTT) + TARGET) + SPARE_CELLS
