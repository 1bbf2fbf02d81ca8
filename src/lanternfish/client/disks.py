"""Finds the disk that holds a path, so that work on one disk never waits behind work on another."""

import contextlib
from functools import partial
from pathlib import Path

from lanternfish.host import Host, PathQueue, SilentDiskError
from lanternfish.store import disk_name


async def find_disk_unless_silent(host: Host, real: Path) -> str | None:
    with contextlib.suppress(SilentDiskError):
        return await host.await_job_unless_silent("mounts", partial(disk_name, real))
    return None


async def find_disk(host: Host, real: Path) -> str:
    """Names the disk that holds a real path. It waits only for that disk, and those that lead to it.

    Where the system lists no mounts, the disk itself is asked. Once one has failed to answer, each path is
    approached from the top, so that all those on the hung disk wait in the one queue of its mount point.
    """
    if disk := await find_disk_unless_silent(host, real):
        return disk
    for folder in reversed(real.parents):
        await host.await_blocking_job(PathQueue("mounts", folder), partial(disk_name, folder))
    return await host.await_blocking_job(PathQueue("mounts", real), partial(disk_name, real))
