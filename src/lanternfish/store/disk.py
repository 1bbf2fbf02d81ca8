"""The few things that the store asks of a disk, and how a real one does them."""

import os
import sqlite3
import stat
from collections.abc import Callable, Iterable, Iterator
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple, Protocol

from lanternfish import system


class Kind(Enum):
    FILE = auto()
    FOLDER = auto()
    OTHER = auto()  # a symbolic link, device or pipe


class Stat(NamedTuple):
    kind: Kind
    size: int
    modified: int


class Disk(Protocol):
    """A disk.

    A power cut may undo or tear whatever was not synced. A file's name is synced with its folder.
    """

    def resolve(self, path: Path) -> Path:
        """The absolute path, with symbolic links followed. Nothing else follows a path's last link."""

    def stat(self, path: Path) -> Stat | None: ...

    def identity(self, path: Path) -> tuple[int, int]:
        """A file's inode number, and when that inode last changed. Neither can be set, as a date can."""

    def names(self, folder: Path) -> list[str]:
        """The names in a folder, in order."""

    def read(self, path: Path, offset: int, size: int) -> bytes:
        """Returns less than `size` only at the end of the file."""

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        """Makes the file if need be. A write that ends at `length` cuts off whatever lies beyond."""

    def sync(self, path: Path) -> None: ...

    def copy_permissions(self, original: Path, copy: Path) -> None:
        """Copies a file's permissions, except that the copy's owner may always write to it."""

    def make_folder(self, path: Path) -> None:
        """Makes one level of folder, which may be there already."""

    def rename(self, old: Path, new: Path) -> None:
        """Renames atomically, and raises FileExistsError rather than replace anything."""

    def link_over(self, original: Path, copy: Path, scratch: Path) -> None:
        """Atomically makes `copy` another name of the original, which becomes read-only."""

    def is_same_file(self, one: Path, other: Path) -> bool: ...

    def has_other_names(self, path: Path) -> bool:
        """Whether the file has more than one hard link."""

    def remove(self, path: Path) -> None:
        """Removes a file or an empty folder."""

    def lock(self, path: Path) -> Callable[[], None]:
        """Takes a lock until the result is called, or the process ends.

        Raises BlockingIOError if it is held.
        """

    def connect(self, path: Path) -> sqlite3.Connection:
        """Opens a database whose commits are durable."""

    def peek(self, path: Path) -> sqlite3.Connection:
        """Opens a database as it was last closed, without locking or writing."""


def below(root: Path, *names: str) -> Path:
    """The path on disk for these names in a manifest. Names that the system cannot hold are escaped."""
    return root.joinpath(*map(system.to_disk, names))


def named(parts: Iterable[str]) -> tuple[str, ...]:
    """The names in a manifest for these names on a disk. It undoes `below`."""
    return tuple(map(system.from_disk, parts))


def walk(disk: Disk, root: Path, skip: str | None = None) -> Iterator[tuple[tuple[str, ...], Stat]]:
    """The root, if it exists, and all below it. A folder comes before what it holds."""
    waiting: list[tuple[tuple[str, ...], Path]] = [((), root)]
    while waiting:
        parts, path = waiting.pop()
        if entry := disk.stat(path):
            yield parts, entry
            if entry.kind is Kind.FOLDER:
                waiting += [((*parts, n), path / n) for n in reversed(disk.names(path)) if n != skip]


class LocalDisk:
    def resolve(self, path: Path) -> Path:
        return Path(os.path.realpath(path))

    def stat(self, path: Path) -> Stat | None:
        try:
            found = os.lstat(system.native(path))
        except (FileNotFoundError, NotADirectoryError):
            return None
        mode = found.st_mode
        kind = Kind.FILE if stat.S_ISREG(mode) else Kind.FOLDER if stat.S_ISDIR(mode) else Kind.OTHER
        return Stat(Kind.OTHER if system.is_link(path, found) else kind, found.st_size, found.st_mtime_ns)

    def identity(self, path: Path) -> tuple[int, int]:
        found = os.lstat(system.native(path))
        return found.st_ino % (1 << 64), found.st_ctime_ns  # ReFS has longer numbers than a record holds

    def names(self, folder: Path) -> list[str]:
        return sorted(os.listdir(system.native(folder)))

    def read(self, path: Path, offset: int, size: int) -> bytes:
        return system.read(path, offset, size)

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        system.write(path, offset, content, length)

    def sync(self, path: Path) -> None:
        system.sync(path)

    def copy_permissions(self, original: Path, copy: Path) -> None:
        original, copy = system.native(original), system.native(copy)
        if (mode := os.lstat(original).st_mode | stat.S_IWUSR) != os.lstat(copy).st_mode:
            os.chmod(copy, mode & 0o777)

    def make_folder(self, path: Path) -> None:
        system.native(path).mkdir(exist_ok=True)

    def rename(self, old: Path, new: Path) -> None:
        system.rename(old, new)

    def link_over(self, original: Path, copy: Path, scratch: Path) -> None:
        if self.stat(scratch):
            system.remove(scratch)
        os.link(system.native(original), system.native(scratch))
        os.chmod(system.native(scratch), os.lstat(system.native(scratch)).st_mode & 0o555)
        system.sync(scratch.parent)
        system.replace(scratch, copy)

    def is_same_file(self, one: Path, other: Path) -> bool:
        there = self.stat(one) and self.stat(other)
        return bool(there and os.path.samestat(os.lstat(system.native(one)), os.lstat(system.native(other))))

    def has_other_names(self, path: Path) -> bool:
        return os.lstat(system.native(path)).st_nlink > 1

    def remove(self, path: Path) -> None:
        system.remove(path)

    def lock(self, path: Path) -> Callable[[], None]:
        return system.lock(path)

    def connect(self, path: Path) -> sqlite3.Connection:
        database = system.open_database(path, check_same_thread=False)
        # One sync for each commit. With one owner the log needs no shared memory, which NFS lacks.
        try:
            for setting in "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL":
                database.execute(f"PRAGMA {setting}")
        except BaseException:
            database.close()  # or it would keep its lock
            raise
        return database

    def peek(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(f"{system.database_uri(path)}&mode=ro&immutable=1", uri=True)


LOCAL = LocalDisk()
