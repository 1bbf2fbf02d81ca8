"""Measures a relay's memory use, so that the relay can shed load before it exceeds its memory budget."""

import gc
import logging
import math
from collections.abc import Callable

from lanternfish.host import budget
from lanternfish.node.relay import RelayNode
from lanternfish.runtime.driver import GC_THRESHOLDS
from lanternfish.system import release_free_memory, resident_memory_bytes

log = logging.getLogger(__name__)

MEMORY_CHECK_INTERVAL_S = 0.25

# A relay that uses less memory than this runs no full garbage collections, because each pauses every circuit
# for up to 200 ms, and closed circuits and links are freed without one. Above this size, full collections
# resume, in case an attacker has found a way to create reference cycles. The size is well below that at which
# the relay sheds load.
FULL_GC_ABOVE_BYTES = 128 * budget.MIB
UNREACHABLE_GC_THRESHOLD = 2**31 - 1  # A garbage collector threshold so high that it is never reached.

# The allocator seldom returns freed memory unasked, so a process stays large after the load that made it
# grow. While a relay's limits are low, it asks at this interval. If it asked at once, a flood could make it
# shed its circuits several times a second.
RELEASE_MEMORY_INTERVAL_S = 60.0

# A process may stay large even so. This long after it last shed load, a relay therefore restores its limits,
# and reuses that memory. It sheds load again if it grows by more than the margin. The wait then doubles, so
# that repeated floods gain very little.
RESTORE_LIMITS_AFTER_S = 60.0
REGROWTH_MARGIN_BYTES = budget.MIB

# Above the largest size, the limits must stay low. A process that has shed its load, and has stayed that
# large for this long although it kept asking the allocator, can get its memory back only by starting again.
RESTART_AFTER_S = 600.0


class _Restoration:
    """Decides when the memory that a relay has grown to no longer counts against its limits."""

    def __init__(self) -> None:
        self._accepted = 0
        self._wait_s = RESTORE_LIMITS_AFTER_S
        self._due = self._release_at = self._restart_at = math.inf

    def on_load_shed(self, now: float) -> None:
        self._due, self._release_at = now + self._wait_s, now + RELEASE_MEMORY_INTERVAL_S

    def release_memory_if_due(self, now: float) -> None:
        if now >= self._release_at:
            self._accepted, self._release_at = 0, now + RELEASE_MEMORY_INTERVAL_S
            release_free_memory()

    def needs_restart(self, resident: int, now: float) -> bool:
        """Returns True once if only a restart helps. It does not help a process that never was smaller."""
        if resident <= budget.MAX_RESIDENT_BYTES:
            self._restart_at = now + RESTART_AFTER_S
        if is_due := now >= self._restart_at:
            self._restart_at = math.inf
        return is_due

    def size_that_counts(self, resident: int, now: float) -> int:
        if now >= self._due and resident <= budget.MAX_RESIDENT_BYTES:
            self._accepted = min(resident + REGROWTH_MARGIN_BYTES, budget.MAX_RESIDENT_BYTES)
            self._due, self._wait_s = math.inf, 2 * self._wait_s
        return resident if resident > self._accepted else min(resident, budget.MEMORY_WITH_FULL_TABLES_BYTES)


def monitor_memory(
    node: RelayNode,
    now: float,
    weigh: Callable[[], int] = resident_memory_bytes,
    restart: Callable[[float], object] | None = None,
) -> None:
    def look(now: float) -> None:
        timer.set(now + MEMORY_CHECK_INTERVAL_S)
        if node.host.room < 1:
            restoration.release_memory_if_due(now)
        before, resident = node.host.room, weigh()
        node.on_memory_measured(restoration.size_that_counts(resident, now), now)
        _keep_collections_short(resident)
        if restart and restoration.needs_restart(resident, now):
            log.warning("This relay cannot give back the memory that a flood took, so it is starting again.")
            restart(now)
        if node.host.room < before:
            restoration.on_load_shed(now)
            log.warning(
                "This relay has grown to %d MiB, so it is shedding load to stay within %d MiB.",
                resident // budget.MIB,
                budget.MEMORY_BUDGET_BYTES // budget.MIB,
            )
            # A full collection is scheduled, because uncollected garbage may be what made the relay grow.
            node.host.timer(lambda now: gc.collect(), now)

    restoration = _Restoration()
    timer = node.host.timer(look, now)


def _keep_collections_short(resident: int) -> None:
    if resident > FULL_GC_ABOVE_BYTES:
        gc.set_threshold(*GC_THRESHOLDS)
        return
    gc.set_threshold(*GC_THRESHOLDS[:2], UNREACHABLE_GC_THRESHOLD)
    # The young generations are collected on a timer. Python's own trigger counts allocations minus
    # deallocations, which cancel out in a steady relay. By the time that it fired, the collector would have
    # to scan every queued cell and recent circuit at once.
    gc.collect(1)
