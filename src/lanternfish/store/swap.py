"""The renames that put a new edition in the place of an earlier one, and the recovery from a crash in them.

    DIR/.lanternfish/replaced/ID-earlier-N/.lanternfish/incoming   the new edition, ready to be swapped in
    DIR/.lanternfish/ID/saved-earlier                              the `saved` record of an edition that may
                                                                   no longer be the one in the folder

Where the system can exchange two names atomically, `DIR/NAME` is never absent. Elsewhere it is absent between
two renames, and recovery puts it back. The earlier edition is only ever at its own name or in the `replaced`
folder, so nothing can discard it as a draft. `place` runs these steps under its lock and its journal.
"""

import contextlib
import errno
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from lanternfish.manifest import Manifest, shown
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.disk import Disk, EntryKind, walk_folder_tree
from lanternfish.store.locations import FileLocations
from lanternfish.store.removal import (
    delete_if_copy_exists,
    delete_working_files,
    exchange_with_replaced,
    make_folders,
    remove_if_empty,
)
from lanternfish.store.saved import (
    LocalCollection,
    close_to_earlier_releases,
    record_former_edition,
    record_saved_files,
    reopen_to_earlier_releases,
    require_supported_staging_format,
)
from lanternfish.store.source import STAGING_FOLDER, StoreError, matches_merkle_root
from lanternfish.store.unfinished import take_over_draft
from lanternfish.store.update import EditionUpdate

_SUSPENDED = "saved-earlier"


