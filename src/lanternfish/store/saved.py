"""Reads and writes the record that a finished download keeps: its manifest, and which files were saved.

Both can be read without the download's lock, so a collection can be verified while it is being seeded.
"""

import contextlib
import hashlib
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypedDict

from lanternfish import system
from lanternfish.manifest import MAX_MANIFEST_BYTES, Manifest, ShareUri, shown
from lanternfish.manifest.encoding import is_name_unambiguous, recover_collection_name
from lanternfish.manifest.names import file_name_collision_key, invalid_name_reason
from lanternfish.store.disk import LOCAL_DISK, Disk, EntryKind, join_manifest_path, path_of_file, store_record
from lanternfish.store.removal import delete_working_files
from lanternfish.store.source import (
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    StoreError,
    read_or_empty_if_damaged,
)
from lanternfish.wire.stamps import (
    FORMAT_VERSION_FILE_NAME,
    MAX_FORMAT_STAMP_BYTES,
    encode_format_stamp,
    parse_format_stamp,
)

STAGING_FORMAT_VERSION = 1  # The version of the staging folder's layout.
# A staging folder has this version while it takes part in a swap of editions. Releases that cannot read the
# swap's journal then leave the folder alone, and can use it again afterwards.
_SWAPPING_FORMAT_VERSION = 999_999_999
LINEAGE_FILE = "lineage"
LINEAGE_BYTES = 8
_RECORD_NAME = re.compile("[0-9a-f]{32}")
_NAME_TAIL_BYTES = 512  # The collection's name lies within this many bytes of the end of an encoded manifest.
_SMALL_MANIFEST_BYTES = 1 << 16  # Reading this much costs little more than reading its end.

# A record's name is a hash of its manifest, so its collection's name never changes. This has that name's
# `file_name_collision_key` for each record that was read, so that one download need not read all the others.
_NAME_KEYS: dict[str, str] = {}
# The saved records that had no lineage, by folder and name. An update that gives one a lineage now also calls
# `record_former_edition`, so a search for an earlier release's updates need not look at them again.
_FIRST_EDITIONS: set[tuple[str, str]] = set()
MAX_REMEMBERED_RECORDS = 1 << 16  # In each of the two. Beyond this, some are read again.

UpdateFinder = Callable[[Path, Disk], list[Path]]  # `saved_updates_in`, or one that shares its results.


@dataclass(frozen=True, slots=True)
class LocalCollection:
    """A collection on the local disk: its path, its manifest and the files that should be present."""

    path: Path
    manifest: Manifest
    files: Sequence[int]
    # True if the collection was found through a download's record, rather than as a shared folder.
    downloaded: bool = field(default=False, compare=False)

    def path_of(self, file: int) -> Path:
        return path_of_file(self.path, self.manifest, file)


class PartialCopySize(TypedDict):
    """The number of files and bytes in a partial copy of a collection, and in the whole collection."""

    files: int
    total_files: int
    bytes: int
    total_bytes: int


def partial_copy_size(manifest: Manifest, files: Collection[int]) -> PartialCopySize | None:
    """Counts the files and bytes of a partial copy. Returns None if `files` is the whole collection."""
    if len(files) == len(manifest.files):
        return None
    size = sum(manifest.files[file].size for file in files)
    return PartialCopySize(
        files=len(files), total_files=len(manifest.files), bytes=size, total_bytes=manifest.total_bytes
    )


def staging_folder_name(uri: ShareUri) -> str:
    """Returns the name of a download's staging folder."""
    # Paths appear in error messages, so the folder's name must not reveal the share URI.
    return hashlib.sha256(b"lanternfish workshop" + uri.info_hash).hexdigest()[:32]


def edition_identity(disk: Disk, staging: Path) -> str:
    """Names a saved edition together with the updates that led to it, beginning with its staging folder.

    An edition that was replaced and then brought back therefore has another identity than it had before.
    """
    return staging.name + read_or_empty_if_damaged(disk, staging / LINEAGE_FILE, 0, LINEAGE_BYTES).hex()


def lineage_after(identity: bytes) -> bytes:
    """Returns the lineage of an edition that replaces the one with this `edition_identity`."""
    return hashlib.sha256(identity).digest()[:LINEAGE_BYTES]


def record_former_edition(disk: Disk, staging: Path, name: str) -> None:
    """Records that an edition was saved as `name`, before another takes its place and its records go."""
    path, encoded = _former_edition_file(staging), name.encode()
    disk.write(path, 0, encoded, len(encoded))
    disk.sync(path)
    disk.sync(path.parent)


def saved_updates_in(folder: Path, disk: Disk = LOCAL_DISK) -> list[Path]:
    """Returns a folder's records that are saved and have a lineage."""
    parent, found, key = folder / STAGING_FOLDER, [], str(folder)
    for id in record_names_in(folder, disk):
        if (key, id) not in _FIRST_EDITIONS and disk.stat(parent / id / "saved"):
            if disk.stat(parent / id / LINEAGE_FILE):
                found.append(parent / id)
            elif disk is LOCAL_DISK and len(_FIRST_EDITIONS) < MAX_REMEMBERED_RECORDS:
                _FIRST_EDITIONS.add((key, id))
    return found


