"""Holds each new relay list back until it is on the disk, so that no crash can bring back an older one.

A disk that hangs or refuses every write therefore keeps a node on its last saved list. That is harmless for
a while, as every user's list is some minutes old. A node on which others depend then steps aside.
"""

import math
from collections.abc import Callable

from lanternfish.directory.periods import HOUR
from lanternfish.directory.relays import RelayList
from lanternfish.host import Host

# When a list has waited this long for the disk, the node warns, and nothing but the list goes on waiting.
MAX_SAVE_WAIT_S = 30.0
# When a list has waited this long, a relay asks to be delisted and an authority stops voting.
STUCK_AFTER_S = HOUR

UNSAVED_LIST_MESSAGE = (
    "The new relay list cannot be saved, so an earlier one stays in use. Free some space on the disk of"
    " Lanternfish's home, or repair it. Otherwise transfers will fail as that list ages, and after an hour a"
    " relay or a directory stops serving."
)


class UnsavedLists:
    """The list that is being written, and the newest one that has arrived since."""

    def __init__(self, host: Host, use: Callable[[RelayList, float], None]) -> None:
        self._host = host
        self._use = use
        self._lists: list[RelayList] = []
        self._since = math.inf
        self._follower: Callable[[], None] | None = None
        self._saves_before_follower = 0
        self._timer = host.timer(self._stop_expecting)

    def __len__(self) -> int:
        return len(self._lists)

    @property
    def warning(self) -> str | None:
        return UNSAVED_LIST_MESSAGE if self._lists and not self._timer.armed else None

    def is_stuck(self, now: float) -> bool:
        return now >= self._since + STUCK_AFTER_S

    def add(self, listed: RelayList, now: float) -> None:
        """Takes a list whose document has just been passed to `Host.save_value`."""
        self._lists[1:] = [listed]
        if len(self._lists) == 1:
            self._wait(now)

    def follow_with(self, follower: Callable[[], None]) -> None:
        """Calls `follower` once the lists added so far are in use or overdue, unless another is waiting."""
        if self._follower is None:
            self._follower, self._saves_before_follower = follower, len(self._lists)
        if not self._timer.armed:
            self._call_follower()

    def _wait(self, now: float) -> None:
        self._since = now
        self._timer.set(now + MAX_SAVE_WAIT_S)
        self._host.after_saving_consensus(self._on_saved)

    def _on_saved(self, now: float) -> None:
        listed, self._since = self._lists.pop(0), math.inf
        self._timer.cancel()
        if self._lists:
            self._wait(now)
        self._use(listed, now)
        self._saves_before_follower -= 1
        if self._saves_before_follower <= 0:
            self._call_follower()

    def _stop_expecting(self, now: float) -> None:
        self._host.report("warning", message=UNSAVED_LIST_MESSAGE)
        self._call_follower()

    def _call_follower(self) -> None:
        follower, self._follower = self._follower, None
        if follower:
            follower()
