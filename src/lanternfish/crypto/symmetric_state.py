"""The SymmetricState of the Noise specification (revision 34, section 5.2), with AES-GCM and SHA-256.

Noise libraries give up a handshake at the first bad message, which over UDP lets anyone end it with one
forged datagram. Here the state is immutable, so a bad reply costs nothing but the attempt.

In our patterns each handshake key encrypts one thing, straight after the MixKey that made it. So `encrypt`
and `decrypt` do both steps, and the state holds no key or nonce.
"""

import hashlib
import hmac
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.wire import Malformed

_HASH_SIZE = 32
_FIRST_NONCE = bytes(12)


@dataclass(frozen=True, slots=True, repr=False)
class SymmetricState:
    ck: bytes
    h: bytes
    has_psk: bool = False

    @classmethod
    def start(cls, name: bytes, prologue: bytes, responder_public: bytes) -> "SymmetricState":
        """For a pattern whose only pre-message is the responder's static key."""
        h = name.ljust(_HASH_SIZE, b"\0") if len(name) <= _HASH_SIZE else hashlib.sha256(name).digest()
        return cls(h, _hash(_hash(h, prologue), responder_public))

    def mix_hash(self, data: bytes) -> "SymmetricState":
        return SymmetricState(self.ck, _hash(self.h, data), self.has_psk)

    def mix_key(self, secret: bytes) -> "SymmetricState":
        return SymmetricState(_hkdf(self.ck, secret)[0], self.h, self.has_psk)

    def mix_psk(self, psk: bytes) -> "SymmetricState":
        """MixKeyAndHash, without its third output, which no payload here is encrypted with."""
        ck, temp_h = _hkdf(self.ck, psk)
        return SymmetricState(ck, _hash(self.h, temp_h), has_psk=True)

    def mix_ephemeral(self, e: bytes) -> "SymmetricState":
        """The token `e`. With a psk it goes into the key as well as the hash (section 9.2)."""
        return (self.mix_key(e) if self.has_psk else self).mix_hash(e)

    def encrypt(self, secret: bytes, plaintext: bytes) -> tuple["SymmetricState", bytes]:
        """MixKey(secret), then EncryptAndHash(plaintext)."""
        ck, k = _hkdf(self.ck, secret)
        ciphertext = AESGCM(k).encrypt(_FIRST_NONCE, plaintext, self.h)
        return SymmetricState(ck, _hash(self.h, ciphertext), self.has_psk), ciphertext

    def decrypt(self, secret: bytes, ciphertext: bytes) -> tuple["SymmetricState", bytes]:
        """MixKey(secret), then DecryptAndHash(ciphertext). Raises `Malformed`."""
        ck, k = _hkdf(self.ck, secret)
        try:
            plaintext = AESGCM(k).decrypt(_FIRST_NONCE, ciphertext, self.h)
        except InvalidTag:
            raise Malformed("handshake does not authenticate") from None
        return SymmetricState(ck, _hash(self.h, ciphertext), self.has_psk), plaintext

    def split(self) -> tuple[bytes, bytes]:
        """The initiator's sending key, and the responder's."""
        return _hkdf(self.ck, b"")


def _hash(h: bytes, data: bytes) -> bytes:
    return hashlib.sha256(h + data).digest()


def _hkdf(ck: bytes, material: bytes) -> tuple[bytes, bytes]:
    key = hmac.digest(ck, material, "sha256")
    first = hmac.digest(key, b"\x01", "sha256")
    return first, hmac.digest(key, first + b"\x02", "sha256")
