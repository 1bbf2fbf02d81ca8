"""The packet train: a burst of cells that a relay sends so that an authority can measure its bandwidth.

`directory/authority/bandwidth.py` requests the train and times it.
"""

import math

from lanternfish.link import CELL_WIRE_BYTES, Link
from lanternfish.wire import sizes

PACKET_TRAIN_DURATION_S = 0.1
MIN_PACKET_TRAIN_CELLS = 16
MAX_PACKET_TRAIN_ATTEMPTS = 4


def packet_train_cell_count(rate: float) -> int:
    return max(MIN_PACKET_TRAIN_CELLS, math.ceil(rate * PACKET_TRAIN_DURATION_S / CELL_WIRE_BYTES))


def send_packet_train(link: Link, circuit_id: int, cells: int, now: float) -> None:
    """Sends a packet train of `cells` cells from the relay that is being measured."""
    left = iter([bytes(sizes.CELL_BODY_SIZE)] * cells)
    flow_queue = link.create_flow_queue(circuit_id)
    # With this weight the whole train takes one turn in the fair queue, so only low-rate circuits go ahead of
    # it.
    flow_queue.weight = cells
    flow_queue.source = lambda now: next(left, None)
    flow_queue.wake(now)
