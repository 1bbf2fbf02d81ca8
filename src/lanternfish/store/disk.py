"""The file-system operations that the store needs, and their implementation on a real disk."""

import os
import sqlite3
import stat
from collections.abc import Callable, Iterable, Iterator
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple, Protocol

from lanternfish import system


class EntryKind(Enum):
    """The type of a directory entry."""

    FILE = auto()
    FOLDER = auto()
    OTHER = auto()  # A symbolic link, device or pipe.


class Stat(NamedTuple):
    """A directory entry's type, its size in bytes and its modification time in nanoseconds."""

    kind: EntryKind
    size: int
    modified: int


class Disk(Protocol):
    """The file-system interface of the store, which tests replace to simulate faults.

    A power cut may undo or partly apply any write that was not synced. A new file's name becomes durable only
    when its parent folder is synced.
    """

    def resolve(self, path: Path) -> Path:
        """Returns the absolute path with symbolic links resolved.

        No other method follows a symbolic link in the last component of a path.
        """

    def stat(self, path: Path) -> Stat | None: ...

    def identity(self, path: Path) -> tuple[int, int]:
        """Returns a file's inode number and inode change time.

        Unlike the mtime, programs cannot set these.
        """

    def names(self, folder: Path) -> list[str]:
        """Returns the names of a folder's entries, sorted."""

    def read(self, path: Path, offset: int, size: int) -> bytes:
        """Reads `size` bytes at `offset`. Returns fewer bytes only at the end of the file."""

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        """Writes at `offset`, creating the file if necessary.

        `length` is the file's final size. A write that ends at `length` truncates the file there.
        """

    def sync(self, path: Path) -> None: ...

    def copy_permissions(self, original: Path, copy: Path) -> None:
        """Copies a file's permissions, except that the copy's owner may always write to it."""

    def make_folder(self, path: Path) -> None:
        """Creates a folder if it does not exist. Its parent folder must exist."""

    def rename(self, old: Path, new: Path) -> None:
        """Renames atomically, and raises FileExistsError rather than replace anything."""

    def link_over(self, original: Path, copy: Path, scratch: Path) -> None:
        """Atomically replaces `copy` with a hard link to `original`, and makes the file read-only."""

    def is_same_file(self, one: Path, other: Path) -> bool: ...

    def has_other_names(self, path: Path) -> bool:
        """Whether the file has more than one hard link."""

    def remove(self, path: Path) -> None:
        """Removes a file or an empty folder."""

    def lock(self, path: Path) -> Callable[[], None]:
        """Takes an exclusive file lock, and returns a function that releases it.

        The lock is also released when the process ends. Raises BlockingIOError if the lock is already held.
        """

    def connect(self, path: Path) -> sqlite3.Connection:
        """Opens a database whose commits are durable."""

    def peek(self, path: Path) -> sqlite3.Connection:
        """Opens a database read-only and without locking, seeing its contents as of its last clean close."""


def below(root: Path, *names: str) -> Path:
    """Joins file names from a manifest onto `root`, escaping names that this system does not allow."""
    return root.joinpath(*map(system.to_disk, names))


def manifest_names(parts: Iterable[str]) -> tuple[str, ...]:
    """Converts file names on disk to the names used in a manifest, by undoing the escaping."""
    return tuple(map(system.from_disk, parts))


def walk(disk: Disk, root: Path, skip: str | None = None) -> Iterator[tuple[tuple[str, ...], Stat]]:
    """Yields the root and every entry below it, each folder before its contents."""
    waiting: list[tuple[tuple[str, ...], Path]] = [((), root)]
    while waiting:
        parts, path = waiting.pop()
        if entry := disk.stat(path):
            yield parts, entry
            if entry.kind is EntryKind.FOLDER:
                waiting += [((*parts, n), path / n) for n in reversed(disk.names(path)) if n != skip]


class LocalDisk:
    """Implements `Disk` on the operating system's real file system."""

    def resolve(self, path: Path) -> Path:
        return Path(os.path.realpath(path))

    def stat(self, path: Path) -> Stat | None:
        try:
            found = os.lstat(system.native(path))
        except (FileNotFoundError, NotADirectoryError):
            return None
        mode = found.st_mode
        kind = (
            EntryKind.FILE
            if stat.S_ISREG(mode)
            else EntryKind.FOLDER
            if stat.S_ISDIR(mode)
            else EntryKind.OTHER
        )
        return Stat(
            EntryKind.OTHER if system.is_link(path, found) else kind, found.st_size, found.st_mtime_ns
        )

    def identity(self, path: Path) -> tuple[int, int]:
        found = os.lstat(system.native(path))
        # Inode numbers on Windows ReFS can exceed the 64 bits that the hash cache stores.
        return found.st_ino % (1 << 64), found.st_ctime_ns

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
        # These settings cost one sync per commit. With exclusive locking, SQLite's write-ahead log needs no
        # shared memory, which NFS lacks.
        try:
            for setting in "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL":
                database.execute(f"PRAGMA {setting}")
        except BaseException:
            database.close()  # An open connection would keep its lock on the database file.
            raise
        return database

    def peek(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(f"{system.database_uri(path)}&mode=ro&immutable=1", uri=True)


LOCAL = LocalDisk()
