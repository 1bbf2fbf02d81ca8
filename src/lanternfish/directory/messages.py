"""The messages of the directory protocol. Any message may be lost, so the requester must retry."""

import hashlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum

from lanternfish.directory.consensus import ABANDONED_AFTER_S, DIGEST_SIZE, Consensus
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Malformed, Reader

CONSENSUS_PART_SIZE = 1160
# Enough parts for the largest consensus that the format allows, including its changes of authorities.
MAX_CONSENSUS_PARTS = 2260
MAX_PARTS_PER_REQUEST = 32
# A first request asks for this many parts. That covers a hundred relays, and is cheap enough to request from
# every authority at once.
INITIAL_REQUEST_PARTS = 4
# A difference of up to this many parts is requested one part at a time, which a relay answers at once.
MAX_ROUTINE_UPDATE_PARTS = 16
DOCUMENT_ID_SIZE = 8
NO_DOCUMENT_ID = bytes(DOCUMENT_ID_SIZE)
NETWORK_ID_SIZE = 8
RELAYS_PER_OUTAGE_PAGE = 8192


class MessageType(IntEnum):
    """The first byte of a directory message, which says what kind of message it is."""

    ASK = 1  # From any node to a cache: requests a consensus newer than the one that the sender holds.
    PART = 2  # The answer to ASK: one part of a consensus document.
    KNOCK = 3  # From a relay to an authority: asks to be tested and listed.
    RULING = 4  # The answer to KNOCK: whether the relay is being tested, or why it is refused.
    PROBE = 5  # From an authority to a relay: checks that the relay is alive.
    DESCRIPTION = 6  # The answer to PROBE: the relay's record of itself.
    GAUGE = 7  # From an authority to a relay: requests a packet train, to measure the relay's bandwidth.
    GOSSIP = 8  # Between authorities: carries votes and consensus signatures.
    BUSY = 9  # An authority's refusal to send a full consensus, with the seconds to wait before retrying.
    IDENTITY = 10  # From an outbound-only relay to a neighbour: proves which relay opened this link.
    STANDING = 11  # The answer to IDENTITY: confirms a link that the relay will keep open.
    OUTAGE_ASK = 12  # From a user to an authority: asks which of the listed relays do not answer it.
    OUTAGES = 13  # The answer to OUTAGE_ASK.


def register_message_handler(
    host: Host, links: Links, message_type: MessageType, handler: Callable[[Link, Reader, float], None]
) -> None:
    """Registers the handler for one message type.

    If the handler raises `Malformed`, the message is dropped and counted.
    """

    def on_message(link: Link, body: bytes, now: float) -> None:
        try:
            handler(link, Reader(body), now)
        except Malformed:
            host.drops[f"malformed {message_type.name.lower()}"] += 1

    links.message_handlers[message_type] = on_message


def split_into_parts(document: bytes, size: int) -> list[bytes]:
    return [document[start : start + size] for start in range(0, len(document), size)]


def document_id(document: bytes) -> bytes:
    return hashlib.sha256(document).digest()[:DOCUMENT_ID_SIZE]


