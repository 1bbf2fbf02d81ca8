"""What a downloader and a seeder say over a connection (docs/protocol.md, section 8).

Everything that can be fetched is a numbered parcel: first the parts of the manifest, then the pieces.
So a manifest travels like any content, over many connections at once. A parcel's parity chunks travel as a
parcel of their own, whose number is `PARITY_PARCEL_OFFSET` higher.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum

from lanternfish.manifest import Manifest, ShareUri
from lanternfish.swarm import bits
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.parity import PARITY_CHUNKS
from lanternfish.wire.sizes import CHUNK, MAX_PARCEL

CHUNKS_IN_PARCEL = MAX_PARCEL // CHUNK
PARITY_PARCEL_OFFSET = 1 << 23
# In a downloader's sets of chunks, the parcel's parity chunks follow its own. These are all of them.
PARITY_SET = bits.first(PARITY_CHUNKS) << CHUNKS_IN_PARCEL
SPANS_IN_MESSAGE = 150
WORDS_IN_MESSAGE = 110
WORDS_IN_GREETING = 50
GREETING_SIZE = 2 + 10 * WORDS_IN_GREETING
DOWNLOAD_TOKEN_SIZE = 8
FIRST_PIECE_SHARES = 6  # of a first piece
EXTRA_PARITY_CHUNKS_PER_SHARE = 2  # in each share, beyond its number of chunks. A tiny piece depends on these
MAX_SHARE_CHUNKS = 2 * -(-CHUNKS_IN_PARCEL // FIRST_PIECE_SHARES) + EXTRA_PARITY_CHUNKS_PER_SHARE
FAIR_RATE_STEPS = (2, 4, 8, 16, 32, 64, 128, 256, 512)


class DownloaderMessage(IntEnum):
    """From downloader to seeder, in order."""

    WANT = 1
    CANCEL = 2
    WATCH = 3  # tell me, on this connection, whenever your holdings change
    INTRODUCE = 5  # earlier releases also send 4, which is ignored


class SeederMessage(IntEnum):
    """From seeder to downloader, in any order."""

    CHUNK = 1
    HAVE = 2
    LACK = 3
    TAKEN = 4  # I am sending these to downloaders who seed, so they will soon be in the swarm
    FULL = 5  # my uplink is the limit, so more connections would bring you nothing


def manifest_parts(uri: ShareUri) -> int:
    return -(-uri.manifest_size // MAX_PARCEL)


def chunk_count(size: int) -> int:
    return -(-size // CHUNK)


def chunk_messages(number: int, parcel: bytes, chunks: int) -> list[bytes]:
    prefix = bytes([SeederMessage.CHUNK]) + number.to_bytes(3)
    return [prefix + i.to_bytes() + parcel[i * CHUNK : (i + 1) * CHUNK] for i in bits.members(chunks)]


def split_parity(number: int, chunks: int) -> list[tuple[int, int]]:
    """Turns a set that may include parity chunks into the parcels and chunks that name it on the wire."""
    halves = (number, chunks & ~PARITY_SET), (number + PARITY_PARCEL_OFFSET, chunks >> CHUNKS_IN_PARCEL)
    return [half for half in halves if half[1]]


def span_messages(kind: DownloaderMessage, chunks: Iterable[tuple[int, int]]) -> Iterator[bytes]:
    """WANT or CANCEL, for pairs of a parcel's number and a set of its chunks."""
    spans = [
        number.to_bytes(3) + bytes([start, count - 1])
        for each in chunks
        for number, members in split_parity(*each)
        for start, count in bits.runs(members)
    ]
    for at in range(0, len(spans), SPANS_IN_MESSAGE):
        yield bytes([kind]) + b"".join(spans[at : at + SPANS_IN_MESSAGE])


def read_spans(reader: Reader) -> list[tuple[int, int]]:
    spans = []
    while reader.remaining:
        number, start, count = reader.uint(3), reader.uint(1), reader.uint(1) + 1
        if start + count > CHUNKS_IN_PARCEL:
            raise Malformed("span beyond any parcel")
        spans.append((number, bits.first(count) << start))
    return spans


def write_set(numbers: int, most_words: int) -> tuple[bytes, int]:
    """As many of the numbers as fit in that many 64-bit words, and the numbers left over."""
    words: list[bytes] = []
    while numbers and len(words) < most_words:
        index = bits.lowest(numbers) // 64
        word = numbers >> 64 * index & bits.first(64)
        words.append(index.to_bytes(2) + word.to_bytes(8))
        numbers ^= word << 64 * index
    return len(words).to_bytes() + b"".join(words), numbers


