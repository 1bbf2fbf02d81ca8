"""Manages the collections in a mirror's folder, and tracks which of them the mirror may delete.

    DIR/ID/NAME                        a mirrored collection, stored as an ordinary download
    DIR/ID.withdrawn/NAME              the same copy, while the mirror checks that its publisher has it
    DIR/.mirror/CATALOGUE-ID           this mirror made DIR/ID, and may delete it
    DIR/.mirror/CATALOGUE-ID.keep      this mirror serves DIR/ID but did not make it, so none may delete it
    DIR/.mirror/CATALOGUE-ID.leaving   the publisher has verified every piece, and deletion has begun
    DIR/.mirror/CATALOGUE-ID-repaired  this mirror has deleted the copy, and lists the damaged files it left
    DIR/.mirror/CATALOGUE.allHOME      that home mirrors the catalogue without a limit, so no other may delete

A marker file is created before its collection's folder and removed after it, so a crash never leaves a copy
unaccounted for.

Before deleting a copy, the mirror checks that the publisher has the collection. The copy's folder is renamed
before that check, so that a program serving the same files fails to read them, and cannot be mistaken for an
independent copy. A bind mount or a network export follows a renamed folder, so one file is also moved out of
the folder, to DIR/ID.withdrawn/.lanternfish/apart. Every function here blocks.
"""

import contextlib
import hashlib
import os
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from lanternfish.archive import copy_sizes
from lanternfish.archive.editions import link_unchanged_files, unchanged_files
from lanternfish.archive.mirror_notes import MirrorNotes
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import (
    STAGING_FOLDER,
    Disk,
    DownloadDestination,
    EntryKind,
    LocalCollection,
    StoreError,
    download_saved_at_path,
    downloads_saved_in_folder,
    join_manifest_path,
    staging_folder_name,
    walk_folder_tree,
)
from lanternfish.store.place import Place, delete_lock_files_in, is_lock_or_mark
from lanternfish.store.quota import DiskQuota
from lanternfish.store.removal import (
    OtherSeederEvidence,
    delete_if_copy_exists,
    delete_working_files,
    make_folders,
    remove_if_empty,
)
from lanternfish.store.saved import DownloadRecord, download_records_in_folder
from lanternfish.store.source import REPAIR_FOLDER_PREFIX, REPLACED_FILES_FOLDER, read_or_empty_if_damaged
from lanternfish.store.unfinished import drafts_in_folder, trim_draft

PENDING_DELETION_SUFFIX = ".withdrawn"
_COPY_NAME = re.compile(rf"[0-9a-f]{{12}}({re.escape(PENDING_DELETION_SUFFIX)})?")
_MARKS = ".mirror"
_KEEP = ".keep"
_UNLIMITED = ".all"
_LEAVING = ".leaving"
_REPAIRED = "-repaired"  # Not a suffix, so that it does not count among the markers of the copy.
_DISCARDED = REPAIR_FOLDER_PREFIX + "discarded"
_APART = Path(STAGING_FOLDER, "apart")

NOT_OURS = "this mirror did not create the copy, or another mirror serves it too"
HELD_BY_ANOTHER_HOME = (
    "another home mirrors this catalogue there without a limit. If it no longer does, delete {}"
)


def mirrored_copy_folder(uri: ShareUri, folder: Path) -> Path:
    """Returns the folder that holds a mirror's copy of a collection.

    The folder is named after the link, because different editions of a collection have the same name.
    """
    return folder / staging_folder_name(uri)[:12]


def other_mirrored_editions(copy: LocalCollection) -> list[Manifest]:
    """Returns what a mirror keeps under the same name as one of its copies, the latest first."""
    if (own := copy.path.parent) != mirrored_copy_folder(copy.manifest.uri, own.parent):
        return []
    found = []
    with contextlib.suppress(OSError):
        for place in own.parent.iterdir():
            with contextlib.suppress(OSError):  # It may be another account's.
                if (
                    place != own
                    and _COPY_NAME.fullmatch(place.name)
                    and (other := download_saved_at_path(place / copy.path.name))
                ):
                    found.append((place.stat().st_mtime_ns, other.manifest))
    return [manifest for _, manifest in sorted(found, key=lambda one: -one[0])]


