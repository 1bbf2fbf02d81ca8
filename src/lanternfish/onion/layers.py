"""The layout of a DATA cell: a command and a payload, inside one layer of encryption for each hop."""

from lanternfish.wire import sizes
from lanternfish.wire.buffers import pad

# Commands below 16 are handled by the circuit layer. Higher commands go to the service at the last hop.
END_TO_END_DATA_COMMAND = 0  # Carries end-to-end data, which a rendezvous point forwards to the peer.
PING_COMMAND = 1
PONG_COMMAND = 2

# An originator sends a cell on each circuit at least this often, so that relays can detect and remove
# abandoned circuits.
CIRCUIT_KEEPALIVE_S = 30.0

_PAYLOAD_SIZE = sizes.CIRCUIT_PAYLOAD_SIZE
_COMMAND_BYTES = tuple(command.to_bytes() for command in range(256))


def onion_layer_size(depth: int) -> int:
    """Returns the size in bytes of the encrypted layer for a hop that has `depth` hops after it."""
    return 1 + sizes.CIRCUIT_PAYLOAD_SIZE + (depth + 1) * sizes.ONION_LAYER_OVERHEAD


def encode_cell_plaintext(command: int, payload: bytes) -> bytes:
    """Returns the plaintext of a cell's innermost layer: the command and the zero-padded payload."""
    if len(payload) > _PAYLOAD_SIZE:
        raise ValueError("the payload does not fit in a cell")
    return _COMMAND_BYTES[command] + pad(payload, _PAYLOAD_SIZE)
