"""Lets a call give up on a disk that hangs. Its request is then never stored."""

import contextlib
from collections.abc import Iterator
from functools import partial

from lanternfish.host import Host, PathQueue, TaskGroup
from lanternfish.host.watchdog import SilentDiskError
from lanternfish.library import requests
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.wait import silent_disk_reason
from lanternfish.system import ask_disk

SILENT_DISK_POLL_INTERVAL_S = 0.25


@contextlib.contextmanager
def giving_up_on_silent_disks(host: Host, patience_s: float) -> Iterator[None]:
    """Raises Refused inside the block, once it has waited this long for a disk that is known to hang."""

    async def watch() -> None:
        silent_s = 0.0
        while True:
            await host.sleep(SILENT_DISK_POLL_INTERVAL_S)
            queue = host.watchdog.first_silent([task.awaited_queue])
            silent_s = silent_s + SILENT_DISK_POLL_INTERVAL_S if queue else 0.0
            if queue and silent_s >= patience_s:
                raise Refused(silent_disk_reason(queue).cause, "timeout")

    task = host.current_task()
    with TaskGroup(host) as group:
        group.spawn("watching", watch())
        yield


async def await_disks_of(
    host: Host,
    request: requests.TransferRequest,
    patience_s: float,
) -> None:
    """Returns once each folder that the request names has answered, or raises Refused."""
    if isinstance(request, requests.DownloadRequest | requests.MirrorCatalogueRequest):
        paths = [request.to]
    elif requests.takes_something_back(request):
        return  # It must be made even while a disk hangs.
    else:
        paths = [*requests.exclusion_rules_by_path(request)]
    for path in paths:
        queue, gives_up_at = PathQueue("asking", path), host.now + patience_s
        while True:
            try:
                await host.await_job_unless_silent(queue, partial(ask_disk, path))
                break
            except SilentDiskError:
                if host.now >= gives_up_at:
                    raise Refused(silent_disk_reason(queue).cause, "timeout") from None
                await host.sleep(SILENT_DISK_POLL_INTERVAL_S)
