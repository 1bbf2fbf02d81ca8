"""A catalogue's lasting link, and the signed record that says which edition is the newest."""

import base64
import hashlib
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, SigningKey, derive, verify
from lanternfish.manifest import MAX_MANIFEST, ShareUri
from lanternfish.manifest.share_uri import read_uri, write_uri
from lanternfish.rendezvous import DESCRIPTOR_SIZE
from lanternfish.wire import Malformed, Reader

SCHEME = "lanternfish-catalogue:"

# A version is the generation of the key that signed it, and then the time. Both last beyond the year 2500.
TIME_BITS = 34
LATEST_VERSION = 2**63 - 1

VERSION_SIZE = 8
DEED_SIZE = KEY_SIZE + SIGNATURE_SIZE
_CONTEXT = b"lanternfish catalogue"
_STATED = VERSION_SIZE + ShareUri.SIZE


def generation_of(version: int) -> int:
    return version >> TIME_BITS


def date_of(version: int) -> str:
    return f"{datetime(1970, 1, 1) + timedelta(seconds=time_of(version)):%Y-%m-%d %H:%M:%S} UTC"


def time_of(version: int) -> int:
    return version % (1 << TIME_BITS)


def fingerprint_of(content: bytes) -> str:
    """Short enough to read out on the telephone, and too long to forge."""
    letters = base64.b32encode(hashlib.sha256(content).digest()[:15]).decode().lower()
    return "-".join(letters[at : at + 4] for at in range(0, len(letters), 4))


def deed_statement(generation: int, working_key: bytes) -> bytes:
    return b"lanternfish deed" + generation.to_bytes(VERSION_SIZE) + working_key


@dataclass(frozen=True, slots=True)
class CatalogueUri:
    key: bytes = field(repr=False)  # Ed25519

    @classmethod
    def parse(cls, text: str) -> "CatalogueUri":
        return cls(read_uri(text, SCHEME, KEY_SIZE))

    @classmethod
    def of(cls, secret: bytes) -> "CatalogueUri":
        return cls(SigningKey(secret).public)

    def __str__(self) -> str:
        return write_uri(SCHEME, self.key)

    @property
    def fingerprint(self) -> str:
        return fingerprint_of(_CONTEXT + self.key)

    @property
    def topic(self) -> ShareUri:
        """The made-up collection under whose topic the catalogue's pointers are announced."""
        return ShareUri(derive(self.key, _CONTEXT), 0)


@dataclass(frozen=True, slots=True)
class Pointer:
    key: bytes = field(repr=False)
    version: int  # it follows the time, so that it rises even after the publisher restores an old backup
    edition: ShareUri
    _signed: bytes = field(repr=False)

    @classmethod
    def sign(cls, secret: bytes, version: int, edition: ShareUri) -> "Pointer":
        body = version.to_bytes(VERSION_SIZE) + edition.encode()
        signature = SigningKey(secret).sign(_CONTEXT + body)
        return cls(CatalogueUri.of(secret).key, version, edition, body + signature)

    @classmethod
    def decode(cls, uri: CatalogueUri, record: bytes) -> "Pointer":
        """Raises `Malformed` unless that catalogue's publisher signed it."""
        reader = Reader(record)
        version, edition = reader.uint(VERSION_SIZE), ShareUri.decode(reader.take(ShareUri.SIZE))
        signature, signer = reader.take(SIGNATURE_SIZE), uri.key
        if generation := generation_of(version):
            signer = reader.take(KEY_SIZE)
            if not verify(uri.key, deed_statement(generation, signer), reader.take(SIGNATURE_SIZE)):
                raise Malformed("a deed is not signed by the catalogue's key")
        if not verify(signer, _CONTEXT + record[:_STATED], signature):
            raise Malformed("a pointer is not signed by the catalogue's key")
        if version > LATEST_VERSION or not 0 < edition.manifest_size <= MAX_MANIFEST:
            raise Malformed("a pointer is out of range")
        return cls(uri.key, version, edition, record[: len(record) - reader.remaining])

    def with_deed(self, uri: CatalogueUri, deed: bytes) -> "Pointer":
        """Adds the deed to a pointer that a working key signed.

        Raises `Malformed` unless the deed allows that.
        """
        return self.decode(uri, self._signed + deed)

    def encode(self) -> bytes:
        """Encodes it at a descriptor's length, so that a ring relay cannot tell the two apart."""
        return self._signed.ljust(DESCRIPTOR_SIZE, b"\0")
