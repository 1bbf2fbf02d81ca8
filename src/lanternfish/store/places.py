"""Where each file of a download is: in the staging folder while it is unfinished, or under its own name.

A file that is in view is never written to. It gets there by a rename once it is whole and synced, and if it
is found damaged it is taken back the same way. The "damage" may be somebody's edit, so a copy is kept first.
"""

import contextlib
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path

from lanternfish.manifest import PIECE, Manifest, shown
from lanternfish.store.disk import Disk, Kind, Stat, remove_tree, walk
from lanternfish.store.source import REPLACED, StoreError, read_or_nothing


class Places:
    def __init__(self, disk: Disk, manifest: Manifest, draft: Path, final: Path) -> None:
        self._disk = disk
        self._manifest = manifest
        self.draft = draft
        self.final = final
        self.in_view: set[int] = set()
        self.set_aside: list[Path] = []  # the copies that `take_back` has kept, in order
        self._copied: tuple[int, Stat] | None = None  # the last of those, until its original has moved

    def path_of(self, file: int) -> Path:
        return self.under(self.final if file in self.in_view else self.draft, file)

    def under(self, root: Path, file: int) -> Path:
        return root.joinpath(*self._parts(file))

    def survey(self, root: Path) -> tuple[dict[int, int], Path | None]:
        """The sizes of the collection's files under a root, and the first thing there that is not one."""
        if not self._disk.stat(root):
            return {}, None
        files = {self._parts(file): file for file in range(len(self._manifest.files))}
        folders = _folders_above(files)
        sizes, stranger = {}, None
        for parts, entry in walk(self._disk, root):
            if parts in files and entry.kind is Kind.FILE:
                sizes[files[parts]] = entry.size
            elif parts in files or (parts in folders and entry.kind is not Kind.FOLDER):
                # It is in the way, and if it is a symbolic link it could lead out of the destination.
                raise self.occupied(root.joinpath(*parts))
            elif entry.kind is not Kind.FOLDER:
                stranger = stranger or root.joinpath(*parts)
        return sizes, stranger

    def occupied(self, path: Path) -> StoreError:
        return StoreError(f"{shown(path)} holds other data; move it away, or choose another folder")

    def prepare(self, root: Path, files: Iterable[int]) -> list[Path]:
        """Makes the folders that these files need, and returns all those whose sync secures their names."""
        folders = self.folders(root, files)
        for folder in folders[1:]:
            self._disk.make_folder(folder)
        return folders

    def folders(self, root: Path, files: Iterable[int]) -> list[Path]:
        inside = sorted(_folders_above(map(self._parts, files)))
        return [root.parent, *(root.joinpath(*parts) for parts in inside)]

    def sync(self, paths: Iterable[Path]) -> None:
        for path in paths:
            self._disk.sync(path)

    def show(self, files: Sequence[int]) -> None:
        """Brings whole files into view, and returns once they would still be there after a power cut."""
        everything = len(files) == len(self._manifest.files)
        if everything and not self._disk.stat(self.final):
            self._disk.rename(self.draft, self.final)
            self.in_view.update(files)
            self._disk.sync(self.final.parent)
            return
        self._move([file for file in files if file not in self.in_view], self.draft, self.final)
        # An earlier run may have been killed between its renames and their syncs.
        self.sync(self.folders(self.final, files))
        if everything:
            remove_tree(self._disk, self.draft)

    def take_back(self, files: Iterable[int]) -> None:
        # One at a time, so that trying again after a failure copies nothing twice.
        for file in [file for file in files if file in self.in_view]:
            path = self.under(self.final, file)
            if found := self._disk.stat(path):
                if found.kind is not Kind.FILE:
                    raise self.occupied(path)
                if self._copied != (file, found):
                    self.set_aside.append(self._keep_copy(file, found.size))
                    self._copied = file, found
                self._disk.allow_writing(path)
                self._move([file], self.final, self.draft)
                self._copied = None
                self.sync(self.folders(self.final, [file]))
            self.in_view.discard(file)

    def _keep_copy(self, file: int, size: int) -> Path:
        """It gets its name once it is whole and synced, and replaces no earlier copy."""
        disk, staging = self._disk, self.draft.parent
        original, copy, replaced = self.under(self.final, file), staging / "copy", staging.with_name(REPLACED)
        roots = (replaced / f"{staging.name[:8]}-{number}" / self.final.name for number in itertools.count(1))
        root = next(root for root in roots if not disk.stat(self.under(root, file)))
        try:
            for at in range(0, size or 1, PIECE):
                length = min(PIECE, size - at)
                disk.write(copy, at, read_or_nothing(disk, original, at, length).ljust(length, b"\0"), size)
            disk.sync(copy)
        except OSError:
            with contextlib.suppress(OSError):  # half a copy must not keep the disk full
                disk.remove(copy)
            raise
        disk.make_folder(replaced)
        disk.make_folder(root.parent)
        folders = [replaced.parent, replaced, *self.prepare(root, [file])]
        disk.rename(copy, self.under(root, file))
        self.sync(folders)
        return self.under(root, file)

    def _move(self, files: Sequence[int], old: Path, new: Path) -> None:
        # A power cut could otherwise keep a rename, and lose the folder that it leads into.
        folders = self.prepare(new, files)
        self.sync(folders)
        for file in files:
            self._disk.rename(self.under(old, file), self.under(new, file))
            (self.in_view.add if new is self.final else self.in_view.remove)(file)
        self.sync(folders)

    def _parts(self, file: int) -> tuple[str, ...]:
        return self._manifest.files[file].path if self._manifest.is_folder else ()


def _folders_above(paths: Iterable[tuple[str, ...]]) -> set[tuple[str, ...]]:
    parents = {parts[:-1] for parts in paths if parts}
    return {parts[:depth] for parts in parents for depth in range(len(parts) + 1)}
