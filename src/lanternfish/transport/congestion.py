"""The interface between a sender and its congestion controller.

The alternative controllers that the congestion experiments compare implement the same interface.
"""

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class DeliverySample(NamedTuple):
    """The send time and arrival time of one acknowledged data cell."""

    ordinal: int  # The number of data cells sent so far, including this one.
    received: int  # The number of data cells known to have arrived so far.
    sent: float  # The send time, on the sender's clock.
    # The arrival time, on the receiver's clock. That clock has a different origin, and the receiver may
    # falsify it.
    arrived: float
    # The seconds by which cells on this path have recently been seen to arrive out of order. Queues keep
    # cells in order, so this much of a cell's delay is no evidence of a queue.
    reordering_s: float = 0.0


class CongestionController(Protocol):
    """A congestion controller, which decides one connection's pacing rate and congestion window.

    Its constructor takes two initial estimates: a rate in cells per second, and a round-trip time in seconds.
    """

    rate: float  # The estimated capacity of the path in cells per second, including cells lost at random.
    window: float  # The congestion window: how many cells may be sent beyond the last acknowledged cell.

    def on_cell_sent(self, now: float) -> float:
        """Records that a cell is being sent, and returns the seconds to wait before the next cell."""

    def on_app_limited(self) -> None:
        """Records that the sender is application-limited, so the next gap says nothing about the path."""

    def set_receiver_rate_limit(self, rate: float, line_wait_s: float) -> None:
        """Sets the receiver's rate limit in cells per second, which may be infinite.

        `line_wait_s` is the longest that recent cells may have waited in the two ends' own access lines.
        """

    def expect_rate(self, rate: float) -> None:
        """Records that the sender's own uplink can now supply this many cells per second."""

    def on_acknowledged(self, samples: Sequence[DeliverySample], rtt: float, now: float) -> None:
        """Processes new samples, given in the order sent. `rtt` is the last sample's round-trip time."""
