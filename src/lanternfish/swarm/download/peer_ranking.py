"""Chooses the peer for a download's next connection, by expected rate relative to the cost to relays."""

import math
from collections.abc import Collection
from random import Random
from statistics import fmean

from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.multipath import MultipathController


def rank_peers(
    known: Collection[PeerState], stranded: bool, multipath: MultipathController, random: Random, now: float
) -> list[PeerState]:
    """Returns the peers that are worth another connection, the best first.

    `stranded` means that the download has no connections at all, in which case failed peers are retried
    sooner.
    """
    tuning = multipath.tuning
    peers = [
        peer
        for peer in known
        if peer.is_available(stranded, now)
        and peer.connections_counted_on < multipath.max_connections_to_peer(peer, now)
    ]
    # In a young swarm, most peers that are still downloading have no pieces that we need. Each peer that
    # recently had none lowers the score of the other incomplete peers, so that the download does not connect
    # to all of them in turn.
    empty_handed = sum(now < peer.idle_at + tuning.idle_peer_memory_s for peer in known)
    hidden_tried_lately = any(
        not peer.descriptor.public and now < peer.invited_at + tuning.hidden_trial_interval_s
        for peer in peers
    )

    def score(peer: PeerState) -> float:
        # Connections to one peer share that peer's guards, so each further connection adds less than the
        # last. If the peer's uplink is full, further connections only divide it.
        sharing = 1 + len(peer.connections) + peer.invitations
        score = _expected_rate(peer, multipath.typical_rate) / (1 + peer.failures)
        score /= sharing if peer.is_uplink_full(now) else math.sqrt(sharing)
        if peer.descriptor.complete:
            score *= tuning.complete_preference
        elif not peer.connections:
            score /= 1 + empty_handed
        if hidden_tried_lately:
            # The preference for public seeders is squared, so that it outweighs the square-root penalty for a
            # peer's existing connections.
            score *= multipath.peer_value_factor(peer, now) ** 2
        return score * random.uniform(1 - tuning.ranking_noise, 1 + tuning.ranking_noise)

    return sorted(peers, key=score, reverse=True)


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
