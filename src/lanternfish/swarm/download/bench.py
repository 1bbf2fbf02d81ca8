"""Keeps a download to its fixed number of connections during a stall, when it invites many peers at once.

A peer that answers while every seat is taken waits on the bench, connected but without requests. Each then
has a short turn, in order. The fastest that has had to give way goes to the back of the bench, and its next
turn is a long one, so that no stream of newcomers can starve it. The bench is cleared once pieces flow.
"""

from collections.abc import Callable

from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.connection_state import ConnectionState

FIRST_TURN_S, LATER_TURN_S = 5.0, 30.0


class Bench:
    """Sets `DownloadConnection.is_benched`. The caller keeps `connections` up to date."""

    def __init__(
        self,
        seats: int,
        connections: list[DownloadConnection],
        close: Callable[[DownloadConnection, float], None],
    ) -> None:
        self._seats = seats
        self._connections = connections
        self._close = close
        self._waiting: list[DownloadConnection] = []
        self._turn_ends: dict[DownloadConnection, float] = {}

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add(self, connection: DownloadConnection) -> None:
        connection.is_benched = True
        self._waiting.append(connection)

    def review(self, is_flowing: bool, now: float) -> None:
        self._waiting = [each for each in self._waiting if each in self._connections]
        self._turn_ends = {each: end for each, end in self._turn_ends.items() if now < end}
        while self._waiting and self._has_seat(is_flowing, now):
            seated = self._waiting.pop(0)
            seated.is_benched = False
            self._turn_ends[seated] = now + (LATER_TURN_S if seated.delivered else FIRST_TURN_S)
            seated.opened_at = now  # Its trial begins only now.
        while self._waiting and is_flowing:
            self._close(unheard := self._waiting.pop(), now)
            if not unheard.delivered:
                unheard.peer.on_turned_away()
        for connection in self._waiting:
            connection.keep_for_turn(now)

    def _has_seat(self, is_flowing: bool, now: float) -> bool:
        """Frees a seat if a turn is over, and returns whether one is free."""
        seated = [each for each in self._connections if not each.is_benched]
        if len(seated) < self._seats:
            return True
        over = [each for each in seated if each.state is ConnectionState.IDLE or not is_flowing]
        over = [each for each in over if each.state is ConnectionState.IDLE or each not in self._turn_ends]
        if not over:
            return False
        leaver = min(over, key=_worth)
        rival = next((each for each in self._waiting if each.delivered), None)
        if rival is self._waiting[0] and _worth(rival) <= _worth(leaver):
            self._close(self._waiting.pop(0), now)
            return False
        if _worth(leaver) > (_worth(rival) if rival else 0):
            self.add(leaver)
            if rival:
                self._waiting.remove(rival)
                self._close(rival, now)
        else:
            self._close(leaver, now)
        return True


def _worth(connection: DownloadConnection) -> float:
    return connection.rate if connection.delivered and connection.state is not ConnectionState.IDLE else 0
