"""The limit that a neighbour puts on the rate of a link's bulk cells, and the state that enforces it."""

import math
from typing import TYPE_CHECKING

from lanternfish.link.cell import CELL_WIRE_BYTES

if TYPE_CHECKING:
    from lanternfish.link.uplink import FlowQueue

GRANT_LIFETIME_S = 10.0


class Grant:
    """The rate at which one neighbour accepts bulk cells."""

    __slots__ = ("create_spacing", "granted_spacing", "shared_pace", "until", "usual_spacing")

    def __init__(self) -> None:
        # The seconds between cells, until the grant expires and afterwards. Zero means no limit.
        self.granted_spacing = self.usual_spacing = 0.0
        self.until = -math.inf
        self.create_spacing = 0.0  # The seconds of the pace that a CREATE uses.
        self.shared_pace: Pace | None = None

    def accept(self, body: bytes, now: float) -> None:
        """Applies a GRANT cell, whose body starts with a rate in bytes a second."""
        self.granted_spacing = CELL_WIRE_BYTES / max(CELL_WIRE_BYTES, int.from_bytes(body[:4]))
        self.until = now + GRANT_LIFETIME_S

    def spacing(self, now: float) -> float:
        return self.granted_spacing if now < self.until else self.usual_spacing


class Pace:
    """The flow queues that take turns to use a grant: all of a link's at a user, and a single one at a relay.

    If a relay's circuits shared a pace, one circuit's delays would show whether another uses the same link.
    """

    __slots__ = ("free_at", "waiting")

    def __init__(self) -> None:
        self.free_at = -math.inf
        self.waiting: list[FlowQueue] = []
