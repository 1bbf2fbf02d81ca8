"""Has a download wait in its seeders' lines while relays are overloaded. `upload/waiting_line` is their side.

The download alone decides whether to ask. It asks a peer only once that peer has had its chance to be fast,
and it ignores answers for which it has not asked, so nobody can make a download wait that has a fast source.

A slow download whose own guards refuse circuits needs no such trial. It asks at once, and requests nothing
until it is called, because on relays that full the answer would take many seconds to get past its chunks.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.messages import MAX_TURN_WAIT_S, SLOW_DOWNLOAD_CHUNKS_PER_S, TURN_S, DownloaderMessage
from lanternfish.swarm.wait import WaitReason

# A download first asks below this rate. Relays that are merely full give the largest downloads more, and a
# line would only make them later.
OVERLOADED_CHUNKS_PER_S = 16.0
# A peer has had its chance once one of its connections has been measured for this long.
MEASURED_BEFORE_ASKING_S = 4.0
MAX_TRIAL_S = 20.0
# Refusals prove overload only from this age on. A crowd that starts together meets them on roomy relays too.
SLOW_START_S = 10.0
MIN_ASKING_INTERVAL_S = 60.0


@dataclass(slots=True)
class _Request:
    """A request for a turn that has not come yet."""

    connection: DownloadConnection
    repeat_at: float = math.inf


class TurnTaking:
    """Asks slow peers for turns, and sets `PeerState.is_queued` while they say to wait."""

    def __init__(self, now: float) -> None:
        self._started_at = now
        self._refused_at = -math.inf
        self._requests: dict[PeerState, _Request] = {}  # Oldest first.
        self._turns_until: dict[PeerState, float] = {}
        self.is_overloaded = (
            False  # Whether the download is waiting, or is still slow in the turn after that.
        )
        self._queued_lately_until = -math.inf
        self._waiting_since = math.inf
        self._own_turn_until = -math.inf

    @property
    def queued_at(self) -> list[PeerState]:
        return [peer for peer in self._requests if peer.is_queued]

    def review(self, connections: Sequence[DownloadConnection], may_wait: bool, now: float) -> None:
        """Without `may_wait`, the download leaves every line."""
        self._turns_until = {
            peer: until for peer, until in self._turns_until.items() if now < until and peer.connections
        }
        self._waiting_since = min(self._waiting_since, now) if self.queued_at else math.inf
        if now > self._waiting_since + MAX_TURN_WAIT_S:  # Whatever seeders and strangers do, nobody starves.
            self.take_own_turn(now)
        may_wait &= now >= self._own_turn_until
        for peer, request in list(self._requests.items()):
            if not (may_wait and peer.connections):
                self._leave(peer)
            elif request.connection not in peer.connections or now >= request.repeat_at:
                self._ask(peer, now)
        running = (each for each in connections if not each.peer.is_queued)
        rate = sum(each.rate for each in running if each.outstanding or each.has_measured_rate)
        if self.queued_at:
            self._queued_lately_until = now + TURN_S
        self.is_overloaded = now < self._queued_lately_until and rate < SLOW_DOWNLOAD_CHUNKS_PER_S
        is_slow = self.is_overloaded or rate < OVERLOADED_CHUNKS_PER_S
        for connection in connections if may_wait and is_slow else ():
            peer = connection.peer
            if not (peer.is_queued or peer in self._turns_until or peer.is_uplink_full(now)):
                self._consider_asking(connection, now)

    def on_refused(self, now: float) -> None:
        self._refused_at = now

    def was_refused_lately(self, now: float) -> bool:
        return now < self._refused_at + TURN_S

    def take_own_turn(self, now: float) -> None:
        """Runs for the length of a turn without asking anybody."""
        self._own_turn_until = now + TURN_S

    def on_answer(self, peer: PeerState, wait_s: int, now: float) -> None:
        if not (request := self._requests.get(peer)):
            return
        if wait_s:
            peer.on_queued(now + min(wait_s, MAX_TURN_WAIT_S))
            request.repeat_at = now + max(MIN_ASKING_INTERVAL_S, wait_s)
        else:
            self._leave(peer)
            peer.on_called()
            self._turns_until[peer] = now + TURN_S

    def surplus(self) -> list[DownloadConnection]:
        """Returns all waiting connections but the one whose turn is due first, because keepalives are dear.

        The other peers keep the download's position, and are tried again when their turns are due.
        """
        answered = [peer for peer in self.queued_at if self._requests[peer].repeat_at < math.inf]
        first = min(answered, key=lambda peer: peer.turn_due_at, default=None)
        kept = first and self._requests[first].connection
        connections = (each for peer in answered for each in peer.connections)
        return [each for each in connections if each is not kept and not each.outstanding]

    def wait_reason(self, now: float) -> WaitReason | None:
        if not self.queued_at:
            return None
        seconds = max(MIN_ASKING_INTERVAL_S, min(peer.turn_due_at for peer in self.queued_at) - now)
        about = f"about {round(seconds / 60)} minutes" if seconds >= 90 else "about a minute"
        return WaitReason(
            "turn",
            f"the network is full, so downloads take turns. This one's is due in {about}",
            round(seconds),
        )

    def _consider_asking(self, connection: DownloadConnection, now: float) -> None:
        peer, is_working = connection.peer, connection.delivered and connection.outstanding
        if self.was_refused_lately(now) and self._refused_at > self._started_at + SLOW_START_S:
            peer.on_queued(now)
        # A trial must not replace a connection that has a turn, only to be told to wait.
        if (
            self.is_overloaded
            and is_working
            and connection.is_on_trial
            and now < connection.opened_at + MAX_TRIAL_S
        ):
            connection.keep_for_turn(now)
        has_had_chance = is_working and connection.measured_for > MEASURED_BEFORE_ASKING_S
        if (peer.is_queued or has_had_chance) and peer not in self._requests:
            self._ask(peer, now)

    def _ask(self, peer: PeerState, now: float) -> None:
        connection = max(peer.connections, key=lambda each: (each.takes_requests, each.rate))
        request = self._requests.setdefault(peer, _Request(connection))
        request.connection, request.repeat_at = connection, math.inf
        connection.send_message(DownloaderMessage.QUEUE, now, urgent=True)

    def _leave(self, peer: PeerState) -> None:
        del self._requests[peer]
        peer.on_wait_ended()
