"""The log of fixity checks. Every function here blocks."""

import contextlib
import errno
import json
import re
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from lanternfish import system
from lanternfish.store import LOCAL_DISK, PartialCopySize

FIXITY_LOG_NAME = "fixity.log"
FIXITY_COPIES_NAME = "fixity.copies"
# The event that `read_entries` yields in the place of a damaged line.
UNREADABLE_EVENT = "unreadable"
MAX_ORDER_DIGITS = 18  # An entry's `order` is about the Unix time in milliseconds. A longer one is ignored.
_ORDER = re.compile(rb', "order": ([0-9]{1,%d})[,}]' % MAX_ORDER_DIGITS)
_FIRST_TAIL_BYTES = 4096
_SECTOR_BYTES = 4096
MAX_BAD_SECTORS = 16  # Each may take the disk seconds, so a log that has more is read no further.


class _Entry(msgspec.Struct):
    """The fields that readers of the log rely on. A line that does not fit them has been damaged."""

    event: str
    path: str
    time: str
    root: str | None = None
    download: str | None = None
    message: str | None = None
    part: PartialCopySize | None = None
    moves: int = 0  # How many declared moves had begun or ended at the path.
    order: int | None = None  # It rises with each entry that a home writes. Earlier releases wrote none.


class FixityLog:
    """The append-only log of fixity checks, with one JSON object per line. It has paths, but no links."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def append_entry(self, entry: dict[str, Any]) -> None:
        system.ensure_owner_only_file(self.path)
        with open(self.path, "ab") as log:
            # If a crash left the last line unfinished, start a new line so that this entry stays readable.
            torn = log.tell() and LOCAL_DISK.read(LOCAL_DISK.resolve(self.path), log.tell() - 1, 1) != b"\n"
            log.write(b"\n" * torn + json.dumps(entry | {"crc": _checksum(entry)}).encode() + b"\n")
        LOCAL_DISK.sync(LOCAL_DISK.resolve(self.path))

    def read_entries(self, *, with_unreadable: bool = False) -> Iterator[dict[str, Any]]:
        """Yields the entries that are well-formed, oldest first."""
        with contextlib.suppress(FileNotFoundError), open(self.path, "rb") as log:
            for line in _lines_of(log):
                if entry := _parse(line):
                    yield entry
                elif with_unreadable and line.strip():
                    yield {"event": UNREADABLE_EVENT}

    def ends_with_damage(self) -> bool:
        """Whether the last line is unreadable. It reads no more than it must."""
        entry, tail, lines = LOCAL_DISK.stat(path := LOCAL_DISK.resolve(self.path)), 0, [b""]
        while entry and tail < entry.size and not lines[1:]:
            tail = min(entry.size, max(_FIRST_TAIL_BYTES, 4 * tail))
            lines = LOCAL_DISK.read(path, entry.size - tail, tail).rstrip().split(b"\n")
        return bool(lines[-1]) and not _parse(lines[-1])

    def last_order(self) -> int:
        """Returns the `order` of the last entry that has one, or 0. It reads no more than it must."""
        with contextlib.suppress(OSError):
            entry, tail = LOCAL_DISK.stat(path := LOCAL_DISK.resolve(self.path)), 0
            while entry and tail < entry.size:
                tail = min(entry.size, max(_FIRST_TAIL_BYTES, 4 * tail))
                if orders := _ORDER.findall(LOCAL_DISK.read(path, entry.size - tail, tail)):
                    return int(orders[-1])
        return 0

    def last_check_times(self) -> dict[str, str]:
        """Returns the time of the most recent complete check of each path."""
        times, unfinished = {}, set()
        for entry in self.read_entries():
            path = entry["path"]
            if entry.get("unfinished"):
                unfinished.add(path)
            # Earlier releases did not mark a failure that had read nothing.
            elif entry["event"] == "checked" or path in unfinished:
                unfinished.discard(path)
                times[path] = entry["time"]
        return times


def _lines_of(log: BinaryIO) -> Iterator[bytes]:
    """Yields a log's lines, and a damaged one in the place of each stretch that the disk cannot read."""
    offset = bad_sectors = 0
    while True:
        try:
            if not (line := log.readline()):
                return
        except OSError as error:
            if (
                error.errno not in (errno.EIO, errno.EBADMSG)
                or (bad_sectors := bad_sectors + 1) > MAX_BAD_SECTORS
            ):
                raise
            log.seek(offset + len(line := bytes(_SECTOR_BYTES)))
        offset += len(line)
        yield line


def _parse(line: bytes) -> dict[str, Any] | None:
    """Returns a line's entry, or None if the line is damaged."""
    try:
        entry: dict[str, Any] = json.loads(line)
        msgspec.convert(entry, _Entry)
        checksum = entry.pop("crc", None)  # Earlier releases wrote none.
        return entry if checksum in (None, _checksum(entry)) else None
    except (ValueError, RecursionError, msgspec.ValidationError):
        return None


def _checksum(entry: dict[str, Any]) -> int:
    """Leaves out the time, which readers must doubt anyway, since the clock may have been wrong."""
    return zlib.crc32(json.dumps(entry | {"time": None}, sort_keys=True).encode())
