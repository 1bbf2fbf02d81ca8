"""Gives every known peer a turn at a fixed interval, whatever the connected peers say or do.

Every other reason to invite a peer depends on something that the connected peers control: their rates, their
round trips, or the pieces that they claim to have. A turn depends only on the download's own clock, so slow
or hostile peers cannot keep a download away from a good one.
"""

from collections.abc import Callable, Iterable
from enum import Enum, auto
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
# A peer that has never answered stops counting as a newcomer after this many failures.
MAX_NEWCOMER_FAILURES = 3


class Line(Enum):
    """The lines in which peers wait. Each has its own turns, so that a long one does not delay the others."""

    # A second chance for the peer that was found last. The others may be a restarted seeder's old keys, and a
    # first invitation may be lost. A peer cannot rejoin this line by announcing itself again.
    NEWCOMERS = auto()
    NOT_FAILING = auto()
    FAILING = auto()  # Most of these peers have left.

    def choose(self, peers: list[PeerState]) -> PeerState | None:
        """Returns the peer that is next in this line. `peers` are in the order in which they were found."""
        if self is Line.NEWCOMERS:
            unreached = (peer for peer in reversed(peers) if peer.last_rate is None)
            return next((peer for peer in unreached if peer.failures < MAX_NEWCOMER_FAILURES), None)
        members = (peer for peer in peers if bool(peer.failures) == (self is Line.FAILING))
        return min(members, key=lambda peer: peer.waiting_since, default=None)


class PeerTurns:
    """Regularly invites the unconnected peer that is next in one line."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        now: float,
        *,
        invite: Callable[[RendezvousCircuit, PeerState, float], None],
        on_unanswered: Callable[[RendezvousCircuit, float], None],
        line: Line = Line.NOT_FAILING,
    ) -> None:
        self.next_peer: PeerState | None = None  # The peer for whose turn a circuit is being built.
        self._line = line
        self._host = host
        self._circuits = circuits
        self._invite = invite
        self._on_unanswered = on_unanswered
        self._building: RendezvousCircuit | None = None
        self._due_at = now + PEER_TURN_INTERVAL_S
        self._calm_at = self._refused_since = now
        self._overdue_at = self._due_at + MAX_TURN_DELAY_S

    def give_turn_if_due(self, peers: Iterable[PeerState], now: float) -> None:
        if self._circuits.budget.is_backing_off(now):
            if now >= self._calm_at:
                self._refused_since = now
            self._calm_at = now + CALM_BEFORE_TURN_S
        if now < self._due_at or self._building or self._circuits.build_delay_s(now):
            return
        waiting = [peer for peer in peers if _is_waiting(peer, now)]
        is_for_anybody = now >= min(self._calm_at, self._overdue_at)
        if not is_for_anybody:
            if now < self._refused_since + NEW_PEER_DELAY_S:
                return
            waiting = [peer for peer in waiting if peer.tries_as_new]
        if peer := self._line.choose(waiting):
            self.next_peer, self._due_at = peer, now + PEER_TURN_INTERVAL_S
            if is_for_anybody:
                self._overdue_at = self._due_at + MAX_TURN_DELAY_S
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
        self._building = self.next_peer = None
        peer.on_turn(now)
        if rendezvous.is_usable_for(peer.descriptor):
            self._invite(rendezvous, peer, now)
        else:
            rendezvous.close(now)

    def _failed(self, peer: PeerState, rendezvous: RendezvousCircuit, now: float) -> None:
        if rendezvous is not self._building:
            self._on_unanswered(rendezvous, now)
            return
        self._building = self.next_peer = None
        self._due_at = now + TURN_RETRY_S
        # The peer keeps its place for a while, but a kind of path that cannot be built at all must not block
        # the peers that need another kind.
        peer.on_turn(min(now, peer.waiting_since + PEER_TURN_INTERVAL_S))


def _is_waiting(peer: PeerState, now: float) -> bool:
    rest = min(PEER_REST_S, REST_PER_FAILURE_S * peer.failures or PEER_REST_S)
    is_rested = now >= max(peer.invited_at + rest, peer.rests_until)
    return is_rested and not (peer.banned or peer.connections or peer.invitations)
