"""Replaces an earlier edition of a collection with a new one, without ever exposing a mixture of the two.

    DIR/.lanternfish/ID/updating-N              names the one edition that this download may replace
    DIR/.lanternfish/ID/merged-N                a later command has given the user's own files back
    DIR/.lanternfish/replaced/ID-earlier-N/     the earlier edition and its record, after being moved aside

The earlier edition is not touched until the new one is complete in the staging folder. Then `swap` puts the
new edition in its place. Only after that are the files that users added moved back, and the earlier files
deleted of which the new edition has an exact copy. The marker stays until the user has been told what was
kept.
"""

import itertools
import re
from collections.abc import Collection, Iterable
from dataclasses import replace
from pathlib import Path

from lanternfish.manifest import Manifest, shown
from lanternfish.store.disk import Disk, EntryKind, join_manifest_path, store_record, walk_folder_tree
from lanternfish.store.mounts import contains_mount_point
from lanternfish.store.removal import (
    DuplicateFileEvidence,
    delete_if_copy_exists,
    delete_working_files,
    remove_if_empty,
)
from lanternfish.store.saved import (
    LINEAGE_FILE,
    LocalCollection,
    download_records_in_folder,
    download_saved_at_path,
    edition_identity,
    lineage_after,
    staging_folder_name,
)
from lanternfish.store.source import (
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    StoreError,
    read_or_empty_if_damaged,
)
from lanternfish.store.unfinished import retire_draft

_MARKER = "updating-"
_MERGED = "merged-"
_MAX_MARKER_BYTES = 256


class UpdateRefusedError(StoreError):
    """The folder cannot be exchanged for the new edition. Only a new request may try the update again."""


