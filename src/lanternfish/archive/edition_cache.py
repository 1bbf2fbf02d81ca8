"""Stores the editions of the catalogue file itself, so that a mirror can seed them.

    DIR/.catalogues/CATALOGUE/ID/catalogue.json
    DIR/.catalogues/CATALOGUE/ID/pointer           the signed pointer that names this edition

A publisher can sign any number of editions, each of up to `MAX_CATALOGUE_BYTES`. They are stored apart from
the collections, so that superseded editions, complete or not, can be deleted without touching a collection.
Every function here blocks.
"""

import contextlib
import hashlib
from collections.abc import Callable, Collection
from pathlib import Path

from lanternfish.archive.catalogue import CATALOGUE_FILE_NAME, MAX_CATALOGUE_BYTES, Catalogue
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.archive.publisher import InMemoryEditionSource
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous import DESCRIPTOR_SIZE
from lanternfish.store import Disk, DownloadDestination
from lanternfish.store.disk import store_record
from lanternfish.store.removal import delete_working_files
from lanternfish.store.saved import download_records_in_folder
from lanternfish.store.source import read_or_empty_if_damaged
from lanternfish.wire import Malformed

CATALOGUE_CACHE_FOLDER = ".catalogues"
POINTER_FILE = "pointer"


class EditionCache:
    """The stored editions of one catalogue, in a folder that other catalogues' mirrors may share."""

    def __init__(self, disk: Disk, folder: Path, catalogue: CatalogueUri) -> None:
        self._disk = disk
        self._folder = folder
        self._catalogue = catalogue
        self._cache = folder / CATALOGUE_CACHE_FOLDER / hashlib.sha256(catalogue.key).hexdigest()[:12]

    def open_destination(self, edition: ShareUri) -> DownloadDestination:
        return DownloadDestination(edition, self._place_of(edition), disk=self._disk)

    def restore(self, source: InMemoryEditionSource) -> None:
        """Stores the pieces of an edition that are missing or damaged."""
        edition, document = source.manifest.uri, source.document
        path = self._place_of(edition) / CATALOGUE_FILE_NAME
        if read_or_empty_if_damaged(self._disk, path, 0, len(document)) != document:
            with contextlib.closing(self.open_destination(edition)) as destination:
                store = destination.open_piece_store(source.manifest)
                store.reverify_pieces(store.pieces_awaiting_audit())
                store.write_pieces({piece: source.read_piece(piece) for piece in source.pieces()})

    def store_pointer(self, pointer: SignedEditionPointer) -> None:
        """Keeps a saved edition's pointer beside it, so that it can be offered whatever the home knows."""
        path, encoded = mirrored_copy_folder(pointer.edition, self._cache) / POINTER_FILE, pointer.encode()
        if (found := read_or_empty_if_damaged(self._disk, path, 0, DESCRIPTOR_SIZE)) != encoded:
            self._disk.make_folder(path.parent)
        store_record(self._disk, path, encoded, found)
        self._disk.sync(path.parent)

    def find_newest_edition(
        self, decoding: Callable[[], contextlib.AbstractContextManager[None]]
    ) -> tuple[SignedEditionPointer, Path] | None:
        """Returns the pointer and the file of the newest valid edition that is stored intact."""
        disk, pointers = self._disk, []
        for name in disk.list_folder(self._cache) if disk.stat(self._cache) else []:
            with contextlib.suppress(Malformed, OSError):
                encoded = disk.read(self._cache / name / POINTER_FILE, 0, DESCRIPTOR_SIZE)
                pointers.append(SignedEditionPointer.decode(self._catalogue, encoded))
        for pointer in sorted(pointers, key=lambda pointer: -pointer.version):
            with contextlib.suppress(Malformed, OSError):
                path = self._place_of(pointer.edition) / CATALOGUE_FILE_NAME
                document = disk.read(path, 0, MAX_CATALOGUE_BYTES)
                if document and InMemoryEditionSource(document).manifest.uri == pointer.edition:
                    with decoding():  # The disk may hang, so it is read outside of this.
                        Catalogue.decode(document)
                    return pointer, path
        return None

    def _place_of(self, edition: ShareUri) -> Path:
        # Earlier releases stored catalogue editions among the collections. Use such a copy if it exists,
        # because it may be the only one left.
        place = mirrored_copy_folder(edition, self._folder)
        return place if self._disk.stat(place) else mirrored_copy_folder(edition, self._cache)

    def delete_all_except(self, editions: Collection[ShareUri]) -> None:
        """Deletes all stored editions except these. Raises OSError if a download still has one locked."""
        disk = self._disk
        kept = {mirrored_copy_folder(edition, self._cache).name for edition in editions}
        for name in disk.list_folder(self._cache) if disk.stat(self._cache) else []:
            if name in kept:
                continue
            with contextlib.ExitStack() as locks:
                for record in download_records_in_folder(self._cache / name, disk):
                    if disk.stat(record.path / "lock"):
                        locks.callback(disk.lock(record.path / "lock"))
            delete_working_files(disk, self._cache / name, within=CATALOGUE_CACHE_FOLDER)
