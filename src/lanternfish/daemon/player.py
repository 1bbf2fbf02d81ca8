"""Reads collections by link, so that the web page can preview files without starting a download.

A piece is read from the local disk if it is there, or else from a running download of the collection.
Otherwise a `OnDemandPieceFetcher` fetches it, and keeps it only in memory.
"""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import Any

from lanternfish.client.client import Client
from lanternfish.client.events import WaitingEvent
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.mirror import MirrorTask
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.daemon.stopped_mirrors import StoppedMirrors
from lanternfish.daemon.viewers import POLL_INTERVAL_S, Viewers
from lanternfish.host import PathQueue
from lanternfish.library.own_links import has_ended_anonymous_link, is_issued_anonymously
from lanternfish.manifest import PIECE_SIZE, Manifest, ShareUri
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

PATIENCE_S = 30  # For a list of files, and for one attempt to fetch a piece.
SHARED_LEAD_PIECES = 16  # How far a download fetches ahead for each of several readers.
# Beside the viewed pieces, the lists of files may take this share of as much memory again. Beyond that, the
# least recently used are dropped, but one is kept for each collection that can be viewed at once.
MANIFEST_CACHE_FRACTION = 0.25
MANIFEST_MEMORY_FACTOR, MANIFEST_OVERHEAD_BYTES = 8, 2000  # What a parsed one takes, by its encoded size.

NO_MANIFEST_MESSAGE = "The collection's list of files has not arrived yet. Try again shortly."


