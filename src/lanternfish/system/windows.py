"""Files and processes on Windows. posix.py says what each function promises.

Python's own `open` keeps others from renaming a file, cannot sync a folder, and calls a bad sector, a file
in use and a missing permission by one name. So files are reached through the system's own calls.
"""

import contextlib
import ctypes
import errno
import io
import os
import signal
import stat
import sys
import time
import urllib.parse
from collections.abc import Callable
from ctypes import byref
from ctypes.wintypes import DWORD
from pathlib import Path
from typing import Any, TypeVar

from lanternfish.system import names, win32

assert sys.platform == "win32"

T = TypeVar("T")

# Virus scanners and indexers hold each new file for a moment. Whoever holds it for longer is reported.
FILE_IN_USE_RETRY_DELAYS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.1, 0.2, 0.2, 0.3)

_READ, _WRITE, _APPEND = 0x80000000, 0x40000000, 4
_SHARE_ALL = 7  # others may read, write, rename and delete, as on other systems
_CREATE_NEW, _OPEN_EXISTING, _OPEN_ALWAYS = 1, 3, 4
_MAY_BE_A_FOLDER = 0x02000000  # FILE_FLAG_BACKUP_SEMANTICS
_REPLACE_EXISTING, _WRITE_THROUGH = 1, 8
_SET_SPARSE = 0x900C4

_ACCESS_DENIED, _SHARING_VIOLATION, _LOCK_VIOLATION, _USER_MAPPED_FILE = 5, 32, 33, 1224
_IN_USE = _SHARING_VIOLATION, _LOCK_VIOLATION, _USER_MAPPED_FILE
_UNSUPPORTED = 1, 50, 87  # invalid function, not supported, invalid parameter
_ERRNOS = {
    21: errno.ENODEV,  # not ready
    23: errno.EIO,  # a failed checksum
    27: errno.EIO,  # sector not found
    30: errno.EIO,  # read fault
    39: errno.ENOSPC,
    223: errno.EFBIG,
    1117: errno.EIO,  # device error
    1392: errno.EIO,  # corrupt file
}

STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGBREAK
DETACHED: dict[str, Any] = {"creationflags": 0x08000200}  # CREATE_NO_WINDOW, CREATE_NEW_PROCESS_GROUP

to_disk = names.escape
from_disk = names.unescape
resident_bytes = win32.working_set


def native(path: Path) -> Path:
    """Adds the prefix without which a path is limited to 260 characters."""
    whole = os.path.abspath(path)
    if whole.startswith(("\\\\?\\", "\\\\.\\")):
        return Path(whole)
    return Path("\\\\?\\UNC" + whole[1:] if whole.startswith("\\\\") else "\\\\?\\" + whole)


def is_link(path: Path, found: os.stat_result) -> bool:
    """Whether it is a symbolic link or a junction. A mounted disk has a junction's tag, but is a folder."""
    is_junction = found.st_reparse_tag == stat.IO_REPARSE_TAG_MOUNT_POINT
    return stat.S_ISLNK(found.st_mode) or (is_junction and "\\Volume{" not in os.readlink(native(path)))


def read(path: Path, offset: int, size: int) -> bytes:
    def attempt() -> bytes:
        wanted = max(0, min(size, _plain_size(path) - offset))
        buffer, count = ctypes.create_string_buffer(wanted), DWORD()
        with win32.closing(_open(path, _READ)) as file:
            win32.SetFilePointerEx(file, offset, None, os.SEEK_SET)
            win32.ReadFile(file, buffer, wanted, byref(count), None)
        return ctypes.string_at(buffer, count.value)

    return _retry_while_in_use(path, attempt)


def write(path: Path, offset: int, content: bytes | memoryview, length: int) -> None:
    def attempt() -> None:
        try:
            size = _plain_size(path)
        except FileNotFoundError:
            size = 0
        written, count = 0, DWORD()
        with win32.closing(_open(path, _WRITE, _OPEN_ALWAYS)) as file:
            if offset > size:  # NTFS would first fill the gap with zeros, however many gigabytes
                with contextlib.suppress(OSError):
                    win32.DeviceIoControl(file, _SET_SPARSE, None, 0, None, 0, byref(count), None)
            win32.SetFilePointerEx(file, offset, None, os.SEEK_SET)
            while rest := bytes(content[written:]):
                win32.WriteFile(file, rest, len(rest), byref(count), None)
                written += count.value
            if offset + written == length:
                win32.SetEndOfFile(file)

    _retry_while_in_use(path, attempt)


def sync(path: Path) -> None:
    def attempt() -> None:
        mode = os.lstat(native(path)).st_mode
        if stat.S_ISREG(mode) and not mode & stat.S_IWRITE:
            return  # only a writer may flush, and we never write to a file that is marked read-only
        with win32.closing(_open(path, _APPEND, flags=_MAY_BE_A_FOLDER)) as file:
            try:
                win32.FlushFileBuffers(file)
            except OSError as error:  # network disks look after their folders themselves
                if not (stat.S_ISDIR(mode) and error.winerror in _UNSUPPORTED):
                    raise

    _retry_while_in_use(path, attempt)


