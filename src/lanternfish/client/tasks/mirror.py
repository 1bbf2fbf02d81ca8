"""Downloads and seeds the collections that a catalogue lists, and seeds the catalogue itself.

A mirror without a disk limit downloads every collection and deletes nothing. With a limit, the `curator`
module chooses the collections. In both cases, a collection that is removed from the catalogue is no longer
seeded.
"""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.copies import MirrorFolder, mirrored_copy_folder
from lanternfish.archive.editions import MirrorEditionDeduplicator
from lanternfish.archive.mirror_policy import DownloadTimeSlice
from lanternfish.archive.pointer import CatalogueUri, unix_time_of_version
from lanternfish.client.anthologies import MirrorAnthology
from lanternfish.client.events import (
    Event,
    MirrorFollowsNewEdition,
    MirrorHoldingsReport,
    MirrorUpToDate,
    TaskFailed,
    WaitingEvent,
)
from lanternfish.client.task import TaskContext, TransferTask, close_on_exit, user_message_for_error
from lanternfish.client.tasks.curator import MirrorCurator, SharedCopyFinder
from lanternfish.client.tasks.fetching import AwaitableDownload
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, CatalogueSubscriber
from lanternfish.host import Semaphore, TaskGroup, no_op_callback
from lanternfish.library import requests
from lanternfish.library.choices import ResumeData, Transfer, hashed_record_key
from lanternfish.library.database import Database
from lanternfish.library.roles import MirrorRole, seeding_roles_of
from lanternfish.library.subscriptions import WHOLE_EDITIONS_LOCK, SubscriptionTable
from lanternfish.manifest import Manifest, ShareUri, shown
from lanternfish.node.user import UserNode
from lanternfish.runtime.disks import MountCheckingDisk, missing_disk_message, remember_mount_point
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    Disk,
    DownloadDestination,
    PieceStore,
    StoreError,
    disk_name,
    downloads_saved_in_folder,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.selection import join_truncated

MAX_CONCURRENT_MIRROR_DOWNLOADS = 3
# The most tasks that wait for their first slot. Further collections wait without a task, since one takes
# 4 kB, and a stranger's catalogue can list 150,000 collections.
MAX_QUEUED_MIRROR_DOWNLOADS = 2000
# The most collections that one node's mirrors may list in all, since each takes about 800 bytes of memory.
# Beyond this, the mirror with the longest list fails, so that one publisher cannot stop the smaller mirrors.
MAX_MIRRORED_COLLECTIONS = 120_000
# A download that receives nothing for this long yields its slot to a waiting download.
MIRROR_STALL_TIMEOUT_S = 60.0
MIRROR_REVIEW_INTERVAL_S = 5.0
COPY_PRESENCE_CHECK_INTERVAL_S = 30.0  # The interval between checks that each saved copy is still on disk.
# A mirrored catalogue's title is truncated to this length, because its publisher is not trusted.
MAX_TITLE_CHARS = 200


def _job_queue_of(folder: Path | str) -> str:
    """Each mirror folder has its own job queue, so that one whose disk hangs stops no other."""
    return f"mirror {folder}"


