"""Counts the downloads that start for each topic, in a form that is safe to publish.

An exact or up-to-date count would reveal that one user had started a download, and when. A relay therefore
publishes only the count for the last complete period, with random noise added and then rounded, much as Tor's
relays report statistics on onion services. Rounding alone would not be enough, because an attacker could add
its own downloads until a single further download changed the rounded figure.
"""

import hashlib
import math
from collections import Counter

from lanternfish.host import Host

# Topics are hashed into this many counters, so a flood of topics cannot grow the table. Topics that collide
# share one count.
TOPIC_HASH_BUCKETS = 4096
# The scale of the Laplace noise added to a count. One extra download changes the probability of any published
# figure by a factor of at most 1.65.
LAPLACE_NOISE_SCALE = 2.0
COUNT_ROUNDING_MULTIPLE = 4


def noisy_count(count: int, quantile: float) -> int:
    """Adds Laplace noise to a count, and rounds the result.

    `quantile` is a uniform random number between 0 and 1, which determines the noise. Negative results are
    allowed, so that the expected result equals the true count.
    """
    noise = (
        LAPLACE_NOISE_SCALE * math.log(2 * quantile)
        if quantile < 0.5
        else -LAPLACE_NOISE_SCALE * math.log(2 - 2 * quantile)
    )
    return COUNT_ROUNDING_MULTIPLE * round((count + noise) / COUNT_ROUNDING_MULTIPLE)


class DemandCounter:
    """Counts new downloads for each topic in fixed periods, and publishes the last period's noisy counts."""

    def __init__(self, host: Host, period: float) -> None:
        self._host = host
        self._period = period
        self._secret = host.random.randbytes(32)
        self._period_number = 0  # The period that is currently being counted, numbered from the Unix epoch.
        self._current_counts: Counter[int] = Counter()
        self._previous_counts: Counter[int] = Counter()

    def record_download(self, position: bytes, now: float) -> None:
        self._advance(now)
        self._current_counts[self._keyed_hash(self._period_number, position) % TOPIC_HASH_BUCKETS] += 1

    def published_count(self, position: bytes, now: float) -> int:
        """Returns a topic's noisy download count for the last complete period.

        Repeated queries get the same noise, so an attacker cannot remove the noise by averaging.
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
