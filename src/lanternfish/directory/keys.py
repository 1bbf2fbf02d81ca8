"""An authority's keys: a signing key and a link key, both derived from one secret."""

import base64
import hashlib
import hmac
from dataclasses import dataclass, field

from lanternfish.crypto import KEY_SIZE, PrivateKey, SigningKey, verify_signature

CHECKSUM_SIZE = 1  # The checksum catches a mistyped key, and makes the key a whole number of base32 groups.
# A value that is saved when a key is made. An authority that lacks it may have lost earlier lists.
SAVED_SINCE_KEYGEN_KEY = "kept-since-keygen"


@dataclass(frozen=True, slots=True)
class AuthorityKey:
    """An authority's two public keys."""

    signing: bytes = field(repr=False)  # The Ed25519 key that verifies the authority's signatures.
    link: bytes = field(repr=False)  # The X25519 key with which other nodes open links to the authority.

    @classmethod
    def parse(cls, word: str) -> "AuthorityKey":
        try:
            raw = base64.b32decode(word, casefold=True)
        except ValueError:
            raw = b""
        key = cls(raw[:KEY_SIZE], raw[KEY_SIZE : 2 * KEY_SIZE])
        if len(raw) != 2 * KEY_SIZE + CHECKSUM_SIZE or key.as_text != word.lower():
            raise ValueError(f"{word[:20]!r} is not a directory key: copy what `directory keygen` printed")
        return key

    @property
    def as_text(self) -> str:
        raw = self.signing + self.link
        return base64.b32encode(raw + hashlib.sha256(raw).digest()[:CHECKSUM_SIZE]).decode().lower()

    def verify_signature(self, statement: bytes, signature: bytes) -> bool:
        return verify_signature(self.signing, statement, signature)


class AuthoritySecret:
    """An authority's private keys, all derived from the one secret in its key file."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._signer = SigningKey(self.derive(b"signing"))
        self.link_secret = self.derive(b"link")
        self.public = AuthorityKey(self._signer.public, PrivateKey(self.link_secret).public)

    def derive(self, label: bytes) -> bytes:
        return hmac.digest(self._secret, b"lanternfish directory " + label, "sha256")

    def sign(self, statement: bytes) -> bytes:
        return self._signer.sign(statement)


def public_key_text(secret: bytes) -> str:
    """Returns an authority's public key as the text that `directory keygen` prints."""
    return AuthoritySecret(secret).public.as_text
