"""Wraps a callback-driven download so that a coroutine can wait for it."""

import errno
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from lanternfish.archive.read_only_copy import UNWRITABLE_ERRORS
from lanternfish.client.events import TaskFailed, WaitingEvent
from lanternfish.client.task import user_message_for_error
from lanternfish.host import ConditionVariable, Host
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.store import DownloadDestination, StoreError
from lanternfish.store.source import FULL_DISK_ERRORS
from lanternfish.swarm.download import Download

UNWRITABLE_RETRY_S = 60.0


def event_for_disk_error(error: OSError | StoreError, link: str, retry_s: float) -> TaskFailed | WaitingEvent:
    """Reports that a download could not begin. A full or read-only disk is waited out."""
    if isinstance(error, OSError) and error.errno in FULL_DISK_ERRORS:
        return WaitingEvent("disk", f"{error.strerror}. Nothing is lost: make room", retry_s, link)
    if isinstance(error, OSError) and error.errno == errno.EROFS:
        cause = f"{error.strerror}, so nothing can be fetched or repaired. Make the folder writable"
        return WaitingEvent("disk", cause, retry_s, link)
    return TaskFailed(link, user_message_for_error(error))


async def wait_until_writable(host: Host, queue: str, claim: Callable[[], DownloadDestination]) -> None:
    """Returns once `claim` succeeds, or fails for another reason than that its disk cannot be written."""
    while True:
        await host.sleep(UNWRITABLE_RETRY_S)
        try:
            return await host.await_blocking_job(queue, lambda: claim().close())
        except (OSError, StoreError) as error:
            if not (isinstance(error, OSError) and error.errno in UNWRITABLE_ERRORS):
                return None


class AwaitableDownload:
    """A context manager for a download, which closes the download when the `with` block exits."""

    def __init__(self, host: Host, download: Download) -> None:
        self.download = download
        self.news = ConditionVariable(host)
        self._host = host
        download.news_timer = host.timer(self.news.notify)

    @classmethod
    async def open_destination_and_start(
        cls,
        user: UserNode,
        uri: ShareUri,
        claim: Callable[[], DownloadDestination],
        queue: str,
        **options: Any,
    ) -> Self:
        """Runs `claim` as a job to lock a destination, and starts downloading to it.

        `options` are passed to `UserNode.start_download`.
        """
        destination = await user.host.await_blocking_job(queue, claim, undo=DownloadDestination.close)
        return cls(user.host, user.start_download(uri, destination, user.host.now, **options))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.download.close(self._host.now)

    def idle_s(self) -> float:
        """Returns the time since any seeder sent data, not counting waits for our own disk or rate limit."""
        return self._host.now - self.download.active_at

    async def wait_until_saved(
        self,
        give_up: Callable[[], object] = bool,
        interval: float = 1.0,
        max_bytes: float = math.inf,
        is_unwanted: Callable[[Manifest], bool] = lambda manifest: False,
    ) -> Path | None:
        """Waits for the download, and returns the saved path, or None if it failed or was given up.

        A failed download reports its own error. `give_up` is called every `interval` seconds, and ends the
        wait by returning a true value. Raises `StoreError` if the collection is larger than `max_bytes`.
        The download is also given up as soon as its manifest `is_unwanted`.
        """

        def is_too_large() -> bool:
            return download.manifest is not None and download.manifest.total_bytes > max_bytes

        def is_refused() -> bool:
            return download.manifest is not None and is_unwanted(download.manifest)

        download = self.download
        while not await self.news.wait_until(
            lambda: download.saved or download.closed or is_too_large() or is_refused(), interval
        ):
            if give_up():
                break
        if download.manifest and is_too_large():
            raise StoreError(f"{download.manifest.name} is larger than the size allowed for it")
        return None if is_refused() else download.saved
