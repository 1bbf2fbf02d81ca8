"""A seeder's descriptor for one collection. It is signed, so anyone may pass it on."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, PrivateKey, SigningKey, derive, verify
from lanternfish.directory import ID_SIZE
from lanternfish.directory.versions import PROTOCOLS, Protocols
from lanternfish.manifest import ShareUri
from lanternfish.wire import Malformed, Reader, parity

INTRO_CIRCUITS_PER_DESCRIPTOR = 3
INTRO_CIRCUIT_ID_SIZE = 12
VERSION_SIZE = 6
# These bytes are signed but not read. Ring relays store descriptors of one size only, so room for later
# versions is reserved now.
RESERVED_SIZE = 4
_INTRO_CIRCUITS_SIZE = INTRO_CIRCUITS_PER_DESCRIPTOR * (ID_SIZE + INTRO_CIRCUIT_ID_SIZE)
DESCRIPTOR_SIZE = (
    2 * KEY_SIZE + VERSION_SIZE + 1 + _INTRO_CIRCUITS_SIZE + len(PROTOCOLS) + RESERVED_SIZE + SIGNATURE_SIZE
)

_PUBLIC, _COMPLETE, _PARITY, _BUNDLES = 1, 2, 4, 8
_SIGNATURE_CONTEXT = b"lanternfish peer"
_NO_RELAY = bytes(ID_SIZE)


class Descriptor(Protocol):
    """What the ring can store: a `SeederDescriptor`, or anything else that is signed and has its size."""

    @property
    def key(self) -> bytes: ...

    @property
    def version(self) -> int: ...

    def encode(self) -> bytes: ...


@dataclass(frozen=True, slots=True)
class IntroCircuitAddress:
    """Where introductions reach a seeder."""

    relay_id: bytes = field(repr=False)
    id: bytes = field(repr=False)


def intro_circuit_id(claim: bytes) -> bytes:
    """The public id for a secret claim. Only the introduction point is told the claim itself."""
    return hashlib.sha256(b"lanternfish mailbox" + claim).digest()[:INTRO_CIRCUIT_ID_SIZE]


@dataclass(frozen=True, slots=True)
class SeederDescriptor:
    key: bytes = field(repr=False)  # Ed25519; names the peer, in this collection only
    connection_key: bytes = field(repr=False)  # X25519
    version: int = field(repr=False)  # the higher replaces the lower
    public: bool
    complete: bool
    intro_circuits: tuple[IntroCircuitAddress, ...]
    _encoded: bytes = field(repr=False)
    protocols: Protocols = PROTOCOLS
    has_parity: bool = False  # it serves parity chunks, and a hello's first request
    takes_bundles: bool = False  # of introductions

    def encode(self) -> bytes:
        """Always `DESCRIPTOR_SIZE` bytes."""
        return self._encoded

    @classmethod
    def decode(cls, encoded: bytes) -> "SeederDescriptor":
        """Raises `Malformed` unless the peer signed it. Whatever follows the descriptor is ignored."""
        reader = Reader(encoded)
        key, connection_key = reader.take(KEY_SIZE), reader.take(KEY_SIZE)
        version, flags = reader.uint(VERSION_SIZE), reader.uint(1)
        places = [
            IntroCircuitAddress(reader.take(ID_SIZE), reader.take(INTRO_CIRCUIT_ID_SIZE))
            for _ in range(INTRO_CIRCUITS_PER_DESCRIPTOR)
        ]
        protocols, _ = Protocols.read(reader), reader.take(RESERVED_SIZE)
        signature = reader.take(SIGNATURE_SIZE)
        signed = _SIGNATURE_CONTEXT + encoded[: DESCRIPTOR_SIZE - SIGNATURE_SIZE]
        if not verify(key, signed, signature):
            raise Malformed("a peer's record is not signed")
        intro_circuits = tuple(
            intro_circuit for intro_circuit in places if intro_circuit.relay_id != _NO_RELAY
        )
        public, complete = bool(flags & _PUBLIC), bool(flags & _COMPLETE)
        encoded = encoded[:DESCRIPTOR_SIZE]
        offers = bool(flags & _PARITY), bool(flags & _BUNDLES)
        return cls(
            key, connection_key, version, public, complete, intro_circuits, encoded, protocols, *offers
        )


class SeederKeys:
    """A seeder's keys for one collection: the same after a restart, and unrelated to those for any other."""

    def __init__(self, secret: bytes, uri: ShareUri) -> None:
        self.secret = derive(secret, b"lanternfish persona" + uri.info_hash)
        self._signer = SigningKey(derive(self.secret, b"signing"))
        self.key = self._signer.public
        self.connection_key = PrivateKey(derive(self.secret, b"channel"))
        # Versions follow the clock, so that they rise across restarts. The secret offset hides the clock's
        # reading.
        self._offset = int.from_bytes(derive(self.secret, b"version", VERSION_SIZE - 1))
        self._version = 0

    def sign(
        self, public: bool, complete: bool, intro_circuits: Sequence[IntroCircuitAddress], unix_time: float
    ) -> SeederDescriptor:
        self._version = max(self._version + 1, self._offset + int(unix_time))
        places = b"".join(intro_circuit.relay_id + intro_circuit.id for intro_circuit in intro_circuits)
        body = (
            self.key
            + self.connection_key.public
            + self._version.to_bytes(VERSION_SIZE)
            + bytes([public * _PUBLIC | complete * _COMPLETE | parity.AVAILABLE * _PARITY | _BUNDLES])
        )
        body = body + places.ljust(_INTRO_CIRCUITS_SIZE, b"\0") + PROTOCOLS.encode() + bytes(RESERVED_SIZE)
        return SeederDescriptor.decode(body + self._signer.sign(_SIGNATURE_CONTEXT + body))
