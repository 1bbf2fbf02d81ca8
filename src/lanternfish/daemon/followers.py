"""Buffers a task's events for a command that is streaming them from the daemon."""

from collections import deque
from collections.abc import Sequence
from typing import Any

from lanternfish.client.client import Client
from lanternfish.client.events import Event, Progress, WaitingEvent, event_to_json
from lanternfish.client.task import OneShotTask, Task, TransferTask
from lanternfish.client.tasks.share import SeedingTask
from lanternfish.runtime.errors import Refused

# The most events buffered for a client that is not reading. Beyond this, the oldest are dropped.
MAX_BUFFERED_EVENTS = 1024
# An idle stream sends a heartbeat at this interval, because only a failed write reveals that the client has
# gone.
HEARTBEAT_INTERVAL_S = 1.0


class EventStream:
    """Buffers the events of one task for one API client. Closing the stream cancels a one-shot task."""

    def __init__(self, client: Client, task: Task, now: float, round: int | None = None) -> None:
        """`round` identifies the request that the client made, and is by default the transfer's latest."""
        self._client = client
        self._task = task
        self._backlog: deque[Event] = deque(maxlen=MAX_BUFFERED_EVENTS)
        self._round = round or (task.transfer.latest_round if isinstance(task, TransferTask) else 0)
        # Once another request has begun, the task's latest events are that one's.
        if not isinstance(task, TransferTask) or self._round in task.transfer.rounds:
            self._backlog += client.latest_events(task, now)
        elif task.is_waiting_for_turn(self._round):
            cause = (
                f"an earlier request for this download runs first. To drop it, run `lanternfish remove"
                f" {task.id}`, which keeps what has arrived, and ask again"
            )
            self._backlog += *client.latest_events(task, now), WaitingEvent("queue", cause, None, task.link)
        client.listeners.append(self._on_event)

    def close(self, now: float) -> None:
        self._client.listeners.remove(self._on_event)
        if isinstance(self._task, OneShotTask):
            self._client.release_one_shot(self._task, now)

    async def wait_for_events(self) -> list[dict[str, Any]]:
        """Waits for events until the next heartbeat is due, and returns those that arrived.

        The final line of a stream has the key `over` or `error`.
        """
        await self._client.news.wait_until(lambda: self._backlog or self._ending(), HEARTBEAT_INTERVAL_S)
        # The outcome comes last, because scripts read the last event, and seeding may produce later ones.
        ending = self._ending()
        lines = [event_to_json(event) for event in self._backlog if not self._task.is_success_event(event)]
        while self._backlog:
            self._task.note_told(self._backlog.popleft())
        await self._client.save_resume_data()
        return [*(line for line in lines if line not in ending), *ending]

    def _ending(self) -> list[dict[str, Any]]:
        """Returns the stream's last lines, or none if it goes on."""
        task = self._task
        if not isinstance(task, TransferTask):
            return [{"error": task.error}] if task.error else [{"over": True}] if task.is_finished else []
        try:
            outcome = task.outcome_of(self._round)
        except Refused as refusal:
            error, is_running = str(refusal), self._round in task.transfer.rounds
            if (
                isinstance(task, SeedingTask)
                and task.failure
                and task.transfer.has_pending_request
                and is_running
            ):
                error = (
                    f"{error.rstrip('.')}. The daemon keeps trying, so this may yet be given out."
                    f" To prevent that, run: lanternfish remove {task.id}"
                )
            return [{"error": error}]
        return [event_to_json(outcome), {"over": True}] if outcome else []

    def _on_event(self, event: Event, tasks: Sequence[Task]) -> None:
        if self._task in tasks or not (tasks or getattr(event, "link", None)):
            if isinstance(event, Progress) and self._backlog and isinstance(self._backlog[-1], Progress):
                self._backlog.pop()
            self._backlog.append(event)
