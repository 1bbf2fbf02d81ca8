"""The consensus (the signed list of relays for one period), its encoding, and its verification.

A node trusts the authorities in its network file until a majority of them sign a consensus that names their
successors. The header of such a consensus is called a handover. Handovers are sent with later consensuses, so
old network files keep working.

Consensuses are ordered by the set that signed them first, and then by a counter. A handover is therefore a
consensus like any other until its successors have signed one, and publishing it late takes nobody back.
Serials are only dates, so a consensus that was signed under a wrong clock is superseded like any other.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import cached_property

from lanternfish.crypto import SIGNATURE_SIZE
from lanternfish.directory.network import Network, is_same_network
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
# A sequence of consensuses may have been abandoned if another one has gone on for this much longer.
ABANDONED_AFTER_S = 3 * 3600

# The header's extensions: its counter, the digest of the handovers before it, and the highest serial of any
# earlier consensus, which is present only while that serial lies in the future.
COUNTER_EXTENSION_TYPE, HANDOVERS_EXTENSION_TYPE, FURTHEST_SERIAL_EXTENSION_TYPE = 1, 2, 3
# An empty extension, by which a vote says that the relays have no later consensus than the one it builds on.
VOUCHED_FOR_EXTENSION_TYPE = 4


class SignatureSubject(IntEnum):
    """What an authority's signature applies to: its own vote, a merged consensus, or its bans."""

    VOTE = 1
    LIST = 2
    BANS = 3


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

    serial: int  # The Unix time at which this consensus's period began, by its signers' clocks.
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

    @cached_property
    def counter(self) -> int:
        """A number that is one higher than the previous consensus's.

        A stored list may have none. The serial then stands in for it, and the count goes on from there.
        """
        counter = self.extensions.get(COUNTER_EXTENSION_TYPE)
        return self.serial if counter is None else int.from_bytes(counter[:8])

    @property
    def furthest_serial(self) -> int:
        """The highest serial of this consensus and all earlier ones."""
        return max(self.serial, int.from_bytes(self.extensions.get(FURTHEST_SERIAL_EXTENSION_TYPE, b"")[:8]))

    @property
    def recency_key(self) -> tuple[int, int, bytes]:
        """The key that orders the consensuses of one set of authorities.

        The digest breaks the tie if a dishonest authority gets two consensuses signed in one period.
        """
        return self.counter, self.serial, self.digest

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

    @property
    def is_signed_by_successor(self) -> bool:
        """Whether this is a handover whose signers include a majority of the set that takes over."""
        successor, members = self.header.successor, self.header.network.authorities
        signers = [member.key for seat, member in enumerate(members) if seat in self.signatures]
        return successor is not None and (
            sum(member.key in signers for member in successor.authorities) >= successor.majority_size
        )

    def verify_signatures(self, trusted: Network) -> None:
        members, signed = trusted.authorities, self.header.bytes_to_sign
        if self.header.network != trusted or len(self.signatures) < trusted.majority_size:
            raise Malformed("consensus is not signed by a majority of the trusted authorities")
        for seat, signature in self.signatures.items():
            if seat >= len(members) or not members[seat].key.verify_signature(signed, signature):
                raise Malformed("consensus has an invalid authority signature")


def read_signed_headers(reader: Reader) -> list[SignedHeader]:
    """Reads the unverified headers at the start of a document: its handovers, and last its own."""
    return [SignedHeader.read(reader) for _ in range(reader.uint(1) + 1)]


def digest_handovers(handovers: Sequence[SignedHeader]) -> bytes:
    return hashlib.sha256(b"".join(signed.header.digest for signed in handovers)).digest()


def _find_history(header: ConsensusHeader, handovers: Sequence[SignedHeader]) -> Sequence[SignedHeader]:
    """Returns the consecutive handovers whose digest the header contains, or none if there are no such."""
    wanted = header.extensions.get(HANDOVERS_EXTENSION_TYPE)
    runs = (handovers[start:end] for end in range(len(handovers), 0, -1) for start in range(end))
    return next((run for run in runs if digest_handovers(run) == wanted), ()) if wanted else ()


