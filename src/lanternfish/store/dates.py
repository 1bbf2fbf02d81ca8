"""Compares files' dates, and records the one that each downloaded file had when it was last verified.

Disk corruption leaves a file's size and modification time unchanged, whereas an edit changes them. If this
record is itself damaged, corruption can only be mistaken for an edit, in which case the user is asked before
the file is repaired.

A copy gives all files new inodes, and FAT moves all dates when the clocks change. So if one file alone has a
new inode, or a date that has moved by a time zone, somebody has written it, and it is not repaired unasked.
"""

import contextlib
import struct
import sys
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store.disk import (
    Disk,
    EntryKind,
    Examined,
    FileStat,
    examine_files,
    join_manifest_path,
    store_record,
)
from lanternfish.store.source import read_or_empty_if_damaged

DATES_FILE = "dates"
# The record has each file's modification time in nanoseconds, and then each one's inode number. Zero means
# that the number is not known.
_NUMBER = struct.Struct("<q")
_GENERATION_SHIFT = 31  # An inode's generation is mixed into its number, since ext4 reuses a number at once.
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
        self._draft, self._final = staging / "draft", join_manifest_path(staging.parent.parent, manifest.name)
        size = 2 * _NUMBER.size * len(manifest.files)
        self._stored = read_or_empty_if_damaged(disk, self._path, 0, size).ljust(size, b"\0")
        self._numbers = array("q", self._stored)
        if sys.byteorder == "big":
            self._numbers.byteswap()
        self._saved = disk.stat(staging / "saved")

    def looks_edited(self, file: int, entry: FileStat) -> bool:
        """Whether the file's type, size or modification time has changed since it was last verified."""
        if entry[:2] != (EntryKind.FILE, self._manifest.files[file].size):
            return True
        if recorded := self._recorded(file)[0]:
            return not is_same_date(recorded, entry.modified)
        # Earlier releases recorded no modification times. An unedited file from such a release is no newer
        # than the `saved` marker file.
        return self._saved is not None and entry.modified > self._saved.modified

    def may_be_edited(self, file: int, entry: FileStat) -> bool:
        """Whether there is any sign that a saved file was written, so that a repair needs consent."""
        if self.looks_edited(file, entry):
            return True
        drift = self._drift(file, entry)
        return any(drift) and 0 < self._drifts[0, False] >= self._drifts[drift]

    def may_be_written(self, path: Path, entry: FileStat) -> bool:
        """Whether a saved file's change time allows that it has been written since it was saved."""
        identity = self._disk.inode_and_ctime(path)
        return not (self._saved and identity[1] < self._saved.modified and reports_writes(entry, identity))

    def record_as_edited(self, files: Iterable[int]) -> None:
        """Makes these files look edited from now on, by recording dates that they do not have."""
        numbers = bytearray(self._stored)
        for file in files:
            _NUMBER.pack_into(numbers, self._offsets(file)[0], self._recorded(file)[0] - 1)
        store_record(self._disk, self._path, bytes(numbers))

    def is_outdated(self, file: int, entry: FileStat) -> bool:
        """Whether a saved file's record should be renewed if the file is intact."""
        return self.looks_edited(file, entry) or any(self._drift(file, entry))

    def touched_since_record(self, files: Sequence[int]) -> Iterator[int]:
        """Yields the files, except saved ones that the disk shows to be as they were at the last record."""
        record = self._disk.stat(self._path)
        for file, found in self._examine(self._final, files):
            if not (found and self._is_untouched(file, found, record)):
                yield file

    def _is_untouched(self, file: int, found: Examined, record: FileStat | None) -> bool:
        (entry, (inode, changed)), (date, number) = found, self._recorded(file)
        is_same = entry.modified == date and (inode - number) % (1 << _GENERATION_SHIFT) == 0
        return bool(is_same and record and changed < record.modified and reports_writes(*found))

    def record(self, verified: Mapping[int, FileStat | None]) -> None:
        """Records the modification times of verified files. The caller must sync the staging folder."""
        numbers, inodes, record = bytearray(self._stored), dict[int, int](), self._disk.stat(self._path)
        for root in filter(self._disk.stat, (self._draft, self._final)):
            for file, found in self._examine(root, [file for file in verified if not inodes.get(file)]):
                if found and found[0] == verified[file]:
                    known = self._is_untouched(file, found, record) and self._recorded(file)[1]
                    inodes[file] = known or self._number(self._place(root, file), *found[1])
        for file, entry in verified.items():
            if entry:
                date_at, inode_at = self._offsets(file)
                _NUMBER.pack_into(numbers, date_at, entry.modified)
                _NUMBER.pack_into(numbers, inode_at, inodes.get(file, 0))
        if record or numbers != self._stored:
            store_record(self._disk, self._path, bytes(numbers), self._stored)

    def _offsets(self, file: int) -> tuple[int, int]:
        return _NUMBER.size * file, _NUMBER.size * (len(self._manifest.files) + file)

    def _recorded(self, file: int) -> tuple[int, int]:
        return self._numbers[file], self._numbers[len(self._manifest.files) + file]

    def _drift(self, file: int, entry: FileStat) -> tuple[int, bool]:
        """Returns how far a saved file's date has moved, and whether it is a new file."""
        date, inode = self._recorded(file)
        is_replaced = bool(inode) and self._inode(file, entry) not in self._known_inodes
        return date and entry.modified - date, is_replaced

    @cached_property
    def _known_inodes(self) -> set[int]:
        """Saved files that have only changed places were not written."""
        return {0, *self._numbers[len(self._manifest.files) :]}

    @cached_property
    def _drifts(self) -> Counter[tuple[int, bool]]:
        drifts = Counter[tuple[int, bool]]()
        for file in range(len(self._manifest.files)):
            with contextlib.suppress(OSError):
                if entry := self._disk.stat(self._place(self._final, file)):
                    drifts[self._drift(file, entry)] += 1
        return drifts

    def _examine(self, root: Path, files: Sequence[int]) -> Iterator[tuple[int, Examined | None]]:
        paths = (self._manifest.files[file].path * self._manifest.is_folder for file in files)
        return zip(files, examine_files(self._disk, root, paths, OSError), strict=True)

    def _inode(self, file: int, entry: FileStat) -> int:
        """Returns 0 if the saved file no longer has this entry."""
        with contextlib.suppress(OSError):
            if self._disk.stat(place := self._place(self._final, file)) == entry:
                return self._number(place, *self._disk.inode_and_ctime(place))
        return 0

    def _number(self, place: Path, inode: int, changed: int) -> int:
        """Returns 0 on FAT, whose inode numbers do not last."""
        inode ^= self._disk.inode_generation(place) << _GENERATION_SHIFT
        return inode % (1 << 63) if changed % _FAT_TIME_STEP_NS else 0

    def _place(self, root: Path, file: int) -> Path:
        return join_manifest_path(root, *self._manifest.files[file].path * self._manifest.is_folder)
