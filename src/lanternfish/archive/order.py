"""A download that a program waits for, and not a person."""

from collections.abc import Callable, Collection
from pathlib import Path

from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.store import Destination, StoreError
from lanternfish.swarm.download import Download

QUEUE = "orders"
WATCH_INTERVAL = 0.2


class Order:
    """Calls `on_end` once: with the path that was saved, or with None after a "failed" has been reported."""

    def __init__(
        self,
        user: UserNode,
        uri: ShareUri,
        claim: Callable[[], Destination],
        now: float,
        on_end: Callable[[Path | None, float], object],
        *,
        seed: bool = False,
        files: Collection[int] | None = None,
        largest: int | None = None,
        task: str | None = None,
    ) -> None:
        self.moved_at = now  # when it last made progress
        self._user = user
        self._uri = uri
        self._on_end = on_end
        self._seed = seed
        self._files = files
        self._largest = largest
        self._task = task
        self._download: Download | None = None
        self._progress: object = None
        self._closed = False
        self._timer = user.host.timer(self._watch)
        user.host.run(QUEUE, claim, self._on_claimed, self._on_refused)

    def close(self, now: float) -> None:
        self._closed = True
        self._timer.cancel()
        if self._download:
            self._download.close(now)

    def _on_claimed(self, destination: Destination, now: float) -> None:
        if self._closed:
            self._user.host.run(QUEUE, destination.close, ignore)
            return
        self._download = self._user.get(
            self._uri, destination, now, seed=self._seed, files=self._files, task=self._task
        )
        self._timer.set(now)

    def _on_refused(self, error: Exception, now: float) -> None:
        if not isinstance(error, StoreError | OSError):
            raise error
        if not self._closed:
            self._fail(str(error), now)

    def _watch(self, now: float) -> None:
        download = self._download
        assert download
        if download.manifest and self._largest is not None and download.manifest.total_bytes > self._largest:
            self._fail(f"{download.manifest.name} is larger than it may be", now)
        elif download.saved:
            if not self._seed:
                self.close(now)
            self._on_end(download.saved, now)
        elif download.closed:
            self._on_end(None, now)
        else:
            # With every piece in hand it is only waiting for its own disk, which no seeder could hasten.
            # Nor could one hasten a download that the user's limit holds back.
            checking = download.store is not None and download.verified_bytes == download.total_bytes
            # Chunks count too: on a thin line a manifest or a piece can take minutes to become whole.
            progress = download.verified_bytes, download.fetch.table.received_chunks if download.fetch else 0
            if checking or download.is_throttled(now) or progress != self._progress:
                self._progress, self.moved_at = progress, now
            self._timer.set(now + WATCH_INTERVAL)

    def _fail(self, message: str, now: float) -> None:
        self.close(now)
        labels = {"task": self._task} if self._task else {}
        self._user.host.report("failed", link=str(self._uri), message=message, **labels)
        self._on_end(None, now)
