"""The keys with which a publisher signs the editions of a catalogue.

The master key defines the catalogue's link, and signs editions until the first key rotation. After that it is
kept offline and signs only deeds. A deed is a certificate that authorises a working key, whose editions
outrank everything signed by earlier keys. The catalogue's link therefore survives the theft or loss of a
working key.
"""

from dataclasses import dataclass

from lanternfish.archive.pointer import (
    KEY_CERTIFICATE_BYTES,
    MAX_EDITION_VERSION,
    VERSION_TIMESTAMP_BITS,
    CatalogueUri,
    ChangedLinks,
    SignedEditionPointer,
    key_certificate_bytes_to_sign,
    voucher_bytes_to_sign,
)
from lanternfish.crypto import KEY_SIZE, SigningKey
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed, Reader

KEY_GENERATION_NUMBER_BYTES = 4
ENCODED_SIGNER_BYTES = 2 * KEY_SIZE + KEY_GENERATION_NUMBER_BYTES + KEY_CERTIFICATE_BYTES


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
        return cls(CatalogueUri.from_secret_key(secret), secret)

    @classmethod
    def certify_working_key(
        cls, master_key: bytes, secret: bytes, after: int, unix_time: float
    ) -> "CatalogueSigner":
        """Uses the master key to certify a new working key, and returns a signer for that key.

        The key's generation is the Unix time in minutes, so it increases even on a machine that has no record
        of earlier keys.
        """
        generation, public = max(int(unix_time // 60), after + 1), SigningKey(secret).public
        deed = public + SigningKey(master_key).sign(key_certificate_bytes_to_sign(generation, public))
        return cls(CatalogueUri.from_secret_key(master_key), secret, generation, deed)

    @classmethod
    def decode(cls, encoded: bytes) -> "CatalogueSigner":
        """Decodes a signer. Raises `Malformed` unless subscribers would accept its signatures."""
        reader = Reader(encoded)
        uri, secret = CatalogueUri(reader.take(KEY_SIZE)), reader.take(KEY_SIZE)
        signer = cls(
            uri, secret, reader.uint(KEY_GENERATION_NUMBER_BYTES), reader.take(KEY_CERTIFICATE_BYTES)
        )
        if signer.lowest_edition_version > MAX_EDITION_VERSION:
            raise Malformed("no such generation")
        signer.sign_pointer(signer.lowest_edition_version, ShareUri.for_manifest(b"any edition"))
        return signer

    def encode(self) -> bytes:
        return self.uri.key + self.secret + self.generation.to_bytes(KEY_GENERATION_NUMBER_BYTES) + self.deed

    @property
    def lowest_edition_version(self) -> int:
        return self.generation << VERSION_TIMESTAMP_BITS

    def vouch_for_seeder(self, collection: ShareUri, seeder_key: bytes) -> bytes:
        return SigningKey(self.secret).sign(voucher_bytes_to_sign(collection, seeder_key))

    def sign_pointer(
        self,
        version: int,
        edition: ShareUri,
        last_change: int | None = None,
        changed: ChangedLinks | None = None,
    ) -> SignedEditionPointer:
        pointer = SignedEditionPointer.sign(self.secret, version, edition, last_change, changed)
        return pointer.with_key_certificate(self.uri, self.deed)
