"""A flow-level model of mirrors on a full-size network, which runs the production mirror policy.

Time advances in the four-hour periods over which ring relays count downloads, and the counts get the
production code's noise. Circuits are not modelled: a download takes all that it can from the mirrors that
hold its collection, and the rest from hidden seeders.
"""

import math
from dataclasses import dataclass
from functools import cache
from random import Random

import numpy as np
from numpy.typing import NDArray

from lab import MBIT
from lanternfish.archive.mirror_policy import DemandEstimate, MirrorPolicy
from lanternfish.client.tasks.catalogue_mirror import MAX_CONCURRENT_MIRROR_DOWNLOADS
from lanternfish.directory.periods import DAY, PRODUCTION_TIMINGS
from lanternfish.rendezvous.messages import TopicTally
from lanternfish.rendezvous.relay.demand import noisy_count
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS

GB = 10**9
PERIOD = PRODUCTION_TIMINGS.demand
PERIODS_PER_DAY = round(DAY / PERIOD)
SIZES = 0.2 * GB, 20 * GB  # The range of collection sizes, which are spread evenly on a logarithmic scale.

# The bytes that relays send for each verified byte from a hidden and from a public seeder, with no waste
# (journal/cheaper-bytes.md).
HIDDEN_COST, PUBLIC_COST = 6.3, 3.7
# Each downloader's rate when 10,000 of them share 90 Gbit/s of relays and all use hidden seeders.
READER_RATE = 1.43 * MBIT
# The demand in each four-hour period of a day, as a fraction of the daily peak.
DAILY_SWING = 0.75, 0.4, 0.25, 0.4, 0.75, 1.0
FETCH_RATE = 3 * MBIT  # The average rate, over a day, of each download that a mirror itself makes.

# The fraction of downloads that one ring relay counts. A download asks three of the four replicas, and a
# third of the counts are lost as topics move and relays leave.
COUNTED = 0.75 * 2 / 3
ORIGIN_ONLINE = 0.9
STAY_TO_SEED = 0.5  # The number of hidden seeders that a collection gains for each download in a period.

MAX_SPREADING_ROUNDS = 20

Floats = NDArray[np.float64]
_tally = cache(TopicTally)


@dataclass(frozen=True)
class Scenario:
    """The parameters of one run of the mirror model: the collections, the demand, and the mirrors."""

    collections: int = 10_000
    readers: int = 10_000  # The number of simultaneous downloaders at the daily peak.
    zipf: float = 0.8
    shift: float = 0.02  # The fraction of the collections that swap popularity ranks at random each day.
    mirrors: int = 10
    disk: int = 200 * GB
    upload: float = 1000 * MBIT
    faked: int = 0  # The number of collections for which an attacker fakes high demand. They change each day.
    online: float = 1  # The fraction of the mirrors that are online in each period, drawn anew.
    lifetime_days: float = math.inf  # On average, an empty mirror replaces each one after this long.
    warm_up: int = 10  # The days that are simulated before measurement starts.
    days: int = 20


@dataclass(frozen=True)
class Outcome:
    """The results of one run of the mirror model.

    The first three are fractions of all the bytes requested after the warm-up.
    """

    served: float
    # What the best fixed choice of collections would have served, with hindsight and with all disks and
    # uplinks pooled.
    best_fixed: float
    served_at_peak: float
    copies: float  # The mean number of copies of each mirrored collection at the end of the run.
    # The number of mirrored collections that have at most one other seeder at the end of the run.
    rescued: int
    deleted_daily: float  # The fraction of a mirror's disk that is deleted each day.


class _Mirror:
    def __init__(self, scenario: Scenario, random: Random, policy: type[MirrorPolicy[int]]) -> None:
        self.policy = policy(scenario.disk, random)
        self.policy.estimates = {key: DemandEstimate() for key in range(scenario.collections)}
        self.held: dict[int, int] = {}
        # The bytes still missing from each collection that the mirror is fetching.
        self.missing: dict[int, float] = {}
        self.waiting: list[int] = []

    def begin(self, sizes: dict[int, int], copies: list[int]) -> None:
        while self.waiting and len(self.missing) < MAX_CONCURRENT_MIRROR_DOWNLOADS:
            key = self.waiting.pop(0)
            self.held[key] = self.missing[key] = sizes[key]
            # A mirror announces a collection, and so counts as a copy, as soon as it has the first piece.
            copies[key] += 1

    def fetch(self, sizes: dict[int, int], copies: list[int]) -> None:
        left = FETCH_RATE * PERIOD
        while self.missing and left > 0:
            step = min(left, *self.missing.values())
            left -= step
            self.missing = {key: rest - step for key, rest in self.missing.items() if rest > step}
            self.begin(sizes, copies)


