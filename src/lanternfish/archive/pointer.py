"""A catalogue's permanent link, and the signed pointer that identifies its newest edition."""

import base64
import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import NamedTuple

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
# A pointer's last bytes have a Bloom filter of the links that have been dropped or changed.
REACH_BYTES, FILTER_BYTES, FILTER_HASHES = 5, 8, 3
# The filter of the change before is kept too, while that leaves at most this many bits set. One link in
# twenty then matches by chance.
MAX_GATHERED_BITS = 24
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


class ChangedLinks(NamedTuple):
    """The links that may have been dropped or changed since any edition of version `base` or later."""

    base: int
    bits: int

    @staticmethod
    def bits_of(links: Iterable[ShareUri]) -> int:
        chosen = {byte % (8 * FILTER_BYTES) for one in links for byte in one.info_hash[:FILTER_HASHES]}
        return sum(1 << bit for bit in chosen)


@dataclass(frozen=True, slots=True)
class SignedEditionPointer:
    """A signed statement that a given edition is the newest version of a catalogue."""

    key: bytes = field(repr=False)
    # Based on the clock, so that versions keep increasing even after the publisher restores an old backup.
    version: int
    edition: ShareUri
    _signed: bytes = field(repr=False)
    last_change: int  # The version of the last edition that dropped or changed anything. It may be this one.
    changed: ChangedLinks | None = None  # Without it, that edition may have dropped or changed anything.

    @classmethod
    def sign(
        cls,
        secret: bytes,
        version: int,
        edition: ShareUri,
        last_change: int | None = None,
        changed: ChangedLinks | None = None,
    ) -> "SignedEditionPointer":
        last_change = version if last_change is None else last_change
        body = version.to_bytes(EDITION_VERSION_BYTES) + edition.encode()
        signature = SigningKey(secret).sign(_CONTEXT + body + _encode_changes(version, last_change, changed))
        key = CatalogueUri.from_secret_key(secret).key
        return cls(key, version, edition, body + signature, last_change, changed)

    @classmethod
    def decode(cls, uri: CatalogueUri, record: bytes) -> "SignedEditionPointer":
        """Decodes a pointer. Raises `Malformed` unless the catalogue's publisher signed it."""
        reader = Reader(record)
        version, edition = reader.uint(EDITION_VERSION_BYTES), ShareUri.decode(reader.take(ShareUri.SIZE))
        signature = reader.take(SIGNATURE_SIZE)
        signer = uri.read_signing_key(key_generation_of_version(version), reader)
        signed = record[: len(record) - reader.remaining]
        rest = Reader(record[len(signed) :] + bytes(EDITION_VERSION_BYTES + REACH_BYTES + FILTER_BYTES))
        last_change = version - rest.uint(EDITION_VERSION_BYTES)
        reach, bits = rest.uint(REACH_BYTES), rest.uint(FILTER_BYTES)
        changed = ChangedLinks(last_change - reach, bits) if bits else None
        stated = record[:_STATED] + _encode_changes(version, last_change, changed)
        if not verify_signature(signer, _CONTEXT + stated, signature):
            raise Malformed("a pointer is not signed by the catalogue's key")
        is_in_range = last_change >= 0 and version <= MAX_EDITION_VERSION
        if not (is_in_range and 0 < edition.manifest_size <= MAX_MANIFEST_BYTES):
            raise Malformed("a pointer is out of range")
        return cls(uri.key, version, edition, signed, last_change, changed)

    def only_adds_to(self, version: int) -> bool:
        """Whether all that the edition of this version lists is still listed, unchanged."""
        return self.last_change <= version

    def names_changes_since(self, version: int) -> bool:
        """Whether it says which links of the edition of this version may have been dropped or changed."""
        return bool(self.changed and self.changed.base <= version)

    def spares(self, version: int, link: ShareUri) -> bool:
        """Whether a link that the edition of this version lists is certainly still listed, unchanged."""
        if (
            self.changed
            and self.changed.base <= version
            and ChangedLinks.bits_of([link]) & ~self.changed.bits
        ):
            return True
        return self.only_adds_to(version)

    def changes_after(self, links: Iterable[ShareUri]) -> ChangedLinks:
        """Returns what the next pointer is to say, if its edition drops or changes these links."""
        bits = ChangedLinks.bits_of(links)
        if self.changed and (bits | self.changed.bits).bit_count() <= MAX_GATHERED_BITS:
            return ChangedLinks(self.changed.base, bits | self.changed.bits)
        return ChangedLinks(self.last_change, bits)

    def with_key_certificate(self, uri: CatalogueUri, deed: bytes) -> "SignedEditionPointer":
        """Attaches the deed, which certifies the working key, to a pointer that the working key signed.

        Raises `Malformed` unless the deed authorises that key.
        """
        return self.decode(
            uri, self._signed + deed + _encode_changes(self.version, self.last_change, self.changed)
        )

    def has_key_certificate(self, deed: bytes) -> bool:
        """Whether the pointer was signed under this deed. The catalogue's own key has the empty one."""
        return self._signed[_STATED + SIGNATURE_SIZE :] == deed

    def vouches_for_seeder(self, collection: ShareUri, seeder_key: bytes, voucher: bytes) -> bool:
        """Whether the key that signed this pointer, and so none that it has replaced, signed the voucher."""
        signer = self._signed[_STATED + SIGNATURE_SIZE :][:KEY_SIZE] or self.key
        return verify_signature(signer, voucher_bytes_to_sign(collection, seeder_key), voucher)

    def encode(self) -> bytes:
        """Encodes the pointer, padded so that ring relays cannot tell it from a seeder's descriptor."""
        changes = _encode_changes(self.version, self.last_change, self.changed)
        return (self._signed + changes).ljust(DESCRIPTOR_SIZE, b"\0")


def _encode_changes(version: int, last_change: int, changed: ChangedLinks | None) -> bytes:
    """Fields at the end that are zero are not signed."""
    since = (version - last_change).to_bytes(EDITION_VERSION_BYTES)
    if changed:
        return (
            since + (last_change - changed.base).to_bytes(REACH_BYTES) + changed.bits.to_bytes(FILTER_BYTES)
        )
    return since if last_change < version else b""


def newest_of(*pointers: SignedEditionPointer | None) -> SignedEditionPointer | None:
    return max(filter(None, pointers), key=lambda pointer: pointer.version, default=None)
