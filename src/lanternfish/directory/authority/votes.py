"""The format of an authority's vote, and the pure function that merges votes into the next consensus.

Every authority has an opinion on every relay. That opinion is its vote, or the previous consensus if the
authority did not vote. Facts need a majority of all authorities, and numbers are their median. Whatever a
minority says or omits, the outcome therefore lies between the opinions of honest authorities.

Flags and extensions are merged without interpreting them, so authorities that run different versions still
compute the same consensus.
"""

import hashlib
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from statistics import median_low
from typing import TypeVar

from lanternfish.directory.consensus import (
    COUNTER_EXTENSION_TYPE,
    DIGEST_SIZE,
    MAX_HEADER_EXTENSIONS_SIZE,
    NO_RANDOM_COMMITMENT,
    RANDOM_COMMITMENT_SIZE,
    VOUCHED_FOR_EXTENSION_TYPE,
    Consensus,
    ConsensusHeader,
    encode_successor_network,
    read_successor_network,
)
from lanternfish.directory.network import Network
from lanternfish.directory.records import (
    MAX_EXTENSIONS_SIZE,
    MAX_RELAYS_IN_CONSENSUS,
    RESERVED_FLAG_BITS,
    EncodedRelayRecords,
    apply_records_diff,
    decode_relay,
    digest_records,
    encode_records_diff,
    encode_relay,
    records_by_relay_key,
    self_declared_fields,
)
from lanternfish.directory.relays import Relay, Side, ownership_groups
from lanternfish.directory.shared_random import SHARED_RANDOM_SIZE, SharedRandom
from lanternfish.directory.versions import NO_UPGRADE_ADVICE, UpgradeAdvice
from lanternfish.wire import NO_EXTENSIONS, Extensions, Malformed, Reader

# One vote changes at most this many relay records, to keep it small. Further changes wait for the next vote.
MAX_CHANGES_PER_VOTE = 480

HashableT = TypeVar("HashableT", bound=Hashable)


@dataclass(frozen=True, slots=True)
class Vote:
    """One authority's proposal for the next consensus, with its contribution to the shared random value."""

    records: EncodedRelayRecords = field(
        repr=False
    )  # The records of the relays that the voting authority wants listed.
    reveal: bytes  # The random bytes that the authority committed to in the previous consensus.
    commitment: bytes
    successor: Network | None = None
    advice: UpgradeAdvice = NO_UPGRADE_ADVICE
    extensions: Extensions = NO_EXTENSIONS  # Proposed extension fields for the consensus header.

    def encode(self, base: Consensus) -> bytes:
        start = base.serial.to_bytes(8) + base.header.digest + self.reveal + self.commitment
        proposals = encode_successor_network(self.successor) + self.advice.encode() + self.extensions.encode()
        return start + proposals + encode_records_diff(base.records, self.records)

    @classmethod
    def decode(cls, encoded: bytes, base: Consensus) -> "Vote":
        reader = Reader(encoded)
        if (reader.uint(8), reader.take(DIGEST_SIZE)) != (base.serial, base.header.digest):
            raise Malformed("vote is based on a different consensus from ours")
        reveal = reader.take(RANDOM_COMMITMENT_SIZE)
        commitment = reader.take(RANDOM_COMMITMENT_SIZE)
        successor = read_successor_network(reader)
        advice, extensions = UpgradeAdvice.read(reader), Extensions.read(reader, MAX_HEADER_EXTENSIONS_SIZE)
        records = apply_records_diff(base.records, reader)
        for record in set(records).difference(base.records):
            decode_relay(record)
        return cls(records, reveal, commitment, successor, advice, extensions)


