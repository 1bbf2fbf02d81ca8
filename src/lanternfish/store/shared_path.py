"""Serves a file or folder that is shared in place. The shared files are never modified."""

import errno
import os
from array import array
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from lanternfish import system
from lanternfish.manifest import (
    HASH_SIZE,
    PIECE_SIZE,
    BadManifest,
    Manifest,
    ManifestFile,
    MerkleTree,
    merkle,
    shown,
)
from lanternfish.store.dates import is_same_date
from lanternfish.store.disk import LOCAL_DISK, Disk, EntryKind, examine_files, path_of_file
from lanternfish.store.hashes import (
    HashedFile,
    HashesByPath,
    hash_cache_path,
    hash_files,
    note_alias,
    write_checksummed_cache,
)
from lanternfish.store.selection import (
    INCLUDE_ALL_FILES_RULES,
    FileSelection,
    FileSelectionRules,
    select_files_to_share,
)
from lanternfish.store.source import (
    FILE_DAMAGE_ERRORS,
    DamagedPiecesError,
    StoreError,
    hash_pieces,
    read_or_empty_if_damaged,
    read_piece_with_proof,
    require_disk_present,
)

MAX_BYTES_HASHED_BEFORE_CHECK = 256 << 20  # Less is hashed so soon that its manifest is checked only once.


@dataclass(frozen=True, slots=True)
class ChangedFiles:
    """The indexes of the shared files that no longer match the manifest."""

    missing: tuple[int, ...] = ()
    edited: tuple[int, ...] = ()
    # Files whose content changed although their size and modification time did not.
    damaged: tuple[int, ...] = ()
    unreadable: tuple[int, ...] = ()

    @property
    def file_indexes(self) -> tuple[int, ...]:
        return self.missing + self.edited + self.damaged + self.unreadable


