"""Replaces an earlier edition of a collection with a new one, without ever exposing a mixture of the two.

    DIR/.lanternfish/ID/updating-N              names the one edition that this download may replace
    DIR/.lanternfish/replaced/ID-earlier-N/     the earlier edition and its record, after being moved aside

The earlier edition is not touched until the new one is complete in the staging folder. Then one rename moves
the earlier edition aside, and another gives the new edition its name. Only after that are the files that
users added moved back, and the earlier files deleted of which the new edition has an exact copy. Every step
is idempotent, so recovery after a crash simply runs them all again.
"""

import contextlib
import errno
import itertools
import re
from collections.abc import Collection
from pathlib import Path

from lanternfish.manifest import Manifest, shown
from lanternfish.store.disk import Disk, EntryKind, join_manifest_path, walk_folder_tree
from lanternfish.store.removal import (
    DuplicateFileEvidence,
    delete_if_copy_exists,
    delete_working_files,
    make_folders,
    remove_if_empty,
)
from lanternfish.store.saved import (
    LocalCollection,
    download_records_in_folder,
    download_saved_at_path,
    downloads_saved_in_folder,
    require_supported_staging_format,
    staging_folder_name,
)
from lanternfish.store.source import (
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    StoreError,
    read_or_empty_if_damaged,
)

_MARKER = "updating-"

# The lock file, in a download's staging folder, that is held while a repair or an update exchanges files. The
# download's main lock cannot be used for this, because a `get` may hold it for days.
EDITION_SWAP_LOCK_FILE = "swapping"


def sole_collection_saved_in(folder: Path, disk: Disk) -> str | None:
    """Returns the name of the only collection saved in a folder, or None if there is none.

    Raises StoreError if there are several. The user must then say which to replace, because otherwise the
    author of the link could choose by naming the new collection.
    """
    names = sorted(
        {one.manifest.name for one in downloads_saved_in_folder(folder, disk) if disk.stat(one.path)}
    )
    if len(names) > 1:
        raise StoreError(
            f"{shown(folder)} holds several downloads; say which one this is a new edition of,"
            f" as in --replace {shown(names[0])}"
        )
    return names[0] if names else None


