"""Immutable values for one relay and for the list of all relays. This module verifies no signatures."""

import hashlib
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import cached_property
from operator import itemgetter

from lanternfish.directory.addresses import is_ipv6, provider_subnet
from lanternfish.directory.shared_random import NO_SHARED_RANDOM, SharedRandom
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS, ProtocolVersionRange
from lanternfish.wire import NO_EXTENSIONS, Address, Extensions

RELAY_ID_SIZE = 16
ONION_KEY_EXTENSION_TYPE = 1  # The type number of the record extension that holds a relay's onion key.
# A relay tells only the authorities its release, since a public list would point out the unpatched ones.
RELEASE_EXTENSION_TYPE = 2
CONTACT_EXTENSION_TYPE = 3  # How to reach its operator, which it likewise tells only the authorities.
# The type number of the record extension that holds the subnet from which the authorities see an
# outbound-only relay.
SUBNET_EXTENSION_TYPE = 128
# The type number of the record extension that says when a newcomer became stable, as a serial.
STABLE_SINCE_EXTENSION_TYPE = 129
# A stable relay is a newcomer for this long, which is the mean term of a guard. By then most users have drawn
# theirs again.
SETTLING_S = 80 * 24 * 3600
# The hash ring needs this many relays, for one collection's replicas and their reserves. If there are fewer
# stable relays, unstable relays make up the number.
MIN_RING_RELAYS = 8
MIN_RELAYS_FOR_PUBLIC_SEEDERS = 3


class Side(Enum):
    """The half of the network that a relay is in: it can be a guard for downloaders or for seeders."""

    DOWNLOAD = "download"
    SEED = "seed"

    @property
    def opposite(self) -> "Side":
        return Side.SEED if self is Side.DOWNLOAD else Side.DOWNLOAD


# The unroutable placeholder address in an outbound-only relay's record. Each side has a placeholder in a
# different subnet, because every release requires all relays in one subnet to be on the same side.
OUTBOUND_ONLY_ADDRESSES: dict[Side, Address] = {Side.DOWNLOAD: ("240.0.0.1", 1), Side.SEED: ("240.1.0.1", 1)}


def side_of_subnet(subnet: bytes) -> Side:
    """Returns the side of a subnet that has not chosen one."""
    return list(Side)[hashlib.sha256(subnet).digest()[0] % 2]


def relay_id(key: bytes) -> bytes:
    return hashlib.sha256(b"lanternfish relay id" + key).digest()[:RELAY_ID_SIZE]


@dataclass(frozen=True, slots=True)
class Relay:
    """One relay's entry in the consensus: its keys, addresses, capacity and flags."""

    key: bytes = field(repr=False)  # The relay's long-term X25519 public key, used for link handshakes.
    address: Address = field(repr=False)
    side: Side
    capacity: int  # The relay's bandwidth in bytes per second, as rated by the authorities.
    family: bytes = field(default=b"", repr=False)  # An identifier shared by all the relays of one operator.
    # Whether the relay has been up for long enough to be a guard and to join the hash ring.
    stable: bool = True
    # An optional IPv6 address, for users who have no IPv4.
    address6: Address | None = field(default=None, repr=False)
    protocols: ProtocolVersionRange = SUPPORTED_PROTOCOL_VERSIONS
    # Flag bits defined by later versions, kept at their positions in the record's flag byte.
    unknown_flags: int = 0
    extensions: Extensions = field(default=NO_EXTENSIONS, repr=False)
    id: bytes = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "id", relay_id(self.key))

    @property
    def onion_key(self) -> bytes:
        """The X25519 public key for circuit handshakes, which is rotated about weekly.

        A relay that lists no onion key uses its long-term key.
        """
        return self.extensions.get(ONION_KEY_EXTENSION_TYPE, self.key)

    @property
    def stable_since(self) -> int:
        """The serial at which a newcomer became stable, or 0 for any other relay."""
        return int.from_bytes(self.extensions.get(STABLE_SINCE_EXTENSION_TYPE, b""))

    @property
    def outbound_only(self) -> bool:
        """Whether the relay cannot accept incoming links, and so serves only over links that it opens."""
        return self.address in OUTBOUND_ONLY_ADDRESSES.values()

    @property
    def addresses(self) -> tuple[Address, ...]:
        return (self.address,) if self.address6 is None else (self.address, self.address6)


def dialled_by_ipv6(relay: Relay) -> Relay:
    """Returns the relay's record with its IPv6 address first.

    The IPv4 address is kept, because relays in one path must not share an IPv4 subnet either.
    """
    return replace(relay, address=relay.address6, address6=relay.address) if relay.address6 else relay


def subnet_ownership_group(address: Address, testing: bool) -> bytes:
    return b"subnet" + provider_subnet(address, testing)


def family_ownership_group(relay: Relay) -> bytes:
    return b"family" + relay.family


