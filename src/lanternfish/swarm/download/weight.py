"""Shares a download's weight among its connections, so that most of it goes to the cheapest paths.

With equal weights, a connection that crosses three full relays gets as much as one that crosses one, and
takes three times as much from other downloads. A path's *price* is therefore the sum, over its relays, of
the time that a chunk would take at each one's fair rate. Weights fall steeply with the price. Traffic then
moves to the relays that have room, without a new circuit (Kelly, Maulloo and Tan, "Rate control for
communication networks", 1998). journal/pooling.md has the measurements.

The guards' classes are left out, since a peer sees the weights, and could find the relay whose class they
follow. A guard that holds a connection back shows in its rate.
"""

import math
from collections.abc import Mapping
from statistics import fmean

from lanternfish.onion.handshake import room_of_class
from lanternfish.onion.layers import (
    CELLS_BEFORE_DEFERENCE,
    DEFERENCE_PER_HALVING,
    MAX_DEFERENCE,
    MIN_DEFERRING_RATE,
    weight_of_deference,
)

LEAST_WEIGHT = weight_of_deference(MAX_DEFERENCE)
PRICE_EXPONENT = 4
WEIGHT_SMOOTHING_S = 3.0
WEIGHT_LAG_S = 2.0  # A change of weight takes about this long to show in the connection's rate.
# No connection gives way to below this many chunks a second, a little above where relays stop heeding it. In
# a crowd, every connection thus has the full weight.
MIN_CHUNKS_PER_S = 1.25 * MIN_DEFERRING_RATE


class ConnectionWeight:
    """One connection's weight at the relays, which is at most 1."""

    def __init__(self) -> None:
        self.loads: list[int] = []  # The classes of the relays between the two guards.
        self.wanted = 1.0
        self.felt = 1.0  # The weight that the measured rate reflects.

    @property
    def deference(self) -> int:
        return round(-DEFERENCE_PER_HALVING * math.log2(self.wanted))

    def follow(self, delivered: int, elapsed_s: float) -> None:
        if delivered >= CELLS_BEFORE_DEFERENCE:
            heeded = weight_of_deference(self.deference)
            self.felt += (heeded - self.felt) * -math.expm1(-elapsed_s / WEIGHT_LAG_S)

    def price(self, rate: float) -> float:
        """The slowest relay counts for at least what the connection's own rate shows, whatever it claims."""
        *others, highest = sorted(1 / room_of_class(load) for load in self.loads or [0])
        return sum(others) + max(highest, self.felt / rate)


def share_out(mean_weight: float, rates: Mapping[ConnectionWeight, float], elapsed_s: float) -> None:
    """Moves the weights of connections with these rates towards their shares."""
    merits = {weight: weight.price(rate) ** -PRICE_EXPONENT for weight, rate in rates.items()}
    usual = fmean(merits.values()) if merits else 1
    for weight, merit in merits.items():
        share = _within_range(mean_weight * merit / usual)
        weight.wanted += (share - weight.wanted) * -math.expm1(-elapsed_s / WEIGHT_SMOOTHING_S)
        weight.wanted = _within_range(max(weight.wanted, MIN_CHUNKS_PER_S * weight.felt / rates[weight]))


def _within_range(weight: float) -> float:
    return max(LEAST_WEIGHT, min(weight, 1))
