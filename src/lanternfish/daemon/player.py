"""Reads collections for the page, by their links. Looking at one begins no transfer and stores nothing.

A piece comes from this computer if it is here, from the download that is fetching it if there is one, and
otherwise from a `Viewer`, which keeps it in memory only.
"""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from lanternfish.client.client import Client
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.errands import Viewer
from lanternfish.host import ignore
from lanternfish.manifest import Manifest, ShareUri, verify_piece
from lanternfish.runtime.errors import Refused
from lanternfish.store import DamagedPieces
from lanternfish.swarm.download import store_queue

POLL_INTERVAL = 0.1
KEEP_WARM = 60  # a viewer keeps its connections for this long after it was last read
MAX_VIEWERS = 4  # each keeps pieces in memory; the one that was read longest ago makes way
MAX_MANIFESTS = 4  # that viewers have fetched, kept after they close; the oldest makes way

NOT_LISTED = "Its list of files has not arrived yet. Try again shortly."


class Player:
    """Every parcel is checked against the manifest that its response began with, wherever it was read."""

    def __init__(self, client: Client, link_of: Callable[[str], str | None]) -> None:
        """`link_of` is given a link or a transfer's id, and returns the link that it now stands for."""
        self._client = client
        self._host = client.host
        self._link_of = link_of
        self._viewers: dict[str, Viewer] = {}  # by link, the least recently read first
        self._read_at: dict[str, float] = {}  # when each viewer was last lent out
        self._manifests: dict[str, Manifest] = {}  # by link, the oldest first
        self._timer = client.host.timer(self._close_viewers)

    def transfers(self, link: str) -> list[TransferTask]:
        """The downloads and shares of this collection, newest first."""
        return [task for task in reversed(self._client.transfers.values()) if task.link == link]

    async def look(self, link: str, patience: float) -> dict[str, Any]:
        manifest = await self._find_manifest(link, patience)
        wait = self._viewers[link].waiting if link in self._viewers else None
        return {
            "link": link,
            "name": manifest and manifest.name,
            "file_count": manifest and len(manifest.files),
            "total_bytes": manifest and manifest.total_bytes,
            "transfer": next((task.id for task in self.transfers(link)), None),
            "yours": self._is_own(link),
            "waiting": wait and {"stage": wait.stage, "cause": wait.cause, "retry_s": wait.retry_s},
        }

    async def manifest(self, id: str) -> Manifest:
        if (link := self._link_of(id)) and (manifest := await self._find_manifest(link, KEEP_WARM / 2)):
            return manifest
        raise Refused(NOT_LISTED)

    async def parcel(self, id: str, manifest: Manifest, file: int, coming: list[int]) -> bytes:
        """Waits for the first of these pieces, and has the others fetched next."""
        while self._link_of(id) == str(manifest.uri):
            if (parcel := await self._read(manifest, file, coming)) is not None:
                if await self._host.job("playback", partial(verify_piece, manifest, coming[0], parcel)):
                    raise DamagedPieces(coming[:1])
                return parcel
            await self._host.sleep(POLL_INTERVAL)
        raise Refused("The collection has changed.")

    def known_manifest(self, link: str) -> Manifest | None:
        if shared_path := self._client.seeds.serving(link):
            return shared_path.manifest
        manifests = (task.manifest for task in self.transfers(link))
        return next(filter(None, manifests), self._manifests.get(link))

    async def _find_manifest(self, link: str, patience: float) -> Manifest | None:
        tasks = self.transfers(link)
        for task in tasks:
            if isinstance(task, DownloadTask) and not (task.manifest or task.running):
                task.look_inside(self._host.now)
                await self._host.job(store_queue(ShareUri.parse(link)), ignore)  # until it has looked
        if self.known_manifest(link) or self._is_own(link) or any(task.running for task in tasks):
            return await self._client.news.until(partial(self.known_manifest, link), patience)
        with contextlib.suppress(TimeoutError), self._viewing(link, None) as viewer:
            self._manifests[link] = await viewer.manifest(patience)
            if len(self._manifests) > MAX_MANIFESTS:
                del self._manifests[next(iter(self._manifests))]
        return self._manifests.get(link)

    async def _read(self, manifest: Manifest, file: int, coming: list[int]) -> bytes | None:
        link = str(manifest.uri)
        if shared_path := self._client.seeds.serving(link):
            return await self._host.job("playback", partial(shared_path.read, coming[0]))
        for task in self.transfers(link):
            if isinstance(task, DownloadTask) and task.supplies(file, coming[0]):
                return await task.parcel(coming)
        if not self._is_own(link):
            with contextlib.suppress(TimeoutError), self._viewing(link, manifest) as viewer:
                return await viewer.parcel(coming, KEEP_WARM / 2)
        return None

    def _is_own(self, link: str) -> bool:
        """What the home shares is never looked for on the network, where asking might point to its owner."""
        choices = self._client.choices
        return (
            any(listing.link == link for listing in (choices.edition.listings if choices.edition else ()))
            or any(issued.link == link for path in choices.paths.values() for issued in path.links)
            or any(not isinstance(task, DownloadTask) for task in self.transfers(link))
        )

    @contextlib.contextmanager
    def _viewing(self, link: str, manifest: Manifest | None) -> Iterator[Viewer]:
        """Lends out the link's viewer. One that fails is closed, so that the next request starts afresh."""
        viewer = self._viewers.pop(link, None) or Viewer(self._client, link, manifest)
        self._viewers[link] = viewer
        self._read_at[link] = self._host.now
        self._close_viewers(self._host.now)
        try:
            yield viewer
        except Refused:
            if self._viewers.get(link) is viewer:
                self._close_viewer(link, self._host.now)
            raise

    def _close_viewers(self, now: float) -> None:
        """Closes those that are too many or have been idle too long, and sets the timer for the next."""
        for link in list(self._viewers):
            if len(self._viewers) <= MAX_VIEWERS and (expiry := self._read_at[link] + KEEP_WARM) > now:
                self._timer.set(expiry)
                return
            self._close_viewer(link, now)

    def _close_viewer(self, link: str, now: float) -> None:
        del self._read_at[link]
        self._viewers.pop(link).close(now)
