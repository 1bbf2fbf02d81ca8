"""What a process can ask of the operating system's scheduler without privileges."""

import ctypes
import platform
import struct
import sys

# The numbers of Linux's `sched_setattr`, which few C libraries name. `sched_getattr` has the next one.
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274, "riscv64": 274}
_ATTRIBUTES_SIZE, _SLICE_NS_AT = 48, 24  # Of `struct sched_attr`, and its `sched_runtime`.


def ask_for_short_slices(seconds: float) -> None:
    """Lets this thread interrupt other programs when it wakes, in return for running this long at a time.

    Its share of the processor stays the same. Only Linux 6.12 and later take notice.
    """
    if sys.platform == "linux" and sys.maxsize > 2**32 and (call := _SCHED_SETATTR.get(platform.machine())):
        syscall, attributes = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(_ATTRIBUTES_SIZE)
        if syscall(call + 1, 0, attributes, _ATTRIBUTES_SIZE, 0) == 0:
            struct.pack_into("Q", attributes, _SLICE_NS_AT, round(seconds * 1e9))
            syscall(call, 0, attributes, 0)
