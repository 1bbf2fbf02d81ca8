"""The few things that the store asks of a disk, and how a real one does them."""

import contextlib
import ctypes
import errno
import fcntl
import os
import sqlite3
import stat
from collections.abc import Callable, Iterator
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple, Protocol


class Kind(Enum):
    FILE = auto()
    FOLDER = auto()
    OTHER = auto()  # a symbolic link, device or pipe


class Stat(NamedTuple):
    kind: Kind
    size: int
    modified: int


class Disk(Protocol):
    """A power cut may undo or tear whatever was not synced. A file's name is synced with its folder."""

    def resolve(self, path: Path) -> Path:
        """The absolute path, with symbolic links followed. Nothing else follows a path's last link."""

    def stat(self, path: Path) -> Stat | None: ...

    def identity(self, path: Path) -> tuple[int, int]:
        """A file's inode number, and when that inode last changed. Neither can be set, as a date can."""

    def names(self, folder: Path) -> list[str]:
        """In order."""

    def read(self, path: Path, offset: int, size: int) -> bytes:
        """Short only at the end of the file."""

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        """Makes the file if need be. A write that ends at `length` cuts off whatever lies beyond."""

    def sync(self, path: Path) -> None: ...

    def copy_permissions(self, original: Path, copy: Path) -> None:
        """Except that the copy's owner may always write to it."""

    def make_folder(self, path: Path) -> None:
        """One level only. It may be there already."""

    def rename(self, old: Path, new: Path) -> None:
        """Atomic, and raises FileExistsError rather than replace anything."""

    def remove(self, path: Path) -> None:
        """A file or an empty folder."""

    def lock(self, path: Path) -> Callable[[], None]:
        """Returns what unlocks it, as the end of the process does. Raises BlockingIOError if it is taken."""

    def connect(self, path: Path) -> sqlite3.Connection:
        """To a database whose commits are durable."""

    def peek(self, path: Path) -> sqlite3.Connection:
        """To a database as it was last closed. It takes no lock, and writes nothing."""


def walk(disk: Disk, root: Path, skip: str | None = None) -> Iterator[tuple[tuple[str, ...], Stat]]:
    """The root, if it exists, and all below it. A folder comes before what it holds."""
    waiting: list[tuple[tuple[str, ...], Path]] = [((), root)]
    while waiting:
        parts, path = waiting.pop()
        if entry := disk.stat(path):
            yield parts, entry
            if entry.kind is Kind.FOLDER:
                waiting += [((*parts, n), path / n) for n in reversed(disk.names(path)) if n != skip]


def remove_tree(disk: Disk, root: Path) -> None:
    for parts, _ in reversed(list(walk(disk, root))):
        disk.remove(root.joinpath(*parts))


# Linux has two calls that Python does not offer. Elsewhere we do without them.
_LIBC = ctypes.CDLL(None, use_errno=True)
_AT_FDCWD = -100
_RENAME_NOREPLACE = 1
_SYNC_FILE_RANGE_WRITE = 2


class LocalDisk:
    def resolve(self, path: Path) -> Path:
        return Path(os.path.realpath(path))

    def stat(self, path: Path) -> Stat | None:
        try:
            found = os.lstat(path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        mode = found.st_mode
        kind = Kind.FILE if stat.S_ISREG(mode) else Kind.FOLDER if stat.S_ISDIR(mode) else Kind.OTHER
        return Stat(kind, found.st_size, found.st_mtime_ns)

    def identity(self, path: Path) -> tuple[int, int]:
        found = os.lstat(path)
        return found.st_ino, found.st_ctime_ns

    def names(self, folder: Path) -> list[str]:
        return sorted(os.listdir(folder))

    def read(self, path: Path, offset: int, size: int) -> bytes:
        with _opened(path, os.O_RDONLY) as file:
            return os.pread(file, size, offset)

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        with _opened(path, os.O_WRONLY | os.O_CREAT) as file:
            written = 0
            while written < len(content):
                written += os.pwrite(file, content[written:], offset + written)
            if offset + written == length:
                os.ftruncate(file, length)
            if hasattr(_LIBC, "sync_file_range"):
                # With a whole batch on its way to the disk, the syncs that follow wait once, not each.
                start, size = ctypes.c_int64(offset), ctypes.c_int64(written)
                _LIBC.sync_file_range(file, start, size, _SYNC_FILE_RANGE_WRITE)

    def sync(self, path: Path) -> None:
        with _opened(path, os.O_RDONLY) as file:
            os.fsync(file)

    def copy_permissions(self, original: Path, copy: Path) -> None:
        if (mode := os.lstat(original).st_mode | stat.S_IWUSR) != os.lstat(copy).st_mode:
            os.chmod(copy, mode & 0o777)

    def make_folder(self, path: Path) -> None:
        path.mkdir(exist_ok=True)

    def rename(self, old: Path, new: Path) -> None:
        if hasattr(_LIBC, "renameat2") and not _LIBC.renameat2(
            _AT_FDCWD, bytes(old), _AT_FDCWD, bytes(new), _RENAME_NOREPLACE
        ):
            return
        # Either this file system lacks the call, or the plain way fails too and tells why.
        if os.path.lexists(new):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(new))
        os.rename(old, new)

    def remove(self, path: Path) -> None:
        (os.rmdir if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)

    def lock(self, path: Path) -> Callable[[], None]:
        with contextlib.ExitStack() as held:
            file = held.enter_context(open(path, "ab"))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.fstat(file.fileno()).st_nlink:
                raise BlockingIOError(errno.EAGAIN, "its last owner has just removed the lock")
            return held.pop_all().close

    def connect(self, path: Path) -> sqlite3.Connection:
        database = sqlite3.connect(path, check_same_thread=False)
        # One sync for each commit. With one owner the log needs no shared memory, which NFS lacks.
        try:
            for setting in "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL":
                database.execute(f"PRAGMA {setting}")
        except BaseException:
            database.close()  # or it would keep its lock
            raise
        return database

    def peek(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(f"{path.as_uri()}?mode=ro&immutable=1", uri=True)


@contextlib.contextmanager
def _opened(path: Path, flags: int) -> Iterator[int]:
    # Without O_NONBLOCK, a pipe put in a file's place would hang the thread.
    file = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666)
    try:
        yield file
    finally:
        os.close(file)


LOCAL = LocalDisk()
