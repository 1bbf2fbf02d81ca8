"""The file-system operations that the store needs, and their implementation on a real disk."""

import contextlib
import itertools
import os
import sqlite3
import stat
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple, Protocol

from lanternfish import system
from lanternfish.abandonment import stop_if_abandoned
from lanternfish.manifest import Manifest


class EntryKind(Enum):
    """The type of a directory entry."""

    FILE = auto()
    FOLDER = auto()
    OTHER = auto()  # A symbolic link, device or pipe.


_KINDS = {stat.S_IFREG: EntryKind.FILE, stat.S_IFDIR: EntryKind.FOLDER}
_DATE_LIMIT_NS = 1 << 63
# Each sync waits for the disk to empty its cache, and the system does that once for all that wait together.
# More threads only queue for the interpreter's lock (journal/large-holdings.md).
MAX_SYNCING_THREADS = 4
MIN_PATHS_PER_SYNCING_THREAD = 32


class FileStat(NamedTuple):
    """A directory entry's type, its size in bytes and its modification time in nanoseconds."""

    kind: EntryKind
    size: int
    modified: int  # Always within a signed 64-bit integer, which spans the years 1677 to 2262.
    is_hidden: bool = False  # Whether it has the flag with which Windows and macOS hide a file.


Examined = tuple[FileStat, tuple[int, int]]  # An entry's `stat` and `inode_and_ctime`.


class Disk(Protocol):
    """The file-system interface of the store, which tests replace to simulate faults.

    A power cut may undo or partly apply any write that was not synced. A new file's name becomes durable only
    when its parent folder is synced.
    """

    def resolve(self, path: Path) -> Path:
        """Returns the absolute path with symbolic links resolved.

        No other method follows a symbolic link in the last component of a path.
        """

    def stat(self, path: Path) -> FileStat | None: ...

    def inode_and_ctime(self, path: Path) -> tuple[int, int]:
        """Returns a file's inode number and inode change time.

        Unlike the mtime, programs cannot set these.
        """

    def inode_generation(self, path: Path) -> int:
        """Returns 32 bits that tell apart the files which have had one inode number in turn, or else 0."""

    def list_folder(self, folder: Path) -> list[str]:
        """Returns the names of a folder's entries, sorted."""

    def examine(self, folder: Path, names: Iterable[str]) -> Iterator[tuple[str, FileStat, tuple[int, int]]]:
        """Yields the `stat` and `inode_and_ctime` of each of these entries of a folder that still exists."""

    def read(self, path: Path, offset: int, size: int) -> bytes:
        """Reads `size` bytes at `offset`. Returns fewer bytes only at the end of the file."""

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        """Writes at `offset`, creating the file if necessary.

        `length` is the file's final size. A write that ends at `length` truncates the file there.
        """

    def sync(self, path: Path) -> None: ...

    def sync_all(self, paths: Sequence[Path]) -> None:
        """Syncs these files and folders in any order. It waits for no other program's writes."""

    def copy_permissions(self, original: Path, copy: Path, *, writable: bool = True) -> None:
        """Copies all that governs who may use a file or folder. With `writable`, its owner always may."""

    def inherit_permissions(self, path: Path) -> None:
        """Gives a file or folder that was made elsewhere what its folder passes on to new entries."""

    def permits(self, folder: Path, *, writing: bool) -> bool:
        """Whether this process may list and enter a folder, and with `writing` also change or move it."""

    def make_folder(self, path: Path) -> None:
        """Creates a folder if it does not exist. Its parent folder must exist."""

    def rename(self, old: Path, new: Path) -> None:
        """Renames atomically, and raises FileExistsError rather than replace anything."""

    def exchange(self, one: Path, other: Path) -> bool:
        """Exchanges two names atomically. Returns False, and changes nothing, if the disk cannot."""

    def link(self, original: Path, new: Path) -> None:
        """Gives a file a second name, which must be unused, and makes the file read-only."""

    def replace_with_hard_link(self, original: Path, copy: Path, scratch: Path) -> None:
        """Atomically replaces `copy` with a hard link to `original`, and makes the file read-only."""

    def is_same_file(self, one: Path, other: Path) -> bool: ...

    def close_to_others(self, folder: Path) -> None:
        """Keeps other accounts out of a folder, if the disk has permissions."""

    def has_other_hard_links(self, path: Path) -> bool:
        """Whether the file has more than one hard link."""

    def remove(self, path: Path) -> None:
        """Removes a file or an empty folder."""

    def lock(self, path: Path) -> Callable[[], None]:
        """Takes an exclusive file lock, and returns a function that releases it.

        The lock is also released when the process ends. Raises BlockingIOError if the lock is already held.
        """

    def open_database(self, path: Path) -> sqlite3.Connection:
        """Opens a database whose commits are durable."""

    def open_database_read_only(self, path: Path) -> sqlite3.Connection:
        """Opens a database read-only and without locking, seeing its contents as of its last clean close."""


