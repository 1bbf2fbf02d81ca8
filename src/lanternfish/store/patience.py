"""Tells a transient read error, such as a loose cable's, from a bad sector.

Taking the first for damage would drop good pieces, of which ours may be the last copy. Waiting for the second
would hold a download up for ever.
"""

import errno
from pathlib import Path

from lanternfish.store.disk import Disk

# Callers wait for some seconds between tries.
TRIES = 3

_UNREADABLE = errno.EIO, errno.EBADMSG


class Patience:
    """Reads like a disk, but says "try again" until one spot has failed repeatedly on a disk that answers."""

    def __init__(self, disk: Disk, witness: Path | None = None) -> None:
        """`witness` is another file on the same disk. While it fails too, no failure counts."""
        self._disk = disk
        self._witness = witness
        self._failures: dict[Path, tuple[int, int]] = {}  # each file's first bad offset, and its failures

    def read(self, path: Path, offset: int, size: int) -> bytes:
        spot, failures = self._failures.get(path, (offset, 0))
        try:
            content = self._disk.read(path, offset, size)
        except OSError as error:
            if error.errno not in _UNREADABLE:
                raise
            if self._disk_answers():
                self._failures[path] = spot, failures + 1
                if failures + 1 >= TRIES:
                    raise
            raise OSError(errno.EAGAIN, "the disk could not be read", str(path)) from error
        if spot == offset:
            self._failures.pop(path, None)
        return content

    def _disk_answers(self) -> bool:
        try:
            if self._witness:
                self._disk.read(self._witness, 0, 1)
        except OSError as error:
            return error.errno not in _UNREADABLE
        return True
