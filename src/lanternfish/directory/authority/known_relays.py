"""The relays that one authority vouches for, and its rules for admitting another."""

from collections import deque

from lanternfish.directory.addresses import is_public, machine_prefix
from lanternfish.directory.authority.votes import ownership_groups, subnet_group
from lanternfish.directory.enrolment import ListingRuling
from lanternfish.directory.periods import DAY
from lanternfish.directory.records import MAX_RELAYS
from lanternfish.directory.relays import NO_ADDRESS, Relay, Side
from lanternfish.host import trim
from lanternfish.wire import Address

MAX_RELAYS_PER_MACHINE = 2
# Each new key costs the authorities a measurement, and escapes the old key's history.
MAX_ADMISSIONS_PER_DAY = 8
MAX_REMEMBERED_ENTRIES = (
    100_000  # entries in the tables of sides and admissions; then the oldest is forgotten
)


class KnownRelays:
    """The admitted relays. An outbound-only relay counts against the machine that it is seen at."""

    def __init__(self, testing: bool) -> None:
        self.relays: dict[bytes, Relay] = {}  # by key
        self._testing = testing
        self._by_owner: dict[bytes, dict[bytes, Relay]] = {}
        self._outbound_machines: dict[bytes, bytes] = {}  # by key
        self._sides: dict[bytes, Side] = {}  # by key; kept after the relay has been removed
        self._admissions: dict[bytes, deque[float]] = {}  # by machine
        self._free_readmissions: dict[tuple[bytes, Address], None] = {}  # arrivals that will not count

    def admit(self, relay: Relay, now: float, seen_at: Address | None = None) -> ListingRuling | None:
        """Admits a relay that has just answered a probe, or updates it. Returns any refusal.

        `seen_at` is where an outbound-only relay's link comes from.
        """
        before, address = self.relays.get(relay.key), seen_at or relay.address
        arrives = self.is_new_or_moved(relay, seen_at)
        counts = arrives and (relay.key, relay.address) not in self._free_readmissions
        changed = arrives or not before or _checked_fields(before) != _checked_fields(relay)
        if changed and (refusal := self._refusal_reason(relay, address)):
            return refusal
        if counts and self._admitted_today(address, now) >= MAX_ADMISSIONS_PER_DAY:
            return ListingRuling.CROWDED
        if arrives and len(self.relays) >= MAX_RELAYS:
            return ListingRuling.FULL
        if counts:
            self._count_admission(address, now)
        self._free_readmissions.pop((relay.key, relay.address), None)
        self.add_unchecked(relay)
        if seen_at:
            self._outbound_machines[relay.key] = machine_prefix(seen_at, self._testing)
        return None

    def allow_free_readmission(self, key: bytes, address: Address) -> None:
        """Lets a relay that has fallen silent return uncounted: once there, and once as outbound-only.

        A flood can silence a relay, and a few floods must not use up its admissions for the day.
        """
        if (relay := self.relays.get(key)) and relay.address == address:
            self._free_readmissions[key, address] = self._free_readmissions[key, NO_ADDRESS[relay.side]] = (
                None
            )
            trim(self._free_readmissions, MAX_REMEMBERED_ENTRIES)

    def is_new_or_moved(self, relay: Relay, seen_at: Address | None) -> bool:
        """Whether it is new or has moved. Moves count, or a relay could move to avoid being measured."""
        if seen_at:
            return self._outbound_machines.get(relay.key) != machine_prefix(seen_at, self._testing)
        return relay.key not in self.relays or self.relays[relay.key].address != relay.address

    def add_unchecked(self, relay: Relay) -> None:
        """Adds a relay without any check, as when a majority has listed it."""
        self.remove(relay.key)
        self.relays[relay.key] = relay
        for owner in ownership_groups(relay, self._testing):
            self._by_owner.setdefault(owner, {})[relay.key] = relay
        self._sides.pop(relay.key, None)
        self._sides[relay.key] = relay.side
        trim(self._sides, MAX_REMEMBERED_ENTRIES)

    def remove(self, key: bytes) -> None:
        relay = self.relays.pop(key, None)
        self._outbound_machines.pop(key, None)
        for owner in ownership_groups(relay, self._testing) if relay else ():
            del self._by_owner[owner][key]
            if not self._by_owner[owner]:
                del self._by_owner[owner]

    def displaced_by(self, relay: Relay) -> list[Relay]:
        """The relays that had this one's address and port, under another key."""
        if relay.outbound_only:
            return []
        neighbours = self._by_owner.get(ownership_groups(relay, self._testing)[0], {}).values()
        return [other for other in neighbours if other.address == relay.address and other.key != relay.key]

    def _refusal_reason(self, relay: Relay, address: Address) -> ListingRuling | None:
        addresses = (address, *relay.addresses[1:])
        if not self._testing and not all(map(is_public, addresses)):
            return ListingRuling.PRIVATE
        related = [
            other
            for owner in ownership_groups(relay, self._testing)
            for other in self._owned_by(owner, relay)
        ]
        sides = [self._sides.get(relay.key, relay.side), *(other.side for other in related)]
        if any(side is not relay.side for side in sides):
            return ListingRuling.OTHER_SIDE
        if any(self._others_at(each, relay) >= MAX_RELAYS_PER_MACHINE for each in addresses):
            return ListingRuling.CROWDED
        return None

    def _owned_by(self, owner: bytes, but: Relay) -> list[Relay]:
        return [other for other in self._by_owner.get(owner, {}).values() if other.key != but.key]

    def _others_at(self, address: Address, relay: Relay) -> int:
        """How many other relays are on the machine that has this address."""
        where = machine_prefix(address, self._testing)
        in_subnet = self._owned_by(subnet_group(address, self._testing), relay)
        machines = [machine_prefix(each, self._testing) for other in in_subnet for each in other.addresses]
        machines += [each for key, each in self._outbound_machines.items() if key != relay.key]
        return machines.count(where)

    def _admitted_today(self, address: Address, now: float) -> int:
        return sum(
            now - then < DAY for then in self._admissions.get(machine_prefix(address, self._testing), ())
        )

    def _count_admission(self, address: Address, now: float) -> None:
        if self._testing:
            return  # a limit for each day would stop tests from restarting relays
        where = machine_prefix(address, self._testing)
        self._admissions.setdefault(where, deque(maxlen=MAX_ADMISSIONS_PER_DAY)).append(now)
        trim(self._admissions, MAX_REMEMBERED_ENTRIES)


def _checked_fields(relay: Relay) -> tuple[object, ...]:
    """The parts of a record that the rules for admission look at."""
    return relay.addresses, relay.family, relay.side
