"""The consensus (the signed list of relays for one period), its encoding, and its verification.

A node trusts the authorities in its network file until a majority of them sign a consensus that names their
successors. The header of such a consensus is called a handover. Handovers are sent with later consensuses, so
old network files keep working.
"""

import hashlib
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property

from lanternfish.crypto import SIGNATURE_SIZE
from lanternfish.directory.network import Network
from lanternfish.directory.records import (
    EncodedRelayRecords,
    apply_records_diff,
    decode_relay,
    digest_records,
    encode_records_diff,
)
from lanternfish.directory.relays import Relay
from lanternfish.directory.shared_random import NO_SHARED_RANDOM, SharedRandom
from lanternfish.directory.versions import NO_UPGRADE_ADVICE, UpgradeAdvice
from lanternfish.wire import NO_EXTENSIONS, Extensions, Malformed, Reader

DIGEST_SIZE = 32
RANDOM_COMMITMENT_SIZE = 16
NO_RANDOM_COMMITMENT = bytes(RANDOM_COMMITMENT_SIZE)
MAX_HEADER_EXTENSIONS_SIZE = 1024
# A consensus carries at most this many past changes of the authorities. Network files older than the oldest
# retained change stop working.
MAX_AUTHORITY_HANDOVERS = 64


class SignatureSubject(IntEnum):
    """What an authority's signature applies to: its own vote, or a merged consensus."""

    VOTE = 1
    LIST = 2


def statement_to_sign(subject: SignatureSubject, network: Network, serial: int, digest: bytes) -> bytes:
    """Returns the bytes that an authority signs for a vote or a consensus.

    Two signed statements that differ only in `digest` prove that the authority equivocated.
    """
    return b"lanternfish statement" + bytes([subject]) + network.digest + serial.to_bytes(8) + digest


def encode_successor_network(successor: Network | None) -> bytes:
    return b"\1" + successor.encode() if successor else b"\0"


def read_successor_network(reader: Reader) -> Network | None:
    return Network.read(reader) if reader.uint(1) else None


@dataclass(frozen=True)
class ConsensusHeader:
    """The part of a consensus that the authorities sign. It includes a hash of the relay records."""

    serial: int  # The Unix time at which this consensus's period began.
    network: Network  # The authorities that sign this consensus.
    # The authorities that will sign from the next consensus onwards, or None if they do not change.
    successor: Network | None
    # For each authority, a hash of the random bytes that it will reveal in its next vote.
    commitments: tuple[bytes, ...]
    records_digest: bytes
    advice: UpgradeAdvice = NO_UPGRADE_ADVICE
    extensions: Extensions = NO_EXTENSIONS
    founded: int = 0  # The serial of the network's first consensus that listed any relay.
    shared_random: SharedRandom = NO_SHARED_RANDOM

    @classmethod
    def read(cls, reader: Reader) -> "ConsensusHeader":
        serial, network, successor = reader.uint(8), Network.read(reader), read_successor_network(reader)
        commitments = tuple(reader.take(RANDOM_COMMITMENT_SIZE) for _ in (successor or network).authorities)
        records_digest, advice = reader.take(DIGEST_SIZE), UpgradeAdvice.read(reader)
        extensions = Extensions.read(reader, MAX_HEADER_EXTENSIONS_SIZE)
        founded, shared_random = reader.uint(8), SharedRandom.read(reader)
        return cls(
            serial,
            network,
            successor,
            commitments,
            records_digest,
            advice,
            extensions,
            founded,
            shared_random,
        )

    def encode(self) -> bytes:
        signers = self.network.encode() + encode_successor_network(self.successor)
        start = self.serial.to_bytes(8) + signers + b"".join(self.commitments) + self.records_digest
        end = self.founded.to_bytes(8) + self.shared_random.encode()
        return start + self.advice.encode() + self.extensions.encode() + end

    @cached_property
    def digest(self) -> bytes:
        return hashlib.sha256(self.encode()).digest()

    @property
    def bytes_to_sign(self) -> bytes:
        return statement_to_sign(SignatureSubject.LIST, self.network, self.serial, self.digest)


