"""The layout of a link cell.

    index (4) | counter (4) | sealed: kind (1), circuit (3), delay report (4), body | tag (16)

Kind and circuit travel together as one integer, the head.
"""

import struct
from enum import IntEnum

from lanternfish.wire import sizes

INDEX_SIZE = 4
KIND_SHIFT = 24
CIRCUIT_MASK = (1 << KIND_SHIFT) - 1
TIMESTAMP_FLAG = 1 << 31  # in the head: the stamp in the delay report is the time when this cell left
LOSS_SHIFT, LOSS_MASK = 28, 7  # in a stamped head: how many of the other side's cells go missing
KIND_AND_CIRCUIT_MASK = (1 << LOSS_SHIFT) - 1

HEADER = struct.Struct(">II")  # the head and the report

MAX_MESSAGE = sizes.BODY - 3

# What a cell costs on an IPv4 uplink. IPv6 adds 1.6%, which fits in the shaper's margin.
WIRE_BYTES = sizes.CELL + 28


class Kind(IntEnum):
    CREATE = 0
    CREATED = 1
    DATA = 2
    DESTROY = 3
    # The rest go no further than the link.
    MESSAGE = 4
    PING = 5
    PONG = 6
    CHALLENGE = 7
    RESPONSE = 8
    REKEY = 9
    REKEYED = 10
    CLOSE = 11


DATA = Kind.DATA  # an alias for the hot path: looking up an enum member costs a fifth of sealing a cell
CIRCUIT_KINDS = (Kind.CREATE, Kind.CREATED, Kind.DATA, Kind.DESTROY)
