"""Admission control: a relay accepts a new circuit only if its uplink, processor and memory have room.

A circuit that arrives from another relay has already been admitted there, and refusing it would waste that
work. A busy relay therefore refuses its own users first, and completes the circuits that other relays have
begun.

Limits apply to each source, which is a listed relay or a user's netblock. When the circuit table is full, the
source with the most circuits loses one, so that a few addresses cannot lock everybody else out. A relay is
singled out for this only if it holds a large fraction of the table. Otherwise a relay's new circuit can
replace only an idle circuit.

Several households may share an IPv6 /48. A household may exceed its source's limits by as much as it has left
to the others, so the heaviest household is always refused first. A whole /48 has the handshake rate of one
source, and at most twice the circuits and twice the burst.
"""

import math
from dataclasses import dataclass, field
from enum import Enum

from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import CELL_WIRE_BYTES, Link, Links, SharedRation, Source, household_of
from lanternfish.relay.hop import Hop
from lanternfish.wire import Address

# The most circuits that one relay carries. lab/benchmarks/circuit_flood.py measures the memory that they use.
MAX_CIRCUITS_PER_RELAY = budget.HOPS.max_entries
# New circuits are refused above this processor load, because cells would then queue for the processor, where
# there is no fair scheduling.
MAX_CPU_LOAD = 0.9

# A source of circuits is forgotten once it has no circuits and its handshake allowance has fully refilled.
# When this many sources are tracked, new sources are refused.
MAX_TRACKED_CIRCUIT_SOURCES = 2 * MAX_CIRCUITS_PER_RELAY


@dataclass(frozen=True, slots=True)
class SourceLimits:
    """The limits on circuits and handshakes for one kind of source: a user or another relay."""

    hops: int
    # The highest rate of circuit handshakes from one source. Each takes about 0.25 ms of processor time.
    handshakes_per_second: float
    handshake_burst: float
    # All active sources of one kind together may make this many handshakes per cell of uplink capacity. The
    # limit exists because a handshake costs three to six cells, which have priority over bulk traffic.
    handshakes_per_cell: float = 0.02
    # New circuits are refused when one more bulk circuit would get fewer cells per second than this.
    min_fair_rate: float = 1.2
    # The handshake allowance is divided among at most this many active sources.
    max_sharing_sources: float = math.inf


# A user may hold many circuits, because one download uses up to 64, and a public seeder has one for each
# circuit of each downloader.
PER_USER_CIRCUIT_LIMITS = SourceLimits(hops=1024, handshakes_per_second=40, handshake_burst=256)
PER_RELAY_CIRCUIT_LIMITS = SourceLimits(
    hops=MAX_CIRCUITS_PER_RELAY,
    handshakes_per_second=250,
    handshake_burst=1000,
    handshakes_per_cell=0.06,
    min_fair_rate=0.5,
    max_sharing_sources=4,
)

# At each sweep, the counts of recent handshakes by which households are compared shrink by this factor.
RECENT_HANDSHAKES_DECAY = 0.8
# A household is forgotten once it has no circuits, and its count has fallen below this.
MIN_RECENT_HANDSHAKES = 0.25
# When this many households are tracked, a further one is held to its source's own limits.
MAX_TRACKED_HOUSEHOLDS = MAX_CIRCUITS_PER_RELAY

# One further handshake limit applies to all other relays together, and leaves room for honest relays beside
# one that floods. Anybody can send a circuit through any relay and see whether it is refused here. If each
# relay had only a small allowance of its own, a refusal would show that another user had just come through
# that relay, which would reveal a hidden seeder's guards.
ALL_RELAYS_HANDSHAKES_PER_CELL = 0.09
ALL_RELAYS_HANDSHAKE_BURST = 500

# All new users together may likewise make this many handshakes per cell of uplink capacity. A connection's
# first round trip is sent blind, so a crowd that was admitted at once would fill the next relays' downlinks.
NEW_USERS_HANDSHAKES_PER_CELL = 0.03
NEW_USERS_HANDSHAKE_BURST = 256
# A user is new for this long. Anybody can watch a shared limit, so if it covered a hidden seeder, a peer
# could make that seeder build circuits and see at which guard the limit tightened.
NEW_USER_S = 30.0
# A user's first few circuits are exempt, so that other users cannot take them away.
UNPACED_CIRCUITS_PER_USER = 4

