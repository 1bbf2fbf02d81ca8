"""Measures a relay's memory use, so that it can shed load before it breaks its memory budget."""

import gc
import logging
from collections.abc import Callable

from lanternfish.host import budget
from lanternfish.node.relay import RelayNode
from lanternfish.runtime.driver import GC_THRESHOLDS
from lanternfish.system import resident_bytes

log = logging.getLogger(__name__)

MEMORY_CHECK_INTERVAL_S = 0.25

# A full garbage collection stops every circuit, for up to 200 ms. Closed circuits and links are freed without
# one, so a relay smaller than this has none. Above it they resume, in case an attacker has found a way to
# make reference cycles. That leaves ample room below the size at which the relay would shed load.
FULL_GC_ABOVE_BYTES = 128 * budget.MIB
UNREACHABLE_GC_THRESHOLD = 2**31 - 1  # as a threshold of the collector


def monitor_memory(node: RelayNode, now: float, weigh: Callable[[], int] = resident_bytes) -> None:
    def look(now: float) -> None:
        timer.set(now + MEMORY_CHECK_INTERVAL_S)
        before, resident = node.host.room, weigh()
        node.on_memory_measured(resident, now)
        _keep_collections_short(resident)
        if node.host.room < before:
            log.warning(
                "This relay has grown to %d MiB, so it is shedding load to stay within %d MiB.",
                resident // budget.MIB,
                budget.BUDGET // budget.MIB,
            )
            node.host.timer(lambda now: gc.collect(), now)  # garbage may be what has made it grow

    timer = node.host.timer(look, now)


def _keep_collections_short(resident: int) -> None:
    if resident > FULL_GC_ABOVE_BYTES:
        gc.set_threshold(*GC_THRESHOLDS)
        return
    gc.set_threshold(*GC_THRESHOLDS[:2], UNREACHABLE_GC_THRESHOLD)
    # The collector's own trigger counts allocations less deallocations. In a steady relay those cancel, so by
    # the time that it fires, every queued cell and every recent circuit is still young and must be examined.
    gc.collect(1)
