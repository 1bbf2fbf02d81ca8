"""A relay as everybody knows it, and the list of them all. Both are values: nothing here is trusted yet."""

import hashlib
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum
from functools import cached_property

from lanternfish.directory.versions import PROTOCOLS, Protocols
from lanternfish.wire import NO_EXTENSIONS, Address, Extensions

ID_SIZE = 16
PLACE_SIZE = 4


class Side(Enum):
    DOWNLOAD = "download"
    SEED = "seed"


def relay_id(key: bytes) -> bytes:
    return hashlib.sha256(b"lanternfish relay id" + key).digest()[:ID_SIZE]


@dataclass(frozen=True, slots=True)
class Relay:
    key: bytes = field(repr=False)  # X25519, for links and hops alike
    address: Address = field(repr=False)
    side: Side
    capacity: int  # bytes a second, as the authorities rate it
    family: bytes = field(default=b"", repr=False)  # shared by the relays of one operator
    place: bytes = field(default=b"", repr=False)  # on the ring, drawn by the authorities
    stable: bool = True  # has been up for long enough to be a guard
    address6: Address | None = field(default=None, repr=False)  # a second one, for users without IPv4
    protocols: Protocols = PROTOCOLS
    unknown_flags: int = 0  # those of later versions, at their places in the record's byte
    extensions: Extensions = field(default=NO_EXTENSIONS, repr=False)
    id: bytes = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "id", relay_id(self.key))

    @property
    def addresses(self) -> tuple[Address, ...]:
        return (self.address,) if self.address6 is None else (self.address, self.address6)


class RelayList:
    """Every relay of one period, in the order of their ids."""

    def __init__(self, serial: int, relays: Iterable[Relay]) -> None:
        self.serial = serial
        self.relays = tuple(sorted(relays, key=lambda relay: relay.id))
        self._by_id = {relay.id: relay for relay in self.relays}

    def get(self, id: bytes) -> Relay | None:
        return self._by_id.get(id)

    def has_address(self, address: Address) -> bool:
        return address in self._addresses

    def ring(self, position: bytes, count: int) -> list[Relay]:
        """The first `count` relays at or after `position`, nearest first; all of them if there are fewer."""
        places, relays = self._ring
        start = bisect_left(places, position)
        return [relays[(start + step) % len(relays)] for step in range(min(count, len(relays)))]

    @cached_property
    def _addresses(self) -> frozenset[Address]:
        return frozenset(address for relay in self.relays for address in relay.addresses)

    @cached_property
    def _ring(self) -> tuple[list[bytes], list[Relay]]:
        relays = sorted(self.relays, key=lambda relay: relay.place + relay.id)
        return [relay.place + relay.id for relay in relays], relays
