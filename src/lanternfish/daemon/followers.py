"""Streams a task's events to the commands that wait for it. Each has a thread of the control socket."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from lanternfish.client.errands import Errand
from lanternfish.client.events import Event, Progress, to_json
from lanternfish.client.task import Task
from lanternfish.daemon.library import Library
from lanternfish.runtime.errors import Refused

MAX_BACKLOG = 1024  # events for one follower that does not read; beyond it the oldest are dropped
HEARTBEAT_INTERVAL = 1.0  # only writing shows that a follower has gone
MIN_BATCH_INTERVAL = 0.1  # each batch costs a sync of the figures in it


class _Follower:
    def __init__(self, task: Task, recap: list[Event]) -> None:
        self.task = task
        self.backlog = deque(recap, MAX_BACKLOG)
        self.bell = threading.Event()


class Followers:
    def __init__(self, library: Library) -> None:
        self._library = library
        self._client = library.session.client
        self._followers: list[_Follower] = []
        self._client.listeners.append(self._hear)
        library.watchers.append(self._on_change)

    def stream(self, find: Callable[[float], Task]) -> Iterator[dict[str, Any] | None]:
        """Yields a task's events, off the loop, with None as a heartbeat. An errand ends with its stream."""
        driver = self._library.session.driver
        follower = driver.call(lambda now: self._join(find(now), now))
        try:
            while True:
                events, error, over = self._library.tell(lambda now: self._take(follower, now))
                yield from map(to_json, events)
                if error:
                    raise Refused(error)
                if over:
                    yield {"over": True}
                    return
                yield None
                time.sleep(MIN_BATCH_INTERVAL)
                while not follower.bell.wait(HEARTBEAT_INTERVAL):
                    yield None
        finally:
            driver.post(lambda now: self._leave(follower, now))

    def _join(self, task: Task, now: float) -> _Follower:
        self._followers.append(follower := _Follower(task, self._client.recap(task, now)))
        return follower

    def _leave(self, follower: _Follower, now: float) -> None:
        self._followers.remove(follower)
        if isinstance(follower.task, Errand):
            self._client.remove(follower.task, now)

    def _take(self, follower: _Follower, now: float) -> tuple[list[Event], str | None, bool]:
        task = follower.task
        if self._client.host.events and (task.settled or task.error):  # its final events may be among them
            follower.bell.set()
            return [], None, False
        events = list(follower.backlog)
        if task.settled:  # scripts read the last line, and a seeding may have spoken since
            events.sort(key=lambda event: type(event) is task.outcome)
        follower.backlog.clear()
        follower.bell.clear()
        if self._client.task(task.id) is not task:
            return events, "It has been removed from the daemon.", False
        return events, task.error, task.settled

    def _hear(self, event: Event, tasks: list[Task], now: float) -> None:
        for follower in self._followers:
            if follower.task in tasks or not (tasks or getattr(event, "link", None)):
                backlog = follower.backlog
                if isinstance(event, Progress) and backlog and isinstance(backlog[-1], Progress):
                    backlog.pop()
                backlog.append(event)
                follower.bell.set()

    def _on_change(self, now: float) -> None:
        for follower in self._followers:
            if follower.task.settled or self._client.task(follower.task.id) is not follower.task:
                follower.bell.set()