# A full circuit table treats all other relays alike, unless one relay holds more than this fraction of the
# table. Otherwise an attacker could fill the table of a seeder's middle relay, and identify the seeder's
# guard by which circuits are refused.
DOMINANT_RELAY_TABLE_FRACTION = 1 / 4
# A user with fewer circuits than this is admitted even when other relays have filled the circuit table.
GUARANTEED_CIRCUITS_PER_USER = 64

# In a table that other relays have filled, a relay's new circuit replaces the circuit that has been idle for
# longest, if that is at least this long. To keep the table closed, an attacker must therefore send a cell on
# every circuit this often. Connections and introduction circuits send their keepalives more often.
EVICTABLE_AFTER_S = 12.0

# A relay with a slower uplink than this still allows as many handshakes as a relay of this speed.
MIN_UPLINK_CELLS_PER_S = 500.0

# A source that has used this many seconds' worth of its handshake allowance immediately counts as active.
# Otherwise a flood would not be limited until the next sweep.
ACTIVE_SOURCE_THRESHOLD_S = 0.5

# However many sources share the handshake allowance, a handshake is charged at most this many seconds.
# Otherwise a source that came during a flood would stay in debt for minutes after the flood.
MAX_HANDSHAKE_CHARGE_S = 5.0

# The rate limit on retransmitted CREATE cells. Answering a retransmission uses as much of the uplink as a
# handshake. The heaviest source is refused first, but all relays count as one source: a peer can make a
# seeder retransmit, and would find its guard by which relay is then refused.
CREATE_REPEATS_PER_CELL = 0.12
CREATE_REPEAT_BURST_S = 2.0
_ALL_RELAYS: Source = b""
# Among the circuits that come through relays, those with the most retransmissions are refused first.
# Each retransmission, up to as many as an honest originator makes, must leave this much more of the burst.
SPARE_FRACTION_PER_REPEAT = 0.025
MAX_COUNTED_REPEATS = 16


class CircuitRefusal(Enum):
    """The reason why a relay refused a new circuit. The values appear in the relay's status and metrics."""

    LEAVING = "leaving"
    UPLINK = "uplink crowded"
    PROCESSOR = "processor busy"
    MEMORY = "table full"
    SOURCE_HOPS = "too many from one source"
    SOURCE_RATE = "too fast from one source"
    RELAYS_RATE = "too fast from all relays"
    USERS_RATE = "too fast from new users"


OrderedHopSet = dict[Hop, None]  # An ordered set of a relay's circuits, oldest first.


@dataclass(slots=True)
class Household:
    """What one IPv6 /56 has used of its source's limits."""

    hop_count: int = 0
    recent_handshakes: float = 0.0


@dataclass(slots=True, repr=False, eq=False)
class CircuitSource:
    """A neighbour that creates circuits at this relay: another relay, or the users in one netblock."""

    limits: SourceLimits
    refilled_at: float  # The time at which this source's handshake allowance will be full again.
    hops: OrderedHopSet = field(default_factory=dict)
    arrived_at: float = -math.inf
    recent_handshakes: float = 0.0

    def has_too_many(self, household: Household | None) -> bool:
        held = len(self.hops)
        return held + (household.hop_count if household else held) >= 2 * self.limits.hops

    def is_too_fast(self, household: Household | None, now: float) -> bool:
        own_fraction = household.recent_handshakes / (self.recent_handshakes or 1) if household else 1
        burst = (2 - own_fraction) * self.limits.handshake_burst
        return (self.refilled_at - now) * self.limits.handshakes_per_second >= burst

    def is_paced(self, now: float) -> bool:
        """Whether this source's next circuit counts towards the limit for all new users."""
        return (
            self.limits is PER_USER_CIRCUIT_LIMITS
            and now < self.arrived_at + NEW_USER_S
            and len(self.hops) >= UNPACED_CIRCUITS_PER_USER
        )


