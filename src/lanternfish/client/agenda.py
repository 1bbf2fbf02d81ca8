"""Keeps track of the transfers that the reconciler has to examine, so that it can pass over the others.

A transfer is set aside once it has settled, or while it waits far back in the queue to be verified again.
Whatever changes a transfer calls `reconsider`, and whatever may concern them all calls `reconsider_all`.
"""

from collections.abc import Iterable
from itertools import filterfalse, islice
from typing import TYPE_CHECKING, Generic, TypeVar

from lanternfish.client.batcher import Batcher
from lanternfish.client.download_queue import MAX_CONCURRENT_RECHECKS
from lanternfish.library.records import Transfer

if TYPE_CHECKING:
    from lanternfish.library.links import ScannedPath

TaskT = TypeVar("TaskT")


class Agenda(Generic[TaskT]):
    """Knows which of a client's transfers have been set aside."""

    def __init__(self) -> None:
        self._aside: set[object] = set()
        self._lines: dict[str | None, dict[TaskT, None]] = {}  # Those that wait to be verified, by disk.
        self.share_commits = Batcher[
            tuple[str, Transfer, "ScannedPath"]
        ]()  # Those that wait for their links.

    def due(self, tasks: Iterable[TaskT]) -> list[TaskT]:
        for line in self._lines.values():
            self._aside.difference_update(islice(line, MAX_CONCURRENT_RECHECKS))
        return [*filterfalse(self._aside.__contains__, tasks)]

    def set_aside(self, task: TaskT) -> None:
        self._aside.add(task)

    def keep_in_line(self, task: TaskT, disk: str | None) -> None:
        if task not in self._lines.setdefault(disk, {}):
            self.leave_line(task)
            self._lines[disk][task] = None
        self.set_aside(task)

    def leave_line(self, task: TaskT) -> None:
        for line in self._lines.values():
            line.pop(task, None)

    def reconsider(self, task: object) -> None:
        self._aside.discard(task)

    def reconsider_all(self) -> None:
        self._aside.clear()
