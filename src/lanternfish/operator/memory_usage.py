"""Weighs a relay's own process, so that it can shed load before it breaks its memory budget."""

import gc
import logging
import resource
import sys
from collections.abc import Callable
from pathlib import Path

from lanternfish.host import budget
from lanternfish.node.relay import RelayNode

log = logging.getLogger(__name__)

WEIGH_EVERY = 0.5


def resident_bytes() -> int:
    """Where the system tells only the most that the process has ever weighed, that serves."""
    try:
        return int(Path("/proc/self/statm").read_bytes().split()[1]) * resource.getpagesize()
    except OSError:
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)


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
            node.host.timer(lambda now: gc.collect(), now)  # closed links are cycles

    timer = node.host.timer(look, now)
