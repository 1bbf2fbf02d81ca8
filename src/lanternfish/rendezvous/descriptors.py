"""What a seeder says about itself for one collection. It is signed, so anyone may pass it on."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, PrivateKey, SigningKey, derive, verify
from lanternfish.directory import ID_SIZE
from lanternfish.manifest import ShareLink
from lanternfish.wire import Malformed, Reader

MAILBOXES = 3
MAILBOX_ID_SIZE = 12
VERSION_SIZE = 6
RECORD_SIZE = 2 * KEY_SIZE + VERSION_SIZE + 1 + MAILBOXES * (ID_SIZE + MAILBOX_ID_SIZE) + SIGNATURE_SIZE

_PUBLIC, _COMPLETE = 1, 2
_CONTEXT = b"lanternfish peer"
_NO_RELAY = bytes(ID_SIZE)


class Record(Protocol):
    """What the ring can carry: a `Peer`, or anything else that is signed and has `RECORD_SIZE` bytes."""

    @property
    def key(self) -> bytes: ...

    @property
    def version(self) -> int: ...

    def encode(self) -> bytes: ...


@dataclass(frozen=True, slots=True)
class Mailbox:
    """Where introductions reach a seeder."""

    relay_id: bytes = field(repr=False)
    id: bytes = field(repr=False)


def mailbox_id(claim: bytes) -> bytes:
    """A mailbox belongs to whoever knows its claim, which only its introduction point is told."""
    return hashlib.sha256(b"lanternfish mailbox" + claim).digest()[:MAILBOX_ID_SIZE]


@dataclass(frozen=True, slots=True)
class Peer:
    key: bytes = field(repr=False)  # Ed25519; names the peer, in this collection only
    channel_key: bytes = field(repr=False)  # X25519
    version: int = field(repr=False)  # the higher replaces the lower
    public: bool
    complete: bool
    mailboxes: tuple[Mailbox, ...]
    _record: bytes = field(repr=False)

    def encode(self) -> bytes:
        """Always `RECORD_SIZE` bytes."""
        return self._record

    @classmethod
    def decode(cls, record: bytes) -> "Peer":
        """Raises `Malformed` unless the peer signed it. Whatever follows the record is ignored."""
        reader = Reader(record)
        key, channel_key = reader.take(KEY_SIZE), reader.take(KEY_SIZE)
        version, flags = reader.uint(VERSION_SIZE), reader.uint(1)
        places = [Mailbox(reader.take(ID_SIZE), reader.take(MAILBOX_ID_SIZE)) for _ in range(MAILBOXES)]
        signature = reader.take(SIGNATURE_SIZE)
        signed = _CONTEXT + record[: RECORD_SIZE - SIGNATURE_SIZE]
        if not verify(key, signed, signature):
            raise Malformed("a peer's record is not signed")
        mailboxes = tuple(mailbox for mailbox in places if mailbox.relay_id != _NO_RELAY)
        public, complete = bool(flags & _PUBLIC), bool(flags & _COMPLETE)
        return cls(key, channel_key, version, public, complete, mailboxes, record[:RECORD_SIZE])


class Persona:
    """A seeder's keys for one collection: the same after a restart, and unrelated to those for any other."""

    def __init__(self, secret: bytes, link: ShareLink) -> None:
        self.secret = derive(secret, b"lanternfish persona" + link.info_hash)
        self._signer = SigningKey(derive(self.secret, b"signing"))
        self.key = self._signer.public
        self.channel_key = PrivateKey(derive(self.secret, b"channel"))
        # Versions follow the clock, so that they rise across restarts. The offset hides what it says.
        self._offset = int.from_bytes(derive(self.secret, b"version", VERSION_SIZE - 1))
        self._version = 0

    def sign(self, public: bool, complete: bool, mailboxes: Sequence[Mailbox], unix_time: float) -> Peer:
        self._version = max(self._version + 1, self._offset + int(unix_time))
        places = b"".join(mailbox.relay_id + mailbox.id for mailbox in mailboxes)
        body = (
            self.key
            + self.channel_key.public
            + self._version.to_bytes(VERSION_SIZE)
            + bytes([public * _PUBLIC | complete * _COMPLETE])
        )
        body = (body + places).ljust(RECORD_SIZE - SIGNATURE_SIZE, b"\0")
        record = body + self._signer.sign(_CONTEXT + body)
        keys = (self.key, self.channel_key.public)
        return Peer(*keys, self._version, public, complete, tuple(mailboxes), record)