def store_record(disk: Disk, path: Path, content: bytes, found: bytes | None = None) -> None:
    """Makes a small file durable. It is not written if the caller has `found` the same content in it.

    After a failed sync, Linux keeps the bytes in its cache as if they were on the disk, where any later
    attempt would find them. So they are written again at once, which leaves the next sync something to do.
    """
    if found != content:
        disk.write(path, 0, content, len(content))
    try:
        disk.sync(path)
    except OSError:
        with contextlib.suppress(OSError):
            disk.write(path, 0, content, len(content))
        raise


def join_manifest_path(root: Path, *names: str) -> Path:
    """Joins file names from a manifest onto `root`, escaping names that this system does not allow."""
    return root.joinpath(*map(system.to_disk_file_name, names))


def path_of_file(root: Path, manifest: Manifest, file: int) -> Path:
    """Returns where a file is in the collection at `root`. A lone file is `root` itself."""
    return join_manifest_path(root, *manifest.files[file].path) if manifest.is_folder else root


def examine_files(
    disk: Disk, root: Path, files: Iterable[tuple[str, ...]], *tolerated: type[OSError]
) -> Iterator[Examined | None]:
    """Yields what `Disk.examine` finds for each of these paths in a collection, or None if it is absent.

    That costs a third of a `stat` and an `inode_and_ctime`. A lone file's path is empty. After a
    `tolerated` error, the files of that folder count as absent.
    """
    for inside, paths in itertools.groupby(files, lambda parts: parts[:-1] if parts else None):
        folder = root.parent if inside is None else join_manifest_path(root, *inside)
        names, found = [system.to_disk_file_name(one[-1]) if one else root.name for one in paths], {}
        with contextlib.suppress(*tolerated):
            found = {name: (entry, identity) for name, entry, identity in disk.examine(folder, names)}
        yield from map(found.get, names)


def to_manifest_names(parts: Iterable[str]) -> tuple[str, ...]:
    """Converts file names on disk to the names used in a manifest, by undoing the escaping."""
    return tuple(map(system.from_disk_file_name, parts))


def walk_folder_tree(
    disk: Disk, root: Path, skip: str | None = None, enters: Callable[[Path], bool] = lambda folder: True
) -> Iterator[tuple[tuple[str, ...], FileStat]]:
    """Yields the root and every entry below it, each folder before its contents."""

    def enter(parts: tuple[str, ...], folder: Path) -> None:
        if enters(folder):
            names = [name for name in disk.list_folder(folder) if name != skip]
            entered.append((parts, folder, disk.examine(folder, names)))

    entered: list[tuple[tuple[str, ...], Path, Iterator[tuple[str, FileStat, object]]]] = []
    if top := disk.stat(root):
        yield (), top
        if top.kind is EntryKind.FOLDER:
            enter((), root)
    while entered:
        parts, folder, entries = entered[-1]
        for name, entry, _ in entries:
            yield (*parts, name), entry
            if entry.kind is EntryKind.FOLDER:
                enter((*parts, name), folder / name)
                break
        else:
            entered.pop()


