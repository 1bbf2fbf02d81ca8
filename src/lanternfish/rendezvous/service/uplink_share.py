"""Keeps announcements to a part of the uplink whenever anything else is waiting for it.

The fair queue cannot do that, because each announcement is a new circuit, whose first cells go ahead of every
transfer. Announcements therefore wait before they start, where waiting causes no retransmission or timeout.
"""

from lanternfish.host import TokenBucket
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.link.scheduling.uplink import Uplink

ANNOUNCEMENT_UPLINK_FRACTION = 0.25
# About what one announcement sends: four copies of its CREATE, a confirmation, and three of its DESTROY.
CELLS_PER_ANNOUNCEMENT = 8
ANNOUNCEMENT_BURST_S = 4.0  # An unused share is kept for this long.


class UplinkShare:
    """Lets an announcement start if it fits into the share, or if the uplink has nothing else to send."""

    def __init__(self, uplink: Uplink) -> None:
        self._uplink = uplink
        self._seconds = TokenBucket(ANNOUNCEMENT_UPLINK_FRACTION * ANNOUNCEMENT_BURST_S)

    def claim(self, now: float) -> float:
        """Returns zero if one announcement may start now, or else the seconds after which to ask again."""
        cost_s = CELLS_PER_ANNOUNCEMENT * CELL_WIRE_BYTES / self._uplink.rate
        if self._seconds.available_tokens(ANNOUNCEMENT_UPLINK_FRACTION, now) > 0:
            self._seconds.spend(cost_s)
            return 0
        return 0 if self._uplink.is_idle else cost_s
