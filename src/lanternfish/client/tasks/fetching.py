"""A download that a coroutine waits for."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from lanternfish.host import Host, Signal
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.store import Destination, StoreError
from lanternfish.swarm.download import Download, store_queue


class AwaitableDownload:
    """Holds a download for as long as a `with` block lasts."""

    def __init__(self, host: Host, download: Download) -> None:
        self.download = download
        self.news = Signal(host)
        self._host = host
        download.news_timer = host.timer(self.news.notify)

    @classmethod
    async def begin(
        cls, user: UserNode, uri: ShareUri, claim: Callable[[], Destination], queue: str = "", **options: Any
    ) -> Self:
        """Runs `claim` as a job, and begins to download there. The options are those of `UserNode.get`."""
        destination = await user.host.job(queue or store_queue(uri), claim, undo=Destination.close)
        return cls(user.host, user.get(uri, destination, user.host.now, **options))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.download.close(self._host.now)

    def idle_s(self) -> float:
        """How long it has had nothing from seeders. A wait for our own disk or limit does not count."""
        return self._host.now - self.download.active_at

    async def until_saved(
        self, give_up: Callable[[], object] = bool, interval: float = 1.0, max_bytes: float = math.inf
    ) -> Path | None:
        """Returns None if the download has failed and reported why, or if `give_up` says so.

        `give_up` is asked every `interval` seconds. A collection of more than `max_bytes` bytes is refused.
        """

        def is_too_large() -> bool:
            return download.manifest is not None and download.manifest.total_bytes > max_bytes

        download = self.download
        while not await self.news.until(
            lambda: download.saved or download.closed or is_too_large(), interval
        ):
            if give_up():
                break
        if download.manifest and is_too_large():
            raise StoreError(f"{download.manifest.name} is larger than it may be")
        return download.saved
