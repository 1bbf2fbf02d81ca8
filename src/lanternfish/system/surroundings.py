"""What makes the same path, or the same packet, fare differently in two processes of one computer."""

import contextlib
import os
import sys
from pathlib import Path

_OWN_THREAD = Path("/proc/thread-self")


def account() -> list[int]:
    """Returns the user and the group that own what this process makes. Windows lets in no other account."""
    if sys.platform == "win32":
        return [0, 0]
    return [os.geteuid(), os.getegid()]


def network_namespace() -> str:
    return _identity(_OWN_THREAD / "ns/net")


def view_of_files() -> str:
    """Returns a text that is equal in two processes only if each path gives both the same access."""
    groups: list[int] = []
    if sys.platform != "win32":
        groups = sorted({*os.getgroups()})
    return f"{_identity(_OWN_THREAD / 'ns/mnt')} {_identity(_OWN_THREAD / 'root')} {account()} {groups}"


def _identity(path: Path) -> str:
    with contextlib.suppress(OSError):  # Only Linux has namespaces.
        return f"{(found := path.stat()).st_dev}:{found.st_ino}"
    return ""


def umask() -> int | None:
    """Returns the permissions that this process keeps from its new files, or None on Windows."""
    if sys.platform == "win32":
        return None
    with contextlib.suppress(OSError, IndexError):
        return int((_OWN_THREAD / "status").read_bytes().split(b"\nUmask:")[1].split()[0], 8)
    os.umask(mask := os.umask(0o077))  # Meanwhile, another thread's files can only be more private.
    return mask


def create_under_umask(path: Path, mask: int, *, is_folder: bool) -> None:
    """Makes an empty file or folder as a process with this umask would, unless one is there already."""
    if sys.platform == "win32" or os.path.lexists(path) or _has_default_access_list(path.parent):
        return
    mode = (0o777 if is_folder else 0o666) & ~mask
    if is_folder:
        path.mkdir(mode | 0o700, exist_ok=True)
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK | (os.O_DIRECTORY if is_folder else os.O_CREAT)
    made = os.open(path, flags, mode)
    try:
        with contextlib.suppress(OSError):  # FAT has no permissions to set.
            # Another account may have put a second name of somebody's file there.
            if (found := os.fstat(made)).st_mode & 0o777 != mode and (is_folder or found.st_nlink == 1):
                os.fchmod(made, found.st_mode & 0o7000 | mode)
    finally:
        os.close(made)


def _has_default_access_list(folder: Path) -> bool:
    """Such a list takes the place of any umask."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            return bool(os.getxattr(folder, "system.posix_acl_default"))
    return False
