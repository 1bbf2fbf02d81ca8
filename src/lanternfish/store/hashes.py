"""Caches the hashes of shared files, so that unchanged files need not be read again at every start."""

import contextlib
import hashlib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lanternfish.manifest import HASH_SIZE, shown
from lanternfish.store.disk import Disk, EntryKind, FileStat, join_manifest_path
from lanternfish.store.source import StoreError, hash_pieces, read_or_empty_if_damaged


class HashedFile(NamedTuple):
    """One file's piece hashes, with the size and modification time (ns) that it had when it was hashed."""

    size: int
    modified: int
    piece_hashes: bytes  # The Merkle hash of each of the file's pieces, concatenated.
    # The inode number and inode change time. Early releases did not record them.
    identity: tuple[int, int] | None = None


HashesByPath = dict[str, HashedFile]  # Keyed by the file's path within the collection.


def hash_cache_path(cache: Path, root: Path, suffix: str = "") -> Path:
    """Returns the path of the cache file for a shared path.

    Early releases used the path without a suffix. That file is still read, but never written.
    """
    return cache / (hashlib.sha256(bytes(root)).hexdigest()[:32] + suffix)


def load_cached_hashes(disk: Disk, cache: Path, root: Path) -> HashesByPath:
    """Returns the cached hashes of a shared path's files, or an empty mapping if there are none."""
    latest = read_checksummed_cache(disk, hash_cache_path(cache, root, ".files"), HashesByPath)
    return latest or read_checksummed_cache(disk, hash_cache_path(cache, root), HashesByPath) or {}


def hash_files(
    disk: Disk, root: Path, entries: Mapping[tuple[str, ...], FileStat], cache: Path | None
) -> tuple[HashesByPath, list[tuple[str, ...]], HashesByPath | None]:
    """Hashes the files that are new, edited or replaced.

    Returns the hashes of all files, the paths of files found to be corrupted, and the cache's new content if
    it has changed. A file counts as corrupted if its contents have changed while its size and date have not,
    unless another file has taken its place. A corrupted file keeps its earlier hashes.
    """
    known = load_cached_hashes(disk, cache, root) if cache else {}
    familiar = {old.piece_hashes for old in known.values()}
    hashes: HashesByPath = {}
    corrupted = []
    for parts, entry in entries.items():
        key, path = "/".join(parts), join_manifest_path(root, *parts)
        old, identity = known.get(key), disk.inode_and_ctime(path)
        looks_alike = old and old[:2] == (entry.size, entry.modified)
        if old and looks_alike and old.identity == identity:
            hashes[key] = old
            continue
        hashes[key] = new = HashedFile(entry.size, entry.modified, _hash(disk, path, entry), identity)
        if old and looks_alike and new.piece_hashes not in familiar and not _is_another_file(old, identity):
            hashes[key] = old
            corrupted.append(parts)
    # Keep the hashes of files that are now excluded. If such a file is shared again, only its old hashes can
    # reveal that it was corrupted in the meantime.
    left_out = {
        key: known[key]
        for key in known
        if key and key not in hashes and disk.stat(join_manifest_path(root, *key.split("/")))
    }
    return hashes, corrupted, hashes | left_out if cache and hashes | left_out != known else None


def refresh_cached_mtimes(disk: Disk, root: Path, cache: Path) -> None:
    """Records the present date of each file that still has its cached contents, as after a repair.

    Otherwise later corruption of that file would be taken for an edit.
    """
    known, refreshed = load_cached_hashes(disk, cache, root), {}
    for key, old in known.items():
        path = join_manifest_path(root, *filter(None, key.split("/")))
        with contextlib.suppress(OSError, StoreError):
            entry = disk.stat(path)
            if (
                entry
                and entry[:2] == (EntryKind.FILE, old.size)
                and not is_unmodified_since_hashing(disk, path, old)
            ):
                identity = disk.inode_and_ctime(path)
                if _hash(disk, path, entry) == old.piece_hashes:
                    refreshed[key] = old._replace(modified=entry.modified, identity=identity)
    if refreshed:
        write_checksummed_cache(
            disk, hash_cache_path(cache, root, ".files"), load_cached_hashes(disk, cache, root) | refreshed
        )


def restore_cached_hashes(disk: Disk, cache: Path, root: Path, recorded: HashesByPath) -> None:
    """Adds each `recorded` entry that fits its file's size and date, unless the cached one fits too.

    A cache that has been lost takes them all, since the files' disk may be absent.
    """
    known = load_cached_hashes(disk, cache, root)

    def is_lacking(key: str, hashed: HashedFile) -> bool:
        if key in known and known[key][:2] == hashed[:2]:
            return False
        with contextlib.suppress(OSError):
            return is_unmodified_since_hashing(
                disk, join_manifest_path(root, *filter(None, key.split("/"))), hashed
            )
        return False

    if lacking := {key: hashed for key, hashed in recorded.items() if not known or is_lacking(key, hashed)}:
        write_checksummed_cache(disk, hash_cache_path(cache, root, ".files"), known | lacking)


def outdate_cached_hashes(disk: Disk, cache: Path, root: Path, names: Collection[str]) -> None:
    """Makes these files count as edited, whatever their dates, so that they get new hashes."""
    known = load_cached_hashes(disk, cache, root)
    known |= {name: known[name]._replace(modified=known[name].modified - 1) for name in known.keys() & names}
    write_checksummed_cache(disk, hash_cache_path(cache, root, ".files"), known)


def is_unmodified_since_hashing(disk: Disk, path: Path, old: HashedFile) -> bool:
    """Whether the path is still the same file that was hashed, with the same size and modification time."""
    entry = disk.stat(path)
    same = entry is not None and entry[:3] == (EntryKind.FILE, old.size, old.modified)
    return same and not _is_another_file(old, disk.inode_and_ctime(path))


def _is_another_file(old: HashedFile, identity: tuple[int, int]) -> bool:
    """Whether the file at a path was replaced by a different file since it was hashed.

    Both the inode number and the inode change time must differ, because exFAT renumbers inodes at each mount,
    and chmod alters the change time.
    """
    return old.identity is not None and old.identity[0] != identity[0] and old.identity[1] != identity[1]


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


def write_checksummed_cache(disk: Disk, path: Path, record: object) -> None:
    """Writes a cache file with a checksum in front. A failure to write is ignored."""
    body = msgspec.msgpack.encode(record)
    # If the disk is full, the only cost is that the files are hashed again at the next start.
    with contextlib.suppress(OSError):
        for folder in reversed(path.parents):
            if not disk.stat(folder):
                disk.make_folder(folder)
                disk.sync(folder.parent)
        disk.write(path, 0, hashlib.sha256(body).digest() + body, HASH_SIZE + len(body))
        disk.sync(path)
        disk.sync(path.parent)
