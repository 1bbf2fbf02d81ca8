"""What a relay knows of its downlink's capacity. Rates are in cells a second.

A relay takes its line to be symmetric until trains from other relays have shown more. Trains only raise that
capacity. Only a standing queue lowers it, and only until the line delivers more than it did then.
journal/measuring-the-downlink.md has the measurements, and the designs that lost.
"""

import math
from collections.abc import Callable

from lanternfish.host import no_op_callback
from lanternfish.link.lines.witnesses import DelaySample, Witnesses

# The downlink is full at this delay if the arrivals are near its capacity, and otherwise at three times it.
FULL_DELAY_S, NEAR_FRACTION = 0.012, 0.9
# A queue that contradicts the known capacity must stand for this long. A pause on the way makes a brief one.
CONTRADICTION_S = 0.5
# A queue's verdict is void once the line has delivered this multiple of it for this long.
DISPROOF_FACTOR, DISPROOF_S = 1.25, 1.0
MAX_FULL_S = 4.0  # The time for which the line has been full is counted up to this.


class RelayDownlink:
    """The capacity of one relay's downlink, and whether a queue stands in it."""

    def __init__(self) -> None:
        self.arrived_bytes = 0  # The payload of all the datagrams that have arrived.
        self.train_bytes = 0  # The part of that which came in trains.
        self.full_s = 0.0  # How long the line has been full, less the time since.
        self.trains_until = -math.inf  # Until then, a queue may be the relay's own doing.
        self.on_contradicted: Callable[[float], object] = no_op_callback
        self._witnesses = Witnesses(lambda names, now: False, at_relay=True)
        # The most that trains have shown, and what the line is now believed to carry. A node that asks for no
        # trains, such as an authority, knows no limit until it has met one.
        self._measured = self._capacity = math.inf
        self._queued_cells = self._queued_s = 0.0  # What has arrived through the present queue.
        self._faster_s = 0.0  # How long arrivals have disproved the capacity, less the time since.

    def capacity(self, sending: float) -> float:
        """It is never less than the uplink's rate, which limits what a lie or a flood can cost."""
        return max(self._capacity, sending)

    def is_contradicted(self, sending: float) -> bool:
        """Whether a queue has shown the line to be slower than the trains did."""
        return self.capacity(sending) < NEAR_FRACTION * self._measured

    def set_capacity(self, rate: float) -> None:
        self._measured = self._capacity = rate

    def raise_capacity(self, rate: float) -> None:
        """Notes that the line has delivered this rate."""
        self._measured, self._capacity = max(self._measured, rate), max(self._capacity, rate)

    def add_witness(self, sample: DelaySample, now: float) -> None:
        self._witnesses.add(sample, now)

    def review(self, cells: float, seconds: float, sending: float, now: float) -> bool:
        """Returns whether the line was full in the last `seconds`, in which it delivered `cells`."""
        arriving = cells / seconds
        is_faster = arriving > DISPROOF_FACTOR * self._capacity
        self._faster_s = max(0.0, self._faster_s + (seconds if is_faster else -seconds))
        if self._faster_s > DISPROOF_S:
            self._capacity, self._faster_s = self._measured, 0.0
        before = self.capacity(sending)
        may_judge = arriving > NEAR_FRACTION * sending and now > self.trains_until
        reading = self._witnesses.reading(now) if may_judge else None
        is_near = arriving > NEAR_FRACTION * before
        is_queued = reading is not None and reading.queue_s > (FULL_DELAY_S if is_near else 3 * FULL_DELAY_S)
        self.full_s = min(MAX_FULL_S, max(0.0, self.full_s + (seconds if is_queued else -seconds)))
        if not is_queued:
            if not self.full_s:
                self._queued_cells = self._queued_s = 0.0
            return False
        memory = math.exp(-seconds / CONTRADICTION_S)
        self._queued_cells = memory * self._queued_cells + cells
        self._queued_s = memory * self._queued_s + seconds
        if not is_near and self.full_s < CONTRADICTION_S and before < math.inf:
            return False
        self._capacity = min(self._measured, self._queued_cells / self._queued_s)
        if self.is_contradicted(sending):
            self.on_contradicted(now)
        return True
