"""Gives every known peer a turn at a fixed interval, whatever the connected peers say or do.

Every other reason to invite a peer depends on something that the connected peers control: their rates, their
round trips, or the pieces that they claim to have. A turn depends only on the download's own clock, so slow
or hostile peers cannot keep a download away from a good one.
"""

from collections.abc import Callable, Iterable
from functools import partial

from lanternfish.host import Host
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.swarm.download.connection import PeerState

PEER_TURN_INTERVAL_S = 8.0
# A peer gets no turn for this long after any invitation, so a small swarm needs few extra circuits.
PEER_REST_S = 40.0
# An unanswered invitation may only have been lost, so the rest is then only this long for each failure.
REST_PER_FAILURE_S = 16.0
# Turns would add to the overload of relays that are refusing this user's circuits. A turn is therefore put
# off until this long after the last refusal, but for no longer than the second time.
CALM_BEFORE_TURN_S, MAX_TURN_DELAY_S = 120.0, 180.0
# Newly announced peers are exempt once the refusals have lasted this long. Each costs only one connection,
# and may be the one that the download needs.
NEW_PEER_DELAY_S = 30.0
# A turn whose circuit could not be built is not the peer's failure, and is repeated after this pause.
TURN_RETRY_S = 1.0
# The connection that a peer gets in its turn is extra for this long, which lets it reach its own rate before
# it is compared with the others.
PROBATION_S = 10.0
# That connection may start at this rate, in cells per second, however slow the connected peers are.
MIN_TURN_FAIR_RATE = 64


class PeerTurns:
    """Regularly invites the unconnected peer that has waited longest."""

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
        self._due_at = now + PEER_TURN_INTERVAL_S
        self._calm_at = self._refused_since = now

    def give_turn_if_due(self, peers: Iterable[PeerState], now: float) -> None:
        if self._circuits.budget.is_backing_off(now):
            if now >= self._calm_at:
                self._refused_since = now
            self._calm_at = now + CALM_BEFORE_TURN_S
        if now < self._due_at or self._building or self._circuits.build_delay_s(now):
            return
        waiting = (peer for peer in peers if self._is_waiting(peer, now))
        if peer := min(waiting, key=lambda peer: peer.waiting_since, default=None):
            self._due_at = now + PEER_TURN_INTERVAL_S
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

    def _is_waiting(self, peer: PeerState, now: float) -> bool:
        rest = min(PEER_REST_S, REST_PER_FAILURE_S * peer.failures or PEER_REST_S)
        if peer.banned or peer.connections or peer.invitations or now < peer.invited_at + rest:
            return False
        if now >= min(self._calm_at, self._due_at + MAX_TURN_DELAY_S):
            return True
        return peer.tries_as_new > 0 and now >= self._refused_since + NEW_PEER_DELAY_S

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
        peer.on_turn(min(now, peer.waiting_since + PEER_TURN_INTERVAL_S))
