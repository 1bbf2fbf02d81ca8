"""The rejected congestion controllers, with the same interface as the production controller.

All of them get the same acknowledgements, loss recovery, pacing and initial rate. None is tuned beyond its
published parameters.
"""

import math
from collections import deque

from lanternfish.transport.backlog import (
    MAX_INITIAL_CELLS_PER_S,
    MIN_ESTIMATED_CELLS_PER_S,
    BacklogCongestionController,
)
from lanternfish.transport.signals import PathBaseDelay


class Paced:
    """The base class of the rejected controllers, which paces cells at a rate that subclasses set."""

    def __init__(self, fair_rate, rtt):
        self.rate = min(MAX_INITIAL_CELLS_PER_S, max(1.0, fair_rate / 2))
        self.window = 2 * self.rate * rtt + 16
        self.pace = self.rate
        self.count = 0
        self.max_rate = math.inf

    def on_cell_sent(self, now):
        self.count += 1
        return 1 / max(MIN_ESTIMATED_CELLS_PER_S, min(self.pace, self.max_rate))

    def on_app_limited(self):
        pass

    def expect_rate(self, rate):
        pass

    def set_receiver_rate_limit(self, rate, line_wait_s):
        self.max_rate = rate


class Ledbat(Paced):
    """LEDBAT (RFC 6817), which steers a window to 100 ms of one-way delay, and halves it on loss.

    It uses the optional slow start. The window is paced over the round trip, because acknowledgements are
    infrequent.
    """

    TARGET = 0.1
    fears_loss = True

    def __init__(self, fair_rate, rtt):
        super().__init__(fair_rate, rtt)
        self.cwnd = max(2.0, self.rate * rtt)
        self.baseline = PathBaseDelay()
        self.recent = deque(maxlen=4)
        self.slow_start = True
        self.ordinal = self.received = self.recovery_ends = 0

    def on_acknowledged(self, samples, rtt, now):
        self.recent.extend(self.baseline.update_queue_delay(sample, now) for sample in samples)
        queue, last = min(self.recent), samples[-1]
        acked = last.received - self.received
        lost = last.ordinal - self.ordinal - acked
        self.ordinal, self.received = last.ordinal, last.received
        self.slow_start &= queue < 0.75 * self.TARGET
        if lost > 0 and self.fears_loss and last.ordinal > self.recovery_ends:
            self.cwnd, self.recovery_ends, self.slow_start = self.cwnd / 2, self.count, False
        elif self.slow_start:
            self.cwnd += acked
        else:
            self.cwnd += (self.TARGET - queue) / self.TARGET * acked / self.cwnd
        self.window = self.cwnd = max(2.0, min(self.cwnd, self.count - last.ordinal + 2 * acked + 1))
        self.rate = self.pace = self.cwnd / rtt


class FearlessLedbat(Ledbat):
    """LEDBAT without its reaction to packet loss."""

    fears_loss = False


