"""What a download leaves behind for later checks: its manifest, and which of its files were saved.

Both can be read without the download's lock, so a collection can be verified while it is being seeded.
"""

import hashlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from lanternfish.manifest import LARGEST_MANIFEST, Manifest, ShareLink
from lanternfish.store.disk import LOCAL, Disk
from lanternfish.store.source import STAGING, read_or_nothing


@dataclass(frozen=True, slots=True)
class Holding:
    """What ought to be at a path."""

    path: Path
    manifest: Manifest
    files: Sequence[int]

    def path_of(self, file: int) -> Path:
        return self.path.joinpath(*self.manifest.files[file].path) if self.manifest.is_folder else self.path


def staging_name(link: ShareLink) -> str:
    # Paths turn up in error messages, so this must not give the link away.
    return hashlib.sha256(b"lanternfish workshop" + link.info_hash).hexdigest()[:32]


def note_saved(disk: Disk, staging: Path, manifest: Manifest, files: Iterable[int]) -> None:
    """One byte for each file. They only ever turn from 0 to 1, so a torn write does no harm."""
    path, count = staging / "saved", len(manifest.files)
    marks = bytearray(read_or_nothing(disk, path, 0, count).ljust(count, b"\0"))
    for file in files:
        marks[file] = 1
    disk.write(path, 0, bytes(marks), count)
    disk.sync(path)
    disk.sync(staging)


def saved_at(path: Path, disk: Disk = LOCAL, *, since: int = 0) -> Holding | None:
    """The download that was last saved under this path, unless that was before `since` (in ns)."""
    return next((holding for holding in saved_in(path.parent, disk, since) if holding.path == path), None)


def saved_in(folder: Path, disk: Disk = LOCAL, since: int = 0) -> Iterator[Holding]:
    """The latest first."""
    parent = folder / STAGING
    names = disk.names(parent) if disk.stat(parent) else []
    saved = [(entry.modified, name) for name in names if (entry := disk.stat(parent / name / "saved"))]
    for _, name in sorted((each for each in saved if each[0] > since), reverse=True):
        encoded = read_or_nothing(disk, parent / name / "manifest", 0, LARGEST_MANIFEST)
        if staging_name(ShareLink.of(encoded)) == name:
            manifest = Manifest(encoded)
            marks = disk.read(parent / name / "saved", 0, len(manifest.files))
            yield Holding(folder / manifest.name, manifest, [file for file, mark in enumerate(marks) if mark])
