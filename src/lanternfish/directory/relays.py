"""A relay as everybody knows it, and the list of them all. Both are values: nothing here is trusted yet."""

import hashlib
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum
from functools import cached_property
from operator import itemgetter

from lanternfish.directory.shared_random import NO_SHARED_RANDOM, SharedRandom
from lanternfish.directory.versions import PROTOCOLS, Protocols
from lanternfish.wire import NO_EXTENSIONS, Address, Extensions

ID_SIZE = 16
ONION_KEY = 1  # the type of a record's extension
SUBNET = 128  # another: the subnet at which the authorities see an outbound-only relay
MIN_RING_RELAYS = (
    8  # a topic's replicas and their reserves. With fewer stable relays, others make up the number
)


class Side(Enum):
    DOWNLOAD = "download"
    SEED = "seed"


# What an outbound-only relay's record has in place of an address. No network routes these. Every release puts
# all the relays of a subnet on one side, so each side has its own.
NO_ADDRESS: dict[Side, Address] = {Side.DOWNLOAD: ("240.0.0.1", 1), Side.SEED: ("240.1.0.1", 1)}


def relay_id(key: bytes) -> bytes:
    return hashlib.sha256(b"lanternfish relay id" + key).digest()[:ID_SIZE]


@dataclass(frozen=True, slots=True)
class Relay:
    """One record of the list."""

    key: bytes = field(repr=False)  # X25519, for links
    address: Address = field(repr=False)
    side: Side
    capacity: int  # bytes a second, as the authorities rate it
    family: bytes = field(default=b"", repr=False)  # shared by the relays of one operator
    stable: bool = True  # has served for long enough to be a guard, and to be on the ring
    address6: Address | None = field(default=None, repr=False)  # a second one, for users without IPv4
    protocols: Protocols = PROTOCOLS
    unknown_flags: int = 0  # flags of later versions, at their places in the record's byte
    extensions: Extensions = field(default=NO_EXTENSIONS, repr=False)
    id: bytes = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "id", relay_id(self.key))

    @property
    def onion_key(self) -> bytes:
        """X25519, for hops. It changes about weekly. A relay that lists none uses its lasting key."""
        return self.extensions.get(ONION_KEY, self.key)

    @property
    def outbound_only(self) -> bool:
        """Whether nobody can call this relay, so that it serves only over the links that it opens."""
        return self.address in NO_ADDRESS.values()

    @property
    def addresses(self) -> tuple[Address, ...]:
        return (self.address,) if self.address6 is None else (self.address, self.address6)


class RelayList:
    """Every relay of one period, in the order of their ids.

    Outbound-only relays are kept apart, in `outbound`. Only `find` also looks there, so no guard, ring relay,
    introduction point or rendezvous point can be one of them.
    """

    def __init__(
        self, serial: int, relays: Iterable[Relay], shared_random: SharedRandom = NO_SHARED_RANDOM
    ) -> None:
        self.serial = serial
        self.shared_random = shared_random
        in_order = sorted(relays, key=lambda relay: relay.id)
        self.relays = tuple(relay for relay in in_order if not relay.outbound_only)
        self.outbound = tuple(relay for relay in in_order if relay.outbound_only)
        self._by_id = {relay.id: relay for relay in self.relays}
        self._outbound_by_id = {relay.id: relay for relay in self.outbound}
        self._rings: dict[bytes, list[tuple[bytes, Relay]]] = {}  # by shared random value

    def get(self, id: bytes) -> Relay | None:
        """The relay with that id, if it is reachable."""
        return self._by_id.get(id)

    def find(self, id: bytes) -> Relay | None:
        """The relay with that id, whether it is reachable or outbound-only."""
        return self._by_id.get(id) or self._outbound_by_id.get(id)

    def has_address(self, address: Address) -> bool:
        return address in self._addresses

    def ring(self, day: int, position: bytes, count: int) -> list[Relay]:
        """The first `count` relays at or after `position` on that day's ring, or all that it has."""
        value = self.shared_random.of(day)
        if value not in self._rings:
            self._rings[value] = self._arrange(value)
        ring = self._rings[value]
        start = bisect_left(ring, position, key=itemgetter(0))
        return [ring[(start + step) % len(ring)][1] for step in range(min(count, len(ring)))]

    @cached_property
    def _addresses(self) -> frozenset[Address]:
        return frozenset(address for relay in self.relays for address in relay.addresses)

    def _arrange(self, value: bytes) -> list[tuple[bytes, Relay]]:
        """Orders the stable relays by a shared random value.

        A value is out of use before a key that was made to suit it can have become stable.
        """
        places = [(hashlib.sha256(b"lanternfish ring" + value + r.id).digest(), r) for r in self.relays]
        places.sort(key=itemgetter(0))
        stable = [(place, relay) for place, relay in places if relay.stable]
        stand_ins = [(place, relay) for place, relay in places if not relay.stable]
        return sorted(stable + stand_ins[: max(0, MIN_RING_RELAYS - len(stable))], key=itemgetter(0))