class Bbr(Paced):
    """Like BBR v1, without ProbeRTT: pace at a cycling multiple of the best delivery rate of ten rounds."""

    STARTUP = 2.885
    CYCLE = (1.25, 0.75, 1, 1, 1, 1, 1, 1)
    makes_up_for_loss = False

    def __init__(self, fair_rate, rtt):
        super().__init__(fair_rate, rtt)
        self.history = deque(maxlen=1024)
        self.best = deque([self.rate], maxlen=10)
        self.min_rtt = math.inf
        self.round_ends = self.flat_rounds = self.phase = 0
        self.full_rate = self.phase_ends = 0.0
        self.draining = True
        self.loss = 0.0

    def on_acknowledged(self, samples, rtt, now):
        self.min_rtt = min(self.min_rtt, rtt)
        self.history.extend(samples)
        last = samples[-1]
        first = next((s for s in reversed(self.history) if s.sent <= last.sent - rtt), self.history[0])
        if last.sent > first.sent:
            delivered = last.received - first.received
            seconds = max(last.arrived - first.arrived, last.sent - first.sent)
            self.best[-1] = max(self.best[-1], delivered / seconds)
        self.rate = max(MIN_ESTIMATED_CELLS_PER_S, *self.best)
        if last.ordinal > self.round_ends:
            self.round_ends = self.count
            self.best.append(0.0)
            if self.rate >= 1.25 * self.full_rate and self.flat_rounds < 3:
                self.full_rate, self.flat_rounds = self.rate, 0
            else:
                self.flat_rounds += 1
        if self.makes_up_for_loss:
            oldest = self.history[0]
            loss = 1 - (last.received - oldest.received + 1) / (last.ordinal - oldest.ordinal + 1)
            self.rate /= 1 - min(0.35, loss)
        product = self.rate * self.min_rtt
        self.pace = self.rate * self._gain(self.count - last.ordinal, product, now)
        self.window = max(4.0, (self.STARTUP if self.flat_rounds < 3 else 2) * product)

    def _gain(self, in_flight, product, now):
        if self.flat_rounds < 3:
            return self.STARTUP
        self.draining &= in_flight > product
        if self.draining:
            return 1 / self.STARTUP
        if now > self.phase_ends:
            self.phase, self.phase_ends = self.phase + 1, now + self.min_rtt
        return self.CYCLE[self.phase % len(self.CYCLE)]


class CompensatedBbr(Bbr):
    """BBR with its rate raised to compensate for the measured packet loss, up to 35%."""

    makes_up_for_loss = True


class Hybrid(Paced):
    """The project's first controller, which corrects its rate by the measured queue, without prediction.

    Lost cells count as progress. The original's safeguard for short buffers and its timed drain are omitted.
    """

    def __init__(self, fair_rate, rtt):
        super().__init__(fair_rate, rtt)
        self.baseline = PathBaseDelay()
        self.history = deque(maxlen=1024)
        self.min_rtt = math.inf
        self.starting = True
        self.queued_at = 0.0

    def on_acknowledged(self, samples, rtt, now):
        self.min_rtt = min(self.min_rtt, rtt)
        self.history.extend(samples)
        last = samples[-1]
        queue = min(
            self.baseline.update_queue_delay(s, now) for s in samples if s.arrived > last.arrived - 0.05
        )
        span = max(0.2, self.min_rtt / 2)
        behind = (s for s in reversed(self.history) if s.arrived < last.arrived - span)
        if (first := next((s for s in behind if s.ordinal <= last.ordinal - 4), None)) is None:
            return
        cells, received = last.ordinal - first.ordinal, last.received - first.received
        seconds = last.arrived - first.arrived
        target = min(0.15, 0.06 + 0.2 / math.sqrt(cells / seconds))
        normal = min(0.35, 1 - (last.received + 17) / (last.ordinal + 20))
        if queue > target and 1 - received / cells > normal + 0.05 + 2 * math.sqrt(max(normal, 0.05) / cells):
            cells = received / (1 - normal)
        progress = cells / seconds
        loop = self.min_rtt + max(span, min(32, max(8, 0.4 * self.rate)) / progress)
        self.starting &= queue <= target
        if queue >= 0.7 * target or self.starting:
            self.queued_at = now
        search = min(0.25, 0.02 * ((now - self.queued_at) / loop) ** 2)
        wanted = progress * (3 if self.starting else max(0.5, 1 + 0.7 * (target - queue) / loop + search))
        self.rate = (
            max(self.rate, wanted)
            if self.starting or queue < 0.7 * target
            else max(MIN_ESTIMATED_CELLS_PER_S, wanted)
        )
        self.pace = self.rate
        self.window = 1.5 * self.rate * self.min_rtt + 8


CONTROLLERS = {
    "ours": BacklogCongestionController,
    "hybrid": Hybrid,
    "bbr": Bbr,
    "bbr-compensated": CompensatedBbr,
    "ledbat": Ledbat,
    "ledbat-fearless": FearlessLedbat,
}
