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
FULL_RATE = 120.0
BURST_TIME = 1.0

# A refusal is two strikes. An open circuit takes back half of one, so the budget shrinks once a fifth fail.
STRIKES_PER_REFUSAL = 2.0
STRIKES_PER_SILENT_HOP = 0.5  # a later hop that does not answer is more often dead than busy
MAX_REFUSALS = 10.0  # a circuit in eight seconds
FORGIVEN_BY_SUCCESS = 0.5
FORGIVEN_PER_SECOND = 1 / 6  # so the budget is whole again within a minute

# Silence is a strike too. As with TCP's retransmission timer, the first answer takes them all back, because
# it may have been our own line that was down.
MAX_SILENCES = 5

STRAINED_ABOVE = 1.5  # strikes
MAX_FIRST_HOPS = 16  # a public seeder has many, and the least recently used is forgotten


@dataclass(slots=True)
class _Strikes:
    refusals: float = 0.0
    refused_at: float = 0.0
    silences: int = 0

    def recent_refusals(self, now: float) -> float:
        return max(0.0, self.refusals - (now - self.refused_at) * FORGIVEN_PER_SECOND)

    def add_refusals(self, count: float, now: float) -> None:
        self.refusals = min(max(0.0, self.recent_refusals(now) + count), MAX_REFUSALS)
        self.refused_at = now


class RetryBudget:
    def __init__(self) -> None:
        self._strikes: dict[bytes, _Strikes] = {}  # by the first hop's id
        self._best = _Strikes()
        self._balance = FULL_RATE * BURST_TIME
        self._balanced_at = -math.inf

    def wait(self, now: float) -> float:
        """Seconds until something new may be begun."""
        rate = FULL_RATE / 2 ** self._strikes_against(self._best, now)
        self._balance = min(rate * BURST_TIME, self._balance + (now - self._balanced_at) * rate)
        self._balanced_at = now
        return max(0.0, -self._balance / rate)

    def spend(self, now: float) -> None:
        self.wait(now)
        self._balance -= 1

    def strained(self, now: float) -> bool:
        """Relays are turning us away, so nothing should be sent twice merely to save time."""
        return self._best.recent_refusals(now) > STRAINED_ABOVE

    def opened(self, first_hop: bytes, now: float) -> None:
        self._record(first_hop).add_refusals(-FORGIVEN_BY_SUCCESS, now)
        for strikes in self._strikes.values():
            strikes.silences = 0

    def refused(self, first_hop: bytes, now: float) -> None:
        self._record(first_hop).add_refusals(STRIKES_PER_REFUSAL, now)

    def fell_silent(self, first_hop: bytes, now: float) -> None:
        self._record(first_hop).add_refusals(STRIKES_PER_SILENT_HOP, now)

    def unanswered(self, first_hop: bytes) -> None:
        strikes = self._record(first_hop)
        strikes.silences = min(strikes.silences + 1, MAX_SILENCES)

    def follow(self, first_hops: Iterable[bytes], now: float) -> None:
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

    def _record(self, first_hop: bytes) -> _Strikes:
        strikes = self._strikes[first_hop] = self._strikes.pop(first_hop, _Strikes())
        trim(self._strikes, MAX_FIRST_HOPS)
        return strikes

    @staticmethod
    def _strikes_against(strikes: _Strikes, now: float) -> float:
        return min(strikes.recent_refusals(now) + strikes.silences, MAX_REFUSALS)
