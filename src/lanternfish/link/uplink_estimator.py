"""Learns how fast the uplink really is.

A queue in our own modem delays the cells of every link alike, while a neighbour's trouble delays only its
own. So every neighbour reports, and the estimator acts when most of them agree. While the modem has a queue,
cells leave it at exactly its capacity, which the reports then reveal. The estimator then drains the queue,
settles just under that capacity, and raises the rate ever faster until a queue forms again. The modem is thus
nearly always busy, and yet often empty, which keeps the delay meters' baselines true.

journal/governor.md has the measurements behind the numbers.
"""

import math
from collections import deque
from collections.abc import Callable, Container
from statistics import median, median_high
from typing import NamedTuple

from lanternfish.host import TokenBucket
from lanternfish.link.cell import WIRE_BYTES

CEILING_FRACTION = 0.98
FIRST_RATE = 500_000.0  # without a ceiling or a remembered rate
MIN_RATE = 32_000.0

# Delay on every link may also be a new route, or a starved machine. So the rate is never cut by more than
# these factors below the best known. The smaller one applies while we use less than the whole rate, since
# sending little measures nothing.
DEEPEST_FALL = 32
UNPRESSED_FALL = 4

# If the loop is late, the shaper catches up by this much. As much may then queue in the modem, at every hop.
BURST_CELLS = 20
MIN_BURST, MAX_BURST = 0.005, 0.012

MIN_QUEUE = 0.035  # less than this may be jitter
DEEP_QUEUE = 0.08
HEAVY_LOSS = 0.5  # loss is heavy if no more than this fraction arrives
CONFIRM_AFTER = 0.1  # a queue must last this long, or it may be a stalled process
FEW_NEIGHBOURS = 2  # if only this many report a queue, it may be in their own lines
FEW_CONFIRM_AFTER = 1.0  # time for other neighbours to contradict them
EVIDENCE_SPAN = 0.8

READINGS_PER_S = 200  # how many we ask for. Twice as many are accepted
READING_BURST = 32
MAX_READINGS = 512  # beyond it the oldest is forgotten
STEP_TIME = 0.05
PRESSURE_SPAN = 0.3
FIRST_LAG = 0.25
MIN_DOUBLING = 0.15  # the least time in which the rate doubles, while searching for the capacity
BEST_KEPT = 0.95  # each cut multiplies the best known rate by this

SETTLE_FRACTION = 0.975  # of the capacity, after a cut
CREEP, SURGE = 0.005, 0.0003  # after t seconds, the climb has added CREEP * t + SURGE * t**4 to that
BLIND_AFTER = 1.5  # the climb stops after this long without a report, since the line may be down
SEARCH_ABOVE = 3  # at this many times the capacity with no queue, we search for it afresh
# The climb pauses at 4% over the capacity, because a queue takes most of a second to be reported and
# confirmed.
PLATEAU_AT, PLATEAU_LENGTH = 3.6, 1.6
HURRY_AFTER = 5.5  # seconds of climbing. A usual cycle is shorter, so the line must have got faster
MAX_DRAIN = 1.0
TELLING_DRAIN = 0.3  # a drain this long is enough to measure the modem's rate


class Reading(NamedTuple):
    sent_at: float
    sent_cells: int  # sent on all links, up to and including this cell
    queued_s: float
    neighbour: str
    arriving: float = 1.0  # the fraction of our cells that reach it, rounded up


