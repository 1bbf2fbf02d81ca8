"""A download that a program waits for, and not a person."""

from collections.abc import Callable, Collection
from pathlib import Path

from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.store import Destination, StoreError
from lanternfish.swarm.download import Download

QUEUE = "orders"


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
        public: bool = False,
        files: Collection[int] | None = None,
        largest: int | None = None,
        task: str | None = None,
    ) -> None:
        self._placed_at = now
        self._user = user
        self._uri = uri
        self._on_end = on_end
        self._seed = seed
        self._public = public
        self._files = files
        self._largest = largest
        self._task = task
        self._download: Download | None = None
        self._closed = False
        self._bell = user.host.timer(self._on_news)
        user.host.run(QUEUE, claim, self._on_claimed, self._on_refused)

    @property
    def moved_at(self) -> float:
        """When it last made progress, or was held up by our own disk or limit, which no seeder could help."""
        return self._download.active_at if self._download else self._placed_at

    @property
    def verified_bytes(self) -> int:
        return self._download.verified_bytes if self._download else 0

    def close(self, now: float) -> None:
        self._closed = True
        self._bell.close()
        if self._download:
            self._download.close(now)

    def _on_claimed(self, destination: Destination, now: float) -> None:
        if self._closed:
            self._user.host.run(QUEUE, destination.close, ignore)
            return
        self._download = self._user.get(
            self._uri,
            destination,
            now,
            seed=self._seed,
            public=self._public,
            files=self._files,
            task=self._task,
        )
        self._download.bell = self._bell

    def _on_refused(self, error: Exception, now: float) -> None:
        if not isinstance(error, StoreError | OSError):
            raise error
        if not self._closed:
            self._fail(str(error), now)

    def _on_news(self, now: float) -> None:
        download = self._download
        assert download
        if download.manifest and self._largest is not None and download.manifest.total_bytes > self._largest:
            self._fail(f"{download.manifest.name} is larger than it may be", now)
        elif download.saved:
            self._bell.close()
            if not self._seed:
                self.close(now)
            self._on_end(download.saved, now)
        elif download.closed:
            self._on_end(None, now)

    def _fail(self, message: str, now: float) -> None:
        self.close(now)
        labels = {"task": self._task} if self._task else {}
        self._user.host.report("failed", link=str(self._uri), message=message, **labels)
        self._on_end(None, now)
