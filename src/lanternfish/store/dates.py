"""Compares files' dates, and records the one that each downloaded file had when it was last verified.

Disk corruption leaves a file's size and modification time unchanged, whereas an edit changes them. If this
record is itself damaged, corruption can only be mistaken for an edit, in which case the user is asked before
the file is repaired.
"""

import struct
from collections.abc import Mapping
from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store.disk import Disk, EntryKind, FileStat
from lanternfish.store.source import read_or_empty_if_damaged

DATES_FILE = "dates"
_DATE = struct.Struct("<q")  # A modification time in nanoseconds. Zero means that no time has been recorded.
_FAT_TIME_STEP_NS = 10_000_000
_TIME_ZONE_STEP_NS = 15 * 60 * 10**9
_MAX_TIME_ZONE_SHIFT_NS = 26 * 3600 * 10**9  # From UTC-12 to UTC+14.
# The steps to which a copy's date may be rounded: by FAT and zip, tar, exFAT, some programs, and NTFS.
_DATE_STEPS_NS = 2 * 10**9, 10**9, _FAT_TIME_STEP_NS, 10**6, 1000, 100, 1


def is_same_date(one: int, other: int) -> bool:
    """Whether two modification times (ns) may be the same one, seen from different time zones.

    FAT stores local time, so all its dates move when the clocks change or the disk travels.
    """
    shift = abs(one - other)
    return shift % _TIME_ZONE_STEP_NS == 0 and shift <= _MAX_TIME_ZONE_SHIFT_NS


def is_date_of_copy(copy: int, original: int) -> bool:
    """Whether a modification time (ns) may be another, after a disk or an archive has rounded it."""
    step = _step_of(copy)
    return any(is_same_date(copy, one) for one in (original - original % step, original + -original % step))


def phase_of(date: int) -> int:
    """Returns the part of a date that is the same in every time zone."""
    return date % _TIME_ZONE_STEP_NS


def phases_of_original(copy: int) -> list[tuple[int, int]]:
    """Returns the inclusive ranges in which the `phase_of` lies of any date that a copy's may stem from."""
    phase, slack = phase_of(copy), _step_of(copy) - 1
    return [(one - slack, one + slack) for one in ([phase] if phase else [0, _TIME_ZONE_STEP_NS])]


def _step_of(date: int) -> int:
    return next(step for step in _DATE_STEPS_NS if date % step == 0)


def reports_writes(entry: FileStat, identity: tuple[int, int]) -> bool:
    """Whether a file's change time can be relied on to show a write that kept the date.

    FAT and exFAT keep none. Systems report the creation time or the date instead, in steps of 10 ms.
    """
    return identity[1] >= entry.modified and identity[1] % _FAT_TIME_STEP_NS != 0


class ModificationTimes:
    """The modification times recorded in one download's staging folder, read once at construction."""

    def __init__(self, disk: Disk, staging: Path, manifest: Manifest) -> None:
        self._disk = disk
        self._path = staging / DATES_FILE
        self._manifest = manifest
        size = _DATE.size * len(manifest.files)
        self._stored = read_or_empty_if_damaged(disk, self._path, 0, size).ljust(size, b"\0")
        self._saved = disk.stat(staging / "saved")

    def looks_edited(self, file: int, entry: FileStat) -> bool:
        """Whether the file's type, size or modification time has changed since it was last verified."""
        if entry[:2] != (EntryKind.FILE, self._manifest.files[file].size):
            return True
        recorded: int = _DATE.unpack_from(self._stored, _DATE.size * file)[0]
        if recorded:
            return not is_same_date(recorded, entry.modified)
        # Earlier releases recorded no modification times. An unedited file from such a release is no newer
        # than the `saved` marker file.
        return self._saved is not None and entry.modified > self._saved.modified

    def record(self, verified: Mapping[int, FileStat | None]) -> None:
        """Records the modification times of verified files. The caller must sync the staging folder."""
        dates = bytearray(self._stored)
        for file, entry in verified.items():
            if entry:
                _DATE.pack_into(dates, _DATE.size * file, entry.modified)
        if dates != self._stored:
            self._disk.write(self._path, 0, bytes(dates), len(dates))
            self._disk.sync(self._path)
