"""Reads pieces for the page's player. A file that was not chosen for download is viewed, and not stored."""

from collections.abc import Callable
from functools import partial

from lanternfish.client.client import Client
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.errands import Viewer
from lanternfish.manifest import Manifest, verify_piece
from lanternfish.runtime.errors import Refused
from lanternfish.store import Damaged

POLL_INTERVAL = 0.1
KEEP_WARM = 60  # a viewer keeps its connections for this long after it was last read
MAX_VIEWERS = 4  # each keeps pieces in memory; the one that was read longest ago makes way


class Player:
    """Every parcel is checked against the manifest that its response began with, wherever it was read."""

    def __init__(self, client: Client, find: Callable[[str], TransferTask]) -> None:
        self._client = client
        self._host = client.host
        self._find = find
        self._viewers: dict[str, Viewer] = {}  # by link, the least recently read first
        self._timer = client.host.timer(partial(self._close_viewers, 0))

    async def manifest(self, id: str) -> Manifest:
        if manifest := self._find(id).manifest:
            return manifest
        raise Refused("Its list of files has not arrived yet. Try again shortly.")

    async def parcel(self, id: str, manifest: Manifest, file: int, coming: list[int]) -> bytes:
        """Waits for the first of these pieces, and has the others fetched next."""
        link = str(manifest.uri)
        while True:
            if (task := self._find(id)).link != link:
                raise Refused("The collection has changed.")
            chosen = task.request.files if isinstance(task, DownloadTask) else None
            if chosen is not None and file not in chosen:
                parcel = await self._view(manifest, coming)
            else:
                parcel = await task.parcel(coming)
            if parcel is not None:
                if await self._host.job("playback", partial(verify_piece, manifest, coming[0], parcel)):
                    raise Damaged(coming[:1])
                return parcel
            await self._host.sleep(POLL_INTERVAL)

    async def _view(self, manifest: Manifest, coming: list[int]) -> bytes | None:
        link = str(manifest.uri)
        self._viewers[link] = viewer = self._viewers.pop(link, None) or Viewer(self._client, link, manifest)
        self._close_viewers(MAX_VIEWERS, self._host.now)
        self._timer.set(self._host.now + KEEP_WARM)
        try:
            return await viewer.parcel(coming, KEEP_WARM / 2)
        except TimeoutError:
            return None
        except Refused:
            if self._viewers.get(link) is viewer:
                self._viewers.pop(link).close(self._host.now)
            raise

    def _close_viewers(self, spared: int, now: float) -> None:
        while len(self._viewers) > spared:
            self._viewers.pop(next(iter(self._viewers))).close(now)