def limit_vote_changes(
    base: EncodedRelayRecords, opinion: EncodedRelayRecords, serial: int = 0
) -> EncodedRelayRecords:
    """Limits a vote to `MAX_CHANGES_PER_VOTE` changes, preferring relays that joined or left.

    The changes are chosen in an order that is different for each `serial` but the same for every authority.
    An outvoted authority repeats its opinion for ever, and its changes must not crowd out the others.
    """
    listed, wanted = records_by_relay_key(base), records_by_relay_key(opinion)
    changed = [key for key in listed | wanted if listed.get(key) != wanted.get(key)]
    changed.sort(
        key=lambda key: (key in listed and key in wanted, hashlib.sha256(serial.to_bytes(8) + key).digest())
    )
    for key in changed[MAX_CHANGES_PER_VOTE:]:
        wanted[key] = listed.get(key, b"")
    return tuple(sorted(filter(None, wanted.values())))


def hash_commitment(reveal: bytes) -> bytes:
    return hashlib.sha256(b"lanternfish commitment" + reveal).digest()[:RANDOM_COMMITMENT_SIZE]


def merge_votes(
    base: Consensus, votes: Mapping[int, Vote], serial: int
) -> tuple[ConsensusHeader, EncodedRelayRecords]:
    """Computes the consensus that follows `base`, from the votes keyed by authority number."""
    network = base.next_signers
    seats = range(len(network.authorities))
    listed = records_by_relay_key(base.records)
    opinions = [records_by_relay_key(votes[seat].records) if seat in votes else listed for seat in seats]

    settled: list[bytes] = []
    arrivals: list[Relay] = []
    for key in sorted(set().union(*opinions), key=lambda key: (key not in listed, key)):
        before, voted = listed.get(key), [opinion.get(key) for opinion in opinions]
        if before and voted.count(before) >= network.majority_size:
            settled.append(before)
            continue
        incumbent = decode_relay(before) if before else None
        relay = _merge_relay(incumbent, [decode_relay(record) for record in voted if record], network)
        if (
            relay
            and incumbent
            and ownership_groups(relay, network.testing) == ownership_groups(incumbent, network.testing)
        ):
            settled.append(encode_relay(relay))
        elif relay:
            arrivals.append(relay)
    records = tuple(sorted(settled + _without_side_conflicts(arrivals, settled, network.testing)))

    successor = _majority_value((vote.successor for vote in votes.values()), network)
    if successor:
        commitments = (NO_RANDOM_COMMITMENT,) * len(successor.authorities)
    else:
        commitments = tuple(
            votes[seat].commitment if seat in votes else NO_RANDOM_COMMITMENT for seat in seats
        )
    proposals: list[Vote | ConsensusHeader] = [votes.get(seat, base.header) for seat in seats]
    advice = UpgradeAdvice(
        recommended=median_low(proposal.advice.recommended for proposal in proposals),
        required=median_low(proposal.advice.required for proposal in proposals),
    )
    extensions = _merge_extensions(
        base.header.extensions,
        [proposal.extensions for proposal in proposals],
        network,
        MAX_HEADER_EXTENSIONS_SIZE,
    )
    if all(seat in votes and VOUCHED_FOR_EXTENSION_TYPE in votes[seat].extensions for seat in seats):
        # The counter then catches up with the date, and so passes that of any list which every node has lost.
        counter = max(base.header.counter + 1, serial).to_bytes(8)
        if extensions.get(COUNTER_EXTENSION_TYPE) == (base.header.counter + 1).to_bytes(8):
            extensions |= {COUNTER_EXTENSION_TYPE: counter}
    founded = min(base.header.founded, serial) or (serial if records else 0)
    shared_random = _next_shared_random(base, votes, serial)
    header = ConsensusHeader(
        serial,
        network,
        successor,
        commitments,
        digest_records(records),
        advice,
        extensions,
        founded,
        shared_random,
    )
    return header, records