def rename(old: Path, new: Path) -> None:
    _move(old, new, _WRITE_THROUGH)


link = rename


def replace(old: Path, new: Path) -> None:
    _move(old, new, _WRITE_THROUGH | _REPLACE_EXISTING)


def _move(old: Path, new: Path, flags: int) -> None:
    # Access is also denied to a folder with an open file in it, and to replacing a file that is open.
    busy = (*_IN_USE, _ACCESS_DENIED)
    _retry_while_in_use(old, lambda: win32.MoveFileEx(str(native(old)), str(native(new)), flags), busy)


def remove(path: Path) -> None:
    def attempt() -> None:
        mode = os.lstat(long := native(path)).st_mode
        if not mode & stat.S_IWRITE:
            os.chmod(long, stat.S_IWRITE)
        (os.rmdir if stat.S_ISDIR(mode) else os.unlink)(long)

    _retry_while_in_use(path, attempt)


def lock(path: Path) -> Callable[[], None]:
    with contextlib.ExitStack() as held:
        file = held.enter_context(
            win32.closing(_retry_while_in_use(path, lambda: _open(path, _WRITE, _OPEN_ALWAYS)))
        )
        try:
            # Beyond the file's end, since these locks also stop a program that merely copies the folder.
            win32.LockFile(file, 0, 1, 1, 0)
        except OSError as error:
            if error.winerror == _LOCK_VIOLATION:
                raise BlockingIOError(errno.EAGAIN, "it is locked", str(path)) from None
            raise
        if not native(path).exists():
            raise BlockingIOError(errno.EAGAIN, "its last owner has just removed the lock")
        return held.pop_all().close


def drives() -> list[str]:
    present = ctypes.windll.kernel32.GetLogicalDrives()
    return [f"{chr(ord('A') + number)}:\\" for number in range(26) if present >> number & 1]


def database_uri(path: Path) -> str:
    return f"file:{urllib.parse.quote(str(native(path)))}?vfs=win32-longpath"


def create_private(path: Path) -> None:
    owner = byref(win32.owner_only_attributes())
    win32.CloseHandle(_retry_while_in_use(path, lambda: _open(path, _WRITE, _CREATE_NEW, security=owner)))


def make_private_folder(path: Path) -> None:
    if not native(path).is_dir():
        native(path.parent).mkdir(parents=True, exist_ok=True)
        try:
            _retry_while_in_use(
                path, lambda: win32.CreateDirectory(str(native(path)), byref(win32.owner_only_attributes()))
            )
        except FileExistsError:
            if not native(path).is_dir():
                raise


def make_private(file: Path) -> None:
    win32.close_to_others(str(native(file)))


def is_private(path: Path) -> bool:
    return win32.is_closed_to_others(str(native(path)))


def how_to_make_private(folder: Path) -> str:
    return f'icacls "{folder}" /inheritance:r /grant:r "{os.getlogin()}:(OI)(CI)F"'


def major_page_faults() -> int:
    return 0  # Windows counts them together with the faults that need no disk


def alert(message: str) -> None:
    if sys.__stderr__ is None:  # as from the Start menu, or by a click on a link
        ctypes.windll.user32.MessageBoxW(None, message, "Lanternfish", 0x10)  # MB_ICONERROR


def prepare_process() -> None:
    for name in "stdout", "stderr":
        stream = getattr(sys, name)
        if stream is None:  # started without a console
            setattr(sys, name, open(os.devnull, "w", encoding="utf-8"))  # noqa: SIM115
        elif isinstance(stream, io.TextIOWrapper):  # a pipe would get a code page that lacks most letters
            stream.reconfigure(encoding="utf-8")
    ctypes.WinDLL("winmm").timeBeginPeriod(1)  # or every wait lasts 16 ms, and pacing comes in bursts


def _open(path: Path, access: int, how: int = _OPEN_EXISTING, flags: int = 0, security: object = None) -> int:
    return int(win32.CreateFile(str(native(path)), access, _SHARE_ALL, security, how, flags, None))


def _plain_size(path: Path) -> int:
    """A file's size, refusing links. The flag that would do so also bypasses cloud and deduplicated files."""
    found = os.lstat(native(path))
    if is_link(path, found):
        raise OSError(errno.ELOOP, "it is a link", str(path))
    if stat.S_ISDIR(found.st_mode):
        raise OSError(errno.EISDIR, "it is a folder", str(path))
    return found.st_size


def _retry_while_in_use(path: Path, attempt: Callable[[], T], busy: tuple[int, ...] = _IN_USE) -> T:
    """Waits out a brief hold on the file, and gives each error the number that it has on other systems."""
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
