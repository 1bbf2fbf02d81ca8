"""Distinguishes a transient read error, such as one from a loose cable, from a bad sector.

Treating a transient error as damage would discard good pieces, which may be the last copy anywhere. Treating
a bad sector as transient would stall a download for ever.
"""

import errno
from pathlib import Path

from lanternfish.store.disk import Disk

# A read error counts as permanent after this many failures. Callers wait several seconds between attempts.
TRIES = 3

_UNREADABLE = errno.EIO, errno.EBADMSG


class Patience:
    """Reads files, and reports an I/O error as retryable until the same read has failed repeatedly."""

    def __init__(self, disk: Disk, witness: Path | None = None) -> None:
        """`reference_file` is another file on the same disk.

        While that file is unreadable too, the whole disk is at fault, and failures are not counted.
        """
        self._disk = disk
        self._witness = witness
        # For each file, the first offset that failed to read and the number of failures so far.
        self._failures: dict[Path, tuple[int, int]] = {}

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
