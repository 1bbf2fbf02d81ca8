"""Caches the hashes of shared files, so that unchanged files need not be read again at every start.

The cache also says what a file's changed bytes mean. With a new size or date they are an edit. Otherwise the
file is *in doubt*, since rot, a bad copy and an edit that kept the date all look alike. A file in doubt keeps
its recorded hashes until its owner vouches for it, even if it or a folder above it is renamed.
"""

import contextlib
import hashlib
import os
from collections.abc import Collection, Container, Mapping
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lanternfish import system
from lanternfish.manifest import HASH_SIZE, Manifest, MerkleTree, shown
from lanternfish.store.dates import is_same_date, reports_writes
from lanternfish.store.disk import Disk, EntryKind, FileStat, examine_files, join_manifest_path
from lanternfish.store.source import FILE_DAMAGE_ERRORS, StoreError, hash_pieces, read_or_empty_if_damaged

_CACHE_NAME_CHARACTERS = 32
_EMPTY_CACHE_BYTES = HASH_SIZE + len(msgspec.msgpack.encode({}))
_MIN_NAMES_WORTH_A_LISTING = 1000  # Looking up this many takes as long as listing the largest of caches.


class HashedFile(NamedTuple):
    """One file's piece hashes, with the size and modification time (ns) that it had when it was hashed."""

    size: int
    modified: int
    piece_hashes: bytes  # The Merkle hash of each of the file's pieces, concatenated.
    # The inode number and inode change time, or None if only reading the file can tell what it holds.
    # The change time is inverted if the file was found to differ although the disk reported no write.
    identity: tuple[int, int] | None = None

    @property
    def root(self) -> bytes:
        return MerkleTree(self.piece_hashes).root if len(self.piece_hashes) > HASH_SIZE else self.piece_hashes

    def fits(self, size: int, modified: int) -> bool:
        """Whether a file with this size and date shows no sign of having been edited."""
        return size == self.size and is_same_date(modified, self.modified)

    def is_untouched(self, entry: FileStat, identity: tuple[int, int]) -> bool:
        """Whether the disk reports no write since the file was hashed."""
        return (self.size, self.modified, self.identity) == (entry.size, entry.modified, identity)

    def was_replaced(self, identity: tuple[int, int]) -> bool:
        """Whether another file has taken this one's place.

        Both the inode number and the inode change time must differ, because exFAT renumbers inodes at each
        mount, and chmod alters the change time.
        """
        inode, changed = self.identity or identity
        return inode != identity[0] and identity[1] not in (changed, ~changed)

    def as_suspect(self, identity: tuple[int, int]) -> "HashedFile":
        """Returns the record of a file that was found to differ. It must never pass for untouched again."""
        return self._replace(identity=(identity[0], ~identity[1])) if identity == self.identity else self


HashesByPath = dict[str, HashedFile]  # Keyed by the file's path within the collection.


def hash_cache_path(cache: Path, root: Path, suffix: str = "") -> Path:
    """Returns the path of the cache file for a shared path.

    Early releases used the path without a suffix. That file is still read, but never written.
    """
    return cache / _cache_name(str(root), suffix)


def _cache_name(root: str, suffix: str) -> str:
    return hashlib.sha256(os.fsencode(root)).hexdigest()[:_CACHE_NAME_CHARACTERS] + suffix


def cached_paths_overlapping(disk: Disk, cache: Path, root: Path, manifest: Manifest) -> list[Path]:
    """Returns a collection's files, and the folders in and above it, that have a cache of their own."""
    files = [file.path for file in manifest.files] if manifest.is_folder else []
    folders = {parts[:depth] for parts in {one[:-1] for one in files} for depth in range(1, len(parts) + 1)}
    prefix = os.path.join(root, "")
    inside = (prefix + os.sep.join(map(system.to_disk_file_name, parts)) for parts in chain(files, folders))
    places = {_cache_name(place, ".files"): place for place in chain(inside, map(str, root.parents))}
    if len(places) >= _MIN_NAMES_WORTH_A_LISTING:
        listed = {*disk.list_folder(cache)}
        return [Path(place) for name, place in places.items() if name in listed]
    return [Path(places[name]) for name, _, _ in disk.examine(cache, places)]


def has_cached_hashes(disk: Disk, cache: Path, root: Path) -> bool:
    return disk.stat(hash_cache_path(cache, root, ".files")) is not None


def names_of_caches(disk: Disk, cache: Path) -> set[str]:
    """Returns the hash of each path that has a cache, unless a move has emptied that."""
    names = [one for one in disk.list_folder(cache) if one.endswith(".files")] if disk.stat(cache) else []
    found = disk.examine(cache, names)
    return {name.removesuffix(".files") for name, entry, _ in found if entry.size != _EMPTY_CACHE_BYTES}