class UplinkEstimator:
    def __init__(self, ceiling: float | None, ask_others: Callable[[Container[str], float], bool]) -> None:
        """`ask_others` pings neighbours other than those named, and says whether there were any."""
        self.ceiling = ceiling
        self.cuts = 0
        self._ask_others = ask_others
        self._readings: deque[Reading] = deque(maxlen=MAX_READINGS)  # of cells sent since the last drain
        self._drain_readings: deque[Reading] = deque(maxlen=MAX_READINGS)  # and of those sent during it
        self._intake = TokenBucket(READING_BURST)
        self._stamp_at = self._step_at = self._reported_at = -math.inf
        self._cut_at = self._drained_at = self._queue_seen_at = -math.inf
        self._asking_since = -math.inf  # when we asked others to confirm a queue
        self._queued_s = 0.0  # by the latest report
        self._held_back_s = 0.0  # time that cells waited for the shaper since the last step
        self._pressure = 0.0  # the fraction of recent time in which cells waited for the shaper
        self._lag = FIRST_LAG  # from sending a cell to reading its report
        self._capacity: float | None = None  # None while we are searching for it
        self._best = ceiling or FIRST_RATE  # the rate may climb back to this even while we send little
        self._calm_s = 0.0  # spent climbing since the last cut
        self._first_rate = self._best
        self._set(self._best)

    def set_ceiling(self, ceiling: float | None) -> None:
        self.ceiling = ceiling
        self._best = ceiling or self._best
        self._set(self.rate)

    @property
    def proven_rate(self) -> float | None:
        """What the line is known to carry: its measured capacity, or the rate before the latest doubling."""
        return self._capacity or (self.rate / 2 if self.rate > 2 * self._first_rate else None)

    def resume_from(self, rate: float) -> None:
        """Begins the search at a rate from an earlier run.

        The best known rate stays low, so the first cut can be deep if the machine has moved to a slower line.
        """
        self._first_rate = rate
        self._set(rate)

    def wants_stamp(self, now: float) -> bool:
        if now < self._stamp_at:
            return False
        self._stamp_at = now + 1 / READINGS_PER_S
        return True

    def held_back(self, seconds: float, now: float) -> None:
        """Notes that a cell must wait that long for the shaper, so a higher rate would be used."""
        self._held_back_s += seconds
        self._step(now)

    def observe(self, reading: Reading, now: float) -> None:
        if not self._intake.take(2 * READINGS_PER_S, now):
            return
        self._reported_at, self._queued_s = now, reading.queued_s
        self._lag += (min(now - reading.sent_at, 1.0) - self._lag) / 16
        if reading.sent_at >= self._drained_at:
            self._readings.append(reading)
            if reading.queued_s > MIN_QUEUE:
                self._queue_seen_at = now
        elif reading.sent_at >= self._cut_at:
            self._drain_readings.append(reading)
        self._step(now)

    def _set(self, rate: float) -> None:
        self.rate = min(max(rate, MIN_RATE / 2), CEILING_FRACTION * (self.ceiling or math.inf))
        self.spacing = WIRE_BYTES / self.rate  # seconds between cells
        self.burst_s = min(max(BURST_CELLS * self.spacing, MIN_BURST), MAX_BURST)

    def _step(self, now: float) -> None:
        elapsed = now - self._step_at
        if elapsed < STEP_TIME or now < self._drained_at:
            return
        suspect = self._queue_seen_at > self._step_at
        self._step_at = now
        needed_s, self._held_back_s = self._held_back_s, 0.0
        self._pressure += (min(1, needed_s / elapsed) - self._pressure) * min(1, elapsed / PRESSURE_SPAN)
        if suspect and (evidence := self._own_queue(now)):
            self._cut(evidence, now)
        else:
            self._climb(min(elapsed if self.rate < self._best else needed_s, elapsed, 4 * STEP_TIME), now)

    def _climb(self, seconds: float, now: float) -> None:
        if self._capacity is None:
            # The rate doubles only while reports are arriving, and the latest shows no deep queue.
            if now - self._reported_at < 2 * self._lag + STEP_TIME and self._queued_s < DEEP_QUEUE:
                self._set(self.rate * 2 ** (seconds / max(MIN_DOUBLING, 2 * self._lag)))
            return
        if now - self._reported_at > BLIND_AFTER:
            return
        self._calm_s += seconds * (2 if self._calm_s > HURRY_AFTER else 1)
        climbed_s = min(self._calm_s, max(PLATEAU_AT, self._calm_s - PLATEAU_LENGTH))
        fraction = SETTLE_FRACTION + CREEP * climbed_s + SURGE * climbed_s**4
        self._set(self._capacity * fraction)
        if fraction > SEARCH_ABOVE:
            self._capacity = None

    def _own_queue(self, now: float) -> list[Reading]:
        """The readings that show a queue in our own modem, oldest first. Empty if there is none."""
        since = max(reading.sent_at for reading in self._readings) - EVIDENCE_SPAN
        recent = sorted(reading for reading in self._readings if reading.sent_at > since)
        onsets: dict[str, float] = {}  # since when each neighbour has seen a queue
        calm: dict[str, float] = {}  # when each of the others last saw none
        for sent_at, _, queued_s, neighbour, arriving in recent:
            if queued_s > MIN_QUEUE:
                onsets.setdefault(neighbour, sent_at)
                calm.pop(neighbour, None)
            elif arriving > HEAVY_LOSS:  # with heavy loss, its baseline may be that of a full modem
                onsets.pop(neighbour, None)
                calm[neighbour] = sent_at
        asking_since, self._asking_since = self._asking_since, -math.inf
        if not onsets:
            return []
        onset = median(onsets.values())
        if len(onsets) <= 3 * sum(at >= onset for at in calm.values()):
            return []
        if len(onsets) <= FEW_NEIGHBOURS and self._ask_others(onsets, now):
            self._asking_since = asking_since if now - asking_since < 2 * FEW_CONFIRM_AFTER else now
            if now - self._asking_since < FEW_CONFIRM_AFTER:
                return []
        # A queue must last before we act, unless loss is heavy: an overflowing modem lets too few reports
        # through to show that.
        if recent[-1].sent_at - onset < CONFIRM_AFTER and _arriving(recent) > HEAVY_LOSS:
            return []
        return _credible(
            [each for each in recent if each.neighbour in onsets and each.queued_s > MIN_QUEUE / 2]
        )

    def _cut(self, evidence: list[Reading], now: float) -> None:
        # A full modem drops what it cannot hold, and by its delay alone seems to carry all that it is sent.
        capacity = min(self.rate * _arriving(evidence), _delivery_rate(evidence))
        queued_s = median(reading.queued_s for reading in evidence[-3:])
        # If the queue outlived the last drain, the rate at which it was served then is nearer the truth.
        outlived = self._capacity and evidence[0].sent_at < self._drained_at + EVIDENCE_SPAN / 2
        neighbours = {reading.neighbour for reading in evidence}
        draining = sorted(reading for reading in self._drain_readings if reading.neighbour in neighbours)
        queued = [reading for reading in draining if reading.queued_s > MIN_QUEUE]
        if outlived and queued and queued[-1].sent_at - queued[0].sent_at > TELLING_DRAIN / 2:
            capacity = min(capacity, _delivery_rate(queued))
        if self._pressure < 0.5:
            # A remembered rate may be that of another line, so the first cut does not start from it.
            trusted = self._best if not self.cuts and self._first_rate > self._best else self.rate
            capacity = max(
                capacity, trusted / 2, min(self._capacity or math.inf, self._best / UNPRESSED_FALL)
            )
        capacity = max(capacity, self._best / DEEPEST_FALL, MIN_RATE)

        # The queue has gone on growing since those cells left. At half rate it drains in twice its length.
        growth = min(2 * queued_s, (now - evidence[-1].sent_at) * (self.rate / capacity - 1))
        drain_s = max(2 * (queued_s + growth - MIN_QUEUE / 2), TELLING_DRAIN if outlived else 0)
        self._cut_at, self._drained_at = now, now + min(drain_s, MAX_DRAIN)
        self._step_at = self._queue_seen_at = self._drained_at - STEP_TIME
        self._capacity = capacity
        self._best = self.ceiling or max(BEST_KEPT * self._best, capacity)
        self._calm_s = 0.0
        self._readings.clear()
        self._drain_readings.clear()
        self.cuts += 1
        self._set(capacity / 2)


def _credible(readings: list[Reading]) -> list[Reading]:
    """Leaves out neighbours that see a far deeper queue than the rest: they have one of their own, or lie."""
    deepest = {each.neighbour: each.queued_s for each in sorted(readings, key=lambda each: each.queued_s)}
    limit = 2 * median_high(deepest.values()) + DEEP_QUEUE
    return [each for each in readings if deepest[each.neighbour] <= limit]


def _arriving(readings: list[Reading]) -> float:
    """The median over neighbours, each counted once, since one's loss may be its own or a lie."""
    return median_high({reading.neighbour: reading.arriving for reading in readings}.values())


def _delivery_rate(readings: list[Reading]) -> float:
    """The rate at which our cells left the modem's queue. It is a median, as some neighbours may be wrong."""
    half = len(readings) // 2
    rates = []
    for early, late in zip(readings, readings[half:], strict=False):
        took = late.sent_at + late.queued_s - early.sent_at - early.queued_s
        rates.append((late.sent_cells - early.sent_cells) * WIRE_BYTES / took if took > 0 else math.inf)
    return median(rates)
