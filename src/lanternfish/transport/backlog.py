"""The congestion controller: keep a short backlog at the bottleneck, and let it tell the rate.

Relays serve circuits fairly, so while a channel has cells waiting at one, they arrive at exactly its share.
Feedback is a second or two old, which is why the controller steers by a prediction: the queue that the last
acknowledged cell met, plus all that was sent since, draining at that share. It sends fast while the predicted
backlog is below a target, and slowly while it is above.

That one rule also probes. If the backlog turns out to be gone, it is refilled in a short spurt, and the speed
at which the spurt arrives is the new rate. A wrong guess costs the target's worth of queue, not a round
trip's. The numbers come from journal/congestion.md.
"""

import math
from collections import deque
from collections.abc import Sequence

from lanternfish.transport.congestion import Sample
from lanternfish.transport.signals import Baseline, LossWatch

# The backlog to keep at a relay, where it delays nobody else: this long, and this many cells more.
TARGET = 0.2
TARGET_CELLS = 2
# The most that the cells may grow to, doubling whenever a spurt leaves no trace. It frees a very slow
# channel.
SPURT_CELLS = 16

# The downloader's own downlink is first come, first served, and the household shares it.
DOWNLINK_TARGET = 0.05
DOWNLINK_FULL = 0.035
DOWNLINK_MEMORY = 4  # round trips

FAST = 2.0
FAST_AT_START = 4.0  # but no faster than the relays' hint
SLOW = 0.5

# Eight channels that start together at this rate just fill a downlink of 9 Mbit/s.
FASTEST_START = 100.0
SLOWEST = 0.05

# A rate is measured over at least this much: a spurt's, and a standing queue's.
SPURT_SPAN = 0.05
SPURT_SPAN_CELLS = 24
QUEUE_SPAN = 0.2
QUEUE_SPAN_CELLS = 16
QUEUE_SPAN_RTTS = 0.5
BUSY = 0.5
START_T = 1.0
DL_FAST = 2.0

# Relays drop what has waited longer, so a longer predicted backlog does not exist.
LONGEST_BACKLOG = 1.5

HISTORY = 256  # samples, and pauses; the oldest are forgotten


class BacklogController:
    def __init__(self, share: float, rtt: float) -> None:
        self.rate = min(FASTEST_START, max(1.0, share / 2))
        self._hint = share  # zero once the path has shown its limit
        self._rtt = rtt
        self._baseline = Baseline()
        self._losses = LossWatch()

        self._sent = 0
        self._clear_at = 0.0  # a cell sent then would find the bottleneck's queue empty
        self._last_empty = (0, 0.0)  # the cells sent, and the time, when that was last true
        self._pauses: deque[int] = deque(maxlen=HISTORY)

        self._history: deque[Sample] = deque(maxlen=HISTORY)
        self._queued_run = 0  # how many of the latest samples met a queue
        self._target_cells = TARGET_CELLS
        self._spurt_ends = 0
        self._downlink_full_until = -math.inf
        self._plan(TARGET + TARGET_CELLS / self.rate)

    def sent(self, now: float) -> float:
        backlog = self._clear_at - now
        if backlog < 0:
            self._last_empty = (self._sent, now)
            self._clear_at = now
        self._clear_at += self._service
        self._sent += 1
        return self._fast if backlog < self._target else self._slow

    def paused(self) -> None:
        self._pauses.append(self._sent)

    def acknowledged(self, samples: Sequence[Sample], rtt: float, downlink_delay: float, now: float) -> None:
        self._rtt = rtt
        if downlink_delay > DOWNLINK_FULL:
            self._downlink_full_until = now + max(1.0, DOWNLINK_MEMORY * rtt)
        downlink_full = now < self._downlink_full_until
        for sample in samples:
            queue = self._baseline.queue(sample, now)
            self._observe(sample, queue, downlink_full)
        if self._queued_run:
            self._follow_queue(queue)
        self._losses.observe(sample, queue > 2 * TARGET, rtt, self._sent)
        self.rate = max(SLOWEST, min(self.rate, self._losses.ceiling))
        self._predict(sample, queue, now)

        if self._queued_run:
            self._target_cells, self._spurt_ends = TARGET_CELLS, self._sent
        elif sample.ordinal > self._spurt_ends:
            self._target_cells, self._spurt_ends = min(SPURT_CELLS, 2 * self._target_cells), self._sent
        target = TARGET + self._target_cells / self.rate
        if downlink_full:
            target = min(target, queue - downlink_delay + DOWNLINK_TARGET + 1 / self.rate)
        self._plan(0.0 if self._baseline.wants_drain else target)

    def _observe(self, sample: Sample, queue: float, downlink_full: bool) -> None:
        self._history.append(sample)
        while self._pauses and self._pauses[0] < sample.ordinal:
            self._pauses.popleft()
            if queue < 2 * self._target:
                self._queued_run = 0  # the time without supply must not count as a slow path
        # Jitter that keeps the order adds up like a queue, so a small one proves nothing.
        if downlink_full or queue > TARGET * BUSY:
            self._queued_run += 1
            return
        self._queued_run = 0
        cells = min(SPURT_SPAN_CELLS, 8 + self.rate / 4)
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
        seconds = end.arrived - start.arrived
        cells = end.ordinal - start.ordinal
        if seconds >= QUEUE_SPAN / 2 and cells >= min(QUEUE_SPAN_CELLS / 2, 2 + self.rate):
            self.rate = self._losses.carried(start, end, queue > 2 * TARGET) / seconds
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
        self._clear_at = min(clear_at, now + LONGEST_BACKLOG + SPURT_CELLS / self.rate)

    def _plan(self, target: float) -> None:
        fast = max(FAST * self.rate, min(FAST_AT_START * self.rate, self._hint))
        if fast > FAST * self.rate:
            target *= START_T
        self._target = target
        self._service = 1 / self.rate
        self._fast = 1 / max(self.rate, min(fast, self._losses.ceiling))
        self._slow = self._service / SLOW
        self.window = 2 * self.rate * (self._rtt + TARGET) + SPURT_CELLS
