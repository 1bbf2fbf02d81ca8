"""The lock and the journal of one destination, `DIR/NAME`, which every link and every command shares.

    DIR/.lanternfish/name-HASH.lock      locked while files move into or out of DIR/NAME
    DIR/.lanternfish/name-HASH.journal   a download is about to save these files there
    DIR/.lanternfish/name-HASH.swap      the same journal, renamed once an update is ready to swap folders

A journal is synced before the first file moves, and is deleted once the records say what the folder holds.
Whoever takes the lock first finishes or undoes what a journal describes. So the holder of the lock always
finds one edition in the folder, and records that name it.
"""

import contextlib
import errno
import hashlib
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish import system
from lanternfish.manifest import HASH_SIZE, Manifest, ShareUri, shown
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store.disk import LOCAL_DISK, Disk, EntryKind, join_manifest_path
from lanternfish.store.locations import FileLocations
from lanternfish.store.removal import delete_working_files
from lanternfish.store.saved import (
    DownloadRecord,
    LocalCollection,
    UpdateFinder,
    downloads_saved_in_folder,
    edition_identity,
    name_of_former_edition,
    record_saved_files,
    records_saved_under_name,
    saved_updates_in,
    staging_folder_name,
    unmark_other_saved_editions,
)
from lanternfish.store.source import CONSENT_NOTE_PREFIX, REPLACED_FILES_FOLDER, STAGING_FOLDER, StoreError
from lanternfish.store.swap import EditionSwap
from lanternfish.store.unjournaled import recover_unjournaled_update, unjournaled_updates
from lanternfish.store.update import EditionUpdate, UpdateRefusedError

_JOURNAL_NAME = re.compile(r"name-[0-9a-f]{32}\.(journal|swap)")


class _Journal(NamedTuple):
    """What a download is about to do. It has the whole manifest, so that it depends on no other record."""

    manifest: bytes
    files: list[int]
    update: int = 0  # The number of the update, or 0 if no earlier edition is replaced.
    earlier: tuple[str, ...] = ()  # The names of the staging folders of the editions that are replaced.


