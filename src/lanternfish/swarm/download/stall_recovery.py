"""Recovers a stalled download, by trying every known peer and then raising a flood alarm.

Normally a download invites only a few promising peers. But most announced peers may have left or may be an
attacker's fakes, and only an invitation can tell them from a real seeder. If no known peer helps, a real
seeder may have been crowded out of the hash ring by a flood of announcements. The alarm tells that seeder to
bid for its slot with proof of work.
"""

import math
from collections.abc import Callable, Iterable

from lanternfish.host import Host
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_state import ConnectionState

# A download is stalled when it has known of peers for this long without receiving this many chunks.
STALLED_AFTER_S = 5.0
MIN_PROGRESS_CHUNKS = 16
# Chunks cannot be verified until their parcel is complete, so they count as progress on credit. The credit
# ends this long after the first chunks that followed the last verified parcel.
UNVERIFIED_CREDIT_S = 60.0

# When too many trials are running, a peer that has been silent for this long, enough for two invitations, is
# dropped to make room. Three ring relays can name about 200 peers.
SILENT_PEER_TIMEOUT_S = 5.0
MAX_CONCURRENT_PEER_TRIALS = 80
# A stalled download first tries one new peer per second, and doubles that rate at this interval. It starts
# slowly because each trial takes three circuits, and most stalls end when a broken connection is replaced.
TRIAL_RATE_DOUBLING_S = 1.0
MAX_TRIAL_RATE_DOUBLINGS = 4
PEER_TRIAL_TIMEOUT_S = 4.0  # A peer's trial has failed if the peer delivers nothing within this time.
INITIAL_TRIAL_BACKOFF_S, MAX_TRIAL_BACKOFF_S = 3.0, 60.0

# The flood alarm is raised after this long without progress. The alarm makes seeders compute proofs of work,
# so a local fault must not raise it. A peer therefore counts as tried only once it has been invited, which
# requires a working circuit.
RAISE_FLOOD_ALARM_AFTER_S = 12.0
# The flood alarm is raised only after this many peers, or half of all known peers, have been tried in vain.
PEERS_TRIED_BEFORE_ALARM = 48


class StallRecovery:
    """Invites additional peers, beyond the connection pool's size, while a download is stalled."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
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
        # Each connection's count of delivered chunks, at the last time that the download made progress.
        self._delivered: dict[DownloadConnection, int] = {}
        # The time at which each peer was first tried since the download last made progress. At most
        # `PEERS_TRIED_BEFORE_ALARM` peers are recorded.
        self._tried_at: dict[PeerState, float] = {}
        self._flowed_at = self._alone_at = self._sent_at = now
        self._credit_until = math.inf

    def on_verified(self) -> None:
        self._credit_until = math.inf

    def record_peer_trial(self, peer: PeerState, now: float) -> None:
        if len(self._tried_at) < PEERS_TRIED_BEFORE_ALARM:
            self._tried_at.setdefault(peer, now)

    def check_for_stall(
        self, peers: Iterable[PeerState], connections: list[DownloadConnection], now: float
    ) -> None:
        peers = [peer for peer in peers if not peer.banned]
        self._delivered = {each: self._delivered.get(each, 0) for each in connections}
        if sum(each.delivered - self._delivered[each] for each in connections) >= MIN_PROGRESS_CHUNKS:
            self._credit_until = min(self._credit_until, now + UNVERIFIED_CREDIT_S)
            if now < self._credit_until:
                self._flowed_at, self._tried_at = now, {}
            self._delivered = {connection: connection.delivered for connection in connections}
        if len(peers) < 2:
            self._alone_at = now
        stalled_for = now - max(self._flowed_at, self._alone_at) - STALLED_AFTER_S
        if stalled_for > 0:
            self._search(
                peers,
                connections,
                2 ** min(stalled_for / TRIAL_RATE_DOUBLING_S, MAX_TRIAL_RATE_DOUBLINGS),
                now,
            )
        elif self.searching:
            self._stop_search(now)
        self.alarmed = now >= self._flowed_at + RAISE_FLOOD_ALARM_AFTER_S and self._tried_in_vain(
            peers, connections, now
        )

    def reset_while_idle(self, now: float) -> None:
        """Records that no pieces are wanted, so that the lack of data does not count as a stall."""
        self._flowed_at, self._credit_until = now, math.inf
        self._tried_at = {}
        self._stop_search(now)

    def close(self, now: float) -> None:
        for rendezvous in self._building:
            rendezvous.close(now)
        self._building = {}

    def _tried_in_vain(
        self, peers: list[PeerState], connections: list[DownloadConnection], now: float
    ) -> bool:
        for connection in connections:
            self.record_peer_trial(connection.peer, connection.opened_at)
        in_vain = sum(now > then + PEER_TRIAL_TIMEOUT_S for then in self._tried_at.values())
        return in_vain >= min(PEERS_TRIED_BEFORE_ALARM, len(peers) // 2)

    def _search(
        self,
        peers: list[PeerState],
        connections: list[DownloadConnection],
        trials_per_second: float,
        now: float,
    ) -> None:
        self._invited = [rendezvous for rendezvous in self._invited if rendezvous.is_invitation_pending]
        waiting = [peer for peer in peers if not (peer.connections or peer.invitations) and now >= _due(peer)]
        # While some connection still delivers, only untried peers are invited. On crowded relays every peer
        # is slow, and retrying the same peers would add to the load. They still get their regular turns.
        waiting.sort(key=lambda peer: (peer.tried_at, not peer.descriptor.complete))
        if any(each.delivered and each.state is ConnectionState.ACTIVE for each in connections):
            waiting = [peer for peer in waiting if peer.tried_at == -math.inf and peer.last_rate is None]
        allowed = int(min(now - self._sent_at, 1) * trials_per_second)
        for peer in waiting[:allowed]:
            if self._circuits.build_delay_s(now) or self._circuits.budget.is_backing_off(now):
                break
            if len(self._building) + len(self._invited) + len(connections) >= MAX_CONCURRENT_PEER_TRIALS:
                if self._invited and now > self._invited[0].invited_at + SILENT_PEER_TIMEOUT_S:
                    self._give_up(self._invited.pop(0), now)
                else:
                    break
            self.searching = True
            self._sent_at = now
            peer.on_stall_trial(now)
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
        if rendezvous.is_usable_for(peer.descriptor):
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

    def _stop_search(self, now: float) -> None:
        self.close(now)
        for rendezvous in self._invited:
            if rendezvous.is_invitation_pending:
                self._give_up(rendezvous, now)
        self._invited = []
        self.searching = False


def _due(peer: PeerState) -> float:
    return peer.tried_at + min(MAX_TRIAL_BACKOFF_S, INITIAL_TRIAL_BACKOFF_S * (1 << peer.failures))
