"""What a publisher tells its mirrors between editions. Notices stand beside the pointer, which all watch.

    mark (8) | generation (4) | hour (4) | nonce (8) | chance (2) | collection (32) | signature | deed

A *call* asks mirrors to fetch a crowded collection. A *summons* names none: it says that the publisher has
come online, and takes reports at its desk.
"""

from dataclasses import dataclass, field

from lanternfish.archive.pointer import EDITION_VERSION_BYTES, CatalogueUri
from lanternfish.archive.signer import KEY_GENERATION_NUMBER_BYTES, CatalogueSigner
from lanternfish.crypto import SIGNATURE_SIZE, SigningKey, verify_signature
from lanternfish.rendezvous import DESCRIPTOR_SIZE
from lanternfish.wire import Malformed, Reader

NOTICE_MARK = b"\xff" * EDITION_VERSION_BYTES  # No pointer has so high a version.
NOTICE_NONCE_SIZE = 8
NO_COLLECTION = bytes(32)
CERTAIN = 0xFFFF
HOUR_S = 3600
# Anybody can announce a call again, so it lapses. Either clock may be an hour wrong.
CALL_LIFETIME_HOURS = 3

_CONTEXT = b"lanternfish notice"


@dataclass(frozen=True, slots=True, repr=False)
class Notice:
    """A signed call or summons."""

    generation: int
    hour: int  # Since 1970.
    chance: int  # The part of all mirrors that is to answer a call, out of `CERTAIN`.
    collection: bytes  # Its info hash.
    _encoded: bytes = field(repr=False)

    @classmethod
    def sign(
        cls,
        signer: CatalogueSigner,
        hour: int,
        nonce: bytes,
        collection: bytes = NO_COLLECTION,
        chance: int = 0,
    ) -> "Notice":
        body = NOTICE_MARK + signer.generation.to_bytes(KEY_GENERATION_NUMBER_BYTES) + hour.to_bytes(4)
        body += nonce + chance.to_bytes(2) + collection
        signature = SigningKey(signer.secret).sign(_CONTEXT + signer.uri.key + body)
        return cls.decode(signer.uri, body + signature + signer.deed)

    @classmethod
    def decode(cls, uri: CatalogueUri, record: bytes) -> "Notice":
        """Raises `Malformed` unless one of the catalogue's keys, past or present, has signed it."""
        reader = Reader(record)
        _, generation = reader.take(len(NOTICE_MARK)), reader.uint(KEY_GENERATION_NUMBER_BYTES)
        hour, _, chance = reader.uint(4), reader.take(NOTICE_NONCE_SIZE), reader.uint(2)
        collection = reader.take(len(NO_COLLECTION))
        body, signature = record[: len(record) - reader.remaining], reader.take(SIGNATURE_SIZE)
        if not verify_signature(
            uri.read_signing_key(generation, reader), _CONTEXT + uri.key + body, signature
        ):
            raise Malformed("a notice is not signed by the catalogue's key")
        encoded = record[: len(record) - reader.remaining].ljust(DESCRIPTOR_SIZE, b"\0")
        return cls(generation, hour, chance, collection, encoded)

    @property
    def is_call(self) -> bool:
        return self.collection != NO_COLLECTION

    def is_fresh(self, unix_time: float) -> bool:
        return abs(self.hour - unix_time // HOUR_S) <= CALL_LIFETIME_HOURS

    @property
    def key(self) -> bytes:
        """A lookup reports one record for each key, so no notice replaces another."""
        return self._encoded

    @property
    def version(self) -> int:
        return 0

    def encode(self) -> bytes:
        return self._encoded
