"""Keeps the files that a user added to a collection in its folder, at every moment of a swap of editions.

Before the swap, the waiting edition gets a stand-in for each added file and folder, made of hard links. After
the swap, each original changes places with its stand-in, because it may have changed meanwhile, and because
only the original folder has its owner, its attributes and the programs that work in it. A file that was
saved over a link meanwhile is newer still, and stays. The spare names are then deleted. After a crash, the
stand-ins simply stay.
"""

import contextlib
import itertools
import os
from collections.abc import Collection, Sequence
from pathlib import Path

from lanternfish.store.disk import Disk, EntryKind, FileStat, walk_folder_tree
from lanternfish.store.removal import (
    SecondNameEvidence,
    delete_if_copy_exists,
    exchange_with_replaced,
    remove_if_empty,
)
from lanternfish.store.source import StoreError
from lanternfish.store.update import folders_above

Parts = tuple[str, ...]


class CannotLinkError(OSError):
    """The stand-ins could not be made or used, so the update must do without them."""


class StandIns:
    """The stand-ins for one update's added files. Recovery needs only `linked`, which the journal keeps."""

    def __init__(self, disk: Disk, linked: Sequence[bytes] = ()) -> None:
        self._disk = disk
        self.linked = list(linked)  # The files' paths inside the collection.
        self._roots: list[Parts] = []  # The added files and folders that are not inside an added folder.
        self._folders: list[Parts] = []  # The added folders and those above the roots, outermost first.
        self._inodes: dict[Parts, int] = {}  # Those of the links, by path.
        self._stats: dict[Parts, FileStat | None] = {}  # Their sizes and dates, when they were made.

    @classmethod
    def plan(cls, disk: Disk, final: Path, old: Collection[Path], new: Collection[Path]) -> "StandIns":
        """Finds what is in neither edition, given the paths of their files, and is not in the way of one."""
        self, added = cls(disk), set[Parts]()
        listed_folders, in_the_way = folders_above([*old, *new]), {*new}
        try:
            for parts, entry in itertools.islice(walk_folder_tree(disk, final), 1, None):
                path = final.joinpath(*parts)
                if path in in_the_way or path.parent in in_the_way:
                    in_the_way.add(path)
                elif path not in listed_folders and (path not in old or entry.kind is EntryKind.FOLDER):
                    if parts[:-1] not in added:
                        self._roots.append(parts)
                    if entry.kind is EntryKind.FOLDER:
                        added.add(parts)
                    else:
                        self.linked.append(os.fsencode("/".join(parts)))
        except OSError:
            return cls(disk)
        self._folders = sorted(added | {root[:depth] for root in self._roots for depth in range(len(root))})
        return self

    @property
    def were_planned(self) -> bool:
        return bool(self._roots)

    def paths_under(self, root: Path) -> list[Path]:
        return [root / os.fsdecode(name) for name in self.linked]

    def create(self, final: Path, incoming: Path) -> None:
        """Durably makes all the stand-ins, or raises CannotLinkError. `remove` then deletes those made."""
        if not self.were_planned:
            return
        disk = self._disk
        try:
            # A disk that ignores case may take an added name for one of the new edition's.
            same_folders = {parts for parts, _ in walk_folder_tree(disk, incoming)}.intersection(
                self._folders
            )
            unused = {*self._roots} | {*self._folders} - same_folders
            if any(disk.stat(incoming.joinpath(*parts)) for parts in sorted(unused)):
                raise FileExistsError
            expected = files_below(disk, incoming) | {*self.paths_under(incoming)}
            for parts in self._folders:
                disk.make_folder(incoming.joinpath(*parts))
                disk.copy_permissions(final.joinpath(*parts), incoming.joinpath(*parts))
            for original, link in zip(self.paths_under(final), self.paths_under(incoming), strict=True):
                disk.hard_link(original, link)
                self._inodes[link.relative_to(incoming).parts] = disk.inode_and_ctime(link)[0]
                self._stats[link.relative_to(incoming).parts] = disk.stat(link)
            for parts in self._folders:
                disk.sync(incoming.joinpath(*parts))
            if files_below(disk, incoming) != expected:
                raise FileExistsError
        except OSError as error:
            raise CannotLinkError from error

    def require_current(self, final: Path, incoming: Path) -> None:
        """Raises CannotLinkError if a linked name has since been given up, or given to another file.

        The link would bring that name back, and writing to it would overwrite the file that was renamed.
        """
        if not all(map(self._disk.is_same_file, self.paths_under(final), self.paths_under(incoming))):
            raise CannotLinkError

    def exchange_with_originals(self, final: Path, earlier: Path) -> None:
        """Runs just after the swap, which must be synced. Where this fails, the stand-in stays."""
        disk, exchanged = self._disk, set[Parts]()
        for parts in self._roots:
            stand_in, original = final.joinpath(*parts), earlier.joinpath(*parts)
            with contextlib.suppress(OSError):
                if not disk.is_same_file(stand_in, original) and exchange_with_replaced(
                    disk, stand_in, original
                ):
                    exchanged.add(parts)
        changed = {root[:-1] for root in self._roots}
        # The links are examined only now that they have left the folder, so nobody can still save over one.
        for parts, inode in self._inodes.items():
            if any(parts[: depth + 1] in exchanged for depth in range(len(parts))):
                with contextlib.suppress(OSError):
                    if disk.inode_and_ctime(earlier.joinpath(*parts))[0] != inode:
                        exchange_with_replaced(disk, final.joinpath(*parts), earlier.joinpath(*parts))
                        changed.add(parts[:-1])
        for parts in sorted(changed):
            for folder in filter(disk.stat, [final.joinpath(*parts), earlier.joinpath(*parts)]):
                disk.sync(folder)

    def delete_spare_names(self, final: Path, earlier: Path, aside: Path) -> None:
        """Takes the links' other names out of the earlier edition, so that the merge brings none back.

        A file that has lost one of its two names was deleted or moved by the user. It is kept as in `remove`.
        Whatever the user has written under that name since is another file, which belongs in the folder.
        """
        disk, kept = self._disk, self._unused_folder(aside) / final.name
        for present, spare, last in zip(*map(self.paths_under, (final, earlier, kept)), strict=True):
            parts = present.relative_to(final).parts
            with contextlib.suppress(OSError, StoreError):
                if disk.stat(spare):
                    is_recovery = parts not in self._inodes
                    is_gone = not disk.stat(present) and (is_recovery or self._is_as_linked(parts, spare))
                    proof = SecondNameEvidence(present)
                    delete_if_copy_exists(disk, spare, proof=proof, aside=last if is_gone else None)
                elif self._is_as_linked(parts, present):
                    delete_if_copy_exists(disk, present, aside=last)
                if disk.stat(last):
                    disk.sync(last.parent)
        for folder in filter(disk.stat, sorted({spare.parent for spare in self.paths_under(earlier)})):
            disk.sync(folder)

    def _is_as_linked(self, parts: Parts, path: Path) -> bool:
        now = self._disk.inode_and_ctime(path)[0], self._disk.stat(path)
        return now == (self._inodes.get(parts), self._stats.get(parts))

    def _unused_folder(self, aside: Path) -> Path:
        numbered = (aside.with_name(f"{aside.name}-{number}") for number in itertools.count(1))
        return next(folder for folder in numbered if not self._disk.stat(folder))

    def remove(self, final: Path, incoming: Path, own: Collection[Path], aside: Path) -> None:
        """Takes the stand-ins out of a waiting edition, whose `own` files stay.

        A link whose original has since been replaced or deleted is the last name of that version. It is kept
        in a folder whose name is `aside` with a number.
        """
        disk, links = self._disk, files_below(self._disk, incoming).difference(own)
        kept = self._unused_folder(aside) / final.name
        for link, original, last in zip(*map(self.paths_under, (incoming, final, kept)), strict=True):
            # A disk that ignores case may take a link that was never made for one of the edition's files.
            if link in links:
                delete_if_copy_exists(disk, link, proof=SecondNameEvidence(original), aside=last)
                if disk.stat(last):
                    disk.sync(last.parent)
        for parts, entry in reversed(list(walk_folder_tree(disk, incoming))):
            if entry.kind is EntryKind.FOLDER:
                disk.sync(incoming.joinpath(*parts))
                if parts:
                    remove_if_empty(disk, incoming.joinpath(*parts))


def files_below(disk: Disk, root: Path) -> set[Path]:
    entries = walk_folder_tree(disk, root)
    return {root.joinpath(*parts) for parts, entry in entries if entry.kind is not EntryKind.FOLDER}