class AdmissionControl:
    """Decides whether a relay accepts each new circuit, and which circuit to evict when the table is full."""

    def __init__(self, host: Host, links: Links) -> None:
        self.hops: dict[Hop, CircuitSource] = {}
        self.leaving = False
        self._host = host
        self._links = links
        self._sources: dict[Source, CircuitSource] = {}
        self._households: dict[tuple[CircuitSource, int], Household] = {}
        self._household_of_hop: dict[Hop, Household] = {}
        self._repeats = SharedRation(CREATE_REPEAT_BURST_S * self._repeats_per_s)
        self._from_relays = TokenBucket(ALL_RELAYS_HANDSHAKE_BURST)
        self._from_users = SharedRation(NEW_USERS_HANDSHAKE_BURST)
        # The active sources of each kind: those that had made recent handshakes at the last sweep, or have
        # made many since.
        self._active_sources: dict[SourceLimits, set[CircuitSource]] = {
            PER_USER_CIRCUIT_LIMITS: set(),
            PER_RELAY_CIRCUIT_LIMITS: set(),
        }
        # The circuits that came from other relays, as opposed to directly from users.
        self._relayed: OrderedHopSet = {}
        # The relayed circuits that were idle at the last sweep, with the longest idle last.
        self._idle: OrderedHopSet = {}
        # The user and the relay that hold the most circuits. This is exact after a sweep, and is updated
        # between sweeps only when a source grows.
        self._largest = {
            kind: CircuitSource(kind, 0) for kind in (PER_USER_CIRCUIT_LIMITS, PER_RELAY_CIRCUIT_LIMITS)
        }

    @property
    def _is_full(self) -> bool:
        return len(self.hops) >= MAX_CIRCUITS_PER_RELAY * self._host.room

    def admit_or_refuse(self, link: Link, now: float) -> CircuitSource | CircuitRefusal:
        """Admits or refuses a CREATE before any cryptography, and charges its source for the handshake."""
        if self.leaving:
            return CircuitRefusal.LEAVING
        if self._host.load > MAX_CPU_LOAD:
            return CircuitRefusal.PROCESSOR
        source = self._source_of(link, now)
        if source is None or (self._is_full and self._eviction_candidates(source, now) is None):
            return CircuitRefusal.MEMORY
        limits, active = source.limits, self._active_sources[source.limits]
        if self._links.uplink.fair_rate(now) < limits.min_fair_rate:
            return CircuitRefusal.UPLINK
        household = self._household_at(link.address, source)
        if source.has_too_many(household):
            return CircuitRefusal.SOURCE_HOPS
        if source.is_too_fast(household, now):
            return CircuitRefusal.SOURCE_RATE
        if limits is PER_RELAY_CIRCUIT_LIMITS and not self._from_relays.try_take(
            ALL_RELAYS_HANDSHAKES_PER_CELL * self._uplink_cells_per_s, now
        ):
            return CircuitRefusal.RELAYS_RATE
        if source.is_paced(now) and not self._from_users.try_take(
            self._links.source_of(link), NEW_USERS_HANDSHAKES_PER_CELL * self._uplink_cells_per_s, now
        ):
            return CircuitRefusal.USERS_RATE
        parts = min(max(1, len(active)), limits.max_sharing_sources)
        rate = min(
            limits.handshakes_per_second, limits.handshakes_per_cell * self._uplink_cells_per_s / parts
        )
        source.refilled_at = max(source.refilled_at, now) + min(1 / rate, MAX_HANDSHAKE_CHARGE_S)
        if source.refilled_at > now + ACTIVE_SOURCE_THRESHOLD_S:
            active.add(source)
        source.recent_handshakes += 1
        if household:
            household.recent_handshakes += 1
            self._households[source, household_of(link.address)] = household
        return source

    def allows_repeat(self, link: Link, now: float, earlier_repeats: int = 0) -> bool:
        """Whether to act on a retransmitted CREATE, whose circuit has already had `earlier_repeats`."""
        source = self._links.source_of(link)
        if isinstance(source, str):
            return self._repeats.try_take(source, self._repeats_per_s, now)
        spare_fraction = SPARE_FRACTION_PER_REPEAT * min(earlier_repeats, MAX_COUNTED_REPEATS)
        return self._repeats.try_take(_ALL_RELAYS, self._repeats_per_s, now, spare_fraction)

    def add(self, hop: Hop, source: CircuitSource, now: float, address: Address | None = None) -> None:
        """Adds an admitted circuit, and charges it to its source and to any household at `address`."""
        if self._is_full and (candidates := self._eviction_candidates(source, now)):
            # Unless a circuit is idle, the newest is evicted, so that a flood sent through an honest relay
            # does not displace that relay's established users.
            next(reversed(candidates)).destroy(now)
            self._host.drops["circuit evicted"] += 1
        self.hops[hop] = source
        source.hops[hop] = None
        if address and (household := self._households.get((source, household_of(address)))):
            household.hop_count += 1
            self._household_of_hop[hop] = household
        if source.limits is PER_RELAY_CIRCUIT_LIMITS:
            self._relayed[hop] = None
        else:
            hop.charge_to(source)
        if len(source.hops) > len(self._largest[source.limits].hops):
            self._largest[source.limits] = source

    def remove(self, hop: Hop) -> None:
        del self.hops.pop(hop).hops[hop]
        if household := self._household_of_hop.pop(hop, None):
            household.hop_count -= 1
        self._relayed.pop(hop, None)
        self._idle.pop(hop, None)

    def shrink_to_memory_limit(self, now: float) -> None:
        """Evicts circuits until the table fits the host's memory `room`.

        The sources with the most circuits lose their newest circuits first.
        """
        ranked = [entry for source in self._sources.values() for entry in enumerate(source.hops)]
        ranked.sort(key=lambda entry: entry[0])
        while len(self.hops) > MAX_CIRCUITS_PER_RELAY * self._host.room:
            ranked.pop()[1].destroy(now)
            self._host.drops["circuit evicted"] += 1

    def forget_idle_sources(self, now: float) -> None:
        self._sources = {key: s for key, s in self._sources.items() if s.hops or s.refilled_at > now}
        for source in self._sources.values():
            # The dictionary is copied because Python does not shrink one when its entries are deleted.
            source.hops = dict(source.hops)
            source.recent_handshakes *= RECENT_HANDSHAKES_DECAY
        for household in self._households.values():
            household.recent_handshakes *= RECENT_HANDSHAKES_DECAY
        tracked = set(self._sources.values())
        self._households = {
            key: each
            for key, each in self._households.items()
            if key[0] in tracked and (each.hop_count or each.recent_handshakes >= MIN_RECENT_HANDSHAKES)
        }
        active = [source for source in self._sources.values() if source.refilled_at > now]
        self._active_sources = {
            kind: {each for each in active if each.limits is kind}
            for kind in (PER_USER_CIRCUIT_LIMITS, PER_RELAY_CIRCUIT_LIMITS)
        }
        self._relayed = dict(self._relayed)
        idle = [hop for hop in self._relayed if now - hop.heard_at >= EVICTABLE_AFTER_S]
        self._idle = dict.fromkeys(sorted(idle, key=lambda hop: -hop.heard_at))
        for source in self._sources.values():
            if len(source.hops) > len(self._largest[source.limits].hops):
                self._largest[source.limits] = source

    @property
    def _repeats_per_s(self) -> float:
        return CREATE_REPEATS_PER_CELL * self._uplink_cells_per_s

    @property
    def _uplink_cells_per_s(self) -> float:
        return max(MIN_UPLINK_CELLS_PER_S, self._links.uplink.rate / CELL_WIRE_BYTES)

    def _eviction_candidates(self, source: CircuitSource, now: float) -> OrderedHopSet | None:
        """Returns the circuits whose last must be evicted for a full table to admit one more from `source`.

        Returns None if the new circuit should be refused instead.
        """
        held, size = len(source.hops), len(self.hops)
        relay, user = (
            self._largest[PER_RELAY_CIRCUIT_LIMITS].hops,
            self._largest[PER_USER_CIRCUIT_LIMITS].hops,
        )
        if len(relay) > max(DOMINANT_RELAY_TABLE_FRACTION * size, 2 * held + 1):
            return relay
        mostly_relayed = 2 * len(self._relayed) > size
        if source.limits is PER_RELAY_CIRCUIT_LIMITS:
            return (self._still_idle(now) if mostly_relayed else user) or None
        if mostly_relayed and held < GUARANTEED_CIRCUITS_PER_USER:
            return self._relayed
        return user if len(user) > 2 * held + 1 else None

    def _still_idle(self, now: float) -> OrderedHopSet:
        """Returns the idle hops, after removing from their end any that carried a cell since the sweep."""
        while self._idle and now - next(reversed(self._idle)).heard_at < EVICTABLE_AFTER_S:
            self._idle.popitem()
        return self._idle

    def _source_of(self, link: Link, now: float) -> CircuitSource | None:
        key = self._links.source_of(link)
        if key not in self._sources and len(self._sources) < MAX_TRACKED_CIRCUIT_SOURCES:
            limits = PER_USER_CIRCUIT_LIMITS if isinstance(key, str) else PER_RELAY_CIRCUIT_LIMITS
            self._sources[key] = CircuitSource(limits, now, arrived_at=now)
        return self._sources.get(key)

    def _household_at(self, address: Address, source: CircuitSource) -> Household | None:
        """Returns the household at an address, or None if its source counts as a whole.

        A household that is not yet tracked has used nothing, and is not tracked until it is admitted.
        """
        if source.limits is not PER_USER_CIRCUIT_LIMITS or not (number := household_of(address)):
            return None
        has_room = len(self._households) < MAX_TRACKED_HOUSEHOLDS
        return self._households.get((source, number), Household() if has_room else None)
