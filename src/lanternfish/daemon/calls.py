"""The requests of a Python program, each of which ends with the last call that waits for it.

Only a transfer that has begun to seed stays, until the node stops.
"""

import contextlib
from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from lanternfish.client.client import Client
from lanternfish.client.events import Event, Progress, WaitingEvent
from lanternfish.client.hung_disks import await_disks_of
from lanternfish.client.task import Task, TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.daemon.api import Api
from lanternfish.daemon.followers import OVER, EventStream, Line, RequestStream
from lanternfish.host import Semaphore
from lanternfish.library import requests
from lanternfish.library.requests import Request, Seconds
from lanternfish.runtime.errors import Refused

# With `patience`, a call checks this often whether it is reading or writing files. That time is not counted.
LOCAL_WORK_CHECK_INTERVAL_S = 0.25


class AwaitTransfer(Request, tag="await_transfer", frozen=True):
    """Runs a transfer until it has done what was asked, or has made no progress for `patience` seconds."""

    request: requests.TransferRequest
    patience: Seconds | None = None


class AwaitCheck(Request, tag="await_check", frozen=True):
    """Runs a check, and stops waiting for it once its disk has hung for `patience` seconds."""

    request: requests.CheckFixityNow
    patience: Seconds | None = None


class Calls:
    """Adds a program's requests to an API. They may come from any of the program's threads."""

    def __init__(self, api: Api, client: Client) -> None:
        self._api = api
        self._host = client.host
        api.register_stream(self._start_transfer, AwaitTransfer)
        api.register_stream(self._start_check, AwaitCheck)
        self._by_subject: defaultdict[str, _SameSubject] = defaultdict(partial(_SameSubject, client))

    async def _start_check(self, asked: AwaitCheck) -> EventStream:
        async def give_up_after(patience: float) -> None:
            hung_s, task = 0.0, stream.task
            while task.id in task.client.one_shot_tasks:
                await self._host.sleep(LOCAL_WORK_CHECK_INTERVAL_S)
                hung_s = hung_s + LOCAL_WORK_CHECK_INTERVAL_S if (wait := task.silent_disk_wait) else 0.0
                if wait and hung_s >= patience:
                    stream.end_with(Refused(wait.cause, "timeout"))
                    return

        stream = await self._api.open(asked.request)
        if asked.patience is not None:
            self._host.spawn(give_up_after(asked.patience))
        return stream

    async def _start_transfer(self, asked: AwaitTransfer) -> RequestStream:
        match request := asked.request:
            case requests.PublishCatalogueRequest():
                subject = ""  # A home has only one catalogue.
            case requests.ShareRequest():
                subject = request.path
            case _:
                subject = request.link
        return await self._by_subject[subject].start(request, asked.patience)


class _SameSubject:
    """The calls that may share a transfer, since they name the same link or path."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._calls: list[_CallStream] = []
        self._is_seeding: dict[TransferTask, bool] = {}
        self._starting = 0  # While a request is being stored, nobody knows which transfer it will need.
        self._tidying = Semaphore(client.host, 1)

    async def start(self, request: requests.TransferRequest, patience: float | None) -> RequestStream:
        if patience is not None:
            await await_disks_of(self._client.host, request, patience)
        with await self._tidying.acquire():
            self._starting += 1
        try:
            try:
                task, round = await self._client.add_transfer(request)
            finally:
                self._starting -= 1
        except Exception:
            await self._tidy()
            raise
        self._is_seeding.setdefault(task, False)
        self._calls.append(call := _CallStream(self._client, task, round, request, patience, self))
        await self._tidy()
        return call

    async def end(self, call: "_CallStream") -> None:
        self._calls.remove(call)
        if call.has_succeeded and requests.seeder_visibility_of(call.request):
            self._is_seeding[call.task] = True
        await self._tidy()

    async def _tidy(self) -> None:
        """Ends what nobody waits for, so that it holds up no other request, and frees its folder."""
        with await self._tidying.acquire():
            for task in [] if self._starting else [*self._is_seeding]:
                awaited = {call.round for call in self._calls if call.task is task}
                with contextlib.suppress(Refused):  # Another transfer may have taken its place.
                    if isinstance(task, DownloadTask):
                        await task.abandon_requests_except(awaited)
                    if not (awaited or self._is_seeding[task]):
                        del self._is_seeding[task]
                        await self._client.change_transfer(requests.RemoveTransfer(task.id))


class _CallStream(RequestStream):
    def __init__(
        self,
        client: Client,
        task: TransferTask,
        round: int,
        request: requests.TransferRequest,
        patience: float | None,
        subject: _SameSubject,
    ) -> None:
        super().__init__(client, task, round)
        self.request = request
        self.has_succeeded = False  # Whether the caller has been told so.
        self._subject = subject
        self._watcher = None if patience is None else client.host.spawn(self._give_up_after(patience))

    def take_lines(self) -> list[Line]:
        self.has_succeeded = OVER in (lines := super().take_lines())
        return lines

    async def finish(self) -> str | None:
        notice = self.task.resume_data.notice  # Files may have been set aside although the call has failed.
        if self._watcher:
            self._watcher.cancel(self._client.host.now)
        await super().finish()
        await self._subject.end(self)
        return notice

    async def _give_up_after(self, patience: float) -> None:
        def headway() -> object:
            """On a slow line, a whole piece can take minutes, so chunks count too."""
            return task.received_chunks, [one for one in task.latest_events() if isinstance(one, Progress)]

        client, task, idle_s = self._client, self.task, 0.0
        step_s = min(LOCAL_WORK_CHECK_INTERVAL_S, patience / 4)
        while True:
            before = headway()
            await client.host.sleep(step_s)
            if headway() != before:
                idle_s = 0.0
            elif not task.is_working_locally and (idle_s := idle_s + step_s) >= patience:
                break
        waits = (one for one in client.latest_events(task, client.host.now) if isinstance(one, WaitingEvent))
        self.end_with(Refused(next((one.cause for one in waits), "nothing has arrived"), "timeout"))

    def _hears(self, event: Event, tasks: Sequence[Task]) -> bool:
        """A disk for which no task waits is another call's concern."""
        is_of_other_disk = not tasks and isinstance(event, WaitingEvent) and event.stage == "disk"
        return super()._hears(event, tasks) and not is_of_other_disk

    def _describe_queue(self) -> str:
        return "an earlier call for this download runs first"

    def _describe_refusal(self, refusal: Refused) -> str:
        return str(refusal)
