"""All that a congestion controller sees and decides. The alternatives in experiments/ fit it too."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class Sample(NamedTuple):
    """When one data cell was sent, and when it arrived."""

    ordinal: int  # how many had been sent, this one included
    received: int  # how many of those arrived
    sent: float  # on the sender's clock
    arrived: float  # on the receiver's, which has another origin and may lie


class Controller(Protocol):
    """A congestion controller. It is made from two hints: a rate in cells a second, and a round trip."""

    rate: float  # cells a second that the path is thought to carry, lost ones included
    window: float  # how many cells may be sent beyond the last one acknowledged

    def sent(self, now: float) -> float:
        """Notes that a cell is leaving. Returns the seconds until the next one may."""

    def paused(self) -> None:
        """Notes that the sender is application-limited, so the next gap says nothing about the path."""

    def allow(self, rate: float) -> None:
        """Sets the receiver's limit in cells a second, which may be infinite."""

    def acknowledged(self, samples: Sequence[Sample], rtt: float, now: float) -> None:
        """Takes new samples, in the order sent. The round trip is that of the last one."""
