"""Limits how many downloads are active at once, and queues the rest.

Each active download keeps about a dozen circuits alive even before it has fetched anything. With two hundred
downloads, that overhead alone fills a slow uplink, and none of them finishes (journal/checking-promises.md).
"""

import heapq
from collections.abc import Callable
from typing import Generic, TypeVar

MAX_ACTIVE_DOWNLOADS = 32
# The number of saved downloads that may be re-verified at once on one disk after a restart. Each holds
# three file descriptors until its check is done.
MAX_CONCURRENT_RECHECKS = 16
QUEUE_STALL_TIMEOUT_S = 60  # A download that has been stalled for this long moves to the back of the queue.

DownloadT = TypeVar("DownloadT")


class DownloadQueue(Generic[DownloadT]):
    """A queue of downloads by precedence and then by age, in which a stalled download gives up its place."""

    def __init__(
        self,
        is_stuck: Callable[[DownloadT, float], bool],
        max_active: int = MAX_ACTIVE_DOWNLOADS,
        precedence: Callable[[DownloadT], tuple[int, ...]] = lambda _: (),
    ) -> None:
        self._max_active = max_active
        self._is_stuck = is_stuck
        self._precedence = precedence
        self._sorted_by: dict[DownloadT, tuple[int, ...]] = {}
        # The downloads in queue order, each with the last time at which it was not stalled.
        self._queue: dict[DownloadT, float] = {}

    def update_and_list_waiting(self, downloads: list[DownloadT], now: float) -> set[DownloadT]:
        """Updates the queue, and returns the downloads that may not run yet.

        Call this at least every few seconds, with all the downloads that are ready to run.
        """
        asking = dict.fromkeys(downloads, now)
        queue = {each: since for each, since in self._queue.items() if each in asking}
        queue |= {each: now for each in asking if each not in queue}
        before, self._sorted_by = self._sorted_by, {each: self._precedence(each) for each in queue}
        # Only newcomers and those whose precedence has changed are placed. Sorting the others too would bring
        # the stalled ones straight back to the front.
        moved = {each: None for each in queue if before.get(each) != self._sorted_by[each]}
        stayed, key = (each for each in queue if each not in moved), self._sorted_by.__getitem__
        queue = {each: queue[each] for each in heapq.merge(stayed, sorted(moved, key=key), key=key)}
        for each in list(queue):
            if len(queue) <= self._max_active or not self._is_stuck(each, now):
                queue[each] = now
            elif now > queue[each] + QUEUE_STALL_TIMEOUT_S:
                del queue[each]
                queue[each] = now
        self._queue = queue
        return set(list(queue)[self._max_active :])
