"""The introduction: the first handshake message, which tells a seeder where a downloader is waiting.

    label (8) | Noise NKpsk0 first message of:  day (4) | rendezvous point (16) | cookie (16) | hello

The label selects one of the collections that share an introduction circuit. The label and the pre-shared key
are derived from the share URI. An introduction point that lacks the URI can therefore neither forge an
introduction nor tell which collection an introduction is for.

Several introductions for one seeder can be sent as a bundle, which the introduction point treats as a single
introduction.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random

from lanternfish.crypto import HANDSHAKE_OVERHEAD, Initiator, PrivateKey, Responder, derive_key
from lanternfish.directory import RELAY_ID_SIZE
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import length_prefixed

COLLECTION_LABEL_SIZE = 8
MAX_HELLO_BYTES = 500
MAX_GREETING_BYTES = 600
MIN_INTRODUCTION_BYTES = (
    COLLECTION_LABEL_SIZE + HANDSHAKE_OVERHEAD + 4 + RELAY_ID_SIZE + RENDEZVOUS_COOKIE_SIZE
)
MAX_INTRODUCTION_BYTES = MIN_INTRODUCTION_BYTES + MAX_HELLO_BYTES

_BUNDLE_LABEL = bytes(COLLECTION_LABEL_SIZE)
_PROLOGUE = b"lanternfish connection 1"


def collection_label(uri: ShareUri, peer_key: bytes) -> bytes:
    """Returns the prefix that tells a seeder which of its collections an introduction is for."""
    return derive_key(uri.info_hash, b"lanternfish label" + peer_key, COLLECTION_LABEL_SIZE)


def initiate_handshake(
    uri: ShareUri, peer_key: bytes, connection_key: bytes, invitation: bytes, random: Random
) -> Initiator:
    """Starts the downloader's side of the end-to-end handshake, with `invitation` as the payload."""
    return Initiator(connection_key, _PROLOGUE + peer_key, invitation, random, _psk(uri))


def respond_to_handshake(
    uri: ShareUri, peer_key: bytes, connection_key: PrivateKey, message: bytes
) -> Responder:
    """Starts the seeder's side of the end-to-end handshake, by decrypting the downloader's first message."""
    return Responder(connection_key, _PROLOGUE + peer_key, message, _psk(uri))


def _psk(uri: ShareUri) -> bytes:
    """Derives the handshake's pre-shared key from the share URI.

    Putting the URI in the Noise prologue would authenticate it, but would not mix it into the session keys.
    """
    return derive_key(uri.info_hash, b"lanternfish connection psk")


def bundle_introductions(introductions: Sequence[bytes]) -> bytes:
    """Packs introductions into one bundle, which must not exceed `MAX_INTRODUCTION_BYTES` to be delivered."""
    if len(introductions) == 1:
        return introductions[0]
    return _BUNDLE_LABEL + b"".join(map(length_prefixed, introductions))


def unbundle_introductions(delivered: bytes) -> list[bytes]:
    """Splits a message from an introduction point into introductions. A malformed bundle yields none.

    Malformed bundles do not raise an exception, because anybody with the share URI can send one, and the same
    cell may also hold other users' valid introductions.
    """
    if not delivered.startswith(_BUNDLE_LABEL):
        return [delivered]
    reader = Reader(delivered[COLLECTION_LABEL_SIZE:])
    introductions = []
    try:
        while reader.remaining:
            introductions.append(reader.read_length_prefixed())
    except Malformed:
        return []
    # A proof-of-work bid is divided by the bundle's length. Entries shorter than a real introduction would
    # make the seeder do more work than the bid paid for.
    return introductions if all(len(each) >= MIN_INTRODUCTION_BYTES for each in introductions) else []


def pow_bid_size_divisor(introduction: bytes) -> int:
    """Returns the number by which a bid is divided, so that longer introductions need more proof of work."""
    return len(introduction) // MIN_INTRODUCTION_BYTES


@dataclass(frozen=True, slots=True)
class Invitation:
    """The decrypted contents of an introduction: where the downloader is waiting, and its hello."""

    # The day on which the invitation was made. It limits the time for replays, and is too coarse to reveal
    # the sender's clock error.
    day: int
    rendezvous_point_id: bytes = field(repr=False)
    cookie: bytes = field(repr=False)
    hello: bytes = field(repr=False)

    def encode(self) -> bytes:
        return self.day.to_bytes(4) + self.rendezvous_point_id + self.cookie + self.hello

    @classmethod
    def read(cls, reader: Reader) -> "Invitation":
        return cls(
            reader.uint(4),
            reader.take(RELAY_ID_SIZE),
            reader.take(RENDEZVOUS_COOKIE_SIZE),
            reader.read_remaining(),
        )
