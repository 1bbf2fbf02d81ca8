"""Gives each stored transfer one task, and passes changes of its record on to that task."""

from collections.abc import Callable
from typing import Protocol

from lanternfish.client.events import SeedingTakenDown
from lanternfish.client.seeds import SeedingContext
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadContext, DownloadTask
from lanternfish.library import requests
from lanternfish.library.changes import changed_keys
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import Transfer


class _Context(DownloadContext, SeedingContext, Protocol):
    """What any kind of task may use."""


class TaskTable:
    """The tasks of a client's transfers. It creates and stops them, but only the reconciler starts one."""

    def __init__(self, client: _Context, on_removal: Callable[[TransferTask], object]) -> None:
        self.by_id: dict[str, TransferTask] = {}  # The oldest comes first.
        self.by_subject: dict[str, list[TransferTask]] = {}
        self._client = client
        self._on_removal = on_removal
        # The last choices whose transfers all got their tasks. After an error, the rest are tried again.
        self._synced = LibrarySnapshot()

    def follow(self, choices: LibrarySnapshot, now: float) -> None:
        for id in changed_keys(self._synced.transfers, choices.transfers):
            self._sync_task(id, choices.transfers.get(id), now)
        self._synced = choices

    def _sync_task(self, id: str, transfer: Transfer | None, now: float) -> None:
        client = self._client
        if task := self.by_id.get(id):
            client.agenda.reconsider(task)
            self.by_subject[task.subject].remove(task)
            if not self.by_subject[task.subject]:
                del self.by_subject[task.subject]
        if transfer is None:
            if task := self.by_id.pop(id, None):
                task.stop(now)
                client.agenda.leave_line(task)
                self._on_removal(task)
            client.library.resume_data.pop(id, None)
            return
        if task is None:
            if id in client.choices.resume_data:
                client.library.resume_data.setdefault(id, client.choices.resume_data[id])
            self.by_id[id] = task = self._new_task(id, transfer)
        elif task.transfer != transfer:
            if task.transfer.round != transfer.round or (
                task.transfer.visibility() and not transfer.visibility()
            ):
                task.stop(now)
                task.failure = None
            before, task.transfer = task.transfer, transfer
            if isinstance(task, DownloadTask) and not before.taken_down_by and (why := task.takedown_notice):
                task.emit_event(SeedingTakenDown(task.request.link, transfer.taken_down_by or "", why))
            task.news.notify()
        self.by_subject.setdefault(task.subject, []).append(task)

    def _new_task(self, id: str, transfer: Transfer) -> TransferTask:
        if isinstance(transfer.request, requests.DownloadRequest):
            return DownloadTask(self._client, id, transfer)
        # These modules are imported lazily, because loading them would slow the start of every download.
        if isinstance(transfer.request, requests.ShareRequest):
            from lanternfish.client.tasks.share import ShareTask

            return ShareTask(self._client, id, transfer)
        from lanternfish.client.tasks.mirror import MirrorTask
        from lanternfish.client.tasks.publish import PublishTask

        return (
            PublishTask if isinstance(transfer.request, requests.PublishCatalogueRequest) else MirrorTask
        )(self._client, id, transfer)
