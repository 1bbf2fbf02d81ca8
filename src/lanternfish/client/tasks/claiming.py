"""Locks a download's destination, and waits for as long as its disk is full, missing or in use."""

from functools import partial
from pathlib import Path
from typing import NamedTuple

from lanternfish.client import events
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.premises import (
    SupersededError,
    advice_for_waiting,
    edition_to_replace,
    is_superseded,
    why_not_to_begin,
)
from lanternfish.library.records import ResumeData
from lanternfish.library.requests import DownloadRequest
from lanternfish.library.validation import has_staging_folder
from lanternfish.manifest import ShareUri
from lanternfish.runtime.disks import CallersDisk, remember_mount_point
from lanternfish.store import LOCAL_DISK, DownloadDestination, mount_point
from lanternfish.store.destination import DestinationInUseError
from lanternfish.store.place import settle_places_in

# A download whose disk or folder is missing checks for it at this interval.
MISSING_DISK_RETRY_S = 3.0


class Claim(NamedTuple):
    """A locked download destination, with its disk's mount point and whether it already held data."""

    destination: DownloadDestination
    mount: str
    was_staged: bool


class DestinationClaimer:
    """Claims the destination of one download's task, with jobs in that download's `queue`."""

    def __init__(self, task: TransferTask, queue: str) -> None:
        # The event that reports a missing disk or folder, while the task is waiting for it.
        self.wait: events.WaitingEvent | None = None
        self._task = task
        self._queue = queue

    @property
    def _request(self) -> DownloadRequest:
        assert isinstance(self._task.transfer.request, DownloadRequest)
        return self._task.transfer.request

    async def claim(self, asked_again: bool) -> Claim:
        """Locks the destination. It waits for a full or missing disk, and a daemon for another command."""
        task, client, host = self._task, self._task.client, self._task.host
        while True:
            attempt = partial(self._claim_or_explain, self._request, task.resume_data, asked_again)
            stage = "disk"
            try:
                found = await host.await_blocking_job(self._queue, attempt, undo=_release_claim)
            except DestinationInUseError as error:
                if not client.library.waits_for_destinations:
                    raise
                stage, found = "queue", str(error)
            except OSError as error:
                if not (
                    advice := await host.await_blocking_job(
                        self._queue, partial(advice_for_waiting, error, self._request)
                    )
                ):
                    raise
                found = f"{error.strerror}. Nothing is lost: {advice}"
            if isinstance(found, Claim):
                self.wait = None
                return found
            if (absence := events.WaitingEvent(stage, found, MISSING_DISK_RETRY_S, task.link)) != self.wait:
                self.wait = absence
                task.emit_event(absence)
                client.schedule_reconcile()
            await host.sleep(MISSING_DISK_RETRY_S)
            if task.goal_reached and await host.await_blocking_job(
                self._queue, partial(has_staging_folder, self._request)
            ):
                self.wait = None
                # Rejoin the queue for re-verification, because the reconnected disk may hold thousands of
                # downloads.
                client.reconcile_tasks(host.now)

    def _claim_or_explain(
        self, request: DownloadRequest, known: ResumeData, asked_again: bool
    ) -> Claim | str:
        """Locks the destination, or returns a message that says what is missing. It runs as a job."""
        folder, home = Path(request.to), self._task.client.library.home
        settle_places_in(LOCAL_DISK.resolve(folder))
        if not request.replace and is_superseded(self._task.transfer):
            raise SupersededError
        mount, staged = mount_point(folder), has_staging_folder(request)
        if not staged and (
            cause := why_not_to_begin(home, self._task.id, request, known, mount, asked_again)
        ):
            return cause
        remember_mount_point(home, folder)
        destination = DownloadDestination(
            ShareUri.parse(request.link),
            folder,
            disk=CallersDisk(request.umask),
            begin=not staged,
            replace=request.replace,
            replace_is_guess=request.update,
            replaces_edition=self._edition_to_replace(),
            fetch_missing=asked_again or not (staged and known.saved),
        )
        return Claim(destination, mount, staged)

    def _edition_to_replace(self) -> str | None:
        return edition_to_replace(self._task.id, self._task.transfer, self._task.client.choices.transfers)


def _release_claim(found: Claim | str) -> None:
    if isinstance(found, Claim):
        found.destination.close()
