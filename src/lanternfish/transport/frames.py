"""The plaintext of a connection's cells, in both directions. See docs/protocol.md, section 6."""

import math
import struct
from bisect import bisect
from dataclasses import dataclass
from typing import Final

from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import length_prefixed
from lanternfish.wire.sizes import CIRCUIT_PAYLOAD_SIZE, ONION_LAYER_OVERHEAD, TRANSPORT_MESSAGE_SIZE

FRAME_PLAINTEXT_SIZE = CIRCUIT_PAYLOAD_SIZE - ONION_LAYER_OVERHEAD
FRAME_HEADER_SIZE = FRAME_PLAINTEXT_SIZE - TRANSPORT_MESSAGE_SIZE

# The kinds of downstream frame. They are plain integers, not an enum, because they are compared for every
# cell.
DATA: Final = 0
ANSWER: Final = 1  # A frame with only a header, sent when the seeder must answer and has no data to send.
PONG: Final = 2

# The kinds of upstream frame.
ACK: Final = 0
KEEPALIVE: Final = 1  # An acknowledgement that the seeder must answer.
PING: Final = 2

# Each acknowledgement repeats the contents of the last several, so that losing a few acknowledgements loses
# no information. The bitmap of received cells is shortened to make room for upstream messages, but never
# below _MIN_BITMAP bytes.
ACK_BITMAP_BITS = 4096
_MIN_BITMAP = 192  # bytes
MAX_ARRIVAL_TIMES_PER_ACK = 16  # An acknowledgement carries the arrival times of at most this many cells.

MAX_UPSTREAM_MESSAGE_BYTES = 760  # The size of the largest upstream message, in bytes.

_ACK = struct.Struct(">BQIeBIB")
_MARK = struct.Struct(">II")
MESSAGE_BYTES_PER_ACK_FRAME = (
    FRAME_PLAINTEXT_SIZE - _ACK.size - MAX_ARRIVAL_TIMES_PER_ACK * _MARK.size - 3 - _MIN_BITMAP
)

_MAX_AGE = 2**32 - 1
# The largest half-precision float. Rates are encoded as floats because they can be far below one cell per
# second.
_MAX_ENCODED_RATE = 65504

# The durations, in seconds, that one byte can encode: from a millisecond to a minute, in steps of 4%.
DURATION_BY_BYTE_CODE_S = tuple(0.001 * 2 ** (code / 16) for code in range(256))


# The acknowledgement frequencies that a sender may request, in cells per acknowledgement. The header carries
# a four-bit index into this table.
CELLS_PER_ACK_CHOICES = (1, 2, 3, 4, 6, 8, 12, 16, 20, 24, 32, 40, 48, 56, 64, 80)
# The header's top bit multiplies the spacing by this, for a seeder whose processor is busy.
WIDE_SPACING_FLAG, WIDE_SPACING_FACTOR = 0x80, 4


def _duration_code(seconds: float) -> int:
    return min(255, round(16 * math.log2(max(1.0, seconds * 1000))))


def round_spacing_down(cells: float) -> int:
    """Returns the widest spacing of acknowledgements that a header can carry, up to `cells`."""
    factor = WIDE_SPACING_FACTOR if cells > CELLS_PER_ACK_CHOICES[-1] else 1
    return factor * CELLS_PER_ACK_CHOICES[bisect(CELLS_PER_ACK_CHOICES, cells / factor) - 1]


def decode_spacing(first_byte: int) -> int:
    return CELLS_PER_ACK_CHOICES[first_byte & 15] * (
        WIDE_SPACING_FACTOR if first_byte & WIDE_SPACING_FLAG else 1
    )


def encode_frame_header(kind: int, spacing: int, hold: float, rtt: float, confirmed: int) -> bytes:
    """Encodes the header of a downstream frame.

    The header requests an acknowledgement within `spacing` cells or `hold` seconds, whichever comes first. It
    also carries the round-trip time, and the low byte of the count of upstream messages delivered.
    """
    if spacing > CELLS_PER_ACK_CHOICES[-1]:
        kind, spacing = kind | WIDE_SPACING_FLAG >> 4, spacing // WIDE_SPACING_FACTOR
    return bytes(
        (
            kind << 4 | CELLS_PER_ACK_CHOICES.index(spacing),
            _duration_code(hold),
            _duration_code(rtt),
            confirmed & 255,
        )
    )


@dataclass(slots=True)
class Ack:
    """An acknowledgement frame, which also carries the receiver's rate limit and upstream messages.

    Times are in seconds on the connection's own clock, which starts when the receiver is created.
    """

    wants_answer: bool
    time: float
    end: int  # One more than the highest number of any data cell that has arrived.
    bitmap: bytes  # Bit i, counted from the right, is set if data cell `end - 1 - i` has arrived.
    marks: tuple[tuple[int, float], ...]  # The number and arrival time of some recent cells, oldest first.
    max_rate: float  # The receiver's limit on the sending rate, in cells per second. It may be infinite.
    first_message: int
    messages: tuple[bytes, ...]
    # The longest that the marked cells may have waited in the receiver's own downlink.
    downlink_wait_s: float = DURATION_BY_BYTE_CODE_S[0]

    def encode(self) -> bytes:
        fixed = _ACK.pack(
            KEEPALIVE if self.wants_answer else ACK,
            round(self.time * 1e6),
            self.end,
            self.max_rate if self.max_rate <= _MAX_ENCODED_RATE else math.inf,
            len(self.marks),
            self.first_message,
            len(self.messages),
        )
        marks = [_MARK.pack(n, min(_MAX_AGE, round((self.time - at) * 1e6))) for n, at in self.marks]
        front = b"".join([fixed, *marks, *map(length_prefixed, self.messages)])
        bitmap = length_prefixed(self.bitmap[len(front) + 3 - FRAME_PLAINTEXT_SIZE :])
        wait = _duration_code(self.downlink_wait_s).to_bytes()
        return (front + bitmap + wait).ljust(FRAME_PLAINTEXT_SIZE, b"\0")

    @classmethod
    def parse(cls, plaintext: bytes) -> "Ack":
        reader = Reader(plaintext)
        kind, micros, end, max_rate, mark_count, first, count = _ACK.unpack(reader.take(_ACK.size))
        if kind not in (ACK, KEEPALIVE) or mark_count > MAX_ARRIVAL_TIMES_PER_ACK or not max_rate >= 0:
            raise Malformed("acknowledgement frame has an invalid format")
        marks = _MARK.iter_unpack(reader.take(mark_count * _MARK.size))
        messages = tuple([reader.read_length_prefixed() for _ in range(count)])
        return cls(
            kind == KEEPALIVE,
            micros / 1e6,
            end,
            reader.read_length_prefixed(),
            tuple([(number, (micros - age) / 1e6) for number, age in marks]),
            max_rate,
            first,
            messages,
            DURATION_BY_BYTE_CODE_S[int.from_bytes(reader.read_remaining()[:1])],
        )
