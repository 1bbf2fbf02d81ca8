"""Handles a damaged file in the home folder, by renaming it and warning the user."""

import contextlib
import itertools
import logging
import os
import sqlite3
from pathlib import Path

from lanternfish import system

log = logging.getLogger(__name__)

_SET_ASIDE = "%s is damaged, and has been set aside as %s. %s"

# SQLite may quote corrupt bytes in its error message, which Python then fails to decode.
DATABASE_ERRORS = (sqlite3.Error, UnicodeDecodeError)

# These SQLite errors are caused by the machine, and may be temporary. Any other error is treated as
# corruption, which has too many forms to list.
_TRANSIENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_READONLY,
)


def is_database_corruption(error: Exception) -> bool:
    """Whether an error means that a database file is corrupt, as opposed to temporarily unavailable."""
    return (
        not isinstance(error, OSError)
        and getattr(error, "sqlite_errorcode", 0) & 0xFF not in _TRANSIENT_ERROR_CODES
    )


def quarantine_damaged_file(path: Path, consequence: str, *, in_place: bool = False) -> None:
    """Renames a damaged file, and logs a warning.

    With `in_place` the file is copied instead, so that a crash before it is rewritten loses nothing.
    """
    aside = _unused_name(path)
    # Another command that uses this home may have renamed the file first.
    with contextlib.suppress(FileNotFoundError):
        if in_place:
            _copy(path, aside)
        else:
            path.rename(aside)
        log.warning(_SET_ASIDE, path, aside.name, consequence)


def replace_damaged_file(path: Path, draft: Path, consequence: str) -> None:
    """Puts `draft` in the place of a damaged file, in one step, and logs a warning."""
    aside = _unused_name(path)
    try:
        try:
            os.link(path, aside)  # Unlike a copy, this frees no block that holds a key before it is erased.
        except OSError:
            _copy(path, aside := _unused_name(path))
        system.rename_replacing(draft, path)
    except OSError:
        aside.unlink(missing_ok=True)  # The caller tries again.
        raise
    system.fsync_path(path.parent.resolve())
    log.warning(_SET_ASIDE, path, aside.name, consequence)


def _copy(path: Path, to: Path) -> None:
    system.ensure_owner_only_file(to)
    to.write_bytes(path.read_bytes())


def _unused_name(path: Path) -> Path:
    names = (path.with_name(f"{path.name}.damaged-{number}") for number in itertools.count(1))
    return next(name for name in names if not os.path.lexists(name))


def erase_quarantined_copies(path: Path) -> None:
    """Overwrites and deletes the files that repairs of `path` have left, or warns that it cannot."""
    for aside in [*path.parent.glob(f"{path.name}.damaged-*"), *path.parent.glob(f".draft-{path.name}-*")]:
        try:
            erase_copy(aside, path)
        except OSError as error:
            log.warning("Cannot erase %s: %s. Delete it, since it holds old keys.", aside, error.strerror)


def erase_copy(copy: Path, original: Path) -> None:
    """Overwrites and deletes a copy of a file that holds secrets."""
    # Where the disk has no room to overwrite the file, it can still delete it.
    with contextlib.suppress(OSError):
        # A kill can leave it as a second name of the original.
        if not copy.samefile(original):
            with open(copy, "r+b") as file:
                file.write(bytes(os.fstat(file.fileno()).st_size))
                file.flush()
                os.fsync(file.fileno())
    copy.unlink(missing_ok=True)
