"""The task for a mirror that the user requested: it holds the mirror to the home's limits and exclusions."""

from collections.abc import Collection, Iterable
from functools import partial
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from lanternfish.archive.copies import MirrorFolder, mirrored_copy_folder
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.client.disks import find_disk
from lanternfish.client.events import (
    Event,
    MirrorFollowsNewEdition,
    MirrorHoldingsReport,
    MirrorUpToDate,
    WaitingEvent,
)
from lanternfish.client.task import TaskContext, TransferTask
from lanternfish.client.tasks.catalogue_mirror import (
    MAX_TITLE_CHARS,
    MIRROR_REVIEW_INTERVAL_S,
    CatalogueMirror,
)
from lanternfish.client.tasks.companions import mirror_descriptions
from lanternfish.client.tasks.mirrored_copy import job_queue_of
from lanternfish.client.tasks.pruning import shared_among
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE
from lanternfish.host import PathQueue, TaskGroup
from lanternfish.library import requests
from lanternfish.library.gate import CopiedCollection, Edition
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.roles import MirrorRole, seeding_roles_of
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.manifest import Manifest, ShareUri, shown
from lanternfish.runtime.disks import (
    CallersDisk,
    MountCheckingDisk,
    missing_disk_message,
    remember_mount_point,
)
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    PieceStore,
    join_manifest_path,
)
from lanternfish.store.selection import join_truncated
from lanternfish.store.source import FULL_DISK_ERRORS
from lanternfish.swarm.download import disk_job_queue_name

