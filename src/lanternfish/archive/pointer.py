"""A catalogue's permanent link, and the signed pointer that identifies its newest edition."""

import base64
import hashlib
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, SigningKey, derive_key, verify_signature
from lanternfish.manifest import MAX_MANIFEST_BYTES, ShareUri
from lanternfish.manifest.share_uri import find_uri, format_uri, parse_uri_body
from lanternfish.rendezvous import DESCRIPTOR_SIZE
from lanternfish.wire import Malformed, Reader

CATALOGUE_URI_SCHEME = "lanternfish-catalogue:"

# An edition's version has the signing key's generation in its high bits, and the Unix time in seconds in its
# low bits. Neither field overflows before the year 2500.
VERSION_TIMESTAMP_BITS = 34
MAX_EDITION_VERSION = 2**63 - 1

# A seeder announces the collections of a smaller catalogue within seconds, so it needs no shared descriptor.
LARGE_CATALOGUE_COLLECTIONS = 32

EDITION_VERSION_BYTES = 8
KEY_CERTIFICATE_BYTES = KEY_SIZE + SIGNATURE_SIZE
_CONTEXT = b"lanternfish catalogue"
_STATED = EDITION_VERSION_BYTES + ShareUri.SIZE


def key_generation_of_version(version: int) -> int:
    return version >> VERSION_TIMESTAMP_BITS


def format_version_date(version: int) -> str:
    return f"{datetime(1970, 1, 1) + timedelta(seconds=unix_time_of_version(version)):%Y-%m-%d %H:%M:%S} UTC"


def unix_time_of_version(version: int) -> int:
    return version % (1 << VERSION_TIMESTAMP_BITS)


def readable_fingerprint(content: bytes) -> str:
    """Returns a 120-bit hash as text: short enough to read aloud on the telephone, but too long to forge."""
    letters = base64.b32encode(hashlib.sha256(content).digest()[:15]).decode().lower()
    return "-".join(letters[at : at + 4] for at in range(0, len(letters), 4))


def key_certificate_bytes_to_sign(generation: int, working_key: bytes) -> bytes:
    """Returns the bytes that a catalogue's master key signs to authorise a working key."""
    return b"lanternfish deed" + generation.to_bytes(EDITION_VERSION_BYTES) + working_key


def voucher_bytes_to_sign(collection: ShareUri, seeder_key: bytes) -> bytes:
    """Returns the bytes that a publisher signs to say that a seeder of a collection is its own."""
    return b"lanternfish voucher" + collection.info_hash + seeder_key


@dataclass(frozen=True, slots=True)
class CatalogueUri:
    """A catalogue's permanent link, which consists of its publisher's public key."""

    key: bytes = field(repr=False)  # An Ed25519 public key.

    @classmethod
    def parse(cls, text: str) -> "CatalogueUri":
        return cls(parse_uri_body(text, CATALOGUE_URI_SCHEME, KEY_SIZE))

    @classmethod
    def find(cls, text: str) -> "CatalogueUri":
        """Like `parse`, for text that a person has pasted."""
        return cls.parse(find_uri(text, CATALOGUE_URI_SCHEME, lambda _: KEY_SIZE))

    @classmethod
    def from_secret_key(cls, secret: bytes) -> "CatalogueUri":
        return cls(SigningKey(secret).public)

    def __str__(self) -> str:
        return format_uri(CATALOGUE_URI_SCHEME, self.key)

    @property
    def fingerprint(self) -> str:
        return readable_fingerprint(_CONTEXT + self.key)

    @property
    def announcement_uri(self) -> ShareUri:
        """A synthetic share URI, derived from the key, under which the catalogue's pointers are announced."""
        return ShareUri(derive_key(self.key, _CONTEXT), 0)

    def read_signing_key(self, generation: int, reader: Reader) -> bytes:
        """Returns the key that signs in a generation. Every generation but the first has a deed to read."""
        if not generation:
            return self.key
        signer = reader.take(KEY_SIZE)
        certified = key_certificate_bytes_to_sign(generation, signer)
        if not verify_signature(self.key, certified, reader.take(SIGNATURE_SIZE)):
            raise Malformed("a deed is not signed by the catalogue's key")
        return signer

    def seeders_topic(self, collections: int) -> ShareUri | None:
        """Returns the synthetic share URI under which its seeders announce, if it is a large catalogue."""
        if collections < LARGE_CATALOGUE_COLLECTIONS:
            return None
        return ShareUri(derive_key(self.key, _CONTEXT + b" seeders"), 0)


