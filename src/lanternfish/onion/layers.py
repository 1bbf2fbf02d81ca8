"""The layout of a DATA cell: a command and a payload, inside a layer for each hop after the guard."""

import math

from lanternfish.wire import sizes
from lanternfish.wire.buffers import pad

# Commands below 16 are handled by the circuit layer. Higher commands go to the service at the last hop.
END_TO_END_DATA_COMMAND = 0  # Carries end-to-end data, which a rendezvous point forwards to the peer.
PING_COMMAND = 1
PONG_COMMAND = 2

# An originator sends a cell on each circuit at least this often, so that relays can detect and remove
# abandoned circuits.
CIRCUIT_KEEPALIVE_S = 30.0

# Each layer carries a note (see `crypto/sealing.py`). Towards the originator, it is the hop's class of load.
# Away from it, it is the circuit's *deference*. Every two steps of that halve the circuit's weight in the
# relays' fair queues. A circuit can only give way, and so never outweighs one that does not.
DEFERENCE_PER_HALVING = 2
# Other users' traffic hides a guard less the more they give way, since an attacker never does. Repeat the
# attacks in journal/whole-day.md before making downloads claim less.
MAX_DEFERENCE = 4
# A light circuit could time a full relay's queue with fewer cells than a burst takes, which would make the
# search for a guard cheaper. So a relay heeds deference only while the circuit is this many cells ahead of
# this rate. It forgets any further lead beyond a few cells, so every new burst pays again.
CELLS_BEFORE_DEFERENCE, MAX_LEAD_CELLS = 64, 80
MIN_DEFERRING_RATE = 8.0
# A hop renews its class only after this many cells, so a CREATE stays the cheaper way to read it.
CELLS_PER_LOAD_REPORT = 32

_PAYLOAD_SIZE = sizes.CIRCUIT_PAYLOAD_SIZE
_COMMAND_BYTES = tuple(command.to_bytes() for command in range(256))


def weight_of_deference(deference: int) -> float:
    return math.pow(0.5, min(deference, MAX_DEFERENCE) / DEFERENCE_PER_HALVING)


def onion_layer_size(depth: int) -> int:
    """Returns the size in bytes of the encrypted layer for a hop that has `depth` hops after it."""
    return 1 + sizes.CIRCUIT_PAYLOAD_SIZE + (depth + 1) * sizes.ONION_LAYER_OVERHEAD


def encode_cell_plaintext(command: int, payload: bytes) -> bytes:
    """Returns the plaintext of a cell's innermost layer: the command and the zero-padded payload."""
    if len(payload) > _PAYLOAD_SIZE:
        raise ValueError("the payload does not fit in a cell")
    return _COMMAND_BYTES[command] + pad(payload, _PAYLOAD_SIZE)
