"""Remembers the mount points that downloads were saved to, to detect a disk that is no longer mounted.

Without this, a download could start writing into the empty mount point. A command that runs without the
daemon keeps no list of downloads, so these markers are its only record of earlier runs.
"""

import contextlib
import errno
import hashlib
import os
import sqlite3
from collections.abc import Callable
from itertools import takewhile
from pathlib import Path

from lanternfish.manifest import MAX_MANIFEST_BYTES
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.store import LOCAL_DISK, STAGING_FOLDER, LocalDisk, downloads_saved_in_folder, mount_point
from lanternfish.store.saved import download_records_in_folder
from lanternfish.store.source import DISCONNECTED_DISK_ERRORS
from lanternfish.system import surroundings


class CallersDisk(LocalDisk):
    """A local disk whose new files and folders follow the umask of whoever has asked for them."""

    def __init__(self, umask: int | None) -> None:
        self._umask = None if umask is None or umask == surroundings.umask() else umask

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        if self._umask is not None:
            surroundings.create_under_umask(path, self._umask, is_folder=False)
        super().write(path, offset, content, length)

    def make_folder(self, path: Path) -> None:
        if self._umask is not None:
            surroundings.create_under_umask(path, self._umask, is_folder=True)
        super().make_folder(path)

    def lock(self, path: Path) -> Callable[[], None]:
        if self._umask is not None:
            surroundings.create_under_umask(path, self._umask, is_folder=False)
        return super().lock(path)

    def open_database(self, path: Path) -> sqlite3.Connection:
        """SQLite by itself would let no group write to a new file, whatever the umask."""
        if (umask := surroundings.umask() if self._umask is None else self._umask) is not None:
            surroundings.create_under_umask(path, umask, is_folder=False)
        return super().open_database(path)

    def make_folder_and_parents(self, path: Path) -> None:
        for folder in reversed([*takewhile(lambda one: not one.is_dir(), (path, *path.parents))]):
            CallersDisk.make_folder(self, folder)


class MountCheckingDisk(CallersDisk):
    """A local disk that refuses to create folders under the mount point of a disconnected disk.

    It is used by programs that start downloads without a user present.
    """

    def __init__(self, home: Home, umask: int | None = None) -> None:
        super().__init__(umask)
        self._home = home

    def make_folder(self, path: Path) -> None:
        if not self.stat(path) and (cause := missing_disk_message(self._home, path)):
            raise OSError(errno.ENODEV, cause)
        super().make_folder(path)


def remember_mount_point(home: Home, folder: Path) -> None:
    point = Path(mount_point(folder))
    # A download must still start if the home folder's disk is full.
    with contextlib.suppress(OSError, Refused):
        if point != point.parent and not (home.path / _marker(point)).exists():
            home.write_file_atomically(_marker(point), "")


def missing_disk_message(home: Home, folder: Path) -> str | None:
    """Returns an error message if a folder is on a previously used disk that is not mounted, or else None."""
    folder, mounted = Path(os.path.realpath(folder)), Path(mount_point(folder))
    for point in folder, *folder.parents:
        if point == mounted:
            break
        if (home.path / _marker(point)).exists() and not (point.is_dir() and os.listdir(point)):
            return (
                f"the disk that was mounted at {point} is not there: reconnect it. "
                "If that is now meant to be a plain folder, put any file in it"
            )
    return None


def why_disk_is_unfit(home: Home, folder: Path, replaced: str | None, *, is_update: bool) -> str | None:
    """Says why nothing can be decided about a destination yet: its disk is absent, or gives errors."""
    try:
        LOCAL_DISK.stat(folder / STAGING_FOLDER)
        if cause := missing_disk_message(home, folder):
            return cause
        if is_update or replaced:
            _read_saved_records(folder, replaced)
    except (OSError, ValueError) as error:  # The request itself reports any other error.
        if isinstance(error, OSError) and error.errno in DISCONNECTED_DISK_ERRORS:
            return f"{describe_os_error(error)}. Nothing is lost: check the disk and its connection"
    return None


def _read_saved_records(folder: Path, name: str | None) -> None:
    """Raises the error of a record that cannot be read, unless another is there to be replaced."""
    if not any(name in (None, one.manifest.name) for one in downloads_saved_in_folder(folder, named=name)):
        for record in download_records_in_folder(folder, named=name):
            if record.saved and LOCAL_DISK.stat(record.path / "manifest"):
                LOCAL_DISK.read(record.path / "manifest", 0, MAX_MANIFEST_BYTES)


def _marker(point: Path) -> str:
    return f"disk-{hashlib.sha256(bytes(point)).hexdigest()[:16]}"
