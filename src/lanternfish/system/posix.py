"""File and process operations on Linux and macOS."""

import contextlib
import ctypes
import errno
import fcntl
import hashlib
import os
import pwd
import resource
import shlex
import signal
import stat
import struct
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from lanternfish.system.forks import keep_from_children
from lanternfish.system.lone_lock import hold_apart

assert sys.platform != "win32"

# The C library provides a few system calls that Python lacks. Each use has a fallback in case the call is
# missing.
_LIBC = ctypes.CDLL(None, use_errno=True)
_AT_FDCWD = -100
_AT_EMPTY_PATH = 0x1000
_STATX_BTIME = 0x800
_STATX_BIRTH = struct.Struct("=I76xqI164x")  # `stx_mask` and `stx_btime` in `struct statx`.
_RENAME_NOREPLACE = 1  # The flag that stops a rename from overwriting its target, on Linux.
_RENAME_EXCL = 4  # The flag that stops a rename from overwriting its target, on macOS.
_RENAME_EXCHANGE = 2  # The flag that makes a rename exchange two names, on Linux and on macOS.
_SYNC_FILE_RANGE_WRITE = 2
_OPEN_FLAGS = os.O_NOFOLLOW | os.O_NONBLOCK  # A named pipe in a file's place must not hang the thread.
_COPYFILE_ACL, _COPYFILE_XATTR = 1, 4
_ACCESS_LIST, _DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"
_ATTRIBUTES_OF_CONTENT = {"security.capability", "security.ima", "security.evm"}
# The errors with which a file system says that it has no such operation.
_UNSUPPORTED = errno.EINVAL, errno.ENOSYS, errno.ENOTSUP, errno.EOPNOTSUPP, errno.ENOTTY
_FS_IOC_GETVERSION = 0x80007601 | ctypes.sizeof(ctypes.c_long) << 16
# These locks belong to an open file. An ordinary one ends when the process closes any copy of the file.
_F_OFD_SETLK, _F_OFD_GETLK = (37, 36) if sys.platform == "linux" else (90, 92)
_LIST_OF_LOCKS = Path("/proc/locks")
_READINGS_OF_LOCKS = 8
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_RUSAGE_INFO_V0 = 0
_RUSAGE_INFO_V0_FOOTPRINT = struct.Struct("=72xQ16x")  # `ri_phys_footprint` in `struct rusage_info_v0`.
# The format and the fields of `struct flock`.
_FLOCK_LAYOUT = (
    ("hhqqi0q", ("type", "whence", "start", "length", "pid"))
    if sys.platform == "linux"
    else ("qqihh", ("start", "length", "pid", "type", "whence"))
)

LARGE_BUFFER_BYTES = 4 << 20  # Pieces are smaller than this, so their buffers are still reused.

# The limit on open files is raised to this, which is Linux's default. The default on macOS is only 256.
MIN_OPEN_FILE_LIMIT = 1024

STOP_SIGNALS = signal.SIGINT, signal.SIGTERM
SUSPEND_SIGNALS: tuple[int, ...] = (signal.SIGTSTP,)
# The arguments to `subprocess.Popen` for a child process that must outlive its terminal.
DETACHED_PROCESS_OPTIONS: dict[str, Any] = {"start_new_session": True}


def to_disk_file_name(name: str) -> str:
    """Returns the name under which a collection's file or folder is stored on this operating system."""
    return name


def from_disk_file_name(name: str) -> str:
    """Returns the collection's own name for a stored file or folder. This undoes `to_disk_file_name`."""
    return name


def to_long_path_form(path: Path) -> Path:
    """Returns a path in the form that Python's file functions need if the path may be very long."""
    return path


def is_symlink(path: Path | str, found: os.stat_result) -> bool:
    return stat.S_ISLNK(found.st_mode)


def change_stamp(path: Path | str, found: os.stat_result) -> int:
    """Returns a number that every write to a file alters, even if the file's date is then put back."""
    return found.st_ctime_ns


def creation_mark(path: Path) -> int:
    """Returns a number from a file's change time, where Linux shows no other sign of a reused inode."""
    return path.lstat().st_ctime_ns if sys.platform == "linux" and not inode_generation(path) else 0


