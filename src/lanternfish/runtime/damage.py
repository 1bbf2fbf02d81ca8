"""What becomes of a damaged file in the home: it is kept under another name, and its owner is told."""

import contextlib
import itertools
import logging
import os
import sqlite3
from pathlib import Path

from lanternfish import system

log = logging.getLogger(__name__)

# SQLite may quote the damage in its complaint, which Python then fails to decode.
DATABASE_ERRORS = (sqlite3.Error, UnicodeDecodeError)

# These errors are the machine's, and may be transient. Any other is damage, which has too many forms to list.
_TRANSIENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_READONLY,
)


def is_damage(error: Exception) -> bool:
    """Whether the fault is in a database's own bytes."""
    return (
        not isinstance(error, OSError)
        and getattr(error, "sqlite_errorcode", 0) & 0xFF not in _TRANSIENT_ERROR_CODES
    )


def set_aside(path: Path, consequence: str, *, in_place: bool = False) -> None:
    """Renames a damaged file. With `in_place` it is copied, so a crash before the rewrite loses nothing."""
    names = (path.with_name(f"{path.name}.damaged-{number}") for number in itertools.count(1))
    aside = next(name for name in names if not os.path.lexists(name))
    with contextlib.suppress(FileNotFoundError):  # another command in this home got there first
        if in_place:
            system.touch_private(aside)
            aside.write_bytes(path.read_bytes())
        else:
            path.rename(aside)
        log.warning("%s is damaged, and has been set aside as %s. %s", path, aside.name, consequence)
