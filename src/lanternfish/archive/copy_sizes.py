"""Works out how much of a disk a mirror's copies take. The functions that are given a disk block."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

from lanternfish.archive.catalogue import Previews
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import STAGING_FOLDER, Disk, EntryKind, walk_folder_tree

FILE_OVERHEAD_BYTES = 4096  # The allowance for the file system's overhead on each file or folder.
DOWNLOAD_OVERHEAD_BYTES = 64 << 10  # The allowance for a download's staging folders and its empty ledger.
MIN_MANIFEST_BYTES_PER_FILE = 64


def estimate_disk_usage_bytes(uri: ShareUri, files: int, size: int) -> int:
    """Estimates the bytes of disk space that a copy needs, including the hashes in its ledger."""
    return size + size // 256 + files * FILE_OVERHEAD_BYTES + uri.manifest_size + DOWNLOAD_OVERHEAD_BYTES


def measure(manifest: Manifest) -> int:
    """Computes a copy's disk usage from its manifest.

    The catalogue's figures are not enough: they may understate the files, and do not count folders.
    """
    parents = {file.path[:-1] for file in manifest.files}
    folders = {path[: depth + 1] for path in parents for depth in range(len(path))}
    return estimate_disk_usage_bytes(manifest.uri, len(manifest.files) + len(folders), manifest.total_bytes)


def estimate_previews_bytes(previews: Previews) -> int:
    """The catalogue does not say how many files they are, but the size of their manifest bounds that."""
    uri = ShareUri.parse(previews.companion)
    return estimate_disk_usage_bytes(uri, uri.manifest_size // MIN_MANIFEST_BYTES_PER_FILE, previews.bytes)


def bytes_in(disk: Disk, place: Path) -> int:
    return sum(entry.size + FILE_OVERHEAD_BYTES for _, entry in walk_folder_tree(disk, place))


def bytes_stored_already(disk: Disk, places: Mapping[ShareUri, Path]) -> Counter[ShareUri]:
    """Returns how much of each copy consists of hard links to files of the copies before it."""
    editions, shared = defaultdict(list), Counter[ShareUri]()
    for uri, place in places.items():
        for name in {*disk.list_folder(place)} - {STAGING_FOLDER}:
            editions[name].append(uri)
    for name in (name for name in editions if len(editions[name]) > 1):
        counted: dict[tuple[int, int], Path] = {}
        for uri in editions[name]:
            with contextlib.suppress(OSError):  # What cannot be examined is charged in full.
                for path, size in _files_in(disk, places[uri] / name):
                    first = counted.setdefault(disk.inode_and_ctime(path), path)
                    if first != path and disk.is_same_file(first, path):
                        shared[uri] += size
    return shared


def has_only_links(disk: Disk, place: Path) -> bool:
    """Whether a copy has only files of another, as when an update was killed while it linked them."""
    files = [path for path, size in _files_in(disk, place) if size]
    return bool(files) and all(map(disk.has_other_hard_links, files))


def _files_in(disk: Disk, root: Path) -> Iterator[tuple[Path, int]]:
    for parts, entry in walk_folder_tree(disk, root):
        if entry.kind is EntryKind.FILE:
            yield root.joinpath(*parts), entry.size
