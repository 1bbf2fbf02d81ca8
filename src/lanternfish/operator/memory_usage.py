"""Measures a relay's memory use, so that it can shed load before it breaks its memory budget."""

import gc
import logging
from collections.abc import Callable

from lanternfish.host import budget
from lanternfish.node.relay import RelayNode
from lanternfish.runtime.driver import GC_THRESHOLDS
from lanternfish.system import resident_bytes

log = logging.getLogger(__name__)

WEIGH_EVERY = 0.25

# A full garbage collection stops every circuit, for up to 200 ms. Closed circuits and links are freed without
# one, so a relay smaller than this has none. Above it they resume, in case an attacker has found a way to
# make reference cycles. That leaves ample room below the size at which the relay would shed load.
FULL_COLLECTIONS_ABOVE = 128 * budget.MIB
NEVER = 2**31 - 1  # as a threshold of the collector


def keep_weighing(node: RelayNode, now: float, weigh: Callable[[], int] = resident_bytes) -> None:
    def look(now: float) -> None:
        timer.set(now + WEIGH_EVERY)
        before, resident = node.host.room, weigh()
        node.weighed(resident, now)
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
    if resident > FULL_COLLECTIONS_ABOVE:
        gc.set_threshold(*GC_THRESHOLDS)
        return
    gc.set_threshold(*GC_THRESHOLDS[:2], NEVER)
    # The collector's own trigger counts allocations less deallocations. In a steady relay those cancel, so by
    # the time that it fires, every queued cell and every recent circuit is still young and must be examined.
    gc.collect(1)
