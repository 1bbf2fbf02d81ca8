"""What a home remembers of the files that it has shared, so that it need not read them all again."""

import contextlib
import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lanternfish.manifest import HASH, shown
from lanternfish.store.disk import Disk, Kind, Stat, below
from lanternfish.store.source import StoreError, hash_pieces, read_or_nothing


class Hashed(NamedTuple):
    size: int
    modified: int
    tops: bytes  # the Merkle hash over each of its pieces
    identity: tuple[int, int] | None = None  # early versions did not note it


Hashes = dict[str, Hashed]  # by the file's path


def record_of(cache: Path, root: Path, suffix: str = "") -> Path:
    """Where a shared path's hashes are kept.

    Without a suffix it is early versions' place, which is only read.
    """
    return cache / (hashlib.sha256(bytes(root)).hexdigest()[:32] + suffix)


def recall(disk: Disk, cache: Path, root: Path) -> Hashes:
    latest = load(disk, record_of(cache, root, ".files"), Hashes)
    return latest or load(disk, record_of(cache, root), Hashes) or {}


def hash_files(
    disk: Disk, root: Path, entries: Mapping[tuple[str, ...], Stat], cache: Path | None
) -> tuple[Hashes, list[tuple[str, ...]]]:
    """Hashes the files that are new, edited or replaced. Also returns those that it has found to have rotted.

    They keep the hashes that they had.
    """
    known = recall(disk, cache, root) if cache else {}
    familiar = {old.tops for old in known.values()}
    hashes: Hashes = {}
    rotten = []
    for parts, entry in entries.items():
        key, path = "/".join(parts), below(root, *parts)
        old, identity = known.get(key), disk.identity(path)
        looks_alike = old and old[:2] == (entry.size, entry.modified)
        if old and looks_alike and old.identity == identity:
            hashes[key] = old
            continue
        hashes[key] = new = Hashed(entry.size, entry.modified, _hash(disk, path, entry), identity)
        if old and looks_alike and new.tops not in familiar and not _is_another_file(old, identity):
            hashes[key] = old
            rotten.append(parts)
    # A file that is left out may be shared again, and only its old hashes can show that it has rotted.
    left_out = {
        key: known[key]
        for key in known
        if key and key not in hashes and disk.stat(below(root, *key.split("/")))
    }
    if cache and hashes | left_out != known:
        save(disk, record_of(cache, root, ".files"), hashes | left_out)
    return hashes, rotten


def looks_untouched(disk: Disk, path: Path, old: Hashed) -> bool:
    """Whether it is still the file that was hashed, with the same size and date."""
    same = disk.stat(path) == (Kind.FILE, old.size, old.modified)
    return same and not _is_another_file(old, disk.identity(path))


def _is_another_file(old: Hashed, identity: tuple[int, int]) -> bool:
    """Whether the file was replaced.

    Both numbers must differ: exFAT numbers its inodes afresh at each mount, and chmod changes an inode's
    time.
    """
    return old.identity is not None and old.identity[0] != identity[0] and old.identity[1] != identity[1]


def _hash(disk: Disk, path: Path, entry: Stat) -> bytes:
    tops = hash_pieces(disk, path, entry.size)
    if disk.stat(path) != entry:
        raise StoreError(f"{shown(path)} is still being written; share it when it is finished")
    return tops


def load(disk: Disk, path: Path, kind: Any) -> Any:
    entry = disk.stat(path)
    stored = read_or_nothing(disk, path, 0, entry.size) if entry else b""
    # A torn or rotted record must not change the share URI, so it is ignored.
    if stored[:HASH] != hashlib.sha256(stored[HASH:]).digest():
        return None
    return msgspec.msgpack.decode(stored[HASH:], type=kind)


def save(disk: Disk, path: Path, record: object) -> None:
    body = msgspec.msgpack.encode(record)
    # If the home's disk is full, we lose only the time to hash again at the next start.
    with contextlib.suppress(OSError):
        for folder in reversed(path.parents):
            if not disk.stat(folder):
                disk.make_folder(folder)
                disk.sync(folder.parent)
        disk.write(path, 0, hashlib.sha256(body).digest() + body, HASH + len(body))
        disk.sync(path)
        disk.sync(path.parent)
