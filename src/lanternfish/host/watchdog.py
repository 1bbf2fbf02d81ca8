"""Notices job queues that have stopped moving, as one does when its disk hangs. It never fails a job."""

import errno
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Self

from lanternfish.host.coroutines import ConditionVariable

if TYPE_CHECKING:
    from lanternfish.host.host import Host

WATCHDOG_INTERVAL_S = 5.0
# A queue is silent once this many looks in a row have found its job in the same call. Looks are counted, and
# not seconds, so that a computer which has slept does not blame its disks.
LOOKS_BEFORE_SILENT = 4


class PathQueue(str):
    """The name of a job queue whose jobs all use the disk that holds `path`."""

    path: str

    def __new__(cls, purpose: str, path: object, disk: str | None = None) -> Self:
        """The queue is the path's own or, if its `disk` is named, that of every path on the disk."""
        queue = super().__new__(cls, f"{purpose} {path if disk is None else disk}")
        queue.path = str(path)
        return queue


class OneOffQueue(PathQueue):
    """A queue that expects no further job, so its thread ends at once. There may be thousands in a row."""


class SilentDiskError(OSError):
    """Raised to a coroutine that has chosen not to wait for a silent queue."""

    def __init__(self, queue: str) -> None:
        path = queue.path if isinstance(queue, PathQueue) else None
        super().__init__(errno.ETIMEDOUT, "The disk has not answered. Check it and its connection", path)


@dataclass(slots=True)
class _BusyQueue:
    jobs: int = 0
    position: object = None
    unmoved_looks: int = 0


class JobWatchdog:
    """Watches all of a host's job queues with one timer."""

    def __init__(self, host: "Host") -> None:
        # Returns a value that changes for as long as a queue's running job moves on. The driver sets this.
        self.position_of: Callable[[str], object] = lambda queue: None
        # Notified at each look while a queue is silent, and when one moves again.
        self.news = ConditionVariable(host)
        self.silent: set[str] = set()
        self._busy: dict[str, _BusyQueue] = {}
        self._host = host
        self._timer = host.timer(self._look)

    @property
    def busy_queues(self) -> list[str]:
        return [*self._busy]

    def first_silent(self, queues: Iterable[str | None]) -> str | None:
        return next((queue for queue in queues if queue in self.silent), None) if self.silent else None

    def note_submitted(self, queue: str) -> None:
        self._busy.setdefault(queue, _BusyQueue()).jobs += 1
        if not self._timer.armed:
            self._timer.set(self._host.now + WATCHDOG_INTERVAL_S)

    def note_ended(self, queue: str) -> None:
        busy = self._busy[queue]
        busy.jobs -= 1
        self._note_moved(queue, busy)
        if not busy.jobs:
            del self._busy[queue]

    def _note_moved(self, queue: str, busy: _BusyQueue) -> None:
        busy.unmoved_looks, busy.position = 0, None
        if queue in self.silent:
            self.silent.remove(queue)
            self.news.notify()

    def _look(self, now: float) -> None:
        self._host.now = now
        for queue, busy in self._busy.items():
            if (position := self.position_of(queue)) != busy.position:
                self._note_moved(queue, busy)
            busy.position = position
            busy.unmoved_looks += 1
            if busy.unmoved_looks >= LOOKS_BEFORE_SILENT:
                self.silent.add(queue)
        if self.silent:
            self.news.notify()
        if self._busy:
            self._timer.set(now + WATCHDOG_INTERVAL_S)
