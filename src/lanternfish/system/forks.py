"""Keeps a program's forked children from holding its lock or its connections once it has been killed."""

import contextlib
import os
import sys
from collections.abc import Callable

_descriptors: dict[int, os.stat_result] = {}


def keep_from_children(descriptor: int) -> Callable[[], object]:
    """Call the returned function before closing the descriptor."""
    _descriptors[descriptor] = found = os.fstat(descriptor)
    return lambda: _descriptors.get(descriptor) is found and _descriptors.pop(descriptor)


def _replace_in_child() -> None:
    with open(os.devnull) as nothing:
        while _descriptors:
            descriptor, found = _descriptors.popitem()
            # The garbage collector may have closed it, and its number may since have gone to another file.
            with contextlib.suppress(OSError):
                if os.path.samestat(os.fstat(descriptor), found):
                    os.dup2(nothing.fileno(), descriptor, inheritable=False)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_replace_in_child)
