"""The peers that one download knows about, and the order in which it invites them.

A vacancy goes to the peer that promises the most for what it costs the relays. That depends on things that
peers control, such as their rates and the pieces that they claim to have.

A trial goes to the unconnected peer that has waited the most multiples of its patience, which no other peer
can prevent. A peer starts with little patience, because it may be the seeder that the download needs, and one
slow or broken connection does not show otherwise. Each disappointment makes it wait longer.
"""

import math
from collections import Counter
from collections.abc import Callable
from random import Random
from statistics import fmean

from lanternfish.host import evict_oldest_entries
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.multipath import MultipathController

# A peer's first patience. It doubles with each unanswered invitation, and grows by the factor with each visit
# that has ended. The factor is large because under overload every peer is slow, and trying again is waste.
FIRST_PATIENCE_S, PATIENCE_FACTOR_PER_VISIT = 16.0, 3.5
# In a larger swarm, it also grows with the square of the size for a peer that has visited before, or has only
# a part of the collection. A busy swarm is mostly such peers, so the more there are, the fewer are tried.
SMALL_SWARM_PEERS = 9
# While no piece is being verified, it stops at this for a peer that was never tried. It does not while more
# than so many are untried, since trying them all would add to the overload that is the likelier cause.
MAX_UNTRIED_PATIENCE_WHEN_STARVED_S, MAX_PEERS_TO_TRY_WHEN_STARVED = 48.0, 64
# The patience grows up to this time for each known peer, or to the second time if that is longer.
MAX_PATIENCE_PER_PEER_S, MAX_SMALL_SWARM_PATIENCE_S = 40.0, 180.0
SEARCH_RETRY_S = 3.0  # A stalled download tries a peer again after this long.

# When a download knows this many peers, a new peer replaces a banned one, or else the unconnected peer that
# has failed most often. A peer that is still waiting for its first invitation is never replaced.
MAX_KNOWN_PEERS = 256
# The keys of this many banned peers are remembered after their eviction. The oldest are forgotten first.
MAX_BANNED_KEYS = 4096


