"""The modification date that each saved file of a download had when it was last known to be sound.

Rot leaves a file's size and date as they were, and an edit does not. Damage to this record can only make rot
look like an edit, and then the file's owner is asked before it is repaired.
"""

import struct
from collections.abc import Mapping
from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store.disk import Disk, Kind, Stat
from lanternfish.store.source import read_or_nothing

_DATE = struct.Struct("<Q")  # in nanoseconds. Zero means that none has been recorded


class Dates:
    """The record in one staging folder, as it was when this object was made."""

    def __init__(self, disk: Disk, staging: Path, manifest: Manifest) -> None:
        self._disk = disk
        self._path = staging / "dates"
        self._manifest = manifest
        size = _DATE.size * len(manifest.files)
        self._stored = read_or_nothing(disk, self._path, 0, size).ljust(size, b"\0")
        self._saved = disk.stat(staging / "saved")

    def looks_edited(self, file: int, entry: Stat) -> bool:
        if entry[:2] != (Kind.FILE, self._manifest.files[file].size):
            return True
        recorded: int = _DATE.unpack_from(self._stored, _DATE.size * file)[0]
        if recorded:
            return recorded != _unsigned(entry)
        # Earlier releases recorded no dates. Their files are no newer than the note that they were saved.
        return self._saved is not None and entry.modified > self._saved.modified

    def record(self, sound: Mapping[int, Stat | None]) -> None:
        """Records the dates of sound files. The caller must sync the staging folder."""
        dates = bytearray(self._stored)
        for file, entry in sound.items():
            if entry:
                _DATE.pack_into(dates, _DATE.size * file, _unsigned(entry))
        if dates != self._stored:
            self._disk.write(self._path, 0, bytes(dates), len(dates))
            self._disk.sync(self._path)


def _unsigned(entry: Stat) -> int:
    return entry.modified % (1 << 64)
