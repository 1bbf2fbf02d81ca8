"""The task for a download that the user requested: it locks the folder, chooses the files and saves them."""

import contextlib
import itertools
from collections.abc import Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import Any, Protocol

from msgspec.structs import replace

from lanternfish.client import events
from lanternfish.client.events import Event
from lanternfish.client.task import TaskContext, TransferTask, close_on_exit, user_message_for_error
from lanternfish.client.tasks.claiming import DestinationClaimer
from lanternfish.client.tasks.contents import DownloadContents
from lanternfish.client.tasks.premises import SupersededError, is_superseded, remove_superseded
from lanternfish.client.tasks.saved_copy import Deletions, SavedCopy, SavedCopyWatcher
from lanternfish.client.tasks.stored_download import (
    discard_stored_data,
    match_patterns,
    refusal_for_unmatched,
    stored_progress,
    unrecorded_save,
)
from lanternfish.host import SilentDiskError, no_op_callback
from lanternfish.library import followed_takedowns, rounds
from lanternfish.library.gate import CopiedCollection
from lanternfish.library.records import Transfer
from lanternfish.library.requests import DownloadRequest, RequestResult, seeder_visibility_of
from lanternfish.library.roles import seeding_roles_of
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    DownloadDestination,
    PieceStore,
    join_manifest_path,
    staging_folder_name,
)
from lanternfish.store.place import successor_of
from lanternfish.store.saved import DownloadRecord, UpdateFinder, has_answered_request, note_answered_request
from lanternfish.store.unfinished import KeptDraft
from lanternfish.store.update import UpdateRefusedError
from lanternfish.swarm.download import Download, disk_job_queue_name

MAX_UNTOLD_EVENTS = 8  # Beyond this many, the oldest is forgotten.


class DownloadContext(TaskContext, Protocol):
    """What a download may use of the `Client`, which also finds the other editions of its collection."""

    updates_at_start: UpdateFinder

    def downloads_saved_at(self, path: str) -> list["DownloadTask"]: ...

    def downloads_replaced_by(self, link: str) -> list["DownloadTask"]: ...


