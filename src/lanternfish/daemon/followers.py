"""Buffers a request's events for the caller that follows it, and says when the request is over."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Coroutine, Sequence
from typing import Any

from lanternfish import host
from lanternfish.client.client import Client
from lanternfish.client.events import Event, Progress, WaitingEvent, event_to_json
from lanternfish.client.task import OneShotTask, Task, TransferTask
from lanternfish.library.requests import PublishCatalogueRequest, Request, ShareRequest
from lanternfish.runtime.control_socket import refusal_of
from lanternfish.runtime.errors import Refused

# The most events buffered for a caller that is not reading. Beyond this, the oldest are dropped. Every
# collection of a large catalogue may be announced at the same moment.
MAX_BUFFERED_EVENTS = 100_000
# An idle stream sends a heartbeat at this interval, because only a failed write reveals that the client has
# gone.
HEARTBEAT_INTERVAL_S = 1.0

Line = dict[str, Any]  # An event as JSON or, as the last of a stream, OVER or a refusal.
OVER: Line = {"over": True}


class EventStream(ABC):
    """The events of one task, and those of the whole node, until the caller's request is over."""

    def __init__(self, client: Client, task: Task) -> None:
        self.task = task
        self.resumption: Request | None = None  # With which another node goes on, if not the request itself.
        self._client = client
        self._backlog: deque[Event] = deque(maxlen=MAX_BUFFERED_EVENTS)
        self._early_ending: list[Line] = []
        self._watchers: list[host.Task] = []
        client.listeners.append(self._on_event)

    def watch(self, watcher: Coroutine[Any, Any, object]) -> None:
        """Runs a coroutine until the stream is closed. If it fails, so does the request."""

        def end(_: object, error: Exception | None) -> None:
            if error:
                self._early_ending = [refusal_of(error)]
                self._client.news.notify()

        self._watchers.append(self._client.host.spawn(watcher, end))

    async def wait_for_events(self, pause_s: float = 0) -> list[Line]:
        """Waits for events until the next heartbeat is due, and returns those that arrived.

        Unless the request is over sooner, they are gathered for at least `pause_s`.
        """
        await self._client.news.wait_until(self._ending, pause_s)
        await self._client.news.wait_until(lambda: self._backlog or self._ending(), HEARTBEAT_INTERVAL_S)
        lines = self.take_lines()
        await self._client.save_resume_data()
        return lines

    def take_lines(self) -> list[Line]:
        # The outcome comes last, because scripts read the last event, and seeding may produce later ones.
        ending = self._ending()
        lines = [event_to_json(event) for event in self._backlog if self._is_told_at_once(event)]
        while self._backlog:
            self.task.note_told(self._backlog.popleft())
        return [*(line for line in lines if line not in ending), *ending]

    def end_with(self, refusal: Refused) -> None:
        """Ends the stream, with the request's own result if it has one already."""
        self._early_ending = self._ending() or [refusal.to_json()]
        self._client.news.notify()

    async def finish(self) -> str | None:
        """Closes the stream, and waits for what that ends. Returns any notice for the user."""
        self.close(self._client.host.now)
        return None

    def close(self, now: float) -> None:
        self._client.listeners.remove(self._on_event)
        for watcher in self._watchers:
            watcher.cancel(now)

    def _ending(self) -> list[Line]:
        return self._early_ending or self._result()

    @abstractmethod
    def _result(self) -> list[Line]:
        """Returns the stream's last lines, or none if it goes on."""

    def _is_told_at_once(self, event: Event) -> bool:
        return not self.task.is_success_event(event)

    def _hears(self, event: Event, tasks: Sequence[Task]) -> bool:
        return self.task in tasks or not (tasks or getattr(event, "link", None))

    def _on_event(self, event: Event, tasks: Sequence[Task]) -> None:
        if self._hears(event, tasks):
            last = self._backlog[-1] if self._backlog else None
            if isinstance(event, Progress) and isinstance(last, Progress) and event.link == last.link:
                self._backlog.pop()
            self._backlog.append(event)


class OneShotStream(EventStream):
    """Follows a one-shot task. Closing the stream cancels the task."""

    task: OneShotTask

    def close(self, now: float) -> None:
        super().close(now)
        self._client.release_one_shot(self.task, now)

    def _result(self) -> list[Line]:
        task = self.task
        return [task.refusal_for(task.error).to_json()] if task.error else [OVER] if task.is_finished else []


class RequestStream(EventStream):
    """Follows one request for a transfer, until it has been carried out or refused."""

    task: TransferTask

    def __init__(self, client: Client, task: TransferTask, round: int | None) -> None:
        """`round` identifies the request that the caller made, and is by default the transfer's latest."""
        super().__init__(client, task)
        self.round = round or task.transfer.latest_round
        # Once another request has begun, the task's latest events are that one's.
        if self.round in task.transfer.rounds:
            self._backlog += client.latest_events(task, client.host.now)
        elif task.is_waiting_for_turn(self.round):
            self._backlog += client.latest_events(task, client.host.now)
            self._backlog.append(WaitingEvent("queue", self._describe_queue(), None, task.link))

    def _describe_queue(self) -> str:
        return (
            f"an earlier request for this download runs first. To drop it, run `lanternfish remove"
            f" {self.task.id}`, which keeps what has arrived, and ask again"
        )

    def _result(self) -> list[Line]:
        try:
            outcome = self.task.outcome_of(self.round)
        except Refused as refusal:
            return [refusal.to_json() | {"error": self._describe_refusal(refusal)}]
        return [event_to_json(outcome), OVER] if outcome else []

    def _describe_refusal(self, refusal: Refused) -> str:
        task, transfer = self.task, self.task.transfer
        is_offer = isinstance(transfer.request, ShareRequest | PublishCatalogueRequest)
        if not (is_offer and task.failure and transfer.has_pending_request and self.round in transfer.rounds):
            return str(refusal)
        return (
            f"{str(refusal).rstrip('.')}. The daemon keeps trying, so this may yet be given out."
            f" To prevent that, run: lanternfish remove {task.id}"
        )
