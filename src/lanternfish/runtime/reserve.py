"""Space that is set aside on the disk, so that one value can still be saved when the disk is full.

A database needs new space for every write. These two files are instead overwritten in place, in turn, so that
a power cut during a write leaves the previous value.
"""

import contextlib
import struct
import zlib
from pathlib import Path

from lanternfish import system

# The files have room for a value that is this much larger than the last one that was saved normally.
RESERVE_GROWTH_FACTOR = 1.5
RESERVE_GROWTH_BYTES = 16_384

_HEADER = struct.Struct(">QII")  # A sequence number, and the value's length and checksum.


class DiskReserve:
    """Two preallocated files that hold the last value that could not be saved normally."""

    def __init__(self, beside: Path) -> None:
        self._paths = [beside.with_name(f"{beside.name}-reserve{number}") for number in range(2)]

    def make_room(self, size: int) -> None:
        """Enlarges the files, if they are nearly too small for a value of this size and the disk has room."""
        for path in self._paths:
            with contextlib.suppress(OSError):
                system.ensure_owner_only_file(path)
                if (present := path.stat().st_size) < int(
                    size * RESERVE_GROWTH_FACTOR
                ) + RESERVE_GROWTH_BYTES:
                    with open(path, "ab") as file:
                        file.write(bytes(2 * (size + RESERVE_GROWTH_BYTES) - present))
                    system.fsync_path(path)
                    system.fsync_path(path.parent)

    def load(self) -> bytes:
        """Returns the last value that was written whole, or an empty one."""
        return self._newest()[1]

    def save(self, value: bytes) -> bool:
        """Writes the value over the older of the two. Returns False if the disk refuses even that."""
        number, saved = self._newest()
        try:
            # A value that is found there already may be only in the cache, after a sync that failed.
            number += value != saved
            with open(self._paths[number % 2], "r+b") as file:
                file.write(_HEADER.pack(number, len(value), _checksum(number, value)) + value)
            system.fsync_path(self._paths[number % 2])
        except OSError:
            return False
        return True

    def _newest(self) -> tuple[int, bytes]:
        found = [(0, b"")]
        for path in self._paths:
            with contextlib.suppress(OSError, struct.error):
                content = path.read_bytes()
                number, size, checksum = _HEADER.unpack_from(content)
                if _checksum(number, value := content[_HEADER.size :][:size]) == checksum:
                    found.append((number, value))
        return max(found)


def _checksum(number: int, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(number.to_bytes(8)))
