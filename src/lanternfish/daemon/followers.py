"""Buffers a task's events for a command that is streaming them from the daemon."""

from collections import deque
from collections.abc import Sequence
from typing import Any

from lanternfish.client.client import Client
from lanternfish.client.events import Event, Progress, event_to_json
from lanternfish.client.task import OneShotTask, Task, TransferTask
from lanternfish.client.tasks.publish import PublishTask
from lanternfish.client.tasks.share import SeedingTask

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
        self._backlog = deque(client.latest_events(task, now), MAX_BUFFERED_EVENTS)
        self._round = round or (task.transfer.round if isinstance(task, TransferTask) else 0)
        client.listeners.append(self._on_event)

    def close(self, now: float) -> None:
        self._client.listeners.remove(self._on_event)
        if isinstance(self._task, OneShotTask):
            self._client.release_one_shot(self._task, now)

    async def wait_for_events(self) -> list[dict[str, Any]]:
        """Waits for events until the next heartbeat is due, and returns those that arrived.

        The final line of a stream has the key `over` or `error`.
        """
        await self._client.news.wait_until(lambda: self._backlog or self._last_line(), HEARTBEAT_INTERVAL_S)
        events, last_line, outcome = list(self._backlog), self._last_line(), self._task.success_event
        self._backlog.clear()
        # Move the outcome to the end, because scripts read the last event, and seeding may have produced
        # later ones.
        if outcome and last_line == {"over": True}:
            events = [*(event for event in events if event != outcome), outcome]
        else:
            events = [event for event in events if not self._task.is_success_event(event)]
        await self._client.save_resume_data()
        return [*map(event_to_json, events), *([last_line] if last_line else [])]

    def _last_line(self) -> dict[str, Any] | None:
        task = self._task
        if task.id not in self._client.one_shot_tasks and self._client.transfers.get(task.id) is not task:
            return {"error": "The transfer has been removed from the daemon."}
        if isinstance(task, TransferTask) and task.transfer.round < self._round:
            return {
                "error": "The daemon no longer has this request, probably because its home was restored from"
                " a backup. Run the command again."
            }
        if isinstance(task, TransferTask) and task.transfer.replaced_in > self._round:
            if isinstance(task, PublishTask) and task.transfer.answered < self._round:
                return {"error": "A later `publish` has taken this one's place, so this list was not signed."}
            return {
                "error": "A later request has taken this one's place. See `lanternfish list` for the result."
            }
        if isinstance(task, SeedingTask) and task.failure and task.transfer.has_pending_request:
            return {
                "error": f"{task.failure.rstrip('.')}. The daemon keeps trying, so this may yet be given out."
                f" To prevent that, run: lanternfish remove {task.id}"
            }
        refused = task.transfer.refused_rounds if isinstance(task, TransferTask) and not task.error else ()
        if task.refusal_reason and (self._round in refused or not refused):
            return {"error": task.refusal_reason}
        return {"over": True} if task.goal_reached else None

    def _on_event(self, event: Event, tasks: Sequence[Task]) -> None:
        if self._task in tasks or not (tasks or getattr(event, "link", None)):
            if isinstance(event, Progress) and self._backlog and isinstance(self._backlog[-1], Progress):
                self._backlog.pop()
            self._backlog.append(event)
