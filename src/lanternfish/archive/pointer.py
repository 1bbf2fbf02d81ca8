"""A catalogue's lasting link, and the signed record that says which edition is the newest."""

import base64
import hashlib
from dataclasses import dataclass, field

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from lanternfish.crypto import KEY_SIZE, derive
from lanternfish.manifest import LARGEST_MANIFEST, ShareLink
from lanternfish.manifest.sharelink import read_link, write_link
from lanternfish.rendezvous import RECORD_SIZE
from lanternfish.wire import Malformed, Reader

SCHEME = "lanternfish-catalogue:"
LATEST_VERSION = 2**37  # some time in the year 6325, so that every version can be shown as a date

_CONTEXT = b"lanternfish catalogue"
_SIGNED = 8 + 32 + 4
_SIGNATURE = 64


@dataclass(frozen=True, slots=True)
class CatalogueLink:
    key: bytes = field(repr=False)  # Ed25519

    @classmethod
    def parse(cls, text: str) -> "CatalogueLink":
        return cls(read_link(text, SCHEME, KEY_SIZE))

    @classmethod
    def of(cls, secret: bytes) -> "CatalogueLink":
        return cls(Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw())

    def __str__(self) -> str:
        return write_link(SCHEME, self.key)

    @property
    def fingerprint(self) -> str:
        """Short enough to read out on the telephone, and too long to forge."""
        letters = base64.b32encode(hashlib.sha256(_CONTEXT + self.key).digest()[:15]).decode().lower()
        return "-".join(letters[at : at + 4] for at in range(0, len(letters), 4))

    @property
    def topic(self) -> ShareLink:
        """The collection, which does not exist, among whose announcements the pointers are kept."""
        return ShareLink(derive(self.key, _CONTEXT), 0)


@dataclass(frozen=True, slots=True)
class Pointer:
    key: bytes = field(repr=False)
    version: int  # the time of signing, so that it rises even after the publisher restores an old backup
    edition: ShareLink
    _signed: bytes = field(repr=False)

    @classmethod
    def sign(cls, secret: bytes, version: int, edition: ShareLink) -> "Pointer":
        body = version.to_bytes(8) + edition.info_hash + edition.manifest_size.to_bytes(4)
        signature = Ed25519PrivateKey.from_private_bytes(secret).sign(_CONTEXT + body)
        return cls(CatalogueLink.of(secret).key, version, edition, body + signature)

    @classmethod
    def decode(cls, link: CatalogueLink, record: bytes) -> "Pointer":
        """Raises `Malformed` unless that catalogue's publisher signed it."""
        reader = Reader(record)
        version, edition = reader.uint(8), ShareLink(reader.take(32), reader.uint(4))
        try:
            Ed25519PublicKey.from_public_bytes(link.key).verify(
                reader.take(_SIGNATURE), _CONTEXT + record[:_SIGNED]
            )
        except InvalidSignature:
            raise Malformed("a pointer is not signed by the catalogue's key") from None
        if version > LATEST_VERSION or not 0 < edition.manifest_size <= LARGEST_MANIFEST:
            raise Malformed("a pointer is out of range")
        return cls(link.key, version, edition, record[: _SIGNED + _SIGNATURE])

    def encode(self) -> bytes:
        """As long as a seeder's record, so that a ring relay cannot tell them apart."""
        return self._signed.ljust(RECORD_SIZE, b"\0")
