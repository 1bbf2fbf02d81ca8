"""The relays that one authority vouches for, and its rules for admitting another."""

from collections import deque

from lanternfish.directory.addresses import is_public, machine
from lanternfish.directory.authority.votes import owners
from lanternfish.directory.enrolment import Ruling
from lanternfish.directory.periods import DAY
from lanternfish.directory.records import MAX_RELAYS
from lanternfish.directory.relays import Relay, Side
from lanternfish.host import trim

MAX_PER_MACHINE = 2
# Each new key costs the authorities a measurement, and escapes the old key's history.
MAX_ADMISSIONS_PER_DAY = 8
MAX_REMEMBERED = 100_000  # entries in the tables of sides and admissions; then the oldest is forgotten


class KnownRelays:
    def __init__(self, testing: bool) -> None:
        self.relays: dict[bytes, Relay] = {}  # by key
        self._testing = testing
        self._by_owner: dict[bytes, dict[bytes, Relay]] = {}
        self._sides: dict[bytes, Side] = {}  # by key; kept after the relay has been removed
        self._admissions: dict[bytes, deque[float]] = {}  # by machine

    def admit(self, relay: Relay, now: float) -> Ruling | None:
        """Admits a relay that has just answered a probe, or updates it. Returns any refusal."""
        before = self.relays.get(relay.key)
        if not before or (before.addresses, before.family, before.side) != (
            relay.addresses,
            relay.family,
            relay.side,
        ):
            refusal = self._objection(relay, now)
            if refusal:
                self.remove(relay.key)
                return refusal
        if self._arrives(relay):
            self._count_admission(relay, now)
        self.enter(relay)
        return None

    def enter(self, relay: Relay) -> None:
        """Adds a relay without any check, as when a majority has listed it."""
        self.remove(relay.key)
        self.relays[relay.key] = relay
        for owner in owners(relay, self._testing):
            self._by_owner.setdefault(owner, {})[relay.key] = relay
        self._sides.pop(relay.key, None)
        self._sides[relay.key] = relay.side
        trim(self._sides, MAX_REMEMBERED)

    def remove(self, key: bytes) -> None:
        relay = self.relays.pop(key, None)
        for owner in owners(relay, self._testing) if relay else ():
            del self._by_owner[owner][key]
            if not self._by_owner[owner]:
                del self._by_owner[owner]

    def displaced_by(self, relay: Relay) -> list[Relay]:
        """The relays that had this one's address and port, under another key."""
        neighbours = self._by_owner.get(owners(relay, self._testing)[0], {}).values()
        return [other for other in neighbours if other.address == relay.address and other.key != relay.key]

    def _arrives(self, relay: Relay) -> bool:
        """Whether it is new or has moved. Moves count, or a relay could move to avoid being measured."""
        return relay.key not in self.relays or self.relays[relay.key].address != relay.address

    def _objection(self, relay: Relay, now: float) -> Ruling | None:
        if not self._testing and not all(map(is_public, relay.addresses)):
            return Ruling.PRIVATE
        kin = [
            [other for other in self._by_owner.get(owner, {}).values() if other.key != relay.key]
            for owner in owners(relay, self._testing)
        ]
        sides = [self._sides.get(relay.key, relay.side), *(other.side for group in kin for other in group)]
        if any(side is not relay.side for side in sides):
            return Ruling.OTHER_SIDE
        for address, neighbours in zip(relay.addresses, kin, strict=False):
            machines = [machine(each, self._testing) for other in neighbours for each in other.addresses]
            if machines.count(machine(address, self._testing)) >= MAX_PER_MACHINE:
                return Ruling.CROWDED
        if not self._arrives(relay):
            return None
        admissions = self._admissions.get(machine(relay.address, self._testing), ())
        if sum(now - then < DAY for then in admissions) >= MAX_ADMISSIONS_PER_DAY:
            return Ruling.CROWDED
        return Ruling.FULL if len(self.relays) >= MAX_RELAYS else None

    def _count_admission(self, relay: Relay, now: float) -> None:
        if self._testing:
            return  # a limit for each day would stop tests from restarting relays
        where = machine(relay.address, self._testing)
        self._admissions.setdefault(where, deque(maxlen=MAX_ADMISSIONS_PER_DAY)).append(now)
        trim(self._admissions, MAX_REMEMBERED)