@dataclass(frozen=True)
class Consensus:
    """The list of all relays for one period, signed by a majority of the authorities."""

    signed: SignedHeader
    records: EncodedRelayRecords = field(repr=False)
    # The signed headers that changed the set of authorities, oldest first, including this consensus's own.
    handovers: tuple[SignedHeader, ...] = ()
    # Whether this is a handover that was accepted on the word of its successors, and not that of its signers.
    is_introduction: bool = field(default=False, compare=False)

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

    @cached_property
    def lacks_handovers(self) -> bool:
        """Whether the header names earlier handovers that this node has not received."""
        return HANDOVERS_EXTENSION_TYPE in self.header.extensions and not _find_history(
            self.header, self.handovers
        )

    def supersedes(self, held: "Consensus") -> bool:
        """Whether a node that holds the other consensus must replace it with this one.

        Whatever a set signs supersedes all that its predecessors sign, so a replacement is never undone.
        """
        if held.serial and self.header.network != held.header.network:
            return any(signed.header.network == held.header.network for signed in self.earlier_handovers)
        return not held.serial or self.header.recency_key > held.header.recency_key

    def outlasts(self, other: "Consensus") -> bool:
        """Whether this consensus is dated hours after the other and all its predecessors.

        It then cannot be one of those predecessors, whatever its counter. The counter is lower if every
        authority and relay has lost its latest consensuses.
        """
        is_later = self.serial > other.header.furthest_serial + ABANDONED_AFTER_S
        return is_later and self.header.network == other.header.network

    def is_newer_for_user(self, held: "Consensus", unix_time: float) -> bool:
        """Like `supersedes`, but prefers the sequence that goes on, if the user's clock bears that out."""
        for one, other in (self, held), (held, self):
            has_stopped = other.header.furthest_serial + ABANDONED_AFTER_S < unix_time
            if one.outlasts(other) and has_stopped and one.serial < unix_time + ABANDONED_AFTER_S:
                return one is self
        return self.supersedes(held)

    @property
    def next_signers(self) -> Network:
        """The authorities that must sign the next consensus."""
        return self.header.successor or self.header.network

    @property
    def earlier_handovers(self) -> tuple[SignedHeader, ...]:
        """The handovers that led to the set which signed this consensus."""
        return self.handovers[:-1] if self.header.successor else self.handovers

    def is_of_network(self, named: Network) -> bool:
        """Whether a network file names any of the sets of authorities that have led to this consensus."""
        sets = [*(signed.header.network for signed in self.handovers), self.next_signers]
        return any(is_same_network(one, named) for one in sets)

    def build_successor(
        self, signed: SignedHeader, records: EncodedRelayRecords, handovers: tuple[SignedHeader, ...] = ()
    ) -> "Consensus":
        own = (signed,) if signed.header.successor else ()
        return Consensus(signed, records, (self.handovers + handovers + own)[-MAX_AUTHORITY_HANDOVERS:])

    def encode_document(self, since: int = 0, base: EncodedRelayRecords | None = None) -> bytes:
        """Encodes this consensus for a node that holds the serial `since`, as a diff from `base` if given."""
        handovers = [signed for signed in self.handovers if since < signed.header.serial]
        if self.signed in handovers:
            handovers.remove(self.signed)
        headers = bytes([len(handovers)]) + b"".join(signed.encode() for signed in [*handovers, self.signed])
        return headers + bytes([base is not None]) + encode_records_diff(base or (), self.records)

    def parse_and_verify_next(self, document: bytes) -> "Consensus":
        """Parses and verifies a consensus from an untrusted source.

        The result may be older than this consensus.
        """
        if self.header.successor and self._is_passed_over_in(read_signed_headers(Reader(document))):
            trusted = self.next_signers if self.is_introduction else self.header.network
            known = () if self.is_introduction else self.earlier_handovers
            before = Consensus(Consensus.empty(trusted).signed, self.records, known)
            return before._verify_next(document, takes_introduction=self.is_introduction)
        return self._verify_next(document, takes_introduction=not self.serial)

    def _is_passed_over_in(self, headers: list[SignedHeader]) -> bool:
        """Whether this handover's signers went on without it, as they do if it was withheld from them."""
        return any(one.header.network == self.header.network and one.header != self.header for one in headers)

    def _verify_next(self, document: bytes, takes_introduction: bool) -> "Consensus":
        reader = Reader(document)
        *offered, signed = read_signed_headers(reader)
        trusted, handovers = self.next_signers, list[SignedHeader]()
        followed = {handover.header.digest for handover in self.handovers}
        for handover in offered:
            header = handover.header
            if header.successor and header.network == trusted and header.digest not in followed:
                handover.verify_signatures(trusted)
                trusted = header.successor
                followed.add(header.digest)
                handovers.append(handover)
        # A node that joins with the new network file cannot check the old set, and takes the new set's word.
        is_introduction = (
            takes_introduction and signed.header.successor == trusted and signed.is_signed_by_successor
        )
        signed.verify_signatures(signed.header.network if is_introduction else trusted)
        if handovers and signed.header.recency_key[:2] <= handovers[-1].header.recency_key[:2]:
            raise Malformed("consensus is older than the handover to the authorities that signed it")
        if signed.header.digest in followed:
            raise Malformed("consensus is a handover that has already been followed")
        records = apply_records_diff(self.records if reader.uint(1) else (), reader)
        if digest_records(records) != signed.header.records_digest:
            raise Malformed("relay records do not match the digest in the signed header")
        verified = self.build_successor(signed, records, tuple(handovers))
        return replace(
            verified._with_history(offered)._with_unnamed_history(offered), is_introduction=is_introduction
        )

    def with_history_of(self, other: "Consensus") -> "Consensus":
        """Adds the earliest handovers of another consensus, which may be older than this one."""
        return self._with_unnamed_history(list(other.handovers))

    def _with_history(self, offered: list[SignedHeader]) -> "Consensus":
        """Adds the handovers that predate this node's network file, if the header vouches for them.

        The node has no use for them itself, but passes them on to nodes with older network files.
        """
        if not self.lacks_handovers or len(offered) > MAX_AUTHORITY_HANDOVERS:
            return self
        history = _find_history(self.header, offered)
        for signed in history:
            signed.verify_signatures(signed.header.network)
        known = {signed.header.digest for signed in history}
        later = [signed for signed in self.handovers if signed.header.digest not in known]
        return Consensus(self.signed, self.records, (*history, *later)[-MAX_AUTHORITY_HANDOVERS:])

    def _with_unnamed_history(self, offered: list[SignedHeader]) -> "Consensus":
        """Adds still earlier handovers, each of which a majority of the set that took over has signed.

        No header names those of earlier releases until a majority of the authorities hold them.
        """
        handovers = self.handovers
        for signed in reversed(offered) if not self.lacks_handovers else ():
            sets = [*(each.header.network for each in handovers), self.next_signers]
            is_previous = signed.header.successor == sets[0] and signed.header.network not in sets
            if is_previous and signed.is_signed_by_successor and len(handovers) < MAX_AUTHORITY_HANDOVERS:
                signed.verify_signatures(signed.header.network)
                handovers = (signed, *handovers)
        return self if handovers is self.handovers else replace(self, handovers=handovers)


def decode_relay_records(records: EncodedRelayRecords, known: dict[bytes, Relay]) -> dict[bytes, Relay]:
    """Returns the parsed relay for each record, reusing the entries that are already in `known`."""
    return {record: known.get(record) or decode_relay(record) for record in records}
