"""The multipath controller: how many connections a download keeps, and which of them it gives up.

On saturated relays, a download's share of the network is proportional to its *claim*, which is the sum of its
connections' weights. `weight.py` divides that among them. The controller has two rules:

1. **Size.** The claim rises with the download's rate, so all downloads claim less on a busy network. It also
   rises as the remaining work falls, so that short downloads go first, and slowly with age, so that equal
   ones end in turn. The number of connections follows the claim, while enough work remains to repay their
   circuits. A small claim is spread over more of them while they are fast. No relay or seeder is told any
   download's size.
2. **Resampling.** Every few seconds one more connection is opened over a new random path, and then the one
   that is worth least is closed (Key, Massoulié and Towsley, "Path selection and multipath congestion
   control", 2007). Circuits thus stay where relays have room, and drift away from where they have none.

The controller sees the rates of our own connections, whether relays refuse our circuits, and whether a seeder
says that its uplink is full.
"""

import math
from collections import Counter
from collections.abc import Sequence
from statistics import fmean

from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.tuning import MultipathParameters

# A download with this rate and remaining work keeps `MultipathParameters.reference_size` connections.
REFERENCE_CHUNKS_PER_S = 200.0
REFERENCE_REMAINING_CHUNKS = 20_000
REFERENCE_AGE_S, MAX_AGE_S = 60.0, 3600.0  # A download's age counts only between these.

# A claim can exceed the number of connections. More of them then have the full weight, whatever their price.
MAX_CLAIM = 48.0

# The number of connections changes only when its smoothed target differs from it by more than this.
CONNECTION_COUNT_HYSTERESIS = 0.75
# While its total rate stays within the first factor, the number of very fast connections grows by no more
# than the second.
PLATEAU_RATE_FACTOR, FAST_GROWTH_FACTOR = 1.2, 1.5
# The total rate that a download assumes until it has measured a connection.
INITIAL_CHUNKS_PER_S = 1200.0
# A download that loses most of its connections keeps their number and claim for this long. If many others
# lost theirs too, the first rates on the new ones only show relays busy with circuits (journal/disaster.md).
REBUILDING_S = 30.0
RATIONED_CHUNKS_PER_S = 16.0  # It assumes this for each connection instead, if it has had to wait for a turn.


def target_claim(tuning: MultipathParameters, rate: float, chunks_left: int, age_s: float = 0) -> float:
    """Returns the sum of the connections' weights, for a download of this rate, remaining work and age."""
    shortness = REFERENCE_REMAINING_CHUNKS / max(chunks_left, 1)
    claim = tuning.reference_size * math.pow(shortness, tuning.remaining_exponent)
    claim *= math.pow(max(1, min(age_s, MAX_AGE_S) / REFERENCE_AGE_S), tuning.age_exponent)
    return claim * math.pow(rate / REFERENCE_CHUNKS_PER_S, tuning.rate_exponent)


