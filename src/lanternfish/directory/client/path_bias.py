"""How many of our circuits each guard lets through, as in Tor's path-bias check.

A guard can fail every circuit whose middle is not an accomplice, and blame the middle. So every failure at
the first or second hop counts against the guard, whoever is blamed. That only moves circuits among the guards
in use and never brings in a new one, so it is no way to herd a user.

It can also let the circuit open, and then cut it. That counts too, until a peer has been told of the circuit.
From then on the peer could have cut it, so the guard is not blamed. But neither does it gain a free place.
"""

import math

from lanternfish.host import trim

SUCCESS_EWMA_WEIGHT = 0.1  # the weight of each new circuit in the moving average
FAILURE_DECAY_S = (
    600.0  # failures fade by a factor of e in this time, or a guard that got no circuits would stay out
)
MAX_TRACKED_GUARDS = 64  # then the least recently used is forgotten

# The user is warned of a guard that lets through less than this fraction of what another does.
WARN_BELOW_SUCCESS_RATIO = 0.4


class PathBias:
    def __init__(self) -> None:
        self._failures: dict[bytes, tuple[float, float]] = {}  # the fraction that failed, and when
        self.cut_circuit_load: dict[bytes, float] = {}  # by guard, for circuits that somebody else cut

    def count(self, guard_id: bytes, opened: bool, now: float) -> None:
        success = self.success(guard_id, now)
        self._record(guard_id, success + SUCCESS_EWMA_WEIGHT * (opened - success), now)

    def retract(self, guard_id: bytes, now: float) -> None:
        """Turns a circuit that was counted as opened into a failure."""
        self._record(guard_id, max(0.0, self.success(guard_id, now) - SUCCESS_EWMA_WEIGHT), now)

    def count_cut_circuit(self, guard_id: bytes, life_left: float) -> None:
        """Goes on counting a cut circuit as open, or the guard that cuts the most would get the next."""
        self.cut_circuit_load[guard_id] = self.cut_circuit_load.pop(guard_id, 0.0) + life_left
        trim(self.cut_circuit_load, MAX_TRACKED_GUARDS)

    def reduce_cut_circuit_load(self, part: float) -> None:
        """We closed this part of our open circuits, and would have closed as many of those that were cut."""
        self.cut_circuit_load = {id: places * (1 - part) for id, places in self.cut_circuit_load.items()}

    def success(self, guard_id: bytes, now: float) -> float:
        failures, then = self._failures.get(guard_id, (0.0, now))
        return 1 - failures * math.exp((then - now) / FAILURE_DECAY_S)

    def weight_factor(self, guard_id: bytes, now: float) -> float:
        """The factor on a guard's weight.

        Guards are balanced by their open circuits, so it takes the square to halve the attempts through a
        guard that opens half of them.
        """
        return self.success(guard_id, now) ** 2

    def _record(self, guard_id: bytes, success: float, now: float) -> None:
        self._failures.pop(guard_id, None)
        self._failures[guard_id] = 1 - success, now
        trim(self._failures, MAX_TRACKED_GUARDS)