class EditionUpdate:
    """The steps that replace one specific earlier edition of a collection with a new download."""

    def __init__(self, disk: Disk, manifest: Manifest, staging: Path, number: int) -> None:
        self._disk = disk
        self._manifest = manifest
        self._marker = staging / f"{_MARKER}{number}"
        self._final = join_manifest_path(staging.parent.parent, manifest.name)
        self._aside = (
            staging.with_name(REPLACED_FILES_FOLDER)
            / f"{staging.name[:8]}-earlier-{number}"
            / self._final.name
        )

    @classmethod
    def resume(cls, disk: Disk, manifest: Manifest, staging: Path, *, wanted: bool) -> "EditionUpdate | None":
        """Returns the update that an earlier run began, unless another edition has been saved there since.

        If the update is no longer `wanted`, it continues only if the earlier edition has already been moved
        aside.
        """
        for name in disk.list_folder(staging):
            if marker := re.fullmatch(f"{_MARKER}([0-9]+)", name):
                update = cls(disk, manifest, staging, int(marker[1]))
                other_edition = update._other_edition()
                if update._may_replace(other_edition) and (wanted or not other_edition):
                    return update
                delete_working_files(disk, update._marker)
        return None

    @classmethod
    def begin(cls, disk: Disk, manifest: Manifest, staging: Path) -> "EditionUpdate | None":
        """Begins an update, or returns None if there is no earlier edition to replace."""
        updates = (cls(disk, manifest, staging, number) for number in itertools.count(1))
        update = next(update for update in updates if not disk.stat(update._aside.parent))
        if not (earlier := update._other_edition()):
            return None
        name = _name_of(earlier)
        disk.write(update._marker, 0, name, len(name))
        disk.sync(update._marker)
        return update

    def earlier_edition(self) -> LocalCollection | None:
        """Returns the edition that is being replaced, or None once it has been moved aside."""
        other_edition = self._other_edition()
        if not self._may_replace(other_edition):
            raise StoreError(
                f"another edition was saved as {shown(self._final)} meanwhile, so nothing was changed;"
                " to replace that one too, use --update again"
            )
        return other_edition

    def _other_edition(self) -> LocalCollection | None:
        """Returns the other edition that is currently saved at this collection's path, if there is one."""
        latest = download_saved_at_path(self._final, self._disk) if self._disk.stat(self._final) else None
        return latest if latest and latest.manifest.uri != self._manifest.uri else None

    def _may_replace(self, other_edition: LocalCollection | None) -> bool:
        if not other_edition:
            return True
        name = _name_of(other_edition)
        return read_or_empty_if_damaged(self._disk, self._marker, 0, len(name)) == name

    def move_earlier_aside(self) -> None:
        """Moves the earlier edition and its download records into the `replaced` folder."""
        disk, staging, root = self._disk, self._marker.parent, self._aside.parent
        # The earlier editions' records are moved too. Otherwise `verify` would check the new files against an
        # old manifest.
        records = [
            record.path
            for record in download_records_in_folder(self._final.parent, disk)
            if record.saved and record.path != staging
            if (manifest := record.manifest()) and manifest.name == self._manifest.name
        ]
        make_folders(disk, root / STAGING_FOLDER, inside=staging.parent)
        with contextlib.ExitStack() as locks:
            for record in records:
                require_supported_staging_format(disk, record)
                try:
                    for name in "lock", EDITION_SWAP_LOCK_FILE:
                        locks.callback(disk.lock(record / name))
                except BlockingIOError:
                    raise OSError(errno.EBUSY, "another command is using the earlier edition") from None
            if self.earlier_edition():
                if disk.stat(self._aside):
                    raise StoreError(
                        f"the earlier edition cannot be moved aside, because {shown(self._aside)} is in"
                        " the way; move that elsewhere, and try again"
                    )
                delete_if_copy_exists(disk, self._final, aside=self._aside)
        for folder in root, self._final.parent:
            disk.sync(folder)
        for record in records:
            disk.rename(record, root / STAGING_FOLDER / record.name)
        for folder in root / STAGING_FOLDER, staging.parent:
            disk.sync(folder)

    def finish(self, saved_files: Collection[int]) -> Path | None:
        """Cleans up after the new edition is saved.

        Returns the folder that keeps the earlier edition's remaining files, or None if no files remain.
        """
        disk, root = self._disk, self._aside.parent
        if earlier := download_saved_at_path(self._aside, disk):
            self._merge_earlier_edition(earlier, saved_files)
        disk.sync(root)
        if not (kept := disk.stat(self._aside)):
            for record in download_records_in_folder(root, disk):
                delete_working_files(disk, record.path)
            remove_if_empty(disk, root / STAGING_FOLDER)
            remove_if_empty(disk, root)
            disk.sync(root.parent)
        delete_working_files(disk, self._marker)
        disk.sync(self._marker.parent)
        return self._aside if kept else None

    def _merge_earlier_edition(self, earlier: LocalCollection, saved_files: Collection[int]) -> None:
        """Moves the user's added files into the new edition, and deletes earlier files that it duplicates."""
        disk = self._disk
        listed = {earlier.path_of(index): file for index, file in enumerate(earlier.manifest.files)}
        new = LocalCollection(self._final, self._manifest, range(len(self._manifest.files)))
        files = {new.path_of(file) for file in new.files}
        duplicates = {self._manifest.files[file][1:]: new.path_of(file) for file in saved_files}
        folders = {
            folder for parent in {path.parent for path in files} for folder in (parent, *parent.parents)
        }
        for parts, entry in reversed(list(walk_folder_tree(disk, self._aside))):
            path, new_path = self._aside.joinpath(*parts), self._final.joinpath(*parts)
            counterpart = disk.stat(new_path)
            if (
                counterpart
                and counterpart.kind is entry.kind is not EntryKind.OTHER
                and (path in listed or entry.kind is EntryKind.FOLDER)
            ):
                # A file or folder that the user made private must stay private.
                disk.copy_permissions(path, new_path)
            if entry.kind is EntryKind.FOLDER:
                disk.sync(path)
                if not disk.list_folder(path):
                    if counterpart and counterpart.kind is EntryKind.FOLDER:
                        # Sync the new folder before deleting the old one, so that a power cut cannot lose the
                        # moved files.
                        disk.sync(new_path)
                    remove_if_empty(disk, path)
            elif file := listed.get(path):
                if duplicate := duplicates.get((file.size, file.root)):
                    delete_if_copy_exists(
                        disk, path, proof=DuplicateFileEvidence(file.size, file.root, duplicate)
                    )
            elif new_path not in folders and files.isdisjoint([new_path, *new_path.parents]):
                self._move_added_file_back(path, parts)

    def _move_added_file_back(self, path: Path, parts: tuple[str, ...]) -> None:
        disk, new_path = self._disk, self._final.joinpath(*parts)
        for folder in [self._final.joinpath(*parts[:depth]) for depth in range(len(parts))]:
            if (entry := disk.stat(folder)) and entry.kind is not EntryKind.FOLDER:
                return
            disk.make_folder(folder)
            disk.sync(folder.parent)
        if not disk.stat(new_path):
            disk.rename(path, new_path)
            disk.sync(new_path.parent)


def _name_of(edition: LocalCollection) -> bytes:
    return staging_folder_name(edition.manifest.uri).encode()
