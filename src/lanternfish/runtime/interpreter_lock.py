"""Decides how long the event loop and the worker threads keep the interpreter's lock from each other."""

import sys

# The loop would otherwise wait for Python's default of 5 ms after every system call.
GIL_SWITCH_INTERVAL_S = 0.0002

# Each handover stops both threads for a wake-up. At a user that moves this many datagrams, workers hash all
# the time, and longer slices make the transfer faster (journal/fast-lines.md).
BULK_DATAGRAMS_PER_S, BULK_GIL_SWITCH_INTERVAL_S = 10_000, 0.001


def share_interpreter_lock(bulk_datagrams_per_s: float) -> None:
    is_bulk = bulk_datagrams_per_s >= BULK_DATAGRAMS_PER_S
    sys.setswitchinterval(BULK_GIL_SWITCH_INTERVAL_S if is_bulk else GIL_SWITCH_INTERVAL_S)
