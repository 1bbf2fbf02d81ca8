"""The controller that steers a download: how many connections it keeps, to whom, and which it gives up.

Relays are fair to circuits, so on full relays a download's share of the network is its number of connections.
As in multipath TCP (RFC 6356), they share one aggressiveness, and move to the paths that cost least:

1. **Size.** The number of connections goes with the square root of the download's rate. The busier the
   network, the fewer everybody opens. It also grows slowly as the end comes nearer, since finishing short
   jobs first is the best order in any queue.
2. **Resampling.** Every few seconds the connection that is worth least is replaced over a new random path
   (Key, Massoulié and Towsley, "Path selection and multipath congestion control", 2007). Circuits thus stay
   where relays have room, and drift away from where they have none.
3. **Price.** A connection is worth its rate for each relay that it crosses: three from a public seeder, and
   five from a hidden one. Where relays have room the price hardly matters, so there the discount ends when
   that seeder's uplink is full.

The only signal is the rate of our own connections. No relay reports its load, because such a report shows a
stranger what other users are doing. journal/multipath.md has the measurements.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from random import Random
from statistics import fmean

from lanternfish.swarm.download.connection import DownloadConnection, PeerState

# Rule 1. Rates are in chunks a second.
FIRST_SIZE = 6  # until something has been measured
MAX_SIZE = 32
RATE_OF_ONE = 5.0  # one connection at this rate, ten at a hundred times as much
USUAL_LEFT = 20_000  # chunks. With ten times as many to go, a download keeps half the connections
MIN_LEFT = 10_000
NEARNESS_POWER = 0.3
SIZE_MEMORY = 2.0  # seconds over which the size follows the rate
HYSTERESIS = 0.75  # connections
CROWDED_BELOW = 30.0
TYPICAL_RATE_LIFE = 6.0  # a past rate fades by a factor of e in this time

# A peer whose uplink is full gives no more for more connections. It gets enough to outlive a relay's death,
# or as many as keep each under this rate.
ENOUGH_FOR_A_FULL_PEER = 8
THICK_CONNECTION = 250.0
# Where a swarm waits for a first copy, more would ask too far ahead, for pieces that others ask for too.
ENOUGH_FOR_AN_ORIGIN = 2
# Above one, because a peer on a thin line takes ten seconds and more to find that it is full.
ROOM_PER_FULL_PEER = 1.3

# Rule 2. A new connection costs the relays as much as some 25 chunks, so trials take about 2%.
RESAMPLE_INTERVAL = 8.0
RESAMPLE_CHUNKS = 1200
MAX_RESAMPLE_INTERVAL = 120.0
TRIAL_TIME = 2.5  # of measuring, before a connection is judged

# With fewer seconds left, or fewer chunks for each connection, another would not repay what it costs.
ENDING = 8.0
WORTHWHILE_CHUNKS = 400

# Rule 3.
# Relays send 6.4 bytes for a hidden seeder's one, and 3.8 for a public seeder's. The discount is larger than
# that, because hidden seeders crowd their own side of the network first.
PUBLIC_DISCOUNT = 2.5
ROOMY_ABOVE = 50.0  # on one connection
# Anybody can claim to be public and never full. So a hidden seeder gets an even chance this often.
COMPARE_INTERVAL = 60.0

# Choosing a peer.
COMPLETE_BONUS = 1.5  # for an untried peer that is sure to have what we need
LUCK = 0.7, 1.3  # so that downloaders who know the same do not all choose the same

# What all of a download's first connections together are told to expect.
FIRST_HOPE = 1200.0


class Multipath:
    def __init__(self, random: Random, now: float, fixed_size: int | None = None) -> None:
        """With a `fixed_size`, only broken connections are replaced."""
        self.fixed = fixed_size is not None
        self.size = fixed_size or FIRST_SIZE  # how many connections should be at work
        self.typical_rate = FIRST_HOPE / self.size  # of one connection
        self.has_measured = False
        self.crowded = False  # relays give us so little that anything but content is a burden
        self._random = random
        self._smooth_size = float(self.size)
        self._updated_at = self._resampled_at = now
        self._ending = False

    @property
    def relays_have_room(self) -> bool:
        return self.typical_rate > ROOMY_ABOVE

    @property
    def resample_interval(self) -> float:
        by_bytes = RESAMPLE_CHUNKS / (self.typical_rate * self.size)
        return min(max(RESAMPLE_INTERVAL, by_bytes), MAX_RESAMPLE_INTERVAL)

    def update(
        self, working: Sequence[DownloadConnection], chunks_left: int, strained: bool, now: float
    ) -> None:
        """`strained` says that relays are refusing our circuits."""
        elapsed, self._updated_at = now - self._updated_at, now
        measured = [connection for connection in working if connection.is_measured]
        if strained and not self.fixed:
            self.size = max(1, min(self.size, len(working)))
            self._smooth_size = min(self._smooth_size, self.size)
            self._resampled_at = now
        if not measured:
            return
        typical = fmean(connection.rate_when_heard for connection in measured)
        # A fall is more often a fault on our paths than a crowd, so new connections do not expect it. But a
        # first flight flatters a path, since relays let it jump the queue.
        faded = self.typical_rate * math.exp(-elapsed / TYPICAL_RATE_LIFE) if self.has_measured else 0
        self.typical_rate = max(typical, faded)
        self.has_measured |= 2 * sum(each.measured_for > TRIAL_TIME for each in measured) >= len(working)
        rate = self.typical_rate * self.size
        self._ending = chunks_left < max(
            ENDING * typical * len(working), WORTHWHILE_CHUNKS * (1 + len(working))
        )
        if self.fixed:
            return
        peers = dict.fromkeys(connection.peer for connection in working)
        # A peer whose own uplink is the limit says nothing about the relays, so there is room for more.
        full_peers = sum(peer.is_full(now) for peer in peers)
        self.crowded = rate < CROWDED_BELOW and not full_peers
        wanted = min(max(size_for(rate, chunks_left), 1 + int(ROOM_PER_FULL_PEER * full_peers)), MAX_SIZE)
        wanted = min(wanted, 1 + sum(_enough(peer, now) for peer in peers))
        if self._ending or strained or not self.has_measured:
            wanted = min(wanted, self.size)
        self._smooth_size += (wanted - self._smooth_size) * (1 - math.exp(-elapsed / SIZE_MEMORY))
        if abs(self._smooth_size - self.size) > HYSTERESIS:
            self.size = round(self._smooth_size)

    def to_retire(
        self, working: Sequence[DownloadConnection], has_choice: bool, now: float
    ) -> DownloadConnection | None:
        """The connection that is worth least, if there are too many or it is time to try another.

        `has_choice` says that some peer is worth another connection.
        """
        due = now >= self._resampled_at + self.resample_interval and has_choice and not self._ending
        if self.fixed:
            return None
        if len(working) + due <= self.size:
            counts = Counter(connection.peer for connection in working)
            limit = self._limit if has_choice else _enough
            working = [each for each in working if counts[each.peer] > limit(each.peer, now)]
        judged = [
            connection
            for connection in working
            if connection.measured_for > TRIAL_TIME and not connection.is_irreplaceable
        ]
        if len(judged) <= len(working) / 2:
            return None
        self._resampled_at = now
        return min(judged, key=lambda connection: connection.rate * self._discount(connection.peer, now))

    def rank(self, peers: Iterable[PeerState], now: float) -> list[PeerState]:
        """Those worth another connection, the most promising first."""
        peers = [peer for peer in peers if self.fixed or peer.connections_counted_on < self._limit(peer, now)]
        compared = any(
            not peer.descriptor.public and now < peer.invited_at + COMPARE_INTERVAL for peer in peers
        )
        # The discount counts twice, to outweigh that each connection to a peer promises less than the last.
        power = 2 if compared else 0
        return sorted(peers, key=lambda peer: -self._promise(peer, now) * self._discount(peer, now) ** power)

    def _discount(self, peer: PeerState, now: float) -> float:
        cheap = peer.descriptor.public and not (self.relays_have_room and peer.is_full(now))
        return PUBLIC_DISCOUNT if cheap else 1.0

    def _limit(self, peer: PeerState, now: float) -> float:
        """A full peer always leaves a place for another."""
        return max(1, min(self.size - 1, _enough(peer, now))) if peer.is_full(now) else math.inf

    def _expected_rate(self, peer: PeerState) -> float:
        """Of one more connection to that peer."""
        if sound := [each for each in peer.connections if each.is_measured and not each.doubted]:
            return fmean(connection.rate_when_heard for connection in sound)
        return self.typical_rate if peer.last_rate is None else (peer.last_rate + self.typical_rate) / 2

    def _promise(self, peer: PeerState, now: float) -> float:
        # Connections to one peer share its guards, so each promises less than the last. If its uplink is
        # full, they only divide it.
        sharing = 1 + len(peer.connections) + peer.invitations
        promise = self._expected_rate(peer) / (sharing if peer.is_full(now) else math.sqrt(sharing))
        promise /= 1 + peer.failures
        if peer.descriptor.complete:
            promise *= COMPLETE_BONUS
        return promise * self._random.uniform(*LUCK)


def size_for(rate: float, chunks_left: int) -> float:
    nearness = math.pow(USUAL_LEFT / max(MIN_LEFT, chunks_left), NEARNESS_POWER)
    # Connections thicker than that show that relays have room, and then nobody need give way.
    return max(math.sqrt(rate / RATE_OF_ONE) * nearness, rate / THICK_CONNECTION)


def _enough(peer: PeerState, now: float) -> float:
    if not peer.is_full(now):
        return math.inf
    rate = sum(connection.rate for connection in peer.connections)
    enough = ENOUGH_FOR_AN_ORIGIN if peer.irreplaceable else ENOUGH_FOR_A_FULL_PEER
    return max(enough, math.ceil(rate / THICK_CONNECTION))
