"""File and process operations on Windows. posix.py documents each function.

Python's own `open` stops other programs from renaming the file, cannot sync a folder, and raises the same
error for a bad sector, a file in use and a missing permission. This module therefore calls the Windows API
directly.
"""

import contextlib
import ctypes
import errno
import hashlib
import io
import mmap
import os
import re
import signal
import stat
import sys
import time
import urllib.parse
from collections.abc import Callable, Iterator
from ctypes import byref
from ctypes.wintypes import DWORD
from pathlib import Path
from typing import Any, TypeVar

from lanternfish.system import names, win32

assert sys.platform == "win32"

ResultT = TypeVar("ResultT")

# Virus scanners and indexers briefly lock each new file, so an operation is retried after each of these
# delays. A file that is still locked is reported as an error.
FILE_IN_USE_RETRY_DELAYS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.1, 0.2, 0.2, 0.3)

_READ, _WRITE, _APPEND = 0x80000000, 0x40000000, 4
# The sharing mode that lets other programs read, write, rename and delete an open file, as on other systems.
_SHARE_ALL = 7
_CREATE_NEW, _OPEN_EXISTING, _OPEN_ALWAYS = 1, 3, 4
_MAY_BE_A_FOLDER = 0x02000000  # FILE_FLAG_BACKUP_SEMANTICS, which Windows requires for opening a folder.
_NO_FOLLOW = 0x00200000  # FILE_FLAG_OPEN_REPARSE_POINT.
_READ_ATTRIBUTES, _FILE_BASIC_INFO = 0x80, 0
_FILE_STANDARD_INFO = 1
_REPLACE_EXISTING, _WRITE_THROUGH = 1, 8
_SET_SPARSE = 0x900C4

_ACCESS_DENIED, _SHARING_VIOLATION, _LOCK_VIOLATION, _USER_MAPPED_FILE = 5, 32, 33, 1224
_IN_USE = _SHARING_VIOLATION, _LOCK_VIOLATION, _USER_MAPPED_FILE
# The Windows error codes for "invalid function", "not supported" and "invalid parameter".
_UNSUPPORTED = 1, 50, 87
_ERRNOS = {
    21: errno.ENODEV,  # The Windows error "the device is not ready".
    23: errno.EIO,  # The Windows error for a failed checksum on the disk.
    27: errno.EIO,  # The Windows error "sector not found".
    30: errno.EIO,  # The Windows error for a read fault.
    39: errno.ENOSPC,
    223: errno.EFBIG,
    1117: errno.EIO,  # The Windows error for a device's I/O failure.
    1392: errno.EIO,  # The Windows error for a corrupt file.
}

SUSPEND_SIGNALS: tuple[int, ...] = ()
STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGBREAK
# The process creation flags CREATE_NO_WINDOW and CREATE_NEW_PROCESS_GROUP, for a child that must outlive its
# terminal.
DETACHED_PROCESS_OPTIONS: dict[str, Any] = {"creationflags": 0x08000200}

to_disk_file_name = names.escape_windows_file_name
from_disk_file_name = names.unescape_windows_file_name
resident_memory_bytes = win32.working_set_bytes


def to_long_path_form(path: Path) -> Path:
    """Adds the long-path prefix, without which Windows limits a path to 260 characters."""
    whole = os.path.abspath(path)
    if whole.startswith(("\\\\?\\", "\\\\.\\")):
        return Path(whole)
    return Path("\\\\?\\UNC" + whole[1:] if whole.startswith("\\\\") else "\\\\?\\" + whole)


def is_symlink(path: Path | str, found: os.stat_result) -> bool:
    """Whether a path is a symbolic link or a junction.

    A disk's mount point has the same reparse tag as a junction, but is treated as a folder.
    """
    is_junction = found.st_reparse_tag == stat.IO_REPARSE_TAG_MOUNT_POINT
    return stat.S_ISLNK(found.st_mode) or (
        is_junction and "\\Volume{" not in os.readlink(to_long_path_form(Path(path)))
    )


