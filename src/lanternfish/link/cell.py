"""The layout of a link cell.

    index (4) | counter (4) | sealed: kind (1), circuit (3), delay report (4), body | tag (16)

The cell's kind and circuit id are packed into one 32-bit integer, called the head.
"""

import struct
from enum import IntEnum

from lanternfish.wire import sizes

SESSION_INDEX_SIZE = 4
CELL_KIND_SHIFT = 24
CIRCUIT_ID_MASK = (1 << CELL_KIND_SHIFT) - 1
# This flag in a cell's head means that the timestamp in the delay report is this cell's own send time.
TIMESTAMP_FLAG = 1 << 31
# In the head of a timestamped cell, these bits report the loss rate of the cells received from the neighbour.
LOSS_SHIFT, LOSS_MASK = 28, 7
KIND_AND_CIRCUIT_MASK = (1 << LOSS_SHIFT) - 1

# A cell's header: the head (kind and circuit id), followed by the delay report.
CELL_HEADER_STRUCT = struct.Struct(">II")

MAX_MESSAGE_BYTES = sizes.CELL_BODY_SIZE - 3

# The size of a cell on the wire, with IPv4 and UDP headers. IPv6 adds 1.6%, which the traffic shaper's margin
# covers.
CELL_WIRE_BYTES = sizes.CELL_SIZE + 28


class CellKind(IntEnum):
    """The type of a link cell. The first four types belong to circuits."""

    CREATE = 0
    CREATED = 1
    DATA = 2
    DESTROY = 3
    # The remaining cell types are handled by the link itself, and are never forwarded along a circuit.
    MESSAGE = 4
    PING = 5
    PONG = 6
    CHALLENGE = 7
    RESPONSE = 8
    REKEY = 9
    REKEYED = 10
    CLOSE = 11
    GRANT = 12


# An alias for the hot path, because looking up an enum member costs a fifth as much as encrypting a cell.
DATA_CELL_KIND = CellKind.DATA
CIRCUIT_CELL_KINDS = (CellKind.CREATE, CellKind.CREATED, CellKind.DATA, CellKind.DESTROY)