def move_cached_hashes(disk: Disk, cache: Path, roots: Mapping[Path, Path]) -> None:
    """Gives each new path the cache of its old one, since the paths may have changed places."""
    found = {new: load_cached_hashes(disk, cache, old) for old, new in roots.items()}
    for root in {*roots, *found}:
        if found.get(root) or has_cached_hashes(disk, cache, root):
            path = hash_cache_path(cache, root, ".files")
            write_checksummed_cache(disk, path, found.get(root, {}), durably=False)


def load_cached_hashes(disk: Disk, cache: Path, root: Path) -> HashesByPath:
    """Returns the cached hashes of a shared path's files, or an empty mapping if there are none."""
    latest = read_checksummed_cache(disk, hash_cache_path(cache, root, ".files"), HashesByPath)
    return latest or read_checksummed_cache(disk, hash_cache_path(cache, root), HashesByPath) or {}


def with_moved_records(
    disk: Disk, cache: Path, root: Path, files: Collection[tuple[str, ...]], known: HashesByPath
) -> HashesByPath:
    """Adds to a path's `known` records those of files that have been renamed, or whose folder has.

    Such a file has kept its inode number, and either its own name or its size and date.
    """
    if not (new := [parts for parts in files if "/".join(parts) not in known]):
        return known
    moved = {
        (old.identity[0], trait): old
        for key, old in chain(known.items(), _records_before_renaming(disk, cache, root).items())
        if old.identity
        for trait in (key.rpartition("/")[2], (old.size, old.modified))
    }
    found = {}
    for parts in new if moved else ():
        with contextlib.suppress(OSError):
            inode, entry = disk.inode_and_ctime(path := join_manifest_path(root, *parts))[0], disk.stat(path)
            if old := entry and (moved.get((inode, "".join(parts[-1:]))) or moved.get((inode, entry[1:3]))):
                found["/".join(parts)] = old
    return known | found if found else known


def _records_before_renaming(disk: Disk, cache: Path, root: Path) -> HashesByPath:
    with contextlib.suppress(OSError):
        name = read_or_empty_if_damaged(disk, _alias_of(disk, cache, root), 0, _CACHE_NAME_CHARACTERS)
        if name.isalnum() and name.decode() != hash_cache_path(cache, root).name:
            return read_checksummed_cache(disk, cache / f"{name.decode()}.files", HashesByPath) or {}
    return {}


def note_alias(disk: Disk, cache: Path, root: Path) -> None:
    """Lets a path's cache be found by the path's inode number. A failure to write is ignored."""
    with contextlib.suppress(OSError):
        alias, name = _alias_of(disk, cache, root), hash_cache_path(cache, root).name.encode()
        if read_or_empty_if_damaged(disk, alias, 0, len(name)) != name:
            disk.write(alias, 0, name, len(name))


def _alias_of(disk: Disk, cache: Path, root: Path) -> Path:
    return cache / f"{disk.inode_and_ctime(root)[0]}.alias"


def cache_checksum(disk: Disk, cache: Path, root: Path) -> bytes:
    """Returns bytes that change with a path's cache, and are empty if it has none."""
    return read_or_empty_if_damaged(disk, hash_cache_path(cache, root, ".files"), 0, HASH_SIZE)


def hash_files(
    disk: Disk, root: Path, entries: Mapping[tuple[str, ...], FileStat], cache: Path | None
) -> tuple[HashesByPath, HashesByPath, HashesByPath | None]:
    """Hashes the files that may have been written to.

    Returns the hashes of all files, the present hashes of the files in doubt, and the cache's new content if
    it has changed. Files that have merely swapped names are not in doubt.
    """
    cached = load_cached_hashes(disk, cache, root) if cache else {}
    known = with_moved_records(disk, cache, root, entries, cached) if cache else {}
    familiar = {old.piece_hashes for old in known.values()}
    hashes: HashesByPath = {}
    in_doubt: HashesByPath = {}
    for parts, entry in entries.items():
        key, path = "/".join(parts), join_manifest_path(root, *parts)
        old, identity = known.get(key), disk.inode_and_ctime(path)
        if old and old.is_untouched(entry, identity) and reports_writes(entry, identity):
            hashes[key] = old
            continue
        try:
            hashes[key] = new = HashedFile(entry.size, entry.modified, _hash(disk, path, entry), identity)
        except OSError as error:
            if not (error.errno in FILE_DAMAGE_ERRORS and old and old.fits(entry.size, entry.modified)):
                raise
            hashes[key] = old._replace(modified=entry.modified)  # A bad sector stops no other file.
            continue
        if old and old.fits(new.size, new.modified) and new.piece_hashes not in familiar:
            in_doubt[key] = new
            hashes[key] = old.as_suspect(identity)._replace(modified=new.modified)
    # Keep the hashes of files that are now excluded. If such a file is shared again, only its old hashes can
    # reveal that it was corrupted in the meantime.
    left_out = {
        key: known[key]
        for key in known
        if key and key not in hashes and disk.stat(join_manifest_path(root, *key.split("/")))
    }
    return hashes, in_doubt, hashes | left_out if cache and hashes | left_out != cached else None


