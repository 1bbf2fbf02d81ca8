"""Which new circuits a relay takes on, so that its uplink, processor and memory suffice for those it has.

A circuit that comes from another relay has been admitted there, and refusing it would waste that work. So a
busy relay turns away its own users first, and finishes what the network has begun.

Limits apply to each source, which is a listed relay or a user's netblock. When the table is full, the source
that holds most gives way, so that a few addresses cannot lock everyone else out. Relays are told apart for
that only if one holds a large part of the table.
"""

import math
from dataclasses import dataclass, field
from enum import Enum

from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import WIRE_BYTES, Link, Links
from lanternfish.link.acceptor import netblock_of
from lanternfish.relay.hop import Hop
from lanternfish.wire import Address

MAX_HOPS = budget.HOPS.entries  # lab/benchmarks/circuit_flood.py measures what they weigh
MAX_CPU_LOAD = 0.9  # beyond this, cells would wait for the processor, where nothing is fair

# A source is forgotten once it has no hops and its whole burst of handshakes is available again. Beyond this
# many sources, new ones are refused.
MAX_SOURCES = 2 * MAX_HOPS


@dataclass(frozen=True, slots=True)
class SourceLimits:
    hops: int
    handshakes_per_second: float  # each costs about a quarter of a millisecond
    handshake_burst: float
    # A handshake costs the uplink three to six cells, which go ahead of bulk traffic. So all active sources
    # of one kind together get this many handshakes for each cell that the uplink can send.
    handshakes_per_cell: float = 0.02
    min_fair_rate: float = 1.2  # cells a second. Below this fair rate the relay refuses
    max_sharing_sources: float = math.inf  # into which the active sources divide their handshakes


# A download uses up to 64 circuits, and a public seeder has one for each circuit of each downloader.
USER_LIMITS = SourceLimits(hops=1024, handshakes_per_second=40, handshake_burst=256)
RELAY_LIMITS = SourceLimits(
    hops=MAX_HOPS,
    handshakes_per_second=250,
    handshake_burst=1000,
    handshakes_per_cell=0.06,
    min_fair_rate=0.5,
    max_sharing_sources=4,
)

# Anybody can send a circuit through any relay, and see whether we refuse it. If a relay's part were small, a
# refusal would show who else had just come that way, and so give away a hidden seeder's guards. So the parts
# stay large, and one more limit refuses all relays alike. It leaves room beside one relay that floods.
ALL_RELAYS_HANDSHAKES_PER_CELL = 0.09
ALL_RELAYS_HANDSHAKE_BURST = 500

# For the same reason, a full table treats all relays alike, unless one holds more than this part of it.
# Otherwise a stranger could fill a seeder's middle, and see through which guard it was refused.
DOMINANT_RELAY_TABLE_FRACTION = 1 / 4
GUARANTEED_HOPS_PER_USER = 64  # a user with fewer hops gets a place even in a table that relays have filled

MIN_UPLINK_CELLS_PER_S = (
    500.0  # cells a second. A slower relay allows as many handshakes as one of this speed
)

# A source that has used this many seconds of its rate counts as active at once. Otherwise a flood would go
# unchecked until the next sweep.
ACTIVE_SOURCE_THRESHOLD_S = 0.5

# Acting on a repeated CREATE costs the uplink as much as a handshake. All sources share one limit on repeats.
CREATE_REPEATS_PER_CELL = 0.12
CREATE_REPEAT_BURST_S = 2.0


class Refusal(Enum):
    LEAVING = "leaving"
    UPLINK = "uplink crowded"
    PROCESSOR = "processor busy"
    MEMORY = "table full"
    SOURCE_HOPS = "too many from one source"
    SOURCE_RATE = "too fast from one source"
    RELAYS_RATE = "too fast from all relays"


Hops = dict[Hop, None]  # oldest first


@dataclass(slots=True, repr=False, eq=False)
class CircuitSource:
    limits: SourceLimits
    refilled_at: float  # when its whole burst of handshakes is available again
    hops: Hops = field(default_factory=dict)


