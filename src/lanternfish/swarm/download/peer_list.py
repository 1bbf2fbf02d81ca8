"""The peers that one download knows of: which to invite next, and which connection to give up."""

import math
from random import Random

from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.download import sizing
from lanternfish.swarm.download.connection import DownloadConnection, PeerState

# At the limit, a new peer takes the place of the unused one that failed most.
MAX_PEERS = 256

# After failing to answer, a peer is left alone for twice as long each time, unless we have nobody else.
MAX_REST = 60.0
MAX_REST_WHEN_STRANDED = 3.0
MAX_FAILURES = 6  # more are not counted, since the rest is then at its longest
REST_AFTER_STARVING = 15.0
STARVED_FOR_TOO_LONG = 12.0
LATELY = 1.0  # a peer that delivered this recently is alive

# Connections to one peer are added by halves, once the last ones have been measured for this long.
PROVEN_AFTER = 2.5

# A connection that has had time to show its pace, and is this far below the mean, makes way for another.
TRIAL_TIME = 8.0
LAGGARD = 0.4

# Connections beyond the number wanted that are let be, since that number wavers.
SURPLUS = 1
KEPT_WHILE_EXPLORING = 2  # a peer's connections beyond these make way for peers not yet tried

# What one more connection to a peer promises, as factors of what a connection usually brings.
COMPLETE_BONUS = 1.5  # for an untried peer that has every piece
PUBLIC_BONUS = 2.0  # its cells cross three relays instead of five
LUCK = 0.7, 1.3  # so that downloaders who know the same do not all choose the same
CROWDING = 1.5  # the power of its number of connections by which the promise falls


class PeerList:
    def __init__(self, random: Random) -> None:
        self.peers: dict[bytes, PeerState] = {}
        # The number of connections is not ours to choose, and only broken ones are replaced.
        self.fixed = True
        self.own_key = b""
        self._random = random
        self._answering = 0
        self._rivals = 1.0

    @property
    def others_downloading(self) -> int:
        return sum(not s.descriptor.complete and not s.failures for s in self.peers.values())

    def learn(self, descriptor: SeederDescriptor) -> PeerState | None:
        if descriptor.key == self.own_key:
            return None
        if peer := self.peers.get(descriptor.key):
            if descriptor != peer.descriptor:
                peer.descriptor, peer.rest_until = descriptor, 0
                if peer.worth:  # it has served us before, and is evidently back
                    peer.failures = 0
            return peer
        if len(self.peers) >= MAX_PEERS:
            if not (unused := [s for s in self.peers.values() if not s.connections and not s.invitations]):
                return None
            del self.peers[max(unused, key=lambda s: (not s.banned, s.failures)).descriptor.key]
        return self.peers.setdefault(descriptor.key, PeerState(descriptor))

    def take_stock(self, rivals: float) -> None:
        self._answering = sum(not s.banned and not s.failures for s in self.peers.values())
        self._rivals = rivals

    def unanswered(self, peer: PeerState, now: float) -> None:
        # Invitations that went out together fail together. And if it still delivers, the path failed.
        alive = not self.fixed and any(connection.silence(now) < LATELY for connection in peer.connections)
        if now >= peer.rest_until and not alive:
            peer.failures = min(peer.failures + 1, MAX_FAILURES)
            peer.rest_until = now + min(MAX_REST, 2**peer.failures - 1)

    def room(self, peer: PeerState, stranded: bool, now: float) -> float:
        """How many more invitations it should be sent just now."""
        rest = 2**peer.failures - 1
        forgiven = max(0, min(MAX_REST, rest) - MAX_REST_WHEN_STRANDED) if stranded else 0
        if peer.banned or now < peer.rest_until - forgiven:
            return 0
        if peer.failures and peer.established > len(peer.connections):
            return 0  # one at a time, until it answers again
        if self.fixed:
            return math.inf
        if any(connection.starved(now) for connection in peer.connections):
            return 0
        proven = sum(connection.measured_for > PROVEN_AFTER for connection in peer.connections)
        step = max(
            sizing.connections_to_one(0, self._answering, self._rivals, False),
            proven + max(1, proven // 2),
        )
        return max(0, min(self._allowed(peer, now), step) - peer.established)

    def to_invite(self, connections: list[DownloadConnection], now: float) -> list[PeerState]:
        """The most promising first."""
        typical = (
            sum(connection.rate for connection in connections) / len(connections) if connections else 1.0
        )
        available = [s for s in self.peers.values() if self.room(s, not connections, now)]
        return sorted(available, key=lambda peer: -self._promise(peer, typical))

    def to_replace(
        self, connections: list[DownloadConnection], size: int, full: bool, now: float
    ) -> DownloadConnection | None:
        """A connection whose place would be better used by another, if there is one."""
        waiting = [s for s in self.peers.values() if not s.established and self.room(s, False, now)]
        starved = [
            connection
            for connection in connections
            if now > connection.fed_at + STARVED_FOR_TOO_LONG and not connection.asked
        ]
        if starved and waiting:
            connection = min(starved, key=lambda connection: connection.fed_at)
            connection.peer.rest_until = now + REST_AFTER_STARVING
            return connection
        working = [connection for connection in connections if not connection.starved(now)]
        tried = sorted((f for f in working if now > f.opened_at + TRIAL_TIME), key=lambda f: f.rate)
        if self.fixed or not tried:
            return None
        unexplored = full and any(peer.worth is None for peer in waiting)
        mean = sum(connection.rate for connection in tried) / len(tried)
        for connection in tried:
            peer, established = connection.peer, len(connection.peer.connections)
            if (
                (len(working) > size + SURPLUS and (established > 1 or not peer.irreplaceable))
                or established > self._allowed(peer, now) + 2 * SURPLUS
                or (established > KEPT_WHILE_EXPLORING and unexplored)
                or connection.rate < LAGGARD * peer.rate / established  # the path is slow, not the peer
                or (full and connection.rate < LAGGARD * mean and not peer.irreplaceable)
            ):
                return connection
        return None

    def _allowed(self, peer: PeerState, now: float) -> int:
        return sizing.connections_to_one(peer.rate, self._answering, self._rivals, now < peer.full_until)

    def _promise(self, peer: PeerState, typical: float) -> float:
        """What one more connection to this peer should bring, with some luck mixed in."""
        if peer.connections:
            worth = sum(connection.rate for connection in peer.connections) / len(peer.connections)
        elif peer.worth is None:
            worth = typical * (COMPLETE_BONUS if peer.descriptor.complete else 1)
        else:
            worth = (peer.worth + typical / 2) / 2
        if peer.descriptor.public:
            worth *= PUBLIC_BONUS
        luck = self._random.uniform(*LUCK)
        return worth * luck / math.pow(1 + peer.established, CROWDING) / (1 + peer.failures)