def change_stamp(path: Path | str, found: os.stat_result) -> int:
    """Adds NTFS's change time to Python's `st_ctime`, which here is the creation time.

    The creation time still counts, since FAT has no change time, and a copy may inherit its original's.
    """
    times = (ctypes.c_int64 * 5)()  # FILE_BASIC_INFO, whose fourth field is the change time.
    with (
        contextlib.suppress(OSError),
        win32.closing_handle(
            _open(Path(path), _READ_ATTRIBUTES, flags=_MAY_BE_A_FOLDER | _NO_FOLLOW)
        ) as file,
    ):
        win32.GetFileInformationByHandleEx(file, _FILE_BASIC_INFO, times, ctypes.sizeof(times))
    return found.st_ctime_ns + int(times[3])


def creation_mark(path: Path) -> int:
    """Returns a number from a file's creation time, for disks other than NTFS, which reuse inode numbers."""
    status = path.lstat()
    created: int = getattr(status, "st_birthtime_ns", status.st_ctime_ns)
    return created // 100 % (1 << 32)


def inode_generation(path: Path) -> int:
    return 0  # NTFS includes it in the inode number.


def copy_ownership(original: Path, new: Path) -> None:
    """Does nothing, since a new file inherits its permissions from the folders above it."""


def copy_permissions(original: Path, new: Path, *, writable: bool) -> None:
    with contextlib.suppress(OSError):  # FAT has no access lists.
        win32.copy_access_list(str(to_long_path_form(original)), str(to_long_path_form(new)))
    with contextlib.suppress(OSError):
        mode = os.lstat(to_long_path_form(original)).st_mode
        os.chmod(to_long_path_form(new), mode | stat.S_IWRITE * writable)


def inherit_permissions(new: Path) -> None:
    with contextlib.suppress(OSError):
        win32.copy_access_list(str(to_long_path_form(new.parent)), str(to_long_path_form(new)))


def read_file_at_offset(path: Path, offset: int, size: int) -> bytes:
    def attempt() -> bytes:
        wanted = max(0, min(size, _plain_size(path) - offset))
        buffer, count = ctypes.create_string_buffer(wanted), DWORD()
        with win32.closing_handle(_open(path, _READ)) as file:
            win32.SetFilePointerEx(file, offset, None, os.SEEK_SET)
            win32.ReadFile(file, buffer, wanted, byref(count), None)
        return ctypes.string_at(buffer, count.value)

    return _retry_while_in_use(path, attempt)


