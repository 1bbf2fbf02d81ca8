"""Shows and deletes a mirror's copies that its catalogue no longer lists or allows. Everything here blocks.

A file goes only if a current copy has the same bytes, or if the operator has named it.
"""

import contextlib
import hashlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

from lanternfish.archive.copies import MirrorFolder
from lanternfish.manifest import ManifestFile, ShareUri
from lanternfish.store import (
    Disk,
    DownloadDestination,
    EntryKind,
    LocalCollection,
    StoreError,
    walk_folder_tree,
)
from lanternfish.store.removal import DuplicateFileEvidence, OwnersWord, delete_if_copy_exists


class Pruning:
    """What could be deleted from one mirror's folder at the time of its creation."""

    def __init__(
        self, disk: Disk, folder: MirrorFolder, current: Collection[ShareUri], spared: Collection[ShareUri]
    ) -> None:
        self._disk, self._folder = disk, folder
        copies = folder.saved_copies()
        self._old = [
            (copy, self._files_of(copy))
            for copy, is_ours in copies
            if is_ours and copy.manifest.uri not in current and copy.manifest.uri not in spared
        ]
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
        return {"copies": copies, "code": hashlib.sha256(os.fsencode(repr(copies))).hexdigest()[:8]}

    def carry_out(self, also: Iterable[Path]) -> int:
        """Returns the number of files deleted. Raises StoreError at once if `also` has any other path."""
        disk, named, deleted = self._disk, {*also}, 0
        if unknown := named.difference(*(files for _, files in self._old)):
            raise StoreError(f"{min(unknown)} is not a file of an old copy, so nothing was deleted")
        for copy, files in self._old:
            uri = copy.manifest.uri
            with contextlib.closing(DownloadDestination(uri, copy.path.parent, disk=disk, begin=False)):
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

    def _files_of(self, copy: LocalCollection) -> dict[Path, ManifestFile]:
        """Returns those that are still there. Symbolic links are never followed."""
        listed = {copy.path_of(number): file for number, file in enumerate(copy.manifest.files)}
        found = (
            copy.path.joinpath(*parts)
            for parts, entry in walk_folder_tree(self._disk, copy.path)
            if entry.kind is EntryKind.FILE
        )
        return {path: listed[path] for path in sorted(found) if path in listed}
