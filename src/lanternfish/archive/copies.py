"""The collections in a mirror's folder, and which of them the mirror may delete. Every call blocks.

    DIR/ID/NAME                        a copy, which is a download like any other
    DIR/ID.withdrawn/NAME              the same copy, while the mirror looks for another seeder that has it
    DIR/.mirror/CATALOGUE-ID           this mirror made DIR/ID, and may delete it
    DIR/.mirror/CATALOGUE-ID.keep      this mirror serves DIR/ID and may not delete it, so no other may either
    DIR/.mirror/CATALOGUE-ID.leaving   another seeder has proved the collection, and deleting has begun

The mark is made before the folder and removed after it, so no crash loses track of a copy.

A copy changes its name before another seeder is sought. Any program that was serving those very files then
fails to read them, and so cannot pass for a second copy. A bind mount or a network export follows a folder
that is renamed, so one file also moves out of the folder, to DIR/ID.withdrawn/.lanternfish/apart.
"""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import STAGING, Destination, Disk, Holding, Kind, StoreError, below, staging_name, walk
from lanternfish.store.quota import Quota
from lanternfish.store.removal import Witnessed, discard, displace, make_folders, remove_if_empty
from lanternfish.store.saved import Record, records_in

WITHDRAWN = ".withdrawn"
_MARKS = ".mirror"
_KEEP = ".keep"
_LEAVING = ".leaving"
_APART = Path(STAGING, "apart")

BLOCK = 4096  # what a file system may waste on each file or folder
RECORDS = 64 << 10  # a download's folders and its empty ledger


def place_for(uri: ShareUri, folder: Path) -> Path:
    """Each collection has a folder of its own, since a revised collection keeps its name."""
    return folder / staging_name(uri)[:12]


def footprint(uri: ShareUri, files: int, size: int) -> int:
    """What a copy takes on disk, with the hashes in its ledger."""
    return size + size // 256 + files * BLOCK + uri.manifest_size + RECORDS


def _measure(manifest: Manifest) -> int:
    """A copy's true footprint. A catalogue may understate its files, and says nothing of its folders."""
    parents = {file.path[:-1] for file in manifest.files}
    folders = {path[: depth + 1] for path in parents for depth in range(len(path))}
    return footprint(manifest.uri, len(manifest.files) + len(folders), manifest.total_bytes)


@dataclass(frozen=True, slots=True)
class Copy:
    """One collection in a mirror's folder."""

    size: int  # once it is whole
    whole: bool
    ours: bool  # whether this mirror may delete it