class CatalogueMirror:
    """Mirrors one catalogue while `run` is running, with one coroutine for each collection."""

    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        subscriptions: SubscriptionTable,
        folder: Path,
        report: Callable[[Event], object],
        *,
        disk: Disk,
        real_folder: Path | None = None,
        disk_name: str = "",
        public: bool = False,
        limit: int | None = None,
        is_limit_recorded: bool = False,
        is_private: Callable[[str], bool] = lambda link: False,
        has_private_file: Callable[[Manifest], bool] = lambda manifest: False,
        make_room: Callable[[int], None] = lambda collections: None,
        shared_among: SharedCopyFinder | None = None,
        note_copy: Callable[[Path], None] = lambda staging: None,
    ) -> None:
        """Collections whose links `is_private` accepts are neither downloaded nor seeded.

        Each manifest is shown to `has_private_file` before any of its pieces is seeded. `make_room` is given
        the length of each edition before it is followed, and may raise to end the mirror. `note_copy` is
        given the staging folder of each saved copy, in a job.
        """
        self.skipped: dict[str, str] = {}  # The names of those collections, by link.
        self._is_private = is_private
        self._has_private_file = has_private_file
        self._make_room = make_room
        self._note_copy = note_copy
        self.links: frozenset[str] = frozenset()  # The links of all collections in the current edition.
        self.title: str | None = None
        self.public = public
        # The queue for locking copies and for scanning the folder, which must not run at the same time.
        self.job_queue = _job_queue_of(real_folder or folder)
        self._deduplication_queue = f"editions {real_folder or folder}"
        self.started: set[ShareUri] = set()  # The collections that are being downloaded or seeded.
        self.saved: dict[ShareUri, Path] = {}  # The paths of the complete collections that are being seeded.
        self.stores: dict[ShareUri, PieceStore] = {}  # The stores of the same collections.
        # The paths of the wanted collections that have been complete at some time, including any now under
        # repair.
        self.places: dict[ShareUri, Path] = {}
        self._user = user
        self._host = user.host
        self._disk = disk
        self._link = str(uri)
        self._report = report
        # The collections' sizes according to their manifests, because a catalogue may state false sizes.
        self._sizes: dict[ShareUri, int] = {}
        # The saved copies that have yet to be checked again, or cannot be read. They count as saved.
        self._unchecked: set[ShareUri] = set()
        self._items: dict[ShareUri, CatalogueEntry] = {}
        self._wanted: dict[ShareUri, None] = {}
        # The wanted collections that have no task yet, and those whose task has never had a slot.
        self._without_keeper: deque[ShareUri] = deque()
        self._before_first_turn: dict[ShareUri, None] = {}
        self._copies = MirrorFolder(disk, folder, uri, limit=limit)
        self._subscriptions = subscriptions
        self._editions = MirrorEditionDeduplicator(disk, folder, uri)
        self._curator = (
            None
            if limit is None
            else MirrorCurator(
                user, self._link, self, self._copies, limit, report, is_limit_recorded, shared_among
            )
        )
        self._subscriber = CatalogueSubscriber(
            user,
            uri,
            subscriptions,
            folder,
            report,
            disk=disk,
            seed=True,
            public=public,
            job_queue=f"{CATALOGUE_JOB_QUEUE} {disk_name}",
        )
        self._news = self._subscriber.news
        self._earlier: dict[ShareUri, CatalogueEntry] = {}
        self._slots = Semaphore(user.host, MAX_CONCURRENT_MIRROR_DOWNLOADS)
        self._anthology = MirrorAnthology(user, uri, public)

    @property
    def saved_and_wanted_bytes(self) -> tuple[int, int]:
        """The total bytes of the complete collections, and of all the collections that are wanted."""
        sizes = {
            uri: self._sizes.get(uri, self._items[uri].bytes) for uri in self._wanted if uri in self._items
        }
        whole = self._unchecked.union(self.saved)
        return sum(size for uri, size in sizes.items() if uri in whole), sum(sizes.values())

    @property
    def knows_what_it_wants(self) -> bool:
        return not self._curator or self._curator.has_chosen

    @property
    def is_current(self) -> bool:
        return self._subscriber.is_current

    async def run(self) -> None:
        subscriber = self._subscriber
        with (
            close_on_exit(self._host, self._anthology),
            TaskGroup(self._host) as parts,
            TaskGroup(self._host) as self._keepers,
        ):
            parts.spawn(subscriber, subscriber.run())
            if self._curator:
                parts.spawn("pruning", subscriber.prune_editions())
            while not await self._news.wait_until(self._edition, MIRROR_REVIEW_INTERVAL_S):
                self._report(subscriber.make_waiting_event(MIRROR_REVIEW_INTERVAL_S, self._link))
            self._make_room(len(self._listed()))
            with contextlib.suppress(OSError):  # Each download reports what is wrong with the disk.
                self._unchecked = await self._host.await_blocking_job(self.job_queue, self._recorded_copies)
            if self._curator:
                parts.spawn(self._curator, self._curator.run())
            while edition := self._edition():
                await self._follow(*edition)
            raise StoreError("the home's record of this catalogue has gone")

    def _listed(self) -> tuple[CatalogueEntry, ...]:
        return edition[1].collections if (edition := self._edition()) else ()

    def _recorded_copies(self) -> set[ShareUri]:
        uris = (ShareUri.parse(item.link) for item in self._listed())
        return {*filter(self._copies.is_recorded_as_saved, uris)}

    def set_wanted_collections(self, uris: Iterable[ShareUri]) -> None:
        """Downloads and seeds these collections, in this order, and stops all others."""
        self._wanted = dict.fromkeys(uris)
        self._keepers.cancel_all_except(self._wanted)
        self._sizes = {uri: size for uri, size in self._sizes.items() if uri in self._wanted}
        self.places = {uri: path for uri, path in self.places.items() if uri in self._wanted}
        self._before_first_turn = {uri: None for uri in self._before_first_turn if uri in self._wanted}
        self._without_keeper = deque(uri for uri in self._wanted if uri not in self._keepers)
        self._start_keepers()
        self._news.notify()

    def _start_keepers(self) -> None:
        while self._without_keeper and len(self._before_first_turn) < MAX_QUEUED_MIRROR_DOWNLOADS:
            self._before_first_turn[uri := self._without_keeper.popleft()] = None
            self._keepers.spawn(uri, self._keep_copy(uri))

    def _edition(self) -> tuple[int, Catalogue] | None:
        """Returns the version and contents of the latest edition that has been downloaded, or None.

        This edition is mirrored even if a newer one is known, because the newer one may have no seeders.
        """
        known = self._subscriber.subscription
        return (
            (known.version, known.catalogue)
            if known and known.catalogue and known.version is not None
            else None
        )

    async def _follow(self, version: int, catalogue: Catalogue) -> None:
        """Mirrors the collections in one edition, and returns when another edition has arrived."""

        def is_replaced() -> bool:
            return (self._edition() or [None])[0] != version

        def is_complete() -> bool:
            if not self._wanted and self._curator and self._curator.is_empty_handed:
                return False
            return len(self.saved) == len(self._wanted) and self.knows_what_it_wants

        def may_report() -> bool:
            return is_replaced() or (is_complete() and self.is_current)

        self._make_room(sum(1 + len(item.earlier or ()) for item in catalogue.collections))
        self._earlier = await self._earlier_editions_held(catalogue)
        self.title = catalogue.title[:MAX_TITLE_CHARS]
        self._items = {ShareUri.parse(item.link): item for item in catalogue.collections}
        self._anthology.follow(catalogue, self._items, self._host.now)
        self._items |= {uri: item for uri, item in self._earlier.items() if uri not in self._items}
        self.links = frozenset(item.link for item in self._items.values())
        self.skipped = {item.link: item.name for item in self._items.values() if self._is_private(item.link)}
        self._items = {uri: item for uri, item in self._items.items() if item.link not in self.skipped}
        if self._curator:
            self._curator.set_candidate_collections(self._items, reserved=self._subscriber.edition_bytes)
        else:
            self.set_wanted_collections(self._items)
        message = f"Following {self.title}, which lists {len(catalogue.collections)} in all."
        self._report(MirrorFollowsNewEdition(self._link, unix_time_of_version(version), message))
        await self._news.wait_until(lambda: is_replaced() or is_complete())
        # A mirror that was away serves its edition at once, but must not pass it off as the newest.
        while not is_replaced():
            if is_complete() and self.is_current:
                self._report_up_to_date(version)
                await self._news.wait_until(lambda: is_replaced() or not self.is_current)
            elif not (await self._news.wait_until(may_report, MIRROR_REVIEW_INTERVAL_S) or self.is_current):
                self._report(self._subscriber.make_waiting_event(MIRROR_REVIEW_INTERVAL_S, self._link))

    async def _earlier_editions_held(self, catalogue: Catalogue) -> dict[ShareUri, CatalogueEntry]:
        """Returns the earlier editions that the catalogue allows, and of which this mirror has a copy."""
        if not (allowed := {ShareUri.parse(item.link): item for item in catalogue.allowed_editions()}):
            return {}
        # What has been withdrawn stops now, since the disk may hang.
        self._keepers.cancel_all_except(
            {*allowed, *(ShareUri.parse(one.link) for one in catalogue.collections)}
        )
        with contextlib.suppress(OSError):  # Each download reports what is wrong with the disk.
            return await self._host.await_blocking_job(
                self.job_queue,
                lambda: {uri: allowed[uri] for uri in filter(self._copies.is_recorded_as_saved, allowed)},
            )
        return {}

    def _report_up_to_date(self, version: int) -> None:
        what = "All that is chosen for now" if self._curator else "Everything in this edition"
        what += ", apart from what you excluded," if self.skipped else ""
        message = f"{what} is saved, and is being seeded."
        if (known := self._subscriber.subscription) and not known.has_newest_edition:
            message += " There is a newer edition, which could not be fetched. The mirror keeps trying."
        self._report(MirrorUpToDate(self._link, unix_time_of_version(version), message))

    async def _keep_copy(self, uri: ShareUri) -> None:
        while True:
            has_failed = True
            try:
                has_failed = await self._fetch_and_seed(uri)
            except (StoreError, OSError) as error:
                self._report(TaskFailed(str(uri), user_message_for_error(error)))
            finally:
                self.started.discard(uri)
                if has_failed:
                    self._unchecked.discard(uri)
                self.saved.pop(uri, None)
                self.stores.pop(uri, None)
            await self._host.sleep(MIRROR_STALL_TIMEOUT_S if has_failed else MIRROR_REVIEW_INTERVAL_S)

    async def _fetch_and_seed(self, uri: ShareUri) -> bool:
        """Downloads and seeds one collection until that has to stop.

        Returns True if the download failed, or False if it yielded its slot or its copy disappeared from
        disk.
        """

        def is_incomplete() -> bool:
            return fetching.download.verified_bytes < fetching.download.total_bytes

        def must_yield_slot() -> bool:
            if is_incomplete():
                self._unchecked.discard(uri)
            too_slow = turn.has_expired(fetching.download.verified_bytes, host.now)
            return self._slots.has_waiters and (too_slow or fetching.idle_s() > MIRROR_STALL_TIMEOUT_S)

        def former_links() -> Collection[str]:
            with contextlib.suppress(OSError, Refused):  # The copy does not depend on the home's disk.
                return self._subscriptions.find_earlier_editions(str(uri))
            return ()

        def claim() -> DownloadDestination:
            destination = self._copies.open_copy(
                uri, self._editions.latest_saved_edition, keep=not self._curator, former_links=former_links
            )
            with contextlib.suppress(OSError):
                held.extend(
                    holding.path for holding in downloads_saved_in_folder(destination.directory, self._disk)
                )
            return destination

        host = self._host
        held: list[Path] = []
        with contextlib.ExitStack() as seeding:
            is_stored = uri in self._unchecked or uri in self.places
            whole, room = await self._anthology.prefetch(None if is_stored else uri)
            with room, await (self._anthology.saving_slots if whole else self._slots).acquire():
                if whole and self._has_private_file(whole.manifest):
                    return False
                self.started.add(uri)
                self._before_first_turn.pop(uri, None)
                self._start_keepers()
                # The curator has reserved only the size that the catalogue states, so a larger collection is
                # refused.
                largest = self._items[uri].bytes if self._curator else math.inf
                fetching = await AwaitableDownload.open_destination_and_start(
                    self._user,
                    uri,
                    claim,
                    self.job_queue,
                    seed=True,
                    public=self.public,
                    background=True,
                    **self._anthology.download_options(whole),
                )
                del whole
                seeding.enter_context(fetching)
                if held:
                    self.places[uri] = held[0]
                turn = DownloadTimeSlice(uri.manifest_size, host.now)
                path = await fetching.wait_until_saved(
                    must_yield_slot, MIRROR_REVIEW_INTERVAL_S, largest, self._has_private_file
                )
            download = fetching.download
            # If seeding finds damaged pieces, the download fetches them again and the loop repeats.
            while path and not download.closed:
                assert download.manifest and download.store
                self.stores[uri] = download.store
                self._anthology.serve(download.seeding, host.now)
                self._sizes[uri] = download.manifest.total_bytes
                self.saved[uri] = self.places[uri] = path
                self._unchecked.discard(uri)
                self._news.notify()
                # A failure wastes only disk space, and the next start tries again.
                record = partial(self._record_copy, uri, path, is_latest=uri not in self._earlier)
                host.run(self._deduplication_queue, record, no_op_callback, no_op_callback)
                while not await fetching.news.wait_until(
                    lambda: download.closed or not download.saved, COPY_PRESENCE_CHECK_INTERVAL_S
                ):
                    if not await host.await_blocking_job(self.job_queue, partial(self._disk.stat, path)):
                        return False  # The copy has been deleted, or its disk has gone.
                del self.saved[uri], self.stores[uri]
                self._unchecked.add(uri)
                await fetching.news.wait_until(lambda: download.closed or download.saved or is_incomplete())
                self._unchecked.discard(uri)
                await fetching.news.wait_until(lambda: download.closed or download.saved)
            return download.closed

    def _record_copy(self, uri: ShareUri, path: Path, *, is_latest: bool) -> None:
        """Notes a saved copy, after hard-linking the files that its edition has not changed. This blocks."""
        if is_latest:
            self._editions.record_and_deduplicate(path)
        self._note_copy(path.parent / STAGING_FOLDER / staging_folder_name(uri))


