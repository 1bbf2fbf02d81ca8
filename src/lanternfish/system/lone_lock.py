"""Keeps a lock from outliving a killed process, one of whose threads still waits for a hung disk.

The system closes a descriptor only once every thread that shares it has ended. So the lock is moved to a
thread that shares none, and that waits for nothing else.
"""

import ctypes
import os
import signal
import sys
import threading
from collections.abc import Callable

_IS_LINUX = sys.platform == "linux"  # The call of this name on FreeBSD cannot unshare.
_CLOSE_RANGE_UNSHARE = 2
_LAST_DESCRIPTOR = ctypes.c_uint(-1)


def hold_apart(descriptor: int) -> Callable[[], None] | None:
    """Has a thread hold a copy of a descriptor until the returned function is called. It needs Linux 5.9."""

    def hold() -> None:
        if sys.platform == "linux":
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        if close_range(descriptor + 1, _LAST_DESCRIPTOR, _CLOSE_RANGE_UNSHARE):
            is_settled.release()
            return
        os.closerange(0, descriptor)
        is_apart.append(True)
        is_settled.release()
        is_released.acquire()
        os.close(descriptor)

    def release() -> None:
        if is_released.locked():
            is_released.release()
        thread.join()

    if not hasattr(libc := ctypes.CDLL(None), "close_range") or not _IS_LINUX:
        return None
    close_range, is_apart = libc.close_range, list[bool]()
    is_settled, is_released = threading.Lock(), threading.Lock()
    is_settled.acquire(), is_released.acquire()
    (thread := threading.Thread(target=hold, name="lock", daemon=True)).start()
    is_settled.acquire()
    return release if is_apart else None
