"""Tracks the fraction of circuits that succeed through each guard, like Tor's path-bias check.

A malicious guard can fail every circuit whose middle relay is not an accomplice, and blame the middle relay.
Every failure at the first or second hop therefore counts against the guard, whichever relay is blamed. The
count only shifts circuits among the guards already in use and never selects a new guard, so an attacker
cannot use it to steer a user to the attacker's guard.

A guard can also let a circuit open and then cut it. That counts against the guard too, until a peer has been
told about the circuit. After that the peer could have cut the circuit, so the guard is not blamed, but the
circuit still counts towards the guard's load.
"""

import math

from lanternfish.host import evict_oldest_entries

SUCCESS_EWMA_WEIGHT = 0.1  # The weight of each new circuit in the moving average of a guard's success rate.
# A guard's failure rate decays by a factor of e in this time. Otherwise a guard that gets no circuits could
# never recover.
FAILURE_DECAY_S = 600.0
MAX_TRACKED_GUARDS = 64  # When more guards than this are tracked, the least recently used is forgotten.

# The user is warned about a guard whose circuit success rate is below this fraction of the best guard's.
WARN_BELOW_SUCCESS_RATIO = 0.4


class PathBias:
    """Records each guard's circuit success rate, so that a guard that fails circuits gets fewer of them."""

    def __init__(self) -> None:
        # Each guard's circuit failure rate, and the time at which it was updated.
        self._failures: dict[bytes, tuple[float, float]] = {}
        # For each guard, the circuits that another party cut but that still count towards the guard's load.
        self.cut_circuit_load: dict[bytes, float] = {}

    def record_build_outcome(self, guard_id: bytes, opened: bool, now: float) -> None:
        success = self.success_rate(guard_id, now)
        self._record(guard_id, success + SUCCESS_EWMA_WEIGHT * (opened - success), now)

    def reclassify_as_failure(self, guard_id: bytes, now: float) -> None:
        """Reclassifies a circuit that was counted as a success as a failure."""
        self._record(guard_id, max(0.0, self.success_rate(guard_id, now) - SUCCESS_EWMA_WEIGHT), now)

    def count_cut_circuit(self, guard_id: bytes, life_left: float) -> None:
        """Keeps counting a circuit that was cut towards its guard's load.

        Otherwise the guard that cuts the most circuits would seem the least loaded, and would get the most
        new ones.
        """
        self.cut_circuit_load[guard_id] = self.cut_circuit_load.pop(guard_id, 0.0) + life_left
        evict_oldest_entries(self.cut_circuit_load, MAX_TRACKED_GUARDS)

    def reduce_cut_circuit_load(self, part: float) -> None:
        """Discounts the cut circuits after the user has closed the fraction `part` of its open circuits.

        The user would have closed the same fraction of the circuits that were cut.
        """
        self.cut_circuit_load = {id: places * (1 - part) for id, places in self.cut_circuit_load.items()}

    def success_rate(self, guard_id: bytes, now: float) -> float:
        failures, then = self._failures.get(guard_id, (0.0, now))
        return 1 - failures * math.exp((then - now) / FAILURE_DECAY_S)

    def weight_factor(self, guard_id: bytes, now: float) -> float:
        """Returns the factor by which a guard's success rate scales its weight.

        Guards are balanced by their open circuits, so the success rate must be squared to halve the attempts
        through a guard that opens only half of its circuits.
        """
        return self.success_rate(guard_id, now) ** 2

    def _record(self, guard_id: bytes, success: float, now: float) -> None:
        self._failures.pop(guard_id, None)
        self._failures[guard_id] = 1 - success, now
        evict_oldest_entries(self._failures, MAX_TRACKED_GUARDS)
