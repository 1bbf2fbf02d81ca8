"""Limits how fast a user builds circuits, with exponential backoff when relays refuse them or time out.

The budget is a token bucket, and every circuit spends one token, whether it is for a lookup, an introduction,
a rendezvous or an announcement. This also limits link handshakes, because only a circuit opens a link. A
circuit that completes an operation already in progress may overdraw the bucket. Other circuits wait until the
balance is no longer negative.

Failures add strikes, and each strike halves the refill rate. Strikes are counted separately for each first
hop, and the rate is set by the first hop with the fewest. One flooded or dishonest relay therefore does not
slow down the circuits through other relays.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from lanternfish.host import evict_oldest_entries

# The rate of new circuits when nothing is failing, which is the rate that three guards admit from one user.
# Each strike halves the rate.
MAX_CIRCUITS_PER_S = 120.0
RETRY_BUDGET_BURST_S = 1.0

# A refused circuit adds two strikes and a successful one removes half a strike, so the rate starts to fall
# when more than a fifth of circuits are refused.
STRIKES_PER_REFUSAL = 2.0
# A timeout beyond the first hop counts for less than a refusal, because that relay is more likely dead than
# overloaded.
STRIKES_PER_LATER_HOP_TIMEOUT = 0.5
MAX_FAILURE_STRIKES = (
    10.0  # The cap on strikes, which sets a minimum rate of about one circuit every eight seconds.
)
STRIKES_REMOVED_PER_SUCCESS = 0.5
STRIKE_DECAY_PER_S = 1 / 6  # Even the maximum number of strikes expires within a minute.

# Each timeout at the first hop adds a strike, up to this limit. As with TCP's retransmission backoff, the
# first success removes all these strikes, because our own network connection may have been down.
MAX_FIRST_HOP_TIMEOUT_STRIKES = 5

# Above this many refusal strikes, the user stops sending redundant copies of requests.
BACKOFF_THRESHOLD_STRIKES = 1.5
# A public seeder uses many first hops. Beyond this many, the least recently used one's strikes are forgotten.
MAX_TRACKED_FIRST_HOPS = 16


@dataclass(slots=True)
class _Strikes:
    """The recent failures of circuits through one first hop."""

    refusals: float = 0.0
    refused_at: float = 0.0
    timeouts: int = 0

    def recent_refusals(self, now: float) -> float:
        return max(0.0, self.refusals - (now - self.refused_at) * STRIKE_DECAY_PER_S)

    def add_refusals(self, count: float, now: float) -> None:
        self.refusals = min(max(0.0, self.recent_refusals(now) + count), MAX_FAILURE_STRIKES)
        self.refused_at = now


class RetryBudget:
    """A token bucket for new circuits, whose refill rate falls as builds fail."""

    def __init__(self) -> None:
        self._strikes: dict[bytes, _Strikes] = {}  # Keyed by the first hop's relay id.
        self._best = _Strikes()
        self._balance = MAX_CIRCUITS_PER_S * RETRY_BUDGET_BURST_S
        self._balanced_at = -math.inf

    def next_circuit_in_s(self, now: float) -> float:
        """Returns how many seconds remain until the budget allows a new circuit."""
        rate = MAX_CIRCUITS_PER_S / 2 ** self._strikes_against(self._best, now)
        self._balance = min(rate * RETRY_BUDGET_BURST_S, self._balance + (now - self._balanced_at) * rate)
        self._balanced_at = now
        return max(0.0, -self._balance / rate)

    def spend(self, now: float) -> None:
        self.next_circuit_in_s(now)
        self._balance -= 1

    def is_backing_off(self, now: float) -> bool:
        """Returns whether relays are refusing our circuits, so that redundant copies must not be sent."""
        return self._best.recent_refusals(now) > BACKOFF_THRESHOLD_STRIKES

    def on_circuit_opened(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(-STRIKES_REMOVED_PER_SUCCESS, now)
        for strikes in self._strikes.values():
            strikes.timeouts = 0

    def on_circuit_refused(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(STRIKES_PER_REFUSAL, now)

    def on_later_hop_timeout(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(STRIKES_PER_LATER_HOP_TIMEOUT, now)

    def on_first_hop_timeout(self, first_hop: bytes) -> None:
        strikes = self._strikes_for(first_hop)
        strikes.timeouts = min(strikes.timeouts + 1, MAX_FIRST_HOP_TIMEOUT_STRIKES)

    def select_best_first_hop(self, first_hops: Iterable[bytes], now: float) -> None:
        """Bases the refill rate on whichever of these first hops has the fewest strikes."""
        self.next_circuit_in_s(now)
        self._best = min(
            (self._strikes.get(first_hop, _Strikes()) for first_hop in first_hops),
            key=lambda strikes: self._strikes_against(strikes, now),
            default=self._best,
        )

    @property
    def recent_first_hop_ids(self) -> list[bytes]:
        """The ids of the relays that were recently used as first hops."""
        return list(self._strikes)

    def _strikes_for(self, first_hop: bytes) -> _Strikes:
        strikes = self._strikes[first_hop] = self._strikes.pop(first_hop, _Strikes())
        evict_oldest_entries(self._strikes, MAX_TRACKED_FIRST_HOPS)
        return strikes

    @staticmethod
    def _strikes_against(strikes: _Strikes, now: float) -> float:
        return min(strikes.recent_refusals(now) + strikes.timeouts, MAX_FAILURE_STRIKES)
