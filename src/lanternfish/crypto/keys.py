"""X25519 private keys, the pair of session keys that a handshake produces, and key derivation."""

from dataclasses import dataclass, field
from random import Random

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from lanternfish.wire import Malformed

KEY_SIZE = 32


class PrivateKey:
    """An X25519 private key and its public key, for Diffie-Hellman key exchange."""

    __slots__ = ("_key", "public", "secret")

    def __init__(self, secret: bytes) -> None:
        self._key = X25519PrivateKey.from_private_bytes(secret)
        self.secret = secret
        self.public = self._key.public_key().public_bytes_raw()

    @classmethod
    def generate(cls, random: Random) -> "PrivateKey":
        return cls(random.randbytes(KEY_SIZE))

    def exchange(self, public: bytes) -> bytes:
        try:
            return self._key.exchange(X25519PublicKey.from_public_bytes(public))
        except ValueError:  # The public key has the wrong size or is a point of small order.
            raise Malformed("the other party's X25519 public key is invalid") from None


@dataclass(frozen=True, slots=True)
class SessionKeys:
    """One side's session keys. This side's `send` key is the peer's `receive` key."""

    send: bytes = field(repr=False)
    receive: bytes = field(repr=False)


def derive_key(secret: bytes, label: bytes, size: int = KEY_SIZE) -> bytes:
    """Derives a key with unsalted HKDF-SHA256. Different labels give independent keys."""
    return HKDF(SHA256(), size, salt=None, info=label).derive(secret)