class EditionSwap:
    """One swap. `undo` and `complete` are idempotent, so recovery simply runs one of them again."""

    def __init__(
        self,
        disk: Disk,
        manifest: Manifest,
        update: EditionUpdate,
        files: Sequence[int],
        earlier: Sequence[str],
    ) -> None:
        """`earlier` has the names of the staging folders of the editions that are replaced."""
        self._disk = disk
        self._update = update
        self._staging, self._final, self._aside = update.staging, update.final, update.aside
        self._draft = self._staging / "draft"
        self._kept_records = self._aside.parent / STAGING_FOLDER
        self._incoming = self._kept_records / "incoming"
        self._new = LocalCollection(self._incoming, manifest, files)
        self._records = [self._staging.with_name(name) for name in earlier]

    @contextlib.contextmanager
    def earlier_editions_locked(self) -> Iterator[None]:
        """Keeps other commands from fetching more of the earlier edition while it leaves."""
        if self._disk.stat(self._aside) or self._disk.stat(self._incoming):
            raise StoreError(
                f"the earlier edition cannot be moved aside, because {shown(self._aside.parent)} is in"
                " the way; move that elsewhere, and try again"
            )
        with contextlib.ExitStack() as locks:
            for record in self._records:
                require_supported_staging_format(self._disk, record)
                try:
                    locks.callback(self._disk.lock(record / "lock"))
                except BlockingIOError:
                    raise OSError(errno.EBUSY, "another command is using the earlier edition") from None
            yield

    def prepare(self) -> None:
        """Gathers the new edition's selected files, and suspends the earlier editions' records."""
        disk, new = self._disk, self._new
        self._update.record_lineage()
        for record in self._records:
            record_former_edition(disk, record, new.manifest.name)
        for record in self._staging, *self._records:
            close_to_earlier_releases(disk, record)
        make_folders(disk, self._kept_records, inside=self._staging.parent)
        if len(new.files) == len(new.manifest.files):
            disk.rename(self._draft, self._incoming)
        else:  # The draft also has parts of the files that share a piece with the selected ones.
            FileLocations(disk, new.manifest, self._draft, self._incoming).move_to_final_paths(new.files)
        self._update.pass_on_permissions(self._incoming)
        disk.sync(self._kept_records)
        # A reader that takes no lock must never check the new files against the earlier manifest.
        for record in self._records:
            delete_working_files(disk, record / _SUSPENDED)
            disk.rename(record / "saved", record / _SUSPENDED)
            disk.sync(record)

    def exchange_folders(self) -> None:
        disk = self._disk
        if not exchange_with_replaced(disk, self._final, self._incoming):
            delete_if_copy_exists(disk, self._final, aside=self._aside)
            self._sync(self._aside.parent, self._final.parent)
            disk.rename(self._incoming, self._final)

    @property
    def is_waiting(self) -> bool:
        return bool(self._disk.stat(self._incoming))

    def has_happened(self) -> bool:
        """Whether the new edition has its name, after a crash at some point after `prepare`."""
        disk, new = self._disk, self._new
        if not disk.stat(self._incoming):
            # If neither exists, somebody has emptied the `replaced` folder, before or after the exchange.
            return bool(disk.stat(self._aside) or disk.stat(self._staging / "saved")) or self._is_in_place()
        if disk.stat(self._aside):
            return False
        # An exchange leaves both names in use, so only the contents can tell. If both folders have the same
        # contents, either answer is right.
        found = {
            self._incoming.joinpath(*parts): entry
            for parts, entry in walk_folder_tree(disk, self._incoming)
            if entry.kind is not EntryKind.FOLDER
        }
        if found.keys() != {*map(new.path_of, new.files)}:
            return True
        if self._is_intact(new):
            return False
        # These are the earlier edition's files, unless they are the new ones and have rotted since the crash.
        dates = ModificationTimes(disk, self._staging, new.manifest)
        is_edited = any(dates.looks_edited(file, found[new.path_of(file)]) for file in new.files)
        return is_edited or self._is_intact(replace(new, path=self._final))

    def _is_in_place(self) -> bool:
        """Whether the folder has one of the very files that were downloaded, or a copy of them all."""
        new = replace(self._new, path=self._final)
        dates = ModificationTimes(self._disk, self._staging, new.manifest)
        entries = ((file, self._disk.stat(new.path_of(file))) for file in new.files)
        return any(
            entry and entry.size and not dates.looks_edited(file, entry) for file, entry in entries
        ) or self._is_intact(new)

    def undo(self) -> None:
        """Gives the earlier edition its name and its record back, and makes the new files drafts again."""
        disk = self._disk
        if disk.stat(self._aside) and not disk.stat(self._final):
            disk.rename(self._aside, self._final)
        disk.sync(self._final.parent)
        for record in filter(disk.stat, self._records):
            self._restore_record(record)
        if disk.stat(self._incoming):
            make_folders(disk, self._staging, inside=self._staging.parent)
            self._move_back(self._incoming, self._draft)
        self._sync(self._staging, self._kept_records)
        for folder in self._kept_records, self._aside.parent:
            remove_if_empty(disk, folder)
        self._sync(self._aside.parent.parent)
        for record in self._staging, *self._records:
            reopen_to_earlier_releases(disk, record)

    def complete(self) -> None:
        """Makes the records name the new edition, and gives the user's own files back."""
        disk, new = self._disk, self._new
        if not disk.stat(self._kept_records):
            make_folders(disk, self._kept_records, inside=self._staging.parent)
        self._sync(self._final.parent, self._kept_records)
        if disk.stat(self._incoming):
            disk.rename(self._incoming, self._aside)
        disk.sync(self._aside.parent)
        if disk.stat(self._staging):
            record_saved_files(disk, self._staging, new.manifest, new.files)
        for record in self._records:
            kept = self._kept_records / record.name
            if disk.stat(record / _SUSPENDED):
                self._move_record(record, kept)
            self._sync(self._kept_records, self._staging.parent)
            if disk.stat(kept):
                self._restore_record(kept)
        # A file that cannot be moved must not keep every command out of the folder. The update's marker
        # stays until `EditionUpdate.finish` has repeated the merge, and that reports the error.
        with contextlib.suppress(OSError):
            self._update.merge(new.files)
        for record in (
            self._staging,
            *self._records,
            *(self._kept_records / one.name for one in self._records),
        ):
            reopen_to_earlier_releases(disk, record)

    def _move_record(self, record: Path, kept: Path) -> None:
        """Moves an earlier edition's staging folder beside its files.

        If the folder has a draft, or a command is using it, then it stays as that of an unfinished download.
        """
        disk = self._disk
        if disk.stat(record / "draft"):
            if disk.stat(self._staging):
                take_over_draft(disk, self._staging, record)
                disk.sync(self._staging)
        elif not disk.stat(kept):
            with contextlib.suppress(BlockingIOError):
                disk.lock(record / "lock")()
                disk.rename(record, kept)
                return
        make_folders(disk, kept, inside=self._kept_records)
        if entry := disk.stat(record / "manifest"):
            encoded = disk.read(record / "manifest", 0, entry.size)
            disk.write(kept / "manifest", 0, encoded, len(encoded))
            self._sync(kept / "manifest", kept)
        delete_working_files(disk, record / "saved")
        disk.rename(record / _SUSPENDED, kept / _SUSPENDED)
        self._sync(kept, record)

    def _restore_record(self, record: Path) -> None:
        if self._disk.stat(record / _SUSPENDED) and not self._disk.stat(record / "saved"):
            self._disk.rename(record / _SUSPENDED, record / "saved")
        self._disk.sync(record)

    def _move_back(self, gathered: Path, draft: Path) -> None:
        disk = self._disk
        entry, there = disk.stat(gathered), disk.stat(draft)
        if entry and there and entry.kind is there.kind is EntryKind.FOLDER:
            for name in disk.list_folder(gathered):
                self._move_back(gathered / name, draft / name)
            self._sync(draft, gathered)
            remove_if_empty(disk, gathered)
        else:
            delete_working_files(disk, draft)
            disk.rename(gathered, draft)

    def _is_intact(self, collection: LocalCollection) -> bool:
        return all(
            matches_merkle_root(self._disk, collection.path_of(file), *collection.manifest.files[file][1:])
            for file in collection.files
        )

    def _sync(self, *paths: Path) -> None:
        for path in filter(self._disk.stat, paths):
            self._disk.sync(path)
