"""What a download does while nothing arrives: it tries every peer it knows, many at a time and each in turn.

A connection pool invites a few peers and prefers the promising. But most of those announced may have left, or
be an attacker's inventions, and nothing tells them from a real seeder except asking.
"""

from collections.abc import Callable, Iterable

from lanternfish.host import Host
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm.download.connection import DownloadConnection, PeerState

# A download is stranded once it has known of peers for this long without getting this many chunks.
STRANDED_AFTER = 5.0
FLOWING_CHUNKS = 16

# A silent peer takes ten seconds to give up on, and three ring relays can name some 200.
MAX_SCOUTS = 80
SCOUTS_PER_SECOND = 16  # three circuits each, which the guards allow
TRIAL_TIME = 4.0  # for a connection that opens but brings nothing
FIRST_REST, MAX_REST = 3.0, 60.0


class StallRecovery:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        now: float,
        *,
        invite: Callable[[RendezvousCircuit, PeerState, float], None],
        on_unanswered: Callable[[RendezvousCircuit, float], None],
        drop: Callable[[DownloadConnection, float], None],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._invite = invite
        self._on_unanswered = on_unanswered
        self._drop = drop
        self._building: dict[RendezvousCircuit, PeerState] = {}
        self._invited: list[RendezvousCircuit] = []
        self._delivered: dict[DownloadConnection, int] = {}  # as of when chunks last flowed
        self._flowed_at = self._sent_at = now
        self._out = False

    def review(
        self, peers: Iterable[PeerState], connections: list[DownloadConnection], size: int, now: float
    ) -> None:
        peers = [peer for peer in peers if not peer.banned]
        arrived = sum(connection.delivered - self._delivered.get(connection, 0) for connection in connections)
        if arrived >= FLOWING_CHUNKS or len(peers) < 2:
            self._delivered = {connection: connection.delivered for connection in connections}
            self._flowed_at = self._sent_at = now
            if self._out:
                self._recall(connections, size, now)
        elif now > self._flowed_at + STRANDED_AFTER:
            self._send(peers, connections, now)

    def close(self, now: float) -> None:
        for rendezvous in self._building:
            rendezvous.close(now)
        self._building = {}

    def _send(self, peers: list[PeerState], connections: list[DownloadConnection], now: float) -> None:
        self._invited = [rendezvous for rendezvous in self._invited if rendezvous.is_pending]
        waiting = [s for s in peers if not s.connections and not s.invitations and now >= self._due(s)]
        waiting.sort(key=lambda peer: peer.scouted_at)  # those never tried in the order of finding
        allowed = int(min(now - self._sent_at, 1) * SCOUTS_PER_SECOND)
        idle = [
            connection
            for connection in connections
            if not connection.delivered and now > connection.opened_at + TRIAL_TIME
        ]
        for peer in waiting[:allowed]:
            if self._circuits.backlogged:
                break
            if len(self._building) + len(self._invited) + len(connections) >= MAX_SCOUTS:
                if not idle:
                    break
                self._drop(idle.pop(0), now)
            self._out, self._sent_at, peer.scouted_at = True, now, now
            rendezvous = RendezvousCircuit(
                self._host,
                self._circuits,
                now,
                seed_side=peer.descriptor.public,
                on_ready=self._ready,
                on_failed=self._failed,
            )
            self._building[rendezvous] = peer

    @staticmethod
    def _due(peer: PeerState) -> float:
        return peer.scouted_at + min(MAX_REST, FIRST_REST * (1 << peer.failures))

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

    def _recall(self, connections: list[DownloadConnection], size: int, now: float) -> None:
        self.close(now)
        for rendezvous in self._invited:
            if rendezvous.is_pending:
                rendezvous.close(now)
                self._on_unanswered(rendezvous, now)
        for connection in sorted(connections, key=lambda connection: -connection.delivered)[size:]:
            self._drop(connection, now)
        self._invited, self._out = [], False
