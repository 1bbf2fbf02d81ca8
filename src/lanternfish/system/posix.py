"""Files and processes on Linux and macOS."""

import contextlib
import ctypes
import errno
import fcntl
import os
import resource
import signal
import stat
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

assert sys.platform != "win32"

# Python does not offer the calls that we take from it. Where one is missing, we do without.
_LIBC = ctypes.CDLL(None, use_errno=True)
_AT_FDCWD = -100
_RENAME_NOREPLACE = 1  # Linux
_RENAME_EXCL = 4  # macOS
_SYNC_FILE_RANGE_WRITE = 2

MIN_DESCRIPTORS = 1024  # as Linux allows a process at first; macOS allows 256

STOP_SIGNALS = signal.SIGINT, signal.SIGTERM
DETACHED: dict[str, Any] = {"start_new_session": True}  # for a child that must outlive its terminal


def to_disk(name: str) -> str:
    """What a file or folder of a collection is called here."""
    return name


def from_disk(name: str) -> str:
    """Undoes `to_disk`."""
    return name


def native(path: Path) -> Path:
    """The form to give to Python's own functions, when a path may be long."""
    return path


def is_link(path: Path, found: os.stat_result) -> bool:
    return stat.S_ISLNK(found.st_mode)


def read(path: Path, offset: int, size: int) -> bytes:
    with _opened(path, os.O_RDONLY) as file:
        return os.pread(file, size, offset)


def write(path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
    """Makes the file if need be. A write that ends at `length` cuts off whatever lies beyond."""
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


def sync(path: Path) -> None:
    """Returns once a file's bytes, or the names in a folder, would survive a power cut."""
    with _opened(path, os.O_RDONLY) as file:
        # The `fsync` of macOS stops at the drive's own cache. Some network disks offer nothing better.
        if hasattr(fcntl, "F_FULLFSYNC"):
            try:
                fcntl.fcntl(file, fcntl.F_FULLFSYNC)
                return
            except OSError as error:
                if error.errno not in (errno.ENOTSUP, errno.ENOTTY, errno.EINVAL):
                    raise
        os.fsync(file)


def rename(old: Path, new: Path) -> None:
    """Renames atomically, and raises FileExistsError rather than replace anything."""
    if hasattr(_LIBC, "renameat2"):
        if not _LIBC.renameat2(_AT_FDCWD, bytes(old), _AT_FDCWD, bytes(new), _RENAME_NOREPLACE):
            return
    elif hasattr(_LIBC, "renamex_np") and not _LIBC.renamex_np(bytes(old), bytes(new), _RENAME_EXCL):
        return
    # Either this file system lacks the call, or the plain way fails too and tells why.
    if os.path.lexists(new):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(new))
    os.rename(old, new)


def replace(old: Path, new: Path) -> None:
    """Renames atomically, replacing any file of that name."""
    os.replace(old, new)


def link(draft: Path, path: Path) -> None:
    """Like `rename`, but of several racers only one wins on any disk. The draft may keep its name too."""
    os.link(draft, path)


def remove(path: Path) -> None:
    """Removes a file or an empty folder."""
    (os.rmdir if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)


def lock(path: Path) -> Callable[[], None]:
    """Takes a lock until the result is called, or the process ends. Raises BlockingIOError if it is held."""
    with contextlib.ExitStack() as held:
        file = held.enter_context(open(path, "ab"))
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not os.fstat(file.fileno()).st_nlink:
            raise BlockingIOError(errno.EAGAIN, "its last owner has just removed the lock")
        return held.pop_all().close


def drives() -> list[str]:
    """The top folder of each drive, on a system where no one folder holds them all."""
    return []


def database_uri(path: Path) -> str:
    """The URI of a database, for SQLite. More parameters may follow an `&`."""
    return f"{path.absolute().as_uri()}?vfs=unix"


def create_private(path: Path) -> None:
    """Creates an empty file that nobody else could ever open. Raises FileExistsError if there is one."""
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))


def make_private_folder(path: Path) -> None:
    """Creates a folder that only we can enter. One that is there already is left as it is."""
    path.mkdir(0o700, parents=True, exist_ok=True)


def make_private(file: Path) -> None:
    file.chmod(0o600)


def is_private(path: Path) -> bool:
    return not path.stat().st_mode & 0o077


def how_to_make_private(folder: Path) -> str:
    return f"chmod 700 {folder}"


def alert(message: str) -> None:
    """Shows an error in a window, if the process was started without any standard error to write to."""


def prepare_process() -> None:
    """Sets up the process. It is called before a command does anything else."""
    if sys.getfilesystemencoding() != "utf-8":
        # Names are UTF-8 everywhere, or the same files would get another link in another locale.
        os.execv(sys.executable, [sys.executable, "-X", "utf8", *sys.orig_argv[1:]])
    if sys.platform == "darwin":
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(MIN_DESCRIPTORS, hard)), hard))


def resident_bytes() -> int:
    """The process's resident size, or its peak where the system tells only that."""
    try:
        return int(Path("/proc/self/statm").read_bytes().split()[1]) * resource.getpagesize()
    except OSError:
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)


def major_page_faults() -> int:
    """How often the process has waited for its memory to be read from the disk, where that is known."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_majflt


@contextlib.contextmanager
def _opened(path: Path, flags: int) -> Iterator[int]:
    # Without O_NONBLOCK, a pipe put in a file's place would hang the thread.
    file = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666)
    try:
        yield file
    finally:
        os.close(file)