def name_of_former_edition(disk: Disk, staging: Path, updates_in: UpdateFinder) -> str | None:
    """Returns the name that this staging folder's edition had before another replaced it, if one has."""
    path, replaced = _former_edition_file(staging), staging.with_name(REPLACED_FILES_FOLDER)
    stored = read_or_empty_if_damaged(disk, path, 0, _NAME_TAIL_BYTES) if disk.stat(path) else b""
    if (name := stored.decode(errors="replace")) and not invalid_name_reason(name):
        return name
    # Earlier releases left only the edition's records, beside any of its files that the update dropped.
    with contextlib.suppress(OSError):
        for update in disk.list_folder(replaced):
            kept = replaced / update / STAGING_FOLDER / staging.name
            if disk.stat(kept) and (manifest := DownloadRecord(disk, kept, None).manifest()):
                return manifest.name
    # Some also left a lineage, which can be matched if this was the first edition to be saved there.
    lineage = lineage_after(staging.name.encode())
    with contextlib.suppress(OSError):
        for other in updates_in(staging.parent.parent, disk):
            is_next = edition_identity(disk, other) == other.name + lineage.hex()
            if is_next and (manifest := DownloadRecord(disk, other, None).manifest()):
                return manifest.name
    return None


def _former_edition_file(staging: Path) -> Path:
    return staging.with_name(f"former-{staging.name}")


def read_staging_format_version(disk: Disk, staging: Path) -> int:
    version = _stamped_version(disk, staging)
    return STAGING_FORMAT_VERSION if version == _SWAPPING_FORMAT_VERSION else version


def _stamped_version(disk: Disk, staging: Path) -> int:
    return parse_format_stamp(
        read_or_empty_if_damaged(disk, staging / FORMAT_VERSION_FILE_NAME, 0, MAX_FORMAT_STAMP_BYTES)
    )


def write_format_stamp(disk: Disk, staging: Path, version: int = STAGING_FORMAT_VERSION) -> None:
    store_record(disk, staging / FORMAT_VERSION_FILE_NAME, encode_format_stamp(version))
    disk.sync(staging)


def ensure_format_stamp(disk: Disk, staging: Path) -> None:
    """Stamps a staging folder, unless it has a stamp already. The caller must sync the folder."""
    found = _stamped_version(disk, staging)
    stamp = encode_format_stamp(max(found, STAGING_FORMAT_VERSION))
    store_record(
        disk, staging / FORMAT_VERSION_FILE_NAME, stamp, stamp if found >= STAGING_FORMAT_VERSION else None
    )


def close_to_earlier_releases(disk: Disk, staging: Path) -> None:
    write_format_stamp(disk, staging, _SWAPPING_FORMAT_VERSION)


def reopen_to_earlier_releases(disk: Disk, staging: Path) -> None:
    if _stamped_version(disk, staging) == _SWAPPING_FORMAT_VERSION:
        # Recovery must work on a full disk, and every release accepts a folder that has no stamp.
        delete_working_files(disk, staging / FORMAT_VERSION_FILE_NAME)
        disk.sync(staging)
        with contextlib.suppress(OSError):
            write_format_stamp(disk, staging)


def require_supported_staging_format(disk: Disk, staging: Path) -> None:
    """Refuses a staging folder written by a newer release, whose ledger would be mistaken for corrupt."""
    if read_staging_format_version(disk, staging) > STAGING_FORMAT_VERSION:
        raise StoreError(
            f"a download in {shown(staging.parent.parent)} was last used by a newer Lanternfish, and has been"
            " left as it is; upgrade Lanternfish to continue that download"
        )


def record_saved_files(
    disk: Disk, staging: Path, manifest: Manifest, files: Iterable[int], *, is_saved: bool = True
) -> None:
    """Records which files are saved, with one byte per file.

    Files are marked once they are in place, and unmarked before they go, so a partial write is harmless.
    """
    path, count = staging / "saved", len(manifest.files)
    marks = bytearray(map(bool, read_or_empty_if_damaged(disk, path, 0, count).ljust(count, b"\0")))
    for file in files:
        marks[file] = is_saved
    disk.write(path, 0, bytes(marks), count)
    disk.sync(path)
    disk.sync(staging)


def unmark_other_saved_editions(disk: Disk, staging: Path, name: str) -> None:
    """Deletes the `saved` markers of other editions that were saved under the same name.

    The markers' modification times also show which edition is the latest, but those times do not survive
    copying the folder.
    """
    for record in download_records_in_folder(staging.parent.parent, disk, named=name):
        if (
            record.saved
            and record.path != staging
            and record.collection_name() == name
            and read_staging_format_version(disk, record.path) <= STAGING_FORMAT_VERSION
        ):
            with contextlib.suppress(OSError):  # Recovery must work on a full disk.
                record_former_edition(disk, record.path, name)
            delete_working_files(disk, record.path / "saved")
            disk.sync(record.path)


