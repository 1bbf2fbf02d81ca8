"""Measures a relay's memory use, so that it can shed load before it breaks its memory budget."""

import gc
import logging
from collections.abc import Callable

from lanternfish.host import budget
from lanternfish.node.relay import RelayNode
from lanternfish.system import resident_bytes

log = logging.getLogger(__name__)

WEIGH_EVERY = 0.5


def keep_weighing(node: RelayNode, now: float, weigh: Callable[[], int] = resident_bytes) -> None:
    def look(now: float) -> None:
        timer.set(now + WEIGH_EVERY)
        before, resident = node.host.room, weigh()
        node.weighed(resident, now)
        if node.host.room < before:
            log.warning(
                "This relay has grown to %d MiB, so it is shedding load to stay within %d MiB.",
                resident // budget.MIB,
                budget.BUDGET // budget.MIB,
            )
            node.host.timer(lambda now: gc.collect(), now)  # closed links are reference cycles

    timer = node.host.timer(look, now)