class SharedPath:
    """A local file or folder that is being seeded, with the manifest and Merkle trees built from it."""

    def __init__(self, disk: Disk, root: Path, name: str, hashes: HashesByPath) -> None:
        """Builds the manifest from hashes that are already known, without reading any file."""
        self.path = root
        self.left_out = FileSelection()
        self.listing: bytes | None = None  # The `FileSelection.digest` of what `open` found.
        self.in_doubt: HashesByPath = {}  # The present hashes of the files that `open` found in doubt.
        self._disk = disk
        self._cache: Path | None = None
        self._unsaved: HashesByPath | None = None  # The cache's new content.
        # The Merkle trees of files larger than one piece, keyed by root hash.
        self._trees: dict[bytes, MerkleTree] = {}
        files = []
        for key, hashed in hashes.items():
            if len(content := hashed.piece_hashes) > HASH_SIZE:
                tree = MerkleTree(hashed.piece_hashes)
                self._trees[content := tree.root] = tree
            files.append(ManifestFile(tuple((key or name).split("/")), hashed.size, content))
        self.manifest = _build_manifest(root, name, files, "" not in hashes)
        # `_dates` has each file's modification time when it was last known to match the manifest. `_edited`
        # has the modification times at which files were found not to match.
        self._dates = array("q", (hashes[self._key(file)].modified for file in self.manifest.files))
        self._edited: dict[int, int] = {}
        # For each piece whose last read failed, its bad files, and whether each gave an I/O error.
        self._failing: dict[int, dict[int, bool]] = {}

    @classmethod
    def open(
        cls,
        path: Path,
        cache: Path | None = None,
        *,
        disk: Disk = LOCAL_DISK,
        rules: FileSelectionRules | None = None,
        is_provisional: bool = False,
    ) -> "SharedPath":
        """Hashes the files under `path`, using the hashes in the `cache` folder for unchanged files.

        An edited file gets new hashes, and so produces a new collection. A file in doubt keeps its old
        hashes, and is not served. Without `rules`, every file is included.

        The cache decides later what counts as corruption. A caller that may yet find the files corrupted
        passes `is_provisional`, which leaves the cache alone until `save_hashes` is called.
        """
        root, name = disk.resolve(path), system.from_disk_file_name(os.path.basename(os.path.abspath(path)))
        rules = rules or INCLUDE_ALL_FILES_RULES
        selection = select_files_to_share(disk, root, rules)
        selection.require_shareable(root, rules)
        entries = selection.files
        # Build a manifest without hashes first, so that an invalid one is refused now rather than after
        # hours of hashing.
        if sum(entry.size for entry in entries.values()) > MAX_BYTES_HASHED_BEFORE_CHECK:
            blank = bytes(HASH_SIZE)
            unhashed = (ManifestFile(parts or (name,), entry.size, blank) for parts, entry in entries.items())
            _build_manifest(root, name, unhashed, () not in entries)
        hashes, in_doubt, to_cache = hash_files(disk, root, entries, cache)
        # A file that is in doubt, unreadable or just written to is not as its record has it.
        is_settled = [one.identity for one in hashes.values()] == selection.identities
        listing = selection.digest() if is_settled else None
        entries.clear()  # With 100,000 files, keeping these would raise peak memory use.
        selection.identities.clear()
        shared_path = cls(disk, root, name, hashes)
        shared_path._cache, shared_path._unsaved = cache, to_cache
        if not is_provisional:
            shared_path.save_hashes()
        shared_path.left_out, shared_path.listing = selection, listing
        shared_path.in_doubt = in_doubt
        return shared_path

    @property
    def unsaved_hashes(self) -> HashesByPath:
        """The collection's files as `open` found them, unless the cache has all of that already."""
        unsaved = self._unsaved
        return {key: unsaved[key] for key in map(self._key, self.manifest.files)} if unsaved else {}

    def save_hashes(self, *, durably: bool = True) -> None:
        """Writes what `open` has hashed to the cache."""
        if not self._cache:
            return
        if self._unsaved is not None:
            cache_file = hash_cache_path(self._cache, self.path, ".files")
            write_checksummed_cache(self._disk, cache_file, self._unsaved, durably=durably)
            self._unsaved = None
        note_alias(self._disk, self._cache, self.path)

    def file_hashes(self) -> HashesByPath:
        """Returns the file hashes from which this object can be rebuilt without reading the files."""
        trees, is_folder = self._trees, self.manifest.is_folder
        return {
            "/".join(path) * is_folder: HashedFile(
                size, date, trees[root].piece_hashes if size > PIECE_SIZE else root
            )
            for (path, size, root), date in zip(self.manifest.files, self._dates, strict=True)
        }

    def pieces(self) -> set[int]:
        return set(range(self.manifest.piece_count))

    def read_piece(self, piece: int) -> bytes:
        first = self.manifest.file_spans(piece)[0]
        file = self.manifest.files[first.file]
        proof = self._trees[file.root].proof(first.offset // PIECE_SIZE) if file.size > PIECE_SIZE else b""
        unreadable: set[Path] = set()
        parcel = read_piece_with_proof(self._disk, self.manifest, piece, proof, self._path_of, unreadable)
        if parcel is None:
            self._require_disk()
            files = [span.file for span in self.manifest.file_spans(piece)]
            files = files if len(files) == 1 else [f for f in files if not self._is_intact(f)]
            self._failing[piece] = {file: self._path_of(file) in unreadable for file in files}
            raise DamagedPiecesError([piece], is_read_error=bool(unreadable))
        self._failing.pop(piece, None)
        return parcel

    def read_verified_file(self, name: str, most: int) -> bytes:
        """Returns the verified content of one file of the collection.

        Returns empty bytes if the file is larger than `most` bytes, is damaged, or is not in the manifest.
        """
        if (index := self.manifest.find_file(name)) is None or (
            file := self.manifest.files[index]
        ).size > most:
            return b""
        content = read_or_empty_if_damaged(self._disk, self._path_of(index), 0, file.size)
        pieces = (content[at : at + PIECE_SIZE] for at in range(0, len(content), PIECE_SIZE))
        piece_hashes = b"".join(merkle.piece_hash(merkle.leaf_hashes(piece), file.size) for piece in pieces)
        return content if len(content) == file.size and MerkleTree(piece_hashes).root == file.root else b""

    def find_changed_files(self) -> ChangedFiles:
        """Finds files that no longer match the manifest, reading only those with a new modification time.

        Corruption that leaves the time unchanged is noticed only when a downloader requests the affected
        piece.
        """
        self._require_disk()
        missing, edited, damaged = [], [], set()
        files, is_folder = self.manifest.files, self.manifest.is_folder
        examined = examine_files(self._disk, self.path, (file.path * is_folder for file in files))
        for index, (file, found) in enumerate(zip(files, examined, strict=True)):
            if not found or (entry := found[0]).kind is not EntryKind.FILE:
                missing.append(index)
            elif entry.size == file.size and self._is_unedited(index, entry.modified):
                continue
            elif entry.size == file.size and is_same_date(entry.modified, self._dates[index]):
                damaged.add(index)
            else:
                edited.append(index)
        unreadable: set[int] = set()
        for failing in self._failing.copy().values():
            for index, is_read_error in failing.items():
                (unreadable if is_read_error else damaged).add(index)
        return ChangedFiles(
            tuple(missing),
            tuple(edited),
            tuple(sorted(damaged.difference(missing, edited))),
            tuple(sorted(unreadable.difference(missing, edited, damaged))),
        )

    def _is_unedited(self, file: int, date: int) -> bool:
        if date not in (self._dates[file], self._edited.get(file)):
            if self._is_intact(file):
                self._dates[file] = date
                for piece in self.manifest.pieces_of_file(file):
                    self._failing.pop(piece, None)
            else:
                self._edited[file] = date
        return date == self._dates[file]

    def _is_intact(self, index: int) -> bool:
        file = self.manifest.files[index]
        try:
            return MerkleTree(hash_pieces(self._disk, self._path_of(index), file.size)).root == file.root
        except OSError as error:
            if error.errno not in FILE_DAMAGE_ERRORS:
                raise
            return False

    def _require_disk(self) -> None:
        require_disk_present(self._disk, self.path)
        entry = self._disk.stat(self.path)
        # An unmounted disk leaves its mount point behind as an empty folder.
        if entry and entry.kind is EntryKind.FOLDER and not self._disk.list_folder(self.path):
            raise OSError(
                errno.ENODEV, "the folder is empty, which may mean that its disk has gone", str(self.path)
            )

    def _key(self, file: ManifestFile) -> str:
        return "/".join(file.path) if self.manifest.is_folder else ""

    def _path_of(self, file: int) -> Path:
        return path_of_file(self.path, self.manifest, file)


def _build_manifest(root: Path, name: str, files: Iterable[ManifestFile], is_folder: bool) -> Manifest:
    try:
        return Manifest.build(name, files, is_folder=is_folder)
    except BadManifest as error:
        raise StoreError(f"{shown(root)} cannot be shared as it is: {error}; change that first") from None
