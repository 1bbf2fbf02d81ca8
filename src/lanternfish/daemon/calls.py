"""The requests of a Python program, each of which ends with the last call that waits for it.

Only a transfer that has begun to seed stays, until the program closes its session.
"""

import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from lanternfish.client.client import Client
from lanternfish.client.events import Event, Progress, SeedingTakenDown, WaitingEvent
from lanternfish.client.hung_disks import await_disks_of, giving_up_on_silent_disks
from lanternfish.client.task import Task, TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.daemon.api import Api, DescribeHome
from lanternfish.daemon.followers import OVER, EventStream, Line, RequestStream
from lanternfish.daemon.reading import Reading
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
    accepted_as: tuple[str, int] | None = None  # The transfer and the round that an earlier node gave it.


class AwaitCheck(Request, tag="await_check", frozen=True):
    """Runs a check, and stops waiting for it once its disk has hung for `patience` seconds."""

    request: requests.CheckFixityNow
    patience: Seconds | None = None


class SearchFollowed(Request, tag="search_followed", frozen=True):
    words: str
    filters: dict[str, str]


class ListFollowed(Request, tag="list_followed", frozen=True):
    """Lists the followed catalogues that have been found."""


class TakeNotices(Request, tag="take_notices", frozen=True):
    """Returns why downloads are no longer seeded, once."""


class RequireConfirmedHome(Request, tag="require_confirmed", frozen=True):
    """Is refused in a home that awaits its owner's confirmation."""


class Calls:
    """Adds a program's requests to an API. They may come from any of the program's threads."""

    def __init__(self, api: Api, client: Client) -> None:
        self.seeding: dict[str, bool] = {}  # The ids of the transfers that stay although no call waits.
        self._api, self._client, self._host = api, client, client.host
        self._notices: list[str] = []
        self._by_subject = defaultdict[str, _SameSubject](partial(_SameSubject, client, self.seeding))
        Reading(api, client)
        api.register_stream(self._start_transfer, AwaitTransfer)
        api.register_stream(self._start_check, AwaitCheck)
        api.register_handler(self._look_through_catalogues, SearchFollowed, ListFollowed)
        api.register_handler(self._take_notices, TakeNotices)
        api.register_handler(self._require_confirmed_home, RequireConfirmedHome)
        client.listeners.append(self._note_takedown)

    def restore(self, seeding: Iterable[str]) -> None:
        """Takes on the transfers of an earlier node. Reopen their calls before `end_abandoned`."""
        self.seeding.update(dict.fromkeys(seeding, True))
        for task in self._client.transfers.values():
            self._by_subject[_subject_of(task.transfer.request)].tasks[task] = None

    async def end_abandoned(self) -> None:
        for subject in [*self._by_subject.values()]:
            await subject.tidy()

    async def _look_through_catalogues(self, asked: SearchFollowed | ListFollowed) -> list[tuple[Any, ...]]:
        from lanternfish.daemon.searching import list_catalogues, search_catalogues

        look = partial(list_catalogues, database := self._client.library.database)
        if isinstance(asked, SearchFollowed):
            look = partial(search_catalogues, database, asked.words, asked.filters)
        return await self._host.await_blocking_job("searching", look)

    def _note_takedown(self, event: Event, _: object) -> None:
        if isinstance(event, SeedingTakenDown):
            self._notices.append(f"{event.link}: {event.message}")

    async def _take_notices(self, _: TakeNotices) -> list[str]:
        notices, self._notices = self._notices, []
        return notices

    async def _require_confirmed_home(self, _: RequireConfirmedHome) -> None:
        is_doubted = self._client.library.database.is_unconfirmed
        if is_doubted and not (await self._api.handle(DescribeHome()))["confirmed"]:
            raise Refused(
                "This home has been copied or restored. Look at `describe_home()`, and call `confirm_home()`"
                " or run `lanternfish home confirm`."
            )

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
        stream.resumption = replace(asked, request=stream.resumption)
        if asked.patience is not None:
            stream.watch(give_up_after(asked.patience))
        return stream

    async def _start_transfer(self, asked: AwaitTransfer) -> RequestStream:
        return await self._by_subject[_subject_of(asked.request)].start(asked)


