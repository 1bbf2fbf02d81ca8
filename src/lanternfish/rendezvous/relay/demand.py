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
TOPIC_HASH_BUCKETS = 4096
LAPLACE_NOISE_SCALE = (
    2.0  # the scale of a Laplace distribution: one download changes any figure's odds by at most 1.65
)
COUNT_ROUNDING_MULTIPLE = 4


def noisy_count(count: int, quantile: float) -> int:
    """Adds noise to a count, and rounds it.

    `quantile` is uniform between 0 and 1. The result may be negative, so that its mean is the count.
    """
    noise = (
        LAPLACE_NOISE_SCALE * math.log(2 * quantile)
        if quantile < 0.5
        else -LAPLACE_NOISE_SCALE * math.log(2 - 2 * quantile)
    )
    return COUNT_ROUNDING_MULTIPLE * round((count + noise) / COUNT_ROUNDING_MULTIPLE)


class DemandCounter:
    def __init__(self, host: Host, period: float) -> None:
        self._host = host
        self._period = period
        self._secret = host.random.randbytes(32)
        self._period_number = 0  # of the period that is being counted
        self._current_counts: Counter[int] = Counter()
        self._previous_counts: Counter[int] = Counter()

    def count(self, position: bytes, now: float) -> None:
        self._advance(now)
        self._current_counts[self._keyed_hash(self._period_number, position) % TOPIC_HASH_BUCKETS] += 1

    def published_count(self, position: bytes, now: float) -> int:
        """The last whole period's count.

        Asking again brings the same noise, so it cannot be averaged away.
        """
        self._advance(now)
        counter = self._keyed_hash(self._period_number - 1, position) % TOPIC_HASH_BUCKETS
        quantile = (self._keyed_hash(self._period_number - 1, counter.to_bytes(2)) + 0.5) / 2**48
        return noisy_count(self._previous_counts[counter], quantile)

    def _advance(self, now: float) -> None:
        number = int(self._host.unix_time(now) // self._period)
        if number != self._period_number:
            self._previous_counts = self._current_counts if number == self._period_number + 1 else Counter()
            self._period_number, self._current_counts = number, Counter()

    def _keyed_hash(self, period: int, subject: bytes) -> int:
        message = period.to_bytes(8, signed=True) + subject
        return int.from_bytes(hashlib.blake2s(message, key=self._secret, digest_size=6).digest())