# The most collections that one node's mirrors may list in all, since each takes about 800 bytes of memory.
# Beyond this, the mirror with the longest list fails, so that one publisher cannot stop the smaller mirrors.
MAX_MIRRORED_COLLECTIONS = 120_000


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
        self._editions_queue: str | None = None  # The mirrors on one disk share it.
        self._listed = 0  # The number of collections in the edition that `_mirror` holds.
        self._real_folder = Path(self.request.to)  # Exclusions are stored by real path.
        # The manifests that are in use, and those that were refused, so that the mirror can skip their links.
        self._manifests: WeakValueDictionary[str, Manifest] = WeakValueDictionary()
        self._refused: dict[str, Manifest] = {}

    async def catch_up_with_destination(self) -> None:
        """Raises the home's figures to the copies that the folder records as saved."""

        def listed() -> dict[str, int]:
            with holding_whole_editions():
                known = SubscriptionTable(self.client.library.database).get(self._uri)
                items = known.catalogue.collections if known and known.catalogue else ()
                return {item.link: item.bytes for item in items}

        job = self.host.await_blocking_job
        if not (sizes := await job(CATALOGUE_JOB_QUEUE, listed)):
            return
        copies = MirrorFolder(LOCAL_DISK, Path(self.request.to), self._uri)
        saved = await job(
            job_queue_of(self.request.to),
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
                try:
                    CallersDisk(request.umask).make_folder_and_parents(folder)
                except OSError as error:
                    if error.errno not in FULL_DISK_ERRORS:  # Its downloads wait for room, and make it.
                        raise
                remember_mount_point(home, folder)
            return LOCAL_DISK.resolve(folder)

        folder, subscriptions = Path(request.to), SubscriptionTable(client.library.database)
        # Only the daemon's transfers are stored, where an unsubscription sees them.
        unstored = [] if client.library.database.for_daemon else [MirrorRole(request.link)]
        with await client.lock_seeding_roles(*seeding_roles_of(request), *unstored, task=self):
            real_folder = await self.host.await_blocking_job(job_queue_of(self.request.to), make_folder)
            self._real_folder = real_folder
            self._editions_queue = PathQueue(
                CATALOGUE_JOB_QUEUE, folder, await find_disk(self.host, real_folder)
            )
            self._holdings, is_limit_recorded = None, await self._record_limit()
            self._drop_mirror()
            self._mirror = CatalogueMirror(
                client.user_node,
                self._uri,
                subscriptions,
                folder,
                self.emit_event,
                disk=MountCheckingDisk(home, request.umask),
                real_folder=real_folder,
                editions_queue=self._editions_queue,
                public=request.public,
                limit=request.disk,
                is_limit_recorded=is_limit_recorded,
                is_private=self._is_private,
                has_private_file=self._has_private_file,
                make_room=self._make_room,
                shared_among=partial(shared_among, client, real_folder),
                keep=request.keep,
                repairing=client.repairing,
                using_reserve=client.library.using_reserve,
                note_copy=partial(client.library.known_files.note_mirrored_copy, request.link),
                note_origin=partial(note_origin, client.library.database, str(self._uri)),
                pass_on_descriptions=partial(
                    mirror_descriptions, client, str(self._uri), self._may_quote, public=request.public
                ),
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
            disk = MountCheckingDisk(self.client.library.home, request.umask)
            copies = MirrorFolder(disk, Path(request.to), self._uri, request.disk, keep=request.keep)
            try:
                await self.host.await_blocking_job(job_queue_of(self.request.to), copies.notes.record_limit)
            except OSError:
                return False
            self.update_resume_data(round=transfer.round)
            await self.client.save_resume_data()
        return True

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
            longest._drop_mirror()
            if longest is self:
                raise Refused(message)
            longest.interrupt(message)

    def _drop_mirror(self) -> None:
        if self._mirror:
            self._mirror.forget_edition()
        self._mirror, self._listed = None, 0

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
        names = [] if mirror.darkness else names
        repair_notice = f"Being checked, or in need of repair: {join_truncated(names, 3)}." if names else None
        known = self.resume_data.verified_bytes, self.resume_data.total_bytes
        verified, total = mirror.saved_and_wanted_bytes if mirror.knows_what_it_wants else known
        skipped = join_truncated([*map(shown, mirror.skipped.values())], 3)
        skipped_notice = skipped and f"Not mirrored, since it has a file that you excluded: {skipped}."
        unknown = join_truncated([*map(shown, mirror.kept.unknown_names)], 3)
        unknown_notice = unknown and f"The catalogue lists nothing called {unknown}."
        notices = repair_notice, skipped_notice, unknown_notice, mirror.withdrawal_notice, self._holdings
        self.update_resume_data(
            name=shown(mirror.title)[:MAX_TITLE_CHARS] or None,
            verified_bytes=verified,
            total_bytes=total,
            notice=" ".join(filter(None, notices)) or None,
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

    @property
    def opens_its_copies(self) -> bool:
        """A mirror leaves its copies alone until it has asked the network for the newest edition."""
        return bool(self.is_running and self._mirror and self._mirror.title is not None)

    @property
    def job_queue(self) -> str:
        return job_queue_of(self._real_folder)

    def store_of(self, uri: ShareUri) -> PieceStore | None:
        """Returns the store of a complete copy that is being seeded."""
        store = self._mirror.stores.get(uri) if self._mirror and self.is_running else None
        return store if isinstance(store, PieceStore) else None

    def store_of_previews(self, link: str) -> tuple[PieceStore, str] | None:
        """Returns the store of a collection's whole previews, with its job queue."""
        return self._mirror.companions.stores.get(link) if self._mirror else None

    def job_queue_of_copy(self, uri: ShareUri) -> str:
        return disk_job_queue_name(uri, mirrored_copy_folder(uri, Path(self.path)))

    @property
    def received_chunks(self) -> int:
        fetches = (one.fetch for one in self._mirror.downloads) if self._mirror else ()
        return sum(fetch.table.received_chunks for fetch in fetches if fetch)

    @property
    def is_working_locally(self) -> bool:
        is_using_disk = self._mirror and any(one.is_using_disk for one in self._mirror.downloads)
        return super().is_working_locally or bool(is_using_disk and not self.silent_disk_wait)

    def watched_queues(self) -> Iterable[str | None]:
        return *self.awaited_queues(), self.job_queue, self._editions_queue

    def extra_summary(self) -> dict[str, Any]:
        mirror, request = self._mirror, self.request
        return {
            "mirror_name": mirror.reporter.name if mirror else None,
            "served_bytes": mirror.served.total_bytes if mirror else 0,
            "disk": request.disk,
            "keep": [*request.keep],
        }

    def why_withheld(self) -> str | None:
        # A mirror must run to fetch a newer edition than its home's own.
        why = self.client.gate.why_withheld(Edition(self.request.link, self.client.choices.outdating_version))
        return why and f"your last edition is not served, since {why}. Publish it again"

    def places_of(self, manifest: Manifest) -> tuple[str, ...]:
        folder = mirrored_copy_folder(manifest.uri, self._real_folder)
        return (str(join_manifest_path(folder, manifest.name)),)

    def _as_copy(self, link: str) -> CopiedCollection:
        manifest = self._manifests.get(link)
        return CopiedCollection(link, manifest, self.places_of(manifest) if manifest else ())

    def _may_quote(self, link: str) -> bool:
        return self.client.gate.may_quote(self._as_copy(link))

    def _is_private(self, link: str) -> bool:
        is_private = bool(self.client.gate.why_withheld(copy := self._as_copy(link)))
        self._refused.pop(link, None)
        if is_private and copy.manifest:
            self._refused[link] = copy.manifest
        return is_private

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

    def must_stop_for_repair(self, link: str) -> bool:
        return False

    def reopen_copy(self, link: str) -> None:
        if self._mirror and self.is_running:
            self._mirror.reopen_copy(ShareUri.parse(link))

    def is_subject_of_event(self, event: Event, link: str) -> bool:
        return self.is_running and self.may_write_to_collection(link)

    def activity_status(self, now: float) -> dict[str, Any]:
        mirror, wait = self._mirror, self._latest.get(WaitingEvent)
        following, darkness = mirror and mirror.title is not None, mirror and mirror.darkness
        arriving = [one.status(now) for one in mirror.arriving.values()] if mirror else []
        if mirror and mirror.awaits_room_for_edition:
            cause = "the newest edition cannot be stored. Check that the disks are there, and have room"
            wait = WaitingEvent("disk", cause, None)
        # Once there is an edition, a wait of one collection is shown only while all the others wait too.
        is_general = isinstance(wait, WaitingEvent) and wait.stage in ("blocked", "disk", "announcing")
        waiting: dict[str, Any] | None
        if darkness and not (mirror and mirror.awaits_room_for_edition):
            waiting = darkness.summary_fields()
        elif isinstance(wait, WaitingEvent) and (is_general or not following):
            waiting = wait.summary_fields()
        elif mirror and mirror.troubles and not arriving:
            waiting = WaitingEvent("disk", next(iter(mirror.troubles.values())), None).summary_fields()
        elif mirror and (own_wait := mirror.own_wait) and not arriving:
            waiting = own_wait.summary_fields()
        else:
            waiting = arriving[0]["waiting"] if arriving and all(one["waiting"] for one in arriving) else None
        return {
            "state": "looking"
            if darkness or not following
            else "seeding"
            if self._outcome
            else "downloading",
            "rate": sum(one["rate"] for one in arriving),
            "waiting": waiting,
        }
