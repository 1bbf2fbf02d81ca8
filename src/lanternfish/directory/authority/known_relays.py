"""The relays that one authority votes for, and the rules for admitting a new relay."""

from collections import deque

from lanternfish.directory.addresses import is_public_address, subscriber_ip_prefix
from lanternfish.directory.enrolment import ListingRuling
from lanternfish.directory.periods import DAY
from lanternfish.directory.records import MAX_RELAYS_IN_CONSENSUS
from lanternfish.directory.relays import (
    OUTBOUND_ONLY_ADDRESSES,
    Relay,
    ownership_groups,
    subnet_ownership_group,
)
from lanternfish.host import evict_oldest_entries
from lanternfish.wire import Address

MAX_RELAYS_PER_MACHINE = 2
# One machine may register only this many relays a day, because each new key costs the authorities a
# measurement and escapes the old key's history.
MAX_ADMISSIONS_PER_DAY = 8
# The size limit of two tables: the relays that may return freely, and the times at which each machine's
# relays were admitted. When a table is full, its oldest entry is forgotten.
MAX_REMEMBERED_ENTRIES = 100_000


class KnownRelays:
    """The relays that an authority has admitted, with limits per machine, subnet and family.

    An outbound-only relay counts against the machine that its link comes from.
    """

    def __init__(self, testing: bool) -> None:
        self.relays: dict[bytes, Relay] = {}  # The admitted relays, by public key.
        self._testing = testing
        self._by_owner: dict[bytes, dict[bytes, Relay]] = {}
        # The machine that each outbound-only relay connects from, by relay key.
        self._outbound_machines: dict[bytes, bytes] = {}
        self._admissions: dict[bytes, deque[float]] = {}  # The times of recent admissions, by machine.
        # The relay keys and addresses whose next admission does not count towards the daily limit.
        self._free_readmissions: dict[tuple[bytes, Address], None] = {}

    def admit(self, relay: Relay, now: float, seen_at: Address | None = None) -> ListingRuling | None:
        """Admits or updates a relay that has just answered a probe. Returns the reason if it is refused.

        `seen_at` is the source address of an outbound-only relay's link.
        """
        before, address = self.relays.get(relay.key), seen_at or relay.address
        arrives = self.is_new_or_moved(relay, seen_at)
        counts = arrives and (relay.key, relay.address) not in self._free_readmissions
        changed = arrives or not before or _checked_fields(before) != _checked_fields(relay)
        if changed and (refusal := self._refusal_reason(relay, address)):
            return refusal
        if counts and self._admitted_today(address, now) >= MAX_ADMISSIONS_PER_DAY:
            return ListingRuling.CROWDED
        if arrives and len(self.relays) >= MAX_RELAYS_IN_CONSENSUS:
            return ListingRuling.FULL
        if counts:
            self._count_admission(address, now)
        self._free_readmissions.pop((relay.key, relay.address), None)
        self.add_unchecked(relay)
        if seen_at:
            self._outbound_machines[relay.key] = subscriber_ip_prefix(seen_at, self._testing)
        return None

    def allow_free_readmission(self, key: bytes, address: Address) -> None:
        """Lets a relay that is being dropped, for whatever reason, return without using its daily quota.

        The relay may return once at its address and once as outbound-only. The quota is for new keys and new
        addresses, so neither a few restarts nor an attacker's floods may use it up.
        """
        if (relay := self.relays.get(key)) and relay.address == address:
            self._free_readmissions[key, address] = self._free_readmissions[
                key, OUTBOUND_ONLY_ADDRESSES[relay.side]
            ] = None
            evict_oldest_entries(self._free_readmissions, MAX_REMEMBERED_ENTRIES)

    def is_new_or_moved(self, relay: Relay, seen_at: Address | None) -> bool:
        """Whether a relay is new or has changed address.

        A move counts as a new admission, because a relay could otherwise keep moving to avoid being measured.
        """
        if seen_at:
            return self._outbound_machines.get(relay.key) != subscriber_ip_prefix(seen_at, self._testing)
        return relay.key not in self.relays or self.relays[relay.key].address != relay.address

    def add_unchecked(self, relay: Relay) -> None:
        """Adds a relay without the admission checks, for example because it is already in the consensus."""
        self.remove(relay.key)
        self.relays[relay.key] = relay
        for owner in ownership_groups(relay, self._testing):
            self._by_owner.setdefault(owner, {})[relay.key] = relay

    def remove(self, key: bytes) -> None:
        relay = self.relays.pop(key, None)
        self._outbound_machines.pop(key, None)
        for owner in ownership_groups(relay, self._testing) if relay else ():
            del self._by_owner[owner][key]
            if not self._by_owner[owner]:
                del self._by_owner[owner]

    def relays_displaced_by(self, relay: Relay) -> list[Relay]:
        """Returns the admitted relays that have the same address and port as `relay`, but another key."""
        if relay.outbound_only:
            return []
        neighbours = self._by_owner.get(ownership_groups(relay, self._testing)[0], {}).values()
        return [other for other in neighbours if other.address == relay.address and other.key != relay.key]

    def _refusal_reason(self, relay: Relay, address: Address) -> ListingRuling | None:
        addresses = (address, *relay.addresses[1:])
        if not self._testing and not all(map(is_public_address, addresses)):
            return ListingRuling.PRIVATE
        related = [
            other
            for owner in ownership_groups(relay, self._testing)
            for other in self._owned_by(owner, relay)
        ]
        if any(other.side is not relay.side for other in related):
            return ListingRuling.OTHER_SIDE
        if any(self._others_at(each, relay) >= MAX_RELAYS_PER_MACHINE for each in addresses):
            return ListingRuling.CROWDED
        return None

    def _owned_by(self, owner: bytes, but: Relay) -> list[Relay]:
        return [other for other in self._by_owner.get(owner, {}).values() if other.key != but.key]

    def _others_at(self, address: Address, relay: Relay) -> int:
        """Counts the other admitted relays on the machine that has the given address."""
        where = subscriber_ip_prefix(address, self._testing)
        in_subnet = self._owned_by(subnet_ownership_group(address, self._testing), relay)
        machines = [
            subscriber_ip_prefix(each, self._testing) for other in in_subnet for each in other.addresses
        ]
        machines += [each for key, each in self._outbound_machines.items() if key != relay.key]
        return machines.count(where)

    def _admitted_today(self, address: Address, now: float) -> int:
        return sum(
            now - then < DAY
            for then in self._admissions.get(subscriber_ip_prefix(address, self._testing), ())
        )

    def _count_admission(self, address: Address, now: float) -> None:
        if self._testing:
            # On a testing network there is no daily limit, which would stop tests from restarting relays.
            return
        where = subscriber_ip_prefix(address, self._testing)
        self._admissions.setdefault(where, deque(maxlen=MAX_ADMISSIONS_PER_DAY)).append(now)
        evict_oldest_entries(self._admissions, MAX_REMEMBERED_ENTRIES)


def _checked_fields(relay: Relay) -> tuple[object, ...]:
    """Returns the fields of a relay's record that the admission rules depend on."""
    return relay.addresses, relay.family, relay.side
