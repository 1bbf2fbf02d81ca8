"""Lets a call give up on a disk that hangs, before it has made a request that could still go ahead."""

from functools import partial

from lanternfish.host import Host, PathQueue
from lanternfish.host.watchdog import SilentDiskError
from lanternfish.library import requests
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.wait import silent_disk_reason
from lanternfish.system import ask_disk

SILENT_DISK_POLL_INTERVAL_S = 0.25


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
