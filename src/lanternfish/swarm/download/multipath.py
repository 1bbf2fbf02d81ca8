"""The multipath controller: how many connections a download keeps, and which of them it gives up.

Relays share their uplinks equally among circuits, so on saturated relays a download's share of the network is
proportional to its number of connections. The controller has two rules:

1. **Size.** The number of connections rises with the download's rate, so all downloads open fewer on a busy
   network. The number also rises with the download's priority, which is its age divided by its remaining
   work, as in "highest response ratio next" scheduling. Short and old downloads therefore go first, although
   no relay or seeder is told any download's size or age.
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
from lanternfish.swarm.download.tuning import MultipathParameters

# A download with this rate, remaining work and age keeps `MultipathParameters.reference_size` connections.
REFERENCE_CHUNKS_PER_S = 200.0
REFERENCE_REMAINING_CHUNKS = 20_000
REFERENCE_DOWNLOAD_AGE_S = 60.0
MIN_EFFECTIVE_DOWNLOAD_AGE_S = (
    20.0  # A download that is younger than this gets the priority of a download of this age.
)
# A resumed download is treated as if it had fetched its stored chunks at this rate. The rate is low, so that
# a restart never sends a download to the back of the queue.
RESUMED_CHUNKS_PER_S = 50.0

# The number of connections changes only when its smoothed target differs from it by more than this.
CONNECTION_COUNT_HYSTERESIS = 0.75
# The total rate that a download assumes until it has measured a connection.
INITIAL_CHUNKS_PER_S = 1200.0


def target_connection_count(tuning: MultipathParameters, rate: float, chunks_left: int, age: float) -> float:
    """Returns the number of connections for a download of this total rate, remaining work and age."""
    priority = (
        max(age, MIN_EFFECTIVE_DOWNLOAD_AGE_S)
        / max(chunks_left, tuning.min_remaining_chunks)
        * REFERENCE_REMAINING_CHUNKS
        / REFERENCE_DOWNLOAD_AGE_S
    )
    size = tuning.reference_size * math.pow(priority, tuning.priority_exponent)
    size *= math.pow(rate / REFERENCE_CHUNKS_PER_S, tuning.rate_exponent)
    size = max(size, rate / tuning.max_connection_rate)
    return min(size, rate / tuning.min_connection_rate)


class MultipathController:
    """Decides how many connections one download keeps, and which connection it should replace next.

    With a `fixed_size`, the number never changes, and connections are not resampled.
    """

    def __init__(self, tuning: MultipathParameters, now: float, fixed_size: int | None = None) -> None:
        self.tuning = tuning
        self.fixed = fixed_size is not None
        self.size = fixed_size or tuning.initial_size  # The number of connections that should be active.
        self.typical_rate = INITIAL_CHUNKS_PER_S / self.size  # Chunks per second on one connection.
        self.has_measured = False
        # Whether the download is so slow that lookups and other control traffic would take much of its rate.
        self.is_congested = False
        self._smoothed_size = float(self.size)
        self._started_at = self._updated_at = self._resampled_at = now
        self._nearly_done = False

    @property
    def relays_have_room(self) -> bool:
        return self.typical_rate > self.tuning.uncongested_connection_rate

    def age_s(self, now: float) -> float:
        return now - self._started_at

    def set_age_from_stored_chunks(self, stored_chunks: int, now: float) -> None:
        """Gives a resumed download the age, and therefore the priority, that its stored chunks imply."""
        self._started_at = min(self._started_at, now - stored_chunks / RESUMED_CHUNKS_PER_S)

    def update_connection_target(
        self, active: Sequence[DownloadConnection], chunks_left: int, backing_off: bool, now: float
    ) -> None:
        """Updates the target number of connections, which never rises while relays refuse our circuits."""
        tuning = self.tuning
        elapsed = now - self._updated_at
        self._updated_at = now
        if backing_off and not self.fixed:
            self.size = max(1, min(self.size, len(active)))
            self._smoothed_size = min(self._smoothed_size, self.size)
            self._resampled_at = now
            if not self.has_measured:
                # The optimistic initial estimate would make each new connection overload its path.
                self.typical_rate = tuning.min_connection_rate
        rates = [connection.rate_when_heard for connection in active if connection.has_measured_rate]
        if not rates:
            return
        # The typical rate decays slowly, because a sudden drop is more often a fault on this download's paths
        # than general congestion. The earliest measurements are not remembered, because relays give priority
        # to a new circuit's first cells.
        remembered = self.typical_rate * math.exp(-elapsed / tuning.typical_rate_decay_s)
        self.typical_rate = max(fmean(rates), remembered if self.has_measured else 0)
        self.has_measured |= 2 * sum(map(self._has_had_trial, active)) >= len(active)
        self._nearly_done = chunks_left < max(
            tuning.min_time_left_s * fmean(rates) * len(active),
            tuning.min_chunks_per_connection * (len(active) + 1),
        )
        if not self.fixed:
            wanted = self._wanted_size(active, chunks_left, now)
            if self._nearly_done or backing_off or not self.has_measured:
                wanted = min(wanted, self.size)
            self._smoothed_size += (wanted - self._smoothed_size) * -math.expm1(
                -elapsed / tuning.size_smoothing_s
            )
            if abs(self._smoothed_size - self.size) > CONNECTION_COUNT_HYSTERESIS:
                self.size = round(self._smoothed_size)

    def connection_to_drop(
        self, active: Sequence[DownloadConnection], has_candidates: bool, now: float
    ) -> DownloadConnection | None:
        """Returns the least valuable active connection, if there are too many or it is time to resample.

        `has_candidates` says whether there is a peer to which a replacement connection could be opened.
        """
        resample = has_candidates and not (self.fixed or self._nearly_done) and now >= self._resample_due()
        if len(active) + resample <= self.size:
            if self.fixed:
                return None
            # The total is within its target, but a saturated peer may have too many connections.
            counts = Counter(connection.peer for connection in active)
            limit = self.max_connections_to_peer if has_candidates else self._useful_connections
            active = [each for each in active if counts[each.peer] > limit(each.peer, now)]
        judged = [each for each in active if self._has_had_trial(each) and not each.is_irreplaceable]
        if len(judged) <= len(active) / 2:
            return None
        self._resampled_at = now
        return min(
            judged, key=lambda connection: connection.rate * self.peer_value_factor(connection.peer, now)
        )

    def peer_value_factor(self, peer: PeerState, now: float) -> float:
        """Returns the value of a chunk from this peer, relative to a chunk from a hidden seeder.

        Public seeders are preferred because their chunks cross fewer relays. One with a saturated uplink is
        not preferred, because further connections to it would only take its chunks from other downloads.
        """
        cheap = peer.descriptor.public and not peer.is_uplink_full(now)
        return self.tuning.public_preference if cheap else 1.0

    def max_connections_to_peer(self, peer: PeerState, now: float) -> float:
        """Returns the most connections that the download may have to this peer.

        A peer with a saturated uplink never gets all of the connections, so that another peer can be tried.
        """
        if self.fixed or not peer.is_uplink_full(now):
            return math.inf
        return max(1, min(self.size - 1, self._useful_connections(peer, now)))

    def _wanted_size(self, active: Sequence[DownloadConnection], chunks_left: int, now: float) -> float:
        tuning = self.tuning
        rate = self.typical_rate * self.size
        peers = dict.fromkeys(connection.peer for connection in active)
        # A low rate from a peer with a saturated uplink is no sign of congested relays, so the download opens
        # connections to further peers.
        full_peers = sum(peer.is_uplink_full(now) for peer in peers)
        self.is_congested = rate < tuning.congested_download_rate and not full_peers
        wanted = target_connection_count(tuning, rate, chunks_left, self.age_s(now))
        wanted = max(wanted, 1 + tuning.size_per_full_peer * full_peers)
        return min(wanted, tuning.max_size, 1 + sum(self._useful_connections(peer, now) for peer in peers))

    def _useful_connections(self, peer: PeerState, now: float) -> float:
        if not peer.is_uplink_full(now):
            return math.inf
        tuning = self.tuning
        enough = (
            tuning.connections_per_full_origin if peer.irreplaceable else tuning.connections_per_full_peer
        )
        rate = sum(connection.rate for connection in peer.connections)
        return max(enough, math.ceil(rate / tuning.max_connection_rate))

    def _resample_due(self) -> float:
        tuning = self.tuning
        interval = max(tuning.resample_interval_s, tuning.resample_chunks / (self.typical_rate * self.size))
        return self._resampled_at + min(interval, tuning.max_resample_interval_s)

    def _has_had_trial(self, connection: DownloadConnection) -> bool:
        return connection.measured_for > self.tuning.trial_time_s