def _birth_time_ns(file: int) -> int:
    status = ctypes.create_string_buffer(_STATX_BIRTH.size)
    if not hasattr(_LIBC, "statx") or _LIBC.statx(file, b"", _AT_EMPTY_PATH, _STATX_BTIME, status):
        return 0
    known, seconds, nanoseconds = _STATX_BIRTH.unpack(status.raw)
    return int(seconds * 10**9 + nanoseconds) if known & _STATX_BTIME else 0


def inode_generation(path: Path) -> int:
    """Returns a number that tells apart the files which have had one inode number in turn, or else 0."""
    if sys.platform != "linux":
        return 0
    try:
        file = os.open(path, os.O_RDONLY | _OPEN_FLAGS)
    except OSError:
        return 0
    try:
        return int.from_bytes(fcntl.ioctl(file, _FS_IOC_GETVERSION, bytes(8))[:4], sys.byteorder)
    except OSError:
        return _birth_time_ns(file) % (1 << 32)  # overlayfs shows only this.
    finally:
        os.close(file)


def copy_ownership(original: Path, new: Path) -> None:
    """Gives a file or folder that this process has made another's owner and group, as far as it may."""
    with contextlib.suppress(OSError), _opened_unless_linked(new) as file:
        _give_away(file, os.lstat(original))


def copy_permissions(original: Path, new: Path, *, writable: bool) -> None:
    """Lets the same accounts use `new`, which this process has made, as may use the one that it replaces.

    That takes the owner, the group, the mode, the access lists and the other extended attributes. If the
    group or a list cannot be copied, fewer accounts get in, and never more. A file does not take the
    privileges of a program, since its content is new. With `writable`, the owner keeps full access.
    """
    with contextlib.suppress(OSError), _opened_unless_linked(new) as file:  # FAT has no permissions to set.
        old = os.lstat(original)
        is_folder = stat.S_ISDIR(old.st_mode)
        mode = old.st_mode & (0o3777 if is_folder else 0o777)
        _give_away(file, old)
        if not _copy_attributes(original, file):
            mode &= ~0o077
        elif os.fstat(file).st_gid != old.st_gid:
            mode = mode & ~0o077 | (mode >> 3 & mode & 0o7) * 0o11  # What the group and others both may do.
        if writable:
            mode |= 0o700 if is_folder else 0o600
        if mode != stat.S_IMODE(os.fstat(file).st_mode):
            try:
                os.fchmod(file, mode)
            except PermissionError:  # A service may be forbidden to set the group's bit.
                os.fchmod(file, mode & ~stat.S_ISGID)


def inherit_permissions(new: Path) -> None:
    """Gives a file or folder that was made elsewhere the group and the list that its folder passes on."""
    with contextlib.suppress(OSError), _opened_unless_linked(new) as file:
        folder, made = os.lstat(new.parent), os.fstat(file)
        if folder.st_mode & stat.S_ISGID:
            with contextlib.suppress(OSError):
                os.fchown(file, -1, folder.st_gid)
                if stat.S_ISDIR(made.st_mode):
                    os.fchmod(file, stat.S_IMODE(made.st_mode) | stat.S_ISGID)
        if sys.platform == "linux":
            os.setxattr(file, _ACCESS_LIST, passed_on := os.getxattr(new.parent, _DEFAULT_LIST))
            if stat.S_ISDIR(made.st_mode):
                os.setxattr(file, _DEFAULT_LIST, passed_on)
            else:
                os.fchmod(file, os.fstat(file).st_mode & 0o666)


def _give_away(file: int, like: os.stat_result) -> None:
    for user, group in (-1, like.st_gid), (like.st_uid, -1):
        with contextlib.suppress(OSError):
            os.fchown(file, user, group)


def _copy_attributes(original: Path, file: int) -> bool:
    """Copies the extended attributes. Returns False if the two may now differ in their access lists."""
    try:
        if sys.platform == "linux":
            names = {*os.listxattr(original, follow_symlinks=False)} - _ATTRIBUTES_OF_CONTENT
            lists = {name for name in names if name.startswith("system.")}
            for name in names - lists:
                with contextlib.suppress(OSError):
                    os.setxattr(file, name, os.getxattr(original, name, follow_symlinks=False))
            for name in {_ACCESS_LIST, _DEFAULT_LIST}.intersection(os.listxattr(file)) - lists:
                os.removexattr(file, name)
            for name in lists:
                os.setxattr(file, name, os.getxattr(original, name, follow_symlinks=False))
        elif hasattr(_LIBC, "fcopyfile"):
            with _opened(original, os.O_RDONLY) as old:
                if _LIBC.fcopyfile(old, file, None, _COPYFILE_ACL | _COPYFILE_XATTR):
                    return ctypes.get_errno() in _UNSUPPORTED
    except OSError as error:
        return error.errno in (errno.ENOTSUP, errno.ENOSYS)
    return True


