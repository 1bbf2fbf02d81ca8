"""Shares a few places among the collections that are being viewed through the network.

Each viewer holds circuits open. While others wait, it keeps its place only for a turn.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from lanternfish.client.client import Client
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.manifest import Manifest
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.wait import WaitReason

POLL_INTERVAL_S = 0.1
# A viewer keeps its connections to seeders for this many seconds after its last read.
ON_DEMAND_FETCHER_IDLE_TIMEOUT_S = 60
# The most collections previewed at once. A request for another waits for its turn.
MAX_ON_DEMAND_FETCHERS = 4
# A waiting collection takes the place of one that has received nothing for this long. The time doubles with
# each turn that the waiting one has had in vain, so that on a slow network the turns become long enough.
FIRST_TURN_S, MAX_TURN_DOUBLINGS = 10, 5
# Once it has waited for that first time, it also takes the place of one that has had it for this long, and
# has answered a request in it.
FULL_TURN_S = 20

ResultT = TypeVar("ResultT")


@dataclass(eq=False)
class _Wanted:
    """A collection that has been asked for lately, with its viewer if it has a place."""

    viewer: OnDemandPieceFetcher | None = None
    requests: int = 0
    asked_at: float = 0.0
    opened_at: float = 0.0
    empty_turns: int = 0
    waiting_since: float = math.inf
    has_answered: bool = False  # In its present turn.
    _chunks: int = 0
    _heard_at: float = -math.inf

    def heard_at(self, now: float) -> float:
        """Returns when data was last seen to have arrived."""
        if self.viewer and self.viewer.received_chunks > self._chunks:
            self._chunks, self._heard_at, self.empty_turns = self.viewer.received_chunks, now, 0
        return self._heard_at

    def close_viewer(self, now: float) -> None:
        if self.viewer:
            self.viewer.close(now)
        self.viewer, self._chunks, self.has_answered = None, 0, False

    @property
    def due_at(self) -> float:
        """Turns in vain put a collection back in the queue, but only by a limited time."""
        return self.waiting_since + FIRST_TURN_S * min(1, self.empty_turns)


class Viewers:
    """Opens viewers as they are needed, and closes those that are idle or must make room."""

    def __init__(self, client: Client) -> None:
        self.places = MAX_ON_DEMAND_FETCHERS
        self._client = client
        self._host = client.host
        self._wanted: dict[str, _Wanted] = {}  # By link.
        self._timer = client.host.timer(self._forget_idle)

    def __len__(self) -> int:
        return sum(bool(one.viewer) for one in self._wanted.values())

    def wait_reason(self, link: str) -> WaitReason | None:
        viewer = self._wanted.get(link, _Wanted()).viewer
        return viewer.wait_reason if viewer else None

    def heard_at(self, link: str) -> float:
        return self._wanted.get(link, _Wanted()).heard_at(self._host.now)

    async def ask(
        self,
        link: str,
        manifest: Manifest | None,
        question: Callable[[OnDemandPieceFetcher, float], Awaitable[ResultT]],
        patience: float,
    ) -> ResultT | None:
        """Gives `question` the link's viewer and the time that is left. Returns None if that runs out."""
        host, wanted = self._host, self._wanted.setdefault(link, _Wanted())
        deadline = host.now + patience
        wanted.requests += 1
        try:
            with contextlib.suppress(TimeoutError):
                while (viewer := wanted.viewer or self._open(wanted, link, manifest)) or host.now < deadline:
                    try:
                        if viewer:
                            answer = await question(viewer, max(0, deadline - host.now))
                            wanted.has_answered |= wanted.viewer is viewer
                            return answer
                    except Refused:
                        if wanted.viewer is viewer:  # It has failed, and has not merely lost its place.
                            wanted.close_viewer(host.now)
                            raise
                    await host.sleep(POLL_INTERVAL_S)
            return None
        finally:
            wanted.requests -= 1
            wanted.asked_at = host.now
            wanted.heard_at(host.now)
            self._timer.set_no_later_than(host.now + ON_DEMAND_FETCHER_IDLE_TIMEOUT_S)

    def _open(self, wanted: _Wanted, link: str, manifest: Manifest | None) -> OnDemandPieceFetcher | None:
        """Opens a viewer if this collection is the next in turn, and there is a place for it."""
        now, everyone = self._host.now, self._wanted.values()
        wanted.waiting_since = min(wanted.waiting_since, now)
        waiting = [one for one in everyone if one.requests and not one.viewer]
        placed, loser = [one for one in everyone if one.viewer], None
        if len(placed) >= self.places:
            silences = {one: now - max(one.opened_at, one.heard_at(now)) for one in placed}
            loser = max(placed, key=lambda one: (not one.requests, silences[one]))
        if loser and loser.requests:
            if heirs := [one for one in waiting if silences[loser] >= FIRST_TURN_S * 2**one.empty_turns]:
                waiting = heirs
            else:
                served = (one for one in placed if one.has_answered and now > one.opened_at + FULL_TURN_S)
                loser = min(served, key=lambda one: one.opened_at, default=None)
                waiting = [one for one in waiting if loser and now > one.due_at + FIRST_TURN_S]
        if wanted is not min(waiting, key=lambda one: one.due_at, default=None):
            return None
        if loser:
            if loser.requests and silences[loser] >= FIRST_TURN_S:
                loser.empty_turns = min(loser.empty_turns + 1, MAX_TURN_DOUBLINGS)
            loser.close_viewer(now)
            self._client.news.notify()
        wanted.viewer = OnDemandPieceFetcher(self._client, link, manifest)
        wanted.opened_at, wanted.waiting_since = now, math.inf
        return wanted.viewer

    def _forget_idle(self, now: float) -> None:
        for link, wanted in [(link, one) for link, one in self._wanted.items() if not one.requests]:
            if (expiry := wanted.asked_at + ON_DEMAND_FETCHER_IDLE_TIMEOUT_S) > now:
                self._timer.set_no_later_than(expiry)
            else:
                self._wanted.pop(link).close_viewer(now)