def target_connection_count(
    tuning: MultipathParameters, rate: float, chunks_left: int, age_s: float = 0
) -> float:
    size = min(target_claim(tuning, rate, chunks_left, age_s), rate / tuning.min_connection_rate)
    return max(size, tuning.min_size, rate / tuning.max_connection_rate)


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
        self.background = False  # Whether nobody is waiting, so that the download gives way on full relays.
        # Whether the download is so slow that lookups and other control traffic would take much of its rate.
        self.is_congested = False
        self.ration: int | None = None  # The size that `turn.py` allows, while the guards have a line.
        self.time_left_s = math.inf
        self._claim = float(self.size)
        self._smoothed_size = float(self.size)
        self._started_at = self._updated_at = self._resampled_at = now
        self._nearly_done = False
        # The total rate and the number of proven connections when that rate last changed noticeably.
        self._plateau_rate, self._plateau_size = 0.0, 0
        # The size and the claim when the download last had all its connections, until it has lost most.
        self._complete = self._before_loss = 0, 0.0
        self._rebuilding_until = -math.inf

    @property
    def relays_have_room(self) -> bool:
        return self.typical_rate > self.tuning.uncongested_connection_rate

    @property
    def mean_weight(self) -> float:
        """The weight that the connections should have on average. It is infinite if none should give way."""
        if self.fixed or self.ration is not None:
            return math.inf
        return self._claim / self.size

    def set_ration(self, ration: int | None) -> None:
        self.ration = ration
        if ration:
            self._smoothed_size = self.size = ration
            if not self.has_measured:
                self.typical_rate = RATIONED_CHUNKS_PER_S
        elif ration is None and not self.has_measured:
            self._smoothed_size = self.size = self.tuning.initial_size
            self.typical_rate = INITIAL_CHUNKS_PER_S / self.size

    @property
    def spares_wanted(self) -> int:
        """The circuits to build in advance. Near the end none would be used, so full relays are spared."""
        if self._nearly_done and not self.relays_have_room:
            return 0
        return min(self.size // self.tuning.connections_per_spare, self.tuning.max_spares)

    def update_connection_target(
        self, active: Sequence[DownloadConnection], chunks_left: int, backing_off: bool, now: float
    ) -> None:
        """Updates the target number of connections, which never rises while relays refuse our circuits."""
        tuning = self.tuning
        elapsed = now - self._updated_at
        self._updated_at = now
        if backing_off and not self.fixed and self.ration is None:
            self.size = max(1, min(self.size, len(active)))
            self._smoothed_size = min(self._smoothed_size, self.size)
            self._resampled_at = now
            if not self.has_measured:
                # The optimistic initial estimate would make each new connection overload its path.
                self.typical_rate = tuning.min_connection_rate
        self._notice_losses(len(active), now)
        rates = [connection.rate_when_heard for connection in active if connection.has_measured_rate]
        if not rates:
            return
        # The typical rate decays slowly, because a sudden drop is more often a fault on this download's paths
        # than general congestion. The earliest measurements are not remembered, because relays give priority
        # to a new circuit's first cells.
        remembered = self.typical_rate * math.exp(-elapsed / tuning.typical_rate_decay_s)
        self.typical_rate = max(fmean(rates), remembered if self.has_measured else 0)
        proven = sum(map(self._has_had_trial, active))
        self.has_measured |= 2 * proven >= len(active)
        repaid = chunks_left / tuning.min_chunks_per_connection
        self.time_left_s = chunks_left / (fmean(rates) * len(active))
        self._nearly_done = self.time_left_s < tuning.min_time_left_s or repaid < len(active) + 1
        if not self.fixed and self.ration is None:
            most = max(self.size, min(repaid, self._growth_limit(rates, proven)))
            wanted = min(self._wanted_size(active, chunks_left, now), most)
            if now < self._rebuilding_until:
                size, claim = self._before_loss
                wanted, self._claim = max(wanted, min(size, self.size)), max(self._claim, claim)
            if self._nearly_done or backing_off or not self.has_measured:
                wanted = min(wanted, self.size)
            self._smoothed_size += (wanted - self._smoothed_size) * -math.expm1(
                -elapsed / tuning.size_smoothing_s
            )
            if abs(self._smoothed_size - self.size) > CONNECTION_COUNT_HYSTERESIS:
                self.size = round(self._smoothed_size)

    def wants_new_path(self, now: float) -> bool:
        """Whether it is time to resample, with one connection more than the target."""
        if self._nearly_done or not self.has_measured:
            return False
        tuning = self.tuning
        interval = max(tuning.resample_interval_s, tuning.resample_chunks / (self.typical_rate * self.size))
        return now >= self._resampled_at + min(interval, tuning.max_resample_interval_s)

    def on_new_path(self, now: float) -> None:
        """Postpones resampling, because an invitation for any reason samples a path."""
        self._resampled_at = now

    def connection_to_drop(
        self, active: Sequence[DownloadConnection], has_candidates: bool, now: float
    ) -> DownloadConnection | None:
        """Returns the least valuable active connection, if there are too many.

        `has_candidates` says whether there is a peer to which a replacement connection could be opened.
        """
        if len(active) <= self.size:
            if self.fixed:
                return None
            # The total is within its target, but a saturated peer may have too many connections.
            counts = Counter(connection.peer for connection in active)
            limit = self.max_connections_to_peer if has_candidates else self._useful_connections
            active = [each for each in active if counts[each.peer] > limit(each.peer, now)]
        judged = [each for each in active if self._has_had_trial(each) and not each.is_irreplaceable]
        if len(judged) <= len(active) / 2:
            return None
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

    def _notice_losses(self, active: int, now: float) -> None:
        if 2 * active < self._complete[0]:
            self._before_loss, self._complete = self._complete, (0, 0.0)
            self._rebuilding_until = now + REBUILDING_S
        elif active >= self.size and self.has_measured and now >= self._rebuilding_until:
            self._complete = self.size, self._claim

    def _growth_limit(self, rates: Sequence[float], proven: int) -> float:
        """Returns how far the number may rise before the new connections have shown what they add.

        Very fast connections compete with nobody. If more of them add no rate, the limit is a line or a
        processor at either end, which every further connection only burdens.
        """
        total = sum(rates)
        if not self._plateau_rate / PLATEAU_RATE_FACTOR < total < self._plateau_rate * PLATEAU_RATE_FACTOR:
            self._plateau_rate, self._plateau_size = total, proven
        if self.typical_rate > self.tuning.unhindered_connection_rate:
            return FAST_GROWTH_FACTOR * self._plateau_size
        return 2 * proven

    def _wanted_size(self, active: Sequence[DownloadConnection], chunks_left: int, now: float) -> float:
        tuning = self.tuning
        rate = self.typical_rate * self.size
        peers = dict.fromkeys(connection.peer for connection in active)
        # A low rate from a peer with a saturated uplink is no sign of congested relays, so the download opens
        # connections to further peers.
        # Volunteers' mirrors are many and meant to be full, so all the public ones count as one.
        full = [peer.descriptor.public for peer in peers if peer.is_uplink_full(now)]
        full_peers = full.count(False) + any(full)
        self.is_congested = rate < tuning.congested_download_rate and not full_peers
        age_s = now - self._started_at
        wanted = target_connection_count(tuning, rate, chunks_left, age_s)
        self._claim = min(target_claim(tuning, rate, chunks_left, age_s), MAX_CLAIM)
        if self.background:  # It grows only while each connection is fast, and shrinks sooner than it grows.
            room = fmean(connection.rate for connection in active) / tuning.uncongested_connection_rate
            wanted = min(wanted, self.size * min(room, room**3))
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
        return max(enough, math.ceil(rate / tuning.unhindered_connection_rate))

    def _has_had_trial(self, connection: DownloadConnection) -> bool:
        return connection.measured_for > self.tuning.trial_time_s
