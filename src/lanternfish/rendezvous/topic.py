"""Where a collection is announced on a given day, and under which key. Both follow from its share URI."""

from dataclasses import dataclass, field
from random import Random

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto import derive
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.descriptors import DESCRIPTOR_SIZE
from lanternfish.wire import Malformed, sizes

DAY_S = 86_400
MAX_CLOCK_SKEW_S = 2 * 3600 + 600  # a seeder an hour slow, a downloader an hour fast, and time to announce
POSITION_SIZE = 32
NONCE_SIZE = 12
SEALED_SIZE = NONCE_SIZE + DESCRIPTOR_SIZE + sizes.TAG

REPLICAS = 4
RESERVE_REPLICAS = 4  # the next relays on the ring, which stand in for replicas that do not answer
HOT_TOPIC_REPLICAS = 32


def day_of(uri: ShareUri, unix_time: float) -> int:
    """The collection's day. Each has its own midnight, so that they do not all move at once."""
    return int(unix_time + int.from_bytes(derive(uri.info_hash, b"lanternfish midnight", 4)) % DAY_S) // DAY_S


@dataclass(frozen=True, slots=True)
class Topic:
    day: int = field(repr=False)
    position: bytes = field(repr=False)  # on the ring; all that a ring relay learns of the collection
    _key: bytes = field(repr=False)

    @classmethod
    def of(cls, uri: ShareUri, day: int) -> "Topic":
        secrets = derive(uri.info_hash, b"lanternfish topic" + day.to_bytes(4), POSITION_SIZE + 32)
        return cls(day, secrets[:POSITION_SIZE], secrets[POSITION_SIZE:])

    def seal(self, descriptor: bytes, random: Random) -> bytes:
        nonce = random.randbytes(NONCE_SIZE)
        return nonce + AESGCM(self._key).encrypt(nonce, descriptor, None)

    def open(self, sealed: bytes) -> bytes:
        if len(sealed) < NONCE_SIZE:
            raise Malformed("an announcement is cut short")
        try:
            return AESGCM(self._key).decrypt(sealed[:NONCE_SIZE], sealed[NONCE_SIZE:], None)
        except InvalidTag:
            raise Malformed("an announcement is not for this topic") from None
