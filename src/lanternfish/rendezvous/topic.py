"""Derives a collection's daily ring position, and its descriptors' encryption key, from its share URI."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from random import Random

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto import derive_key
from lanternfish.directory import Relay, RelayList
from lanternfish.directory.client import DirectoryClient
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.descriptors import DESCRIPTOR_SIZE
from lanternfish.wire import Malformed, sizes

DAY_S = 86_400
# A seeder announces for every day that is within this time of its own clock. That allows for a seeder's clock
# being an hour slow, a downloader's being an hour fast, and ten minutes to announce.
MAX_CLOCK_SKEW_S = 2 * 3600 + 600
RING_POSITION_SIZE = 32
NONCE_SIZE = 12
ENCRYPTED_DESCRIPTOR_SIZE = NONCE_SIZE + DESCRIPTOR_SIZE + sizes.AEAD_TAG_SIZE

DESCRIPTOR_REPLICAS = 4  # The number of ring relays that store each descriptor.
RESERVE_DESCRIPTOR_REPLICAS = (
    4  # The number of further ring relays that can substitute for replicas that do not answer.
)
HOT_TOPIC_REPLICAS = 32  # The number of ring relays that share the lookups of a very popular collection.


def topic_day_number(uri: ShareUri, unix_time: float) -> int:
    """Returns the day number that determines a collection's ring position at the given time.

    Each collection's day starts at a different time, so that collections do not all move on the ring at once.
    """
    return _topic_time(uri, unix_time) // DAY_S


def rest_of_topic_day_s(uri: ShareUri, unix_time: float) -> int:
    return DAY_S - _topic_time(uri, unix_time) % DAY_S


def _topic_time(uri: ShareUri, unix_time: float) -> int:
    return int(unix_time + int.from_bytes(derive_key(uri.info_hash, b"lanternfish midnight", 4)) % DAY_S)


def plausible_times(directory_client: DirectoryClient, now: float) -> list[float]:
    """Returns the best estimate of the Unix time, followed by any other time that may be the right one.

    Until new lists keep arriving, a node cannot tell whether its clock is ahead or the authorities are down.
    The other times are therefore the date of a list that seems hours old, and the reading of a clock that has
    provisionally been put back.
    """
    clock, relays = directory_client.clock, directory_client.current
    times = [estimate := clock.unix_time(now)]
    if relays is not None and estimate - relays.serial > MAX_CLOCK_SKEW_S / 2:
        times.append(relays.serial)
    if clock.may_be_right_after_all(now):
        times.append(estimate + clock.error_s(now))
    return times


@dataclass(frozen=True, slots=True)
class Topic:
    """A collection's position on the ring for one day, with the key that encrypts its descriptors there."""

    day: int = field(repr=False)
    # The position on the ring, which is the only identifier of the collection that a ring relay sees.
    position: bytes = field(repr=False)
    _key: bytes = field(repr=False)

    @classmethod
    def for_day(cls, uri: ShareUri, day: int) -> "Topic":
        secrets = derive_key(uri.info_hash, b"lanternfish topic" + day.to_bytes(4), RING_POSITION_SIZE + 32)
        return cls(day, secrets[:RING_POSITION_SIZE], secrets[RING_POSITION_SIZE:])

    def unrelated_replica(
        self, relays: RelayList, is_related: Callable[[Relay, Iterable[Relay]], bool]
    ) -> list[Relay]:
        """Returns the next unrelated relay on the ring if all the replicas share a family or a subnet.

        No path leads to those replicas from a guard that shares it too, so that relay is a further replica.
        """
        ring = relays.ring_successors(self.day, self.position, HOT_TOPIC_REPLICAS)
        for place, relay in enumerate(ring):
            if not is_related(relay, ring[:1]):
                return [relay] if place >= DESCRIPTOR_REPLICAS else []
        return []

    def encrypt_descriptor(self, descriptor: bytes, random: Random | None) -> bytes:
        """Without `random`, everybody gets the same bytes for the same descriptor."""
        nonce = random.randbytes(NONCE_SIZE) if random else derive_key(self._key, descriptor, NONCE_SIZE)
        return nonce + AESGCM(self._key).encrypt(nonce, descriptor, None)

    def decrypt_descriptor(self, sealed: bytes) -> bytes:
        if len(sealed) < NONCE_SIZE:
            raise Malformed("an encrypted descriptor is truncated")
        try:
            return AESGCM(self._key).decrypt(sealed[:NONCE_SIZE], sealed[NONCE_SIZE:], None)
        except InvalidTag:
            raise Malformed("a descriptor was not encrypted with this topic's key") from None