class PlaybackPieceReader:
    """Supplies verified pieces of any collection to the web page, from disk or from the network."""

    def __init__(self, client: Client, link_of: Callable[[str], str | None]) -> None:
        """`link_of` takes a link or a transfer's id, and returns the link to which it currently refers."""
        self._client = client
        self._host = client.host
        self._link_of = link_of
        self._viewers = Viewers(client)
        self._stopped_mirrors = StoppedMirrors(client)
        self._manifests: dict[str, Manifest] = {}  # By link, least recently used first.
        self._manifest_bytes = 0
        self._awaited: list[tuple[ShareUri, list[int]]] = []  # The pieces of each read in progress.

    @property
    def cache_pieces(self) -> int:
        """How many viewed pieces are kept in memory."""
        return self._client.viewed_pieces.capacity

    def make_room(self, cache_bytes: int, collections: int) -> None:
        """Sets the size of the cache, and how many collections are read at once, for a gateway's visitors."""
        self._client.viewed_pieces.capacity = cache_bytes // PIECE_SIZE
        self._viewers.places = collections

    def downloads_of_link(self, link: str) -> list[DownloadTask]:
        return [task for task in self.transfers_of_link(link) if isinstance(task, DownloadTask)]

    def transfers_of_link(self, link: str) -> list[TransferTask]:
        """The downloads and shares of this collection, newest first."""
        return [task for task in reversed(self._client.transfers.values()) if task.link == link]

    async def describe_link(
        self, link: str, patience: float, suspension: WaitingEvent | None = None
    ) -> dict[str, Any]:
        """Under a `suspension` of the network, it looks only in the home, and gives that as the reason."""
        manifest = await self._find_manifest(link, patience, is_offline=bool(suspension))
        wait = suspension or self._viewers.wait_reason(link)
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
        if (link := self._link_of(id)) and (manifest := await self._find_manifest(link, PATIENCE_S)):
            return manifest
        raise Refused(NO_MANIFEST_MESSAGE)

    async def fetch_piece(
        self,
        id: str,
        manifest: Manifest,
        file: int,
        coming: list[int],
        *,
        shows_damage: bool = True,
        may_hurry: bool = True,
    ) -> bytes:
        """Waits for the first piece in `coming`, and returns it. The rest are read ahead.

        Every source has verified it against this link's manifest: a disk at this read, a seeder on arrival.

        With `shows_damage`, an altered piece on this disk is an error, so that its owner learns of it.
        """
        self._awaited.append(awaited := (manifest.uri, coming))
        link = str(manifest.uri)
        try:
            while id == link or self._link_of(id) == link:
                if (parcel := await self._read(manifest, file, coming, shows_damage, may_hurry)) is not None:
                    return parcel
                if id == link and not self._may_arrive(link):
                    break
                await self._host.sleep(POLL_INTERVAL_S)
        finally:
            self._awaited.remove(awaited)
        raise Refused("The collection has changed while it was being read. Open the file again.")

    def _may_arrive(self, link: str) -> bool:
        """A link of the home's own that has ended is not looked up, so it has no source left."""
        has_source = self._client.seeds.roots_of(link) or self.downloads_of_link(link)
        return bool(has_source or self.may_look_up(link))

    def progress_of(self, link: str) -> object:
        """Returns a value that changes whenever some of the collection arrives."""
        stored = [len(task.contents.stored_pieces()) for task in self.downloads_of_link(link)]
        return self._viewers.heard_at(link), stored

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
            if previews := task.store_of_previews(link):
                yield previews

    async def _find_manifest(
        self, link: str, patience: float, *, is_offline: bool = False
    ) -> Manifest | None:
        for task in self.downloads_of_link(link):
            if not (task.manifest or task.is_running):
                task.contents.load_manifest_and_pieces(self._host.now)
                await wait_for_disk_jobs(self._host, ShareUri.parse(link))
        is_coming = any(task.contents.is_at_work for task in self.downloads_of_link(link))
        if manifest := self._manifests.get(link):
            return self._remember(link, manifest)
        if not self.manifest_if_known(link):
            for copy in await self._stopped_mirrors.copies_of(link):
                return self._remember(link, copy.pieces.manifest)
        if self.manifest_if_known(link) or not self.may_look_up(link) or is_coming or is_offline:
            return await self._client.news.wait_until(partial(self.manifest_if_known, link), patience)
        manifest = await self._viewers.ask(link, None, OnDemandPieceFetcher.fetch_manifest, patience)
        return manifest and self._remember(link, manifest)

    def _remember(self, link: str, manifest: Manifest) -> Manifest:
        def size(one: Manifest) -> int:
            return one.uri.manifest_size * MANIFEST_MEMORY_FACTOR + MANIFEST_OVERHEAD_BYTES

        if not self._manifests.pop(link, None):
            self._manifest_bytes += size(manifest)
        self._manifests[link] = manifest
        budget = self.cache_pieces * PIECE_SIZE * MANIFEST_CACHE_FRACTION
        while self._manifest_bytes > budget and len(self._manifests) > self._viewers.places:
            self._manifest_bytes -= size(self._manifests.pop(next(iter(self._manifests))))
        return manifest

    async def _read(
        self, manifest: Manifest, file: int, coming: list[int], shows_damage: bool, may_hurry: bool = True
    ) -> bytes | None:
        link = str(manifest.uri)
        failure: Exception | None = None
        if shared_path := self._client.seeds.served_files(link):
            try:
                read = partial(shared_path.read_piece, coming[0])
                return await self._host.await_job_unless_silent(f"playback {id(shared_path)}", read)
            except (DamagedPiecesError, StoreError, OSError) as error:
                if shows_damage:
                    raise
                failure = error
        for store, queue in self._mirrored_stores(link):
            # The store is closed on this queue. A piece that the mirror has lost is fetched like any other.
            with contextlib.suppress(DamagedPiecesError, StoreError, OSError):
                read = partial(store.read_piece, coming[0])
                return await self._host.await_job_unless_silent(queue, read)
        for copy in await self._stopped_mirrors.copies_of(link):
            with contextlib.suppress(DamagedPiecesError, StoreError, OSError):
                read = partial(copy.pieces.read_piece, coming[0])
                return await self._host.await_job_unless_silent(copy.queue, read)
        for task in self.downloads_of_link(link):
            if task.contents.can_supply_piece(file, coming[0]):
                try:
                    return await task.contents.read_piece_for_playback(
                        self._with_others(manifest.uri, coming)
                    )
                except (DamagedPiecesError, StoreError, OSError) as error:
                    # A piece of a deleted file is fetched like any other.
                    look = partial(_lacks_a_file, task.path, manifest, coming[0])
                    is_shown = shows_damage and isinstance(error, DamagedPiecesError)
                    if is_shown and not await self._host.await_blocking_job(
                        PathQueue("playback", task.path), look
                    ):
                        raise
        if not self.may_look_up(link, has_failed=bool(failure)):
            if failure:
                raise failure
            return None
        viewed = [self._client.viewed_pieces.get(manifest.uri, piece) for piece in coming]
        if None not in viewed:  # No seeder need be sought, or told that the collection is being read again.
            return viewed[0]
        ask = partial(
            self._viewers.ask,
            link,
            manifest,
            lambda one, left: one.fetch_piece(coming, left, may_hurry=may_hurry),
        )
        if viewed[0] is None:
            return await ask(PATIENCE_S)
        with contextlib.suppress(Refused):  # A piece that is at hand does not depend on the reading ahead.
            await ask(0)
        return viewed[0]

    def _with_others(self, uri: ShareUri, coming: list[int]) -> list[int]:
        """A download has one list of urgent pieces, so that must have the next few of every reader."""
        others = [pieces for its, pieces in self._awaited if its == uri and pieces != coming]
        shares = (pieces[: SHARED_LEAD_PIECES if others else None] for pieces in (coming, *others))
        return [*dict.fromkeys(piece for turn in zip_longest(*shares) for piece in turn if piece is not None)]

    def may_look_up(self, link: str, *, has_failed: bool = False) -> bool:
        """Whether the network may be asked for a collection. That could identify its hidden publisher.

        A home has nothing to hide about a link that it gave out publicly, or that it first downloaded.
        """
        seeds = (self._client.seeds.get(root, link) for root in self._client.seeds.roots_of(link))
        if not has_failed and any(seed and not seed.refusal for seed in seeds):
            return False  # It is about to be served from here.
        issued = [
            one for path in self._client.choices.paths.values() for one in path.links if one.link == link
        ]
        return not any(map(is_issued_anonymously, issued)) if issued else not self._is_own(link)

    def _is_own(self, link: str) -> bool:
        """Whether this home shares or publishes the collection, or has done so."""
        choices = self._client.choices
        return (
            any(listing.link == link for listing in choices.listings)
            or any(issued.link == link for path in choices.paths.values() for issued in path.links)
            or has_ended_anonymous_link(choices, link)
            or any(not isinstance(task, DownloadTask) for task in self.transfers_of_link(link))
        )


def _lacks_a_file(folder: str, manifest: Manifest, piece: int) -> bool:
    """Whether one of the files that a piece covers is absent from a download's folder."""
    saved = LocalCollection(join_manifest_path(Path(folder), manifest.name), manifest, ())
    return not all(LOCAL_DISK.stat(saved.path_of(span.file)) for span in manifest.file_spans(piece))
