"""Which of many downloads run at once.

Each keeps a dozen circuits alive before it has fetched a byte. Two hundred of them fill a thin uplink with
that alone, and then none ever finishes (journal/checking-promises.md).
"""

from collections.abc import Callable
from typing import Generic, TypeVar

MAX_ACTIVE_DOWNLOADS = 32
MAX_CONCURRENT_RECHECKS = (
    16  # of saved downloads, after a restart; each holds three descriptors until it is done
)
QUEUE_STALL_TIMEOUT_S = 60  # one that gets nothing for this long goes to the back of the line

T = TypeVar("T")


class DownloadQueue(Generic[T]):
    def __init__(self, is_stuck: Callable[[T, float], bool], max_active: int = MAX_ACTIVE_DOWNLOADS) -> None:
        self._max_active = max_active
        self._is_stuck = is_stuck
        self._queue: dict[T, float] = {}  # each with when it was last seen not to be stuck

    def must_wait(self, downloads: list[T], now: float) -> set[T]:
        """Returns those that must wait.

        It is given all that would like to run, every few seconds at least.
        """
        asking = dict.fromkeys(downloads, now)
        queue = {each: since for each, since in self._queue.items() if each in asking}
        queue |= {each: now for each in asking if each not in queue}
        for each in list(queue):
            if len(queue) <= self._max_active or not self._is_stuck(each, now):
                queue[each] = now
            elif now > queue[each] + QUEUE_STALL_TIMEOUT_S:
                del queue[each]
                queue[each] = now
        self._queue = queue
        return set(list(queue)[self._max_active :])