def was_deleted_by_mirror(disk: Disk, path: Path) -> bool:
    """Whether a collection has gone from a mirror's folder, and no mirror there still has a marker for it."""
    place = path.parent
    with contextlib.suppress(OSError):  # The check itself reports a disk that fails.
        if not _COPY_NAME.fullmatch(place.name) or disk.stat(path):
            return False
        marks = disk.list_folder(place.with_name(_MARKS))
        return not any(Path(name).stem.endswith(f"-{place.name}") for name in marks)
    return False


class UnfinishedDeletionError(OSError):
    """A deletion failed after it had begun. The next scan of the mirror's folder finishes it."""


@dataclass(frozen=True, slots=True)
class MirroredCopy:
    """One collection in a mirror's folder."""

    size: int  # The disk space in bytes that the copy uses when it is complete.
    whole: bool
    ours: bool  # Whether this mirror created the copy, and so may delete it.
    name: str = ""
    content_bytes: int = 0
    saved_at: int = 0


class MirrorFolder:
    """The collections that one catalogue's mirror keeps, in a folder that other mirrors may also use."""

    def __init__(
        self,
        disk: Disk,
        folder: Path,
        catalogue: CatalogueUri,
        limit: int | None = None,
        home: str = "",
        keep: Iterable[str] = (),
    ) -> None:
        """A download is refused if it would take the total size of the copies above `limit` bytes.

        `home` tells this mirror from other homes' mirrors of the same catalogue.
        """
        self._disk = disk
        self._folder = folder
        self._marks = folder / _MARKS
        self.name = hashlib.sha256(catalogue.key).hexdigest()[:12]
        self._quota = DiskQuota(limit)
        self._measured: dict[ShareUri, MirroredCopy] = {}  # What each copy would take if it shared no file.
        self.refused_sizes: dict[ShareUri, int] = {}  # The true sizes of collections that did not fit.
        self.other_bytes = 0  # What the mirror stores beside its copies, for which an update must leave room.
        self.held_by: Path | None = None  # At the last scan, the marker of another home's unlimited mirror.
        self._limit, self.notes = limit, MirrorNotes(disk, self._marks / self.name, limit, keep)
        self._unlimited_mark = self._marks / f"{self.name}{_UNLIMITED}{home}" if home else None

    def folder_of_copy(self, uri: ShareUri) -> Path:
        return mirrored_copy_folder(uri, self._folder)

    def is_recorded_as_saved(self, uri: ShareUri) -> bool:
        """Whether a copy's record says that all of it is saved, and the copy has not since been deleted."""
        place = self.folder_of_copy(uri)
        return self._saved_flags(uri) == {True} and self._disk.list_folder(place) != [STAGING_FOLDER]

    def _saved_flags(self, uri: ShareUri) -> set[bool]:
        """Returns True for a copy that was saved, and also False if some of its files have been pruned."""
        entry = self._disk.stat(
            record := self.folder_of_copy(uri) / STAGING_FOLDER / staging_folder_name(uri) / "saved"
        )
        return (
            {True, b"\0" not in read_or_empty_if_damaged(self._disk, record, 0, entry.size)}
            if entry
            else set()
        )

    def open_copy(
        self,
        uri: ShareUri,
        earlier: Callable[[str], LocalCollection | None] | None = None,
        *,
        former_links: Callable[[], Iterable[str]] = list,
    ) -> DownloadDestination:
        """Opens a copy for downloading and seeding.

        Pieces are reused from the `earlier` edition, and from unfinished copies of its `former_links`.
        """

        def drafts() -> list[LocalCollection]:
            places = (self.folder_of_copy(ShareUri.parse(link)) for link in sorted(former_links()))
            return [draft for one in places for draft in drafts_in_folder(disk, one)]

        disk, place = self._disk, self.folder_of_copy(uri)
        self._recover(place)
        if self._limit is None and self._unlimited_mark and not disk.stat(self._unlimited_mark):
            self._write_mark(self._unlimited_mark)
        if not disk.stat(self._mark(place)):
            self._write_mark(self._mark(place, _KEEP if self._is_occupied(place) else ""))
        return DownloadDestination(
            uri, place, disk=disk, earlier=earlier, earlier_drafts=drafts, admit=partial(self._admit, earlier)
        )

    def _write_mark(self, mark: Path) -> None:
        disk = self._disk
        for folder in [*reversed(self._marks.parents), self._marks]:
            if not disk.stat(disk.resolve(folder)):
                disk.make_folder(folder)
        if not disk.stat(mark):
            disk.write(mark, 0, b"", 0)
        for path in mark, self._marks, disk.resolve(self._folder):
            disk.sync(path)

    def _mark_of_unlimited_mirror(self) -> Path | None:
        """Returns the marker of another home that has mirrored this catalogue here without a limit."""
        names = self._disk.list_folder(self._marks) if self._disk.stat(self._marks) else []
        marks = (self._marks / name for name in names if name.startswith(self.name + _UNLIMITED))
        return next((mark for mark in marks if mark != self._unlimited_mark), None)

    def _is_occupied(self, place: Path) -> bool:
        """Whether a copy's folder exists, and is more than what a deleted copy leaves after a repair."""
        disk = self._disk
        with contextlib.suppress(OSError):
            if disk.list_folder(place) == [STAGING_FOLDER]:
                names = disk.list_folder(place / STAGING_FOLDER)
                return not all(_is_left_by_repair(name) or is_lock_or_mark(name) for name in names)
        return bool(disk.stat(place))

    def _admit(
        self, find_earlier: Callable[[str], LocalCollection | None] | None, manifest: Manifest
    ) -> None:
        """Reserves a copy's room. Under a limit, or after a pruning, it begins with its unchanged files."""
        uri, size, flags = manifest.uri, copy_sizes.measure(manifest), self._saved_flags(manifest.uri)
        is_built_on_another = False in flags or (self._limit is not None and not flags)
        if not (earlier := is_built_on_another and find_earlier and find_earlier(manifest.name)):
            self._reserve(manifest, size)
            return
        hoped = sum(manifest.files[file].size for file in unchanged_files(self._disk, earlier, manifest))
        self._reserve(manifest, size - hoped, self.other_bytes)
        if (shared := link_unchanged_files(self._disk, earlier, manifest, self.folder_of_copy(uri))) < hoped:
            self._quota.release(uri)
            self._reserve(manifest, size - shared, self.other_bytes)

    def _reserve(self, manifest: Manifest, size: int, spare: int = 0) -> None:
        if not self._quota.reserve(manifest.uri, size, spare):
            self.refused_sizes[manifest.uri] = size
            raise StoreError(
                f"{manifest.name} needs more room than its catalogue says, and does not fit within the"
                " mirror's disk limit; raise the limit to mirror it"
            )

    def list_copies(self, offered: Mapping[ShareUri, int]) -> dict[ShareUri, MirroredCopy]:
        """Returns the non-empty copies that this mirror created, or that the catalogue lists in `offered`.

        The scan also finishes interrupted deletions, and restores copies that were withdrawn when the mirror
        last stopped.
        """
        disk, found, measured = self._disk, {}, {}
        listed = {self.folder_of_copy(uri): uri for uri in offered}
        if self._limit is not None and self._unlimited_mark:
            delete_working_files(disk, self._unlimited_mark, within=_MARKS)
        marks, self.held_by = self._marks_by_place(), self._mark_of_unlimited_mirror()
        for name in disk.list_folder(self._folder) if disk.stat(self._folder) else []:
            place = self._folder / name.removesuffix(PENDING_DELETION_SUFFIX)
            marked = marks.get(place.name, [])
            if self._mark(place) in marked or self._mark(place, _LEAVING) in marked:
                self._recover(place)
            uri = listed.get(place)
            if uri and uri in self._measured:
                copy = measured[uri] = self._measured[uri]
            elif (uri or self._mark(place) in marked) and (manifest := self._manifest(place)):
                copy = MirroredCopy(
                    copy_sizes.measure(manifest), False, False, manifest.name, manifest.total_bytes
                )
                measured[uri := manifest.uri] = copy
            elif uri and not copy_sizes.has_only_links(disk, place):
                copy = MirroredCopy(offered[uri], whole=False, ours=False)
            else:
                continue
            staging, size = place / STAGING_FOLDER / staging_folder_name(uri), copy.size
            if not self._has_data(place, staging):
                self._delete_empty_copy(place, uri, marked)
                continue
            if uri not in offered:  # It will not grow, and may be unfinished or pruned.
                size = min(size, copy_sizes.bytes_in(disk, place))
            saved, is_ours = disk.stat(staging / "saved"), marked == [self._mark(place)] and not self.held_by
            is_whole = self._saved_flags(uri) == {True}
            found[uri] = replace(
                copy, size=size, whole=is_whole, ours=is_ours, saved_at=saved.modified if saved else 0
            )
        self._measured = measured
        # Unlisted editions can seldom be deleted, so they pay for the files that they share with later ones.
        shared = copy_sizes.bytes_stored_already(
            disk, {uri: self.folder_of_copy(uri) for uri in sorted(found, key=offered.__contains__)}
        )
        for uri in (uri for uri, one in found.items() if one.saved_at and not one.whole and uri in offered):
            shared[uri] += self._bytes_to_be_linked(uri, found)
        for uri, size in shared.items():
            found[uri] = replace(found[uri], size=max(0, found[uri].size - size))
        self._quota.reset_to_measured_sizes({uri: copy.size for uri, copy in found.items()}, measured)
        return found

    def _bytes_to_be_linked(self, pruned: ShareUri, copies: Mapping[ShareUri, MirroredCopy]) -> int:
        """Returns how much of what a pruned copy lacks it will take from the latest whole one."""
        namesakes = (uri for uri, one in copies.items() if one.whole and one.name == copies[pruned].name)
        latest = max(namesakes, key=lambda uri: copies[uri].saved_at, default=None)
        places = (self.folder_of_copy(uri) for uri in (pruned, latest) if uri)
        match [one for place in places for one in downloads_saved_in_folder(place, self._disk)]:
            case [own, whole]:
                files = unchanged_files(self._disk, whole, own.manifest).keys() - own.files
                return sum(own.manifest.files[file].size for file in files)
        return 0

    def measure_replaced_files(self) -> int:
        """Returns the bytes of the damaged files that repairs have set aside. Only a user may delete those.

        They outlast their copy, and then count against the mirror that listed them when it deleted the copy.
        Others count unless the copy is, or was, only another mirror's.
        """
        disk, marks, size = self._disk, self._marks_by_place(), 0
        counted = {*self._places_that_count()}
        for name in filter(
            _COPY_NAME.fullmatch, disk.list_folder(self._folder) if disk.stat(self._folder) else []
        ):
            place, copy = self._folder / name, name.removesuffix(PENDING_DELETION_SUFFIX)
            listed = self._listed_in(marks.get(copy + _REPAIRED, []))
            for key, path in self._left_by_repairs(place):
                if listed[key].name.startswith(self.name) if key in listed else place in counted:
                    # Another account may have made the repair. What cannot be read must not stop the mirror.
                    with contextlib.suppress(OSError):
                        entries = walk_folder_tree(disk, path)
                        size += sum(entry.size for _, entry in entries if entry.kind is EntryKind.FILE)
        return size

    def discard_abandoned_repairs(self) -> None:
        """Deletes the pieces that failed repairs have left, since the mirror repairs its copies itself."""
        for place in self._places_that_count():
            self._discard_abandoned_repairs_in(place, is_deleted=False)

    def _places_that_count(self) -> Iterator[Path]:
        disk, marks = self._disk, self._marks_by_place()
        for name in disk.list_folder(self._folder) if disk.stat(self._folder) else []:
            copy = name.removesuffix(PENDING_DELETION_SUFFIX)
            marked = marks.get(copy) or marks.get(copy + _REPAIRED)
            if _COPY_NAME.fullmatch(name) and (
                not marked or any(one.name.startswith(self.name) for one in marked)
            ):
                yield self._folder / name

    def _discard_abandoned_repairs_in(self, place: Path, *, is_deleted: bool) -> None:
        """Leaves a repair that holds a lock, or that was killed while it had moved a file out of the copy."""
        disk, discarded = self._disk, place / STAGING_FOLDER / _DISCARDED
        for scratch in self._folders_of_repairs(place):
            if scratch.name == REPLACED_FILES_FOLDER:
                continue
            # A lock that is taken raises OSError, and so does another account's folder.
            with contextlib.suppress(OSError, StoreError), contextlib.ExitStack() as locks:
                delete_working_files(disk, discarded)
                download = scratch / STAGING_FOLDER / scratch.stem.removeprefix(REPAIR_FOLDER_PREFIX)
                if disk.stat(download):
                    disk.lock(download / "lock")()  # Windows cannot rename a folder that has an open file.
                for name in {*disk.list_folder(scratch)} - {STAGING_FOLDER}:
                    locks.enter_context(Place(disk, place / name).locked())
                is_needed = not is_deleted and any(
                    parts[:1] != (STAGING_FOLDER,) and not disk.stat(place.joinpath(*parts))
                    for parts, _ in walk_folder_tree(disk, scratch)
                )
                if not (is_needed and self._records(place)):
                    # A repair that starts now finds either all of its pieces or none.
                    disk.rename(scratch, discarded)
                    delete_working_files(disk, discarded)

    def _left_by_repairs(self, place: Path) -> list[tuple[bytes, Path]]:
        """Returns what each repair of a copy has set aside, with the name by which a marker lists it."""
        folder = place / STAGING_FOLDER / REPLACED_FILES_FOLDER
        with contextlib.suppress(OSError):
            return [(os.fsencode(name), folder / name) for name in self._disk.list_folder(folder)]
        return []

    def _listed_in(self, markers: list[Path]) -> dict[bytes, Path]:
        listed: dict[bytes, Path] = {}
        for marker in markers:
            with contextlib.suppress(OSError):
                if entry := self._disk.stat(marker):
                    listed |= dict.fromkeys(self._disk.read(marker, 0, entry.size).split(b"/"), marker)
        return listed

    def _folders_of_repairs(self, place: Path) -> list[Path]:
        with contextlib.suppress(OSError):
            names = self._disk.list_folder(place / STAGING_FOLDER)
            return [place / STAGING_FOLDER / name for name in names if _is_left_by_repair(name)]
        return []

    def _has_data(self, place: Path, staging: Path) -> bool:
        """Whether a copy is recorded as saved, or has a file anywhere but among its records."""
        disk = self._disk
        names = disk.list_folder(place) if disk.stat(place) else []
        roots = staging / "draft", *(place / name for name in names if name != STAGING_FOLDER)
        entries = (entry for root in roots for _, entry in walk_folder_tree(disk, root))
        return bool(disk.stat(staging / "saved")) or any(one.kind is not EntryKind.FOLDER for one in entries)

    def _delete_empty_copy(self, place: Path, uri: ShareUri, marked: list[Path]) -> None:
        """Deletes the manifest and ledger of a copy that has no piece, unless it is in use or another's.

        A manifest can take many megabytes, and no other seeder needs to vouch for deleting it.
        """
        staging = place / STAGING_FOLDER / staging_folder_name(uri)
        if marked == [self._mark(place)] and self._disk.stat(staging / "manifest"):
            with contextlib.suppress(StoreError):
                destination = DownloadDestination(uri, place, disk=self._disk, begin=False)
                with contextlib.closing(destination):
                    if not self._has_data(place, staging):
                        destination.discard_partial_data()

    def saved_copies(self) -> list[tuple[LocalCollection, str | None]]:
        """Returns this mirror's saved or pruned copies, each with any reason why it may not delete that."""
        found, marks, other_home = [], self._marks_by_place(), self._mark_of_unlimited_mirror()
        for name, marked in marks.items():
            place = self._folder / name
            is_served = any(mark.name.startswith(self.name) for mark in marked)
            if not (is_served and (manifest := self._manifest(place)) and self._saved_flags(manifest.uri)):
                continue
            if self._disk.stat(path := join_manifest_path(place, manifest.name)):
                obstacle = None if marked == [self._mark(place)] else NOT_OURS
                obstacle = HELD_BY_ANOTHER_HOME.format(other_home) if other_home else obstacle
                found.append((LocalCollection(path, manifest, range(len(manifest.files))), obstacle))
        return found

    def trim_stranded_copy(self, uri: ShareUri) -> None:
        """Deletes the incomplete files of a copy that is never to be finished. Its complete files stay."""
        disk, place = self._disk, self.folder_of_copy(uri)
        self._require_ours(place)
        with contextlib.closing(DownloadDestination(uri, place, disk=disk, begin=False)):
            for draft in drafts_in_folder(disk, place):
                if draft.manifest.uri == uri:
                    trim_draft(disk, draft)

    def mark_for_deletion(self, uri: ShareUri) -> Manifest:
        """Renames a copy so that no seeder can read it while its deletion is pending. Returns its manifest.

        Raises StoreError, without changing anything, if this mirror may not delete the copy or if another
        command is using it.
        """
        disk, place = self._disk, self.folder_of_copy(uri)
        self._require_ours(place)
        if not (manifest := self._manifest(place)):
            raise StoreError(
                "the copy's list of files is missing, so another seeder's copy cannot be checked against it"
            )
        DownloadDestination(uri, place, disk=disk, begin=False).close()
        disk.rename(place, _withdrawn(place))
        disk.sync(disk.resolve(self._folder))
        if (first := _first_file(_withdrawn(place), manifest)) and disk.stat(first):
            try:
                disk.rename(first, _withdrawn(place) / _APART)
            except OSError:
                self._recover(place)
                raise
        return manifest

    def cancel_deletion(self, uri: ShareUri) -> None:
        self._recover(self.folder_of_copy(uri))

    def delete_marked_copy(self, uri: ShareUri) -> None:
        """Deletes a copy that was marked for deletion.

        The publisher must have verified every piece of its own copy since `mark_for_deletion`.
        """
        disk, place = self._disk, self.folder_of_copy(uri)
        self._require_ours(place)
        if not disk.stat(_withdrawn(place)):
            raise StoreError("another command has begun to use the copy")
        disk.rename(self._mark(place), self._mark(place, _LEAVING))
        try:
            self._recover(place)
        except OSError as error:
            raise UnfinishedDeletionError(error.errno, error.strerror, error.filename) from error
        self._quota.release(uri)

    def _recover(self, place: Path) -> None:
        """Finishes an interrupted deletion of a withdrawn copy, and renames any remaining files back."""
        disk, withdrawn, leaving = self._disk, _withdrawn(place), self._mark(place, _LEAVING)
        manifest = self._manifest(withdrawn) if disk.stat(withdrawn / _APART) else None
        if manifest and (first := _first_file(withdrawn, manifest)) and not disk.stat(first):
            make_folders(disk, first.parent, inside=withdrawn)
            disk.rename(withdrawn / _APART, first)
            disk.sync(first.parent)
        if disk.stat(leaving):
            disk.sync(self._marks)
            if manifest := self._manifest(withdrawn):
                files = range(len(manifest.files))
                self._remove_files(
                    LocalCollection(join_manifest_path(withdrawn, manifest.name), manifest, files)
                )
                disk.sync(withdrawn)
                self._discard_abandoned_repairs_in(withdrawn, is_deleted=True)
            for record in self._records(withdrawn):
                delete_working_files(disk, record.path)
            if disk.stat(withdrawn / STAGING_FOLDER):
                delete_lock_files_in(withdrawn, disk)
            remove_if_empty(disk, withdrawn / STAGING_FOLDER)
            remove_if_empty(disk, withdrawn)
        if disk.stat(withdrawn):
            if not disk.stat(place):
                disk.rename(withdrawn, place)
            # Another program has created a new copy under the same name, which this mirror must not delete.
            else:
                delete_working_files(disk, self._mark(place), within=_MARKS)
            disk.sync(disk.resolve(self._folder))
        if disk.stat(leaving):
            disk.sync(disk.resolve(self._folder))
            repaired = self._mark(place, _REPAIRED)
            if self._folders_of_repairs(place) and not disk.stat(repaired):
                disk.rename(leaving, repaired)
            else:
                delete_working_files(disk, leaving, within=_MARKS)
            disk.sync(self._marks)
            if disk.stat(repaired):
                self._list_damaged_files(place, repaired)

    def _list_damaged_files(self, place: Path, marker: Path) -> None:
        """Lists in a marker what no other mirror has listed. A failure costs only the accuracy of a count."""
        listed = self._listed_in(self._marks_by_place().get(place.name + _REPAIRED, []))
        own = b"/".join(key for key, _ in self._left_by_repairs(place) if listed.get(key, marker) == marker)
        with contextlib.suppress(OSError):
            self._disk.write(marker, 0, own, len(own))
            self._disk.sync(marker)

    def _remove_files(self, collection: LocalCollection) -> None:
        """Deletes a copy's files, except those that a user has added or changed.

        Symbolic links are never followed.
        """
        files = {collection.path_of(file): collection.manifest.files[file] for file in collection.files}
        for parts, entry in reversed(list(walk_folder_tree(self._disk, collection.path))):
            path = collection.path.joinpath(*parts)
            if entry.kind is EntryKind.FOLDER:
                remove_if_empty(self._disk, path)
            elif file := files.get(path):
                delete_if_copy_exists(self._disk, path, proof=OtherSeederEvidence(file.size, file.root))

    def _records(self, place: Path) -> list[DownloadRecord]:
        return [
            each
            for each in download_records_in_folder(place, self._disk)
            if each.path.name.startswith(place.stem)
        ]

    def _manifest(self, place: Path) -> Manifest | None:
        return next((record.manifest() for record in self._records(place)), None)

    def _mark(self, place: Path, suffix: str = "") -> Path:
        return self._marks / f"{self.name}-{place.name}{suffix}"

    def _marks_by_place(self) -> dict[str, list[Path]]:
        """Returns the marker files of all mirrors that use this folder, by the name of the copy's folder."""
        marks: dict[str, list[Path]] = {}
        for name in self._disk.list_folder(self._marks) if self._disk.stat(self._marks) else []:
            marks.setdefault(Path(name).stem.partition("-")[2], []).append(self._marks / name)
        return marks

    def _require_ours(self, place: Path) -> None:
        if self._marks_by_place().get(place.name) != [self._mark(place)] or self._mark_of_unlimited_mirror():
            raise StoreError(NOT_OURS)


def _is_left_by_repair(name: str) -> bool:
    return name == REPLACED_FILES_FOLDER or name.startswith(REPAIR_FOLDER_PREFIX)


def _withdrawn(place: Path) -> Path:
    return place.with_suffix(PENDING_DELETION_SUFFIX)


def _first_file(place: Path, manifest: Manifest) -> Path | None:
    """Returns the collection's first non-empty file. A seeder without it cannot serve every piece."""
    collection = LocalCollection(join_manifest_path(place, manifest.name), manifest, ())
    return next((collection.path_of(index) for index, file in enumerate(manifest.files) if file.size), None)
