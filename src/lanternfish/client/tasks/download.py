"""The task for a download that the user requested: it locks the folder, chooses the files and saves them."""

import contextlib
import itertools
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from msgspec.structs import replace

from lanternfish.client import events
from lanternfish.client.events import Event
from lanternfish.client.task import TransferTask, close_on_exit, user_message_for_error
from lanternfish.client.tasks.premises import (
    SupersededError,
    advice_for_waiting,
    edition_to_replace,
    is_superseded,
    remove_superseded,
    why_not_to_begin,
)
from lanternfish.client.tasks.saved_copy import Deletions, SavedCopy, SavedCopyWatcher
from lanternfish.client.tasks.stored_download import (
    PlaybackStore,
    match_patterns,
    stored_progress,
    unmatched_pattern_message,
)
from lanternfish.host import no_op_callback
from lanternfish.library import rounds
from lanternfish.library.choices import ResumeData, Transfer
from lanternfish.library.requests import DownloadRequest, RequestResult, seeder_visibility_of
from lanternfish.library.roles import seeding_roles_of
from lanternfish.library.validation import has_staging_folder
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.runtime.disks import remember_mount_point
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    DownloadDestination,
    PartialCopySize,
    PieceSet,
    PieceStore,
    StoreError,
    join_manifest_path,
    mount_point,
    staging_folder_name,
)
from lanternfish.store.destination import DestinationInUseError
from lanternfish.store.place import settle_places_in
from lanternfish.store.saved import DownloadRecord
from lanternfish.store.update import UpdateRefusedError
from lanternfish.swarm.download import Download, disk_job_queue_name

if TYPE_CHECKING:
    from lanternfish.client.client import Client

# A stopped download's files can be opened for playback. They are closed again after this long without a read,
# so that other commands can lock them.
PLAYBACK_STORE_IDLE_S = 20

# A download whose disk or folder is missing checks for it at this interval.
MISSING_DISK_RETRY_S = 3.0


class _Claim(NamedTuple):
    """A locked download destination, with its disk's mount point and whether it already held data."""

    destination: DownloadDestination
    mount: str
    was_staged: bool


