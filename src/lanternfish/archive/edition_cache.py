"""Stores the editions of the catalogue file itself, so that a mirror can seed them.

    DIR/.catalogues/CATALOGUE/ID/catalogue.json

A publisher can sign any number of editions, each of up to `MAX_CATALOGUE_BYTES`. They are stored apart from
the collections, so that superseded editions, complete or not, can be deleted without touching a collection.
Every function here blocks.
"""

import contextlib
import hashlib
from collections.abc import Collection
from pathlib import Path

from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import ShareUri
from lanternfish.store import Disk, DownloadDestination
from lanternfish.store.removal import delete_working_files
from lanternfish.store.saved import download_records_in_folder

CATALOGUE_CACHE_FOLDER = ".catalogues"


class EditionCache:
    """The stored editions of one catalogue, in a folder that other catalogues' mirrors may share."""

    def __init__(self, disk: Disk, folder: Path, catalogue: CatalogueUri) -> None:
        self._disk = disk
        self._folder = folder
        self._cache = folder / CATALOGUE_CACHE_FOLDER / hashlib.sha256(catalogue.key).hexdigest()[:12]

    def open_destination(self, edition: ShareUri) -> DownloadDestination:
        # Earlier releases stored catalogue editions among the collections. Use such a copy if it exists,
        # because it may be the only one left.
        place = mirrored_copy_folder(edition, self._folder)
        if not self._disk.stat(place):
            place = mirrored_copy_folder(edition, self._cache)
        return DownloadDestination(edition, place, disk=self._disk)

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
