"""Learns how fast the uplink really is.

A queue in our own modem delays the cells of every link alike, while a neighbour's trouble delays only its
own. So neighbours are witnesses, and the governor acts when most of them agree. While the modem has a
queue, cells leave it at exactly its capacity, which the reports then reveal. The governor drains the
queue, settles just under that capacity, and creeps up ever faster until a queue forms again. The modem is
thus nearly always busy, and yet often empty, which keeps the gauges' idea of "no queue" true.
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import median
from typing import NamedTuple

from lanternfish.link.allowance import Allowance
from lanternfish.link.cell import WIRE_BYTES

CEILING_SHARE = 0.98
FIRST_RATE = 500_000.0  # without a ceiling
LOWEST_RATE = 32_000.0

QUEUE_S = 0.035  # less than this may be jitter
CONFIRM_S = 0.1  # a queue must last this long, or it may be a stalled process
LONE_CONFIRM_S = 0.6  # time for other neighbours to contradict a lone witness
EVIDENCE_S = 0.8

SAMPLE_EVERY_S = 0.005
STEP_S = 0.05

SETTLE_SHARE = 0.975  # of the capacity, after a cut
OVERFLOW_SHARE = 0.6  # of the last estimate, when cutting to it did not shorten the queue
SEARCH_ABOVE = 1.3  # times the capacity with no queue yet: the estimate is obsolete


class Sample(NamedTuple):
    sent_at: float
    sent_cells: int  # on all links, up to this one
    queued_s: float
    witness: str


class Governor:
    def __init__(self, ceiling: float | None, ask_others: Callable[[str, float], bool]) -> None:
        """`ask_others` has neighbours other than the one named report soon, and says if there are any."""
        self.ceiling = ceiling
        self.cuts = 0
        self._ask_others = ask_others
        self._samples: deque[Sample] = deque(maxlen=round(2 * EVIDENCE_S / SAMPLE_EVERY_S))
        self._stamp_at = self._step_at = self._held_back_at = -math.inf
        self._intake = Allowance(32)
        self._lag = 0.25  # from sending a cell to reading its report
        self._capacity: float | None = None  # None while searching
        self._best = ceiling or FIRST_RATE  # the rate may return to this without being needed
        self._calm_s = 0.0  # spent climbing since the last cut
        self._drained_at = -math.inf
        self._last_queue_s = 0.0
        self._set(self._best)

    def set_ceiling(self, ceiling: float | None) -> None:
        self.ceiling = ceiling
        self._set(self.rate)

    def wants_stamp(self, now: float) -> bool:
        if now < self._stamp_at:
            return False
        self._stamp_at = now + SAMPLE_EVERY_S
        return True

    def held_back(self, now: float) -> None:
        """A cell is waiting for the shaper, so a higher rate would be used."""
        self._held_back_at = now
        self._step(now)

    def observe(self, sample: Sample, now: float) -> None:
        self._lag += (min(now - sample.sent_at, 1.0) - self._lag) / 16
        if sample.sent_at >= self._drained_at and self._intake.take(2 / SAMPLE_EVERY_S, now):
            self._samples.append(sample)
        self._step(now)

    def _set(self, rate: float) -> None:
        self.rate = min(max(rate, LOWEST_RATE), CEILING_SHARE * (self.ceiling or math.inf))
        self.spacing = WIRE_BYTES / self.rate

    def _step(self, now: float) -> None:
        elapsed = now - self._step_at
        if self._drained_at > self._step_at and now >= self._drained_at:
            elapsed = STEP_S
        if elapsed < STEP_S or now < self._drained_at:
            return
        self._step_at = now
        if evidence := self._own_queue(now):
            self._cut(evidence, now)
        else:
            self._climb(min(elapsed, 4 * STEP_S), now)

    def _climb(self, elapsed: float, now: float) -> None:
        needed = now - self._held_back_at <= elapsed
        if self._capacity is None:
            if needed or self.rate < self._best:
                self._set(self.rate * 2 ** (elapsed / max(0.15, 2 * self._lag)))
            return
        if needed or self.rate < self._best:
            self._calm_s += elapsed
        share = SETTLE_SHARE + 0.005 * self._calm_s + 0.0003 * self._calm_s**4
        self._set(self._capacity * share)
        if share > SEARCH_ABOVE:
            self._capacity = None

    def _own_queue(self, now: float) -> list[Sample]:
        """The samples that show a queue in our own modem, oldest first. Empty if there is none."""
        if not any(sample.queued_s > QUEUE_S for sample in self._samples):
            self._samples.clear()
            return []
        newest = max(sample.sent_at for sample in self._samples)
        recent = sorted(sample for sample in self._samples if sample.sent_at > newest - EVIDENCE_S)
        onsets: dict[str, float] = {}
        calm: dict[str, float] = {}
        for sent_at, _, queued_s, witness in recent:
            if queued_s > QUEUE_S:
                onsets.setdefault(witness, sent_at)
                calm.pop(witness, None)
            else:
                onsets.pop(witness, None)
                calm[witness] = sent_at
        if not onsets:
            return []
        onset = median(onsets.values())
        if len(onsets) <= 3 * sum(at >= onset for at in calm.values()):
            return []
        lone = len(onsets) == 1 and self._ask_others(next(iter(onsets)), now)
        if newest - onset < (LONE_CONFIRM_S if lone else CONFIRM_S):
            return []
        return [sample for sample in recent if sample.witness in onsets and sample.queued_s > QUEUE_S / 2]

    def _cut(self, evidence: list[Sample], now: float) -> None:
        half = len(evidence) // 2
        pairs = zip(evidence[: len(evidence) - half], evidence[half:], strict=True)
        capacity = min(self.rate, median(_delivery_rate(early, late) for early, late in pairs))
        queued_s = median(sample.queued_s for sample in evidence[-5:])
        if (
            self._capacity
            and evidence[0].sent_at < self._drained_at + 0.3
            and queued_s > 0.7 * self._last_queue_s > QUEUE_S
        ):
            # A full modem drops what it cannot hold, and then the reports overstate its rate.
            capacity = min(capacity, OVERFLOW_SHARE * self._capacity)
        if now - self._held_back_at > 1:
            capacity = max(capacity, self.rate / 2)  # we sent too little to have measured anything

        # The queue has gone on growing since those cells left. At half rate it drains in twice its length.
        growth = (now - evidence[-1].sent_at) * (self.rate / capacity - 1)
        self._drained_at = now + 2 * min(0.5, queued_s + min(growth, 4 * queued_s) - QUEUE_S / 2)
        self._capacity = max(capacity, LOWEST_RATE)
        self._best = max(self._best, capacity)
        self._last_queue_s = queued_s
        self._calm_s = 0.0
        self._samples.clear()
        self.cuts += 1
        self._set(capacity / 2)


def _delivery_rate(early: Sample, late: Sample) -> float:
    took = late.sent_at + late.queued_s - early.sent_at - early.queued_s
    return max(1, late.sent_cells - early.sent_cells) * WIRE_BYTES / max(took, 1e-3)