def download_saved_at_path(path: Path, disk: Disk = LOCAL_DISK, *, since: int = 0) -> LocalCollection | None:
    """Returns the download most recently saved at this path, ignoring any saved before `since` (in ns)."""
    saved = downloads_saved_in_folder(path.parent, disk, since, named=path.name)
    return next((collection for collection in saved if collection.path == path), None)


def downloads_saved_in_folder(
    folder: Path, disk: Disk = LOCAL_DISK, since: int = 0, *, named: str | None = None
) -> Iterator[LocalCollection]:
    """Yields the downloads that were saved in a folder, most recent first."""
    for record in download_records_in_folder(folder, disk, named=named):
        if (
            not record.saved
            or record.saved <= since
            or read_staging_format_version(disk, record.path) > STAGING_FORMAT_VERSION
        ):
            continue
        if collection := record.collection():
            yield collection


@dataclass(frozen=True, slots=True)
class DownloadRecord:
    """Read-only access to one download's staging folder, whose files may be damaged."""

    disk: Disk
    path: Path
    saved: int | None  # When the download was saved, in nanoseconds since the epoch, or None if it never was.

    def manifest(self) -> Manifest | None:
        """Returns the stored manifest, or None if its hash does not match the staging folder's name."""
        encoded = read_or_empty_if_damaged(self.disk, self.path / "manifest", 0, MAX_MANIFEST_BYTES)
        return Manifest.of(encoded) if self._is_own(encoded) else None

    def collection_name(self) -> str | None:
        """Returns the name at the end of the manifest, even if the rest is damaged. Nothing is parsed."""
        path = self.path / "manifest"
        size = entry.size if (entry := self.disk.stat(path)) else 0
        start = 0 if size <= _SMALL_MANIFEST_BYTES else size - _NAME_TAIL_BYTES
        self._is_own(encoded := read_or_empty_if_damaged(self.disk, path, start, size - start))
        return recover_collection_name(encoded[-_NAME_TAIL_BYTES:])

    def _is_own(self, encoded: bytes) -> bool:
        """Whether this is the record's intact manifest, whose name is then remembered."""
        if staging_folder_name(ShareUri.for_manifest(encoded)) != self.path.name:
            return False
        if len(_NAME_KEYS) >= MAX_REMEMBERED_RECORDS:
            _NAME_KEYS.clear()
        if is_name_unambiguous(tail := encoded[-_NAME_TAIL_BYTES:]) and (
            name := recover_collection_name(tail)
        ):
            _NAME_KEYS[self.path.name] = file_name_collision_key(name)
        return True

    def collection(self) -> LocalCollection | None:
        """Returns the collection with those of its files that have been saved."""
        if not (manifest := self.manifest()):
            return None
        files = [file for file, mark in enumerate(self.saved_file_flags(manifest)) if mark]
        return LocalCollection(join_manifest_path(self.path.parent.parent, manifest.name), manifest, files)

    def saved_file_flags(self, manifest: Manifest) -> bytes:
        """Returns one byte for each file of the manifest, which is non-zero if the file was saved."""
        return read_or_empty_if_damaged(self.disk, self.path / "saved", 0, len(manifest.files))


def records_saved_under_name(path: Path, disk: Disk = LOCAL_DISK) -> list[DownloadRecord]:
    """Returns the records of the downloads that were saved at this path, most recent first."""
    return [
        record
        for record in download_records_in_folder(path.parent, disk, named=path.name)
        if record.saved and (manifest := record.manifest())
        if join_manifest_path(path.parent, manifest.name) == path
    ]


def download_records_in_folder(
    folder: Path, disk: Disk = LOCAL_DISK, *, named: str | None = None
) -> list[DownloadRecord]:
    """Returns a folder's download records, most recently saved first, and unfinished downloads last.

    With `named`, it may leave out those of collections that cannot have that name on disk.
    """
    parent, records = folder / STAGING_FOLDER, []
    key = named and file_name_collision_key(system.from_disk_file_name(named))
    for id in record_names_in(folder, disk):
        if not key or _NAME_KEYS.get(id, key) == key:
            saved = disk.stat(parent / id / "saved")
            records.append(DownloadRecord(disk, parent / id, saved and max(1, saved.modified)))
    return sorted(records, key=lambda record: (record.saved or 0, record.path.name), reverse=True)


def record_names_in(folder: Path, disk: Disk) -> list[str]:
    """Returns the names of a folder's download records, without those for repairs and replaced files."""
    entry = disk.stat(parent := folder / STAGING_FOLDER)
    listed = disk.list_folder(parent) if entry and entry.kind is not EntryKind.FILE else []
    return [*filter(_RECORD_NAME.fullmatch, listed)]


def note_answered_request(staging: Path, id: str, round: int) -> None:
    """Notes in the destination that a request is saved, since the home's disk may be too full for that."""
    with contextlib.suppress(OSError):
        LOCAL_DISK.write(staging / "answered", 0, note := _answered_note(id, round), len(note))


def has_answered_request(staging: Path, id: str, round: int) -> bool:
    note = _answered_note(id, round)
    return read_or_empty_if_damaged(LOCAL_DISK, staging / "answered", 0, len(note)) == note


def _answered_note(id: str, round: int) -> bytes:
    return f"{id} {round}\n".encode()
