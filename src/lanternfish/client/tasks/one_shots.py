"""Short operations that a command waits for. Each reports its events through its `OneShotTask`."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from lanternfish.client.events import FileListReceived, event_from_json
from lanternfish.client.task import OneShotTask, TaskContext, close_on_exit
from lanternfish.client.tasks.fetching import AwaitableDownload
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.library.own_links import load_anonymous_manifest
from lanternfish.library.validation import normalise_share_link
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import SwarmSizeQuery
from lanternfish.rendezvous.messages import TopicTally
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, Disk, DownloadDestination
from lanternfish.store.destination import NoDestination
from lanternfish.swarm.download import OnDemandFetcher, disk_job_queue_name
from lanternfish.swarm.wait import WaitReason

OneShotCoroutineFunction = Callable[[OneShotTask], Awaitable[object]]
ResultT = TypeVar("ResultT")


async def run_to_end(client: TaskContext, work: OneShotCoroutineFunction) -> OneShotTask:
    """Runs a one-shot task, and returns it once it has finished. Raises Refused if it fails."""
    task = client.start_one_shot(work, None)
    try:
        await client.news.wait_until(lambda: task.is_finished or task.error)
        if task.error:
            raise task.refusal_for(task.error)
        return task
    finally:
        client.release_one_shot(task, client.host.now)


async def list_files(uri: ShareUri, one_shot: OneShotTask) -> None:
    load = partial(load_anonymous_manifest, database := one_shot.client.library.database, str(uri))
    if not (manifest := await one_shot.host.await_blocking_job("listing", load)) or database.is_unconfirmed:
        await one_shot.use_download_guards()
        with await AwaitableDownload.open_destination_and_start(
            one_shot.client.user_node, uri, NoDestination, "listing", files=[], task=one_shot.id
        ) as fetching:
            manifest = await fetching.news.wait_until(lambda: fetching.download.manifest)
    assert manifest
    one_shot.emit_event(
        FileListReceived(manifest.name, [("/".join(file.path), file.size) for file in manifest.files])
    )


class PatienceExhaustedError(Refused):
    """Raised when a repair has waited for a seeder for as long as it was allowed to."""


async def fetch_copies(
    uri: ShareUri,
    folder: Path,
    files: Sequence[int],
    patience: float,
    one_shot: OneShotTask,
    disk: Disk = LOCAL_DISK,
) -> None:
    await one_shot.use_download_guards()
    claim, queue = partial(DownloadDestination, uri, folder, disk=disk), disk_job_queue_name(uri, folder)
    with await AwaitableDownload.open_destination_and_start(
        one_shot.client.user_node, uri, claim, queue, files=files, task=one_shot.id
    ) as fetching:
        if not await fetching.wait_until_saved(lambda: fetching.idle_s() > patience):
            raise (Refused if fetching.download.closed else PatienceExhaustedError)(
                "the files were not repaired, because no intact copy could be reached; try again later"
            )
    # Wait until the download has closed its files, after which the caller may move the copies.
    await one_shot.host.await_blocking_job(queue, no_op_callback)


async def ping(uri: ShareUri, interval: float, last_seq: int, one_shot: OneShotTask) -> None:
    """Pings a seeder until the task is stopped."""

    def report(event: str, **fields: object) -> None:
        one_shot.emit_event(event_from_json({"event": event} | fields))

    await one_shot.use_download_guards()
    host = one_shot.host
    with close_on_exit(host, one_shot.client.user_node.ping(uri, interval, host.now)) as pinger:
        pinger.report, pinger.seq = report, last_seq
        await host.wait_until_cancelled()


async def query_tallies(
    user: UserNode, side: Side, uris: Sequence[ShareUri]
) -> dict[ShareUri, list[TopicTally]]:
    """Returns the ring relays' counts of seeders and recent downloads for each collection."""
    host, circuits = user.host, user.circuit_manager(side)
    return await host.await_callback(
        lambda done: SwarmSizeQuery(host, circuits, user.directory_client, uris, host.now, done)
    )


class OnDemandPieceFetcher:
    """Fetches pieces as they are needed for viewing or playback, without storing or downloading the file."""

    def __init__(self, client: TaskContext, link: str, manifest: Manifest | None = None) -> None:
        self._client = client
        self._uri = ShareUri.parse(link)
        self._known_manifest = manifest
        self._pieces: OnDemandFetcher | None = None
        self.task = client.start_one_shot(self._run)

    def close(self, now: float) -> None:
        self._client.release_one_shot(self.task, now)

    @property
    def wait_reason(self) -> WaitReason | None:
        """The reason that no data is arriving, or None if nothing is known to be wrong."""
        return self._pieces.wait_reason(self._client.host.now) if self._pieces else None

    @property
    def received_chunks(self) -> int:
        return self._pieces.received_chunks if self._pieces else 0

    async def while_data_arrives(self, attempt: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """Repeats an attempt that has timed out, unless nothing at all arrived during it."""
        while True:
            received = self.received_chunks
            try:
                return await attempt()
            except TimeoutError:
                if self.received_chunks == received:
                    raise

    async def fetch_manifest(self, patience: float) -> Manifest:
        """Waits for the collection's manifest.

        Raises `TimeoutError` after `patience` seconds, or `Refused` if the viewer has stopped.
        """
        if not await self._client.news.wait_until(
            lambda: (pieces := self._source()) and pieces.manifest, patience
        ):
            raise self._timeout()
        assert self._pieces and self._pieces.manifest
        return self._pieces.manifest

    async def fetch_piece(self, coming: Sequence[int], patience: float, *, may_hurry: bool = True) -> bytes:
        """Waits for the first of the `coming` pieces and returns it. The others are prefetched.

        Raises the same exceptions as `fetch_manifest`.
        """

        def arrived() -> bytes | None:
            pieces = self._source()
            assert pieces
            pieces.want_pieces(coming, self._client.host.now, may_hurry=may_hurry)
            return pieces.cached_parcel(coming[0])

        await self.fetch_manifest(patience)
        try:
            await self._client.news.wait_until(lambda: arrived() is not None, patience)
        finally:
            # If the caller timed out or was cancelled, cancel its prefetches. Other callers are woken, so
            # that they request any of those pieces that they still need.
            if self._pieces and self._pieces.cached_parcel(coming[0]) is None:
                self._pieces.drop_unrequested_pieces(coming[1:])
                self._client.news.notify()
        if (parcel := arrived()) is None:
            raise self._timeout()
        return parcel

    async def _run(self, one_shot: OneShotTask) -> None:
        pieces = self._client.user_node.open_on_demand_fetcher(
            self._uri, one_shot.host.now, self._client.news.notify, self._known_manifest
        )
        with close_on_exit(one_shot.host, pieces) as self._pieces:
            await one_shot.host.wait_until_cancelled()

    def _source(self) -> OnDemandFetcher | None:
        if refusal := (self._pieces and self._pieces.refusal) or self.task.error:
            raise Refused(refusal)
        if self.task.id not in self._client.one_shot_tasks:
            raise Refused("Viewing of this collection has been stopped.")
        return self._pieces

    def _timeout(self) -> TimeoutError:
        return TimeoutError(wait.cause if (wait := self.wait_reason) else "nothing has arrived")


def parse_share_link(link: str) -> ShareUri:
    return ShareUri.parse(normalise_share_link(link))
