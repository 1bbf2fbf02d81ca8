"""Keeps a program's forked children from holding its lock or its connections once it has been killed."""

import os
import sys
from collections.abc import Callable

_descriptors: dict[object, int] = {}


def keep_from_children(descriptor: int) -> Callable[[], object]:
    """Call the returned function before closing the descriptor."""
    _descriptors[key := object()] = descriptor
    return lambda: _descriptors.pop(key, None)


def _replace_in_child() -> None:
    with open(os.devnull) as nothing:
        while _descriptors:
            os.dup2(nothing.fileno(), _descriptors.popitem()[1], inheritable=False)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_replace_in_child)
