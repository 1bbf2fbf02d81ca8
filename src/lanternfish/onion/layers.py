"""What is inside a DATA cell: one sealed layer for each hop, around a command and a payload."""

from lanternfish.wire import sizes

# Commands below 16 belong to circuits themselves; the rest to the service at the last hop.
CARRY = 0  # a connection's cell, for the other side of a rendezvous point
PING = 1
PONG = 2

# An originator sends something at least this often, so relays can forget circuits that have been abandoned.
CIRCUIT_KEEPALIVE_S = 30.0


def layer_size(depth: int) -> int:
    """The size of a hop's sealed layer. A hop's depth is the number of hops that come after it."""
    return 1 + sizes.PAYLOAD + (depth + 1) * sizes.LAYER


def encode_cell_plaintext(command: int, payload: bytes) -> bytes:
    """What the innermost layer seals."""
    if len(payload) > sizes.PAYLOAD:
        raise ValueError("the payload does not fit in a cell")
    return command.to_bytes() + payload.ljust(sizes.PAYLOAD, b"\0")
