"""What a download does while nothing arrives: it tries every peer that it knows, and then raises an alarm.

The controller invites a few peers and prefers the promising. But most of those announced may have left, or be
an attacker's inventions, and nothing tells them from a real seeder except asking. If asking does not help
either, a real seeder may be hidden behind a flood of announcements. The alarm has it bid for its place.
"""

import math
from collections.abc import Callable, Iterable

from lanternfish.host import Host
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_state import State

# A download has stalled once it has known of peers for this long without getting this many chunks.
STALLED_AFTER = 5.0
FLOWING_CHUNKS = 16

# Three ring relays can name some 200 peers. One that is silent makes way after it has had two invitations.
SILENT_FOR = 5.0
MAX_TRIALS = 80
# Most stalls end by themselves, when a broken connection has been replaced. So the search starts with one
# trial a second, and doubles that at an interval. Each trial takes three circuits.
TRIALS_DOUBLE_AFTER = 1.0
MAX_DOUBLINGS = 4
TRIAL_TIME = 4.0  # for a connection that opens but brings nothing
FIRST_REST, MAX_REST = 3.0, 60.0
ASK_AGAIN_AFTER = 12.0  # between trials of peers that we had before, while a connection still seems sound

# The alarm sets seeders to work, so the download's own troubles must not raise it. A peer counts as tried
# only once it has been invited, which takes a circuit that works.
ALARM_AFTER = 12.0
ENOUGH_TRIED = 48  # or else half of those known


class StallRecovery:
    """Invites peers beyond the pool's size while the download is stalled."""

    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        now: float,
        *,
        invite: Callable[[RendezvousCircuit, PeerState, float], None],
        on_unanswered: Callable[[RendezvousCircuit, float], None],
    ) -> None:
        self.alarmed = False
        self.searching = False
        self._host = host
        self._circuits = circuits
        self._invite = invite
        self._on_unanswered = on_unanswered
        self._building: dict[RendezvousCircuit, PeerState] = {}
        self._invited: list[RendezvousCircuit] = []
        self._delivered: dict[DownloadConnection, int] = {}  # as of when chunks last flowed
        self._tried_at: dict[PeerState, float] = {}  # since then; at most `ENOUGH_TRIED`
        self._flowed_at = self._alone_at = self._sent_at = now

    def note_trial(self, peer: PeerState, now: float) -> None:
        if len(self._tried_at) < ENOUGH_TRIED:
            self._tried_at.setdefault(peer, now)

    def review(self, peers: Iterable[PeerState], connections: list[DownloadConnection], now: float) -> None:
        peers = [peer for peer in peers if not peer.banned]
        if sum(each.delivered - self._delivered.get(each, 0) for each in connections) >= FLOWING_CHUNKS:
            self._flowed_at, self._tried_at = now, {}
            self._delivered = {connection: connection.delivered for connection in connections}
        if len(peers) < 2:
            self._alone_at = now
        stalled_for = now - max(self._flowed_at, self._alone_at) - STALLED_AFTER
        if stalled_for > 0:
            self._search(peers, connections, 2 ** min(stalled_for / TRIALS_DOUBLE_AFTER, MAX_DOUBLINGS), now)
        elif self.searching:
            self._call_off(now)
        self.alarmed = now >= self._flowed_at + ALARM_AFTER and self._tried_in_vain(peers, connections, now)

    def rest(self, now: float) -> None:
        """Notes that nothing is wanted, so that the silence is no stall."""
        self._flowed_at = now
        self._tried_at = {}
        self._call_off(now)

    def close(self, now: float) -> None:
        for rendezvous in self._building:
            rendezvous.close(now)
        self._building = {}

    def _tried_in_vain(
        self, peers: list[PeerState], connections: list[DownloadConnection], now: float
    ) -> bool:
        for connection in connections:
            self.note_trial(connection.peer, connection.opened_at)
        in_vain = sum(now > then + TRIAL_TIME for then in self._tried_at.values())
        return in_vain >= min(ENOUGH_TRIED, len(peers) // 2)

    def _search(
        self,
        peers: list[PeerState],
        connections: list[DownloadConnection],
        trials_per_second: float,
        now: float,
    ) -> None:
        self._invited = [rendezvous for rendezvous in self._invited if rendezvous.is_pending]
        waiting = [peer for peer in peers if not (peer.connections or peer.invitations) and now >= _due(peer)]
        # On crowded relays every peer trickles, and asking the same ones again would only add to the crowd.
        # One is still asked now and then, or a fast seeder could displace the others and then withhold.
        waiting.sort(key=lambda peer: (peer.tried_at, not peer.descriptor.complete))
        if any(each.delivered and each.state is State.ACTIVE for each in connections):
            is_due = now > max(self._flowed_at, self._sent_at) + ASK_AGAIN_AFTER
            untried = [peer for peer in waiting if peer.tried_at == -math.inf and peer.last_rate is None]
            waiting = untried or (waiting[:1] if is_due else [])
        allowed = int(min(now - self._sent_at, 1) * trials_per_second)
        for peer in waiting[:allowed]:
            if self._circuits.wait(now) or self._circuits.budget.strained(now):
                break
            if len(self._building) + len(self._invited) + len(connections) >= MAX_TRIALS:
                if self._invited and now > self._invited[0].invited_at + SILENT_FOR:
                    self._give_up(self._invited.pop(0), now)
                else:
                    break
            self.searching = True
            self._sent_at = now
            peer.tried(now)
            rendezvous = RendezvousCircuit(
                self._host,
                self._circuits,
                now,
                seed_side=peer.descriptor.public,
                on_ready=self._ready,
                on_failed=self._failed,
            )
            self._building[rendezvous] = peer

    def _ready(self, rendezvous: RendezvousCircuit, now: float) -> None:
        peer = self._building.pop(rendezvous)
        if rendezvous.suits(peer.descriptor):
            self._invited.append(rendezvous)
            self._invite(rendezvous, peer, now)
        else:
            rendezvous.close(now)

    def _failed(self, rendezvous: RendezvousCircuit, now: float) -> None:
        if self._building.pop(rendezvous, None) is None:
            self._on_unanswered(rendezvous, now)

    def _give_up(self, rendezvous: RendezvousCircuit, now: float) -> None:
        rendezvous.close(now)
        self._on_unanswered(rendezvous, now)

    def _call_off(self, now: float) -> None:
        self.close(now)
        for rendezvous in self._invited:
            if rendezvous.is_pending:
                self._give_up(rendezvous, now)
        self._invited = []
        self.searching = False


def _due(peer: PeerState) -> float:
    return peer.tried_at + min(MAX_REST, FIRST_REST * (1 << peer.failures))
