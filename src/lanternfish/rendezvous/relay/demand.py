"""Counts the downloads that begin at each topic, in a form that anybody may be told.

An exact or a fresh count would show that one reader had come, and when. So only the last whole period is
told, with noise added and then rounded, much as Tor's relays report on onion services. Rounding alone would
not do: a spy could add downloads of its own until one more tipped the figure.
"""

import hashlib
import math
from collections import Counter

from lanternfish.host import Host

# Topics are hashed into this many counters, so no flood can fill the table. Two that collide add up.
COUNTERS = 4096
NOISE = 2.0  # the scale of a Laplace distribution: one download changes any figure's odds by at most 1.65
ROUNDING = 4


def blurred(count: int, chance: float) -> int:
    """Adds noise to a count, and rounds it.

    `chance` is uniform between 0 and 1. The result may be negative, so that its mean is the count.
    """
    noise = NOISE * math.log(2 * chance) if chance < 0.5 else -NOISE * math.log(2 - 2 * chance)
    return ROUNDING * round((count + noise) / ROUNDING)


class Demand:
    def __init__(self, host: Host, period: float) -> None:
        self._host = host
        self._period = period
        self._secret = host.random.randbytes(32)
        self._number = 0  # of the period that is being counted
        self._counting: Counter[int] = Counter()
        self._counted: Counter[int] = Counter()

    def count(self, position: bytes, now: float) -> None:
        self._advance(now)
        self._counting[self._draw(self._number, position) % COUNTERS] += 1

    def tell(self, position: bytes, now: float) -> int:
        """The last whole period's count.

        Asking again brings the same noise, so it cannot be averaged away.
        """
        self._advance(now)
        counter = self._draw(self._number - 1, position) % COUNTERS
        chance = (self._draw(self._number - 1, counter.to_bytes(2)) + 0.5) / 2**48
        return blurred(self._counted[counter], chance)

    def _advance(self, now: float) -> None:
        number = int(self._host.unix_time(now) // self._period)
        if number != self._number:
            self._counted = self._counting if number == self._number + 1 else Counter()
            self._number, self._counting = number, Counter()

    def _draw(self, period: int, subject: bytes) -> int:
        message = period.to_bytes(8, signed=True) + subject
        return int.from_bytes(hashlib.blake2s(message, key=self._secret, digest_size=6).digest())
