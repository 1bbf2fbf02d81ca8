"""Gives every known peer a turn, whatever the connected peers say or do, at a bounded cost to the relays.

Every other reason to invite a peer depends on something that the connected peers control: their rates, their
round trips, or the pieces that they claim to have. A turn depends only on the download's own clock, so slow
or hostile peers cannot keep a download away from a good one.

There is one queue and one rule. Each unconnected peer has a patience, and the next turn goes to the peer that
has waited the most multiples of its own. A peer starts with little patience, because it may be the seeder
that the download needs, and one slow or broken connection does not show otherwise. In the end all peers
together get one routine turn in `ROUTINE_TURN_INTERVAL_S`, because a busy swarm's relays cannot afford more.
"""

from collections.abc import Callable, Collection
from functools import partial

from lanternfish.host import Host
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm.download.connection import PeerState

MIN_TURN_INTERVAL_S = 4.0
# Among more peers than that interval can reach in two minutes, as in a siege by fakes, turns may come sooner.
LARGE_SWARM_PEERS, LARGE_SWARM_TURN_INTERVAL_S = 30, 2.5
# A peer's first patience, which doubles with each turn.
NEWCOMER_PATIENCE_S = 16.0
# A peer that has served starts again from this. Under overload every peer is slow, and trying again is waste.
SERVED_PATIENCE_S = 48.0
# In a larger swarm, that grows with the square of the size for a peer that has served before, or has only a
# part of the collection. A busy swarm is mostly such peers, so the more there are, the fewer are tried.
SMALL_SWARM_PEERS = 7
# The patience grows up to this interval for each known peer, or to the second time if that is longer.
ROUTINE_TURN_INTERVAL_S, MIN_ROUTINE_PATIENCE_S = 40.0, 180.0
# A turn whose circuit could not be built is not the peer's failure, and is repeated after this pause.
TURN_RETRY_S = 1.0
# The connection that a peer gets in its turn is extra for this long, which lets it reach its own rate before
# it is compared with the others.
PROBATION_S = 10.0
# That connection may start at this rate, in cells per second, however slow the connected peers are.
MIN_TURN_FAIR_RATE = 64


def patience_s(peer: PeerState, known_peers: int) -> float:
    """Returns how long a peer waits for its turn, when no other peer is waiting."""
    routine = max(MIN_ROUTINE_PATIENCE_S, ROUTINE_TURN_INTERVAL_S * known_peers)
    is_promising = peer.descriptor.complete and (peer.failures or not peer.has_served)
    crowding = 1 if is_promising else max(1, known_peers / SMALL_SWARM_PEERS) ** 2
    least = SERVED_PATIENCE_S if peer.has_served and not peer.failures else 0
    return min(routine, max(least, NEWCOMER_PATIENCE_S * crowding) * (1 << peer.turns))


class PeerTurns:
    """Invites the unconnected peer that is most overdue, one peer at a time."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        now: float,
        *,
        invite: Callable[[RendezvousCircuit, PeerState, float], None],
        on_unanswered: Callable[[RendezvousCircuit, float], None],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._invite = invite
        self._on_unanswered = on_unanswered
        self._building: RendezvousCircuit | None = None
        self._due_at = now

    def give_turn_if_due(self, peers: Collection[PeerState], now: float) -> None:
        if now < self._due_at or self._building or self._circuits.build_delay_s(now):
            return

        def urgency(peer: PeerState) -> float:
            return (now - peer.waiting_since) / patience_s(peer, len(peers))

        peer = max((each for each in peers if _is_waiting(each, now)), key=urgency, default=None)
        if peer and urgency(peer) >= 1:
            is_large = len(peers) > LARGE_SWARM_PEERS
            self._due_at = now + (LARGE_SWARM_TURN_INTERVAL_S if is_large else MIN_TURN_INTERVAL_S)
            self._building = RendezvousCircuit(
                self._host,
                self._circuits,
                now,
                seed_side=peer.descriptor.public,
                on_ready=partial(self._ready, peer),
                on_failed=partial(self._failed, peer),
            )

    def close(self, now: float) -> None:
        if self._building:
            self._building.close(now)
        self._building = None

    def _ready(self, peer: PeerState, rendezvous: RendezvousCircuit, now: float) -> None:
        self._building = None
        peer.on_turn(now)
        if rendezvous.is_usable_for(peer.descriptor):
            self._invite(rendezvous, peer, now)
        else:
            rendezvous.close(now)

    def _failed(self, peer: PeerState, rendezvous: RendezvousCircuit, now: float) -> None:
        if rendezvous is not self._building:
            self._on_unanswered(rendezvous, now)
            return
        self._building = None
        self._due_at = now + TURN_RETRY_S
        # The peer keeps its place for a while, but a kind of path that cannot be built at all must not block
        # the peers that need another kind.
        peer.put_back(min(now, peer.waiting_since + MIN_TURN_INTERVAL_S))


def _is_waiting(peer: PeerState, now: float) -> bool:
    return now >= peer.rests_until and not (peer.banned or peer.connections or peer.invitations)
