"""A publisher's keys. The lasting one is the catalogue's link, and signs editions until it is first replaced.

From then on it is kept elsewhere, and signs only deeds. A deed lets a working key sign, and outranks all
that any earlier key has signed or ever will. So a stolen or lost working key costs nobody the link.
"""

from dataclasses import dataclass

from lanternfish.archive.pointer import (
    DEED_SIZE,
    LATEST_VERSION,
    TIME_BITS,
    CatalogueUri,
    Pointer,
    deed_statement,
)
from lanternfish.crypto import KEY_SIZE, SigningKey
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed, Reader

GENERATION_SIZE = 4
ENCODED_SIZE = 2 * KEY_SIZE + GENERATION_SIZE + DEED_SIZE


@dataclass(frozen=True, slots=True, repr=False)
class Signer:
    uri: CatalogueUri
    secret: bytes
    generation: int = 0
    deed: bytes = b""

    @classmethod
    def lasting(cls, secret: bytes) -> "Signer":
        return cls(CatalogueUri.of(secret), secret)

    @classmethod
    def appoint(cls, lasting: bytes, secret: bytes, after: int, unix_time: float) -> "Signer":
        """Makes a signer with a working key.

        Generations count minutes, so that they rise even on a machine that knows of no earlier one.
        """
        generation, public = max(int(unix_time // 60), after + 1), SigningKey(secret).public
        deed = public + SigningKey(lasting).sign(deed_statement(generation, public))
        return cls(CatalogueUri.of(lasting), secret, generation, deed)

    @classmethod
    def decode(cls, encoded: bytes) -> "Signer":
        """Raises `Malformed` unless readers would accept what it signs."""
        reader = Reader(encoded)
        uri, secret = CatalogueUri(reader.take(KEY_SIZE)), reader.take(KEY_SIZE)
        signer = cls(uri, secret, reader.uint(GENERATION_SIZE), reader.take(DEED_SIZE))
        if signer.first_version > LATEST_VERSION:
            raise Malformed("no such generation")
        signer.sign(signer.first_version, ShareUri.of(b"any edition"))
        return signer

    def encode(self) -> bytes:
        return self.uri.key + self.secret + self.generation.to_bytes(GENERATION_SIZE) + self.deed

    @property
    def first_version(self) -> int:
        return self.generation << TIME_BITS

    def sign(self, version: int, edition: ShareUri) -> Pointer:
        return Pointer.sign(self.secret, version, edition).with_deed(self.uri, self.deed)
