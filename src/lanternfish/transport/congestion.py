"""All that a congestion controller sees and decides. The alternatives in experiments/ fit it too."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol


class Sample(NamedTuple):
    """The journey of one data cell."""

    ordinal: int  # how many had been sent, this one included
    received: int  # how many of those arrived
    sent: float  # on the sender's clock
    arrived: float  # on the receiver's, which has another origin and may lie


class Controller(Protocol):
    """Made from two hints: the path's fair rate in cells a second, and its round trip."""

    rate: float  # cells a second that the path is thought to carry, lost ones included
    window: float  # how many cells may be sent beyond the last one acknowledged

    def sent(self, now: float) -> float:
        """A cell is leaving. Returns the seconds until the next one may."""

    def paused(self) -> None:
        """The supply has run dry, so the gap before the next cell says nothing about the path."""

    def allow(self, rate: float) -> None:
        """The receiver wants no more cells a second than this, which may be infinite."""

    def acknowledged(self, samples: Sequence[Sample], rtt: float, now: float) -> None:
        """New samples, in the order sent. The round trip is the last one's."""
