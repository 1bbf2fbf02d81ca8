"""Keeps every subnet on one side for good, so that no machine is next to both ends of a transfer.

A relay that returns with a new key is a new relay, and an authority may lose its disk, so the consensus
itself has to say which side a subnet is on. Its header has a table for each side, of the subnets that have
ever been listed there. While the tables have room, the first relay in a subnet chooses its side, which lets a
handful of volunteers cover both. Once one has overflowed, a subnet's side follows from a hash of its prefix,
and the tables keep only the subnets that had already chosen otherwise.

An authority also saves the side of every subnet, family and key that it has seen listed. That covers whatever
the tables do not hold, for as long as a majority of the authorities keep their disks. Users do not rely on
that: see `directory/client/seen_sides.py`.
"""

from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache

from lanternfish.directory.addresses import provider_subnet
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.relays import (
    Relay,
    Side,
    family_ownership_group,
    ownership_groups,
    side_of_subnet,
    subnet_ownership_group,
)
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.wire import Extensions, Malformed, Reader

SAVED_SIDES_KEY = "sides"
# The type numbers of the header extensions that hold each side's table.
SIDE_TABLE_EXTENSION_TYPES = {Side.DOWNLOAD: 64, Side.SEED: 65}
# Every consensus carries both tables, so they are small. Subnets that do not fit are left out.
MAX_SIDE_TABLE_BYTES = 200
# When an authority remembers more sides than this, it forgets the one that has been unlisted for longest.
MAX_REMEMBERED_SIDES = 100_000


@dataclass(frozen=True, slots=True)
class SideTable:
    """The subnets that a consensus assigns to one side, in the order in which they were first listed."""

    has_overflowed: bool = False
    subnets: tuple[bytes, ...] = field(default=(), repr=False)

    @staticmethod
    @lru_cache(maxsize=2 * len(Side))
    def decode(encoded: bytes) -> "SideTable":
        reader, subnets = Reader(encoded[1:]), []
        with suppress(Malformed):
            while reader.remaining:
                subnets.append(reader.take(reader.uint(1)))
        return SideTable(encoded[:1] == b"\1", tuple(subnets))

    def encode(self) -> bytes:
        """Encodes as many of the subnets as fit, and marks the table as overflowed if some do not."""
        rows = b""
        for subnet in self.subnets:
            if 2 + len(rows) + len(subnet) > MAX_SIDE_TABLE_BYTES:
                return b"\1" + rows
            rows += bytes([len(subnet)]) + subnet
        return bytes([self.has_overflowed]) + rows


class SideRegister:
    """Says whether a relay is on the side that its key, family and subnets belong to."""

    def __init__(self, host: Host, directory_client: DirectoryClient) -> None:
        self._host = host
        self._directory_client = directory_client
        self._testing = directory_client.network.testing
        self._listed_on: dict[bytes, Side] = {}
        saved = Reader(host.load_saved_value(SAVED_SIDES_KEY) or b"")
        while saved.remaining:
            name = saved.take(saved.uint(1))
            self._listed_on[name] = Side.SEED if saved.uint(1) else Side.DOWNLOAD
        self._learn_from_list()
        directory_client.listeners.append(lambda now: self._learn_from_list())

    def allows(self, relay: Relay) -> bool:
        tables = self._tables()
        known = [self._listed_on.get(relay.id), self._listed_on.get(family_ownership_group(relay))]
        for address in () if relay.outbound_only else relay.addresses:
            subnet = provider_subnet(address, self._testing)
            # The consensus overrules this authority's memory, which may stem from a list that was abandoned.
            side = next((side for side, table in tables.items() if subnet in table.subnets), None)
            side = side or self._listed_on.get(subnet_ownership_group(address, self._testing))
            if side is None and address == relay.address and any(t.has_overflowed for t in tables.values()):
                side = self._derived_side(subnet)
            known.append(side)
        return all(side in (None, relay.side) for side in known)

    def proposed_tables(self) -> Extensions:
        """Returns the tables for the next consensus.

        They depend only on the current consensus, so that all honest authorities propose the same.
        """
        listed, proposed = self._directory_client.current, {}
        relays = listed.relays if listed else ()
        for side, table in self._tables().items():
            subnets = [self._subnets(relay) for relay in relays if relay.side is side]
            # First addresses take precedence over second ones, in case the table overflows.
            new = [each[0] for each in subnets] + [each[-1] for each in subnets]
            table = SideTable(table.has_overflowed, tuple(dict.fromkeys([*table.subnets, *new])))
            if SideTable.decode(table.encode()).has_overflowed:
                exceptions = (subnet for subnet in table.subnets if self._derived_side(subnet) is not side)
                table = SideTable(True, tuple(exceptions))
            proposed[SIDE_TABLE_EXTENSION_TYPES[side]] = table.encode()
        return Extensions(proposed)

    def _tables(self) -> dict[Side, SideTable]:
        extensions = self._directory_client.consensus.header.extensions
        return {
            side: SideTable.decode(extensions.get(kind, b""))
            for side, kind in SIDE_TABLE_EXTENSION_TYPES.items()
        }

    def _derived_side(self, subnet: bytes) -> Side | None:
        """Returns the side that a hash gives a subnet, or None if the subnet must be free to choose.

        That is so on a testing network, and for second addresses, whose relays already have a side.
        """
        first = self._directory_client.network.authorities[0].address
        is_first_address = len(subnet) == len(provider_subnet(first, self._testing))
        return side_of_subnet(subnet) if is_first_address and not self._testing else None

    def _subnets(self, relay: Relay) -> list[bytes]:
        """Returns the subnets at which users can reach a relay. An outbound-only relay sees no user."""
        return [] if relay.outbound_only else [provider_subnet(at, self._testing) for at in relay.addresses]

    def _learn_from_list(self) -> None:
        listed, changed = self._directory_client.current, False
        for relay in listed.relays + listed.outbound if listed else ():
            for name in relay.id, *ownership_groups(relay, self._testing):
                changed |= self._listed_on.pop(name, None) is not relay.side
                self._listed_on[name] = relay.side
        evict_oldest_entries(self._listed_on, MAX_REMEMBERED_SIDES)
        if changed:
            rows = (
                bytes([len(name)]) + name + bytes([side is Side.SEED])
                for name, side in self._listed_on.items()
            )
            self._host.save_value(SAVED_SIDES_KEY, b"".join(rows))
