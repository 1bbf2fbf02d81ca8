"""The collections in a mirror's folder, and which of them the mirror may delete. Every call blocks.

    DIR/ID/NAME                        a copy, which is a download like any other
    DIR/.mirror/CATALOGUE-ID           this mirror made DIR/ID
    DIR/.mirror/CATALOGUE-ID.leaving   and has begun to delete it

The mark is made before the folder and removed after it, so no crash loses track of a copy. A folder that was
there first never gets one.
"""

import contextlib
import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.subscriber import place_for
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import STAGING, Destination, Disk, Holding, Kind, below, staging_name, walk
from lanternfish.store.disk import remove_tree
from lanternfish.store.saved import records_in
from lanternfish.store.source import has_root

BLOCK = 4096  # what a file system may waste on each file
RECORDS = 64 << 10  # a download's folders and its empty ledger


def footprint(uri: ShareUri, files: int, size: int) -> int:
    """What a copy takes on disk, with the hashes in its ledger."""
    return size + size // 256 + files * BLOCK + uri.manifest_size + RECORDS


@dataclass(frozen=True, slots=True)
class Copy:
    size: int  # once it is whole
    whole: bool
    ours: bool


class Copies:
    def __init__(self, disk: Disk, folder: Path, catalogue: CatalogueUri) -> None:
        self._disk = disk
        self._folder = folder
        self._marks = folder / ".mirror"
        self.name = hashlib.sha256(catalogue.key).hexdigest()[:12]

    def place(self, uri: ShareUri) -> Path:
        return place_for(uri, self._folder)

    def claim(self, uri: ShareUri, earlier: Callable[[str], Holding | None] | None = None) -> Destination:
        disk, place = self._disk, self.place(uri)
        if disk.stat(self._leaving(place)):
            self._finish(place)
        if not disk.stat(place):
            for folder in [*reversed(self._marks.parents), self._marks]:
                if not disk.stat(disk.resolve(folder)):
                    disk.make_folder(folder)
            disk.write(self._mark(place), 0, b"", 0)
            for path in self._mark(place), self._marks, disk.resolve(self._folder):
                disk.sync(path)
        return Destination(uri, place, disk=disk, earlier=earlier)

    def scan(self, offered: Mapping[ShareUri, int]) -> dict[ShareUri, Copy]:
        """Finds our copies, and anybody's of what is offered, unless they are empty.

        It also finishes deletions.
        """
        disk, found = self._disk, {}
        listed = {self.place(uri): uri for uri in offered}
        for name in disk.names(self._folder) if disk.stat(self._folder) else []:
            place = self._folder / name
            if disk.stat(self._leaving(place)):
                self._finish(place)
                continue
            ours = bool(disk.stat(self._mark(place)))
            if uri := listed.get(place):
                size = offered[uri]
            elif ours and (manifest := self._manifest(place)):
                uri, size = manifest.uri, footprint(manifest.uri, len(manifest.files), manifest.total_bytes)
            else:
                continue
            staging = place / STAGING / staging_name(uri)
            contents = walk(disk, place, STAGING), walk(disk, staging / "draft")
            if any(entry.kind is Kind.FILE for entries in contents for _, entry in entries):
                found[uri] = Copy(size, bool(disk.stat(staging / "saved")), ours)
        return found

    def manifest(self, uri: ShareUri) -> Manifest | None:
        return self._manifest(self.place(uri))

    def erase(self, uri: ShareUri) -> None:
        """Deletes a copy.

        Raises, having deleted nothing, if it is not ours or another command is using it.
        """
        place = self.place(uri)
        Destination(uri, place, disk=self._disk, begin=False).close()
        self._disk.rename(self._mark(place), self._leaving(place))
        self._disk.sync(self._marks)
        self._finish(place)

    def _finish(self, place: Path) -> None:
        disk = self._disk
        if manifest := self._manifest(place):
            files = range(len(manifest.files))
            with contextlib.closing(Destination(manifest.uri, place, disk=disk, begin=False)):  # for its lock
                self._remove_files(Holding(below(place, manifest.name), manifest, files))
                disk.sync(place)
        for record in records_in(place, disk):
            if record.path.name.startswith(place.name):
                remove_tree(disk, record.path)
        self._remove_if_empty(place / STAGING)
        self._remove_if_empty(place)
        disk.sync(disk.resolve(self._folder))
        disk.remove(self._leaving(place))

    def _remove_files(self, holding: Holding) -> None:
        """Removes a copy's files, but not what a person has added or changed.

        No symbolic link is followed.
        """
        files = {holding.path_of(file): holding.manifest.files[file] for file in holding.files}
        for parts, entry in reversed(list(walk(self._disk, holding.path))):
            path = holding.path.joinpath(*parts)
            if (file := files.get(path)) and has_root(self._disk, path, file.size, file.root):
                self._disk.remove(path)
            elif entry.kind is Kind.FOLDER:
                self._remove_if_empty(path)

    def _remove_if_empty(self, folder: Path) -> None:
        if self._disk.stat(folder) and not self._disk.names(folder):
            self._disk.remove(folder)

    def _manifest(self, place: Path) -> Manifest | None:
        records = (each for each in records_in(place, self._disk) if each.path.name.startswith(place.name))
        return next((record.manifest() for record in records), None)

    def _mark(self, place: Path) -> Path:
        return self._marks / f"{self.name}-{place.name}"

    def _leaving(self, place: Path) -> Path:
        return self._marks / f"{self.name}-{place.name}.leaving"