def write_file_at_offset(path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
    def attempt() -> None:
        try:
            size = _plain_size(path)
        except FileNotFoundError:
            size = 0
        written, count = 0, DWORD()
        with win32.closing_handle(_open(path, _WRITE, _OPEN_ALWAYS)) as file:
            # A write beyond the end makes the file sparse. Otherwise NTFS would first fill the gap with
            # zeros, which may take gigabytes.
            if offset > size:
                with contextlib.suppress(OSError):
                    win32.DeviceIoControl(file, _SET_SPARSE, None, 0, None, 0, byref(count), None)
            win32.SetFilePointerEx(file, offset, None, os.SEEK_SET)
            while rest := bytes(content[written:]):
                win32.WriteFile(file, rest, len(rest), byref(count), None)
                written += count.value
            if offset + written == length:
                win32.SetEndOfFile(file)

    _retry_while_in_use(path, attempt)


def fsync_path(path: Path) -> None:
    def attempt() -> None:
        mode = os.lstat(to_long_path_form(path)).st_mode
        if stat.S_ISREG(mode) and not mode & stat.S_IWRITE:
            # A read-only file is skipped. Flushing needs write access, and Lanternfish never writes to such a
            # file.
            return
        with win32.closing_handle(_open(path, _APPEND, flags=_MAY_BE_A_FOLDER)) as file:
            try:
                win32.FlushFileBuffers(file)
            except OSError as error:
                # Network disks do not support flushing a folder, and keep their folders durable by
                # themselves.
                if not (stat.S_ISDIR(mode) and error.winerror in _UNSUPPORTED):
                    raise

    _retry_while_in_use(path, attempt)


def rename_without_replacing(old: Path, new: Path) -> None:
    _move(old, new, _WRITE_THROUGH)


rename_exclusively = rename_without_replacing


def exchange_paths(one: Path, other: Path) -> bool:
    return False


def rename_replacing(old: Path, new: Path) -> None:
    _move(old, new, _WRITE_THROUGH | _REPLACE_EXISTING)


def _move(old: Path, new: Path, flags: int) -> None:
    # "Access denied" is retried too, because Windows also returns it for moving a folder that contains an
    # open file, and for replacing an open file.
    busy = (*_IN_USE, _ACCESS_DENIED)
    _retry_while_in_use(
        old, lambda: win32.MoveFileEx(str(to_long_path_form(old)), str(to_long_path_form(new)), flags), busy
    )


def remove_file_or_empty_folder(path: Path) -> None:
    def attempt() -> None:
        mode = os.lstat(long := to_long_path_form(path)).st_mode
        if not mode & stat.S_IWRITE:
            os.chmod(long, stat.S_IWRITE)
        (os.rmdir if stat.S_ISDIR(mode) else os.unlink)(long)

    _retry_while_in_use(path, attempt)


def lock_file(path: Path) -> Callable[[], None]:
    with contextlib.ExitStack() as held:
        file = held.enter_context(
            win32.closing_handle(_retry_while_in_use(path, lambda: _open(path, _WRITE, _OPEN_ALWAYS)))
        )
        try:
            # The locked byte is beyond the end of the file, because a Windows lock would otherwise block a
            # program that is merely copying the folder.
            win32.LockFile(file, 0, 1, 1, 0)
        except OSError as error:
            if error.winerror == _LOCK_VIOLATION:
                raise BlockingIOError(
                    errno.EAGAIN, "the file is locked by another process", str(path)
                ) from None
            raise
        # A third process may already have made a new file of that name.
        info = (ctypes.c_uint8 * 24)()  # FILE_STANDARD_INFO, whose byte 20 says that it has been deleted.
        win32.GetFileInformationByHandleEx(file, _FILE_STANDARD_INFO, info, ctypes.sizeof(info))
        if info[20] or not to_long_path_form(path).exists():
            raise BlockingIOError(errno.EAGAIN, "the lock file has just been removed by its last owner")
        return held.pop_all().close


def probe_file_lock(path: Path) -> None:
    """Takes the lock for a moment, so here another probe can pass for its holder."""
    lock_file(path)()


def lock_folder(path: Path) -> Callable[[], None]:
    """Windows cannot lock a folder, so a file in it stands in."""
    return lock_file(path / "folder.lock")


def hold_file(path: Path) -> Callable[[], None]:
    """Does nothing, since a file that is open may outlast its deletion."""
    return lambda: None


def may_be_held(path: Path) -> bool:
    return True


def mark_path(path: Path, name: bytes) -> Callable[[], None]:
    """Does nothing, since Windows cannot lock a folder, and an open file could not be replaced."""
    return lambda: None


def is_path_marked(path: Path, name: bytes) -> bool:
    return False


@contextlib.contextmanager
def watch_for_deletion(folder: Path) -> Iterator[Callable[[], bool]]:
    yield lambda: False  # A folder that holds an open lock cannot be deleted.


def name_this_process(name: bytes) -> Callable[[], None]:
    memory = _memory_named(name)
    if any(memory[:]):
        memory.close()  # It must vanish with the process whose id it holds.
    else:
        memory[:] = os.getpid().to_bytes(len(memory))
    return memory.close


def find_named_process(name: bytes, folder: Path | None = None) -> int | None:
    with contextlib.suppress(OSError), _memory_named(name) as memory:
        return int.from_bytes(memory[:]) or None
    return None


def _memory_named(name: bytes) -> mmap.mmap:
    """Opens or creates shared memory for a process id. It lasts while any process has it open."""
    return mmap.mmap(-1, 4, f"Local\\lanternfish-{hashlib.sha256(name).hexdigest()}")


def list_drive_roots() -> list[str]:
    present = ctypes.windll.kernel32.GetLogicalDrives()
    return [f"{chr(ord('A') + number)}:\\" for number in range(26) if present >> number & 1]


def sqlite_uri(path: Path) -> str:
    return f"file:{urllib.parse.quote(str(to_long_path_form(path)))}?vfs=win32-longpath"


def create_owner_only_file(path: Path) -> None:
    owner = byref(win32.owner_only_security_attributes())
    win32.CloseHandle(_retry_while_in_use(path, lambda: _open(path, _WRITE, _CREATE_NEW, security=owner)))


def give_to_owner_of(folder: Path, path: Path) -> None:
    """Does nothing, since an elevated command still runs as its user."""


def make_owner_only_folder(path: Path) -> None:
    if not to_long_path_form(path).is_dir():
        to_long_path_form(path.parent).mkdir(parents=True, exist_ok=True)
        try:
            _retry_while_in_use(
                path,
                lambda: win32.CreateDirectory(
                    str(to_long_path_form(path)), byref(win32.owner_only_security_attributes())
                ),
            )
        except FileExistsError:
            if not to_long_path_form(path).is_dir():
                raise


def restrict_to_owner(path: Path) -> None:
    # A folder's permissions do not protect the files that it has already.
    for one in path, *path.rglob("*"):
        win32.restrict_to_current_user(str(to_long_path_form(one)))


def is_owner_only(path: Path) -> bool:
    return win32.is_restricted_to_current_user(str(to_long_path_form(path)))


def command_to_restrict_to_owner(folder: Path) -> str:
    return f'icacls "{folder}" /inheritance:r /grant:r "{os.getlogin()}:(OI)(CI)F"'


def quote_for_shell(argument: str) -> str:
    if re.fullmatch(r"[\w.:\\/-]+", argument):
        return argument
    # No way of typing these characters suits both cmd and PowerShell.
    text = re.sub("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]", "\ufffd", argument)
    # Even within quotes, cmd expands %NAME%. With a letter of it outside them, it is no variable's name.
    text = re.sub(
        r"%(\w)(?=([^%]*)%)", lambda at: f'%"{at[1]}"' if at[1] + at[2] in os.environ else at[0], text
    )
    return f'"{text}"'


def release_free_memory() -> None:
    """Does nothing, because the heap of Windows gives its free pages back by itself."""


def major_page_faults() -> int:
    return 0  # Windows does not count major page faults separately from the faults that need no disk access.


def show_error_dialog(message: str) -> None:
    # There is no standard error when the program is started from the Start menu or by clicking a link.
    if sys.__stderr__ is None:
        # The flag 0x10 is MB_ICONERROR, which shows the error icon.
        ctypes.windll.user32.MessageBoxW(None, message, "Lanternfish", 0x10)


def return_large_buffers_at_once() -> None:
    pass


def configure_encoding_and_limits() -> None:
    for name in "stdout", "stderr":
        stream = getattr(sys, name)
        if stream is None:  # The stream is None if the program was started without a console.
            setattr(sys, name, open(os.devnull, "w", encoding="utf-8"))  # noqa: SIM115
        elif isinstance(stream, io.TextIOWrapper):
            # Output to a pipe would otherwise use a legacy code page that lacks most characters.
            stream.reconfigure(encoding="utf-8")
    # The timer resolution is raised to 1 ms. Otherwise every wait would last 16 ms, and paced cells would
    # leave in bursts.
    ctypes.WinDLL("winmm").timeBeginPeriod(1)
    win32.keep_timer_resolution()


def _open(path: Path, access: int, how: int = _OPEN_EXISTING, flags: int = 0, security: object = None) -> int:
    return int(win32.CreateFile(str(to_long_path_form(path)), access, _SHARE_ALL, security, how, flags, None))


def _plain_size(path: Path) -> int:
    """Returns a file's size, and raises OSError for a link or a folder.

    The Windows flag for not following links is not used, because it also bypasses cloud and deduplicated
    files.
    """
    found = os.lstat(to_long_path_form(path))
    if is_symlink(path, found):
        raise OSError(errno.ELOOP, "it is a link", str(path))
    if stat.S_ISDIR(found.st_mode):
        raise OSError(errno.EISDIR, "it is a folder", str(path))
    return found.st_size


def _retry_while_in_use(
    path: Path, attempt: Callable[[], ResultT], busy: tuple[int, ...] = _IN_USE
) -> ResultT:
    """Retries an operation while another program has the file open.

    Windows errors are mapped to the errno values that other systems use.
    """
    pauses = iter(FILE_IN_USE_RETRY_DELAYS_S)
    while True:
        try:
            return attempt()
        except OSError as error:
            if error.winerror not in busy:
                reason = (error.strerror or "").rstrip(".")
                raise OSError(_ERRNOS.get(error.winerror, error.errno), reason, str(path)) from error
            if (pause := next(pauses, None)) is None:
                doubt = ", or it is protected" if error.winerror == _ACCESS_DENIED else ""
                raise OSError(errno.EBUSY, f"another program has it open{doubt}", str(path)) from error
            time.sleep(pause)