def read_file_at_offset(path: Path, offset: int, size: int) -> bytes:
    file = os.open(path, os.O_RDONLY | _OPEN_FLAGS)  # `_opened` would add half to a small file's cost.
    try:
        return os.pread(file, size, offset)
    finally:
        os.close(file)


def write_file_at_offset(path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
    """Writes to a file, creating it if necessary.

    A write that ends at `length` also truncates the file there.
    """
    with _opened(path, os.O_WRONLY | os.O_CREAT) as file:
        give_to_owner_of(path.parent, path)
        written = 0
        while written < len(content):
            written += os.pwrite(file, content[written:], offset + written)
        if offset + written == length and not (written and os.lseek(file, 0, os.SEEK_END) == length):
            os.ftruncate(file, length)
        if hasattr(_LIBC, "sync_file_range"):
            # Writeback starts now, so that the syncs of a whole batch of files overlap instead of each
            # waiting in turn.
            start, size = ctypes.c_int64(offset), ctypes.c_int64(written)
            _LIBC.sync_file_range(file, start, size, _SYNC_FILE_RANGE_WRITE)


def fsync_path(path: Path) -> None:
    """Blocks until a file's contents, or a folder's entries, would survive a power cut.

    Some network drives cannot sync a folder, and keep their folders durable by themselves.
    """
    with _opened(path, os.O_RDONLY) as file:
        # On macOS, `fsync` does not flush the drive's own cache, so F_FULLFSYNC is tried first. Some network
        # disks support only `fsync`.
        if hasattr(fcntl, "F_FULLFSYNC"):
            try:
                fcntl.fcntl(file, fcntl.F_FULLFSYNC)
                return
            except OSError as error:
                if error.errno not in _UNSUPPORTED:
                    raise
        try:
            os.fsync(file)
        except OSError as error:
            if error.errno not in _UNSUPPORTED:
                raise
            if not stat.S_ISDIR(os.fstat(file).st_mode):
                raise OSError(errno.ENOTSUP, "its disk cannot sync files", str(path)) from error


def rename_without_replacing(old: Path, new: Path) -> None:
    """Renames a file atomically. Raises FileExistsError instead of replacing an existing file."""
    if hasattr(_LIBC, "renameat2"):
        if not _LIBC.renameat2(_AT_FDCWD, bytes(old), _AT_FDCWD, bytes(new), _RENAME_NOREPLACE):
            return
    elif hasattr(_LIBC, "renamex_np") and not _LIBC.renamex_np(bytes(old), bytes(new), _RENAME_EXCL):
        return
    # The non-replacing rename failed or is unsupported. An ordinary rename would overwrite, so the
    # destination is checked first.
    if os.path.lexists(new):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(new))
    os.rename(old, new)


def exchange_paths(one: Path, other: Path) -> bool:
    """Exchanges two names atomically. Returns False, and changes nothing, if the file system cannot."""
    if hasattr(_LIBC, "renameat2"):
        failed = _LIBC.renameat2(_AT_FDCWD, bytes(one), _AT_FDCWD, bytes(other), _RENAME_EXCHANGE)
    elif hasattr(_LIBC, "renamex_np"):
        failed = _LIBC.renamex_np(bytes(one), bytes(other), _RENAME_EXCHANGE)
    else:
        return False
    code = ctypes.get_errno()
    if failed and code not in (*_UNSUPPORTED, errno.EPERM):
        raise OSError(code, os.strerror(code), str(one))
    return not failed


def rename_replacing(old: Path, new: Path) -> None:
    """Renames atomically, replacing any file of that name."""
    os.replace(old, new)


