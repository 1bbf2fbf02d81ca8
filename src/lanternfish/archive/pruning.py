"""Shows and deletes a mirror's copies that its catalogue no longer lists or allows. Everything here blocks.

A file goes only if a current copy has the same bytes, or if the operator has named it.
"""

import contextlib
import hashlib
import os
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from lanternfish.archive.copies import MirrorFolder
from lanternfish.manifest import ManifestFile, ShareUri
from lanternfish.store import (
    STAGING_FOLDER,
    Disk,
    DownloadDestination,
    EntryKind,
    LocalCollection,
    StoreError,
    staging_folder_name,
    walk_folder_tree,
)
from lanternfish.store.removal import DuplicateFileEvidence, OwnersWord, delete_if_copy_exists
from lanternfish.store.saved import record_saved_files

SHARED = "this home shares or publishes it"


class Pruning:
    """What could be deleted from one mirror's folder at the time of its creation."""

    def __init__(
        self, disk: Disk, folder: MirrorFolder, current: Collection[ShareUri], spared: Collection[ShareUri]
    ) -> None:
        self._disk, self._folder = disk, folder
        copies = folder.saved_copies()
        old = [(copy, obstacle) for copy, obstacle in copies if copy.manifest.uri not in current]
        old = [(copy, why or (SHARED if copy.manifest.uri in spared else None)) for copy, why in old]
        self._passed_over = sorted((str(copy.path), obstacle) for copy, obstacle in old if obstacle)
        self._old = [(copy, self._files_of(copy)) for copy, obstacle in old if not obstacle]
        wanted = {file[1:] for _, files in self._old for file in files.values()}
        self._kept = {
            file[1:]: copy.path_of(number)
            for copy, _ in copies
            if copy.manifest.uri in current
            for number, file in enumerate(copy.manifest.files)
            if file[1:] in wanted and (entry := disk.stat(copy.path_of(number))) and entry.size == file.size
        }

    def describe(self) -> dict[str, Any]:
        copies = [
            {
                "path": str(copy.path),
                "duplicates": sum(file[1:] in self._kept for file in files.values()),
                "last_copies": [
                    {"path": str(path), "bytes": file.size}
                    for path, file in files.items()
                    if file[1:] not in self._kept
                ],
            }
            for copy, files in sorted(self._old, key=lambda one: one[0].path)
        ]
        return {
            "copies": copies,
            "passed_over": [
                {"path": path, "message": f"This copy is old, but is left alone, since {cause}."}
                for path, cause in self._passed_over
            ],
            "code": hashlib.sha256(os.fsencode(repr(copies))).hexdigest()[:8],
        }

    def carry_out(self, also: Iterable[Path]) -> int:
        """Returns the number of files deleted. Raises StoreError at once if `also` has any other path."""
        disk, named, deleted = self._disk, {*also}, 0
        if unknown := named.difference(*(files for _, files in self._old)):
            raise StoreError(f"{min(unknown)} is not a file of an old copy, so nothing was deleted")
        for copy, files in self._old:
            uri = copy.manifest.uri
            with (
                contextlib.closing(DownloadDestination(uri, copy.path.parent, disk=disk, begin=False)),
                self._unrecording(
                    copy, {path for path, one in files.items() if path in named or one[1:] in self._kept}
                ),
            ):
                for path, (_, size, root) in files.items():
                    if path in named:
                        delete_if_copy_exists(disk, path, proof=OwnersWord(size, root))
                    elif twin := self._kept.get((size, root)):
                        proof = DuplicateFileEvidence(size, root, twin, may_be_hard_link=True)
                        delete_if_copy_exists(disk, path, proof=proof)
                    deleted += not disk.stat(path)
            if all(entry.kind is EntryKind.FOLDER for _, entry in walk_folder_tree(disk, copy.path)):
                self._folder.mark_for_deletion(uri)
                self._folder.delete_marked_copy(uri)
        return deleted

    @contextlib.contextmanager
    def _unrecording(self, copy: LocalCollection, paths: Collection[Path]) -> Iterator[None]:
        """Takes files out of a copy's record while they may be deleted, and puts back those that stay."""
        staging = copy.path.parent / STAGING_FOLDER / staging_folder_name(copy.manifest.uri)
        files = [file for file in copy.files if copy.path_of(file) in paths]
        record_saved_files(self._disk, staging, copy.manifest, files, is_saved=False)
        try:
            yield
        finally:
            stayed = [file for file in files if self._disk.stat(copy.path_of(file))]
            record_saved_files(self._disk, staging, copy.manifest, stayed)

    def _files_of(self, copy: LocalCollection) -> dict[Path, ManifestFile]:
        """Returns those that are still there. Symbolic links are never followed."""
        listed = {copy.path_of(number): file for number, file in enumerate(copy.manifest.files)}
        found = (
            copy.path.joinpath(*parts)
            for parts, entry in walk_folder_tree(self._disk, copy.path)
            if entry.kind is EntryKind.FILE
        )
        return {path: listed[path] for path in sorted(found) if path in listed}
