"""How fast a user may ask relays for new circuits: one budget, which shrinks with refusals and silence.

Every circuit is paid for from it, whatever it is for: a lookup, an introduction, a rendezvous or an
announcement. So is every link handshake, since only a circuit opens a link. A step that finishes something
already begun may run into debt. Everything else waits until the debt is paid, and so do spare copies.

Failures are kept by first hop, and the budget follows the first hop that fails least. One flooded or lying
relay therefore slows nothing but the circuits that would have gone through it.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from lanternfish.host import trim

# Circuits a second while nothing fails, which is what three guards allow. Each strike halves it.
MAX_CIRCUITS_PER_S = 120.0
BUDGET_BURST_S = 1.0

# A refusal is two strikes. An open circuit takes back half of one, so the budget shrinks once a fifth fail.
STRIKES_PER_REFUSAL = 2.0
STRIKES_PER_LATER_HOP_TIMEOUT = 0.5  # a later hop that does not answer is more often dead than busy
MAX_STRIKES = 10.0  # a circuit in eight seconds
STRIKES_REMOVED_PER_SUCCESS = 0.5
STRIKE_DECAY_PER_S = 1 / 6  # so the budget is whole again within a minute

# Silence is a strike too. As with TCP's retransmission timer, the first answer takes them all back, because
# it may have been our own line that was down.
MAX_FIRST_HOP_TIMEOUT_STRIKES = 5

BACKOFF_THRESHOLD_STRIKES = 1.5  # strikes
MAX_TRACKED_FIRST_HOPS = 16  # a public seeder has many, and the least recently used is forgotten


@dataclass(slots=True)
class _Strikes:
    refusals: float = 0.0
    refused_at: float = 0.0
    timeouts: int = 0

    def recent_refusals(self, now: float) -> float:
        return max(0.0, self.refusals - (now - self.refused_at) * STRIKE_DECAY_PER_S)

    def add_refusals(self, count: float, now: float) -> None:
        self.refusals = min(max(0.0, self.recent_refusals(now) + count), MAX_STRIKES)
        self.refused_at = now


class RetryBudget:
    def __init__(self) -> None:
        self._strikes: dict[bytes, _Strikes] = {}  # by the first hop's id
        self._best = _Strikes()
        self._balance = MAX_CIRCUITS_PER_S * BUDGET_BURST_S
        self._balanced_at = -math.inf

    def wait(self, now: float) -> float:
        """Seconds until something new may be begun."""
        rate = MAX_CIRCUITS_PER_S / 2 ** self._strikes_against(self._best, now)
        self._balance = min(rate * BUDGET_BURST_S, self._balance + (now - self._balanced_at) * rate)
        self._balanced_at = now
        return max(0.0, -self._balance / rate)

    def spend(self, now: float) -> None:
        self.wait(now)
        self._balance -= 1

    def is_backing_off(self, now: float) -> bool:
        """Relays are turning us away, so nothing should be sent twice merely to save time."""
        return self._best.recent_refusals(now) > BACKOFF_THRESHOLD_STRIKES

    def opened(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(-STRIKES_REMOVED_PER_SUCCESS, now)
        for strikes in self._strikes.values():
            strikes.timeouts = 0

    def refused(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(STRIKES_PER_REFUSAL, now)

    def later_hop_timed_out(self, first_hop: bytes, now: float) -> None:
        self._strikes_for(first_hop).add_refusals(STRIKES_PER_LATER_HOP_TIMEOUT, now)

    def first_hop_timed_out(self, first_hop: bytes) -> None:
        strikes = self._strikes_for(first_hop)
        strikes.timeouts = min(strikes.timeouts + 1, MAX_FIRST_HOP_TIMEOUT_STRIKES)

    def select_best_first_hop(self, first_hops: Iterable[bytes], now: float) -> None:
        """Sets the pace by the best of the first hops that are open to us."""
        self.wait(now)
        self._best = min(
            (self._strikes.get(first_hop, _Strikes()) for first_hop in first_hops),
            key=lambda strikes: self._strikes_against(strikes, now),
            default=self._best,
        )

    @property
    def first_hops(self) -> list[bytes]:
        """Those used lately."""
        return list(self._strikes)

    def _strikes_for(self, first_hop: bytes) -> _Strikes:
        strikes = self._strikes[first_hop] = self._strikes.pop(first_hop, _Strikes())
        trim(self._strikes, MAX_TRACKED_FIRST_HOPS)
        return strikes

    @staticmethod
    def _strikes_against(strikes: _Strikes, now: float) -> float:
        return min(strikes.recent_refusals(now) + strikes.timeouts, MAX_STRIKES)
