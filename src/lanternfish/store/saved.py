"""What a download leaves behind for later checks: its manifest, and which of its files were saved.

Both can be read without the download's lock, so a collection can be verified while it is being seeded.
"""

import hashlib
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypedDict

from lanternfish.manifest import MAX_MANIFEST, Manifest, ShareUri, shown
from lanternfish.manifest.encoding import recover_name
from lanternfish.store.disk import LOCAL, Disk, Kind, below
from lanternfish.store.removal import discard
from lanternfish.store.source import STAGING, StoreError, read_or_nothing
from lanternfish.wire.stamps import MAX_STAMP, STAMP_FILE, read_stamp

FORMAT = 1  # of a staging folder
_RECORD_NAME = re.compile("[0-9a-f]{32}")
_NAME_TAIL = 512  # a manifest's name lies within this many bytes of its end


@dataclass(frozen=True, slots=True)
class Holding:
    """What ought to be at a path."""

    path: Path
    manifest: Manifest
    files: Sequence[int]
    downloaded: bool = field(default=False, compare=False)  # `download_at` found it

    def path_of(self, file: int) -> Path:
        return below(self.path, *self.manifest.files[file].path) if self.manifest.is_folder else self.path


class Part(TypedDict):
    """How much of a collection a partial copy holds. It accompanies every report of such a copy."""

    files: int
    total_files: int
    bytes: int
    total_bytes: int


def part_of(manifest: Manifest, files: Collection[int]) -> Part | None:
    """Measures a copy that holds these files. Returns None if they are the whole collection."""
    if len(files) == len(manifest.files):
        return None
    size = sum(manifest.files[file].size for file in files)
    return Part(
        files=len(files), total_files=len(manifest.files), bytes=size, total_bytes=manifest.total_bytes
    )


def staging_name(uri: ShareUri) -> str:
    # Paths turn up in error messages, so this must not reveal the share URI.
    return hashlib.sha256(b"lanternfish workshop" + uri.info_hash).hexdigest()[:32]


def stored_format(disk: Disk, staging: Path) -> int:
    return read_stamp(read_or_nothing(disk, staging / STAMP_FILE, 0, MAX_STAMP))


def check_format(disk: Disk, staging: Path) -> None:
    """Refuses a later release's staging folder, whose ledger we would mistake for a damaged one."""
    if stored_format(disk, staging) > FORMAT:
        raise StoreError(
            f"a download in {shown(staging.parent.parent)} was last used by a newer Lanternfish, and has been"
            " left as it is; upgrade to go on with it"
        )


def note_saved(disk: Disk, staging: Path, manifest: Manifest, files: Iterable[int]) -> None:
    """Records the saved files, one byte each. They only turn from 0 to 1, so a torn write does no harm."""
    path, count = staging / "saved", len(manifest.files)
    marks = bytearray(map(bool, read_or_nothing(disk, path, 0, count).ljust(count, b"\0")))
    for file in files:
        marks[file] = 1
    disk.write(path, 0, bytes(marks), count)
    disk.sync(path)
    disk.sync(staging)


def retire_others(disk: Disk, staging: Path, name: str) -> None:
    """Ends other editions' claims to a name. Their dates tell the latest only until a copy is made."""
    for record in records_in(staging.parent.parent, disk):
        if record.saved and record.path != staging and (entry := disk.stat(record.path / "manifest")):
            tail = read_or_nothing(
                disk, record.path / "manifest", max(0, entry.size - _NAME_TAIL), _NAME_TAIL
            )
            if recover_name(tail) == name and stored_format(disk, record.path) <= FORMAT:
                discard(disk, record.path / "saved")
                disk.sync(record.path)


def saved_at(path: Path, disk: Disk = LOCAL, *, since: int = 0) -> Holding | None:
    """The download that was last saved under this path, unless that was before `since` (in ns)."""
    return next((holding for holding in saved_in(path.parent, disk, since) if holding.path == path), None)


def saved_in(folder: Path, disk: Disk = LOCAL, since: int = 0) -> Iterator[Holding]:
    """The downloads that were saved in a folder, the latest first."""
    for record in records_in(folder, disk):
        if not record.saved or record.saved <= since or stored_format(disk, record.path) > FORMAT:
            continue
        if manifest := record.manifest():
            marks = record.marks(manifest)
            yield Holding(
                below(folder, manifest.name), manifest, [file for file, mark in enumerate(marks) if mark]
            )


@dataclass(frozen=True, slots=True)
class Record:
    """One download's staging folder, which may have been damaged like anything else."""

    disk: Disk
    path: Path
    saved: int | None  # when, in ns

    def manifest(self) -> Manifest | None:
        """The stored manifest, if it matches the folder's name, which comes from the share URI."""
        encoded = read_or_nothing(self.disk, self.path / "manifest", 0, MAX_MANIFEST)
        return Manifest(encoded) if staging_name(ShareUri.of(encoded)) == self.path.name else None

    def marks(self, manifest: Manifest) -> bytes:
        return read_or_nothing(self.disk, self.path / "saved", 0, len(manifest.files))


def records_in(folder: Path, disk: Disk = LOCAL) -> list[Record]:
    """A folder's download records: the latest to be saved first, and last those that never were."""
    parent, records = folder / STAGING, []
    entry = disk.stat(parent)
    for name in disk.names(parent) if entry and entry.kind is not Kind.FILE else []:
        if _RECORD_NAME.fullmatch(name):  # repairs and replaced files have folders here too
            saved = disk.stat(parent / name / "saved")
            records.append(Record(disk, parent / name, saved and max(1, saved.modified)))
    return sorted(records, key=lambda record: (record.saved or 0, record.path.name), reverse=True)
