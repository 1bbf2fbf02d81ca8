"""Fake cryptography that is fast and protects nothing, for simulations of tens of millions of cells."""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from cryptography.exceptions import InvalidTag

from lab.fingerprint import repeatable_kem
from lanternfish.crypto import KEY_SIZE, hybrid, keys, sealing
from lanternfish.wire.sizes import AEAD_TAG_SIZE


class _Key:
    """A fake key that serves as both the private and the public key."""

    def __init__(self, raw: bytes) -> None:
        self._raw = raw

    @classmethod
    def from_private_bytes(cls, raw: bytes) -> "_Key":
        return cls(raw)

    from_public_bytes = from_private_bytes

    @classmethod
    def from_seed_bytes(cls, seed: bytes) -> "_Key":
        return cls(seed.ljust(hybrid.HYBRID_INITIATION_SIZE - KEY_SIZE))

    def public_key(self) -> "_Key":
        return self

    def public_bytes_raw(self) -> bytes:
        return self._raw

    def exchange(self, other: "_Key") -> bytes:
        return hashlib.sha256(b"".join(sorted((self._raw, other._raw)))).digest()


class _Cipher:
    """A fake cipher that does not encrypt, and only detects the use of a different key."""

    __slots__ = ("_tag",)

    def __init__(self, key: bytes) -> None:
        self._tag = key[:AEAD_TAG_SIZE]

    def encrypt(self, nonce: bytes, plaintext: bytes, associated: None) -> bytes:
        return plaintext + self._tag

    def decrypt(self, nonce: bytes, ciphertext: bytes, associated: None) -> bytes:
        if not ciphertext.endswith(self._tag):
            raise InvalidTag
        return ciphertext[:-AEAD_TAG_SIZE]


@contextmanager
def fake_cryptography() -> Iterator[None]:
    with (
        patch.multiple(keys, X25519PrivateKey=_Key, X25519PublicKey=_Key),
        patch.object(hybrid, "MLKEM768PrivateKey", _Key),
        patch.object(sealing, "AESGCM", _Cipher),
        repeatable_kem(),
    ):
        yield
