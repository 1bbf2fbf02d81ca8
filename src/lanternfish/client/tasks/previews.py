"""Makes previews for a new edition, and keeps them at a mirror. `seeds.py` serves a publisher's own."""

import contextlib
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from lanternfish.archive.catalogue import Previews
from lanternfish.archive.covers import MAX_COVER_SOURCE_IMAGE_BYTES
from lanternfish.archive.previews import PREVIEWS_FOLDER, PreviewCache, pictures_in
from lanternfish.client.events import HashingStarted
from lanternfish.client.task import Task
from lanternfish.client.tasks.catalogue_mirror import (
    MIRROR_REVIEW_INTERVAL_S,
    MIRROR_STALL_TIMEOUT_S,
    CatalogueMirror,
)
from lanternfish.client.tasks.fetching import AwaitableDownload
from lanternfish.host import Semaphore, TaskGroup
from lanternfish.manifest import ManifestFile, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import MIRRORED
from lanternfish.store import (
    Disk,
    DownloadDestination,
    PieceStore,
    SharedPath,
    StoreError,
    staging_folder_name,
)
from lanternfish.store.removal import delete_working_files
from lanternfish.swarm.download import disk_job_queue_name

# An edition waits for its previews for about this long at most. The next one makes more.
MAX_PREVIEWING_S = 600.0
MIRRORED_PREVIEWS_FOLDER = ".previews"
MAX_RETRY_S = 3600.0  # A mirror's pause after a failure doubles up to this.


async def make_previews(task: Task, collections: Mapping[str, SharedPath]) -> str | None:
    """Makes those that the home lacks, and deletes all others. Returns a remark if some are left to make."""

    def make(collection: SharedPath, file: ManifestFile) -> None:
        if picture := collection.read_verified_file("/".join(file.path), MAX_COVER_SOURCE_IMAGE_BYTES):
            cache.add(file, picture)

    host, home, last = task.host, task.client.library.home, task.client.choices.published_edition
    cache, job = PreviewCache(home.path), partial(host.await_blocking_job, "covers")
    pictures = {path: pictures_in(one.manifest) for path, one in collections.items()}
    if not (any(pictures.values()) or (last and any(one.previews for one in last.listings))):
        return None
    deadline, left, obstacle = host.now + MAX_PREVIEWING_S, 0, None
    for path in filter(pictures.get, pictures):
        if (lacking := await job(partial(cache.lacking, pictures[path]))) and not obstacle:
            task.emit_event(HashingStarted(f"Making previews of the pictures in {path}"))
        for file in lacking:
            try:
                if obstacle := obstacle or (host.now > deadline and "that would have held up this edition"):
                    left += 1
                    continue
                await job(partial(home.ensure_folder, PREVIEWS_FOLDER))
                if not await job(cache.has_room):
                    raise OSError(None, "too little room")
                await job(partial(make, collections[path], file))
            except OSError as error:
                obstacle, left = f"the home's disk cannot take them ({error.strerror})", left + 1
    with contextlib.suppress(OSError):
        await job(partial(cache.keep_only, [file for files in pictures.values() for file in files]))
    return (
        f"Some pictures ({left:,}) have no preview yet, since {obstacle}. Publish again to make more."
        if left
        else None
    )


class PreviewMirror:
    """Keeps and serves the previews of each collection for exactly as long as its mirror serves that."""

    def __init__(
        self, user: UserNode, mirror: CatalogueMirror, disk: Disk, folder: Path, catalogue: str
    ) -> None:
        self.stores: dict[str, tuple[PieceStore, str]] = {}  # The whole companions, with their job queues.
        self._user = user
        self._mirror = mirror
        self._disk = disk
        self._folder = folder / MIRRORED_PREVIEWS_FOLDER / catalogue
        self._slot = Semaphore(user.host, 1)

    async def run(self) -> None:
        host, mirror, pruned_for = self._user.host, self._mirror, self._mirror.previews
        with TaskGroup(host) as keepers:
            while True:
                await host.sleep(MIRROR_REVIEW_INTERVAL_S)
                listed = mirror.previews
                wanted = {(uri, one): None for uri, one in listed.items() if uri in mirror.saved}
                keepers.cancel_all_except(wanted)
                if listed != pruned_for:
                    with contextlib.suppress(OSError, StoreError):  # The next review tries again.
                        await host.await_blocking_job(mirror.job_queue, partial(self._prune, listed))
                        pruned_for = listed
                for key in (key for key in wanted if key not in keepers):
                    keepers.spawn(key, self._keep(*key))

    def _prune(self, listed: Mapping[ShareUri, Previews]) -> None:
        kept = {self._folder_of(ShareUri.parse(one.companion)).name for one in listed.values()}
        for name in {*self._disk.list_folder(self._folder)} - kept if self._disk.stat(self._folder) else ():
            delete_working_files(self._disk, self._folder / name, within=MIRRORED_PREVIEWS_FOLDER)

    def _folder_of(self, companion: ShareUri) -> Path:
        return self._folder / staging_folder_name(companion)

    async def _keep(self, collection: ShareUri, previews: Previews) -> None:
        def may_serve() -> bool:
            is_listed = mirror.previews.get(collection) == previews
            return is_listed and collection in mirror.saved and mirror.may_serve()

        mirror, pause = self._mirror, MIRROR_REVIEW_INTERVAL_S
        while True:
            with contextlib.suppress(
                OSError, StoreError
            ):  # The originals report what is wrong with the disk.
                await self._fetch_and_seed(previews, may_serve)
            await self._user.host.sleep(pause := min(2 * pause, MAX_RETRY_S))

    async def _fetch_and_seed(self, previews: Previews, may_serve: Callable[[], bool]) -> None:
        folder = self._folder_of(uri := ShareUri.parse(previews.companion))
        claim = partial(DownloadDestination, uri, folder, disk=self._disk, repair=True)
        terms = {
            "public": self._mirror.public,
            "background": True,
            "listing": MIRRORED,
            "may_serve": may_serve,
        }
        with contextlib.ExitStack() as held:
            with await self._slot.acquire():
                fetching = held.enter_context(
                    await AwaitableDownload.open_destination_and_start(
                        self._user, uri, claim, self._mirror.job_queue, seed=True, **terms
                    )
                )
                fetching.download.reports_only = ()
                await fetching.wait_until_saved(
                    lambda: fetching.idle_s() > MIRROR_STALL_TIMEOUT_S,
                    MIRROR_REVIEW_INTERVAL_S,
                    previews.bytes,
                )
            if fetching.download.saved and fetching.download.store:
                self.stores[previews.companion] = fetching.download.store, disk_job_queue_name(uri, folder)
                held.callback(self.stores.pop, previews.companion, None)
                await fetching.news.wait_until(lambda: fetching.download.closed)
