"""The keys under which a relay accepts CREATEs. Once one is erased, no recorded CREATE under it can be read.

Time is read from the consensus, not from the relay's clock. So while the authorities are down, and nobody
could learn of a new key, the listed one stays good.
"""

from collections.abc import Callable, Iterator

from lanternfish.crypto import KEY_SIZE, PrivateKey
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.messages import split
from lanternfish.directory.periods import DAY
from lanternfish.directory.relays import relay_id
from lanternfish.host import Host, ignore

SAVED_ONION_KEYS_KEY = "onion-keys"
ONION_KEY_LIFETIME_RANGE_S = (
    5 * DAY,
    9 * DAY,
)  # drawn for each key, so that relays that began together do not change together
OLD_KEY_GRACE_S = (
    DAY  # the old key is good for this long after the new one is listed, for users with an older list
)


class OnionKeys:
    def __init__(self, host: Host, directory_client: DirectoryClient, identity: PrivateKey) -> None:
        self.on_change: Callable[[], None] = ignore
        self._host, self._directory_client, self._identity = host, directory_client, identity
        self._id = relay_id(identity.public)
        saved = host.recall(SAVED_ONION_KEYS_KEY) or b""
        self._listed_at = int.from_bytes(saved[:8])  # the first serial that named the newest key, or 0
        self._expires_at = int.from_bytes(saved[8:16])
        self._keys = [PrivateKey(secret) for secret in split(saved[16:], KEY_SIZE)]  # newest last
        if not self._keys:
            self._rotate()
        directory_client.on_consensus.append(lambda consensus, now: self._follow_the_list())

    @property
    def newest(self) -> bytes:
        """The public key that the relay asks to be listed with."""
        return self._keys[-1].public

    def __iter__(self) -> Iterator[PrivateKey]:
        """The keys that a user may have taken from a list, the likeliest first."""
        listed = self._listed_key()
        yield from sorted(self._keys, key=lambda key: key.public != listed)
        if listed == self._identity.public:
            yield self._identity

    def _listed_key(self) -> bytes:
        relays = self._directory_client.current
        relay = relays.find(self._id) if relays else None
        return relay.onion_key if relay else self._identity.public

    def _follow_the_list(self) -> None:
        if self._listed_key() != self.newest:
            return
        serial = self._directory_client.consensus.serial
        if not self._listed_at:
            self._listed_at, self._expires_at = (
                serial,
                serial + self._host.random.randint(*ONION_KEY_LIFETIME_RANGE_S),
            )
            self._save()
        if len(self._keys) > 1 and serial >= self._listed_at + OLD_KEY_GRACE_S:
            del self._keys[0]
            self._save()
        if serial >= self._expires_at:
            self._rotate()

    def _rotate(self) -> None:
        self._keys.append(PrivateKey.generate(self._host.random))
        self._listed_at = self._expires_at = 0
        self._save()
        self.on_change()

    def _save(self) -> None:
        times = self._listed_at.to_bytes(8) + self._expires_at.to_bytes(8)
        self._host.remember(SAVED_ONION_KEYS_KEY, times + b"".join(key.secret for key in self._keys))
