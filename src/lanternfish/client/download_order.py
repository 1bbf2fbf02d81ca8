"""Decides which of the downloads that could run must wait for others, or give way to them."""

from typing import NamedTuple

from lanternfish.client.download_queue import MAX_CONCURRENT_RECHECKS, DownloadQueue
from lanternfish.client.tasks.download import DownloadTask


class DownloadTurns(NamedTuple):
    """What `DownloadOrder.arrange` has decided."""

    being_replaced: set[DownloadTask]
    queued: set[DownloadTask]
    fetching_count: int  # How many need the network, whether or not they are queued.


class DownloadOrder:
    """The queue of downloads that fetch, and each disk's queue of saved ones that are verified again."""

    def __init__(self) -> None:
        self._queue = DownloadQueue(DownloadTask.is_stalled, precedence=DownloadTask.precedence)
        self._rechecks: dict[str | None, DownloadQueue[DownloadTask]] = {}  # By disk, since one may hang.

    def arrange(self, downloads: list[DownloadTask], now: float) -> DownloadTurns:
        # An unfinished download is stopped when a newer edition is to replace it. Otherwise it would keep the
        # lock on its folder, and could block the update indefinitely.
        updates = [task for task in downloads if task.brings_another_edition]
        unsaved = (task for task in downloads if not (task.goal_reached or task.brings_another_edition))
        being_replaced = {task for task in unsaved if any(update.is_update_of(task) for update in updates)}
        downloads = [task for task in downloads if task not in being_replaced]
        fetching = [task for task in downloads if task.needs_download_guards]
        queued = self._queue.update_and_list_waiting(fetching, now)
        _give_way(fetching, now)
        rechecked = [task for task in downloads if task.needs_reverification]
        for mount in dict.fromkeys([*self._rechecks, *(task.resume_data.mount for task in rechecked)]):
            queue = self._rechecks.setdefault(
                mount, DownloadQueue(DownloadTask.is_stalled, MAX_CONCURRENT_RECHECKS)
            )
            queued |= queue.update_and_list_waiting(
                [task for task in rechecked if task.resume_data.mount == mount], now
            )
        return DownloadTurns(being_replaced, queued, len(fetching))


def _give_way(fetching: list[DownloadTask], now: float) -> None:
    """Runs downloads in the background while one that the user has put ahead of them is moving."""
    ordered = sorted(fetching, key=DownloadTask.precedence)
    leader = next((task for task in ordered if not task.is_stalled(now)), None)
    for task in fetching:
        task.set_outranked(leader is not None and task.precedence() > leader.precedence())