class PeerQueue:
    """A bounded table of the peers that lookups have found for one download."""

    def __init__(
        self, multipath: MultipathController, random: Random, on_forgotten: Callable[[bytes], None]
    ) -> None:
        """`on_forgotten` receives the key of each peer that is left out without having failed."""
        self._multipath = multipath
        self._random = random
        self._on_forgotten = on_forgotten
        self.peers: dict[bytes, PeerState] = {}
        self.own_key = b""
        self.is_starved = False
        self._banned_keys: dict[bytes, None] = {}

    def add_from_descriptor(self, descriptor: SeederDescriptor, now: float) -> PeerState | None:
        if descriptor.key == self.own_key or descriptor.key in self._banned_keys:
            return None
        if peer := self.peers.get(descriptor.key):
            peer.on_descriptor(descriptor)
            return peer
        if len(self.peers) >= MAX_KNOWN_PEERS and not self._make_room():
            self._on_forgotten(descriptor.key)
            return None
        return self.peers.setdefault(descriptor.key, PeerState(descriptor, waiting_since=now))

    @property
    def whole_peers(self) -> set[PeerState]:
        """The peers that announce every piece, unless they have proved absent or useless."""
        whole = (peer for peer in self.peers.values() if peer.descriptor.complete)
        return {peer for peer in whole if not (peer.banned or peer.failures or peer.last_rate == 0)}

    def invitable(self, stranded: bool, now: float) -> list[PeerState]:
        """Returns the peers that may have another connection. For `stranded`, see `is_available`."""
        return [
            peer
            for peer in self.peers.values()
            if peer.is_available(stranded, now)
            and peer.connections_counted_on < self._multipath.max_connections_to_peer(peer, now)
        ]

    def best(self, stranded: bool, now: float) -> list[PeerState]:
        """Returns the invitable peers, the most promising first."""
        multipath, tuning, known = self._multipath, self._multipath.tuning, self.peers.values()
        # An unproven peer is judged by the others of its kind, whole or partial. In a young swarm most
        # partial peers have nothing that we need, and in a flood most whole ones are fakes.
        idle = [peer for peer in known if now < peer.idle_at + tuning.idle_peer_memory_s]
        proven = {peer: peer.has_served for peer in known if peer.has_served or peer.visits or peer.failures}
        proven |= dict.fromkeys(idle, False)
        tried = Counter(peer.descriptor.complete for peer in proven)
        useful = Counter(peer.descriptor.complete for peer in proven if proven[peer])
        # Any peer can claim to be public and never saturated, so one hidden peer is invited for comparison.
        can_compare = any(not peer.descriptor.public and not peer.is_untried for peer in known)

        def score(peer: PeerState) -> float:
            # Connections to one peer share that peer's guards, so each further connection adds less than the
            # last. If the peer's uplink is full, further connections only divide it.
            sharing, kind = 1 + len(peer.connections) + peer.invitations, peer.descriptor.complete
            score = _expected_rate(peer, multipath.typical_rate) / (1 + peer.failures)
            score /= sharing if peer.is_uplink_full(now) else math.sqrt(sharing)
            score *= tuning.complete_preference if kind else 1
            if not proven.get(peer):
                score *= (1 + useful[kind]) / (1 + tried[kind])
            if can_compare:  # The preference is squared, so that it outweighs the square root above.
                score *= multipath.peer_value_factor(peer, now) ** 2
            return score * self._random.uniform(1 - tuning.ranking_noise, 1 + tuning.ranking_noise)

        return sorted(self.invitable(stranded, now), key=score, reverse=True)

    def overdue(self, multiples: float, now: float) -> list[PeerState]:
        """Returns the peers that have waited this many multiples of their patience, the most first."""
        untried = sum(peer.is_untried for peer in self.peers.values())
        hurries = self.is_starved and untried <= MAX_PEERS_TO_TRY_WHEN_STARVED
        waited = {
            peer: (now - peer.waiting_since) / self._patience_s(peer, hurries)
            for peer in self.peers.values()
            if not (peer.connections or peer.invitations) and peer.is_available(False, now)
        }
        return sorted((peer for peer in waited if waited[peer] >= multiples), key=lambda peer: -waited[peer])

    def worth_a_search(self, now: float) -> list[PeerState]:
        """Replaces `overdue` during a stall, when the untried peers go first and need no patience.

        The others keep theirs while some connection still works, since on crowded relays every peer is slow.
        """
        waiting = self.overdue(0, now)
        untried = sorted(
            (peer for peer in waiting if peer.is_untried), key=lambda p: not p.descriptor.complete
        )
        connections = (each for peer in self.peers.values() for each in peer.connections)
        if any(each.delivered and each.state is ConnectionState.ACTIVE for each in connections):
            waiting = self.overdue(1, now)
        rested = (peer for peer in waiting if now >= peer.waiting_since + SEARCH_RETRY_S)
        return untried + [peer for peer in rested if not peer.is_untried]

    def _patience_s(self, peer: PeerState, hurries: bool) -> float:
        known, visits = len(self.peers), 0 if peer.failures else peer.visits
        patience = FIRST_PATIENCE_S * (1 << peer.failures) * PATIENCE_FACTOR_PER_VISIT**visits
        if visits or not peer.descriptor.complete:
            patience *= max(1, known / SMALL_SWARM_PEERS) ** 2
        if hurries and peer.is_untried:
            return min(patience, MAX_UNTRIED_PATIENCE_WHEN_STARVED_S)
        return min(patience, max(MAX_SMALL_SWARM_PATIENCE_S, MAX_PATIENCE_PER_PEER_S * known))

    def _make_room(self) -> bool:
        unused = [
            peer
            for peer in self.peers.values()
            if not (peer.connections or peer.invitations) and (peer.banned or not peer.is_untried)
        ]
        if not unused:
            return False
        leaver = max(unused, key=lambda peer: (peer.banned, peer.failures))
        del self.peers[leaver.descriptor.key]
        if leaver.banned:
            self._banned_keys[leaver.descriptor.key] = None
            evict_oldest_entries(self._banned_keys, MAX_BANNED_KEYS)
        elif not leaver.failures:
            self._on_forgotten(leaver.descriptor.key)
        return True


def _expected_rate(peer: PeerState, typical_rate: float) -> float:
    """Estimates the rate that one more connection to a peer would get."""
    measured = [
        each
        for each in peer.connections
        if each.has_measured_rate and each.state is not ConnectionState.SUSPECT
    ]
    if measured:
        return fmean(connection.rate_when_heard for connection in measured)
    return typical_rate if peer.last_rate is None else (peer.last_rate + typical_rate) / 2
