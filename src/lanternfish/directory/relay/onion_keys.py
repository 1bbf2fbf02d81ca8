"""Rotates the onion keys with which a relay decrypts CREATE cells.

Once a key is erased, recorded CREATE cells that used it can no longer be decrypted.

Time is taken from the consensus, not from the relay's clock. While the authorities are down and users cannot
learn of a new key, the listed key therefore stays valid. While lists are signed, nothing that they say or
leave out prolongs a key's life.
"""

from collections.abc import Callable, Iterator

from lanternfish.crypto import KEY_SIZE, PrivateKey
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.messages import split_into_parts
from lanternfish.directory.periods import DAY
from lanternfish.directory.relays import relay_id
from lanternfish.host import SAVED_ONION_KEYS_KEY, Host, no_op_callback

# Each onion key's lifetime is drawn from this range, so that relays that started together do not rotate
# together.
ONION_KEY_LIFETIME_RANGE_S = (
    5 * DAY,
    9 * DAY,
)
# The previous onion key stays valid for this long after the new key is made, for users who have an older
# consensus.
OLD_KEY_GRACE_S = DAY


class OnionKeys:
    """A relay's current and previous onion keys, which are saved across restarts and rotated about weekly."""

    def __init__(self, host: Host, directory_client: DirectoryClient, identity: PrivateKey) -> None:
        self.on_change: Callable[[], None] = no_op_callback
        self._host = host
        self._directory_client = directory_client
        self._identity = identity
        self._id = relay_id(identity.public)
        saved = host.load_saved_value(SAVED_ONION_KEYS_KEY) or b""
        # The serial at which the newest key's term began, or 0 if no consensus has come since it was made.
        self._began_at = int.from_bytes(saved[:8])
        self._expires_at = int.from_bytes(saved[8:16])
        # The relay's valid onion keys, newest last.
        self._keys = [PrivateKey(secret) for secret in split_into_parts(saved[16:], KEY_SIZE)]
        if not self._keys:
            self._rotate()
        directory_client.on_list_in_use.append(lambda relays, now: self._follow_the_list(relays.serial))

    @property
    def newest(self) -> bytes:
        """The public onion key that the relay asks the authorities to list."""
        return self._keys[-1].public

    def __iter__(self) -> Iterator[PrivateKey]:
        """Yields the onion keys that a user's consensus may contain, the most likely first."""
        listed = self._listed_key()
        yield from sorted(self._keys, key=lambda key: key.public != listed)
        if listed == self._identity.public:
            yield self._identity

    def replace_all(self) -> None:
        """Erases the keys at once, so that the relay accepts no circuits until its new key is listed."""
        self._keys.clear()
        self._rotate()

    def _listed_key(self) -> bytes:
        relays = self._directory_client.current
        relay = relays.get_reachable_or_outbound(self._id) if relays else None
        return relay.onion_key if relay else self._identity.public

    def _follow_the_list(self, serial: int) -> None:
        # The key's term starts again if it was dated by authorities whose clocks were ahead.
        if not self._began_at or serial < self._began_at:
            self._begin_term(serial)
        if len(self._keys) > 1 and serial >= self._began_at + OLD_KEY_GRACE_S:
            del self._keys[:-1]
            self._save()
        if serial >= self._expires_at:
            # Nobody needs a key that the list does not name, so its grace does not wait for this list.
            retired_at = serial if self._listed_key() == self.newest else self._expires_at
            if serial >= retired_at + OLD_KEY_GRACE_S:
                self._keys.clear()
                retired_at = serial
            self._rotate()
            self._begin_term(retired_at)

    def _begin_term(self, serial: int) -> None:
        self._began_at = serial
        self._expires_at = serial + self._host.random.randint(*ONION_KEY_LIFETIME_RANGE_S)
        self._save()

    def _rotate(self) -> None:
        self._keys.append(PrivateKey.generate(self._host.random))
        self._began_at = self._expires_at = 0
        self._save()
        self.on_change()

    def _save(self) -> None:
        times = self._began_at.to_bytes(8) + self._expires_at.to_bytes(8)
        self._host.save_value(SAVED_ONION_KEYS_KEY, times + b"".join(key.secret for key in self._keys))
