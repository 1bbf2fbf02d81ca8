"""Which of many downloads run at once.

Each keeps a dozen circuits alive before it has fetched a byte. Two hundred of them fill a thin uplink with
that alone, and then none ever finishes (journal/checking-promises.md).
"""

from collections.abc import Callable
from typing import Generic, TypeVar

MAX_AT_ONCE = 32
MAX_CHECKS_AT_ONCE = 16  # of saved downloads, after a restart; each holds three descriptors until it is done
STALL_TIMEOUT = 60  # one that gets nothing for this long goes to the back of the line

T = TypeVar("T")


class DownloadQueue(Generic[T]):
    def __init__(self, is_stuck: Callable[[T, float], bool], most: int = MAX_AT_ONCE) -> None:
        self._most = most
        self._is_stuck = is_stuck
        self._line: dict[T, float] = {}  # each with when it was last seen not to be stuck

    def must_wait(self, downloads: list[T], now: float) -> set[T]:
        """Returns those that must wait.

        It is given all that would like to run, every few seconds at least.
        """
        asking = dict.fromkeys(downloads, now)
        line = {each: since for each, since in self._line.items() if each in asking}
        line |= {each: now for each in asking if each not in line}
        for each in list(line):
            if len(line) <= self._most or not self._is_stuck(each, now):
                line[each] = now
            elif now > line[each] + STALL_TIMEOUT:
                del line[each]
                line[each] = now
        self._line = line
        return set(list(line)[self._most :])
