"""Seeder descriptors, which tell downloaders how to contact one seeder of one collection.

A descriptor is signed by its seeder, so ring relays and other peers can pass it on without being trusted.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, PrivateKey, SigningKey, derive_key, verify_signature
from lanternfish.directory import RELAY_ID_SIZE
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS, ProtocolVersionRange
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed, Reader, parity

INTRO_CIRCUITS_PER_DESCRIPTOR = 3
INTRO_CIRCUIT_ID_SIZE = 12
DESCRIPTOR_VERSION_SIZE = 6
OWNER_TAG_SIZE = 4
_INTRO_CIRCUITS_SIZE = INTRO_CIRCUITS_PER_DESCRIPTOR * (RELAY_ID_SIZE + INTRO_CIRCUIT_ID_SIZE)
DESCRIPTOR_SIZE = (
    2 * KEY_SIZE
    + DESCRIPTOR_VERSION_SIZE
    + 1
    + _INTRO_CIRCUITS_SIZE
    + len(SUPPORTED_PROTOCOL_VERSIONS)
    + OWNER_TAG_SIZE
    + SIGNATURE_SIZE
)

_PUBLIC, _COMPLETE, _PARITY = 1, 2, 4
_SHARES_SHIFT = 4
_SIGNATURE_CONTEXT = b"lanternfish peer"
_NO_RELAY = bytes(RELAY_ID_SIZE)
_NO_OWNER_TAG = bytes(OWNER_TAG_SIZE)


class Descriptor(Protocol):
    """A signed, versioned record of `DESCRIPTOR_SIZE` bytes that can be stored on the ring.

    Seeder descriptors and catalogue pointers both implement this interface.
    """

    @property
    def key(self) -> bytes: ...

    @property
    def version(self) -> int: ...

    def encode(self) -> bytes: ...


@dataclass(frozen=True, slots=True)
class IntroCircuitAddress:
    """Identifies one of a seeder's introduction circuits: the relay, and the circuit's id at that relay."""

    relay_id: bytes = field(repr=False)
    id: bytes = field(repr=False)


def intro_circuit_id(claim: bytes) -> bytes:
    """Derives an introduction circuit's public id from the secret claim that proves its ownership.

    The seeder reveals the claim only to the introduction point.
    """
    return hashlib.sha256(b"lanternfish mailbox" + claim).digest()[:INTRO_CIRCUIT_ID_SIZE]


@dataclass(frozen=True, slots=True)
class SeederDescriptor:
    """A seeder's signed statement of its keys, features and introduction circuits for one collection."""

    # The Ed25519 public key that identifies the seeder. It differs for each collection and each start.
    key: bytes = field(repr=False)
    connection_key: bytes = field(repr=False)  # The X25519 public key for the connection handshake.
    version: int = field(repr=False)  # A descriptor with a higher version replaces one with a lower version.
    public: bool  # The seeder lets rendezvous points see its address.
    complete: bool  # The seeder has every piece of the collection.
    intro_circuits: tuple[IntroCircuitAddress, ...]
    _encoded: bytes = field(repr=False)
    protocols: ProtocolVersionRange = SUPPORTED_PROTOCOL_VERSIONS
    # The seeder serves parity chunks, and accepts a first request for data inside the downloader's hello.
    has_parity: bool = False
    shares: int = 0  # The handshakes among which to divide a collection that is too small to need a turn.

    def encode(self) -> bytes:
        """Returns the signed descriptor, which is always `DESCRIPTOR_SIZE` bytes long."""
        return self._encoded

    @property
    def owner_tag(self) -> bytes:
        """What a complete seeder's descriptors have in common across restarts, so that it is counted once."""
        tag = self._encoded[:-SIGNATURE_SIZE][-OWNER_TAG_SIZE:]
        return self.key[:OWNER_TAG_SIZE] if tag == _NO_OWNER_TAG else tag

    @classmethod
    def decode(cls, encoded: bytes) -> "SeederDescriptor":
        """Parses a descriptor, ignoring trailing bytes. Raises `Malformed` if the signature is invalid."""
        reader = Reader(encoded)
        key, connection_key = reader.take(KEY_SIZE), reader.take(KEY_SIZE)
        version, flags = reader.uint(DESCRIPTOR_VERSION_SIZE), reader.uint(1)
        places = [
            IntroCircuitAddress(reader.take(RELAY_ID_SIZE), reader.take(INTRO_CIRCUIT_ID_SIZE))
            for _ in range(INTRO_CIRCUITS_PER_DESCRIPTOR)
        ]
        protocols, _ = ProtocolVersionRange.read(reader), reader.take(OWNER_TAG_SIZE)
        signature = reader.take(SIGNATURE_SIZE)
        signed = _SIGNATURE_CONTEXT + encoded[: DESCRIPTOR_SIZE - SIGNATURE_SIZE]
        if not verify_signature(key, signed, signature):
            raise Malformed("a seeder's descriptor has an invalid signature")
        intro_circuits = tuple(
            intro_circuit for intro_circuit in places if intro_circuit.relay_id != _NO_RELAY
        )
        public, complete = bool(flags & _PUBLIC), bool(flags & _COMPLETE)
        encoded = encoded[:DESCRIPTOR_SIZE]
        features = bool(flags & _PARITY), flags >> _SHARES_SHIFT
        return cls(
            key, connection_key, version, public, complete, intro_circuits, encoded, protocols, *features
        )


