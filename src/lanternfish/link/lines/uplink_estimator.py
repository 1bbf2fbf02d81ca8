"""Sets the rate at which the shaper sends, by putting the neighbours' reports to the line estimator.

Rates are in bytes per second.
"""

import math
from collections.abc import Callable, Container

from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.asking import RationedAsking
from lanternfish.link.lines.line import MIN_LINE_BYTES_PER_S, SURGE_S, LineEstimator
from lanternfish.link.lines.line import MIN_QUEUE_DELAY_S as MIN_QUEUE_DELAY_S
from lanternfish.link.lines.witnesses import NEIGHBOURS_PINGED_FOR_DELAY as NEIGHBOURS_PINGED_FOR_DELAY
from lanternfish.link.lines.witnesses import DelaySample, Witnesses

# The rate never exceeds this fraction of the configured ceiling. A relay's ceiling is what downloads run out
# of, so it keeps only enough to drain a burst from its modem.
USABLE_FRACTION_OF_RATE_LIMIT, USABLE_FRACTION_AT_RELAY = 0.98, 0.995
# The initial rate when no ceiling is configured and no rate was saved by an earlier run.
INITIAL_UPLINK_BYTES_PER_S = 500_000.0
MIN_PROVEN_FRACTION = 0.8  # A rate is proven once this part of it has been delivered.

# When the event loop runs late, the shaper may catch up with a burst of SHAPER_BURST_CELLS cells, clamped to
# between MIN_BURST_S and MAX_BURST_S seconds of traffic. Such a burst may queue in the modem at every hop of
# a circuit.
SHAPER_BURST_CELLS = 20
MIN_BURST_S, MAX_BURST_S = 0.005, 0.012

# When reports are late by this long plus so many cells, the line has probably slowed, and is holding the
# cells that would show it. Until they come, only OVERDUE_RATE_FRACTION of the rate is sent.
OVERDUE_S, OVERDUE_CELLS, OVERDUE_RATE_FRACTION = 0.1, 48, 0.125
ASK_AFTER_SILENCE_S = 0.4  # A slow line draws few cells back, so a busy node then pings for reports.

DELAY_SAMPLES_PER_S = 200  # The node requests at most this many delay samples per second.
RATE_UPDATE_INTERVAL_S = 0.05  # The rate is updated at most once in this many seconds.
# The fraction of time in which cells wait for the shaper is averaged over about this many seconds.
BACKLOG_AVERAGING_WINDOW_S = 0.3


class UplinkEstimator:
    """Chooses the uplink's sending rate. A relay yields to the household's traffic, and a user competes."""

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
        self._usable_fraction = USABLE_FRACTION_AT_RELAY if at_relay else USABLE_FRACTION_OF_RATE_LIMIT
        self._first_rate = ceiling or INITIAL_UPLINK_BYTES_PER_S
        self.line = LineEstimator(self._first_rate, yields=at_relay)
        ask_others = RationedAsking(ask_others, lambda: self.rate) if at_relay else ask_others
        self._witnesses = Witnesses(ask_others, at_relay=at_relay)
        self._step_at = self._heard_at = self._reported_at = -math.inf
        self._ask_others = ask_others
        # The seconds for which cells have waited for the shaper since the last update of the rate.
        self._held_back_s = 0.0
        self._pressure = 0.0  # The fraction of recent time in which cells waited for the shaper.
        self._downlink_limit = math.inf
        self._is_overdue = False
        self._queue_s = 0.0  # The delay that the neighbours last agreed on.
        self.set_ceiling(ceiling)

    def set_ceiling(self, ceiling: float | None) -> None:
        self.ceiling = ceiling
        self.line.ceiling = self._usable_fraction * (ceiling or math.inf)
        self._apply()

    def set_downlink_limit(self, rate: float) -> None:
        """Sends less than the line could, so that the senders slow down and leave room in the downlink."""
        self._downlink_limit = rate
        self._apply()

    @property
    def rate_without_downlink_limit(self) -> float:
        return min(self.line.rate, self.line.ceiling)

    @property
    def is_rationed(self) -> bool:
        """Whether a user's limit is below any line's rate, and so allows only a few cells a second."""
        return self.line.ceiling <= MIN_LINE_BYTES_PER_S and not self.line.yields

    @property
    def cuts(self) -> int:
        return self.line.cuts

    @property
    def proven_rate(self) -> float | None:
        """A rate that the uplink is known to carry, or None if there is no evidence yet.

        This is the measured capacity or, during the search, the rate before the latest doubling. Light
        traffic leaves either a guess, so it counts only if about as much has been delivered.
        """
        rate = self.line.capacity or (self.rate / 2 if self.rate > 2 * self._first_rate else math.inf)
        return rate if MIN_PROVEN_FRACTION * rate <= self.line.most_delivered else None

    def resume_from_saved_rate(self, rate: float) -> None:
        """Starts the search for the capacity from a rate that an earlier run saved."""
        self._first_rate = self.line.rate = self.line.most_delivered = rate
        self._apply()

    def on_shaper_delay(self, seconds: float, now: float) -> None:
        """Records that a cell must wait `seconds` for the shaper, which shows demand for a higher rate."""
        self._held_back_s += seconds
        self.on_tick(now)

    def on_delay_sample(self, sample: DelaySample, now: float) -> None:
        self._witnesses.add(sample, now)
        self._heard_at = now
        # A very deep queue excuses a late report only once it has been agreed.
        excused_s = min(sample.queued_s, self._queue_s + SURGE_S)
        self._reported_at = max(self._reported_at, sample.sent_at + excused_s)
        self.on_tick(now)

    def on_link_lost(self, now: float) -> None:
        """Stops waiting for reports that cannot come, so that there is room to open other links."""
        self._reported_at, self._pressure, self._is_overdue = now, 0.0, False
        self._apply()

    def on_tick(self, now: float) -> None:
        elapsed = now - self._step_at
        if elapsed < RATE_UPDATE_INTERVAL_S:
            return
        weight = min(1, elapsed / BACKLOG_AVERAGING_WINDOW_S)
        self._pressure += (min(1, self._held_back_s / elapsed) - self._pressure) * weight
        self._step_at, self._held_back_s = now, 0.0
        limited, reading = self._pressure >= 0.5, self._witnesses.reading(now)
        if reading and limited and not reading.delivered:
            reading = reading._replace(delivered=self.rate)
        # No report can lower a rate that is below any line's, and the pings alone would fill it.
        if limited and now > self._heard_at + ASK_AFTER_SILENCE_S and not self.is_rationed:
            self._heard_at = now
            self._ask_others((), now)
        rate = self.line.update(reading if reading and reading.delivered else None, limited, now)
        self._queue_s = reading.queue_s if reading else self._queue_s
        if not limited or self.line.yields:  # A relay's neighbour could slow it by falling silent.
            self._reported_at = now
        patience_s = self.line.lag_s + OVERDUE_S + OVERDUE_CELLS * CELL_WIRE_BYTES / rate
        self._is_overdue = now > self._reported_at + patience_s
        self._apply()

    def _apply(self) -> None:
        self.rate = min(self.rate_without_downlink_limit, self._downlink_limit)
        if self._is_overdue:
            self.rate = max(OVERDUE_RATE_FRACTION * self.rate, min(self.rate, MIN_LINE_BYTES_PER_S))
        self.spacing = CELL_WIRE_BYTES / self.rate  # The interval between cells, in seconds.
        self.burst_s = min(max(SHAPER_BURST_CELLS * self.spacing, MIN_BURST_S), MAX_BURST_S)
