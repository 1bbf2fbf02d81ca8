"""A relay as bytes, and the difference between two lists of such records.

A record starts with the relay's key, so a list is simply its records in sorted order. Differences work on
the bytes alone: following the list costs nothing for the relays that did not change.
"""

import hashlib
from collections.abc import Sequence

from lanternfish.crypto import KEY_SIZE
from lanternfish.directory.addresses import is_ipv6, pack_address, read_address
from lanternfish.directory.relays import PLACE_SIZE, Relay, Side
from lanternfish.wire import Malformed, Reader

MAX_RELAYS = 12_000
FAMILY_SIZE = 8
MAX_CAPACITY = 2**32 - 1

SEED, STABLE, IPV6, SECOND_ADDRESS, FAMILY = (1 << bit for bit in range(5))
RATING = slice(KEY_SIZE, KEY_SIZE + 5)  # the flags and the capacity: all that changes often

Records = tuple[bytes, ...]


def encode_relay(relay: Relay) -> bytes:
    flags = (
        SEED * (relay.side is Side.SEED)
        | STABLE * relay.stable
        | IPV6 * is_ipv6(relay.address)
        | SECOND_ADDRESS * (relay.address6 is not None)
        | FAMILY * bool(relay.family)
    )
    rating = bytes([flags]) + relay.capacity.to_bytes(4)
    addresses = b"".join(map(pack_address, relay.addresses))
    return relay.key + rating + relay.place.ljust(PLACE_SIZE, b"\0") + addresses + relay.family


def decode_relay(record: bytes) -> Relay:
    reader = Reader(record)
    key, flags, capacity = reader.take(KEY_SIZE), reader.uint(1), reader.uint(4)
    if len(record) != _size(flags) or not capacity:
        raise Malformed("not a relay")
    place, address = reader.take(PLACE_SIZE), read_address(reader, bool(flags & IPV6))
    address6 = read_address(reader, True) if flags & SECOND_ADDRESS else None
    side = Side.SEED if flags & SEED else Side.DOWNLOAD
    return Relay(key, address, side, capacity, reader.rest(), place, bool(flags & STABLE), address6)


def _size(flags: int) -> int:
    if flags >= 2 * FAMILY or (flags & IPV6 and flags & SECOND_ADDRESS):
        raise Malformed("unknown flags")
    addresses = (18 if flags & IPV6 else 6) + (18 if flags & SECOND_ADDRESS else 0)
    return RATING.stop + PLACE_SIZE + addresses + (FAMILY_SIZE if flags & FAMILY else 0)


def by_key(records: Sequence[bytes]) -> dict[bytes, bytes]:
    return {record[:KEY_SIZE]: record for record in records}


def digest_records(records: Records) -> bytes:
    return hashlib.sha256(b"".join(records)).digest()


def difference(old: Records, new: Records) -> bytes:
    """Three counted runs: positions in `old` to remove, positions with a new rating, and records to add."""
    unmatched = by_key(new)
    removed, rerated = [], []
    for position, before in enumerate(old):
        after = unmatched.get(before[:KEY_SIZE])
        if after is None or after[RATING.stop :] != before[RATING.stop :]:
            removed.append(position.to_bytes(2))
            continue
        del unmatched[before[:KEY_SIZE]]
        if after != before:
            rerated.append(position.to_bytes(2) + after[RATING])
    return b"".join(len(run).to_bytes(2) + b"".join(run) for run in (removed, rerated, unmatched.values()))


def apply_difference(old: Records, reader: Reader) -> Records:
    kept = dict(enumerate(old))
    try:
        for _ in range(reader.uint(2)):
            del kept[reader.uint(2)]
        for _ in range(reader.uint(2)):
            before = kept[position := reader.uint(2)]
            kept[position] = before[:KEY_SIZE] + reader.take(5) + before[RATING.stop :]
    except KeyError:
        raise Malformed("no such relay") from None
    records = list(kept.values())
    for _ in range(reader.uint(2)):
        start = reader.take(KEY_SIZE + 1)
        records.append(start + reader.take(_size(start[-1]) - len(start)))
    if len(records) > MAX_RELAYS or len(by_key(records)) < len(records):
        raise Malformed("too many relays, or one twice")
    return tuple(sorted(records))