def ownership_groups(relay: Relay, testing: bool) -> list[bytes]:
    """Returns identifiers for a relay's subnets and family.

    Relays that share any identifier may have the same operator, so they must be on the same side of the
    network.
    """
    subnets = [subnet_ownership_group(address, testing) for address in relay.addresses]
    return [*subnets, family_ownership_group(relay)] if relay.family else subnets


class RelayList:
    """The relays of one consensus, sorted by id, with lookups by id, address and hash-ring position.

    Outbound-only relays are kept separately, in `outbound`, and only `get_reachable_or_outbound` returns
    them. An outbound-only relay therefore cannot become a guard, ring relay, introduction point or rendezvous
    point.
    """

    def __init__(
        self,
        serial: int,
        relays: Iterable[Relay],
        shared_random: SharedRandom = NO_SHARED_RANDOM,
        went_back: bool = False,
        counter: int = 0,
        incompatible: Sequence[Relay] = (),
        founded: int = 0,
    ) -> None:
        """`incompatible` are listed too, but share no version of the protocol with this release."""
        self._incompatible = incompatible
        self.serial = serial
        self.counter = counter
        self._founded = founded
        self.went_back = went_back  # Whether an earlier consensus bore a later date, under wrong clocks.
        self.shared_random = shared_random
        in_order = sorted(relays, key=lambda relay: relay.id)
        self.relays = tuple(relay for relay in in_order if not relay.outbound_only)
        self.outbound = tuple(relay for relay in in_order if relay.outbound_only)
        self._by_id = {relay.id: relay for relay in self.relays}
        self._outbound_by_id = {relay.id: relay for relay in self.outbound}
        # A cache of the sorted hash rings, by the shared random value that orders each.
        self._rings: dict[bytes, list[tuple[bytes, Relay]]] = {}

    @property
    def can_reach_seeders(self) -> bool:
        has_both_sides = all(any(relay.side is side for relay in self.relays) for side in Side)
        return has_both_sides and len(self.relays) >= MIN_RELAYS_FOR_PUBLIC_SEEDERS

    def seniority(self, relay: Relay) -> float:
        """For what part of the time in which today's users drew their guards a relay could be drawn."""
        if not relay.stable_since:
            return 1.0
        drawing_s = max(1, min(SETTLING_S, self.serial - self._founded))
        return min(1.0, max(1, self.serial - relay.stable_since) / drawing_s)

    @cached_property
    def incompatibility_message(self) -> str | None:
        """Says how many listed relays this release cannot use, and who has to upgrade."""
        if not self._incompatible:
            return None
        are_older = any(
            one.protocols.newest < SUPPORTED_PROTOCOL_VERSIONS.oldest for one in self._incompatible
        )
        advice = "their operators have yet to upgrade" if are_older else "upgrade Lanternfish to use them"
        return (
            f"this release shares no protocol with {len(self._incompatible)} of the listed relays: {advice}"
        )

    @cached_property
    def sides_with_ipv6(self) -> frozenset[Side]:
        """The sides on which a user can have a guard over IPv6."""
        return frozenset(relay.side for relay in self.relays if is_ipv6(relay.addresses[-1]))

    def get_reachable(self, id: bytes) -> Relay | None:
        """Returns the relay with the given id, unless it is unknown or outbound-only."""
        return self._by_id.get(id)

    def get_reachable_or_outbound(self, id: bytes) -> Relay | None:
        """Returns the relay with the given id, whether it is reachable or outbound-only."""
        return self._by_id.get(id) or self._outbound_by_id.get(id)

    def has_address(self, address: Address) -> bool:
        return address in self._by_address

    def at_address(self, address: Address) -> Relay | None:
        return self._by_address.get(address)

    def ring_successors(self, day: int, position: bytes, count: int) -> list[Relay]:
        """Returns up to `count` relays that are at or after `position` on the given day's hash ring."""
        value = self.shared_random.value_for_day(day)
        if value not in self._rings:
            self._rings[value] = self.arrange_ring(value)
        ring = self._rings[value]
        start = bisect_left(ring, position, key=itemgetter(0))
        return [ring[(start + step) % len(ring)][1] for step in range(min(count, len(ring)))]

    @cached_property
    def _by_address(self) -> dict[Address, Relay]:
        return {address: relay for relay in self.relays for address in relay.addresses}

    def arrange_ring(self, value: bytes) -> list[tuple[bytes, Relay]]:
        """Builds the hash ring, by sorting the stable relays by a hash of their ids and the day's value.

        An attacker cannot pick a position by generating keys, because the random value expires before a new
        key can become stable. A relay's own list also has those that users of its release leave out.
        """
        usable = (relay for relay in self.relays if relay.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS))
        places = [(hashlib.sha256(b"lanternfish ring" + value + r.id).digest(), r) for r in usable]
        places.sort(key=itemgetter(0))
        stable = [(place, relay) for place, relay in places if relay.stable]
        stand_ins = [(place, relay) for place, relay in places if not relay.stable]
        return sorted(stable + stand_ins[: max(0, MIN_RING_RELAYS - len(stable))], key=itemgetter(0))
