"""The mount points that this home has saved to, so that no download begins on a bare mount point.

A command that works alone keeps no list of its downloads, so this is all that it knows of an earlier run.
"""

import contextlib
import errno
import hashlib
import os
from pathlib import Path

from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import LocalDisk, mount_point


class MountCheckingDisk(LocalDisk):
    """Makes no folder where a disk is missing. It is for programs that begin downloads by themselves."""

    def __init__(self, home: Home) -> None:
        self._home = home

    def make_folder(self, path: Path) -> None:
        if not self.stat(path) and (cause := missing_disk_message(self._home, path)):
            raise OSError(errno.ENODEV, cause)
        super().make_folder(path)


def remember_disk(home: Home, folder: Path) -> None:
    point = Path(mount_point(folder))
    with contextlib.suppress(OSError, Refused):  # a full home must not stop a download
        if point != point.parent and not (home.path / _marker(point)).exists():
            home.write(_marker(point), "")


def missing_disk_message(home: Home, folder: Path) -> str | None:
    """What to tell somebody whose folder is under a mount point that is now bare, or has gone."""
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


def _marker(point: Path) -> str:
    return f"disk-{hashlib.sha256(bytes(point)).hexdigest()[:16]}"
