"""Makes the record of a link, with the document from which it can be served without reading its files."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from lanternfish.library.records import IssuedLink
from lanternfish.store import (
    LOCAL_DISK,
    SharedPath,
    to_manifest_names,
)
from lanternfish.store.hashes import (
    HashesByPath,
    hash_cache_path,
    read_checksummed_cache,
)

# What is stored for each issued link: the collection's name, and the hashes of its files.
LinkNameAndFileHashes = tuple[str, HashesByPath]


def make_issued_link_record(
    shared_path: SharedPath, public: bool, add_document: Callable[[bytes], str]
) -> IssuedLink:
    manifest = shared_path.manifest
    document = add_document(msgspec.msgpack.encode((manifest.name, shared_path.file_hashes())))
    return IssuedLink(str(manifest.uri), manifest.name, manifest.total_bytes, document, public)


def rebuild_legacy_link(cache: Path, path: str) -> SharedPath | None:
    """Rebuilds the link that the first release issued for a path, from the hash cache that it left."""
    root = LOCAL_DISK.resolve(Path(path))
    hashes = read_checksummed_cache(LOCAL_DISK, hash_cache_path(cache, root), HashesByPath)
    return SharedPath(LOCAL_DISK, root, to_manifest_names([Path(path).name])[0], hashes) if hashes else None
