"""Decides how long a user's cells may wait for its event loop.

A slow transfer spends most of its processor time on waking up, and hardly notices a few more milliseconds on
a round trip of a second. journal/long-turns.md has the figures.
"""

from lanternfish.host import Host
from lanternfish.link import Uplink
from lanternfish.transport import DownlinkAllocator

# Cells may wait only once the traffic has been slow and steady for this long, because a transfer starts with
# a chain of round trips. Each second of other traffic takes a second off the count, and a ping resets it.
STEADY_AFTER_S, MAX_STEADY_S = 6.0, 8.0
# The range of slow traffic, in cells sent and data cells received. Faster traffic fills short turns well.
SLOW_CELLS_PER_S = (5, 800)

MAX_WAIT_S = 0.02
# A user who has only received and acknowledged for this long lets cells wait for the longer time, if the
# system stamps their arrivals. The seeders then see no more noise, and the download ends under 1% later.
RECEIVING_AFTER_S, MAX_RECEIVING_WAIT_S = 20.0, 0.08
# Whoever sends more for each cell received, beyond so many cells, is probably seeding, and must pace them.
MAX_ACKS_PER_CELL, SPARE_CELLS = 0.25, 8

# The cells to send that gather during a wait may fill this much of the shaper's largest burst. The remainder
# lets the rate grow.
MAX_BURST_FRACTION = 0.5


class WaitTolerance:
    """Allows waits while a user's traffic is slow and steady, and fills neither direction of the line."""

    def __init__(self, host: Host, uplink: Uplink, downlink: DownlinkAllocator, now: float) -> None:
        self._host = host
        self._uplink = uplink
        self._downlink = downlink
        self._sent = self._arrived = 0
        self._reviewed_at = now
        self._steady_s = self._receiving_s = self._excess_sent = 0.0

    def review(self, now: float) -> float:
        """Returns the longest tolerable wait in seconds, judging by the traffic since the last call."""
        uplink, downlink, elapsed = self._uplink, self._downlink, now - self._reviewed_at
        sent, arrived = uplink.sent_cells - self._sent, downlink.arrived - self._arrived
        if self._host.interactive_at >= self._reviewed_at:
            self._steady_s = 0.0
        elif SLOW_CELLS_PER_S[0] < (sent + arrived) / elapsed < SLOW_CELLS_PER_S[1]:
            self._steady_s = min(self._steady_s + elapsed, MAX_STEADY_S)
        else:
            self._steady_s = max(self._steady_s - elapsed, 0.0)
        self._sent, self._arrived, self._reviewed_at = uplink.sent_cells, downlink.arrived, now
        excess = self._excess_sent + sent - MAX_ACKS_PER_CELL * arrived
        self._excess_sent = min(max(0.0, excess), 2 * SPARE_CELLS)
        self._receiving_s = self._receiving_s + elapsed if self._steady_s >= STEADY_AFTER_S else 0.0
        # On a full downlink, a wait would be mistaken for part of the queue that is being kept short.
        if self._steady_s < STEADY_AFTER_S or downlink.is_bottleneck:
            return 0.0
        burst_cells = uplink.estimator.burst_s / uplink.estimator.spacing
        only_receives = self._receiving_s > RECEIVING_AFTER_S and self._excess_sent < SPARE_CELLS
        longest = MAX_RECEIVING_WAIT_S if only_receives and self._host.stamps_arrivals else MAX_WAIT_S
        return min(longest, MAX_BURST_FRACTION * burst_cells * elapsed / sent) if sent else longest
