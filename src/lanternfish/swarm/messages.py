"""The messages between a downloader and a seeder on a connection (docs/protocol.md, section 8).

Everything that can be fetched is a numbered parcel: first the parts of the manifest, and then the pieces. A
manifest is therefore transferred like any other content, over many connections at once. A parcel's parity
chunks are requested as a separate parcel, whose number is higher by `PARITY_PARCEL_OFFSET`.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum

from lanternfish.crypto import SIGNATURE_SIZE
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.manifest.manifest import MAX_PIECES_PER_COLLECTION
from lanternfish.manifest.share_uri import MAX_MANIFEST_BYTES
from lanternfish.onion.turns import ALLOWANCE_PARCELS
from lanternfish.swarm import bits
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.parity import PARITY_CHUNKS_PER_PARCEL
from lanternfish.wire.sizes import CHUNK_SIZE, MAX_PARCEL_BYTES, PACKING_LABEL_SIZE

CHUNKS_IN_PARCEL = MAX_PARCEL_BYTES // CHUNK_SIZE
PARITY_PARCEL_OFFSET = 1 << 23
PLAIN_ONLY_FLAG = 1 << 22  # In a WANT, this bit of a parcel's number forbids the seeder to pack the parcel.
# The bitset of all of a parcel's parity chunks. In a downloader's bitsets, the parity chunks follow the data
# chunks.
PARITY_CHUNKS_BITSET = bits.lowest_n_bits(PARITY_CHUNKS_PER_PARCEL) << CHUNKS_IN_PARCEL
# A bitset that names a parcel beyond those of the largest possible collection is malformed.
MAX_PARCELS = MAX_PIECES_PER_COLLECTION + -(-MAX_MANIFEST_BYTES // MAX_PARCEL_BYTES)
MAX_CHUNK_RANGES_PER_MESSAGE = 150
MAX_BITSET_WORDS_PER_MESSAGE = 110
MAX_BITSET_WORDS_IN_GREETING = 50
GREETING_SIZE = 2 + 10 * MAX_BITSET_WORDS_IN_GREETING
DOWNLOAD_TOKEN_SIZE = 8
# A download's first piece is divided into this many shares, each requested in one connection's handshake.
FIRST_PIECE_SHARES = 6
# On full relays, a small collection has a share for as many chunks as a new circuit may send at once.
CHUNKS_PER_SMALL_SHARE, MIN_SHARES, MAX_SHARES = 16, 2, 12
# Each share of the first piece has this many more parity chunks than data chunks. A very small piece relies
# on these to survive loss.
EXTRA_PARITY_CHUNKS_PER_SHARE = 2
MAX_SHARE_CHUNKS = 2 * -(-CHUNKS_IN_PARCEL // FIRST_PIECE_SHARES) + EXTRA_PARITY_CHUNKS_PER_SHARE
FAIR_RATE_STEPS = (2, 4, 8, 16, 32, 64, 128, 256, 512)


class DownloaderMessage(IntEnum):
    """The types of message that a downloader sends to a seeder. They are delivered in order."""

    WANT = 1
    CANCEL = 2
    WATCH = 3  # Asks the seeder to report, on this connection, every change in the pieces that it has.
    INTRODUCE = 5  # Asks the seeder to open another connection.
    HURRY = 7  # Names parcels whose requests the seeder should serve before all others.
    REMARK = 9  # A part of a conversation with a publisher.


class SeederMessage(IntEnum):
    """The types of message that a seeder sends to a downloader. They may be delivered in any order."""

    CHUNK = 1
    PACKED = 8  # A chunk of a packed parcel.
    HAVE = 2
    LACK = 3
    # The seeder is sending these parcels to other downloaders who seed, so the swarm will soon have them.
    TAKEN = 4
    FULL = 5  # The seeder's uplink is the bottleneck, so more connections to it would not be faster.
    REMARK = 9


def manifest_parcel_count(uri: ShareUri) -> int:
    return -(-uri.manifest_size // MAX_PARCEL_BYTES)


def chunk_count(size: int) -> int:
    return -(-size // CHUNK_SIZE)


def shares_if_small(manifest: Manifest) -> int:
    """Returns the shares that a seeder's descriptor suggests, which are none if a download needs a turn."""
    if manifest.piece_count > ALLOWANCE_PARCELS:
        return 0
    shares = math.ceil(chunk_count(manifest.total_bytes) / CHUNKS_PER_SMALL_SHARE)
    return min(max(shares, MIN_SHARES), MAX_SHARES)


