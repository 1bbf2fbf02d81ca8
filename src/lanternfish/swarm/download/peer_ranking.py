"""Which peer a download's next connection goes to: the one that promises most for its cost to relays."""

import math
from collections.abc import Collection
from random import Random
from statistics import fmean

from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import State
from lanternfish.swarm.download.multipath import Multipath


def rank(
    known: Collection[PeerState], stranded: bool, multipath: Multipath, random: Random, now: float
) -> list[PeerState]:
    """The peers that are worth another connection, the most promising first.

    A `stranded` download has no connection to anybody, and so asks failed peers again sooner.
    """
    tuning = multipath.tuning
    peers = [
        peer
        for peer in known
        if peer.is_available(stranded, now) and peer.connections_counted_on < multipath.peer_limit(peer, now)
    ]
    # In a young swarm, most peers that are still downloading have nothing for us. Each one that had nothing
    # lately lowers what we expect of the others, so that we do not pay for a connection to every one of them.
    empty_handed = sum(now < peer.idle_at + tuning.idle_peer_memory for peer in known)
    hidden_tried_lately = any(
        not peer.descriptor.public and now < peer.invited_at + tuning.hidden_trial_interval for peer in peers
    )

    def score(peer: PeerState) -> float:
        # Connections to one peer share its guards, so each promises less than the last. If the peer's uplink
        # is full, they only divide it.
        sharing = 1 + len(peer.connections) + peer.invitations
        score = _expected_rate(peer, multipath.typical_rate) / (1 + peer.failures)
        score /= sharing if peer.is_full(now) else math.sqrt(sharing)
        if peer.descriptor.complete:
            score *= tuning.complete_preference
        elif not peer.connections:
            score /= 1 + empty_handed
        if hidden_tried_lately:
            score *= multipath.preference(peer, now) ** 2  # squared, to outweigh the square root above
        return score * random.uniform(1 - tuning.ranking_noise, 1 + tuning.ranking_noise)

    return sorted(peers, key=score, reverse=True)


def _expected_rate(peer: PeerState, typical_rate: float) -> float:
    """The rate of one more connection to this peer."""
    measured = [each for each in peer.connections if each.is_measured and each.state is not State.SUSPECT]
    if measured:
        return fmean(connection.rate_when_heard for connection in measured)
    return typical_rate if peer.last_rate is None else (peer.last_rate + typical_rate) / 2
