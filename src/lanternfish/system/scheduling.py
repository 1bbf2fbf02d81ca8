"""What a process can ask of the operating system's scheduler without privileges."""

import contextlib
import platform
import subprocess
import sys
import threading

# The numbers of Linux's `sched_setattr`, which few C libraries name. `sched_getattr` has the next one.
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274, "riscv64": 274}
# `struct sched_attr` has 48 bytes, and its `sched_runtime` begins at the 24th.
_SET_SLICE = """
import ctypes, struct, sys
call, thread, slice_ns = map(int, sys.argv[1:])
syscall, attributes = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(48)
if syscall(call + 1, thread, attributes, 48, 0) == 0:
    struct.pack_into("Q", attributes, 24, slice_ns)
    syscall(call, thread, attributes, 0)
"""


def ask_for_short_slices(seconds: float) -> None:
    """Lets this thread interrupt other programs when it wakes, in return for running this long at a time.

    Its share of the processor stays the same. Only Linux 6.12 and later take notice. A child process asks on
    its behalf, because a sandbox that forbids the request may kill whoever makes it, as systemd's does.
    """
    if sys.platform == "linux" and sys.maxsize > 2**32 and (call := _SCHED_SETATTR.get(platform.machine())):
        numbers = call, threading.get_native_id(), round(seconds * 1e9)
        with contextlib.suppress(OSError):
            subprocess.run(
                [sys.executable, "-ISc", _SET_SLICE, *map(str, numbers)], stderr=subprocess.DEVNULL
            )
