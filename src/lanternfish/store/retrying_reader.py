"""Waits out brief read errors, such as those from a loose cable, before a replacement is looked for."""

import errno
from pathlib import Path
from typing import Any, cast

from lanternfish.store.disk import Disk

# A read error counts as lasting after this many failures. Callers wait several seconds between attempts.
MAX_READ_ATTEMPTS = 3

UNREADABLE_ERRORS = errno.EIO, errno.EBADMSG


class RetryingReader:
    """Reads files, and reports an I/O error as retryable until the same read has failed repeatedly."""

    def __init__(self, disk: Disk, reference_file: Path | None = None) -> None:
        """`reference_file` is another file on the same disk.

        While that file is unreadable too, the whole disk is at fault, and failures are not counted.
        """
        self._disk = disk
        self._reference_file = reference_file
        # For each file, the first offset that failed to read and the number of failures so far.
        self._failures: dict[Path, tuple[int, int]] = {}

    def read(self, path: Path, offset: int, size: int) -> bytes:
        try:
            content = self._disk.read(path, offset, size)
        except OSError as error:
            if error.errno not in UNREADABLE_ERRORS:
                raise
            if self._disk_is_readable():
                bad_offset, failures = self._failures.get(path, (offset, 0))
                self._failures[path] = bad_offset, failures + 1
                if failures + 1 >= MAX_READ_ATTEMPTS:
                    raise
            raise OSError(errno.EAGAIN, "the disk could not be read", str(path)) from error
        if self._failures and self._failures.get(path, (None,))[0] == offset:
            self._failures.pop(path, None)
        return content

    def _disk_is_readable(self) -> bool:
        try:
            if self._reference_file:
                self._disk.read(self._reference_file, 0, 1)
        except OSError as error:
            return error.errno not in UNREADABLE_ERRORS
        return True


class _RetryingDisk:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.read = RetryingReader(disk).read

    def __getattr__(self, name: str) -> Any:
        return getattr(self._disk, name)


def with_retried_reads(disk: Disk) -> Disk:
    """Returns the same disk, read through a `RetryingReader`. Use it only in jobs that are retried."""
    return cast(Disk, _RetryingDisk(disk))