class Place:
    """One `DIR/NAME`. An instance may be used by one thread at a time."""

    def __init__(self, disk: Disk, path: Path) -> None:
        self.path = path
        self._disk = disk
        self._folder = path.parent / STAGING_FOLDER
        # Names that a disk may treat as equal share a lock. Each has its own journal, since it may not.
        self._lock = self._folder / f"name-{_digest(file_name_collision_key(path.name))}.lock"
        self._journal = self._folder / f"name-{_digest(path.name)}.journal"
        self._swap_journal = self._journal.with_suffix(".swap")
        self._is_locked = False

    @contextlib.contextmanager
    def locked(self, patience_s: float = 0.0) -> Iterator[None]:
        """Holds the lock, after recovering from an interrupted save. Raises EBUSY if somebody else has it.

        Only on the local disk can it wait, for `patience_s` seconds.
        """
        if self._is_locked:
            yield
            return
        try:
            if patience_s:
                unlock = system.wait_for_file_lock(self._lock, patience_s)
            else:
                unlock = self._disk.lock(self._lock)
        except BlockingIOError:
            raise OSError(errno.EBUSY, f"another command is changing {shown(self.path)}") from None
        self._is_locked = True
        try:
            self._recover()
            yield
        finally:
            self._is_locked = False
            unlock()

    def settle(self) -> None:
        """Recovers from an interrupted save, if there is one. Otherwise it writes nothing."""
        if self._disk.stat(self._journal) or self._disk.stat(self._swap_journal):
            with self.locked():
                pass

    def delete_lock_file(self) -> None:
        """Deletes the lock's file, so that an abandoned destination keeps no trace of the download."""
        with self.locked():
            delete_working_files(self._disk, self._lock)

    def save_files(self, manifest: Manifest, locations: FileLocations, files: Sequence[int]) -> None:
        """Moves verified files into the folder, and records them as saved. The lock must be held."""
        staging = locations.draft.parent
        marks = DownloadRecord(self._disk, staging, None).saved_file_flags(manifest)
        is_recorded = all(any(marks[file : file + 1]) for file in files)
        if not is_recorded:
            self._write(_Journal(manifest.encoded, list(files)))
        locations.move_to_final_paths(files)
        record_saved_files(self._disk, staging, manifest, files)
        if not is_recorded:
            unmark_other_saved_editions(self._disk, staging, manifest.name)
            self._delete(self._journal)

    def replace_edition(
        self, replaced: LocalCollection, manifest: Manifest, update: EditionUpdate, files: Sequence[int]
    ) -> None:
        """Puts verified files in the place of the earlier edition. The lock must be held."""
        saved = {record.path.name for record in records_saved_under_name(self.path, self._disk)}
        earlier = tuple(sorted({*saved, staging_folder_name(replaced.manifest.uri)} - {update.staging.name}))
        swap = EditionSwap(self._disk, manifest, update, files, earlier)
        try:
            with swap.earlier_editions_locked():
                self._write(_Journal(manifest.encoded, list(files), update.number, earlier))
                swap.prepare()
                self._rename(self._journal, self._swap_journal)
                swap.exchange_folders()
        except (OSError, StoreError) as error:
            # The error may be permanent, and the folder must not stay absent until the next command.
            with contextlib.suppress(OSError, StoreError):
                # The swap is the last step, so it has not happened. Saying so spares recovery from hashing
                # the edition at every attempt, while a program on Windows has the folder open.
                if self._disk.stat(self._swap_journal) and swap.is_waiting:
                    self._rename(self._swap_journal, self._journal)
                self._recover()
            if isinstance(error, OSError) and error.errno == errno.EXDEV:
                raise UpdateRefusedError(
                    f"{shown(self.path)} is on a pool of disks, or in a lower layer, that cannot exchange it"
                    " for a new edition; nothing was changed; download that edition to another folder"
                ) from None
            raise
        swap.complete()
        self._delete(self._swap_journal)

    def _recover(self) -> None:
        disk = self._disk
        for path in self._swap_journal, self._journal:
            if not disk.stat(path):
                continue
            # A journal that is incomplete was never acted on.
            if journal := _read(disk, path):
                manifest = Manifest(journal.manifest)
                staging = self._folder / staging_folder_name(manifest.uri)
                if not journal.update:
                    self._record_arrivals(manifest, staging, journal.files)
                else:
                    update = EditionUpdate(disk, manifest, staging, journal.update)
                    swap = EditionSwap(disk, manifest, update, journal.files, journal.earlier)
                    if path == self._journal:
                        disk.sync(self._folder)  # The rename below may not have been synced.
                        swap.undo()
                    elif swap.has_happened():
                        swap.complete()
                    else:
                        self._rename(path, self._journal)
                        continue
            elif path == self._swap_journal:  # This one was complete before it got its name.
                raise StoreError(
                    f"an update of {shown(self.path)} was interrupted, and its record is damaged. Your files"
                    f" are in that folder and in {shown(self._folder / REPLACED_FILES_FOLDER)}. Move both"
                    f" elsewhere, delete {shown(path)}, and download the collection again"
                )
            self._delete(path)

    def _record_arrivals(self, manifest: Manifest, staging: Path, files: Sequence[int]) -> None:
        """Records the files that an interrupted `save_files` had moved. The rest are still drafts."""
        disk, locations = self._disk, FileLocations(self._disk, manifest, staging / "draft", self.path)
        arrived = [
            file
            for file in files
            if disk.stat(locations.path_under_root(self.path, file))
            and not disk.stat(locations.path_under_root(locations.draft, file))
        ]
        if arrived and disk.stat(staging):
            locations.sync(locations.parent_folders(self.path, arrived))
            record_saved_files(disk, staging, manifest, arrived)
            unmark_other_saved_editions(disk, staging, manifest.name)

    def _write(self, journal: _Journal) -> None:
        body = msgspec.msgpack.encode(journal)
        # Weeks may pass before anybody recovers, so there are two copies, of which one may rot.
        stored = 2 * (hashlib.sha256(body).digest() + body)
        self._disk.write(self._journal, 0, stored, len(stored))
        self._disk.sync(self._journal)
        self._disk.sync(self._folder)

    def _rename(self, old: Path, new: Path) -> None:
        self._disk.rename(old, new)
        self._disk.sync(self._folder)

    def _delete(self, journal: Path) -> None:
        delete_working_files(self._disk, journal)
        self._disk.sync(self._folder)


