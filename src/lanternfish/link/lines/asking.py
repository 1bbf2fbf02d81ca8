"""Limits the pings with which a node asks its neighbours about its own uplink.

Pings and their answers go ahead of circuits. A household's queue can stand for hours, so without a limit they
would fill the little that a relay keeps of such a line (journal/bugs/download_stalls_in_the_soak.md).
"""

from collections.abc import Callable, Container

from lanternfish.host import TokenBucket
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.witnesses import NEIGHBOURS_PINGED_FOR_DELAY, TIME_TO_DENY_S

ASKING_FRACTION_OF_RATE = 0.05
MIN_QUESTIONS_PER_S = 1 / TIME_TO_DENY_S  # However slow the line is, a false report can be denied in time.
QUESTIONS_AT_ONCE = 20  # New trouble is put to the neighbours at every update of the rate, for a second.

AskOthers = Callable[[Container[str], float], bool]


class RationedAsking:
    """Passes questions on to `ask_others` while their pings take only a small part of the uplink's rate."""

    def __init__(self, ask_others: AskOthers, rate: Callable[[], float]) -> None:
        self._ask_others = ask_others
        self._rate = rate
        self._questions = TokenBucket(QUESTIONS_AT_ONCE)
        self._were_others = False

    def __call__(self, neighbours: Container[str], now: float) -> bool:
        """Returns whether there were other neighbours when they were last sought."""
        affordable = ASKING_FRACTION_OF_RATE * self._rate() / (NEIGHBOURS_PINGED_FOR_DELAY * CELL_WIRE_BYTES)
        if self._questions.available_tokens(max(MIN_QUESTIONS_PER_S, affordable), now) >= 1:
            self._were_others = self._ask_others(neighbours, now)
            self._questions.spend(self._were_others)
        return self._were_others
