"""Replaces a collection's damaged files with copies downloaded from other seeders.

No file is modified in place. Replacements are downloaded into a scratch folder, starting from the pieces that
are still intact, and are swapped in by renaming. The replaced files are kept. `repair_plan` decides which
files may be replaced. Every function here blocks.
"""

import contextlib
import errno
import hashlib
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.archive.bags import is_bag
from lanternfish.archive.downloads import (
    files_with_saved_size_and_mtime,
    find_download_at_path,
    real_path_of,
    record_folder_of,
)
from lanternfish.archive.hidden_edits import refuse_to_undo_hidden_edits
from lanternfish.manifest import ShareUri, shown
from lanternfish.store import (
    LOCAL_DISK,
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    DamagedPiecesError,
    Disk,
    DownloadDestination,
    EntryKind,
    FileSelectionRules,
    LocalCollection,
    PieceSource,
    PieceStore,
    SharedPath,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import is_unmodified_since_hashing, load_cached_hashes
from lanternfish.store.mounts import is_mount_point
from lanternfish.store.place import Place
from lanternfish.store.removal import (
    delete_if_copy_exists,
    delete_working_files,
    exchange_with_replaced,
    make_folders,
    make_folders_for_replaced,
)
from lanternfish.store.source import REPAIR_FOLDER_PREFIX, matches_merkle_root

# The most intact pieces that are held in memory at once while being copied out of damaged files.
SALVAGE_BATCH_PIECES = 64
# A download that mends the same files ends at the same moment, so a repair waits this long for its lock.
SWAP_PATIENCE_S = 5.0


def files_possibly_edited_by_user(
    collection: LocalCollection, unsound: Sequence[int], cache: Path, saved: LocalCollection | None = None
) -> list[int]:
    """Returns the damaged or missing files that the user may have edited or deleted on purpose.

    A repair must not undo such changes without being asked. Corruption leaves a file's size and modification
    time unchanged. If the hash `cache` has lost the times of the user's own files, every change is treated as
    deliberate. `saved` is the download at the collection's place, which a symbolic link may have replaced.
    """
    manifest = collection.manifest
    known = {} if collection.downloaded else load_cached_hashes(LOCAL_DISK, cache, collection.path)
    dates = ModificationTimes(LOCAL_DISK, record_folder_of(collection), manifest)
    # A download that has an inventory still knows the dates of the files that it saved.
    saved = None if collection.downloaded else saved or download_saved_at_path(collection.path)
    unedited = (
        {saved.manifest.files[file] for file in files_with_saved_size_and_mtime(saved)} if saved else ()
    )
    # A missing file was not deleted on purpose if its download is repairing it, and so has a draft of it.
    draft = replace(collection, path=record_folder_of(collection) / "draft")

    def is_accident(index: int) -> bool:
        file, path = manifest.files[index], real_path_of(collection, index)
        if not (entry := LOCAL_DISK.stat(path)):
            return bool(LOCAL_DISK.stat(draft.path_of(index))) or _was_killed_between_renames(
                collection, index
            )
        if collection.downloaded:
            return not dates.looks_edited(index, entry)
        if file in unedited:
            return True
        old = known.get("/".join(file.path) if manifest.is_folder else "")
        if not old or (old.size, old.root) != (file.size, file.root):
            return False
        return is_unmodified_since_hashing(LOCAL_DISK, path, old)

    return [index for index in unsound if not is_accident(index)]


class FileVersion(NamedTuple):
    """The content that a link gives to the file at a real path. Overlapping links name it differently."""

    place: Path
    size: int
    root: bytes


def versions_in(collection: LocalCollection, files: Iterable[int]) -> dict[int, FileVersion]:
    real = replace(collection, path=LOCAL_DISK.resolve(collection.path))
    return {file: FileVersion(real.path_of(file), *real.manifest.files[file][1:]) for file in files}


def is_on_disk(version: FileVersion) -> bool:
    return matches_merkle_root(LOCAL_DISK, *version)


def versions_with_present_size_and_date(
    links: Iterable[LocalCollection], is_wanted: Callable[[Path], bool], cache: Path
) -> dict[Path, set[FileVersion]]:
    """Returns the shared versions of each wanted file that had the size and date that the file has now."""
    fitting: dict[Path, set[FileVersion]] = {}
    for link in links:
        versions = {file: one for file, one in versions_in(link, link.files).items() if is_wanted(one.place)}
        for file in sorted(versions.keys() - files_possibly_edited_by_user(link, [*versions], cache)):
            fitting.setdefault(versions[file].place, set()).add(versions[file])
    return fitting


def corrupted_since_shared(
    links: Iterable[LocalCollection], is_wanted: Callable[[Path], bool], cache: Path
) -> dict[Path, FileVersion]:
    """Returns a shared version of each wanted file that still has its size and date, but not its content.

    A file whose present content is in one of the links is not corrupted, since its owner has given that out.
    """
    return {
        place: min(versions)
        for place, versions in versions_with_present_size_and_date(links, is_wanted, cache).items()
        if LOCAL_DISK.stat(place) and not any(map(is_on_disk, versions))
    }


def _was_killed_between_renames(collection: LocalCollection, file: int) -> bool:
    """Whether a repair has fetched a file's replacement, and has since moved the file aside.

    A replacement alone proves nothing, since a repair that was refused or stopped leaves one too.
    """

    def path_in(folder: Path) -> Path:
        return replace(collection, path=join_manifest_path(folder, collection.manifest.name)).path_of(file)

    replaced = working_folder_of(collection.path) / REPLACED_FILES_FOLDER
    if not (fetched := LOCAL_DISK.stat(path_in(_scratch_of(collection)))):
        return False
    with contextlib.suppress(OSError):
        for aside in (path_in(replaced / label) for label in LOCAL_DISK.list_folder(replaced)):
            folder = LOCAL_DISK.stat(aside) and LOCAL_DISK.stat(aside.parent)
            if folder and folder.modified >= fetched.modified:
                return True
    return False


def refresh_saved_mtimes(download: LocalCollection) -> None:
    """Records the present date of each downloaded file that has a new one but is intact, as after a copy.

    Otherwise later corruption of that file would be taken for an edit. After a failure, for example on a
    read-only disk, the next check tries again.
    """
    record, unedited = record_folder_of(download), {}
    with contextlib.suppress(OSError, StoreError):
        dates = ModificationTimes(LOCAL_DISK, record, download.manifest)
        for file in dates.touched_since_record(download.files):
            path, (_, size, root) = real_path_of(download, file), download.manifest.files[file]
            if not ((entry := LOCAL_DISK.stat(path)) and dates.is_outdated(file, entry)):
                continue
            if not dates.may_be_edited(file, entry) or (
                matches_merkle_root(LOCAL_DISK, path, size, root) and LOCAL_DISK.stat(path) == entry
            ):
                unedited[file] = entry
        if unedited:
            with Place(LOCAL_DISK, download.path).locked():
                if LOCAL_DISK.stat(record / "saved"):
                    ModificationTimes(LOCAL_DISK, record, download.manifest).record(unedited)
                    LOCAL_DISK.sync(record)


class CollectionRepair:
    """One repair of a set of files.

    Call `salvage_intact_pieces`, download into the result of `open_scratch_destination`, then call
    `swap_in_repaired_files`.
    """

    def __init__(
        self,
        collection: LocalCollection,
        files: Sequence[int],
        cache: Path,
        rules: FileSelectionRules | None = None,
        as_checked: Mapping[Path, FileStat | None] | None = None,
        checked: LocalCollection | None = None,
    ) -> None:
        """`rules` are the exclusion rules with which the folder is shared, if it is the user's own folder.

        `as_checked` has each file's size and date, by real path, when it was judged to need repair. By
        default that is now.

        `checked` is the collection that was checked, if `collection` is an overlapping share's link. The
        repair then uses its working folder and its lock, unless the link is on another disk inside it.
        """
        self.disk: Disk = LOCAL_DISK  # Through which the new files and folders are made.
        self._collection = collection
        self._was_there = bool(LOCAL_DISK.stat(collection.path))
        self._last_saved = _uri_of(download_saved_at_path(collection.path))
        self.files = files
        self._rules = rules
        self._as_found = {
            file: as_checked[version.place] if as_checked else LOCAL_DISK.stat(version.place)
            for file, version in versions_in(collection, files).items()
        }
        self._cache = cache
        self._uri = collection.manifest.uri
        self._root = LOCAL_DISK.resolve(collection.path)
        self._checked = (
            checked if checked and not _is_mounted_inside(self._root, checked.path) else collection
        )
        self._checked_root = LOCAL_DISK.resolve(self._checked.path) if checked else self._root
        self._staging = working_folder_of(self._checked.path)
        self.scratch = self._staging / _scratch_of(collection).name

    def salvage_intact_pieces(self) -> None:
        """Copies the intact pieces of the damaged files into the scratch folder."""
        self._refuse_if_replaced()
        with contextlib.closing(self.open_scratch_destination()) as destination:
            LOCAL_DISK.close_to_others(self.scratch)
            store = destination.open_piece_store(self._collection.manifest, self.files)
            with contextlib.ExitStack() as stack:
                if source := self._source(stack):
                    _salvage(source, store)

    def open_scratch_destination(self) -> DownloadDestination:
        """Locks the scratch folder, and returns it as the destination for the download."""
        return DownloadDestination(self._uri, self.scratch, disk=self.disk)

    def swap_in_repaired_files(self, label: str, check_premise: Callable[[], object] = bool) -> Path:
        """Swaps the downloaded files into the collection.

        Returns the folder, named by `label`, that keeps the replaced files. The download may have taken
        hours, so the reasons for the repair are checked again under the lock. `check_premise` raises
        StoreError if one that only the caller knows no longer holds.
        """
        with locked_for_change(self._checked.path, SWAP_PATIENCE_S):
            self._refuse_if_replaced()
            check_premise()
            return self._swap(label)

    def discard_scratch(self) -> None:
        delete_working_files(LOCAL_DISK, self.scratch)

    def _refuse_if_replaced(self) -> None:
        """Refuses to continue if the collection has been updated to another edition, moved or removed."""
        collection = self._collection
        if collection.downloaded:
            replaced = _uri_of(find_download_at_path(collection.path)) != self._uri
        else:  # A download with accepted changes is not marked as downloaded, but can still be updated.
            replaced = _uri_of(download_saved_at_path(collection.path)) != self._last_saved
        if replaced:
            delete_working_files(LOCAL_DISK, self.scratch)
            raise StoreError(
                "the collection was updated or removed meanwhile, so nothing was repaired; verify again"
            )
        if self._was_there and collection.manifest.is_folder and not LOCAL_DISK.stat(collection.path):
            raise StoreError(
                "the collection was moved meanwhile, so nothing was repaired; verify it at its new location"
            )

    def _swap(self, label: str) -> Path:
        manifest, kept = self._collection.manifest, self._staging / REPLACED_FILES_FOLDER / label
        mended = LocalCollection(join_manifest_path(self.scratch, manifest.name), manifest, self.files)
        replaced = join_manifest_path(kept, self._checked.manifest.name)
        real = replace(self._collection, path=self._root)
        files = [file for file in self.files if self._still_needs_repair(file)]
        # A mirror discards the scratch folder of a repair that holds neither of its locks.
        if not all(LOCAL_DISK.stat(mended.path_of(file)) for file in files):
            raise StoreError(
                "the fetched files were deleted meanwhile, so nothing was repaired; verify again"
            )
        if saved := download_saved_at_path(self._checked.path):
            fetched = {one: mended.path_of(file) for file, one in versions_in(real, files).items()}
            own = versions_in(saved, saved.files).items()
            refuse_to_undo_hidden_edits(saved, {file: fetched[one] for file, one in own if one in fetched})
        for file in files:
            lost = [*takewhile(lambda folder: not LOCAL_DISK.stat(folder), real.path_of(file).parents)]
            make_folders(self.disk, real.path_of(file).parent, inside=self._staging.parent)
            for folder in reversed(lost):
                system.copy_ownership(folder.parent, folder)
        record, entries = record_folder_of(self._collection), {}
        for file in files:
            entries[file] = LOCAL_DISK.stat(mended.path_of(file))
            aside = replaced / real.path_of(file).relative_to(self._checked_root)
            _replace_file(real.path_of(file), mended.path_of(file), aside)
        system.copy_ownership(self._checked_root if manifest.is_folder else self._root.parent, kept)
        if self._collection.downloaded:
            ModificationTimes(LOCAL_DISK, record, manifest).record(entries)
            LOCAL_DISK.sync(record)
        delete_working_files(LOCAL_DISK, self.scratch)
        return kept

    def _still_needs_repair(self, file: int) -> bool:
        """Whether the file is still damaged. Raises StoreError if it was edited after the repair began."""
        path, (_, size, root) = real_path_of(self._collection, file), self._collection.manifest.files[file]
        # A running download that finds the same damage removes the file, and later puts back an intact one.
        if LOCAL_DISK.stat(path) in (self._as_found[file], None):
            return True
        if matches_merkle_root(LOCAL_DISK, path, size, root):
            return False
        raise error_for_change_during_repair(path)

    def _source(self, stack: contextlib.ExitStack) -> PieceSource | None:
        """Opens the collection with the Merkle proofs that identify its intact pieces.

        Returns None if the proofs are unavailable, in which case the damaged files are downloaded in full.
        """
        collection, source = self._collection, None
        with contextlib.suppress(StoreError, OSError):
            if self._last_saved == self._uri:
                destination = DownloadDestination(self._uri, collection.path.parent, repair=True)
                stack.callback(destination.close)
                return destination.open_piece_store(collection.manifest, collection.files)
            source = SharedPath.open(collection.path, self._cache, rules=self._rules, is_provisional=True)
        return source if source and source.manifest.uri == self._uri else None


def error_for_change_during_repair(path: Path) -> StoreError:
    return StoreError(f"{shown(path)} was changed meanwhile, so nothing was repaired; verify again")


@contextlib.contextmanager
def locked_for_change(path: Path, patience_s: float = 0.0) -> Iterator[None]:
    """Keeps downloads, updates and repairs from moving a collection's files. Raises StoreError if one is.

    Each of those makes the working folder first, so nothing is locked or written where there is none.
    """
    folder = working_folder_of(path)
    with contextlib.ExitStack() as stack:
        try:
            if LOCAL_DISK.stat(folder):
                stack.enter_context(_place_of(path).locked(patience_s))
        except OSError as error:
            if error.errno == errno.EBUSY:
                raise StoreError(
                    "another command is replacing this collection's files; verify again when it has finished"
                ) from None
            # Files cannot be moved on a disk that cannot be written to.
            if error.errno not in (errno.EROFS, errno.EACCES):
                raise
        yield


def _place_of(path: Path) -> Place:
    root, folder = LOCAL_DISK.resolve(path), working_folder_of(path)
    name = root.name or "top"
    if folder.parent not in (root, root.parent):  # Folders in several bags may have the same name.
        name = hashlib.sha256(bytes(root.relative_to(folder.parent))).hexdigest()
    return Place(LOCAL_DISK, folder.with_name(name))


def _replace_file(path: Path, new: Path, aside: Path) -> None:
    """Moves `new` to `path`, and whatever is there to `aside`. Where it can, it leaves no gap between."""
    entry = LOCAL_DISK.stat(path)
    if entry and entry.kind is EntryKind.FILE:
        LOCAL_DISK.copy_permissions(path, new, writable=False)
    else:
        system.copy_ownership(path.parent, new)
    if entry:
        make_folders_for_replaced(LOCAL_DISK, aside)
        LOCAL_DISK.rename(new, aside)
        LOCAL_DISK.sync(aside.parent)
        is_exchanged = False
        try:
            is_exchanged = exchange_with_replaced(LOCAL_DISK, path, aside)
        finally:
            if not is_exchanged:
                LOCAL_DISK.rename(aside, new)
        if not is_exchanged:
            LOCAL_DISK.sync(new.parent)
            delete_if_copy_exists(LOCAL_DISK, path, aside=aside)
        LOCAL_DISK.sync(aside.parent)
    if LOCAL_DISK.stat(new):
        LOCAL_DISK.rename(new, path)
    LOCAL_DISK.sync(path.parent)


def working_folder_of(path: Path) -> Path:
    """Returns the folder for a repair's files, which must be on the collection's own disk to be renamed."""
    root = LOCAL_DISK.resolve(path)
    beside = root.parent / STAGING_FOLDER
    is_closed = not LOCAL_DISK.permits(beside if LOCAL_DISK.stat(beside) else root.parent, writing=True)
    # A download's lock stays beside it, where its updates take it.
    if is_mount_point(root) or (is_closed and root.is_dir() and not download_saved_at_path(root)):
        return root / STAGING_FOLDER
    # Any new file in a bag's payload makes the bag invalid. A working folder that is there has its own users.
    if not LOCAL_DISK.stat(beside) and (bag := _bag_around(root)):
        outside = working_folder_of(bag)
        if LOCAL_DISK.permits(outside if LOCAL_DISK.stat(outside) else outside.parent, writing=True):
            return outside
    return beside


def _bag_around(root: Path) -> Path | None:
    """Returns the nearest bag whose payload folder contains a real path, if both are on one disk."""
    bag = next((one.parent for one in root.parents if one.name == "data" and is_bag(one.parent)), None)
    return bag if bag and not _is_mounted_inside(root, bag) else None


def _is_mounted_inside(root: Path, outer: Path) -> bool:
    """Whether a real path is on a disk that is mounted somewhere below `outer`."""
    top = LOCAL_DISK.resolve(outer)
    return any(is_mount_point(one) for one in (root, *root.parents) if top in one.parents)


def _scratch_of(collection: LocalCollection) -> Path:
    """Passes over a folder that another account's failed repair has left, since that one is private."""
    name = REPAIR_FOLDER_PREFIX + staging_folder_name(collection.manifest.uri)
    scratch, numbers = working_folder_of(collection.path) / name, itertools.count(2)
    while LOCAL_DISK.stat(scratch) and not LOCAL_DISK.permits(scratch, writing=False):
        scratch = scratch.with_name(f"{name}.{next(numbers)}")
    return scratch


def _uri_of(collection: LocalCollection | None) -> ShareUri | None:
    return collection.manifest.uri if collection else None


def _salvage(source: PieceSource, store: PieceStore) -> None:
    pieces = sorted(store.wanted_pieces() - store.pieces())
    for first in range(0, len(pieces), SALVAGE_BATCH_PIECES):
        parcels = {}
        for piece in pieces[first : first + SALVAGE_BATCH_PIECES]:
            with contextlib.suppress(DamagedPiecesError):
                parcels[piece] = source.read_piece(piece)
        store.write_pieces(parcels)
