"""The SymmetricState of the Noise specification (revision 34, section 5.2), with AES-GCM and SHA-256.

Noise libraries abort a handshake at the first invalid message, so over UDP anyone could abort it with one
forged datagram. This state is immutable, so an invalid reply leaves the handshake able to continue.

In the patterns that this project uses, each handshake key encrypts exactly one value, immediately after the
MixKey step that derived the key. `encrypt` and `decrypt` therefore perform both steps, and the state stores
no cipher key or nonce.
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
    """The immutable state of a Noise handshake: the chaining key `ck` and the handshake hash `h`."""

    ck: bytes
    h: bytes
    has_psk: bool = False

    @classmethod
    def start(cls, name: bytes, prologue: bytes, responder_public: bytes) -> "SymmetricState":
        """Returns the initial state for a pattern whose only pre-message is the responder's static key."""
        h = name.ljust(_HASH_SIZE, b"\0") if len(name) <= _HASH_SIZE else hashlib.sha256(name).digest()
        return cls(h, _hash(_hash(h, prologue), responder_public))

    def mix_hash(self, data: bytes) -> "SymmetricState":
        return SymmetricState(self.ck, _hash(self.h, data), self.has_psk)

    def mix_key(self, secret: bytes) -> "SymmetricState":
        return SymmetricState(_hkdf(self.ck, secret)[0], self.h, self.has_psk)

    def mix_psk(self, psk: bytes) -> "SymmetricState":
        """Performs MixKeyAndHash, but omits the cipher key, which these patterns replace before use."""
        ck, temp_h = _hkdf(self.ck, psk)
        return SymmetricState(ck, _hash(self.h, temp_h), has_psk=True)

    def mix_ephemeral(self, e: bytes) -> "SymmetricState":
        """Processes the token `e` by mixing an ephemeral public key into the handshake hash.

        With a pre-shared key, the ephemeral key is also mixed into the chaining key (Noise, section 9.2).
        """
        return (self.mix_key(e) if self.has_psk else self).mix_hash(e)

    def encrypt(self, secret: bytes, plaintext: bytes) -> tuple["SymmetricState", bytes]:
        """Performs Noise's MixKey(secret), followed by EncryptAndHash(plaintext)."""
        ck, k = _hkdf(self.ck, secret)
        ciphertext = AESGCM(k).encrypt(_FIRST_NONCE, plaintext, self.h)
        return SymmetricState(ck, _hash(self.h, ciphertext), self.has_psk), ciphertext

    def decrypt(self, secret: bytes, ciphertext: bytes) -> tuple["SymmetricState", bytes]:
        """Performs Noise's MixKey(secret), followed by DecryptAndHash(ciphertext).

        Raises `Malformed` if the ciphertext fails authentication.
        """
        ck, k = _hkdf(self.ck, secret)
        try:
            plaintext = AESGCM(k).decrypt(_FIRST_NONCE, ciphertext, self.h)
        except InvalidTag:
            raise Malformed("handshake message failed authentication") from None
        return SymmetricState(ck, _hash(self.h, ciphertext), self.has_psk), plaintext

    def split(self) -> tuple[bytes, bytes]:
        """Returns the initiator's sending key and the responder's sending key, in that order."""
        return _hkdf(self.ck, b"")


def _hash(h: bytes, data: bytes) -> bytes:
    return hashlib.sha256(h + data).digest()


def _hkdf(ck: bytes, material: bytes) -> tuple[bytes, bytes]:
    key = hmac.digest(ck, material, "sha256")
    first = hmac.digest(key, b"\x01", "sha256")
    return first, hmac.digest(key, first + b"\x02", "sha256")
