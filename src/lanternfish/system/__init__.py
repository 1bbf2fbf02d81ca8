"""All the code that differs between Linux, macOS and Windows. No other package checks the platform.

posix.py, windows.py    files and processes: the same functions twice, described in posix.py
sockets.py, pipes.py    waiting for datagrams, and the control channel
surroundings.py         the account, umask and namespaces of this process
forks.py, lone_lock.py  keeping locks from outliving their holder
scheduling.py           waking promptly on a busy machine
names.py                names that Windows cannot hold
desktop.py              opening links, and starting at login
win32.py                the calls of Windows that Python does not offer
"""

import contextlib
import errno
import os
import sqlite3
import stat
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

if sys.platform == "win32":
    from lanternfish.system import windows as _this
else:
    from lanternfish.system import posix as _this

to_disk_file_name = _this.to_disk_file_name
from_disk_file_name = _this.from_disk_file_name
to_long_path_form = _this.to_long_path_form
is_symlink = _this.is_symlink
change_stamp = _this.change_stamp
creation_mark = _this.creation_mark
give_to_owner_of = _this.give_to_owner_of
inode_generation = _this.inode_generation
copy_ownership = _this.copy_ownership
copy_permissions = _this.copy_permissions
inherit_permissions = _this.inherit_permissions
read_file_at_offset = _this.read_file_at_offset
write_file_at_offset = _this.write_file_at_offset
fsync_path = _this.fsync_path
rename_without_replacing = _this.rename_without_replacing
exchange_paths = _this.exchange_paths
rename_replacing = _this.rename_replacing
rename_exclusively = _this.rename_exclusively
remove_file_or_empty_folder = _this.remove_file_or_empty_folder
lock_file = _this.lock_file
probe_file_lock = _this.probe_file_lock
hold_file = _this.hold_file
may_be_held = _this.may_be_held
mark_path = _this.mark_path
is_path_marked = _this.is_path_marked
watch_for_deletion = _this.watch_for_deletion
lock_folder = _this.lock_folder
name_this_process = _this.name_this_process
find_named_process = _this.find_named_process
list_drive_roots = _this.list_drive_roots
sqlite_uri = _this.sqlite_uri

create_owner_only_file = _this.create_owner_only_file
make_owner_only_folder = _this.make_owner_only_folder
restrict_to_owner = _this.restrict_to_owner
is_owner_only = _this.is_owner_only
command_to_restrict_to_owner = _this.command_to_restrict_to_owner

quote_for_shell = _this.quote_for_shell
SHELL_EXPANDS_WILDCARDS = sys.platform != "win32"
STOP_SIGNALS = _this.STOP_SIGNALS
SUSPEND_SIGNALS = _this.SUSPEND_SIGNALS
DETACHED_PROCESS_OPTIONS = _this.DETACHED_PROCESS_OPTIONS
show_error_dialog = _this.show_error_dialog
configure_encoding_and_limits = _this.configure_encoding_and_limits
# On Windows, executing a program starts another process, which whatever started this one would not know.
CAN_RESTART_IN_PLACE = sys.platform != "win32"
resident_memory_bytes = _this.resident_memory_bytes
release_free_memory = _this.release_free_memory
major_page_faults = _this.major_page_faults
return_large_buffers_at_once = _this.return_large_buffers_at_once

LOCK_POLL_INTERVAL_S = 0.005
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def wait_for_file_lock(path: Path, timeout: float) -> Callable[[], None]:
    """Like `lock_file`, but waits up to `timeout` seconds for another process to release the lock."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return lock_file(path)
        time.sleep(LOCK_POLL_INTERVAL_S)
    return lock_file(path)


def restart_in_place() -> None:
    """Replaces this process with a new run of the same command, under the same process id."""
    for stream in filter(None, (sys.stdout, sys.stderr)):
        with contextlib.suppress(OSError):  # The log's disk may be full.
            stream.flush()
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def has_hidden_flag(found: os.stat_result) -> bool:
    """Whether macOS or Windows has been told to hide a file. Linux has no such flag."""
    flags, attributes = getattr(found, "st_flags", 0), getattr(found, "st_file_attributes", 0)
    return bool(flags & stat.UF_HIDDEN or attributes & stat.FILE_ATTRIBUTE_HIDDEN)


def usable_cores() -> int:
    if sys.platform == "linux":
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def create_memory_file(size: int) -> int:
    """Returns the descriptor of a nameless file that is on no disk. Only Linux has those.

    A Python that was built for an old C library, as conda-forge's is, cannot make one even there.
    """
    if sys.platform != "linux" or not hasattr(os, "memfd_create"):
        raise OSError(errno.ENOSYS, "this system has no files in memory")
    os.ftruncate(file := os.memfd_create("lanternfish"), size)
    return file


def fill_from_file(path: Path, offset: int, buffer: memoryview) -> bool:
    """Reads into a buffer without another copy, on Linux. Returns False unless that has filled it."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            try:
                return os.preadv(file, [buffer], offset) == len(buffer)
            finally:
                os.close(file)
    return False


def ensure_owner_only_file(path: Path) -> None:
    with contextlib.suppress(FileExistsError):
        create_owner_only_file(path)
        give_to_owner_of(path.parent, path)


def folder_instance_id(folder: Path) -> bytes:
    """Returns bytes that survive a quick restart, and that no copy of the folder has.

    On Linux they stay the same until the machine reboots, and so differ on a clone of its disk. Elsewhere
    they change every hour, so a clone has the same ones only if it asks in the same hour.
    """
    try:
        status = folder.stat()
    except OSError:
        return os.urandom(16)
    try:
        boot = BOOT_ID_PATH.read_bytes()
    except OSError:
        boot = f"{time.time() // 3600}\n".encode()
    return boot + f"{status.st_dev} {status.st_ino}\n".encode()


def open_sqlite_database(path: Path, **options: Any) -> sqlite3.Connection:
    database: sqlite3.Connection = sqlite3.connect(sqlite_uri(path), uri=True, **options)
    # This makes commits durable on macOS. Other systems ignore the setting.
    database.execute("PRAGMA fullfsync = ON")
    return database


def ask_disk(path: str) -> None:
    """Returns once the disk that holds a path has answered, if only with an error."""
    with contextlib.suppress(OSError, ValueError):
        os.stat(path)
        with os.scandir(path) as entries:  # The system may have answered the first from its cache.
            next(entries, None)