# Each chunk's encoded index, and its part of the parcel.
_CHUNK_PLACES = [(i.to_bytes(), slice(i * CHUNK_SIZE, (i + 1) * CHUNK_SIZE)) for i in range(CHUNKS_IN_PARCEL)]


def encode_chunk_messages(
    number: int, parcel: bytes, chunks: int, kind: SeederMessage = SeederMessage.CHUNK
) -> list[bytes]:
    prefix, view = bytes([kind]) + number.to_bytes(3), memoryview(parcel)
    return [
        prefix + index + view[span]
        for start, count in bits.set_bit_runs(chunks)
        for index, span in _CHUNK_PLACES[start : start + count]
    ]


def read_packed_chunk(message: bytes) -> tuple[int, int, bytes, bytes]:
    """Returns the parcel's number, the chunk's index, its bytes and its label. A message fills its cell."""
    chunk_at = 5 + PACKING_LABEL_SIZE
    return int.from_bytes(message[1:4]), message[4], message[chunk_at:], message[5:chunk_at]


def split_data_and_parity(number: int, chunks: int) -> list[tuple[int, int]]:
    """Splits a bitset of data and parity chunks into the separate parcel numbers used on the wire."""
    halves = (
        (number, chunks & ~PARITY_CHUNKS_BITSET),
        (number + PARITY_PARCEL_OFFSET, chunks >> CHUNKS_IN_PARCEL),
    )
    return [half for half in halves if half[1]]


def encode_chunk_range_messages(
    kind: DownloaderMessage, chunks: Iterable[tuple[int, int]]
) -> Iterator[bytes]:
    """Encodes WANT or CANCEL messages, from pairs of a parcel number and a bitset of its chunks."""
    spans = [
        number.to_bytes(3) + bytes([start, count - 1])
        for each in chunks
        for number, members in split_data_and_parity(*each)
        for start, count in bits.set_bit_runs(members)
    ]
    for at in range(0, len(spans), MAX_CHUNK_RANGES_PER_MESSAGE):
        yield bytes([kind]) + b"".join(spans[at : at + MAX_CHUNK_RANGES_PER_MESSAGE])


def read_chunk_ranges(reader: Reader) -> list[tuple[int, int]]:
    spans = []
    while reader.remaining:
        number, start, count = reader.uint(3), reader.uint(1), reader.uint(1) + 1
        if start + count > CHUNKS_IN_PARCEL:
            raise Malformed("range of chunks extends beyond the largest possible parcel")
        spans.append((number, bits.lowest_n_bits(count) << start))
    return spans


def encode_bitset(numbers: int, most_words: int) -> tuple[bytes, int]:
    """Encodes as much of a bitset as fits in `most_words` 64-bit words. Also returns the bits left over."""
    words: list[bytes] = []
    while numbers and len(words) < most_words:
        index = bits.lowest_set_bit(numbers) // 64
        word = numbers >> 64 * index & bits.lowest_n_bits(64)
        words.append(index.to_bytes(2) + word.to_bytes(8))
        numbers ^= word << 64 * index
    return len(words).to_bytes() + b"".join(words), numbers


def read_bitset(reader: Reader) -> int:
    """Decodes a bitset, after checking how much memory it would take."""
    words = [(reader.uint(2), reader.take(8)) for _ in range(reader.uint(1))]
    if any(64 * index >= MAX_PARCELS for index, _ in words):
        raise Malformed("a set names a parcel beyond the largest possible collection")
    packed = bytearray(8 * max((index + 1 for index, _ in words), default=0))
    for index, word in words:
        packed[8 * index : 8 * index + 8] = word[::-1]
    return int.from_bytes(packed, "little")


def round_up_rate(fair_rate: float) -> int:
    """Rounds a rate up to a power of two, so that it reveals little about a user's other connections."""
    return min((step for step in FAIR_RATE_STEPS if step >= fair_rate), default=FAIR_RATE_STEPS[-1])


