"""The limit that a neighbour puts on the rate of a link's bulk cells, and the state that enforces it."""

import math
import struct
from random import Random
from typing import Any

from lanternfish.link.cell import CELL_WIRE_BYTES, CellKind

GRANT_LIFETIME_S = 10.0
GRANT_STRUCT = struct.Struct(">I")  # A rate in bytes a second.

# Without a grant, a user sends bulk cells at this fraction of the relay's listed rate, or at this rate.
STARTING_FRACTION, MIN_STARTING_CELLS_PER_S = 0.1, 48.0
# While no grant comes, it may instead send this multiple of its own average over this many seconds.
UNGRANTED_GAIN, UNGRANTED_AVERAGING_S = 2.0, 1.0

# A pace that has not been used lets this many seconds' worth of cells go at once.
PACE_CATCH_UP_S = 0.01
# Circuits that share a slow rate fall into step, and arrive in bunches. Waits above this many seconds
# therefore vary at random by this fraction.
MIN_VARIED_WAIT_S, WAIT_VARIATION_FRACTION = 0.1, 0.2
MAX_CREATE_COST_CELLS = 8  # A CREATE takes no more of a fast link's pace than this.
MAX_PACED_CREATES = 32  # Behind this many flow queues a CREATE might time out, so it does not wait.
MAX_UNPACED_NOISE = 2.0  # A circuit up to this noise does not wait for a neighbour's grant.


def starting_rate(relay_bytes_per_s: float) -> float:
    """Returns the cells a second with which a user's link to a relay starts."""
    return max(MIN_STARTING_CELLS_PER_S, STARTING_FRACTION * relay_bytes_per_s / CELL_WIRE_BYTES)


class Grant:
    """The rate at which one neighbour accepts bulk cells."""

    __slots__ = (
        "_average",
        "_averaged_at",
        "_starting_rate",
        "_ungranted_spacing",
        "create_spacing",
        "granted_spacing",
        "shared_pace",
        "until",
    )

    def __init__(self) -> None:
        # The seconds between cells, until the grant expires and afterwards. Zero means no limit.
        self.granted_spacing = self._ungranted_spacing = 0.0
        self.until = self._averaged_at = -math.inf
        self._starting_rate = self._average = 0.0  # In cells a second.
        self.create_spacing = 0.0  # The seconds of the pace that a CREATE uses.
        self.shared_pace: Pace | None = None

    def start_slowly(self, relay_bytes_per_s: float) -> None:
        """Limits a user's link while it has no grant."""
        self._starting_rate = starting_rate(relay_bytes_per_s)
        self._ungranted_spacing = self._ungranted_spacing or 1 / self._starting_rate

    def accept(self, body: bytes, now: float) -> None:
        """Applies a GRANT cell."""
        (rate,) = GRANT_STRUCT.unpack_from(body)
        self.granted_spacing = CELL_WIRE_BYTES / max(CELL_WIRE_BYTES, rate)
        self.until = now + GRANT_LIFETIME_S

    def spacing(self, now: float) -> float:
        return self.granted_spacing if now < self.until else self._ungranted_spacing

    def control_cost_s(self, kind: int, now: float) -> float:
        """Returns how much of the link's pace a cell other than DATA uses, or zero if it need not wait."""
        pace, spacing = self.shared_pace, self.spacing(now)
        if pace is None or not self.create_spacing or len(pace.waiting) >= MAX_PACED_CREATES:
            return 0.0
        if kind == CellKind.CREATE:
            return max(spacing, min(self.create_spacing, MAX_CREATE_COST_CELLS * spacing))
        return spacing if kind == CellKind.DESTROY else 0.0  # A crowd's circuits also time out together.

    def charge(self, pace: "Pace", cost_s: float, earliest: float, random: Random, now: float) -> None:
        """Counts a cell that is being sent. The pace gets no credit for the time before `earliest`."""
        if now >= self.until:
            self._average *= math.exp((self._averaged_at - now) / UNGRANTED_AVERAGING_S)
            self._average += 1 / UNGRANTED_AVERAGING_S
            self._averaged_at = now
            self._ungranted_spacing = 1 / max(self._starting_rate, UNGRANTED_GAIN * self._average)
        if cost_s > MIN_VARIED_WAIT_S:
            cost_s *= 1 + random.uniform(-WAIT_VARIATION_FRACTION, WAIT_VARIATION_FRACTION)
        pace.free_at = max(pace.free_at, earliest) + cost_s


class Pace:
    """The flow queues that take turns to use a grant: all of a link's at a user, and a single one at a relay.

    If a relay's circuits shared a pace, one circuit's delays would show whether another uses the same link.
    """

    __slots__ = ("free_at", "waiting")

    def __init__(self) -> None:
        self.free_at = -math.inf
        self.waiting: list[Any] = []  # The uplink's flow queues, which only the uplink looks into.