def rename_exclusively(draft: Path, path: Path) -> None:
    """Like `rename_without_replacing`, but on any file system only one of several racing processes succeeds.

    The file `draft` may continue to exist too.
    """
    try:
        os.link(draft, path)
    except OSError as error:
        if error.errno not in (*_UNSUPPORTED, errno.EPERM):
            raise
        # The file system has no hard links, so the racing processes take turns.
        with _opened(path.parent.resolve(), os.O_RDONLY) as folder:
            fcntl.flock(folder, fcntl.LOCK_EX)
            rename_without_replacing(draft, path)


def remove_file_or_empty_folder(path: Path) -> None:
    """Removes a file or an empty folder."""
    (os.rmdir if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)


def lock_file(path: Path) -> Callable[[], None]:
    """Locks a file until the returned function is called or the process ends.

    Raises BlockingIOError if another process holds the lock.
    """
    with contextlib.ExitStack() as held:
        file = held.enter_context(open(path, "ab"))
        give_to_owner_of(path.parent, path)
        held.callback(keep_from_children(file.fileno()))
        _lock_exclusively(file.fileno(), path)
        return held.pop_all().close


def probe_file_lock(path: Path) -> None:
    """Raises BlockingIOError if somebody is in `lock_file`. Two probes at once do not see each other."""
    with _opened(path, os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)


def lock_folder(path: Path) -> Callable[[], None]:
    """Like `lock_file`, but needs no room, and outlasts the replacement of every file in the folder."""
    with contextlib.ExitStack() as held:
        _lock_exclusively(descriptor := held.enter_context(_opened(path.resolve(), os.O_RDONLY)), path)
        held.callback(keep_from_children(descriptor))
        return hold_apart(descriptor) or held.pop_all().close


def _lock_exclusively(descriptor: int, path: Path) -> None:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        if error.errno not in {*_UNSUPPORTED, errno.ENOLCK}:
            raise
        raise OSError(errno.ENOTSUP, "its disk cannot lock files", str(path)) from error
    if not os.fstat(descriptor).st_nlink:
        raise BlockingIOError(errno.EAGAIN, "the lock file has just been removed by its last owner")


def hold_file(path: Path) -> Callable[[], None]:
    """Shows that a file's maker lives, until the returned function is called or the process ends."""
    with contextlib.suppress(OSError):
        return lock_file(path)
    return lambda: None


def may_be_held(path: Path) -> bool:
    """Returns False if no process is in `hold_file` for a file. It needs only the permission to read."""
    with contextlib.suppress(OSError):
        probe_file_lock(path)
        return False
    return True


@contextlib.contextmanager
def watch_for_deletion(folder: Path) -> Iterator[Callable[[], bool]]:
    """Yields a function that says whether this very folder has been deleted, and not merely moved."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        yield lambda: os.fstat(descriptor).st_nlink == 0
    finally:
        os.close(descriptor)


def mark_path(path: Path, name: bytes) -> Callable[[], None]:
    """Marks a file or folder for `is_path_marked`, until the returned function is called or the process ends.

    Nothing is written. A path that cannot be opened or locked stays unmarked.
    """
    with contextlib.suppress(OSError), contextlib.ExitStack() as held:
        descriptor = held.enter_context(_opened(path, os.O_RDONLY | os.O_NONBLOCK))
        held.callback(keep_from_children(descriptor))
        _lock_byte(descriptor, _F_OFD_SETLK, fcntl.F_RDLCK, _offset_for(name))
        return held.pop_all().close
    return lambda: None


def is_path_marked(path: Path, name: bytes) -> bool:
    """Whether any account on this computer is in `mark_path`. It needs only the permission to read."""
    with contextlib.suppress(OSError), _opened(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
        return _lock_byte(descriptor, _F_OFD_GETLK, fcntl.F_WRLCK, _offset_for(name))["type"] != fcntl.F_UNLCK
    return False


def _lock_byte(descriptor: int, command: int, kind: int, offset: int) -> dict[str, int]:
    """Sets or tests a lock on one byte, and returns the fields of the kernel's answer."""
    layout, fields = _FLOCK_LAYOUT
    asked = {"type": kind, "whence": os.SEEK_SET, "start": offset, "length": 1, "pid": 0}
    answer = fcntl.fcntl(descriptor, command, struct.pack(layout, *(asked[one] for one in fields)))
    return dict(zip(fields, struct.unpack(layout, answer), strict=True))