class EditionUpdate:
    """The steps that replace one specific earlier edition of a collection with a new download."""

    def __init__(self, disk: Disk, manifest: Manifest, staging: Path, number: int) -> None:
        self._disk = disk
        self._manifest = manifest
        self.staging = staging
        self.number = number
        self._marker = staging / f"{_MARKER}{number}"
        self._merged = staging / f"{_MERGED}{number}"
        self.final = join_manifest_path(staging.parent.parent, manifest.name)
        self.aside = (
            staging.with_name(REPLACED_FILES_FOLDER)
            / f"{staging.name[:8]}-earlier-{number}"
            / self.final.name
        )
        # What the marker and the earlier edition's record said, in case they cannot be read again.
        self._named = b""
        self._earlier: LocalCollection | None = None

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
                    if named := update._named_edition():
                        store_record(disk, update._marker, named, named)
                    return update
                delete_working_files(disk, update._marker)
        return None

    @classmethod
    def begin(cls, disk: Disk, manifest: Manifest, staging: Path) -> "EditionUpdate | None":
        """Begins an update, or returns None if there is no earlier edition to replace."""
        updates = (cls(disk, manifest, staging, number) for number in itertools.count(1))
        update = next(update for update in updates if not disk.stat(update.aside.parent))
        if not (earlier := update._other_edition()):
            return None
        name = update._named = update._identity_of(earlier)
        store_record(disk, update._marker, name)
        disk.sync(staging)
        return update

    def earlier_edition(self) -> LocalCollection | None:
        """Returns the edition that is being replaced, or None once it has been moved aside."""
        other_edition = self._other_edition()
        if not self._may_replace(other_edition):
            raise overtaken_error(self.final)
        self._earlier = other_edition or self._earlier
        return other_edition

    def _other_edition(self) -> LocalCollection | None:
        """Returns the other edition that is currently saved at this collection's path, if there is one."""
        latest = download_saved_at_path(self.final, self._disk) if self._disk.stat(self.final) else None
        return latest if latest and latest.manifest.uri != self._manifest.uri else None

    def _may_replace(self, other_edition: LocalCollection | None) -> bool:
        return not other_edition or self._named_edition() == self._identity_of(other_edition)

    def _named_edition(self) -> bytes:
        if (named := _read_marker(self._disk, self._marker)) or not self._disk.stat(self._marker):
            self._named = named
        return self._named

    def _identity_of(self, edition: LocalCollection) -> bytes:
        staging = self.staging.with_name(staging_folder_name(edition.manifest.uri))
        return edition_identity(self._disk, staging).encode()

    def record_merge(self) -> None:
        """Spares later commands from repeating the merge, while nobody comes to `finish` the update."""
        self._disk.write(self._merged, 0, b"", 0)

    def record_lineage(self) -> None:
        """Records what this edition replaces, for `edition_identity`. The caller must sync the folder."""
        lineage = lineage_after(self._named_edition())
        self._disk.write(self.staging / LINEAGE_FILE, 0, lineage, len(lineage))
        self._disk.sync(self.staging / LINEAGE_FILE)

    def require_replaceable(self, files: Collection[int]) -> None:
        """Refuses unless a swap would leave all that the user has saved and added in the folder."""
        entry = self._disk.stat(self.final)
        if entry and (entry.kind is EntryKind.OTHER or contains_mount_point(self.final)):
            raise UpdateRefusedError(
                f"{shown(self.final)} is a link, or has a disk mounted on it or inside it, so it cannot be"
                " exchanged for a new edition; nothing was changed; download that edition to another folder"
            )
        earlier = self._other_edition()
        if not {*inherited_files(self._manifest, earlier)} <= {*files}:
            raise UpdateRefusedError(
                f"more files were saved in {shown(self.final)} meanwhile, so nothing was changed; to update"
                " those too, use --update again"
            )
        if earlier and (folder := self._first_protected_folder(earlier.manifest)):
            raise UpdateRefusedError(
                f"the permissions of {shown(folder)} keep its files from being moved to a new edition, so"
                " nothing was changed; make that folder readable and writable, and use --update again"
            )

    def _first_protected_folder(self, earlier: Manifest) -> Path | None:
        """Returns a folder whose permissions would stop the merge, with the user's files still set aside."""
        parents = {file.path[:-1] for one in (earlier, self._manifest) for file in one.files}
        listed = _with_ancestors(join_manifest_path(self.final, *parts) for parts in parents)
        for parts, entry in walk_folder_tree(self._disk, self.final):
            # An added folder moves in one step, so the folders inside it are only read.
            if entry.kind is EntryKind.FOLDER and not self._disk.permits(
                path := self.final.joinpath(*parts), writing=path.parent in listed
            ):
                return path
        return None

    def pass_on_permissions(self, incoming: Path) -> None:
        """Closes the new edition as the earlier one is closed, so that no moment or crash finds it open."""
        disk = self._disk
        for parts, entry in walk_folder_tree(disk, incoming):
            old, new = self.final.joinpath(*parts), incoming.joinpath(*parts)
            if (counterpart := disk.stat(old)) and counterpart.kind is entry.kind:
                disk.copy_permissions(old, new)
            elif parts:
                disk.inherit_permissions(new)

    def finish_update_of_earlier_edition(self) -> Path | None:
        """Finishes the update that brought the earlier edition, if it was interrupted. See `finish`."""
        if not (earlier := self.earlier_edition()):
            return None
        staging = self.staging.with_name(staging_folder_name(earlier.manifest.uri))
        pending = EditionUpdate.resume(self._disk, earlier.manifest, staging, wanted=False)
        return pending.finish(earlier.files) if pending else None

    def merge(self, saved_files: Collection[int]) -> bool:
        """Gives the user's own files back. Returns False if the earlier edition's manifest is not known."""
        earlier = download_saved_at_path(self.aside, self._disk)
        if not earlier and self._earlier and self._disk.stat(self.aside):
            earlier = replace(self._earlier, path=self.aside)
        if earlier and self._disk.stat(self.aside):
            self._merge_earlier_edition(earlier, saved_files)
        return bool(earlier)

    def finish(self, saved_files: Collection[int]) -> Path | None:
        """Cleans up after the new edition is saved.

        Returns the folder that keeps the earlier edition's remaining files, or None if no files remain.
        """
        disk, root = self._disk, self.aside.parent
        if not self.merge(saved_files) and disk.stat(self.aside):
            return self.aside  # The marker stays, so that the next `get` tries again.
        for record in download_records_in_folder(root, disk):
            # A swap by an earlier release has brought the edition's draft along.
            if disk.stat(path := record.path / "draft") and not disk.stat(self.aside):
                if not (manifest := record.manifest()):
                    return path
                new = LocalCollection(self.final, self._manifest, [*saved_files])
                retire_draft(disk, LocalCollection(path, manifest, ()), new, self.aside)
        if not (kept := disk.stat(self.aside)) and disk.stat(root):
            disk.sync(root)
            for record in download_records_in_folder(root, disk):
                delete_working_files(disk, record.path)
            remove_if_empty(disk, root / STAGING_FOLDER)
            remove_if_empty(disk, root)
            disk.sync(root.parent)
        delete_working_files(disk, self._merged)
        delete_working_files(disk, self._marker)
        disk.sync(self._marker.parent)
        return self.aside if kept else None

    def _merge_earlier_edition(self, earlier: LocalCollection, saved_files: Collection[int]) -> None:
        """Moves the user's added files into the new edition, and deletes earlier files that it duplicates."""
        disk = self._disk
        listed = {earlier.path_of(index): file for index, file in enumerate(earlier.manifest.files)}
        new = LocalCollection(self.final, self._manifest, range(len(self._manifest.files)))
        files = {*(new_paths := [*map(new.path_of, new.files)])}
        duplicates = {self._manifest.files[file][1:]: new_paths[file] for file in saved_files}
        folders, earlier_folders = _folders_above(files), _folders_above(listed)
        # An added folder moves in one step. It may be empty, or hold another download and its records.
        entries = walk_folder_tree(disk, self.aside)
        for parts in [parts for parts, entry in entries if entry.kind is EntryKind.FOLDER]:
            path, new_path = self.aside.joinpath(*parts), self.final.joinpath(*parts)
            if (
                not (path in earlier_folders or new_path in folders)
                and files.isdisjoint([new_path, *new_path.parents])
                and disk.stat(path)
            ):
                self._move_added_file_back(path, parts)
        for parts, entry in reversed(list(walk_folder_tree(disk, self.aside))):
            path, new_path = self.aside.joinpath(*parts), self.final.joinpath(*parts)
            counterpart = disk.stat(new_path)
            if (
                counterpart
                and counterpart.kind is entry.kind is not EntryKind.OTHER
                and (path in listed or entry.kind is EntryKind.FOLDER)
            ):
                # A file or folder that the user made private must stay private.
                disk.copy_permissions(path, new_path, writable=False)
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
        disk, new_path = self._disk, self.final.joinpath(*parts)
        for above in [parts[:depth] for depth in range(len(parts))]:
            if (
                entry := disk.stat(folder := self.final.joinpath(*above))
            ) and entry.kind is not EntryKind.FOLDER:
                return
            if not entry:
                disk.make_folder(folder)
                disk.copy_permissions(self.aside.joinpath(*above), folder)
            disk.sync(folder.parent)
        if not disk.stat(new_path):
            disk.rename(path, new_path)
            disk.sync(new_path.parent)