def _next_shared_random(base: Consensus, votes: Mapping[int, Vote], serial: int) -> SharedRandom:
    """Adds a new shared random value, if one is due and a majority have revealed their random bytes."""
    reveals = [
        vote.reveal
        for seat, vote in sorted(votes.items())
        if hash_commitment(vote.reveal) == base.header.commitments[seat]
    ]
    if len(reveals) < base.next_signers.majority_size:
        return base.header.shared_random
    value = hashlib.sha256(b"lanternfish shared random" + b"".join(reveals)).digest()[:SHARED_RANDOM_SIZE]
    return base.header.shared_random.with_next_value(value, serial)


def _majority_value(values: Iterable[HashableT], network: Network) -> HashableT | None:
    return next((value for value, count in Counter(values).items() if count >= network.majority_size), None)


def _merge_relay(incumbent: Relay | None, vouched: list[Relay], network: Network) -> Relay | None:
    side = incumbent.side if incumbent else _majority_value((relay.side for relay in vouched), network)
    vouched = [relay for relay in vouched if relay.side is side]
    if side is None or len(vouched) < network.majority_size:
        return None
    # A relay that has moved keeps its old address and family until a majority of the authorities agree on the
    # new ones.
    old = (incumbent.address, incumbent.family) if incumbent else None
    description = _majority_value(((relay.address, relay.family) for relay in vouched), network) or old
    protocols = _majority_value((relay.protocols for relay in vouched), network)
    protocols = protocols or (incumbent.protocols if incumbent else None)
    if description is None or protocols is None:
        return None
    # A new relay is listed only if a majority agree on its extensions. It has no earlier record to fall back
    # on, so one dishonest authority could otherwise have it listed without its onion key.
    if (
        not incumbent
        and _majority_value((self_declared_fields(relay).extensions for relay in vouched), network) is None
    ):
        return None
    address, family = description
    silent = [0] * (len(network.authorities) - len(vouched))
    return Relay(
        key=vouched[0].key,
        address=address,
        side=side,
        capacity=median_low([relay.capacity for relay in vouched] + silent),
        family=family,
        stable=sum(relay.stable for relay in vouched) >= network.majority_size,
        address6=_majority_value((relay.address6 for relay in vouched if relay.address == address), network),
        protocols=protocols,
        unknown_flags=sum(
            flag
            for flag in RESERVED_FLAG_BITS
            if _majority_value((relay.unknown_flags & flag for relay in vouched), network)
        ),
        extensions=_merge_extensions(
            incumbent.extensions if incumbent else NO_EXTENSIONS,
            [relay.extensions for relay in vouched],
            network,
            MAX_EXTENSIONS_SIZE,
        ),
    )


def _merge_extensions(
    old: Extensions, voted: list[Extensions], network: Network, max_size: int
) -> Extensions:
    """Gives each extension the value, or the absence, that a majority voted for.

    An extension without a majority keeps its old value.
    """
    merged = NO_EXTENSIONS
    for kind in sorted(set(old).union(*voted)):
        value, count = Counter(extensions.get(kind) for extensions in voted).most_common(1)[0]
        if count < network.majority_size:
            value = old.get(kind)
        if value is not None and (merged | {kind: value}).size <= max_size:
            merged |= {kind: value}
    return merged


def _without_side_conflicts(arrivals: list[Relay], settled: list[bytes], testing: bool) -> list[bytes]:
    """Filters out new relays that would put one operator on both the download and the seed side.

    No honest authority votes for such a pair of relays, but two authorities might each vote for one of them.
    """
    if not arrivals:
        return []
    sides: dict[bytes, Side] = {}
    for relay in map(decode_relay, settled):
        sides.update(dict.fromkeys(ownership_groups(relay, testing), relay.side))
    admitted = []
    for relay in arrivals[: MAX_RELAYS_IN_CONSENSUS - len(settled)]:
        if all(sides.get(owner, relay.side) is relay.side for owner in ownership_groups(relay, testing)):
            sides.update(dict.fromkeys(ownership_groups(relay, testing), relay.side))
            admitted.append(encode_relay(relay))
    return admitted