class DownloadTask(TransferTask):
    """Downloads the collection that a `DownloadRequest` names, and then seeds it if that was requested."""

    client: DownloadContext

    def __init__(self, client: DownloadContext, id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._uri = ShareUri.parse(self.request.link)
        self.staging = Path(self.path, STAGING_FOLDER, staging_folder_name(self._uri))
        # This is the same job queue that the download uses, so this task's disk jobs run after the
        # download's.
        self._queue = disk_job_queue_name(self._uri, self.path)
        self.download: Download | None = None
        self._claimer = DestinationClaimer(self, self._queue)
        self._is_outranked = False
        self._copy = SavedCopyWatcher(self.host, self.staging, self._on_copy_checked)
        self._located_under: int | None = None  # The version of the exclusions when the copy was last sought.
        self.contents = DownloadContents(client, self, self._uri)
        self._look_for_replaced_editions()

    async def catch_up_with_destination(self) -> None:
        def read() -> dict[str, Any] | None:
            """It is a single job, so that it runs before the download locks its destination."""
            if is_superseded(transfer, self.client.updates_at_start):
                raise SupersededError
            if was_saved:
                self.client.library.known_files.note_listed_download(str(self._uri), self.staging)
            is_answered = is_open and has_answered_request(self.staging, self.id, transfer.round)
            if is_answered and (save := unrecorded_save(self.request, transfer.round)):
                return save
            # A saved part may have grown since the home was written, but a whole collection cannot have.
            return None if was_saved and not part else stored_progress(self.request, was_saved=was_saved)

        self.check_saved_files(self.host.now)
        transfer, was_saved, part = self.transfer, bool(self.success_event), self.resume_data.part
        is_open = not rounds.result_so_far(transfer, self.resume_data)
        try:
            figures = await self.host.await_blocking_job(self._queue, read)
        except SupersededError:
            await self._remove_as_superseded(transfer)
        else:
            if figures and self.client.transfers.get(self.id) is self:
                self.update_resume_data(**figures)
                if (
                    "saved" in figures
                ):  # The task has begun the request again, and would restore deleted files.
                    self.stop(self.host.now)
                    self.client.reconcile_tasks(self.host.now)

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
                    self._note_result(RequestResult(error=self.note_error(error)))
                refusal = self.download and self.download.store_refusal
                if isinstance(refusal, UpdateRefusedError) and self.client.library.database.for_daemon:
                    await self._pause_refused_update(refusal)
                if not self.transfer.waiting:
                    raise
        if self.transfer.waiting:
            await self._amend(partial(rounds.advanced, progress=self.resume_data))

    async def abandon_requests_except(self, awaited: Collection[int]) -> None:
        def change(transfer: Transfer) -> Transfer:
            return rounds.abandoned_except(awaited, self.resume_data, transfer)

        # An amendment is dropped if another round begins meanwhile.
        while self.client.transfers.get(self.id) is self and change(self.transfer) != self.transfer:
            amend = partial(self.client.library.amend_transfer, self.id, self.transfer.round, change)
            await self.client.run_library_transaction(amend)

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
        if followed_takedowns.has_unread_edition(self.client.choices, self.transfer):
            await self._commit(partial(followed_takedowns.obey, self.client.library.database))
        with await self.client.lock_seeding_roles(*seeding_roles_of(self.request), task=self):
            destination = await self._claim_destination()
            request, host = self.request, self.host
            files = [] if request.only else request.files
            self.download = download = self.client.user_node.start_download(
                self._uri,
                destination,
                host.now,
                seed=request.seed,
                public=request.public,
                circuits=request.circuits,
                background=request.background or self._is_outranked,
                files=files,
                task=self.id,
                may_serve=lambda: not self.client.why_not_seeded(self.transfer),
            )
            with close_on_exit(host, download):
                manifest = await self.news.wait_until(lambda: download.manifest)
                assert manifest
                self.contents.manifest = manifest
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
        self.contents.close_files(self.host.now)
        # An emptied folder looks the same as a different disk mounted in the same place. The download
        # therefore starts again from nothing only if the user has repeated the request.
        asked_again = self.resume_data.round != self.transfer.round
        try:
            found = await self._claimer.claim(asked_again)
        except SupersededError:
            if not asked_again:
                await self._remove_as_superseded(self.transfer)
            raise
        self._copy.start_afresh()
        if asked_again:
            notice = ". ".join(message for _, message in self.resume_data.untold) or None
            self.update_resume_data(round=self.transfer.round, saved=None, notice=notice)
        if not found.was_staged:
            self.update_resume_data(verified_bytes=0, saved=None)
        self.update_resume_data(mount=found.mount)
        return found.destination

    async def _chosen_files(self, manifest: Manifest) -> list[int] | None:
        """Returns the indexes of the files to download, or None for all of them.

        This resolves the request's patterns or, if no files are selected yet, waits for the user to choose.
        """
        if patterns := self.request.only:
            matches = await self.host.await_blocking_job(
                self._queue, partial(match_patterns, manifest, patterns)
            )
            if refusal := refusal_for_unmatched(manifest, matches):
                await self._amend(partial(rounds.with_request_ended, self.note_error(refusal)))
                raise refusal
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
            for task in superseded:  # Nobody could hear from these later where they have kept an edit.
                for kept_at, message in task.resume_data.untold:
                    self._report_kept_files(kept_at, message)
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
        conclude = partial(self._conclude, destination, download.store, self.transfer.round)
        for kept in await self.host.await_blocking_job(self._queue, conclude):
            self._report_kept_draft(kept)
        if download.saved:
            self.update_resume_data(saved=path, part=download.store.part)
            self._note_result(RequestResult(saved=path, part=download.store.part))
        self.client.schedule_reconcile()

    def _conclude(self, destination: DownloadDestination, store: PieceStore, round: int) -> list[KeptDraft]:
        """Returns the folders that keep the files of unfinished earlier editions. It runs as a job."""
        self.client.library.known_files.note_listed_download(str(self._uri), self.staging)
        if self.client.library.database.for_daemon:
            note_answered_request(self.staging, self.id, round)
        return destination.discard_drafts_taken_over(store)

    def _report_kept_draft(self, kept: KeptDraft) -> None:
        message = (
            f"Files of the unfinished edition that the new one changed or removed are kept in {kept.path}"
        )
        if kept.error:
            message += (
                f". Some may be incomplete, because tidying up failed: {user_message_for_error(kept.error)}."
                " To try again, repeat this download"
            )
        self._report_kept_files(str(kept.path), message)

    def _report_kept_files(self, path: str, message: str) -> None:
        earlier = self.resume_data.notice
        self.emit_event(events.FileMovedAside(self.request.link, path, message))
        if earlier and message not in earlier:
            self.update_resume_data(notice=f"{earlier.removesuffix('.')}. {message}")

    def _superseded(self, path: str) -> list["DownloadTask"]:
        """Returns the downloads that this one replaces.

        Those are the edition that was saved at `path`, any earlier updates that would overwrite this one, and
        any earlier edition of which nothing has arrived.
        """
        others = [*self.client.transfers.values()]
        older = others[: others.index(self)] if self.request.replace else []
        overtaken = [task for task in older if isinstance(task, DownloadTask) and self.is_update_of(task)]
        earlier = self.client.downloads_replaced_by(self.request.link)
        overtaken += [one for one in earlier if one.path == self.path and not one.resume_data.verified_bytes]
        return overtaken + [task for task in self.client.downloads_saved_at(path) if task is not self]

    def stop(self, now: float) -> None:
        self.contents.remember_pieces()
        super().stop(now)
        self.download = self._claimer.wait = None
        self.contents.close_files(now)
        self._look_for_replaced_editions()

    def _look_for_replaced_editions(self) -> None:
        """Stops showing an earlier edition as saved, if this update has already replaced its files.

        That can happen if the update is stopped just after it has swapped the folders.
        """

        def find() -> list[DownloadTask]:
            return [task for task in earlier if successor_of(task._uri, Path(task.path))]

        def found(replaced: list[DownloadTask], now: float) -> None:
            for task in replaced:
                if self.client.transfers.get(task.id) is task:
                    task.update_resume_data(saved=None)
                    self.client.reconcile_tasks(now)

        others = self.client.transfers.values() if self.request.replace else ()
        downloads = (task for task in others if isinstance(task, DownloadTask) and task is not self)
        saved = (task for task in downloads if task.resume_data.saved and task.path == self.path)
        if earlier := [task for task in saved if task.resume_data.name == self.request.replace]:
            self.host.run(self._queue, find, found, no_op_callback)

    def check_saved_files(self, now: float) -> None:
        """Checks in the background whether the saved files are still present, and whether they have moved."""
        if self.goal_reached or (self.request.seed and self._copy.found.real_paths):
            known, transfers = self.resume_data, len(self.client.transfers)
            saved = known.saved if self.goal_reached else None
            self._copy.check(saved, self.request.files, known.mount, transfers, now)
        if self._copy.awaited_queue in self.host.watchdog.silent and self.download and self.download.seeding:
            self.download.seeding.note_lost_files(True)

    def _on_copy_checked(self, before: SavedCopy) -> None:
        if not self._copy.has_looked:  # Only `wait_for_ledgers` waits for a check.
            self.client.news.notify()
        if self.download and self.download.seeding:
            found = self._copy.found
            self.download.seeding.note_lost_files(
                found.is_gone or found.has_resized_file or bool(self.deletions)
            )
        if before.real_paths != self._copy.found.real_paths:
            self.client.agenda.reconsider(self)
            self.client.schedule_reconcile()

    @property
    def takedown_notice(self) -> str | None:
        if not (catalogue := self.transfer.taken_down_by):
            return None
        is_stored = self.client.library.database.for_daemon
        again = f"run: lanternfish resume {self.id}" if is_stored else "get it again with --seed."
        return (
            f"It is no longer seeded, because the catalogue that listed it has taken it down: {catalogue}."
            f" Your copy is kept. To seed it all the same, {again}"
        )

    @property
    def deletions(self) -> Deletions | None:
        return self._copy.found.deletions

    @property
    def missing_files_event(self) -> events.WaitingEvent | None:
        """An event saying that a finished download's files are missing, or None if they are present."""
        if not (self._copy.found.is_gone and self.goal_reached):
            return None
        cause = (
            f"it is no longer at {self.resume_data.saved}, or another edition or an older copy has taken"
            " its place."
            f" Reconnect its disk, get it again, or forget it: lanternfish remove {self.id}"
        )
        return events.WaitingEvent("disk", cause, None, self.link)

    async def require_patterns_match_files(self, patterns: list[str]) -> None:
        """Raises `Refused` if a pattern matches no file, provided that the list of files is already known."""

        def unmatched() -> Refused | None:
            manifest = self.manifest or DownloadRecord(LOCAL_DISK, self.staging, None).manifest()
            return refusal_for_unmatched(manifest, match_patterns(manifest, patterns)) if manifest else None

        with contextlib.suppress(SilentDiskError):  # The request may be for another disk.
            if refusal := await self.host.await_job_unless_silent(self._queue, unmatched):
                raise refusal

    async def discard_partial_data(self) -> None:
        """Deletes the download's unfinished data. Call this only after the transfer has been removed."""
        discard = partial(discard_stored_data, self.client.library.home, self.request)
        await self.host.await_blocking_job(self._queue, discard)

    def handle_event(self, event: Event) -> None:
        super().handle_event(event)
        if isinstance(event, events.Progress):
            self.update_resume_data(verified_bytes=event.verified_bytes, total_bytes=event.total_bytes)
            if event.verified_bytes < event.total_bytes:
                self.update_resume_data(saved=None)
        elif isinstance(event, events.FileMovedAside):
            self.update_resume_data(notice=event.message)
            untold = *self.resume_data.untold, (event.path, event.message)  # Its caller or node may go first.
            self.update_resume_data(untold=untold[-MAX_UNTOLD_EVENTS:])
            self.client.schedule_reconcile()

    def latest_events(self) -> list[Event]:
        latest = super().latest_events()
        untold = (events.FileMovedAside(self.request.link, *one) for one in self.resume_data.untold)
        return [*(event for event in untold if event not in latest), *latest]

    def note_told(self, event: Event) -> None:
        untold = self.resume_data.untold
        if isinstance(event, events.FileMovedAside) and (told := (event.path, event.message)) in untold:
            self.update_resume_data(untold=tuple(one for one in untold if one != told))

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
        if not (self.download and self.download.saved and self.is_running) or self.failure:
            return super().is_settled()
        is_seeding = self.request.seed and self.goal_reached and self.manifest is not None
        return is_seeding and not (self.request.replace or self.transfer.paused or self.why_withheld())

    @property
    def subject(self) -> str:
        return self.request.link

    @property
    def is_seeding_unsaved_files(self) -> bool:
        return bool(self.request.seed and self.download and not self.download.saved)

    @property
    def needs_download_guards(self) -> bool:
        return not (self.goal_reached or self._is_choosing)

    @property
    def needs_reverification(self) -> bool:
        """Whether the download is saved, but has not been re-verified since the task started.

        This is False while its disk is missing, so that the download does not hold a place in the queue.
        """
        is_verified = self.download and self.download.saved
        return not (is_verified or self._claimer.wait) and self.goal_reached

    @property
    def _is_choosing(self) -> bool:
        return bool(self.manifest and rounds.is_listing(self.request))

    def precedence(self) -> tuple[int, ...]:
        """Returns the key by which the user's downloads are ordered."""
        return self.request.background, self.transfer.rank

    def set_outranked(self, is_outranked: bool) -> None:
        self._is_outranked = is_outranked
        if self.download:
            self.download.background = self.request.background or is_outranked

    def is_stalled(self, now: float) -> bool:
        """Returns whether the download is stalled, waiting for a seeder or for its disk."""
        waiting = self.activity_status(now).get("waiting")
        is_trickling = self.download and self.download.is_trickling
        return waiting is not None and waiting["stage"] not in ("checking", "turn") and not is_trickling

    @property
    def replaced_name(self) -> str | None:
        """The collection that this download is known to update. A guess counts once the manifest agrees."""
        request = self.request
        name = self.resume_data.name or (None if request.update else request.replace)
        return name if name == request.replace else None

    @property
    def brings_another_edition(self) -> bool:
        """Whether it is an update, and not one that repairs or adds to the edition that is already there."""
        replaced = self.transfer.replaces_edition or ""
        return bool(self.replaced_name) and not replaced.startswith(self.staging.name)

    def is_update_of(self, other: "DownloadTask") -> bool:
        """Returns whether this download is an unfinished update of the folder in which `other` is saved."""
        theirs = other.resume_data.name or other.replaced_name
        return bool(theirs) and (other.path, theirs) == (self.path, self.replaced_name)

    def why_withheld(self) -> str | None:
        choices = self.client.choices
        if not (self.request.seed and (manifest := self.manifest)):
            return None
        if choices.exclusion_rules_by_path and self._located_under != choices.exclusions_version:
            self._located_under = choices.exclusions_version
            self._copy.check_soon()  # The files may have just been moved.
            self.check_saved_files(self.host.now)
        why = self.client.gate.why_withheld(
            CopiedCollection(self.request.link, manifest, self.places_of(manifest))
        )
        return why and f"{why}. Remove this download, and get it without --seed"

    def places_of(self, manifest: Manifest) -> tuple[str, ...]:
        return (*self._copy.found.real_paths, *self.collection_paths) if manifest.uri == self._uri else ()

    def awaited_queues(self) -> Iterable[str | None]:
        yield from super().awaited_queues()
        if self.download and self.download.is_using_disk:
            yield self._queue

    def watched_queues(self) -> Iterable[str | None]:
        return *self.awaited_queues(), self._copy.awaited_queue

    @property
    def received_chunks(self) -> int:
        return fetch.table.received_chunks if self.download and (fetch := self.download.fetch) else 0

    def may_write_to_collection(self, link: str) -> bool:
        return link == self.request.link

    def is_subject_of_event(self, event: Event, link: str) -> bool:
        if link != self.request.link or not (self.download and self.download.seeding):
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
        if (download := self.download) is None:
            wait = self.silent_disk_wait or self._claimer.wait
            return {"state": "looking", "waiting": wait and wait.summary_fields()}
        if self.goal_reached and download.seeding:
            return {"state": "seeding"} | download.seeding.status(now)
        state = "looking" if not download.manifest else "choosing" if self._is_choosing else "downloading"
        return {"state": state} | download.status(now)

    @property
    def manifest(self) -> Manifest | None:
        return self.contents.manifest

    def stored_pieces(self) -> Collection[int]:
        return self.contents.stored_pieces()