class DownloadTask(TransferTask):
    """Downloads the collection that a `DownloadRequest` names, and then seeds it if that was requested."""

    def __init__(self, client: "Client", id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._uri = ShareUri.parse(self.request.link)
        self.staging = Path(self.path, STAGING_FOLDER, staging_folder_name(self._uri))
        # This is the same job queue that the download uses, so this task's disk jobs run after the
        # download's.
        self._queue = disk_job_queue_name(self._uri)
        self._download: Download | None = None
        # The event that reports a missing disk or folder, while the task is waiting for it.
        self._missing_disk_wait: events.WaitingEvent | None = None
        self._manifest: Manifest | None = None
        # The pieces on disk, as last known. This is used only while the download is not running.
        self._held: Collection[int] = ()
        self._contents_requested = False
        self._is_outranked = False
        self._copy = SavedCopyWatcher(self.host, self.staging, self._on_copy_checked)
        # A cache for `find_excluded_file`: the exclusion rules' hash and the real paths, and their result.
        self._excluded: tuple[object, str | None] = None, None
        self._playback_store = PlaybackStore(self._uri)
        self._playback_timer = self.host.timer(self._close_playback_store)
        self._look_for_replaced_editions()

    async def catch_up_with_destination(self) -> None:
        def read() -> dict[str, Any] | None:
            """It is a single job, so that it runs before the download locks its destination."""
            if is_superseded(transfer):
                raise SupersededError
            if was_saved:
                self.client.library.known_files.note_download(self.staging)
            # A saved part may have grown since the home was written, but a whole collection cannot have.
            return None if was_saved and not part else stored_progress(self.request, was_saved=was_saved)

        self.check_saved_files(self.host.now)
        transfer, was_saved, part = self.transfer, bool(self.success_event), self.resume_data.part
        try:
            figures = await self.host.await_blocking_job(self._queue, read)
        except SupersededError:
            await self._remove_as_superseded(transfer)
        else:
            if figures and self.client.transfers.get(self.id) is self:
                self.update_resume_data(**figures)

    async def _remove_as_superseded(self, transfer: Transfer) -> None:
        with contextlib.suppress(OSError, Refused):  # In a full home, it stays listed as having failed.
            await self.client.run_library_transaction(
                partial(remove_superseded, self.client.library, self.id, transfer.round)
            )

    @property
    def has_looked_at_destination(self) -> bool:
        return self.has_read_ledger and (self._copy.has_looked or not self._copy.is_looking)

    async def run(self) -> None:
        """Runs one request to its end, and then lets the next one begin, which restarts the task."""
        result = rounds.result_so_far(self.transfer, self.resume_data)
        if not (result and self.transfer.waiting):
            self._note_result(result if result and result.saved else None)
            try:
                await self._download_and_seed()
            except Exception as error:
                if not rounds.result_so_far(self.transfer, self.resume_data):
                    self._note_result(RequestResult(error=user_message_for_error(error)))
                refusal = self._download and self._download.store_refusal
                if isinstance(refusal, UpdateRefusedError) and self.client.library.database.for_daemon:
                    await self._pause_refused_update(refusal)
                if not self.transfer.waiting:
                    raise
        if self.transfer.waiting:
            await self._amend(partial(rounds.advanced, progress=self.resume_data))

    def _note_result(self, result: RequestResult | None) -> None:
        self.update_resume_data(result=result and replace(result, round=self.transfer.round))

    async def _amend(self, change: Callable[[Transfer], Transfer]) -> None:
        await self._commit(partial(self.client.library.amend_transfer, self.id, self.transfer.round, change))

    async def _commit(self, transaction: Callable[[], None]) -> None:
        """Waits for room in the home, since a request that failed for want of it would be passed over."""
        await self.client.wait_out_full_disk(partial(self.client.run_library_transaction, transaction), self)

    async def _pause_refused_update(self, refusal: UpdateRefusedError) -> None:
        """Keeps the daemon from retrying, or the editions would be exchanged after a command had failed."""
        pause = partial(rounds.with_update_refused, str(refusal))
        try:
            await self.client.run_library_transaction(
                partial(self.client.library.amend_transfer, self.id, self.transfer.round, pause)
            )
        except (OSError, Refused):
            raise Refused(f"{refusal}; the daemon tries again by itself, until you `remove` this") from None

    async def _download_and_seed(self) -> None:
        with await self.client.lock_seeding_roles(*seeding_roles_of(self.request), task=self):
            destination = await self._claim_destination()
            request, host = self.request, self.host
            files = [] if request.only else request.files
            self._download = download = self.client.user_node.start_download(
                self._uri,
                destination,
                host.now,
                seed=request.seed,
                public=request.public,
                circuits=request.circuits,
                background=request.background or self._is_outranked,
                files=files,
                task=self.id,
            )
            with close_on_exit(host, download):
                manifest = await self.news.wait_until(lambda: download.manifest)
                assert manifest
                self._manifest = manifest
                self._copy.start_afresh(str(join_manifest_path(destination.directory, manifest.name)))
                self.update_resume_data(name=manifest.name)
                if files == []:
                    download.select_files(await self._chosen_files(manifest), host.now)
                self.client.schedule_reconcile()
                await self._until_saved(download, destination)
                # If seeding finds damaged pieces, the download fetches them again and is saved once more.
                while request.seed and not self.transfer.waiting:
                    await self.news.wait_until(lambda: not download.saved or self.transfer.waiting)
                    if not self.transfer.waiting:
                        await self._until_saved(download, destination)

    async def _claim_destination(self) -> DownloadDestination:
        """Locks the destination. It waits for a full or missing disk, and a daemon for another command."""
        self._close_playback_store(self.host.now)
        while True:
            # An emptied folder looks the same as a different disk mounted in the same place. The download
            # therefore starts again from nothing only if the user has repeated the request.
            asked_again = self.resume_data.round != self.transfer.round
            attempt = partial(self._claim_or_explain, self.request, self.resume_data, asked_again)
            stage = "disk"
            try:
                found = await self.host.await_blocking_job(self._queue, attempt, undo=_release_claim)
            except DestinationInUseError as error:
                if not self.client.library.database.for_daemon:
                    raise
                stage, found = "queue", str(error)
            except SupersededError:
                if not asked_again:
                    await self._remove_as_superseded(self.transfer)
                raise
            except OSError as error:
                if not (
                    advice := await self.host.await_blocking_job(
                        self._queue, partial(advice_for_waiting, error, self.request)
                    )
                ):
                    raise
                found = f"{error.strerror}. Nothing is lost: {advice}"
            if isinstance(found, _Claim):
                break
            if (
                absence := events.WaitingEvent(stage, found, MISSING_DISK_RETRY_S, self.link)
            ) != self._missing_disk_wait:
                self._missing_disk_wait = absence
                self.emit_event(absence)
                self.client.schedule_reconcile()
            await self.host.sleep(MISSING_DISK_RETRY_S)
            if self.goal_reached and await self.host.await_blocking_job(
                self._queue, partial(has_staging_folder, self.request)
            ):
                self._missing_disk_wait = None
                # Rejoin the queue for re-verification, because the reconnected disk may hold thousands of
                # downloads.
                self.client.reconcile_tasks(self.host.now)
        self._missing_disk_wait = None
        self._copy.start_afresh()
        if asked_again:
            self.update_resume_data(round=self.transfer.round, saved=None, notice=None)
        if not found.was_staged:
            self.update_resume_data(verified_bytes=0, saved=None)
        self.update_resume_data(mount=found.mount)
        return found.destination

    def _claim_or_explain(
        self, request: DownloadRequest, known: ResumeData, asked_again: bool
    ) -> _Claim | str:
        """Locks the destination, or returns a message that says what is missing. It runs as a job."""
        folder, home = Path(request.to), self.client.library.home
        settle_places_in(LOCAL_DISK.resolve(folder))
        if not request.replace and is_superseded(self.transfer):
            raise SupersededError
        mount, staged = mount_point(folder), has_staging_folder(request)
        if not staged and (cause := why_not_to_begin(home, self.id, request, known, mount, asked_again)):
            return cause
        remember_mount_point(home, folder)
        destination = DownloadDestination(
            self._uri,
            folder,
            begin=not staged,
            replace=request.replace,
            replace_is_guess=request.update,
            replaces_edition=self._edition_to_replace(),
            fetch_missing=asked_again or not (staged and known.saved),
        )
        return _Claim(destination, mount, staged)

    def _edition_to_replace(self) -> str | None:
        return edition_to_replace(self.id, self.transfer, self.client.choices.transfers)

    async def _chosen_files(self, manifest: Manifest) -> list[int] | None:
        """Returns the indexes of the files to download, or None for all of them.

        This resolves the request's patterns or, if no files are selected yet, waits for the user to choose.
        """
        if patterns := self.request.only:
            matches = await self.host.await_blocking_job(
                self._queue, partial(match_patterns, manifest, patterns)
            )
            if refusal := unmatched_pattern_message(manifest, matches):
                await self._amend(partial(rounds.with_patterns_refused, refusal))
                raise Refused(refusal)
            await self._amend(partial(rounds.with_matches, [*itertools.chain(*matches.values())]))
        if self.request.files == []:
            self.update_resume_data(total_bytes=manifest.total_bytes)
            self.client.schedule_reconcile()
            await self.news.wait_until(lambda: self.request.files != [])
        return self.request.files

    async def _until_saved(self, download: Download, destination: DownloadDestination) -> None:
        path = str(await self.news.wait_until(lambda: download.saved))
        assert download.store
        download.store.fetch_missing = False
        library, request, chosen = self.client.library, self.request, download.store.selected_files
        # Mark any earlier download at this path as missing at once, because its removal is committed only
        # later.
        for other in self.client.downloads_saved_at(path):
            if other is not self:
                other._copy.mark_as_gone()
        # An update also fetches the files that were saved from the earlier edition, so record those as
        # chosen.
        if request.files and not set(chosen) <= set(request.files):
            await self._amend(partial(rounds.with_matches, chosen))
        if (superseded := self._superseded(path)) or request.replace:
            if not request.seed and any(seeder_visibility_of(task.request) for task in superseded):
                notice = "The earlier edition is no longer seeded. To seed this one, get it with --seed."
                self.update_resume_data(notice=" ".join(filter(None, [self.resume_data.notice, notice])))
                self.emit_event(events.TransferChangedNotice(request.link, notice))
            await self._commit(
                partial(
                    library.record_edition_update,
                    self.id,
                    self.transfer.round,
                    [task.id for task in superseded],
                )
            )
        for task in superseded:  # Each must first have released its folder.
            await self.host.await_blocking_job(task._queue, no_op_callback)
        with contextlib.suppress(OSError, StoreError):  # A draft that stays only takes room.
            conclude = partial(self._conclude, destination, download.store)
            for kept in await self.host.await_blocking_job(self._queue, conclude):
                message = (
                    f"Files of the unfinished edition that the new one changed or removed are kept in {kept}"
                )
                self.emit_event(events.FileMovedAside(request.link, str(kept), message))
        if download.saved:
            self.update_resume_data(saved=path, part=download.store.part)
            self._note_result(RequestResult(saved=path, part=download.store.part))
        self.client.schedule_reconcile()

    def _conclude(self, destination: DownloadDestination, store: PieceStore) -> list[Path]:
        """Returns the folders that keep the files of unfinished earlier editions. It runs as a job."""
        self.client.library.known_files.note_download(self.staging)
        return destination.discard_drafts_taken_over(store)

    def _superseded(self, path: str) -> list["DownloadTask"]:
        """Returns the downloads that this one replaces.

        Those are the edition that was saved at `path`, any earlier updates that would overwrite this one, and
        any earlier edition of which nothing has arrived.
        """
        others = [*self.client.transfers.values()]
        older = others[: others.index(self)] if self.request.replace else []
        overtaken = [task for task in older if isinstance(task, DownloadTask) and self.is_update_of(task)]
        earlier = self.client.newer_editions.downloads_replaced_by(self.request.link)
        overtaken += [one for one in earlier if one.path == self.path and not one.resume_data.verified_bytes]
        return overtaken + [task for task in self.client.downloads_saved_at(path) if task is not self]

    def stop(self, now: float) -> None:
        if self._download and self._download.store:
            self._held = self._download.held
        super().stop(now)
        self._download = self._missing_disk_wait = None
        self._close_playback_store(now)
        self._look_for_replaced_editions()

    def _look_for_replaced_editions(self) -> None:
        """Stops showing an earlier edition as saved, if this update has already replaced its files.

        That can happen if the update is stopped just after it has swapped the folders.
        """

        def find() -> list[DownloadTask]:
            return [
                task
                for task in earlier
                if has_staging_folder(self.request) and not has_staging_folder(task.request)
            ]

        def found(replaced: list[DownloadTask], now: float) -> None:
            for task in replaced:
                if self.client.transfers.get(task.id) is task:
                    task.update_resume_data(saved=None)
                    self.client.reconcile_tasks(now)

        others = self.client.transfers.values() if self.request.replace else ()
        downloads = (task for task in others if isinstance(task, DownloadTask) and task is not self)
        if earlier := [task for task in downloads if task.resume_data.saved and self.is_update_of(task)]:
            self.host.run(self._queue, find, found, no_op_callback)

    def check_saved_files(self, now: float) -> None:
        """Checks in the background whether the saved files are still present, and whether they have moved."""
        if self.goal_reached or (self.request.seed and self._copy.found.real_paths):
            known, transfers = self.resume_data, len(self.client.transfers)
            saved = known.saved if self.goal_reached else None
            self._copy.check(saved, self.request.files is None, known.mount, transfers, now)

    def _on_copy_checked(self, before: SavedCopy) -> None:
        if not self._copy.has_looked:  # Only `Client.wait_for_ledgers` waits for a check.
            self.client.news.notify()
        if before.real_paths != self._copy.found.real_paths:
            self.client.agenda.reconsider(self)
            self.client.schedule_reconcile()

    @property
    def deletions(self) -> Deletions | None:
        return self._copy.found.deletions

    @property
    def missing_files_event(self) -> events.WaitingEvent | None:
        """An event saying that a finished download's files are missing, or None if they are present."""
        if not (self._copy.found.is_gone and self.goal_reached):
            return None
        cause = (
            f"it is no longer at {self.resume_data.saved}, or another edition has taken its place."
            f" Reconnect its disk, get it again, or forget it: lanternfish remove {self.id}"
        )
        return events.WaitingEvent("disk", cause, None, self.link)

    async def require_patterns_match_files(self, patterns: list[str]) -> None:
        """Raises `Refused` if a pattern matches no file, provided that the list of files is already known."""

        def unmatched() -> str | None:
            manifest = self._manifest or DownloadRecord(LOCAL_DISK, self.staging, None).manifest()
            return (
                unmatched_pattern_message(manifest, match_patterns(manifest, patterns)) if manifest else None
            )

        if refusal := await self.host.await_blocking_job(self._queue, unmatched):
            raise Refused(refusal)

    async def discard_partial_data(self) -> None:
        """Deletes the download's unfinished data. Call this only after the transfer has been removed."""
        with contextlib.suppress(StoreError, OSError):  # The download may have no data on disk.
            await self.host.await_blocking_job(
                self._queue,
                lambda: DownloadDestination(self._uri, Path(self.path), begin=False).discard_partial_data(),
            )

    def handle_event(self, event: Event) -> None:
        super().handle_event(event)
        if isinstance(event, events.Progress):
            self.update_resume_data(verified_bytes=event.verified_bytes, total_bytes=event.total_bytes)
            if event.verified_bytes < event.total_bytes:
                self.update_resume_data(saved=None)
        elif isinstance(event, events.FileMovedAside):
            self.update_resume_data(notice=event.message)
            self.client.schedule_reconcile()

    # The state that the client's reconciler reads.

    @property
    def request(self) -> DownloadRequest:
        assert isinstance(self.transfer.request, DownloadRequest)
        return self.transfer.request

    @property
    def open_requests(self) -> list[DownloadRequest]:
        return [self.request, *(one.request for one in self.transfer.waiting)]

    @property
    def goal_reached(self) -> bool:
        """Whether the user's latest request has been saved. A save from before it does not count."""
        known, transfer = self.resume_data, self.transfer
        return bool(known.saved) and known.round == transfer.round and not transfer.waiting

    @property
    def success_event(self) -> events.DownloadSaved | None:
        if self.goal_reached and (saved := self.resume_data.saved):
            return events.DownloadSaved(self.request.link, saved, self.resume_data.part)
        return None

    @property
    def refusal_reason(self) -> str | None:
        return self.error or self.transfer.refusal

    def is_success_event(self, event: Event) -> bool:
        return isinstance(event, events.DownloadSaved)

    @property
    def is_finished(self) -> bool:
        return not self.request.seed and self.goal_reached

    def is_settled(self) -> bool:
        if not (self._download and self._download.saved and self.is_running) or self.failure:
            return super().is_settled()
        is_seeding = self.request.seed and self.goal_reached and self.manifest is not None
        return is_seeding and not (self.request.replace or self.transfer.paused or self.find_excluded_file())

    @property
    def subject(self) -> str:
        return self.request.link

    @property
    def is_seeding_unsaved_files(self) -> bool:
        return bool(self.request.seed and self._download and not self._download.saved)

    @property
    def needs_download_guards(self) -> bool:
        return not (self.goal_reached or self._is_choosing)

    @property
    def needs_reverification(self) -> bool:
        """Whether the download is saved, but has not been re-verified since the task started.

        This is False while its disk is missing, so that the download does not hold a place in the queue.
        """
        is_verified = self._download and self._download.saved
        return not (is_verified or self._missing_disk_wait) and self.goal_reached

    @property
    def _is_choosing(self) -> bool:
        return bool(self._manifest and rounds.is_listing(self.request))

    def precedence(self) -> tuple[int, ...]:
        """Returns the key by which the user's downloads are ordered."""
        return self.request.background, self.transfer.rank

    def set_outranked(self, is_outranked: bool) -> None:
        self._is_outranked = is_outranked
        if self._download:
            self._download.background = self.request.background or is_outranked

    def is_stalled(self, now: float) -> bool:
        """Returns whether the download is stalled, waiting for a seeder or for its disk."""
        waiting = self.activity_status(now).get("waiting")
        is_trickling = self._download and self._download.is_trickling
        return waiting is not None and waiting["stage"] not in ("checking", "turn") and not is_trickling

    def is_update_of(self, other: "DownloadTask") -> bool:
        """Returns whether this download is an unfinished update of the folder in which `other` is saved."""
        ours, theirs = self.request, other.request
        is_update = bool(ours.replace) and self.resume_data.name in (None, ours.replace)
        return is_update and (theirs.to, theirs.replace or other.resume_data.name) == (
            ours.to,
            ours.replace,
        )

    def find_excluded_file(self) -> str | None:
        """Returns the name of a file that this download would seed although the user excluded it, or None."""
        choices = self.client.choices
        if not (self.request.seed and self._manifest):
            return None
        if self._excluded[0] != (key := (choices.exclusions_version, self._copy.found.real_paths)):
            # Check the location again now, because the files may have just been moved.
            if choices.exclusion_rules_by_path:
                self._copy.check_soon()
                self.check_saved_files(self.host.now)
            self._excluded = key, choices.find_withdrawn_file(self._manifest, key[1])
        return self._excluded[1]

    @property
    def is_working_locally(self) -> bool:
        return super().is_working_locally or bool(self._download and self._download.is_using_disk)

    @property
    def received_chunks(self) -> int:
        return fetch.table.received_chunks if self._download and (fetch := self._download.fetch) else 0

    def may_write_to_collection(self, link: str) -> bool:
        return link == self.request.link

    def is_subject_of_event(self, event: Event, link: str) -> bool:
        if link != self.request.link or not (self._download and self._download.seeding):
            return False
        announcing = isinstance(event, events.WaitingEvent) and event.stage == "announcing"
        return announcing or isinstance(event, events.ShareAnnounced | events.SeededPiecesDamaged)

    # The state that the daemon displays.

    @property
    def path(self) -> str:
        return self.request.to

    @property
    def collection_paths(self) -> list[str]:
        return [saved] if (saved := self.resume_data.saved) else []

    @property
    def seeded_links(self) -> Collection[str]:
        return [self.request.link] if self.request.seed and self.goal_reached else []

    def activity_status(self, now: float) -> dict[str, Any]:
        if (download := self._download) is None:
            return {
                "state": "looking",
                "waiting": self._missing_disk_wait and self._missing_disk_wait.summary_fields(),
            }
        if self.goal_reached and download.seeding:
            return {"state": "seeding"} | download.seeding.status(now)
        state = "looking" if not download.manifest else "choosing" if self._is_choosing else "downloading"
        return {"state": state} | download.status(now)

    @property
    def manifest(self) -> Manifest | None:
        return self._manifest

    def stored_pieces(self) -> Collection[int]:
        return self._download.held if self._download and self._download.store else self._held

    def load_manifest_and_pieces(self, now: float) -> None:
        """Loads the list of files and pieces for a download that has not run since the daemon started."""

        def found(contents: tuple[Manifest, PieceSet, PartialCopySize | None], now: float) -> None:
            self._manifest, self._held, part = contents
            known = self.resume_data
            # Earlier releases did not record the size of a partial copy.
            if known.saved and part and not known.part:
                self.update_resume_data(part=part)

        if self._may_open_for_playback and not (self._contents_requested or self._manifest):
            self._contents_requested = True
            self.host.run(
                self._queue,
                partial(self._playback_store.load_manifest_and_pieces, self.request),
                found,
                no_op_callback,
            )
            self._close_playback_store(now)

    def can_supply_piece(self, file: int, piece: int) -> bool:
        """Returns whether the download has this piece of a chosen file, or is running and will fetch it."""
        chosen = self.request.files
        is_held = piece in self.stored_pieces() and not self.missing_files_event
        return (chosen is None or file in chosen) and (self.is_running or is_held)

    async def read_piece_for_playback(self, coming: list[int]) -> bytes | None:
        """Reads the first of the `coming` pieces for playback, or returns None if it has not arrived yet.

        Any of the pieces that are missing are moved to the front of the download.
        """
        held, download = self.stored_pieces(), self._download
        if download and (missing := [piece for piece in coming if piece not in held]):
            download.prioritise_pieces(missing, self.host.now)
        if coming[0] in held and download and download.store:
            return await self.host.await_blocking_job(
                self._queue, partial(download.store.read_piece, coming[0])
            )
        if coming[0] in held and self._may_open_for_playback:
            self._playback_timer.set(self.host.now + PLAYBACK_STORE_IDLE_S)
            return await self.host.await_blocking_job(
                self._queue, partial(self._playback_store.read_piece, self.request, coming[0])
            )
        return None

    @property
    def _may_open_for_playback(self) -> bool:
        return not self.is_running and self.client.repairing != self.request.link

    def _close_playback_store(self, now: float) -> None:
        if self._contents_requested or self._playback_timer.armed or self._playback_store.is_open:
            self._playback_timer.cancel()
            self.host.run(self._queue, self._playback_store.close, no_op_callback, no_op_callback)


def _release_claim(found: _Claim | str) -> None:
    if isinstance(found, _Claim):
        found.destination.close()