class LocalDisk:
    """Implements `Disk` on the operating system's real file system."""

    def resolve(self, path: Path) -> Path:
        return Path(os.path.realpath(path))

    def stat(self, path: Path) -> FileStat | None:
        try:
            found = os.lstat(system.to_long_path_form(path))
        except (FileNotFoundError, NotADirectoryError):
            return None
        return _file_stat(path, found)

    def inode_and_ctime(self, path: Path) -> tuple[int, int]:
        return _identity(path, os.lstat(system.to_long_path_form(path)))

    def inode_generation(self, path: Path) -> int:
        return system.inode_generation(path)

    def list_folder(self, folder: Path) -> list[str]:
        stop_if_abandoned()
        return sorted(os.listdir(system.to_long_path_form(folder)))

    def examine(self, folder: Path, names: Iterable[str]) -> Iterator[tuple[str, FileStat, tuple[int, int]]]:
        # Making a `Path` for each entry would take longer than the system call.
        prefix = os.path.join(system.to_long_path_form(folder), "")
        for name in names:
            try:
                found = os.lstat(path := prefix + name)
            except (FileNotFoundError, NotADirectoryError):
                continue
            yield name, _file_stat(path, found), _identity(path, found)

    def read(self, path: Path, offset: int, size: int) -> bytes:
        return system.read_file_at_offset(path, offset, size)

    def write(self, path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
        system.write_file_at_offset(path, offset, content, length)

    def sync(self, path: Path) -> None:
        system.fsync_path(path)

    def sync_all(self, paths: Sequence[Path]) -> None:
        waiting, errors = iter(paths), list[Exception]()

        def sync_the_rest() -> None:
            # A file reports a failed write only at its next sync, so one that was skipped would fail the next
            # batch, however well the disk works by then.
            for path in waiting:
                try:
                    self.sync(path)
                except Exception as error:
                    errors.append(error)

        helpers = []
        with contextlib.suppress(RuntimeError):  # The system has no more threads.
            for _ in range(1, min(MAX_SYNCING_THREADS, len(paths) // MIN_PATHS_PER_SYNCING_THREAD)):
                (helper := threading.Thread(target=sync_the_rest, daemon=True)).start()
                helpers.append(helper)
        sync_the_rest()
        for helper in helpers:
            helper.join()
        if errors:
            raise errors[0]

    def copy_permissions(self, original: Path, copy: Path, *, writable: bool = True) -> None:
        system.copy_permissions(original, copy, writable=writable)

    def inherit_permissions(self, path: Path) -> None:
        system.inherit_permissions(path)

    def permits(self, folder: Path, *, writing: bool) -> bool:
        return os.access(system.to_long_path_form(folder), os.R_OK | os.X_OK | os.W_OK * writing)

    def make_folder(self, path: Path) -> None:
        system.to_long_path_form(path).mkdir(exist_ok=True)
        system.give_to_owner_of(path.parent, path)

    def rename(self, old: Path, new: Path) -> None:
        system.rename_without_replacing(old, new)

    def exchange(self, one: Path, other: Path) -> bool:
        return system.exchange_paths(one, other)

    def link(self, original: Path, new: Path) -> None:
        os.link(system.to_long_path_form(original), path := system.to_long_path_form(new))
        os.chmod(path, os.lstat(path).st_mode & 0o555)

    def replace_with_hard_link(self, original: Path, copy: Path, scratch: Path) -> None:
        if self.stat(scratch):
            system.remove_file_or_empty_folder(scratch)
        self.link(original, scratch)
        system.fsync_path(scratch.parent)
        system.rename_replacing(scratch, copy)

    def is_same_file(self, one: Path, other: Path) -> bool:
        there = self.stat(one) and self.stat(other)
        return bool(
            there
            and os.path.samestat(
                os.lstat(system.to_long_path_form(one)), os.lstat(system.to_long_path_form(other))
            )
        )

    def close_to_others(self, folder: Path) -> None:
        with contextlib.suppress(OSError):
            os.chmod(system.to_long_path_form(folder), 0o700)

    def has_other_hard_links(self, path: Path) -> bool:
        return os.lstat(system.to_long_path_form(path)).st_nlink > 1

    def remove(self, path: Path) -> None:
        system.remove_file_or_empty_folder(path)

    def lock(self, path: Path) -> Callable[[], None]:
        return system.lock_file(path)

    def open_database(self, path: Path) -> sqlite3.Connection:
        database = system.open_sqlite_database(path, check_same_thread=False)
        system.give_to_owner_of(path.parent, path)
        # These settings cost one sync per commit. With exclusive locking, SQLite's write-ahead log needs no
        # shared memory, which NFS lacks.
        try:
            for setting in "locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL":
                database.execute(f"PRAGMA {setting}")
        except BaseException:
            database.close()  # An open connection would keep its lock on the database file.
            raise
        return database

    def open_database_read_only(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(f"{system.sqlite_uri(path)}&mode=ro&immutable=1", uri=True)


def _file_stat(path: Path | str, found: os.stat_result) -> FileStat:
    kind = _KINDS.get(stat.S_IFMT(found.st_mode))
    if not -_DATE_LIMIT_NS <= (modified := found.st_mtime_ns) < _DATE_LIMIT_NS:
        modified = max(-_DATE_LIMIT_NS, min(modified, _DATE_LIMIT_NS - 1))
    if kind is None or system.is_symlink(path, found):
        kind = EntryKind.OTHER
    return FileStat(kind, found.st_size, modified, system.has_hidden_flag(found))


def _identity(path: Path | str, found: os.stat_result) -> tuple[int, int]:
    # Inode numbers on Windows ReFS can exceed the 64 bits that the hash cache stores.
    return found.st_ino % (1 << 64), system.change_stamp(path, found)


LOCAL_DISK = LocalDisk()
