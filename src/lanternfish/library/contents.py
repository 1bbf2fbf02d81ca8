"""Identifies a file by its content, so that it is recognised under any name and in any collection."""

from functools import lru_cache
from pathlib import Path

from lanternfish.manifest import MerkleTree
from lanternfish.store import LOCAL_DISK
from lanternfish.store.dates import reports_writes
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import HashedFile
from lanternfish.store.source import hash_pieces

SIZE_BYTES = 8
ROOT_PREFIX_BYTES = 16
CONTENT_ID_BYTES = SIZE_BYTES + ROOT_PREFIX_BYTES
# The most files whose hashes are kept between reviews. Beyond this, a repeated preview reads a file again.
MAX_REMEMBERED_FILES = 1 << 14

# A file's size, followed by the start of its Merkle root. The size tells which files are worth reading.
ContentId = bytes


def content_id(size: int, merkle_root: bytes) -> ContentId:
    return size.to_bytes(SIZE_BYTES) + merkle_root[:ROOT_PREFIX_BYTES]


def size_of(content: ContentId) -> int:
    return int.from_bytes(content[:SIZE_BYTES])


def content_of_hashed(file: HashedFile) -> ContentId:
    return content_id(file.size, file.root)


def read_content(path: Path, stat: FileStat, known: HashedFile | None = None) -> ContentId | None:
    """Returns the id of a file's content, or None if it cannot be read. This blocks.

    The `known` hashes stand for an untouched file. Any other is read once for each state of it and of them.
    """
    try:
        identity = LOCAL_DISK.inode_and_ctime(path)
        if known and known.is_untouched(stat, identity):
            return content_of_hashed(known)
        read = _read_content if reports_writes(stat, identity) else _read_content.__wrapped__
        return read(path, stat, (identity, known and known.identity))
    except OSError:
        return None


@lru_cache(maxsize=MAX_REMEMBERED_FILES)
def _read_content(path: Path, stat: FileStat, state: object) -> ContentId:
    return content_id(stat.size, MerkleTree(hash_pieces(LOCAL_DISK, path, stat.size)).root)


def split_ids(joined: bytes) -> list[ContentId]:
    return [joined[at : at + CONTENT_ID_BYTES] for at in range(0, len(joined), CONTENT_ID_BYTES)]