def _connection_key(secret: bytes, key: bytes) -> PrivateKey:
    return PrivateKey(derive_key(secret, b"lanternfish channel" + key))


def is_signed_with_secret(descriptor: SeederDescriptor, secret: bytes) -> bool:
    """Whether a descriptor's keys come from this secret, for whichever copy. Only its owner can tell."""
    return descriptor.connection_key == _connection_key(secret, descriptor.key).public


class SeederKeys:
    """A seeder's secret keys for one collection, from when it starts offering it until it stops.

    A seeder draws a new `nonce` each time. Nothing that was signed with earlier keys, or sent to them, then
    concerns the new ones, whatever has happened to the seeder's clock or disk. Only somebody who knows
    `secret` can link the keys to the same seeder's keys for other collections.
    """

    def __init__(self, secret: bytes, uri: ShareUri, nonce: bytes = b"", owner_secret: bytes = b"") -> None:
        self.secret = derive_key(secret, b"lanternfish persona" + uri.info_hash + nonce)
        self._signer = SigningKey(derive_key(self.secret, b"signing"))
        self.key = self._signer.public
        self.connection_key = _connection_key(secret, self.key)
        lasting = SeederKeys(owner_secret or secret, uri) if nonce else self
        self.lasting_secret: bytes = lasting.secret
        self._owner_tag = lasting.key[:OWNER_TAG_SIZE]
        # Versions count from a secret number, so that equal counts do not link one seeder's collections.
        self._version = int.from_bytes(derive_key(self.secret, b"version", DESCRIPTOR_VERSION_SIZE - 1))

    def sign(
        self, public: bool, complete: bool, intro_circuits: Sequence[IntroCircuitAddress], shares: int = 0
    ) -> SeederDescriptor:
        self._version += 1
        places = b"".join(intro_circuit.relay_id + intro_circuit.id for intro_circuit in intro_circuits)
        body = (
            self.key
            + self.connection_key.public
            + self._version.to_bytes(DESCRIPTOR_VERSION_SIZE)
            + bytes(
                [
                    public * _PUBLIC
                    | complete * _COMPLETE
                    | parity.AVAILABLE * _PARITY
                    | shares << _SHARES_SHIFT
                ]
            )
        )
        body = (
            body
            + places.ljust(_INTRO_CIRCUITS_SIZE, b"\0")
            + SUPPORTED_PROTOCOL_VERSIONS.encode()
            + (self._owner_tag if complete else _NO_OWNER_TAG)
        )
        return SeederDescriptor.decode(body + self._signer.sign(_SIGNATURE_CONTEXT + body))
