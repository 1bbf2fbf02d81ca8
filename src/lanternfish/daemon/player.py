"""Reads collections by link, so that the web page can preview files without starting a download.

A piece is read from the local disk if it is there, or else from a running download of the collection.
Otherwise a `OnDemandPieceFetcher` fetches it, and keeps it only in memory.
"""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from lanternfish.client.client import Client
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.mirror import MirrorTask
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.host import PathQueue
from lanternfish.manifest import PIECE_SIZE, Manifest, ShareUri, verify_piece
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    DamagedPiecesError,
    LocalCollection,
    PieceStore,
    StoreError,
    join_manifest_path,
)
from lanternfish.swarm.download import wait_for_disk_jobs

POLL_INTERVAL_S = 0.1
# A viewer keeps its connections to seeders for this many seconds after its last read.
ON_DEMAND_FETCHER_IDLE_TIMEOUT_S = 60
# The most collections previewed at once. Each viewer holds circuits open, so the least recently read is
# closed. While all are in use, a request for another collection waits. As many manifests are cached.
MAX_ON_DEMAND_FETCHERS = 4

NO_MANIFEST_MESSAGE = "The collection's list of files has not arrived yet. Try again shortly."


class PlaybackPieceReader:
    """Supplies verified pieces of any collection to the web page, from disk or from the network."""

    def __init__(self, client: Client, link_of: Callable[[str], str | None]) -> None:
        """`link_of` takes a link or a transfer's id, and returns the link to which it currently refers."""
        self._client = client
        self._host = client.host
        self._link_of = link_of
        self._max_viewers = MAX_ON_DEMAND_FETCHERS
        self._viewers: dict[
            str, OnDemandPieceFetcher
        ] = {}  # The open viewers by link, least recently read first.
        self._read_at: dict[str, float] = {}  # When each viewer was last used, by link.
        self._in_use: list[OnDemandPieceFetcher] = []  # The viewer of each request in progress.
        self._manifests: dict[str, Manifest] = {}  # The manifests fetched for previews by link, oldest first.
        self._timer = client.host.timer(self._close_viewers)

    @property
    def cache_pieces(self) -> int:
        """How many viewed pieces are kept in memory."""
        return self._client.viewed_pieces.capacity

    def make_room(self, cache_bytes: int, collections: int) -> None:
        """Sets the size of the cache, and how many collections are read at once, for a gateway's visitors."""
        self._client.viewed_pieces.capacity = cache_bytes // PIECE_SIZE
        self._max_viewers = collections

    def downloads_of_link(self, link: str) -> list[DownloadTask]:
        return [task for task in self.transfers_of_link(link) if isinstance(task, DownloadTask)]

    def transfers_of_link(self, link: str) -> list[TransferTask]:
        """The downloads and shares of this collection, newest first."""
        return [task for task in reversed(self._client.transfers.values()) if task.link == link]

    async def describe_link(self, link: str, patience: float) -> dict[str, Any]:
        manifest = await self._find_manifest(link, patience)
        wait = self._viewers[link].wait_reason if link in self._viewers else None
        return {
            "link": link,
            "name": manifest and manifest.name,
            "file_count": manifest and len(manifest.files),
            "total_bytes": manifest and manifest.total_bytes,
            "transfer": next((task.id for task in self.transfers_of_link(link)), None),
            "yours": self._is_own(link),
            "waiting": wait and {"stage": wait.stage, "cause": wait.cause, "retry_s": wait.retry_s},
        }

    async def fetch_manifest(self, id: str) -> Manifest:
        if (link := self._link_of(id)) and (
            manifest := await self._find_manifest(link, ON_DEMAND_FETCHER_IDLE_TIMEOUT_S / 2)
        ):
            return manifest
        raise Refused(NO_MANIFEST_MESSAGE)

    async def fetch_piece(self, id: str, manifest: Manifest, file: int, coming: list[int]) -> bytes:
        """Waits for the first piece in `coming`, verifies it and returns it. The rest are read ahead."""
        while self._link_of(id) == str(manifest.uri):
            if (parcel := await self._read(manifest, file, coming)) is not None:
                if await self._host.await_blocking_job(
                    "playback", partial(verify_piece, manifest, coming[0], parcel)
                ):
                    raise DamagedPiecesError(coming[:1])
                return parcel
            await self._host.sleep(POLL_INTERVAL_S)
        raise Refused("The collection has changed while it was being read. Open the file again.")

    def manifest_if_known(self, link: str) -> Manifest | None:
        if shared_path := self._client.seeds.served_files(link):
            return shared_path.manifest
        for store, _ in self._mirrored_stores(link):
            return store.manifest
        manifests = (task.manifest for task in self.transfers_of_link(link))
        return next(filter(None, manifests), self._manifests.get(link))

    def _mirrored_stores(self, link: str) -> Iterator[tuple[PieceStore, str]]:
        """Yields the store of each mirror's complete copy of a collection, with its job queue."""
        for task in [one for one in self._client.transfers.values() if isinstance(one, MirrorTask)]:
            if task.may_write_to_collection(link) and (store := task.store_of(uri := ShareUri.parse(link))):
                yield store, task.job_queue_of_copy(uri)

    async def _find_manifest(self, link: str, patience: float) -> Manifest | None:
        for task in self.downloads_of_link(link):
            if not (task.manifest or task.is_running):
                task.contents.load_manifest_and_pieces(self._host.now)
                await wait_for_disk_jobs(self._host, ShareUri.parse(link))
        is_coming = any(task.contents.is_at_work for task in self.downloads_of_link(link))
        if self.manifest_if_known(link) or self._is_own(link) or is_coming:
            return await self._client.news.wait_until(partial(self.manifest_if_known, link), patience)
        deadline = self._host.now + patience
        while not self._has_room_for(link):
            if self._host.now >= deadline:
                return None
            await self._host.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(TimeoutError), self._viewing(link, None) as viewer:
            self._manifests[link] = await viewer.fetch_manifest(max(0, deadline - self._host.now))
            if len(self._manifests) > self._max_viewers:
                del self._manifests[next(iter(self._manifests))]
        return self._manifests.get(link)

    async def _read(self, manifest: Manifest, file: int, coming: list[int]) -> bytes | None:
        link = str(manifest.uri)
        if shared_path := self._client.seeds.served_files(link):
            return await self._host.await_blocking_job(
                f"playback {id(shared_path)}", partial(shared_path.read_piece, coming[0])
            )
        for store, queue in self._mirrored_stores(link):
            # The store is closed on this queue. A piece that the mirror has lost is fetched like any other.
            with contextlib.suppress(DamagedPiecesError, StoreError, OSError):
                read = partial(store.read_piece, coming[0])
                return await self._host.await_job_unless_silent(queue, read)
        for task in self.downloads_of_link(link):
            if task.contents.can_supply_piece(file, coming[0]):
                try:
                    return await task.contents.read_piece_for_playback(coming)
                except (DamagedPiecesError, StoreError, OSError) as error:
                    # A piece of a deleted file is fetched like any other, but damage is not covered up.
                    look = partial(_lacks_a_file, task.path, manifest, coming[0])
                    if isinstance(error, DamagedPiecesError) and not await self._host.await_blocking_job(
                        PathQueue("playback", task.path), look
                    ):
                        raise
        if self._is_own(link):
            return None
        viewed = [self._client.viewed_pieces.get(manifest.uri, piece) for piece in coming]
        if None not in viewed:  # No seeder need be sought, or told that the collection is being read again.
            return viewed[0]
        if self._has_room_for(link):
            with contextlib.suppress(TimeoutError), self._viewing(link, manifest) as viewer:
                return await viewer.fetch_piece(coming, ON_DEMAND_FETCHER_IDLE_TIMEOUT_S / 2)
        return None

    def _is_own(self, link: str) -> bool:
        """Whether this node shares the collection.

        Such a collection is never looked up on the network, because the lookup could identify its publisher.
        """
        choices = self._client.choices
        return (
            any(
                listing.link == link
                for listing in (choices.published_edition.listings if choices.published_edition else ())
            )
            or any(issued.link == link for path in choices.paths.values() for issued in path.links)
            or any(not isinstance(task, DownloadTask) for task in self.transfers_of_link(link))
        )

    def _idle_links(self) -> list[str]:
        return [link for link, viewer in self._viewers.items() if viewer not in self._in_use]

    def _has_room_for(self, link: str) -> bool:
        return link in self._viewers or len(self._viewers) < self._max_viewers or bool(self._idle_links())

    @contextlib.contextmanager
    def _viewing(self, link: str, manifest: Manifest | None) -> Iterator[OnDemandPieceFetcher]:
        """Yields the viewer for a link. A viewer that fails is closed, so the next request gets a new one."""
        viewer = self._viewers.pop(link, None) or OnDemandPieceFetcher(self._client, link, manifest)
        if len(self._viewers) >= self._max_viewers:
            self._close_viewer(self._idle_links()[0], self._host.now)
        self._viewers[link] = viewer
        self._read_at[link] = self._host.now
        self._close_viewers(self._host.now)
        self._in_use.append(viewer)
        try:
            yield viewer
        except Refused:
            if self._viewers.get(link) is viewer:
                self._close_viewer(link, self._host.now)
            raise
        finally:
            self._in_use.remove(viewer)

    def _close_viewers(self, now: float) -> None:
        """Closes idle viewers, and sets the timer for the next viewer to expire."""
        for link in list(self._viewers):
            if (expiry := self._read_at[link] + ON_DEMAND_FETCHER_IDLE_TIMEOUT_S) > now:
                self._timer.set(expiry)
                return
            self._close_viewer(link, now)

    def _close_viewer(self, link: str, now: float) -> None:
        del self._read_at[link]
        self._viewers.pop(link).close(now)


def _lacks_a_file(folder: str, manifest: Manifest, piece: int) -> bool:
    """Whether one of the files that a piece covers is absent from a download's folder."""
    saved = LocalCollection(join_manifest_path(Path(folder), manifest.name), manifest, ())
    return not all(LOCAL_DISK.stat(saved.path_of(span.file)) for span in manifest.file_spans(piece))
