"""The multipath controller: how many connections a download keeps, and which of them it gives up.

Relays are fair to circuits, so on full relays a download's share of the network is its number of connections.
Two rules use that:

1. **Size.** The number of connections rises with the download's rate, so everybody opens fewer on a busy
   network. It also rises with the download's priority, which is its age divided by its remaining work, as in
   "highest response ratio next" scheduling. Short and old downloads therefore go first, although nobody is
   told any download's size or age.
2. **Resampling.** Every few seconds the connection that is worth least is replaced over a new random path
   (Key, Massoulié and Towsley, "Path selection and multipath congestion control", 2007). Circuits thus stay
   where relays have room, and drift away from where they have none.

The controller sees the rates of our own connections, whether relays refuse our circuits, and whether a seeder
says that its uplink is full. No relay reports its load, because such a report would show a stranger what
other users are doing.
"""

import math
from collections import Counter
from collections.abc import Sequence
from statistics import fmean

from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.tuning import Tuning

# The download that keeps `Tuning.typical_size` connections.
TYPICAL_RATE = 200.0  # chunks a second
TYPICAL_REMAINING = 20_000  # chunks
TYPICAL_AGE = 60.0
MIN_AGE = 20.0

HYSTERESIS = 0.75  # connections
INITIAL_RATE_ESTIMATE = 1200.0  # chunks a second, over all of a download's first connections


def target_size(tuning: Tuning, rate: float, chunks_left: int, age: float) -> float:
    """The number of connections for a download of this total rate, remaining work and age."""
    priority = max(age, MIN_AGE) / max(chunks_left, tuning.min_remaining) * TYPICAL_REMAINING / TYPICAL_AGE
    size = tuning.typical_size * math.pow(priority, tuning.priority_exponent)
    size *= math.pow(rate / TYPICAL_RATE, tuning.rate_exponent)
    size = max(size, rate / tuning.max_connection_rate)
    return min(size, rate / tuning.min_connection_rate)


class Multipath:
    """The controller of one download. With a `fixed_size`, only broken connections are replaced."""

    def __init__(self, tuning: Tuning, now: float, fixed_size: int | None = None) -> None:
        self.tuning = tuning
        self.fixed = fixed_size is not None
        self.size = fixed_size or tuning.initial_size  # how many connections should be active
        self.typical_rate = INITIAL_RATE_ESTIMATE / self.size  # of one connection
        self.has_measured = False
        self.crowded = False  # relays give us so little that any traffic but content is a burden
        self._smoothed_size = float(self.size)
        self._started_at = self._updated_at = self._resampled_at = now
        self._nearly_done = False

    @property
    def relays_have_room(self) -> bool:
        return self.typical_rate > self.tuning.roomy_connection_rate

    def update(
        self, active: Sequence[DownloadConnection], chunks_left: int, strained: bool, now: float
    ) -> None:
        """Adjusts `size`. `strained` says that relays are refusing our circuits."""
        tuning = self.tuning
        elapsed = now - self._updated_at
        self._updated_at = now
        if strained and not self.fixed:
            self.size = max(1, min(self.size, len(active)))
            self._smoothed_size = min(self._smoothed_size, self.size)
            self._resampled_at = now
            if not self.has_measured:  # or each new connection would begin by overrunning its path
                self.typical_rate = tuning.min_connection_rate
        rates = [connection.rate_when_heard for connection in active if connection.is_measured]
        if not rates:
            return
        # A fall is more often a fault on our own paths than a crowd, so the typical rate falls slowly. The
        # first measurements are not remembered, since relays let a new circuit's first cells jump the queue.
        remembered = self.typical_rate * math.exp(-elapsed / tuning.typical_rate_memory)
        self.typical_rate = max(fmean(rates), remembered if self.has_measured else 0)
        self.has_measured |= 2 * sum(map(self._has_had_trial, active)) >= len(active)
        self._nearly_done = chunks_left < max(
            tuning.min_time_left * fmean(rates) * len(active),
            tuning.min_chunks_per_connection * (len(active) + 1),
        )
        if not self.fixed:
            wanted = self._wanted_size(active, chunks_left, now)
            if self._nearly_done or strained or not self.has_measured:
                wanted = min(wanted, self.size)
            self._smoothed_size += (wanted - self._smoothed_size) * -math.expm1(
                -elapsed / tuning.size_smoothing
            )
            if abs(self._smoothed_size - self.size) > HYSTERESIS:
                self.size = round(self._smoothed_size)

    def worst_surplus(
        self, active: Sequence[DownloadConnection], has_candidates: bool, now: float
    ) -> DownloadConnection | None:
        """The active connection that is worth least, if there are too many or it is time to resample.

        `has_candidates` says that some peer is worth another connection.
        """
        if self.fixed:
            return None
        resample = has_candidates and not self._nearly_done and now >= self._resample_due()
        if len(active) + resample <= self.size:
            # The pool is not too large, but some full peer may have more connections than it can fill.
            counts = Counter(connection.peer for connection in active)
            limit = self.peer_limit if has_candidates else self._useful_connections
            active = [each for each in active if counts[each.peer] > limit(each.peer, now)]
        judged = [each for each in active if self._has_had_trial(each) and not each.is_irreplaceable]
        if len(judged) <= len(active) / 2:
            return None
        self._resampled_at = now
        return min(judged, key=lambda connection: connection.rate * self.preference(connection.peer, now))

    def preference(self, peer: PeerState, now: float) -> float:
        """What a chunk from this peer is worth, where one that crosses five relays is worth 1.

        Where relays have room their bytes hardly matter, so a full public seeder is not preferred.
        """
        cheap = peer.descriptor.public and not (self.relays_have_room and peer.is_full(now))
        return self.tuning.public_preference if cheap else 1.0

    def peer_limit(self, peer: PeerState, now: float) -> float:
        """The most connections that one peer may have. A full peer always leaves a place for another peer."""
        if self.fixed or not peer.is_full(now):
            return math.inf
        return max(1, min(self.size - 1, self._useful_connections(peer, now)))

    def _wanted_size(self, active: Sequence[DownloadConnection], chunks_left: int, now: float) -> float:
        tuning = self.tuning
        rate = self.typical_rate * self.size
        peers = dict.fromkeys(connection.peer for connection in active)
        # A peer whose own uplink is the limit says nothing about the relays, so there is room for more peers.
        full_peers = sum(peer.is_full(now) for peer in peers)
        self.crowded = rate < tuning.crowded_download_rate and not full_peers
        wanted = target_size(tuning, rate, chunks_left, now - self._started_at)
        wanted = max(wanted, 1 + tuning.size_per_full_peer * full_peers)
        return min(wanted, tuning.max_size, 1 + sum(self._useful_connections(peer, now) for peer in peers))

    def _useful_connections(self, peer: PeerState, now: float) -> float:
        if not peer.is_full(now):
            return math.inf
        tuning = self.tuning
        enough = (
            tuning.connections_per_full_origin if peer.irreplaceable else tuning.connections_per_full_peer
        )
        rate = sum(connection.rate for connection in peer.connections)
        return max(enough, math.ceil(rate / tuning.max_connection_rate))

    def _resample_due(self) -> float:
        tuning = self.tuning
        interval = max(tuning.resample_interval, tuning.resample_chunks / (self.typical_rate * self.size))
        return self._resampled_at + min(interval, tuning.max_resample_interval)

    def _has_had_trial(self, connection: DownloadConnection) -> bool:
        return connection.measured_for > self.tuning.trial_time
