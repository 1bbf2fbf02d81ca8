"""One command's claims on the relays that it uses in one way, which its home must not use in the other."""

from collections import Counter
from enum import Enum

from lanternfish.directory import Relay
from lanternfish.directory.addresses import provider_subnet
from lanternfish.host import Host


class RelayUse(Enum):
    """The two uses of a `seed` relay that would together show it a reader's and a seeder's address."""

    SEEDING_GUARD = "guard"
    RENDEZVOUS_POINT = "point"


class RelayClaims:
    """Grants each relay, with its subnets and its family, to only one use at a time in the whole home."""

    def __init__(self, host: Host, testing: bool) -> None:
        self._host = host
        self._testing = testing
        self._held: Counter[str] = Counter()

    def can_be_shown(self) -> bool:
        """Whether the other commands can see this one's claims. Nothing is granted while they cannot."""
        return self._host.other_commands.hold([])

    def claim(self, relay: Relay, use: RelayUse) -> bool:
        """Claims a relay unless it is taken for the other use. Each success needs one `release`.

        The claim is shown before the rivals are looked for, so two commands cannot miss each other.
        """
        names = self._names(relay, use)
        self._held.update(names)
        rival_use = next(other for other in RelayUse if other is not use)
        if not self._host.other_commands.hold(names) or self.is_claimed(relay, rival_use):
            self.release(relay, use)
            return False
        return True

    def release(self, relay: Relay, use: RelayUse) -> None:
        names = self._names(relay, use)
        self._held -= Counter(names)
        self._host.other_commands.release([name for name in names if name not in self._held])

    def is_claimed(self, relay: Relay, use: RelayUse) -> bool:
        """Whether any command of the home has claimed this relay, or a related one, for `use`."""
        names = self._names(relay, use)
        return any(name in self._held for name in names) or self._host.other_commands.hold_any(names)

    def _names(self, relay: Relay, use: RelayUse) -> list[str]:
        groups = relay.id, relay.family, *(provider_subnet(at, self._testing) for at in relay.addresses)
        return [f"{use.value}-{group.hex()}" for group in groups if group]