def read_set(reader: Reader) -> int:
    """An index has two bytes, so no peer can make us hold more than 512 KiB of bits."""
    words = [(reader.uint(2), reader.take(8)) for _ in range(reader.uint(1))]
    packed = bytearray(8 * max((index + 1 for index, _ in words), default=0))
    for index, word in words:
        packed[8 * index : 8 * index + 8] = word[::-1]
    return int.from_bytes(packed, "little")


def round_up_rate(fair_rate: float) -> int:
    """Rounded up to a power of two, so that it tells the seeder little about our other connections."""
    return min((step for step in FAIR_RATE_STEPS if step >= fair_rate), default=FAIR_RATE_STEPS[-1])


@dataclass(frozen=True, slots=True)
class FirstPieceShare:
    """A request for one part of a piece, which can be made without knowing the manifest."""

    piece: int  # modulo the number of pieces
    part: int  # from 1 to SHARES

    def resolve(self, manifest: Manifest) -> tuple[int, int]:
        """The parcel's number, and the set of its chunks and parity chunks. The set may be empty."""
        if not manifest.piece_count:
            return 0, 0
        piece = self.piece % manifest.piece_count
        count = chunk_count(manifest.parcel_size(piece))
        width = -(-count // FIRST_PIECE_SHARES)
        chunks = bits.first(width) << width * (self.part - 1) & bits.first(count)
        width += EXTRA_PARITY_CHUNKS_PER_SHARE
        spares = bits.first(width) << CHUNKS_IN_PARCEL + width * (self.part - 1) & PARITY_SET
        return manifest_parts(manifest.uri) + piece, chunks | spares


@dataclass(frozen=True, slots=True)
class Hello:
    """Sent in the introduction, so that the seeder can start without waiting a round trip."""

    token: bytes  # the same on one download's connections to one seeder, and unrelated to any other
    fair_rate: int  # the most that the downloader expects of this connection, in cells a second
    rtt: float  # of the downloader's circuit
    watch: bool
    wants_manifest: bool
    seeds: bool  # it will pass on what it gets
    share: FirstPieceShare | None = None  # the first request

    def encode(self) -> bytes:
        flags = self.watch | self.wants_manifest << 1 | self.seeds << 2
        hints = (min(value, 0xFFFF).to_bytes(2) for value in (self.fair_rate, round(self.rtt * 10)))
        # Every hello has one length, since the introduction point sees that.
        share = self.share or FirstPieceShare(0, 0)
        return (
            self.token + b"".join(hints) + flags.to_bytes() + share.piece.to_bytes(3) + share.part.to_bytes()
        )

    @classmethod
    def decode(cls, encoded: bytes) -> "Hello":
        reader = Reader(encoded)
        token, fair_rate, tenths, flags = (
            reader.take(DOWNLOAD_TOKEN_SIZE),
            reader.uint(2),
            reader.uint(2),
            reader.uint(1),
        )
        piece, part = (reader.uint(3), reader.uint(1)) if reader.remaining >= 4 else (0, 0)
        share = FirstPieceShare(piece, part) if 1 <= part <= FIRST_PIECE_SHARES else None
        return cls(token, fair_rate, tenths / 10, bool(flags & 1), bool(flags & 2), bool(flags & 4), share)


EVERYTHING = -1  # the set of all numbers


def write_greeting(held: int, manifest: bytes = b"") -> bytes:
    """Encodes a greeting.

    It always has one length, since the rendezvous point sees that. A tiny manifest replaces the padding.
    """
    enclosure = manifest if len(manifest) < GREETING_SIZE else b""
    greeting = b"\1" + enclosure if held == EVERYTHING else b"\0" + write_set(held, WORDS_IN_GREETING)[0]
    return greeting.ljust(GREETING_SIZE, b"\0")


def read_enclosure(greeting: bytes, uri: ShareUri) -> bytes:
    """The bytes of a greeting that may be the manifest. Only the info hash can tell whether they are."""
    return greeting[1 : 1 + uri.manifest_size]


def read_greeting(greeting: bytes) -> int:
    reader = Reader(greeting)
    return EVERYTHING if reader.uint(1) else read_set(reader)
