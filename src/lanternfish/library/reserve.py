"""The file with which a daemon reserves room for its database.

If a download fills the home's disk, the file is deleted to make room for the request that pauses or discards
that download. It also makes room to record a refusal, a restriction or a takedown.
"""

import contextlib
import os
from collections.abc import Callable
from typing import TypeVar

from lanternfish import system
from lanternfish.runtime.errors import Refused, is_due_to_full_disk
from lanternfish.runtime.home import Home

DISK_RESERVE_FILE = "library.reserve"
DISK_RESERVE_BYTES = 128 << 10

ResultT = TypeVar("ResultT")


def make_reserve(home: Home) -> None:
    """Reserves the room, if the disk has it."""
    path = home.path / DISK_RESERVE_FILE
    with contextlib.suppress(OSError):
        system.ensure_owner_only_file(path)
        system.write_file_at_offset(path, 0, os.urandom(DISK_RESERVE_BYTES), DISK_RESERVE_BYTES)


def release_reserve(home: Home) -> None:
    (home.path / DISK_RESERVE_FILE).unlink(missing_ok=True)


def drawing_on_reserve(home: Home, step: Callable[[], ResultT]) -> ResultT:
    """Repeats a step that finds the disk full in the reserved room, which the daemon takes again later."""
    try:
        return step()
    except (OSError, Refused) as error:
        if not (is_due_to_full_disk(error) and (home.path / DISK_RESERVE_FILE).exists()):
            raise
    release_reserve(home)
    return step()
