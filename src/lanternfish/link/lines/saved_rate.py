"""Keeps the measured rate of an uplink without a ceiling, so that the next run starts from it."""

from lanternfish.host import Host
from lanternfish.link.lines.uplink_estimator import UplinkEstimator

# The key "uplink rate" is never read, because release 0.2.0 saved rates there that no line had carried.
SAVED_UPLINK_RATE_KEY = "delivered uplink rate"
SAVE_RATE_AFTER_CHANGE_FACTOR = 1.25


class SavedRate:
    """Gives the estimator the saved rate, and saves the rate again whenever it has changed much."""

    def __init__(self, host: Host, estimator: UplinkEstimator) -> None:
        self._host, self._estimator = host, estimator
        self._saved = int.from_bytes(host.load_saved_value(SAVED_UPLINK_RATE_KEY) or b"")
        if self._saved and estimator.ceiling is None:
            estimator.resume_from_saved_rate(self._saved)

    def review(self) -> None:
        rate, factor = self._estimator.proven_rate, SAVE_RATE_AFTER_CHANGE_FACTOR
        if rate is None or self._estimator.ceiling is not None:
            return
        if not self._saved / factor < rate < self._saved * factor:
            self._saved = round(rate)
            self._host.save_value(SAVED_UPLINK_RATE_KEY, self._saved.to_bytes(8))
