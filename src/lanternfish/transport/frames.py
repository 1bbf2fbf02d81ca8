"""The plaintext of a connection's cells, in both directions. See docs/protocol.md, section 6."""

import math
import struct
from dataclasses import dataclass
from typing import Final

from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized
from lanternfish.wire.sizes import LAYER, MESSAGE, PAYLOAD

PLAINTEXT = PAYLOAD - LAYER
HEADER = PLAINTEXT - MESSAGE

# Downstream kinds. Plain integers, because they are compared for every cell.
DATA: Final = 0
ANSWER: Final = 1  # just the header, when there is no data to carry it
PONG: Final = 2

# Upstream kinds.
ACK: Final = 0
KEEPALIVE: Final = 1  # an acknowledgement that wants an answer
PING: Final = 2

# Each acknowledgement repeats what the last several said, so that losing a few costs nothing. The bitmap is
# shortened to make room for messages, down to the second length.
BITMAP_BITS = 4096
_MIN_BITMAP = 192  # bytes
MARKS = 16

MAX_UPSTREAM = 760

_ACK = struct.Struct(">BQIeBIB")
_MARK = struct.Struct(">II")
MESSAGE_ROOM = PLAINTEXT - _ACK.size - MARKS * _MARK.size - 2 - _MIN_BITMAP

_MAX_AGE = 2**32 - 1
_MAX_ENCODED_RATE = 65504  # the largest half-precision float; a rate may be well under a cell a second

# A duration in one byte: from a millisecond to a minute, in steps of 4%.
DURATIONS = tuple(0.001 * 2 ** (code / 16) for code in range(256))


# The numbers of cells that one acknowledgement may be asked to cover. The index takes half a byte.
SPACINGS = (1, 2, 3, 4, 6, 8, 12, 16, 20, 24, 32, 40, 48, 56, 64, 80)


def _duration_code(seconds: float) -> int:
    return min(255, round(16 * math.log2(max(1.0, seconds * 1000))))


def header(kind: int, spacing: int, hold: float, rtt: float, confirmed: int) -> bytes:
    """Asks for an acknowledgement within `spacing` cells or `hold` seconds, whichever comes first."""
    return bytes(
        (kind << 4 | SPACINGS.index(spacing), _duration_code(hold), _duration_code(rtt), confirmed & 255)
    )


@dataclass(frozen=True, slots=True)
class Ack:
    """An acknowledgement.

    Times are seconds on the connection's own clock, which started with the receiver.
    """

    wants_answer: bool
    time: float
    end: int  # one above the highest data cell that has arrived
    bitmap: bytes  # bit i, from the right: data cell `end - 1 - i` has arrived
    marks: tuple[tuple[int, float], ...]  # (number, arrival) of some recent cells, oldest first
    max_rate: float  # the most cells a second that the receiver wants sent; may be infinite
    first_message: int
    messages: tuple[bytes, ...]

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
        front = b"".join([fixed, *marks, *map(sized, self.messages)])
        return (front + sized(self.bitmap[len(front) + 2 - PLAINTEXT :])).ljust(PLAINTEXT, b"\0")

    @classmethod
    def parse(cls, plaintext: bytes) -> "Ack":
        reader = Reader(plaintext)
        kind, micros, end, max_rate, mark_count, first, count = _ACK.unpack(reader.take(_ACK.size))
        if kind not in (ACK, KEEPALIVE) or mark_count > MARKS or not max_rate >= 0:
            raise Malformed("not an acknowledgement")
        marks = _MARK.iter_unpack(reader.take(mark_count * _MARK.size))
        messages = tuple([reader.sized() for _ in range(count)])
        return cls(
            kind == KEEPALIVE,
            micros / 1e6,
            end,
            reader.sized(),
            tuple([(number, (micros - age) / 1e6) for number, age in marks]),
            max_rate,
            first,
            messages,
        )