def name_this_process(name: bytes) -> Callable[[], None]:
    """Lets `find_named_process` find this process, until the returned function is called or the process ends.

    This needs no room on any disk. It is a shared lock on one byte of the root folder, so the kernel says
    who holds it, and nobody can pass off another's process. Closing any descriptor of that folder drops it.
    The same byte of the user's private folder is locked too, if there is one.
    """

    def lock(folder: Path) -> None:
        held.callback(os.close, descriptor := os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
        fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, _offset_for(name))

    with contextlib.ExitStack() as held:
        lock(Path("/"))
        for folder in _private_folders_of([os.getuid()]):
            with contextlib.suppress(OSError):
                lock(folder)
        return held.pop_all().close


def _private_folders_of(users: Iterable[int]) -> Iterator[Path]:
    """Yields each user's `Library` on a system that cannot list its locks, which is to say on macOS.

    Another account's lock on the root folder can hide ours there, but no other account can open `Library`.
    """
    for user in () if _LIST_OF_LOCKS.exists() else users:
        with contextlib.suppress(KeyError):
            yield Path(pwd.getpwuid(user).pw_dir, "Library")


def find_named_process(name: bytes, folder: Path | None = None) -> int | None:
    """Returns the id of another process that has taken this name, and that this user may signal.

    Any account can take any name, so a process counts only if it belongs to this user or to the owner of
    `folder`. A folder that has yet to be made has the owner of the nearest one above it.
    """
    users = {os.getuid()}
    for path in (folder, *folder.parents) if folder else ():
        with contextlib.suppress(OSError):
            users.add(path.stat().st_uid)
            break
    folders = Path("/"), *_private_folders_of(sorted(users))
    for pid in (pid for one in folders for pid in _holders_of_byte(one, _offset_for(name))):
        with contextlib.suppress(OSError, ValueError):
            if pid > 0 and _real_user_of(pid) in users:
                os.kill(pid, 0)
                return pid
    return None


def _holders_of_byte(folder: Path, offset: int) -> Iterator[int]:
    """Yields the processes that lock just this byte. A lock on a wider range is some other program's."""
    with contextlib.suppress(OSError):
        opened = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            lock = _lock_byte(opened, fcntl.F_GETLK, fcntl.F_WRLCK, offset)
        finally:
            os.close(opened)
        if lock["type"] == fcntl.F_UNLCK:
            return
        if (lock["start"], lock["length"]) == (offset, 1):
            yield lock["pid"]
        # That call reports only one lock, which may hide others. Linux lists them all, but skips some
        # whenever any lock on the machine is released during the reading.
        for _ in range(_READINGS_OF_LOCKS):
            for line in _LIST_OF_LOCKS.read_text().splitlines():
                *_others, pid, _file, first, last = line.split()
                if first == last == str(offset):
                    yield int(pid)


def _real_user_of(pid: int) -> int:
    if sys.platform == "linux":
        # The owner of the folder in /proc would not do, since a process can make that root.
        return int(Path(f"/proc/{pid}/status").read_bytes().partition(b"\nUid:\t")[2].partition(b"\t")[0])
    return int(
        subprocess.run(["/bin/ps", "-o", "ruid=", "-p", str(pid)], capture_output=True, check=False).stdout
    )


def _offset_for(name: bytes) -> int:
    return int.from_bytes(hashlib.sha256(name).digest()[:7])


def list_drive_roots() -> list[str]:
    """Returns the root folder of each drive on Windows. Other systems have one root, and return no drives."""
    return []


def sqlite_uri(path: Path) -> str:
    """Returns the SQLite URI for a database file. The caller may append more parameters after an `&`."""
    return f"{path.absolute().as_uri()}?vfs=unix"


def create_owner_only_file(path: Path) -> None:
    """Creates an empty file that only its owner can open. Raises FileExistsError if the file exists."""
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))


def give_to_owner_of(folder: Path, path: Path) -> None:
    """If this process is root's, gives a new and empty file or folder to the account that owns a folder.

    So a command that is run with `sudo` leaves nothing that a service could not use.
    """
    if os.geteuid() == 0 and (owner := folder.stat()).st_uid:
        # Some disks have no owners. And that account may have put something else there meanwhile.
        with contextlib.suppress(OSError), _opened(path, os.O_RDONLY) as file:
            found = os.fstat(file)
            is_new_file = stat.S_ISREG(found.st_mode) and found.st_nlink == 1 and not found.st_size
            if not found.st_uid and (is_new_file or (stat.S_ISDIR(found.st_mode) and not os.listdir(file))):
                os.fchown(file, owner.st_uid, owner.st_gid)