class Admission:
    def __init__(self, host: Host, links: Links) -> None:
        self.hops: dict[Hop, CircuitSource] = {}
        self.leaving = False
        self._host = host
        self._links = links
        self._sources: dict[Address | bytes | str, CircuitSource] = {}
        self._repeats_refilled_at = -math.inf
        self._from_relays = TokenBucket(ALL_RELAYS_HANDSHAKE_BURST)
        # The active sources of each kind: those that had lately made handshakes at the last sweep, or have
        # made many since.
        self._active_sources: dict[SourceLimits, set[CircuitSource]] = {
            USER_LIMITS: set(),
            RELAY_LIMITS: set(),
        }
        self._relayed: Hops = {}  # from all relays
        # The source of each kind that holds most: exact after a sweep, and kept up as sources grow.
        self._largest = {kind: CircuitSource(kind, 0) for kind in (USER_LIMITS, RELAY_LIMITS)}

    @property
    def _is_full(self) -> bool:
        return len(self.hops) >= MAX_HOPS * self._host.room

    def consider(self, link: Link, now: float) -> CircuitSource | Refusal:
        """Admits or refuses a CREATE before any cryptography, and charges its source for the handshake."""
        if self.leaving:
            return Refusal.LEAVING
        if self._host.load > MAX_CPU_LOAD:
            return Refusal.PROCESSOR
        source = self._source_of(link, now)
        if source is None or (self._is_full and self._eviction_candidates(source) is None):
            return Refusal.MEMORY
        limits, active = source.limits, self._active_sources[source.limits]
        if self._links.uplink.fair_rate(now) < limits.min_fair_rate:
            return Refusal.UPLINK
        if len(source.hops) >= limits.hops:
            return Refusal.SOURCE_HOPS
        if (source.refilled_at - now) * limits.handshakes_per_second >= limits.handshake_burst:
            return Refusal.SOURCE_RATE
        if limits is RELAY_LIMITS and not self._from_relays.take(
            ALL_RELAYS_HANDSHAKES_PER_CELL * self._uplink_cells_per_s, now
        ):
            return Refusal.RELAYS_RATE
        parts = min(max(1, len(active)), limits.max_sharing_sources)
        rate = min(
            limits.handshakes_per_second, limits.handshakes_per_cell * self._uplink_cells_per_s / parts
        )
        source.refilled_at = max(source.refilled_at, now) + 1 / rate
        if source.refilled_at > now + ACTIVE_SOURCE_THRESHOLD_S:
            active.add(source)
        return source

    def allows_repeat(self, now: float) -> bool:
        if self._repeats_refilled_at > now + CREATE_REPEAT_BURST_S:
            return False
        cost = 1 / (CREATE_REPEATS_PER_CELL * self._uplink_cells_per_s)
        self._repeats_refilled_at = max(self._repeats_refilled_at, now) + cost
        return True

    def add(self, hop: Hop, source: CircuitSource, now: float) -> None:
        if self._is_full and (candidates := self._eviction_candidates(source)):
            # We evict the newest, so that a flood through an honest relay does not push out its users.
            next(reversed(candidates)).destroy(now)
            self._host.drops["circuit evicted"] += 1
        self.hops[hop] = source
        source.hops[hop] = None
        if source.limits is RELAY_LIMITS:
            self._relayed[hop] = None
        if len(source.hops) > len(self._largest[source.limits].hops):
            self._largest[source.limits] = source

    def remove(self, hop: Hop) -> None:
        del self.hops.pop(hop).hops[hop]
        self._relayed.pop(hop, None)

    def fit(self, now: float) -> None:
        """Shrinks the table to the host's `room`. The sources that hold most lose their newest hops first."""
        ranked = [entry for source in self._sources.values() for entry in enumerate(source.hops)]
        ranked.sort(key=lambda entry: entry[0])
        while len(self.hops) > MAX_HOPS * self._host.room:
            ranked.pop()[1].destroy(now)
            self._host.drops["circuit evicted"] += 1

    def sweep(self, now: float) -> None:
        self._sources = {key: s for key, s in self._sources.items() if s.hops or s.refilled_at > now}
        for source in self._sources.values():
            source.hops = dict(source.hops)  # a dict does not shrink when its entries are deleted
        active = [source for source in self._sources.values() if source.refilled_at > now]
        self._active_sources = {
            kind: {each for each in active if each.limits is kind} for kind in (USER_LIMITS, RELAY_LIMITS)
        }
        self._relayed = dict(self._relayed)
        for source in self._sources.values():
            if len(source.hops) > len(self._largest[source.limits].hops):
                self._largest[source.limits] = source

    @property
    def _uplink_cells_per_s(self) -> float:
        return max(MIN_UPLINK_CELLS_PER_S, self._links.uplink.rate / WIRE_BYTES)

    def _eviction_candidates(self, source: CircuitSource) -> Hops | None:
        """The hops of which the newest must end, if a full table is to take one more from this source."""
        held, size = len(source.hops), len(self.hops)
        relay, user = self._largest[RELAY_LIMITS].hops, self._largest[USER_LIMITS].hops
        if len(relay) > max(DOMINANT_RELAY_TABLE_FRACTION * size, 2 * held + 1):
            return relay
        mostly_relayed = 2 * len(self._relayed) > size
        if source.limits is RELAY_LIMITS:
            return None if mostly_relayed else user or None
        if mostly_relayed and held < GUARANTEED_HOPS_PER_USER:
            return self._relayed
        return user if len(user) > 2 * held + 1 else None

    def _source_of(self, link: Link, now: float) -> CircuitSource | None:
        key: Address | bytes | str
        if self._links.is_relay(link.address):
            key, limits = link.address, RELAY_LIMITS
        elif link.neighbour_key and self._links.is_outbound_relay(link.neighbour_key):
            key, limits = link.neighbour_key, RELAY_LIMITS
        else:
            key, limits = netblock_of(link.address, self._links.testing), USER_LIMITS
        if key not in self._sources and len(self._sources) < MAX_SOURCES:
            self._sources[key] = CircuitSource(limits, now)
        return self._sources.get(key)