@dataclass(frozen=True, slots=True)
class SignedEditionPointer:
    """A signed statement that a given edition is the newest version of a catalogue."""

    key: bytes = field(repr=False)
    # Based on the clock, so that versions keep increasing even after the publisher restores an old backup.
    version: int
    edition: ShareUri
    _signed: bytes = field(repr=False)
    last_change: int  # The version of the last edition that dropped or changed anything. It may be this one.

    @classmethod
    def sign(
        cls, secret: bytes, version: int, edition: ShareUri, last_change: int | None = None
    ) -> "SignedEditionPointer":
        last_change = version if last_change is None else last_change
        body = version.to_bytes(EDITION_VERSION_BYTES) + edition.encode()
        signature = SigningKey(secret).sign(_CONTEXT + body + _encode_last_change(version, last_change))
        return cls(CatalogueUri.from_secret_key(secret).key, version, edition, body + signature, last_change)

    @classmethod
    def decode(cls, uri: CatalogueUri, record: bytes) -> "SignedEditionPointer":
        """Decodes a pointer. Raises `Malformed` unless the catalogue's publisher signed it."""
        reader = Reader(record)
        version, edition = reader.uint(EDITION_VERSION_BYTES), ShareUri.decode(reader.take(ShareUri.SIZE))
        signature = reader.take(SIGNATURE_SIZE)
        signer = uri.read_signing_key(key_generation_of_version(version), reader)
        signed = record[: len(record) - reader.remaining]
        last_change = version - int.from_bytes(record[len(signed) :][:EDITION_VERSION_BYTES])
        stated = record[:_STATED] + _encode_last_change(version, last_change)
        if not verify_signature(signer, _CONTEXT + stated, signature):
            raise Malformed("a pointer is not signed by the catalogue's key")
        is_in_range = last_change >= 0 and version <= MAX_EDITION_VERSION
        if not (is_in_range and 0 < edition.manifest_size <= MAX_MANIFEST_BYTES):
            raise Malformed("a pointer is out of range")
        return cls(uri.key, version, edition, signed, last_change)

    def only_adds_to(self, version: int) -> bool:
        """Whether all that the edition of this version lists is still listed, unchanged."""
        return self.last_change <= version

    def with_key_certificate(self, uri: CatalogueUri, deed: bytes) -> "SignedEditionPointer":
        """Attaches the deed, which certifies the working key, to a pointer that the working key signed.

        Raises `Malformed` unless the deed authorises that key.
        """
        return self.decode(uri, self._signed + deed + _encode_last_change(self.version, self.last_change))

    def has_key_certificate(self, deed: bytes) -> bool:
        """Whether the pointer was signed under this deed. The catalogue's own key has the empty one."""
        return self._signed[_STATED + SIGNATURE_SIZE :] == deed

    def vouches_for_seeder(self, collection: ShareUri, seeder_key: bytes, voucher: bytes) -> bool:
        """Whether the key that signed this pointer, and so none that it has replaced, signed the voucher."""
        signer = self._signed[_STATED + SIGNATURE_SIZE :][:KEY_SIZE] or self.key
        return verify_signature(signer, voucher_bytes_to_sign(collection, seeder_key), voucher)

    def encode(self) -> bytes:
        """Encodes the pointer, padded so that ring relays cannot tell it from a seeder's descriptor."""
        last_change = _encode_last_change(self.version, self.last_change)
        return (self._signed + last_change).ljust(DESCRIPTOR_SIZE, b"\0")


def _encode_last_change(version: int, last_change: int) -> bytes:
    """An edition that is itself the last change signs no such field, and has zeros in its place."""
    return (version - last_change).to_bytes(EDITION_VERSION_BYTES) if last_change < version else b""


def newest_of(*pointers: SignedEditionPointer | None) -> SignedEditionPointer | None:
    return max(filter(None, pointers), key=lambda pointer: pointer.version, default=None)
