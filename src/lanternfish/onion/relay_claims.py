"""A node's claims on the relays that it uses in one way, and so must not use in the other."""

from collections import Counter
from enum import Enum

from lanternfish.directory import Relay
from lanternfish.directory.addresses import provider_subnet


class RelayUse(Enum):
    """The two uses of a `seed` relay that would together show it a reader's and a seeder's address."""

    SEEDING_GUARD = "guard"
    RENDEZVOUS_POINT = "point"


class RelayClaims:
    """Grants each relay, with its subnets and its family, to only one use at a time."""

    def __init__(self, testing: bool) -> None:
        self._testing = testing
        self._held: Counter[tuple[RelayUse, bytes]] = Counter()

    def claim(self, relay: Relay, use: RelayUse) -> bool:
        """Claims a relay unless it is taken for the other use. Each success needs one `release`."""
        if self.is_claimed(relay, next(other for other in RelayUse if other is not use)):
            return False
        self._held.update(self._names(relay, use))
        return True

    def release(self, relay: Relay, use: RelayUse) -> None:
        self._held -= Counter(self._names(relay, use))

    def is_claimed(self, relay: Relay, use: RelayUse) -> bool:
        """Whether this relay, or a related one, is claimed for `use`."""
        return any(name in self._held for name in self._names(relay, use))

    def _names(self, relay: Relay, use: RelayUse) -> list[tuple[RelayUse, bytes]]:
        groups = relay.id, relay.family, *(provider_subnet(at, self._testing) for at in relay.addresses)
        return [(use, group) for group in groups if group]