@dataclass(frozen=True, slots=True)
class ConsensusRequest:
    """The ASK message, which requests parts of any consensus that is newer than the requester's."""

    serial: int  # The serial of the consensus that the requester already holds.
    digest: bytes
    name: bytes  # The id of the document being downloaded, or NO_DOCUMENT_ID in a first request.
    parts: tuple[int, ...]
    signers: bytes  # The start of the digest of the authorities that the requester trusts.
    counter: int
    lacks_handovers: bool

    @classmethod
    def from_holder(
        cls, held: Consensus, name: bytes, parts: tuple[int, ...], wants_history: bool = False
    ) -> "ConsensusRequest":
        signers, header = held.next_signers.digest[:NETWORK_ID_SIZE], held.header
        return cls(
            # Serial 0 is answered with any consensus, even if that is older than the one held.
            0 if wants_history else held.serial,
            header.digest,
            name,
            parts,
            signers,
            header.counter,
            held.lacks_handovers or wants_history,
        )

    def wants(self, consensus: Consensus) -> bool:
        """Whether the consensus may replace the requester's, or brings the handovers that it lacks."""
        header = consensus.header
        if not consensus.serial or not self.serial:
            return bool(consensus.serial)
        if not consensus.next_signers.digest.startswith(self.signers) and any(
            signed.header.network.digest.startswith(self.signers) for signed in consensus.earlier_handovers
        ):
            return True
        if self.digest == header.digest:
            return self.needs_all_handovers(consensus)
        may_outlast = header.serial > self.serial + ABANDONED_AFTER_S
        return may_outlast or header.recency_key > (self.counter, self.serial, self.digest)

    def needs_all_handovers(self, consensus: Consensus) -> bool:
        """Whether the requester must be sent the full document, which carries every handover."""
        is_behind = not consensus.next_signers.digest.startswith(self.signers)
        return is_behind or (self.lacks_handovers and not consensus.lacks_handovers)

    def encode(self) -> bytes:
        parts = b"".join(number.to_bytes(2) for number in self.parts)
        start = self.serial.to_bytes(8) + self.digest + self.name + bytes([len(self.parts)]) + parts
        return start + self.signers + self.counter.to_bytes(8) + bytes([self.lacks_handovers])

    @classmethod
    def read(cls, reader: Reader) -> "ConsensusRequest":
        serial = reader.uint(8)
        digest = reader.take(32)
        name = reader.take(DOCUMENT_ID_SIZE)
        count = reader.uint(1)
        if count > MAX_PARTS_PER_REQUEST:
            raise Malformed("ASK message requests too many parts")
        parts = tuple(reader.uint(2) for _ in range(count))
        return cls(
            serial, digest, name, parts, reader.take(NETWORK_ID_SIZE), reader.uint(8), reader.uint(1) > 0
        )


@dataclass(frozen=True, slots=True)
class ConsensusPart:
    """The PART message, which carries one numbered part of a consensus document."""

    echo: bytes  # The first bytes of the digest in the request, which match this answer to that request.
    serial: int  # The serial of the consensus that the document contains.
    name: bytes = NO_DOCUMENT_ID
    count: int = 0  # The number of parts in the document. Zero means that the cache has no newer consensus.
    number: int = 0
    data: bytes = b""

    def encode(self) -> bytes:
        place = self.count.to_bytes(2) + self.number.to_bytes(2)
        return self.echo + self.serial.to_bytes(8) + self.name + place + self.data

    @classmethod
    def read(cls, reader: Reader) -> "ConsensusPart":
        echo, serial, name = reader.take(DOCUMENT_ID_SIZE), reader.uint(8), reader.take(DOCUMENT_ID_SIZE)
        count, number = reader.uint(2), reader.uint(2)
        if count > MAX_CONSENSUS_PARTS or number >= max(count, 1):
            raise Malformed("PART message has an invalid part number or count")
        return cls(echo, serial, name, count, number, reader.read_remaining())


@dataclass(frozen=True, slots=True)
class OutagePage:
    """The OUTAGES message, with a bit for each record of one consensus. OUTAGE_ASK is one without bits."""

    digest: bytes
    number: int
    bits: bytes = b""

    @classmethod
    def of(cls, digest: bytes, number: int, are_silent: Sequence[bool]) -> "OutagePage":
        bits = sum(1 << place for place, is_silent in enumerate(are_silent) if is_silent)
        return cls(digest, number, bits.to_bytes(-(-len(are_silent) // 8), "little"))

    @property
    def silent_places(self) -> Iterator[int]:
        """The places of the silent relays among the consensus's records."""
        first, bits = self.number * RELAYS_PER_OUTAGE_PAGE, int.from_bytes(self.bits, "little")
        return (first + place for place in range(bits.bit_length()) if bits >> place & 1)

    def encode(self) -> bytes:
        return self.digest + bytes([self.number]) + self.bits

    @classmethod
    def read(cls, reader: Reader) -> "OutagePage":
        page = cls(reader.take(DIGEST_SIZE), reader.uint(1), reader.read_remaining())
        if 8 * len(page.bits) > RELAYS_PER_OUTAGE_PAGE:
            raise Malformed("OUTAGES message has too many bits")
        return page
