"""Finds the mount point of a path, so that an unmounted disk is not mistaken for an empty folder."""

import contextlib
import functools
import os
import re
from pathlib import Path

from lanternfish.store.disk import LOCAL_DISK

_MOUNTS = Path("/proc/self/mounts")
_REMOTE_KIND = re.compile(rb"nfs4?|cifs|smb3|9p|afs|ceph|gfs2|ocfs2|lustre|virtiofs|fuse(\..*)?")


def mount_point(path: Path) -> str:
    """Returns the mount point of the file system that holds this path. The path need not exist yet."""
    path = LOCAL_DISK.resolve(path)
    listed = _listed()
    return next(
        str(above) for above in (path, *path.parents) if str(above) in listed or os.path.ismount(above)
    )


def is_mount_point(path: Path) -> bool:
    """Whether a path, with its links resolved, is the top folder of a file system."""
    return mount_point(path) == os.path.realpath(path)


def is_mounted_volume(real: Path) -> bool:
    """Whether another file system is mounted on a path. A btrfs subvolume only looks like one."""
    return os.path.ismount(real) and (not (listed := _listed()) or str(real) in listed)


def may_be_remote(path: Path) -> bool:
    """Whether other computers may have this path's disk mounted too. Only Linux can rule that out."""
    try:
        lines = [line.split(b" ") for line in _MOUNTS.read_bytes().splitlines()]
    except FileNotFoundError:
        return True
    point = mount_point(path)
    kinds = [kind for _, at, kind, *_ in lines if _unescaped(at) == point]
    return not kinds or bool(_REMOTE_KIND.fullmatch(kinds[-1]))


def contains_mount_point(path: Path) -> bool:
    """Whether a file system is mounted on a path, or anywhere below it."""
    real = Path(os.path.realpath(path))
    if listed := _listed():
        return any(Path(point).is_relative_to(real) for point in listed) or os.path.ismount(real)
    with contextlib.suppress(OSError):
        return any(os.path.ismount(folder) for folder, _, _ in os.walk(real))
    return False


def disk_name(real: Path) -> str:
    """Names the disk that holds a real path. One with other disks mounted inside it gets its own name."""
    own, *inner = disks_of(real)
    return f"all of {real}" if inner else own


def disks_of(real: Path) -> list[str]:
    """Names the disk that holds a real path, and then those mounted inside it.

    No disk is touched, since one may hang, unless the system lists no mounts. Then only the first is named.
    """
    points: set[str] = set()
    with contextlib.suppress(OSError):
        points = _listed()
    if real.parts[1:2] == ("Volumes",):
        points.add(str(Path(*real.parts[:3])))
    if not points:
        return [mount_point(real)]
    inside = os.path.join(real, "")
    inner = sorted(point for point in points if point.startswith(inside))
    own = next((above for above in (real, *real.parents) if str(above) in points), real.anchor)
    return [str(own), *inner]


def _listed() -> set[str]:
    """The mount points that Linux lists, since `ismount` cannot see a bind mount within one file system."""
    try:
        return {*_points_in(_MOUNTS.read_bytes())}
    except FileNotFoundError:
        return set()


@functools.lru_cache(maxsize=1)
def _points_in(table: bytes) -> set[str]:
    return {_unescaped(line.split(b" ")[1]) for line in table.splitlines()}


def _unescaped(point: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda code: bytes([int(code[1], 8)]), point))