def play(scenario: Scenario, seed: int, policy: type[MirrorPolicy[int]] = MirrorPolicy) -> Outcome:
    random, count = np.random.default_rng(seed), scenario.collections
    size = np.exp(random.uniform(math.log(SIZES[0]), math.log(SIZES[1]), count)).round()
    sizes = dict(enumerate(map(int, size)))
    popularity = random.permutation(np.arange(1, count + 1) ** -scenario.zipf)
    popularity *= scenario.readers * READER_RATE * PERIOD / size.mean() / popularity.sum()
    mirrors = [_Mirror(scenario, Random(f"{seed} {n}"), policy) for n in range(scenario.mirrors)]
    upload = scenario.upload * PERIOD
    wanted: list[Floats] = []
    served: list[float] = []
    deleted, churn = 0, Random(f"{seed} churn")
    for period in range((scenario.warm_up + scenario.days) * PERIODS_PER_DAY):
        measured = period >= scenario.warm_up * PERIODS_PER_DAY
        if period % PERIODS_PER_DAY == 0:
            movers = random.choice(count, round(scenario.shift * count), replace=False)
            popularity[movers] = popularity[random.permutation(movers)]
            faked = random.choice(count, scenario.faked, replace=False)
        for number in range(len(mirrors)):
            if churn.random() < 1 / (scenario.lifetime_days * PERIODS_PER_DAY):
                mirrors[number] = _Mirror(scenario, Random(churn.random()), policy)
        present = [mirror for mirror in mirrors if churn.random() < scenario.online]
        copies = np.bincount([key for mirror in present for key in mirror.held], minlength=count).tolist()
        downloads = random.poisson(popularity * DAILY_SWING[period % PERIODS_PER_DAY])
        if measured:
            wanted.append(downloads * size)
            served.append(_serve(wanted[-1], present, upload))

        counts = random.binomial(downloads, COUNTED, (DESCRIPTOR_REPLICAS, count)).T
        counts[faked] = 10_000
        told = [
            list(map(noisy_count, row, chances))
            for row, chances in zip(counts.tolist(), random.random(counts.shape).tolist(), strict=True)
        ]
        hidden = (random.poisson(popularity * STAY_TO_SEED) + (random.random(count) < ORIGIN_ONLINE)).tolist()
        # Mirrors make their plans in pairs, and neither mirror of a pair sees what the other has just
        # started.
        for number, mirror in enumerate(present):
            if number % 2 == 0:
                seen = list(copies)
            for key, estimate in mirror.policy.estimates.items():
                tallies = [_tally(min(64, hidden[key] + seen[key]), seen[key], n) for n in told[key]]
                estimate.update(tallies, seeding=key in mirror.held, public=True)
            plan = mirror.policy.plan_downloads_and_deletions(sizes, mirror.held, (), upload)
            for key in plan.drop:
                deleted += mirror.held.pop(key) * measured
                mirror.missing.pop(key, None)
                copies[key] -= 1
            mirror.waiting = plan.take
            mirror.begin(sizes, copies)
        for mirror in present:
            mirror.fetch(sizes, copies)

    flows = np.array(wanted)
    order = np.argsort(-flows.sum(axis=0) / size)
    best = order[np.cumsum(size[order]) <= scenario.mirrors * scenario.disk]
    best_served = np.minimum(flows[:, best].sum(axis=1), scenario.mirrors * upload)
    peaks = slice(DAILY_SWING.index(1.0), None, PERIODS_PER_DAY)
    return Outcome(
        served=sum(served) / flows.sum(),
        best_fixed=best_served.sum() / flows.sum(),
        served_at_peak=sum(served[peaks]) / flows[peaks].sum(),
        copies=sum(copies) / max(1, sum(map(bool, copies))),
        rescued=sum(m.policy.estimates[key].has_too_few_seeders(False) for m in mirrors for key in m.held),
        deleted_daily=deleted / scenario.days / scenario.mirrors / scenario.disk,
    )


def _serve(wanted: Floats, mirrors: list[_Mirror], upload: float) -> float:
    """Returns the bytes that mirrors serve, if downloaders spread evenly over those with spare uplink."""
    holds = np.zeros((len(mirrors), len(wanted)))
    for row, mirror in zip(holds, mirrors, strict=True):
        row[[key for key in mirror.held if key not in mirror.missing]] = 1
    left, spare = wanted.copy(), np.full(len(mirrors), upload)
    for _ in mirrors[:MAX_SPREADING_ROUNDS]:
        holds[spare < 1] = 0
        asked = holds * left / np.maximum(1, holds.sum(axis=0))
        sent = asked * np.minimum(1, spare / np.maximum(1, asked.sum(axis=1)))[:, None]
        left, spare = left - sent.sum(axis=0), spare - sent.sum(axis=1)
    return float(wanted.sum() - left.sum())
