"""An in-memory disk that can fill up, disconnect and lose power. The simulator runs the real store on it."""

import errno
import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from random import Random

from lanternfish.store.disk import EntryKind, FileStat, walk_folder_tree

SECTOR = 4096

_Place = tuple["_Inode", str] | None


class _Database(sqlite3.Connection):
    """An in-memory SQLite database that survives being closed, as a file would.

    Its commits are assumed to be atomic, as SQLite guarantees.
    """

    before_commit: Callable[[], None]

    def commit(self) -> None:
        if self.in_transaction:
            self.before_commit()
        super().commit()

    def close(self) -> None:
        self.rollback()


class _Inode:
    def __init__(self, kind: EntryKind) -> None:
        self.kind = kind
        self.content = bytearray()
        self.modified = 0
        self.children: dict[str, _Inode] = {}
        self.database: _Database | None = None
        # The file's location at the last sync, followed by each location that it has been moved to since.
        self.places: list[_Place] = [None]
        # An undo log of unsynced writes: the start, the end, the bytes replaced, and the file's earlier
        # length.
        self.undo: list[tuple[int, int, bytes, int]] = []


class MemoryDisk:
    """An implementation of the store's `Disk` interface in memory, with faults that tests can inject."""

    def __init__(self) -> None:
        self.full = False
        self.gone = False
        self.can_exchange = True  # Windows and many network disks cannot exchange two names atomically.
        # A hook that is called before each change to the disk, and may raise an error to prevent the change.
        self.before: Callable[[str, Path], None] | None = None
        self._root = _Inode(EntryKind.FOLDER)
        self._moved: dict[_Inode, None] = {}
        # The two sides of each unsynced exchange, with the index of the place to which it moved each.
        self._exchanges: list[dict[_Inode, int]] = []
        self._written: dict[_Inode, None] = {}
        self._databases: list[_Database] = []
        self._locks: dict[Path, object] = {}
        self._clock = 0

    # The methods with which tests prepare, inspect and damage the disk.

    def put(self, root: Path, files: Mapping[str, bytes]) -> None:
        """Creates synced files, given by their paths below `root`. The path "" means `root` itself."""
        for name, content in files.items():
            path = root / name
            for folder in reversed(path.parents):
                self.make_folder(folder)
            self.write(path, 0, content, len(content))
            for synced in path, *path.parents:
                self.sync(synced)

    def contents(self, root: Path) -> dict[str, bytes]:
        """Returns the contents of every file below `root`, by relative path."""
        found = (parts for parts, entry in walk_folder_tree(self, root) if entry.kind is EntryKind.FILE)
        return {"/".join(parts): bytes(self._get(root.joinpath(*parts)).content) for parts in found}

    def rot(self, path: Path, offset: int) -> None:
        """Flips one bit of a file without changing its modification time, like silent disk corruption."""
        self._get(path).content[offset] ^= 1

    def kill(self) -> None:
        """Simulates the death of the process that uses the disk. Its writes survive, even if not synced."""
        self._locks.clear()
        for database in self._databases:
            database.rollback()

    def cut_power(self, random: Random) -> None:
        """Simulates a power cut, in which each unsynced sector and rename is independently kept or lost."""
        self.kill()
        for inode in self._written:
            for start, end, replaced, length in reversed(inode.undo):
                for at in range(start, min(end, len(inode.content)), SECTOR):
                    if random.random() < 0.5:
                        size = min(SECTOR, end - at, len(inode.content) - at)
                        inode.content[at : at + size] = replaced[at - start :][:size].ljust(size, b"\0")
                if random.random() < 0.5:
                    del inode.content[length:]
            inode.undo.clear()
        for inode in self._moved:
            self._unlink(inode)
        while self._exchanges:
            is_kept = random.random() < 0.5
            for inode, at in self._exchanges.pop().items():
                inode.places = inode.places[at:] if is_kept else inode.places[:at]
        for inode in self._moved:
            inode.places = [random.choice(inode.places)]
            if place := inode.places[0]:
                place[0].children[place[1]] = inode
        self._written.clear()
        self._moved.clear()

    # The methods of the store's `Disk` interface.

    def resolve(self, path: Path) -> Path:
        return Path("/", path)

    def stat(self, path: Path) -> FileStat | None:
        inode = self._find(path)
        return FileStat(inode.kind, len(inode.content), inode.modified) if inode else None

    def inode_and_ctime(self, path: Path) -> tuple[int, int]:
        # The modification counter serves as the inode number, because it is different for every write and so
        # for every file.
        return 0, self._get(path).modified

    def inode_generation(self, path: Path) -> int:
        return 0

    def list_folder(self, folder: Path) -> list[str]:
        return sorted(self._get(folder).children)

    def examine(self, folder: Path, names: Iterable[str]) -> Iterator[tuple[str, FileStat, tuple[int, int]]]:
        for name in names:
            if entry := self.stat(folder / name):
                yield name, entry, self.inode_and_ctime(folder / name)

    def read(self, path: Path, offset: int, size: int) -> bytes:
        return bytes(self._get(path).content[offset : offset + size])

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        self._change("write", path, needs_room=True)
        inode = self._find(path) or self._create(path, EntryKind.FILE)
        end = offset + len(content)
        inode.undo.append((offset, end, bytes(inode.content[offset:end]), len(inode.content)))
        inode.content += bytes(max(0, offset - len(inode.content)))
        inode.content[offset : None if end == length else end] = content
        inode.modified = self._clock
        self._written[inode] = None

    def sync(self, path: Path) -> None:
        self._change("sync", path)
        synced = self._get(path)
        synced.undo.clear()
        self._written.pop(synced, None)
        if synced.kind is EntryKind.FOLDER:
            for inode in list(self._moved):
                # A rename becomes durable when its destination folder is synced, and a deletion when its
                # source folder is synced.
                place = inode.places[-1] or inode.places[-2]
                if place and place[0] is synced:
                    for sides in [sides for sides in self._exchanges if inode in sides]:
                        self._exchanges.remove(sides)
                        for side, at in sides.items():
                            side.places = side.places[at:]
                    inode.places = inode.places[-1:]
                    del self._moved[inode]

    def sync_all(self, paths: Iterable[Path]) -> None:
        for path in paths:
            self.sync(path)

    def copy_permissions(self, original: Path, copy: Path, *, writable: bool = True) -> None:
        self._get(copy)

    def inherit_permissions(self, path: Path) -> None:
        self._get(path)

    def permits(self, folder: Path, *, writing: bool) -> bool:
        return True

    def make_folder(self, path: Path) -> None:
        if not self._find(path):
            self._change("make_folder", path, needs_room=True)
            self._create(path, EntryKind.FOLDER)

    def rename(self, old: Path, new: Path) -> None:
        self._change("rename", old)
        if self._find(new):
            raise _error(errno.EEXIST, new)
        self._move(self._get(old), (self._get(new.parent), new.name))

    def exchange(self, one: Path, other: Path) -> bool:
        if self.can_exchange:
            self._change("exchange", one)
            sides = {self._get(one): other, self._get(other): one}
            self._exchanges.append({inode: len(inode.places) for inode in sides})
            for inode, path in sides.items():
                inode.places.append((folder := self._get(path.parent), path.name))
                folder.children[path.name], self._moved[inode] = inode, None
        return self.can_exchange

    def link(self, original: Path, new: Path) -> None:
        self._change("link", new)
        if self._find(new):
            raise _error(errno.EEXIST, new)
        self._create(new, EntryKind.FILE).content = self._get(original).content

    def replace_with_hard_link(self, original: Path, copy: Path, scratch: Path) -> None:
        self._change("replace_with_hard_link", copy)
        self._get(copy).content = self._get(original).content

    def is_same_file(self, one: Path, other: Path) -> bool:
        first, second = self._find(one), self._find(other)
        return bool(first and second and first.content is second.content)

    def close_to_others(self, folder: Path) -> None:
        """This disk has no permissions."""

    def has_other_hard_links(self, path: Path) -> bool:
        everything = (Path("/", *parts) for parts, _ in walk_folder_tree(self, Path("/")))
        return sum(self.is_same_file(path, other) for other in everything) > 1

    def remove(self, path: Path) -> None:
        self._change("remove", path)
        if self._get(path).children:
            raise _error(errno.ENOTEMPTY, path)
        self._move(self._get(path), None)

    def lock(self, path: Path) -> Callable[[], None]:
        owner = object()
        if self._locks.setdefault(path, owner) is not owner:
            raise _error(errno.EAGAIN, path)

        def unlock() -> None:
            if self._locks.get(path) is owner:
                del self._locks[path]

        return unlock

    def open_database(self, path: Path) -> sqlite3.Connection:
        inode = self._find(path) or self._create(path, EntryKind.FILE)
        if not inode.database:
            inode.database = _Database(":memory:", check_same_thread=False)
            inode.database.before_commit = lambda: self._change("commit", path, needs_room=True)
            self._databases.append(inode.database)
        return inode.database

    def open_database_read_only(self, path: Path) -> sqlite3.Connection:
        return self.open_database(path)

    def _change(self, operation: str, path: Path, needs_room: bool = False) -> None:
        self._clock += 1
        if self.before:
            self.before(operation, path)
        if self.full and needs_room:
            raise _error(errno.ENOSPC, path)

    def _find(self, path: Path) -> _Inode | None:
        inode = None if self.gone else self._root
        for name in path.parts[bool(path.anchor) :]:
            inode = inode and inode.children.get(name)
        return inode

    def _get(self, path: Path) -> _Inode:
        inode = self._find(path)
        if not inode:
            raise _error(errno.ENOENT, path)
        return inode

    def _create(self, path: Path, kind: EntryKind) -> _Inode:
        inode = _Inode(kind)
        self._move(inode, (self._get(path.parent), path.name))
        return inode

    def _move(self, inode: _Inode, place: _Place) -> None:
        self._unlink(inode)
        inode.places.append(place)
        self._moved[inode] = None
        if place:
            place[0].children[place[1]] = inode

    def _unlink(self, inode: _Inode) -> None:
        if place := inode.places[-1]:
            del place[0].children[place[1]]


def _error(code: int, path: Path) -> OSError:
    return OSError(code, os.strerror(code), str(path))
