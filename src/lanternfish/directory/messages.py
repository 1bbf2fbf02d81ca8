"""The link messages of the directory protocol. Any of them may be lost, so whoever asks must retry."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Malformed, Reader

PART_SIZE = 1160
MAX_PARTS = 2260  # of one document: the largest list that the format allows, with its handovers
MAX_PARTS_ASKED = 32
INITIAL_REQUEST_PARTS = 4  # enough for a hundred relays, yet cheap to ask of every authority at once
DOCUMENT_ID_SIZE = 8
NO_DOCUMENT_ID = bytes(DOCUMENT_ID_SIZE)


class MessageType(IntEnum):
    ASK = 1  # anybody to a cache: what is newer than my list?
    PART = 2  # the answer to ASK
    KNOCK = 3  # a relay to an authority: please check me
    RULING = 4  # the answer to KNOCK
    PROBE = 5  # an authority to a relay: are you there?
    DESCRIPTION = 6  # the answer to PROBE
    GAUGE = 7  # an authority to a relay: send me a train, to show your speed
    GOSSIP = 8  # between authorities: votes and signatures
    BUSY = 9  # an authority's answer to ASK for a whole list: come back in so many seconds
    IDENTITY = 10  # an outbound-only relay to a neighbour: this link is mine
    STANDING = 11  # the answer to IDENTITY, on a link that its sender will keep open


def listen(
    host: Host, links: Links, message_type: MessageType, handler: Callable[[Link, Reader, float], None]
) -> None:
    """Subscribes a handler that may raise `Malformed`."""

    def on_message(link: Link, body: bytes, now: float) -> None:
        try:
            handler(link, Reader(body), now)
        except Malformed:
            host.drops[f"malformed {message_type.name.lower()}"] += 1

    links.message_handlers[message_type] = on_message


def split(document: bytes, size: int) -> list[bytes]:
    return [document[start : start + size] for start in range(0, len(document), size)]


def document_id(document: bytes) -> bytes:
    return hashlib.sha256(document).digest()[:DOCUMENT_ID_SIZE]


@dataclass(frozen=True, slots=True)
class ConsensusRequest:
    serial: int  # of the list that the asker holds
    digest: bytes
    name: bytes  # of the document under way, or NO_DOCUMENT_ID
    parts: tuple[int, ...]

    def encode(self) -> bytes:
        parts = b"".join(number.to_bytes(2) for number in self.parts)
        return self.serial.to_bytes(8) + self.digest + self.name + bytes([len(self.parts)]) + parts

    @classmethod
    def read(cls, reader: Reader) -> "ConsensusRequest":
        serial, digest, name, count = (
            reader.uint(8),
            reader.take(32),
            reader.take(DOCUMENT_ID_SIZE),
            reader.uint(1),
        )
        if count > MAX_PARTS_ASKED:
            raise Malformed("asks for too much")
        return cls(serial, digest, name, tuple(reader.uint(2) for _ in range(count)))


@dataclass(frozen=True, slots=True)
class ConsensusPart:
    echo: bytes  # the start of the asker's digest
    serial: int  # of the list that the document holds
    name: bytes = NO_DOCUMENT_ID
    count: int = 0  # of parts; none means that the cache has nothing newer
    number: int = 0
    data: bytes = b""

    def encode(self) -> bytes:
        place = self.count.to_bytes(2) + self.number.to_bytes(2)
        return self.echo + self.serial.to_bytes(8) + self.name + place + self.data

    @classmethod
    def read(cls, reader: Reader) -> "ConsensusPart":
        echo, serial, name = reader.take(DOCUMENT_ID_SIZE), reader.uint(8), reader.take(DOCUMENT_ID_SIZE)
        count, number = reader.uint(2), reader.uint(2)
        if count > MAX_PARTS or number >= max(count, 1):
            raise Malformed("no such part")
        return cls(echo, serial, name, count, number, reader.rest())
