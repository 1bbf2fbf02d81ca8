"""Connects a mirror's copy of a collection with its previous edition, so that they share unchanged files.

    DIR/.editions/HASH    names the folder of the latest saved edition of one collection in one catalogue

A new edition reuses data only from the collection that the same catalogue listed under the same name. That
relationship is public, so the reuse reveals nothing to a seeder.

Files that two editions have in common become read-only hard links. Damage to such a file affects both
editions, but each edition verifies what it reads against its own manifest, and repairs a file by replacing
it, never by writing to it. Every function here blocks.
"""

import contextlib
import hashlib
from pathlib import Path

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import Manifest
from lanternfish.store import (
    STAGING_FOLDER,
    Disk,
    LocalCollection,
    download_saved_at_path,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.removal import DuplicateFileEvidence, delete_if_copy_exists, make_folders
from lanternfish.store.source import matches_merkle_root, read_or_empty_if_damaged

_MAX_NOTE = 64


def unchanged_files(disk: Disk, earlier: LocalCollection, manifest: Manifest) -> dict[int, Path]:
    """Returns the files of a manifest that another edition should have too, each with its path there."""
    originals = {earlier.manifest.files[file][1:]: earlier.path_of(file) for file in earlier.files}
    found = ((at, originals.get(one[1:])) for at, one in enumerate(manifest.files) if one.size)
    return {at: path for at, path in found if path and disk.stat(path)}


def link_unchanged_files(disk: Disk, earlier: LocalCollection, manifest: Manifest, place: Path) -> int:
    """Gives a download in `place` the intact files that it shares with another edition, as hard links.

    Returns the bytes that the two now store together, which is none on a file system without hard links.
    """
    new, shared = LocalCollection(join_manifest_path(disk.resolve(place), manifest.name), manifest, ()), 0
    with contextlib.suppress(OSError):
        for file, original in unchanged_files(disk, earlier, manifest).items():
            (_, size, root), path = manifest.files[file], new.path_of(file)
            if not disk.stat(path) and matches_merkle_root(disk, original, size, root):
                make_folders(disk, path.parent, inside=new.path.parent)
                disk.link(original, path)
            shared += size * disk.is_same_file(original, path)
    return shared


class MirrorEditionDeduplicator:
    """Remembers the latest saved edition of each collection in a mirror, and deduplicates their files."""

    def __init__(self, disk: Disk, folder: Path, catalogue: CatalogueUri) -> None:
        self._disk = disk
        self._folder = folder
        self._key = catalogue.key

    def latest_saved_edition(self, name: str) -> LocalCollection | None:
        place = read_or_empty_if_damaged(self._disk, self._note(name), 0, _MAX_NOTE)
        if not place.isalnum():
            return None
        return download_saved_at_path(
            join_manifest_path(self._disk.resolve(self._folder / place.decode()), name), self._disk
        )

    def record_and_deduplicate(self, path: Path, *, is_latest: bool = True) -> None:
        """Hard-links the files that a saved copy shares with the latest edition, whose place it may take.

        On a file system without hard links, each edition keeps its own files.
        """
        disk = self._disk
        if not (new := download_saved_at_path(path, disk)):
            return
        earlier, note = self.latest_saved_edition(new.manifest.name), self._note(new.manifest.name)
        if earlier and earlier.path == path:
            return
        if earlier:
            with contextlib.suppress(OSError):
                self._store_once(earlier, new)
        if not is_latest:
            return
        place = path.parent.name.encode()
        disk.make_folder(note.parent)
        disk.write(note, 0, place, len(place))
        for synced in note, note.parent, disk.resolve(self._folder):
            disk.sync(synced)

    def _store_once(self, earlier: LocalCollection, new: LocalCollection) -> None:
        disk, scratch = self._disk, new.path.parent / STAGING_FOLDER / "link"
        # A hard link has the earlier file's modification time, which must be recorded for the new edition.
        linked = {}
        for file, original in unchanged_files(disk, earlier, new.manifest).items():
            (_, size, root), entry = new.manifest.files[file], disk.stat(original)
            proof = DuplicateFileEvidence(size, root, original)
            delete_if_copy_exists(disk, new.path_of(file), proof=proof, link_via=scratch)
            if disk.stat(new.path_of(file)) == entry:
                linked[file] = entry
        ModificationTimes(
            disk, scratch.with_name(staging_folder_name(new.manifest.uri)), new.manifest
        ).record(linked)

    def _note(self, name: str) -> Path:
        return self._folder / ".editions" / hashlib.sha256(self._key + name.encode()).hexdigest()[:32]