class MirrorTask(TransferTask):
    """Runs a `CatalogueMirror` for a stored `Mirror` request, and summarises its progress."""

    def __init__(self, client: TaskContext, id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._uri = CatalogueUri.parse(self.request.link)
        # Kept after the task stops, because it knows which collections the task writes to.
        self._mirror: CatalogueMirror | None = None
        self._outcome: MirrorUpToDate | None = None
        self._places: dict[ShareUri, Path] = {}  # The copies' paths when the summary was last refreshed.
        self._holdings: str | None = None
        self._listed = 0  # The number of collections in the edition that `_mirror` holds.
        self._real_folder = Path(self.request.to)  # Exclusions are stored by real path.
        # The manifests that are in use, and those that were refused, so that the mirror can skip their links.
        self._manifests: WeakValueDictionary[str, Manifest] = WeakValueDictionary()
        self._refused: dict[str, Manifest] = {}
        self._verdicts: dict[str, tuple[int, bool]] = {}  # By link, with the version of the exclusions.

    async def catch_up_with_destination(self) -> None:
        """Raises the home's figures to the copies that the folder records as saved."""

        def listed() -> dict[str, int]:
            with WHOLE_EDITIONS_LOCK:
                known = SubscriptionTable(self.client.library.database).get(self._uri)
                items = known.catalogue.collections if known and known.catalogue else ()
                return {item.link: item.bytes for item in items}

        job = self.host.await_blocking_job
        if not (sizes := await job(CATALOGUE_JOB_QUEUE, listed)):
            return
        copies = MirrorFolder(LOCAL_DISK, Path(self.request.to), self._uri)
        saved = await job(
            _job_queue_of(self.request.to),
            lambda: [link for link in sizes if copies.is_recorded_as_saved(ShareUri.parse(link))],
        )
        size = sum(sizes[link] for link in saved if not self._is_private(link))
        figures = self.resume_data
        is_current = self._mirror and self._mirror.title is not None and self._mirror.knows_what_it_wants
        if size > figures.verified_bytes and not is_current and self.client.transfers.get(self.id) is self:
            self.update_resume_data(verified_bytes=size, total_bytes=max(size, figures.total_bytes or 0))

    async def run(self) -> None:
        client, request, home = self.client, self.request, self.client.library.home

        def make_folder() -> Path:
            # If the folder's disk is missing, the mirror waits for the disk instead.
            if not missing_disk_message(home, folder):
                folder.mkdir(parents=True, exist_ok=True)
                remember_mount_point(home, folder)
            return LOCAL_DISK.resolve(folder)

        folder, subscriptions = Path(request.to), SubscriptionTable(client.library.database)
        # Only the daemon's transfers are stored, where an unsubscription sees them.
        unstored = [] if client.library.database.for_daemon else [MirrorRole(request.link)]
        with await client.lock_seeding_roles(*seeding_roles_of(request), *unstored, task=self):
            real_folder = await self.host.await_blocking_job(_job_queue_of(self.request.to), make_folder)
            if real_folder != self._real_folder:
                self._real_folder, self._verdicts = real_folder, {}
            on_disk = await self.host.await_blocking_job("mounts", partial(disk_name, real_folder))
            self._holdings, is_limit_recorded = None, await self._record_limit()
            self._mirror = CatalogueMirror(
                client.user_node,
                self._uri,
                subscriptions,
                folder,
                self.emit_event,
                disk=MountCheckingDisk(home),
                real_folder=real_folder,
                disk_name=on_disk,
                public=request.public,
                limit=request.disk,
                is_limit_recorded=is_limit_recorded,
                is_private=self._is_private,
                has_private_file=self._has_private_file,
                make_room=self._make_room,
                shared_among=self._shared_among,
                note_copy=client.library.known_files.note_mirrored_copy,
            )
            with TaskGroup(self.host) as group:
                group.spawn("counting", self._refresh_summary_periodically())
                if not is_limit_recorded:
                    group.spawn("recording the limit", self._retry_recording_limit())
                await self._mirror.run()

    async def _retry_recording_limit(self) -> None:
        while True:
            await self.host.sleep(MIRROR_REVIEW_INTERVAL_S)
            if await self._record_limit():
                return

    async def _record_limit(self) -> bool:
        """Notes each request's limit in the folder once, so that a restored home does not note it again.

        Returns False if that has failed. A full disk must not keep the operator from lowering the limit.
        """
        transfer, request = self.transfer, self.request
        if self.resume_data.round < transfer.limit_set_in:
            disk = MountCheckingDisk(self.client.library.home)
            copies = MirrorFolder(disk, Path(request.to), self._uri, request.disk)
            try:
                await self.host.await_blocking_job(_job_queue_of(self.request.to), copies.record_limit)
            except OSError:
                return False
            self.update_resume_data(round=transfer.round)
            await self.client.save_resume_data()
        return True

    async def _shared_among(self, uris: Iterable[ShareUri]) -> list[ShareUri]:
        """Returns the collections whose copies overlap a path that this home shares or publishes.

        That includes the transfers of a daemon that has stopped. If those cannot be read, it returns all.
        """
        library, choices, roots = self.client.library, self.client.choices, set[Path]()
        if not library.database.for_daemon and library.database.path.exists():
            onlooker = partial(Database, library.home, for_daemon=True, is_onlooker=True)
            try:
                choices = await self.host.await_blocking_job(
                    CATALOGUE_JOB_QUEUE, lambda: onlooker().read_snapshot()
                )
            except (OSError, Refused):
                return [*uris]
        for transfer in choices.transfers.values():
            roots.update(map(Path, transfer.roots.values()))
            roots.update(Path(root) for root, _ in choices.current_paths_and_links(transfer))
        around = {folder for root in roots for folder in root.parents}
        places = ((uri, mirrored_copy_folder(uri, self._real_folder)) for uri in uris)
        return [uri for uri, place in places if place in around or roots & {place, *place.parents}]

    def _make_room(self, collections: int) -> None:
        """Ends the longest mirrors until the rest fit. Raises Refused if this is one of them."""
        self._listed = collections
        others = [
            one for one in self.client.transfers.values() if isinstance(one, MirrorTask) and one is not self
        ]
        mirrors = sorted([*others, self], key=lambda one: one._listed)
        while sum(one._listed for one in mirrors) > MAX_MIRRORED_COLLECTIONS:
            longest = mirrors.pop()
            message = (
                f"This catalogue lists {longest._listed:,} collections, and one home's mirrors may list"
                f" {MAX_MIRRORED_COLLECTIONS:,} in all. Remove a mirror, or use another home for it."
            )
            longest._mirror, longest._listed = None, 0
            if longest is self:
                raise Refused(message)
            longest.interrupt(message)

    async def _refresh_summary_periodically(self) -> None:
        """Refreshes the progress summary on a timer.

        A refresh examines every collection, so doing one after each save would be too slow for thousands of
        collections.
        """
        while True:
            await self.host.sleep(MIRROR_REVIEW_INTERVAL_S)
            self._refresh_summary()

    def stop(self, now: float) -> None:
        super().stop(now)
        self._outcome = None

    def handle_event(self, event: Event) -> None:
        super().handle_event(event)
        if isinstance(event, MirrorFollowsNewEdition | MirrorUpToDate):
            self._outcome = event if isinstance(event, MirrorUpToDate) else None
            links = self._mirror.links if self._mirror else ()
            self._verdicts = {link: one for link, one in self._verdicts.items() if link in links}
            self._refused = {link: one for link, one in self._refused.items() if link in links}
            self.client.schedule_reconcile()
        elif isinstance(event, MirrorHoldingsReport):
            self._holdings = event.message
        if isinstance(event, MirrorFollowsNewEdition | MirrorUpToDate | MirrorHoldingsReport):
            self._refresh_summary()

    def _refresh_summary(self) -> None:
        if not (self.is_running and (mirror := self._mirror) and mirror.title is not None):
            return
        self._places = dict(mirror.places)
        names = [shown(path.name) for uri, path in mirror.places.items() if uri not in mirror.saved]
        repair_notice = f"Being checked, or in need of repair: {join_truncated(names, 3)}." if names else None
        known = self.resume_data.verified_bytes, self.resume_data.total_bytes
        verified, total = mirror.saved_and_wanted_bytes if mirror.knows_what_it_wants else known
        skipped = join_truncated([*map(shown, mirror.skipped.values())], 3)
        skipped_notice = skipped and f"Not mirrored, since it has a file that you excluded: {skipped}."
        self.update_resume_data(
            name=shown(mirror.title)[:MAX_TITLE_CHARS] or None,
            verified_bytes=verified,
            total_bytes=total,
            notice=" ".join(filter(None, [repair_notice, skipped_notice, self._holdings])) or None,
        )

    def latest_events(self) -> list[Event]:
        """Returns only the events about the catalogue as a whole, and none about individual collections."""
        kept = (
            MirrorFollowsNewEdition
            | MirrorHoldingsReport
            | (MirrorUpToDate if self.success_event else WaitingEvent)
        )
        return [event for event in super().latest_events() if self.error or isinstance(event, kept)]

    @property
    def request(self) -> requests.MirrorCatalogueRequest:
        assert isinstance(self.transfer.request, requests.MirrorCatalogueRequest)
        return self.transfer.request

    @property
    def resume_data(self) -> ResumeData:
        return self.client.library.resume_data.get(self.id) or ResumeData(name=self._uri.fingerprint)

    @property
    def success_event(self) -> MirrorUpToDate | None:
        """There is none from when a newer edition is heard of until it has been mirrored too."""
        return self._outcome if self._mirror and self._mirror.is_current else None

    @property
    def needs_download_guards(self) -> bool:
        return True

    @property
    def path(self) -> str:
        return self.request.to

    @property
    def collection_paths(self) -> list[str]:
        return [*map(str, self._places.values())]

    @property
    def seeded_links(self) -> Collection[str]:
        return [*map(str, self._places)] if self._outcome else []

    def store_of(self, uri: ShareUri) -> PieceStore | None:
        """Returns the store of a complete copy that is being seeded."""
        return self._mirror.stores.get(uri) if self._mirror and self.is_running else None

    def _is_private(self, link: str) -> bool:
        choices = self.client.choices
        if (manifest := self._manifests.get(link)) is None:
            return hashed_record_key(link) in choices.withdrawn_links
        if self._verdicts.get(link, [None])[0] != choices.exclusions_version:
            copy = join_manifest_path(mirrored_copy_folder(manifest.uri, self._real_folder), manifest.name)
            is_private = choices.find_withdrawn_file(manifest, [str(copy)]) is not None
            self._verdicts[link] = choices.exclusions_version, is_private
            self._refused.pop(link, None)
            self._refused |= {link: manifest} if is_private else {}
        return self._verdicts[link][1] or hashed_record_key(link) in choices.withdrawn_links

    def _has_private_file(self, manifest: Manifest) -> bool:
        self._manifests[link := str(manifest.uri)] = manifest
        if is_private := self._is_private(link):
            self.host.timer(self._restart_if_outdated, self.host.now)
        return is_private

    def _restart_if_outdated(self, now: float) -> None:
        if self.is_outdated_by_exclusions():
            self.stop(now)
            self.client.schedule_reconcile()

    def is_outdated_by_exclusions(self) -> bool:
        mirror = self._mirror
        return bool(mirror and {*filter(self._is_private, mirror.links)} != mirror.skipped.keys())

    def may_write_to_collection(self, link: str) -> bool:
        return bool(self._mirror and link in self._mirror.links)

    def is_subject_of_event(self, event: Event, link: str) -> bool:
        return self.is_running and self.may_write_to_collection(link)

    def activity_status(self, now: float) -> dict[str, Any]:
        following = self._mirror and self._mirror.title is not None
        wait = self._latest.get(WaitingEvent)
        return {
            "state": "seeding" if self._outcome else "downloading" if following else "looking",
            # Once there is an edition, only a wait that blocks the whole node is shown. Any other may concern
            # a single collection while the rest are downloading.
            "waiting": wait.summary_fields()
            if isinstance(wait, WaitingEvent) and (wait.stage == "blocked" or not following)
            else None,
        }
