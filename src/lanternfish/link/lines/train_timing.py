"""Reads a downlink's rate from the arrivals of several senders' trains.

Whatever a sender does, bytes cannot arrive faster than the line carries them. They only seem to if they have
been held up beyond the line, and are then delivered together. So each interval is counted from the time at
which its first cell would have arrived without any wait.
"""

import math
from typing import NamedTuple

from lanternfish.link.lines.relay_downlink import FULL_DELAY_S
from lanternfish.wire.sizes import CELL_SIZE

MIN_INTERVAL_S, MIN_INTERVAL_CELLS = 0.06, 20  # A shorter interval shows no rate.
MIN_SENDERS_OF_A_QUEUE = 2  # A delay that only one sender meets may be on its own line.
LAST_CELLS_FRACTION = 0.25  # A train has met a queue if this last part of it was all delayed.


class TrainCell(NamedTuple):
    """One cell of a train, as it arrived."""

    sender: int
    sent_s: float  # By the sender's word, the seconds since its train began.
    at: float
    arrived_bytes: int  # Of all datagrams, up to this one.


class TrainResult(NamedTuple):
    """What one set of trains has shown."""

    rate: float  # In cells a second. The line carries at least this.
    was_full: bool  # Whether every train met a queue, so that it carries no more.


def time_trains(cells: list[TrainCell]) -> TrainResult:
    """Judges the cells of simultaneous trains, which are given in the order of their arrival."""
    delays: dict[int, list[float]] = {}
    for cell in cells:
        delays.setdefault(cell.sender, []).append(cell.at - cell.sent_s)
    least = {sender: min(each) for sender, each in delays.items()}
    rate, end = 0.0, 0
    for first in cells:
        while end < len(cells) and (
            cells[end].at < first.at + MIN_INTERVAL_S
            or cells[end].arrived_bytes < first.arrived_bytes + MIN_INTERVAL_CELLS * CELL_SIZE
        ):
            end += 1
        if end == len(cells):
            break
        seconds = cells[end].at - (first.sent_s + least[first.sender])
        rate = max(rate, (cells[end].arrived_bytes - first.arrived_bytes) / CELL_SIZE / seconds)
    queues = [
        min(each[-math.ceil(LAST_CELLS_FRACTION * len(each)) :]) - least[sender]
        for sender, each in delays.items()
    ]
    was_full = bool(rate) and len(queues) >= MIN_SENDERS_OF_A_QUEUE and min(queues) > FULL_DELAY_S
    return TrainResult(rate, was_full)