class Copies:
    """One catalogue's view of a mirror's folder, which it may share with the mirrors of other catalogues."""

    def __init__(self, disk: Disk, folder: Path, catalogue: CatalogueUri, limit: int | None = None) -> None:
        """A download that would take the copies together beyond `limit` bytes is refused."""
        self._disk = disk
        self._folder = folder
        self._marks = folder / _MARKS
        self.name = hashlib.sha256(catalogue.key).hexdigest()[:12]
        self._quota = Quota(limit)

    def place(self, uri: ShareUri) -> Path:
        return place_for(uri, self._folder)

    def claim(
        self, uri: ShareUri, earlier: Callable[[str], Holding | None] | None = None, *, keep: bool = False
    ) -> Destination:
        """Opens a copy for fetching and seeding. With `keep`, a new copy is one that no mirror may delete."""
        disk, place = self._disk, self.place(uri)
        self._recover(place)
        if not disk.stat(self._mark(place)):
            for folder in [*reversed(self._marks.parents), self._marks]:
                if not disk.stat(disk.resolve(folder)):
                    disk.make_folder(folder)
            mark = self._mark(place, _KEEP if keep or disk.stat(place) else "")
            if not disk.stat(mark):
                disk.write(mark, 0, b"", 0)
            for path in mark, self._marks, disk.resolve(self._folder):
                disk.sync(path)
        return Destination(uri, place, disk=disk, earlier=earlier, admit=self._admit)

    def _admit(self, manifest: Manifest) -> None:
        if not self._quota.reserve(manifest.uri, _measure(manifest)):
            raise StoreError(f"{manifest.name} needs more room than its catalogue says, and does not fit")

    def scan(self, offered: Mapping[ShareUri, int]) -> dict[ShareUri, Copy]:
        """Finds our copies, and anybody's of what is offered, unless they are empty.

        It also finishes deletions, and puts back copies that were withdrawn when the mirror last stopped.
        """
        disk, found = self._disk, {}
        listed = {self.place(uri): uri for uri in offered}
        marks = self._marks_by_place()
        for name in disk.names(self._folder) if disk.stat(self._folder) else []:
            place = self._folder / name.removesuffix(WITHDRAWN)
            marked = marks.get(place.name, [])
            if self._mark(place) in marked or self._mark(place, _LEAVING) in marked:
                self._recover(place)
            uri = listed.get(place)
            if uri and (measured := self._quota.size_of(uri)):
                size = measured
            elif (uri or self._mark(place) in marked) and (manifest := self._manifest(place)):
                uri, size = manifest.uri, _measure(manifest)
            elif uri:
                size = offered[uri]
            else:
                continue
            staging = place / STAGING / staging_name(uri)
            contents = walk(disk, place, STAGING), walk(disk, staging / "draft")
            if any(entry.kind is Kind.FILE for entries in contents for _, entry in entries):
                found[uri] = Copy(size, bool(disk.stat(staging / "saved")), marked == [self._mark(place)])
        self._quota.recount({uri: copy.size for uri, copy in found.items()})
        return found

    def withdraw(self, uri: ShareUri) -> Manifest:
        """Puts a copy out of every seeder's reach, until `put_back` or `erase`. Returns its manifest.

        Raises, having changed nothing, if the copy is not ours or another command is using it.
        """
        disk, place = self._disk, self.place(uri)
        self._require_ours(place)
        if not (manifest := self._manifest(place)):
            raise StoreError("it has no list of files to check another copy against")
        Destination(uri, place, disk=disk, begin=False).close()
        disk.rename(place, _withdrawn(place))
        disk.sync(disk.resolve(self._folder))
        if (first := _first_file(_withdrawn(place), manifest)) and disk.stat(first):
            try:
                disk.rename(first, _withdrawn(place) / _APART)
            except OSError:
                self._recover(place)
                raise
        return manifest

    def put_back(self, uri: ShareUri) -> None:
        self._recover(self.place(uri))

    def erase(self, uri: ShareUri) -> None:
        """Deletes a withdrawn copy. The caller must have had every piece of it from another seeder since."""
        disk, place = self._disk, self.place(uri)
        self._require_ours(place)
        if not disk.stat(_withdrawn(place)):
            raise StoreError("another command has begun to use it")
        disk.rename(self._mark(place), self._mark(place, _LEAVING))
        disk.sync(self._marks)
        self._recover(place)
        self._quota.release(uri)

    def _recover(self, place: Path) -> None:
        """Finishes deleting a withdrawn copy if that has begun, and gives what is left its name back."""
        disk, withdrawn, leaving = self._disk, _withdrawn(place), self._mark(place, _LEAVING)
        manifest = self._manifest(withdrawn) if disk.stat(withdrawn / _APART) else None
        if manifest and (first := _first_file(withdrawn, manifest)) and not disk.stat(first):
            make_folders(disk, first.parent, inside=withdrawn)
            disk.rename(withdrawn / _APART, first)
            disk.sync(first.parent)
        if disk.stat(leaving):
            if manifest := self._manifest(withdrawn):
                files = range(len(manifest.files))
                self._remove_files(Holding(below(withdrawn, manifest.name), manifest, files))
                disk.sync(withdrawn)
            for record in self._records(withdrawn):
                discard(disk, record.path)
            remove_if_empty(disk, withdrawn / STAGING)
            remove_if_empty(disk, withdrawn)
        if disk.stat(withdrawn):
            if not disk.stat(place):
                disk.rename(withdrawn, place)
            else:  # somebody else has made a new copy under that name
                discard(disk, self._mark(place), within=_MARKS)
            disk.sync(disk.resolve(self._folder))
        if disk.stat(leaving):
            disk.sync(disk.resolve(self._folder))
            discard(disk, leaving, within=_MARKS)
            disk.sync(self._marks)

    def _remove_files(self, holding: Holding) -> None:
        """Removes a copy's files, but not what a person has added or changed.

        No symbolic link is followed.
        """
        files = {holding.path_of(file): holding.manifest.files[file] for file in holding.files}
        for parts, entry in reversed(list(walk(self._disk, holding.path))):
            path = holding.path.joinpath(*parts)
            if entry.kind is Kind.FOLDER:
                remove_if_empty(self._disk, path)
            elif file := files.get(path):
                displace(self._disk, path, proof=Witnessed(file.size, file.root))

    def _records(self, place: Path) -> list[Record]:
        return [each for each in records_in(place, self._disk) if each.path.name.startswith(place.stem)]

    def _manifest(self, place: Path) -> Manifest | None:
        return next((record.manifest() for record in self._records(place)), None)

    def _mark(self, place: Path, suffix: str = "") -> Path:
        return self._marks / f"{self.name}-{place.name}{suffix}"

    def _marks_by_place(self) -> dict[str, list[Path]]:
        """Every mirror's marks, by the name of the copy's folder."""
        marks: dict[str, list[Path]] = {}
        for name in self._disk.names(self._marks) if self._disk.stat(self._marks) else []:
            marks.setdefault(Path(name).stem.partition("-")[2], []).append(self._marks / name)
        return marks

    def _require_ours(self, place: Path) -> None:
        if self._marks_by_place().get(place.name) != [self._mark(place)]:
            raise StoreError("this mirror did not make it, or another mirror serves it too")


def _withdrawn(place: Path) -> Path:
    return place.with_suffix(WITHDRAWN)


def _first_file(place: Path, manifest: Manifest) -> Path | None:
    """The first file that has content, without which no seeder can serve every piece."""
    holding = Holding(below(place, manifest.name), manifest, ())
    return next((holding.path_of(index) for index, file in enumerate(manifest.files) if file.size), None)
