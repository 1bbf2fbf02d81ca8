"""The share URI, which people pass around. Whoever has it can read the collection, so logs never show it."""

import base64
import hashlib
from dataclasses import dataclass, field
from typing import ClassVar

from lanternfish.manifest.merkle import HASH

SCHEME = "lanternfish:"
CHECKSUM = 4

# A downloader holds a manifest in memory before it can check it. 100,000 files take about 9 MB.
MAX_MANIFEST = 16 << 20


@dataclass(frozen=True, slots=True)
class ShareUri:
    SIZE: ClassVar = HASH + 4

    info_hash: bytes = field(repr=False)
    manifest_size: int  # known in advance, so that no peer can lie about it

    @classmethod
    def of(cls, manifest: bytes) -> "ShareUri":
        return cls(hashlib.sha256(manifest).digest(), len(manifest))

    @classmethod
    def parse(cls, text: str) -> "ShareUri":
        uri = cls.decode(read_uri(text, SCHEME, cls.SIZE))
        if not 0 < uri.manifest_size <= MAX_MANIFEST:
            raise ValueError("this link names a list of files of an impossible size; ask for another link")
        return uri

    @classmethod
    def decode(cls, encoded: bytes) -> "ShareUri":
        return cls(encoded[:HASH], int.from_bytes(encoded[HASH:]))

    def encode(self) -> bytes:
        return self.info_hash + self.manifest_size.to_bytes(self.SIZE - HASH)

    def __str__(self) -> str:
        return write_uri(SCHEME, self.encode())


def write_uri(scheme: str, body: bytes) -> str:
    return scheme + base64.b32encode(body + _checksum(scheme, body)).decode().rstrip("=").lower()


def read_uri(text: str, scheme: str, size: int) -> bytes:
    """The body of a URI. It has a checksum, or a mistyped one would be searched for without end."""
    text = text.strip().lower()
    if not text.startswith(scheme):
        raise ValueError(f"this is not a link of the right kind; give one that starts with '{scheme}'")
    letters = text.removeprefix(scheme)
    try:
        body = base64.b32decode(letters + "=" * (-len(letters) % 8), casefold=True)[:-CHECKSUM]
    except ValueError:
        body = b""
    if len(body) != size or write_uri(scheme, body) != text:
        raise ValueError("this link is cut short or mistyped; copy the whole of it again")
    return body


def _checksum(scheme: str, body: bytes) -> bytes:
    return hashlib.sha256(scheme.encode() + body).digest()[:CHECKSUM]
