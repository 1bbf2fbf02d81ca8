"""The keys with which a publisher signs the editions of a catalogue.

The master key defines the catalogue's link, and signs editions until the first key rotation. After that it is
kept offline and signs only deeds. A deed is a certificate that authorises a working key, whose editions
outrank everything signed by earlier keys. The catalogue's link therefore survives the theft or loss of a
working key.
"""

from dataclasses import dataclass

from lanternfish.archive.pointer import (
    DEED_SIZE,
    MAX_EDITION_VERSION,
    VERSION_TIME_BITS,
    CatalogueUri,
    Pointer,
    deed_statement,
)
from lanternfish.crypto import KEY_SIZE, SigningKey
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed, Reader

GENERATION_SIZE = 4
ENCODED_SIGNER_BYTES = 2 * KEY_SIZE + GENERATION_SIZE + DEED_SIZE


@dataclass(frozen=True, slots=True, repr=False)
class CatalogueSigner:
    """The secret key that signs a catalogue's editions, with its certificate if it is a working key."""

    uri: CatalogueUri
    secret: bytes
    generation: int = 0
    deed: bytes = b""

    @classmethod
    def from_master_key(cls, secret: bytes) -> "CatalogueSigner":
        """Returns a signer that uses the catalogue's master key directly."""
        return cls(CatalogueUri.of(secret), secret)

    @classmethod
    def certify_working_key(
        cls, master_key: bytes, secret: bytes, after: int, unix_time: float
    ) -> "CatalogueSigner":
        """Uses the master key to certify a new working key, and returns a signer for that key.

        The key's generation is the Unix time in minutes, so it increases even on a machine that has no record
        of earlier keys.
        """
        generation, public = max(int(unix_time // 60), after + 1), SigningKey(secret).public
        deed = public + SigningKey(master_key).sign(deed_statement(generation, public))
        return cls(CatalogueUri.of(master_key), secret, generation, deed)

    @classmethod
    def decode(cls, encoded: bytes) -> "CatalogueSigner":
        """Decodes a signer. Raises `Malformed` unless subscribers would accept its signatures."""
        reader = Reader(encoded)
        uri, secret = CatalogueUri(reader.take(KEY_SIZE)), reader.take(KEY_SIZE)
        signer = cls(uri, secret, reader.uint(GENERATION_SIZE), reader.take(DEED_SIZE))
        if signer.first_version > MAX_EDITION_VERSION:
            raise Malformed("no such generation")
        signer.sign(signer.first_version, ShareUri.of(b"any edition"))
        return signer

    def encode(self) -> bytes:
        return self.uri.key + self.secret + self.generation.to_bytes(GENERATION_SIZE) + self.deed

    @property
    def first_version(self) -> int:
        return self.generation << VERSION_TIME_BITS

    def sign(self, version: int, edition: ShareUri) -> Pointer:
        return Pointer.sign(self.secret, version, edition).with_deed(self.uri, self.deed)
