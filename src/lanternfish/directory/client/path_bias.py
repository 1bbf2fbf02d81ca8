"""How many of our circuits each guard lets through, as in Tor's path-bias check.

A guard can fail every circuit whose middle is not an accomplice, and blame the middle. So every failure at
the first or second hop counts against the guard, whoever is blamed. That only moves circuits among the guards
in use and never brings in a new one, so it is no way to herd a user.
"""

import math

from lanternfish.host import trim

NEWS_WEIGHT = 0.1  # the weight of each new circuit in the moving average
MEMORY = 600.0  # failures fade by a factor of e in this time, or a guard that got no circuits would stay out
MAX_RECORDS = 64  # then the least recently used is forgotten

# The user is warned of a guard that lets through less than this fraction of what another does.
SUSPICIOUS_BELOW = 0.4


class PathBias:
    def __init__(self) -> None:
        self._failures: dict[bytes, tuple[float, float]] = {}  # the fraction that failed, and when

    def count(self, guard_id: bytes, opened: bool, now: float) -> None:
        success = self.success(guard_id, now)
        self._failures.pop(guard_id, None)
        self._failures[guard_id] = 1 - (success + NEWS_WEIGHT * (opened - success)), now
        trim(self._failures, MAX_RECORDS)

    def success(self, guard_id: bytes, now: float) -> float:
        failures, then = self._failures.get(guard_id, (0.0, now))
        return 1 - failures * math.exp((then - now) / MEMORY)

    def appeal(self, guard_id: bytes, now: float) -> float:
        """The factor on a guard's weight.

        Guards are balanced by their open circuits, so it takes the square to halve the attempts through a
        guard that opens half of them.
        """
        return self.success(guard_id, now) ** 2