@dataclass(frozen=True, slots=True)
class FirstPieceShare:
    """A request for one share of a download's first piece, which can be made before the manifest is known."""

    piece: int  # The piece number, which the seeder reduces modulo the number of pieces.
    part: int  # Which share of the piece is requested, from 1 to `parts`.
    parts: int = FIRST_PIECE_SHARES

    def parcel_and_chunks(self, manifest: Manifest) -> tuple[int, int]:
        """Returns the parcel number, and the possibly empty bitset of this share's chunks."""
        if not manifest.piece_count:
            return 0, 0
        piece = self.piece % manifest.piece_count
        count = chunk_count(manifest.parcel_size(piece))
        width = -(-count // self.parts)
        chunks = bits.lowest_n_bits(width) << width * (self.part - 1) & bits.lowest_n_bits(count)
        width += EXTRA_PARITY_CHUNKS_PER_SHARE
        spares = (
            bits.lowest_n_bits(width) << CHUNKS_IN_PARCEL + width * (self.part - 1) & PARITY_CHUNKS_BITSET
        )
        return manifest_parcel_count(manifest.uri) + piece, chunks | spares


@dataclass(frozen=True, slots=True)
class DownloaderHello:
    """The downloader's first message, sent in the handshake so that the seeder can start sending at once."""

    # Identifies the connections of one download to one seeder. It cannot be linked to any other download or
    # seeder.
    token: bytes
    fair_rate: int  # The highest rate that the downloader expects from this connection, in cells per second.
    rtt: float  # The round-trip time of the downloader's own circuit.
    watch: bool
    wants_manifest: bool
    seeds: bool  # Whether the downloader will seed the pieces that it receives.
    # An optional first request, which the seeder serves without waiting for a WANT.
    share: FirstPieceShare | None = None
    wants_voucher: bool = False  # Asks a publisher to greet with its signature, in the manifest's place.

    def encode(self) -> bytes:
        flags = self.watch | self.wants_manifest << 1 | self.seeds << 2 | self.wants_voucher << 3
        hints = (min(value, 0xFFFF).to_bytes(2) for value in (self.fair_rate, round(self.rtt * 10)))
        # Every hello has the same length, because the introduction point can see the length.
        share = self.share or FirstPieceShare(0, 0, 0)
        request = share.piece.to_bytes(3) + bytes([share.parts << 4 | share.part])
        return self.token + b"".join(hints) + flags.to_bytes() + request

    @classmethod
    def decode(cls, encoded: bytes) -> "DownloaderHello":
        reader = Reader(encoded)
        token = reader.take(DOWNLOAD_TOKEN_SIZE)
        fair_rate = reader.uint(2)
        tenths = reader.uint(2)
        flags = reader.uint(1)
        piece, (parts, part) = reader.uint(3), divmod(reader.uint(1), 16)
        is_valid = 1 <= part <= parts and MIN_SHARES <= parts <= MAX_SHARES
        share = FirstPieceShare(piece, part, parts) if is_valid else None
        watch, wants_manifest, seeds, wants_voucher = (bool(flags & flag) for flag in (1, 2, 4, 8))
        return cls(token, fair_rate, tenths / 10, watch, wants_manifest, seeds, share, wants_voucher)


FULL_BITSET = -1  # The bitset that contains every number.


def encode_seeder_greeting(held: int, manifest: bytes = b"") -> bytes:
    """Encodes the seeder's greeting, which lists the parcels that it has.

    Every greeting has the same length, because the rendezvous point can see the length. A very small manifest
    is sent in place of the padding.
    """
    enclosure = manifest if len(manifest) < GREETING_SIZE else b""
    greeting = (
        b"\1" + enclosure
        if held == FULL_BITSET
        else b"\0" + encode_bitset(held, MAX_BITSET_WORDS_IN_GREETING)[0]
    )
    return greeting.ljust(GREETING_SIZE, b"\0")


def read_enclosed_manifest(greeting: bytes, uri: ShareUri) -> bytes:
    """Returns the bytes of a greeting that may be the manifest.

    Only the info hash can confirm that they are.
    """
    return greeting[1 : 1 + uri.manifest_size]


def read_voucher(greeting: bytes) -> bytes:
    """Returns the bytes of a greeting that may be a publisher's signature."""
    return greeting[1 : 1 + SIGNATURE_SIZE]


def read_seeder_greeting(greeting: bytes) -> int:
    reader = Reader(greeting)
    return FULL_BITSET if reader.uint(1) else read_bitset(reader)
