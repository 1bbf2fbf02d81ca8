"""A file or folder that is shared in place, and never written to."""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from lanternfish.manifest import HASH, PIECE, BadManifest, File, Manifest, Tree, shown
from lanternfish.store.disk import LOCAL, Disk, Kind, Stat, walk
from lanternfish.store.source import STAGING, Damaged, StoreError, hash_pieces, read_parcel, require

# By a file's path: its size and time of modification, and the tops of its pieces.
Hashes = dict[str, tuple[int, int, bytes]]


class Shelf:
    def __init__(self, disk: Disk, root: Path, manifest: Manifest, trees: dict[bytes, Tree]) -> None:
        self.manifest = manifest
        self.path = root
        self._disk = disk
        self._trees = trees  # by root, for files of more than one piece

    @classmethod
    def open(cls, path: Path, cache: Path | None = None, *, disk: Disk = LOCAL) -> "Shelf":
        """Hashes each file, unless the folder `cache` knows it by its size and time of modification.

        So a file that was edited makes a new collection, while one that has rotted is found to be damaged.
        """
        root, name = disk.resolve(path), os.path.basename(os.path.abspath(path))
        entries = _list_files(disk, root)
        is_folder = () not in entries
        # Bad names are refused now, and not after hours of hashing.
        _describe(root, name, [File(parts or (name,), 0, b"") for parts in entries], is_folder)

        cached = cache / hashlib.sha256(bytes(root)).hexdigest()[:32] if cache else None
        known = _load(disk, cached) if cached else {}
        hashes: Hashes = {}
        for parts, entry in entries.items():
            key = "/".join(parts)
            if key in known and known[key][:2] == (entry.size, entry.modified):
                hashes[key] = known[key]
            else:
                hashes[key] = entry.size, entry.modified, _hash(disk, root.joinpath(*parts), entry)
        if cached and hashes != known:
            _save(disk, cached, hashes)

        files, trees = [], {}
        for parts, (size, _, tops) in zip(entries, hashes.values(), strict=True):
            tree = Tree(tops)
            files.append(File(parts or (name,), size, tree.root))
            if size > PIECE:
                trees[tree.root] = tree
        del entries, known, hashes  # with 100,000 files, these would otherwise set the peak of memory
        return cls(disk, root, _describe(root, name, files, is_folder), trees)

    def pieces(self) -> set[int]:
        return set(range(self.manifest.piece_count))

    def read(self, piece: int) -> bytes:
        first = self.manifest.spans(piece)[0]
        file = self.manifest.files[first.file]
        proof = self._trees[file.root].proof(first.offset // PIECE) if file.size > PIECE else b""
        parcel = read_parcel(self._disk, self.manifest, piece, proof, self._path_of)
        if parcel is None:
            require(self._disk, self.path)
            raise Damaged([piece])
        return parcel

    def _path_of(self, file: int) -> Path:
        return self.path.joinpath(*self.manifest.files[file].path) if self.manifest.is_folder else self.path


def _list_files(disk: Disk, root: Path) -> dict[tuple[str, ...], Stat]:
    if not disk.stat(root):
        raise StoreError(f"{shown(root)} does not exist; give the path of a file or folder")
    files = {}
    for parts, entry in walk(disk, root, skip=STAGING):
        if entry.kind is Kind.OTHER:
            # Following a link could publish something private, and skipping it would lose part of an archive.
            where = shown(root.joinpath(*parts))
            raise StoreError(f"{where} is a link or a device; remove it, or put a copy in its place")
        if entry.kind is Kind.FILE:
            files[parts] = entry
    if not files:
        raise StoreError(f"{shown(root)} holds no files; put some in it first")
    return files


def _describe(root: Path, name: str, files: list[File], is_folder: bool) -> Manifest:
    try:
        return Manifest.build(name, files, is_folder=is_folder)
    except BadManifest as error:
        raise StoreError(f"{shown(root)} cannot be shared as it is: {error}; change that first") from None


def _hash(disk: Disk, path: Path, entry: Stat) -> bytes:
    tops = hash_pieces(disk, path, entry.size)
    if disk.stat(path) != entry:
        raise StoreError(f"{shown(path)} is still being written; share it when it is finished")
    return tops


def _load(disk: Disk, path: Path) -> Hashes:
    entry = disk.stat(path)
    stored = disk.read(path, 0, entry.size) if entry else b""
    # A torn or rotted cache must not change the link, so it is ignored.
    if stored[:HASH] != hashlib.sha256(stored[HASH:]).digest():
        return {}
    return msgspec.msgpack.decode(stored[HASH:], type=Hashes)


def _save(disk: Disk, path: Path, hashes: Hashes) -> None:
    body = msgspec.msgpack.encode(hashes)
    # A full home costs only the hashing at the next start.
    with contextlib.suppress(OSError):
        for folder in reversed(path.parents):
            if not disk.stat(folder):
                disk.make_folder(folder)
                disk.sync(folder.parent)
        disk.write(path, 0, hashlib.sha256(body).digest() + body, HASH + len(body))
        disk.sync(path)
        disk.sync(path.parent)