def inherited_files(manifest: Manifest, earlier: LocalCollection | None) -> list[int]:
    """Returns an edition's files whose paths were saved as part of an earlier edition.

    The new edition's record will replace the earlier one's, so it must cover those files too.
    """
    if earlier is None or earlier.manifest.uri == manifest.uri:
        return []
    names = {earlier.manifest.files[file].path for file in earlier.files}
    return [index for index, file in enumerate(manifest.files) if file.path in names]


def awaits_merge(disk: Disk, staging: Path, number: int) -> bool:
    """Whether an update has begun, and may not yet have given the user's own files back."""
    return bool(disk.stat(staging / f"{_MARKER}{number}") and not disk.stat(staging / f"{_MERGED}{number}"))


def edition_named_by_marker(disk: Disk, staging: Path) -> str | None:
    """Returns the identity of the edition that a download has begun to replace, if any."""
    for name in disk.list_folder(staging) if disk.stat(staging) else []:
        if name.startswith(_MARKER):
            return _read_marker(disk, staging / name).decode("latin-1")
    return None


def overtaken_error(path: Path) -> StoreError:
    return StoreError(
        f"another edition was saved as {shown(path)} after this update was requested, or the disk failed to"
        " read which one was there, so nothing was changed; to replace the one that is there, use --update"
        " again"
    )


def _read_marker(disk: Disk, marker: Path) -> bytes:
    return read_or_empty_if_damaged(disk, marker, 0, _MAX_MARKER_BYTES)


def _folders_above(files: Collection[Path]) -> set[Path]:
    return _with_ancestors({path.parent for path in files})


def _with_ancestors(folders: Iterable[Path]) -> set[Path]:
    return {folder for one in folders for folder in (one, *one.parents)}