def note_damage(disk: Disk, cache: Path, root: Path, damaged: Container[Path]) -> None:
    """Records that a check has found these files to differ, so that the path's next request reads them."""
    suspects = {}
    for key, old in load_cached_hashes(disk, cache, root).items():
        with contextlib.suppress(OSError):
            place = join_manifest_path(root, *filter(None, key.split("/")))
            if place in damaged and (new := old.as_suspect(disk.inode_and_ctime(place))) != old:
                suspects[key] = new
    if suspects:
        update_cached_hashes(disk, cache, root, suspects)


def refresh_cached_mtimes(disk: Disk, root: Path, cache: Path) -> None:
    """Records the present date of each file that still has its cached contents, as after a repair.

    Otherwise later corruption of that file would be taken for an edit.
    """
    known, refreshed = load_cached_hashes(disk, cache, root), {}
    paths = (tuple(filter(None, key.split("/"))) for key in known)
    for (key, old), found in zip(known.items(), examine_files(disk, root, paths, OSError), strict=True):
        if not found or old.is_untouched(*found) or found[0][:2] != (EntryKind.FILE, old.size):
            continue
        path = join_manifest_path(root, *filter(None, key.split("/")))
        with contextlib.suppress(OSError, StoreError):
            if not is_unmodified_since_hashing(disk, path, old):
                identity = disk.inode_and_ctime(path)
                if _hash(disk, path, found[0]) == old.piece_hashes:
                    refreshed[key] = old._replace(modified=found[0].modified, identity=identity)
    if refreshed:
        update_cached_hashes(disk, cache, root, refreshed)


def restore_cached_hashes(disk: Disk, cache: Path, root: Path, recorded: HashesByPath) -> None:
    """Adds each `recorded` entry that fits its file's size and date, unless the cached one fits too.

    A cache that has been lost takes them all, since the files' disk may be absent.
    """
    known = load_cached_hashes(disk, cache, root)

    def is_lacking(key: str, hashed: HashedFile) -> bool:
        if key in known and known[key].fits(hashed.size, hashed.modified):
            return False
        with contextlib.suppress(OSError):
            return is_unmodified_since_hashing(
                disk, join_manifest_path(root, *filter(None, key.split("/"))), hashed
            )
        return False

    if lacking := {key: hashed for key, hashed in recorded.items() if not known or is_lacking(key, hashed)}:
        update_cached_hashes(disk, cache, root, lacking)


def update_cached_hashes(disk: Disk, cache: Path, root: Path, files: HashesByPath) -> None:
    known = load_cached_hashes(disk, cache, root)
    write_checksummed_cache(disk, hash_cache_path(cache, root, ".files"), known | files)


def is_unmodified_since_hashing(disk: Disk, path: Path, old: HashedFile) -> bool:
    """Whether the path is still the same file that was hashed, with the same size and date."""
    entry = disk.stat(path)
    same = entry is not None and entry.kind is EntryKind.FILE and old.fits(entry.size, entry.modified)
    return same and not old.was_replaced(disk.inode_and_ctime(path))


def _hash(disk: Disk, path: Path, entry: FileStat) -> bytes:
    piece_hashes = hash_pieces(disk, path, entry.size)
    if disk.stat(path) != entry:
        raise StoreError(f"{shown(path)} is still being written; share it when it is finished")
    return piece_hashes


def read_checksummed_cache(disk: Disk, path: Path, kind: Any) -> Any:
    """Reads a checksummed cache file. Returns None if the file is missing or damaged."""
    entry = disk.stat(path)
    stored = read_or_empty_if_damaged(disk, path, 0, entry.size) if entry else b""
    # A partly written or corrupted cache file is ignored, because wrong hashes would change the share URI.
    if stored[:HASH_SIZE] != hashlib.sha256(stored[HASH_SIZE:]).digest():
        return None
    return msgspec.msgpack.decode(stored[HASH_SIZE:], type=kind)


def write_checksummed_cache(disk: Disk, path: Path, record: object, *, durably: bool = True) -> None:
    """Writes a cache file with a checksum in front. A failure to write is ignored."""
    body = msgspec.msgpack.encode(record)
    # If the disk is full, the only cost is that the files are hashed again at the next start.
    with contextlib.suppress(OSError):
        for folder in () if disk.stat(path.parent) else reversed(path.parents):
            if not disk.stat(folder):
                disk.make_folder(folder)
                disk.sync(folder.parent)
        disk.write(path, 0, hashlib.sha256(body).digest() + body, HASH_SIZE + len(body))
        for synced in (path, path.parent) if durably else ():
            disk.sync(synced)