def settle_places_in(folder: Path, disk: Disk = LOCAL_DISK) -> None:
    """Recovers from the interrupted saves in a folder, for a caller that does not know a collection's name.

    A failure is left to whoever next locks that name, so that it stops no other collection.
    """
    parent, names = folder / STAGING_FOLDER, []
    with contextlib.suppress(OSError):
        if (entry := disk.stat(parent)) and entry.kind is not EntryKind.FILE:
            names = disk.list_folder(parent)
    for name in filter(_JOURNAL_NAME.fullmatch, names):
        with contextlib.suppress(OSError, StoreError):
            if journal := _read(disk, parent / name):
                Place(disk, join_manifest_path(folder, Manifest(journal.manifest).name)).settle()
    with contextlib.suppress(OSError):
        for manifest, update in unjournaled_updates(disk, parent, names):
            with contextlib.suppress(OSError, StoreError), Place(disk, update.final).locked():
                disk.lock(update.staging / "lock")()  # This raises if the update is still running.
                recover_unjournaled_update(disk, manifest, update)


def is_lock_or_mark(name: str) -> bool:
    """Whether a file in a staging folder is a place's lock, or a mark that a crash or upgrade left."""
    is_of_place = name.startswith("name-") and name.endswith((".lock", ".accepted"))
    return is_of_place or name.startswith(CONSENT_NOTE_PREFIX)


def delete_lock_files_in(folder: Path, disk: Disk) -> None:
    """Deletes the locks and marks in a folder that is itself being deleted, and that no command can find."""
    for name in disk.list_folder(folder / STAGING_FOLDER):
        if is_lock_or_mark(name):
            delete_working_files(disk, folder / STAGING_FOLDER / name)


def edition_saved_as(folder: Path, name: str, disk: Disk = LOCAL_DISK) -> str:
    """Returns the `edition_identity` of the edition that is saved as `name`, or "" if none is."""
    path = join_manifest_path(disk.resolve(folder), name)
    settle_places_in(path.parent, disk)
    records = records_saved_under_name(path, disk) if disk.stat(path) else []
    return edition_identity(disk, records[0].path) if records else ""


def successor_of(
    uri: ShareUri, folder: Path, disk: Disk = LOCAL_DISK, updates_in: UpdateFinder = saved_updates_in
) -> str | None:
    """Returns the `edition_identity` of the edition that has since been saved in this one's place."""
    staging = disk.resolve(folder) / STAGING_FOLDER / staging_folder_name(uri)
    if disk.stat(staging / "saved") or not (name := name_of_former_edition(disk, staging, updates_in)):
        return None
    saved = edition_saved_as(folder, name, disk)
    if not saved or saved.startswith(staging.name):
        return None
    # The successor's record outlives its folder, so an empty folder of that name proves nothing.
    entry = disk.stat(path := join_manifest_path(staging.parent.parent, name))
    return None if entry and entry.kind is EntryKind.FOLDER and not disk.list_folder(path) else saved


def sole_collection_saved_in(folder: Path, disk: Disk) -> str | None:
    """Returns the name of the only collection saved in a folder, or None if there is none.

    Raises StoreError if there are several. The user must then say which to replace, because otherwise the
    author of the link could choose by naming the new collection.
    """
    settle_places_in(folder, disk)
    names = sorted(
        {one.manifest.name for one in downloads_saved_in_folder(folder, disk) if disk.stat(one.path)}
    )
    if len(names) > 1:
        raise StoreError(
            f"{shown(folder)} holds several downloads; say which one this is a new edition of, with"
            " --replace NAME"
        )
    return names[0] if names else None


def _read(disk: Disk, path: Path) -> _Journal | None:
    """Returns a journal, or None if it is incomplete. An error is raised, since it may not recur."""
    half, failure = entry.size // 2 if (entry := disk.stat(path)) else 0, None
    for offset in (0, half) if half else ():
        try:
            copy = disk.read(path, offset, half)
        except OSError as error:
            failure = error
            continue
        if copy[:HASH_SIZE] == hashlib.sha256(copy[HASH_SIZE:]).digest():
            return msgspec.msgpack.decode(copy[HASH_SIZE:], type=_Journal)
    if failure:
        raise failure
    return None


def _digest(name: str) -> str:
    return hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()[:32]