@dataclass(frozen=True, slots=True)
class SignedHeader:
    """A consensus header together with the authorities' signatures of it."""

    header: ConsensusHeader
    # The signatures, keyed by the signing authority's number.
    signatures: dict[int, bytes] = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> "SignedHeader":
        header = ConsensusHeader.read(reader)
        return cls(header, {reader.uint(1): reader.take(SIGNATURE_SIZE) for _ in range(reader.uint(1))})

    def encode(self) -> bytes:
        signatures = (bytes([seat]) + signature for seat, signature in sorted(self.signatures.items()))
        return self.header.encode() + bytes([len(self.signatures)]) + b"".join(signatures)

    def verify_signatures(self, trusted: Network) -> None:
        members, signed = trusted.authorities, self.header.bytes_to_sign
        if self.header.network != trusted or len(self.signatures) < trusted.majority_size:
            raise Malformed("consensus is not signed by a majority of the trusted authorities")
        for seat, signature in self.signatures.items():
            if seat >= len(members) or not members[seat].key.verify_signature(signed, signature):
                raise Malformed("consensus has an invalid authority signature")


@dataclass(frozen=True, slots=True)
class Consensus:
    """The list of all relays for one period, signed by a majority of the authorities."""

    signed: SignedHeader
    records: EncodedRelayRecords = field(repr=False)
    # The signed headers that changed the set of authorities, oldest first, including this consensus's own.
    handovers: tuple[SignedHeader, ...] = ()

    @classmethod
    def empty(cls, network: Network) -> "Consensus":
        """Returns the empty consensus that a node starts with, and that a new network's votes build on."""
        header = ConsensusHeader(
            0, network, None, (NO_RANDOM_COMMITMENT,) * len(network.authorities), digest_records(())
        )
        return cls(SignedHeader(header, {}), ())

    @property
    def header(self) -> ConsensusHeader:
        return self.signed.header

    @property
    def serial(self) -> int:
        return self.header.serial

    @property
    def recency_key(self) -> tuple[int, bytes]:
        """The key that orders consensuses by age.

        The digest breaks the tie if a dishonest authority gets two consensuses signed in one period.
        """
        return self.header.serial, self.header.digest

    @property
    def next_signers(self) -> Network:
        """The authorities that must sign the next consensus."""
        return self.header.successor or self.header.network

    def build_successor(
        self, signed: SignedHeader, records: EncodedRelayRecords, handovers: tuple[SignedHeader, ...] = ()
    ) -> "Consensus":
        own = (signed,) if signed.header.successor else ()
        return Consensus(signed, records, (self.handovers + handovers + own)[-MAX_AUTHORITY_HANDOVERS:])

    def encode_document(self, since: int = 0, base: EncodedRelayRecords | None = None) -> bytes:
        """Encodes this consensus for a node that holds the serial `since`, as a diff from `base` if given."""
        handovers = [signed for signed in self.handovers if since < signed.header.serial < self.serial]
        headers = bytes([len(handovers)]) + b"".join(signed.encode() for signed in [*handovers, self.signed])
        return headers + bytes([base is not None]) + encode_records_diff(base or (), self.records)

    def parse_and_verify_next(self, document: bytes) -> "Consensus":
        """Parses and verifies a consensus from an untrusted source.

        The result may be older than this consensus.
        """
        reader = Reader(document)
        trusted, serial, handovers = self.next_signers, self.serial, []
        for _ in range(reader.uint(1)):
            signed = SignedHeader.read(reader)
            # Changes of authorities that predate this node's network file are skipped.
            if signed.header.successor and signed.header.network == trusted and signed.header.serial > serial:
                signed.verify_signatures(trusted)
                trusted, serial = signed.header.successor, signed.header.serial
                handovers.append(signed)
        signed = SignedHeader.read(reader)
        signed.verify_signatures(trusted)
        if handovers and signed.header.serial <= serial:
            raise Malformed("consensus is older than the handover to the authorities that signed it")
        records = apply_records_diff(self.records if reader.uint(1) else (), reader)
        if digest_records(records) != signed.header.records_digest:
            raise Malformed("relay records do not match the digest in the signed header")
        return self.build_successor(signed, records, tuple(handovers))


def decode_relay_records(records: EncodedRelayRecords, known: dict[bytes, Relay]) -> dict[bytes, Relay]:
    """Returns the parsed relay for each record, reusing the entries that are already in `known`."""
    return {record: known.get(record) or decode_relay(record) for record in records}