def _subject_of(request: requests.TransferRequest) -> str:
    if isinstance(request, requests.PublishCatalogueRequest):
        return ""  # A home has only one catalogue.
    return request.path if isinstance(request, requests.ShareRequest) else request.link


class _SameSubject:
    """The calls that may share a transfer, since they name the same link or path."""

    def __init__(self, client: Client, seeding: dict[str, bool]) -> None:
        self.tasks: dict[TransferTask, None] = {}
        self.seeding = seeding
        self._client = client
        self._calls: list[_CallStream] = []
        self._starting = 0  # While a request is being stored, nobody knows which transfer it will need.
        self._tidying = Semaphore(client.host, 1)

    async def start(self, asked: AwaitTransfer) -> RequestStream:
        if asked.accepted_as:
            if not (task := self._client.transfers.get(asked.accepted_as[0])):
                raise Refused("The transfer has been removed, or another has taken its place.")
            return self._follow(task, asked.accepted_as[1], asked)
        if asked.patience is not None:
            await await_disks_of(self._client.host, asked.request, asked.patience)
        with await self._tidying.acquire():
            self._starting += 1
        try:
            try:
                with giving_up_on_silent_disks(
                    self._client.host, math.inf if asked.patience is None else asked.patience
                ):
                    [(task, round)] = await self._client.add_transfers(
                        asked.request, on_stored_too_late=self._end_unwanted
                    )
            finally:
                self._starting -= 1
        except Exception:
            await self.tidy()
            raise
        except BaseException:
            self._end_unwanted([])
            raise
        call = self._follow(task, round, asked)
        try:
            await self.tidy()
        except BaseException:
            call.close(self._client.host.now)
            self._calls.remove(call)
            self._end_unwanted([])
            raise
        return call

    def _end_unwanted(self, stored: list[tuple[str, int]]) -> None:
        """Tidies up after a call that was interrupted before it had a stream."""
        client = self._client
        if stored:
            client.reconcile_tasks(client.host.now)
        self.tasks |= {client.transfers[id]: None for id, _ in stored if id in client.transfers}
        if self.tasks:
            client.host.supervise(self.tidy)

    def _follow(self, task: TransferTask, round: int, asked: AwaitTransfer) -> "_CallStream":
        self.tasks[task] = None
        self._calls.append(call := _CallStream(self._client, task, round, asked, self))
        return call

    async def end(self, call: "_CallStream") -> None:
        self._calls.remove(call)
        await self.tidy()

    async def tidy(self) -> None:
        """Ends what nobody waits for, so that it holds up no other request, and frees its folder."""
        with await self._tidying.acquire():
            for task in [] if self._starting else [*self.tasks]:
                awaited = {call.round for call in self._calls if call.task is task}
                with contextlib.suppress(Refused):  # Another transfer may have taken its place.
                    if isinstance(task, DownloadTask):
                        await task.abandon_requests_except(awaited)
                    if not (awaited or task.id in self.seeding):
                        del self.tasks[task]
                        await self._client.change_transfer(requests.RemoveTransfer(task.id))
                    elif not awaited:
                        await task.drop_pending_request()


class _CallStream(RequestStream):
    def __init__(
        self, client: Client, task: TransferTask, round: int, asked: AwaitTransfer, subject: _SameSubject
    ) -> None:
        super().__init__(client, task, round)
        self.resumption = replace(asked, accepted_as=(task.id, round))
        self._seeds = requests.seeder_visibility_of(asked.request)
        self._subject = subject
        if asked.patience is not None:
            self.watch(self._give_up_after(asked.patience))

    def take_lines(self) -> list[Line]:
        if OVER in (lines := super().take_lines()) and self._seeds:
            self._subject.seeding[self.task.id] = True
        return lines

    async def finish(self) -> str | None:
        notice = self.task.resume_data.notice  # Files may have been set aside although the call has failed.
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
