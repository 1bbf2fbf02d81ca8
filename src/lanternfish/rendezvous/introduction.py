"""The first message of a connection's handshake, which tells a seeder where a downloader is waiting.

    label (8) | Noise NKpsk0 first message of:  day (4) | rendezvous point (16) | cookie (16) | hello

The label picks one of the collections that share an introduction circuit. The label and the psk are derived
from the share URI, so an introduction point can neither write an introduction nor tell which collection one
is for.

Several introductions for one seeder may travel as a bundle, which an introduction point takes for one.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random

from lanternfish.crypto import HANDSHAKE_OVERHEAD, Initiator, PrivateKey, Responder, derive
from lanternfish.directory import ID_SIZE
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.messages import COOKIE_SIZE
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized

LABEL_SIZE = 8
MAX_HELLO_BYTES = 500
MAX_GREETING_BYTES = 600
MIN_INTRODUCTION_BYTES = LABEL_SIZE + HANDSHAKE_OVERHEAD + 4 + ID_SIZE + COOKIE_SIZE
MAX_INTRODUCTION_BYTES = MIN_INTRODUCTION_BYTES + MAX_HELLO_BYTES

_BUNDLE_LABEL = bytes(LABEL_SIZE)
_PROLOGUE = b"lanternfish connection 1"


def label(uri: ShareUri, peer_key: bytes) -> bytes:
    return derive(uri.info_hash, b"lanternfish label" + peer_key, LABEL_SIZE)


def initiate_handshake(
    uri: ShareUri, peer_key: bytes, connection_key: bytes, invitation: bytes, random: Random
) -> Initiator:
    """The downloader's side of the handshake."""
    return Initiator(connection_key, _PROLOGUE + peer_key, invitation, random, _psk(uri))


def respond_to_handshake(
    uri: ShareUri, peer_key: bytes, connection_key: PrivateKey, message: bytes
) -> Responder:
    """The seeder's side."""
    return Responder(connection_key, _PROLOGUE + peer_key, message, _psk(uri))


def _psk(uri: ShareUri) -> bytes:
    """The pre-shared key. A prologue would authenticate the share URI, but leave it out of the keys."""
    return derive(uri.info_hash, b"lanternfish connection psk")


def bundle(introductions: Sequence[bytes]) -> bytes:
    """Packs introductions into one bundle, which must not exceed `MAX_INTRODUCTION_BYTES` to be delivered."""
    if len(introductions) == 1:
        return introductions[0]
    return _BUNDLE_LABEL + b"".join(map(sized, introductions))


def unbundle(delivered: bytes) -> list[bytes]:
    """The introductions in what an introduction point delivered. A malformed bundle has none.

    Anybody with the link can send one, and it shares its cell with other people's introductions.
    """
    if not delivered.startswith(_BUNDLE_LABEL):
        return [delivered]
    reader = Reader(delivered[LABEL_SIZE:])
    introductions = []
    try:
        while reader.remaining:
            introductions.append(reader.sized())
    except Malformed:
        return []
    # A bid is weighed by length, so shorter entries would cost the seeder more than was paid for.
    return introductions if all(len(each) >= MIN_INTRODUCTION_BYTES for each in introductions) else []


def bid_divisor(introduction: bytes) -> int:
    """What a bid is divided by, since a long introduction takes the room of several short ones."""
    return len(introduction) // MIN_INTRODUCTION_BYTES


@dataclass(frozen=True, slots=True)
class Invitation:
    """What an introduction holds."""

    day: int  # limits how long it can be replayed, and says next to nothing about the sender's clock
    rendezvous_point_id: bytes = field(repr=False)
    cookie: bytes = field(repr=False)
    hello: bytes = field(repr=False)

    def encode(self) -> bytes:
        return self.day.to_bytes(4) + self.rendezvous_point_id + self.cookie + self.hello

    @classmethod
    def read(cls, reader: Reader) -> "Invitation":
        return cls(reader.uint(4), reader.take(ID_SIZE), reader.take(COOKIE_SIZE), reader.rest())
