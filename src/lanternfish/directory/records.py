"""Encodes a relay's consensus record, and the diff between two lists of records.

A record starts with the relay's key, so a list is simply its records in sorted order. Diffs operate on the
encoded bytes, so following the consensus costs nothing for the relays that did not change. Unknown flags and
extensions are preserved, because the authorities' signatures cover them too.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import replace

from lanternfish.crypto import KEY_SIZE
from lanternfish.directory.addresses import is_ipv6, pack_address, read_address
from lanternfish.directory.relays import Relay, Side
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS, ProtocolVersionRange
from lanternfish.wire import Extensions, Malformed, Reader

MAX_RELAYS_IN_CONSENSUS = 12_000
FAMILY_ID_SIZE = 8
MAX_ENCODABLE_RELAY_CAPACITY = 2**32 - 1

# Extension types below this number are declared by the relay itself. The other types are assigned by the
# authorities.
FIRST_AUTHORITY_EXTENSION_TYPE = 128
# The limit on a relay's self-declared extensions. With 3,000 relays all at the limit, the consensus is still
# under 400 KB.
MAX_CLAIMS_SIZE = 76
MAX_EXTENSIONS_SIZE = 112

SEED_SIDE_FLAG, STABLE_FLAG, IPV6_FLAG, SECOND_ADDRESS_FLAG, FAMILY_FLAG = (1 << bit for bit in range(5))
# These flag bits are reserved for later versions, which must not let them change a record's layout.
RESERVED_FLAG_BITS = (32, 64, 128)
# The position in a record of the flags and the capacity, which are the only fields that change often.
FLAGS_AND_CAPACITY_SLICE = slice(KEY_SIZE, KEY_SIZE + 5)

EncodedRelayRecords = tuple[bytes, ...]


def encode_relay(relay: Relay) -> bytes:
    flags = (
        SEED_SIDE_FLAG * (relay.side is Side.SEED)
        | STABLE_FLAG * relay.stable
        | IPV6_FLAG * is_ipv6(relay.address)
        | SECOND_ADDRESS_FLAG * (relay.address6 is not None)
        | FAMILY_FLAG * bool(relay.family)
        | relay.unknown_flags
    )
    rating = bytes([flags]) + relay.capacity.to_bytes(4)
    addresses = b"".join(map(pack_address, relay.addresses))
    start = relay.key + rating + relay.protocols.encode()
    return start + addresses + relay.family + relay.extensions.encode()


def decode_relay(record: bytes) -> Relay:
    reader = Reader(record)
    key, flags, capacity = reader.take(KEY_SIZE), reader.uint(1), reader.uint(4)
    protocols = ProtocolVersionRange.read(reader)
    address = read_address(reader, bool(flags & IPV6_FLAG))
    address6 = read_address(reader, True) if flags & SECOND_ADDRESS_FLAG else None
    family = reader.take(FAMILY_ID_SIZE if flags & FAMILY_FLAG else 0)
    extensions = Extensions.read(reader, MAX_EXTENSIONS_SIZE)
    if reader.remaining or not capacity or (flags & IPV6_FLAG and address6):
        raise Malformed("relay record has trailing bytes, zero capacity, or two IPv6 addresses")
    return Relay(
        key=key,
        address=address,
        side=Side.SEED if flags & SEED_SIDE_FLAG else Side.DOWNLOAD,
        capacity=capacity,
        family=family,
        stable=bool(flags & STABLE_FLAG),
        address6=address6,
        protocols=protocols,
        unknown_flags=flags & sum(RESERVED_FLAG_BITS),
        extensions=extensions,
    )


def self_declared_fields(relay: Relay) -> Relay:
    """Returns the relay's record without the flags and extensions that only authorities may assign.

    An authority copies a relay's self-declared fields into its vote even if it does not understand them. It
    must not copy the other fields, or a relay could grant itself whatever privilege a later version attaches
    to them.
    """
    claimed = {
        kind: value for kind, value in relay.extensions.items() if kind < FIRST_AUTHORITY_EXTENSION_TYPE
    }
    return replace(relay, unknown_flags=0, extensions=Extensions(claimed))


def _take_record(reader: Reader) -> bytes:
    start = reader.take(KEY_SIZE + 1)
    flags = start[-1]
    addresses = (18 if flags & IPV6_FLAG else 6) + (18 if flags & SECOND_ADDRESS_FLAG else 0)
    fixed = (
        FLAGS_AND_CAPACITY_SLICE.stop
        + len(SUPPORTED_PROTOCOL_VERSIONS)
        + addresses
        + (FAMILY_ID_SIZE if flags & FAMILY_FLAG else 0)
    )
    return start + reader.take(fixed - len(start)) + Extensions.read(reader, MAX_EXTENSIONS_SIZE).encode()


def records_by_relay_key(records: Sequence[bytes]) -> dict[bytes, bytes]:
    return {record[:KEY_SIZE]: record for record in records}


def digest_records(records: EncodedRelayRecords) -> bytes:
    return hashlib.sha256(b"".join(records)).digest()


def encode_records_diff(old: EncodedRelayRecords, new: EncodedRelayRecords) -> bytes:
    """Encodes the diff from `old` to `new`.

    The diff has three counted sections: the positions to remove, the positions with new flags or capacity,
    and the records to add.
    """
    unmatched = records_by_relay_key(new)
    removed, rerated = [], []
    for position, before in enumerate(old):
        after = unmatched.get(before[:KEY_SIZE])
        if after is None or after[FLAGS_AND_CAPACITY_SLICE.stop :] != before[FLAGS_AND_CAPACITY_SLICE.stop :]:
            removed.append(position.to_bytes(2))
            continue
        del unmatched[before[:KEY_SIZE]]
        if after != before:
            rerated.append(position.to_bytes(2) + after[FLAGS_AND_CAPACITY_SLICE])
    return b"".join(len(run).to_bytes(2) + b"".join(run) for run in (removed, rerated, unmatched.values()))


def apply_records_diff(old: EncodedRelayRecords, reader: Reader) -> EncodedRelayRecords:
    kept = dict(enumerate(old))
    try:
        for _ in range(reader.uint(2)):
            del kept[reader.uint(2)]
        for _ in range(reader.uint(2)):
            before = kept[position := reader.uint(2)]
            kept[position] = before[:KEY_SIZE] + reader.take(5) + before[FLAGS_AND_CAPACITY_SLICE.stop :]
    except KeyError:
        raise Malformed("consensus diff refers to a record that is not in the base consensus") from None
    records = list(kept.values())
    records += [_take_record(reader) for _ in range(reader.uint(2))]
    if len(records) > MAX_RELAYS_IN_CONSENSUS or len(records_by_relay_key(records)) < len(records):
        raise Malformed("consensus has too many relays, or lists one relay twice")
    return tuple(sorted(records))