def make_owner_only_folder(path: Path) -> None:
    """Creates a folder that only its owner can access. An existing folder is left unchanged."""
    path.mkdir(0o700, parents=True, exist_ok=True)


def restrict_to_owner(path: Path) -> None:
    path.chmod(0o700 if path.is_dir() else 0o600)


def is_owner_only(path: Path) -> bool:
    return not path.stat().st_mode & 0o077


def command_to_restrict_to_owner(folder: Path) -> str:
    return f"chmod 700 {quote_for_shell(str(folder))}"


def quote_for_shell(argument: str) -> str:
    """Returns an argument as the user must type it, for a message that advises a command."""
    if argument.isprintable():
        return shlex.quote(argument)
    escaped = (
        one
        if one.isprintable() and one not in "'\\"
        else "".join(f"\\{byte:03o}" for byte in os.fsencode(one))
        for one in argument
    )
    return f"$'{''.join(escaped)}'"


def show_error_dialog(message: str) -> None:
    """Shows an error in a dialog if the process has no standard error. Only Windows needs this."""


def configure_encoding_and_limits() -> None:
    """Makes Python decode file names as UTF-8, and adjusts the system's limits on open files and heaps.

    If the locale gives file names another encoding, this restarts the process with the same arguments and
    does not return. Every command therefore calls it before doing anything else.
    """
    if sys.getfilesystemencoding() != "utf-8":
        # A share link depends on the file names, so the same files would get a different link in a locale
        # that decodes their names differently. The encoding can only be chosen when Python starts.
        os.execv(sys.executable, [sys.executable, "-X", "utf8", *sys.orig_argv[1:]])
    if sys.platform == "darwin":
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(MIN_OPEN_FILE_LIMIT, hard)), hard))
    elif sys.platform == "linux" and hasattr(_LIBC, "mallopt"):
        # Each thread would keep a heap of its own at its highest size, which costs a busy seeder 11 MiB.
        _LIBC.mallopt(_M_ARENA_MAX, 1)


def return_large_buffers_at_once() -> None:
    """Has this process give a large buffer's memory back to the system as soon as the buffer is freed.

    The GNU allocator otherwise keeps freed buffers of up to 32 MiB, separately for each thread.
    """
    if sys.platform == "linux" and hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(_M_MMAP_THRESHOLD, LARGE_BUFFER_BYTES)
        _LIBC.mallopt(_M_TRIM_THRESHOLD, 2 * LARGE_BUFFER_BYTES)


def resident_memory_bytes() -> int:
    """Returns the process's resident memory, or its peak resident memory where only that is available."""
    try:
        return int(Path("/proc/self/statm").read_bytes().split()[1]) * resource.getpagesize()
    except OSError:
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
        return min(_macos_footprint_bytes() or peak, peak)


def _macos_footprint_bytes() -> int:
    """Returns the memory that macOS charges to the process now, or zero if that is unknown."""
    info = ctypes.create_string_buffer(_RUSAGE_INFO_V0_FOOTPRINT.size)
    if not hasattr(_LIBC, "proc_pid_rusage") or _LIBC.proc_pid_rusage(os.getpid(), _RUSAGE_INFO_V0, info):
        return 0
    return int(_RUSAGE_INFO_V0_FOOTPRINT.unpack(info.raw)[0])


def release_free_memory() -> None:
    """Gives the C allocator's free pages back to the system. The GNU C library does not do so by itself."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(ctypes.c_size_t(0))


def major_page_faults() -> int:
    """Returns how often the process has waited for memory to be paged in from disk, where that is known."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_majflt


@contextlib.contextmanager
def _opened_unless_linked(new: Path) -> Iterator[int]:
    """Opens what this process has made. Another account may have put a link to somebody's file there."""
    with _opened(new, os.O_RDONLY) as file:
        if stat.S_ISREG((found := os.fstat(file)).st_mode) and found.st_nlink > 1:
            raise PermissionError(errno.EPERM, "it has another name", str(new))
        yield file


@contextlib.contextmanager
def _opened(path: Path, flags: int) -> Iterator[int]:
    file = os.open(path, flags | _OPEN_FLAGS, 0o666)
    try:
        yield file
    finally:
        os.close(file)
