"""The networks that the flow model plays, in the input format of model.cpp."""

import math
from collections.abc import Sequence
from functools import cache
from itertools import accumulate
from pathlib import Path
from random import Random
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from lab import population as target
from lab.experiments.rules_off import load
from lab.mirror_model import DAILY_SWING, GB
from lab.workload import Cast, Fault, Workload
from lanternfish.directory.periods import DAY, HOUR

FOR_EVER_S = 1e8

COLLECTIONS, SMALLEST_BYTES, LARGEST_BYTES = 100_000, 0.2 * GB, 20 * GB
# The exponents of Zipf's law at which this percentage of the target's downloads in a day are repeats.
EXPONENT_BY_REPEATS: dict[float, float] = {20: 0.3, 40: 0.72, 60: 0.92}
SEEDERS_PER_COLLECTION, SEEDERS_PER_USER, PUBLIC_SEEDERS = 2, 0.3, 200
SLEEPING_FRACTION, SLEEP_S, STAY_S = 0.5, 8 * HOUR, 4 * HOUR
MIRROR_DISK_BYTES = 50 * GB
ARRIVAL_GRAIN_S = 20  # Downloads start at multiples of this, so that a longer step makes none wait.
CHURN_INTERVAL_S = 600


class ModelUser(NamedTuple):
    is_origin: bool
    is_public: bool
    stays_s: float
    up_mbit: float
    down_mbit: float
    start_s: float
    collections: Sequence[int]
    sleeps_at_s: float = 0
    sleeps_s: float = 0


class ModelCast(NamedTuple):
    relays: list[tuple[float, bool]]  # Each one's Mbit/s, and whether it is on the `download` side.
    sizes: list[int]
    users: list[ModelUser]
    # Each fault's time and length, the Mbit/s that it leaves, its relays, and whether they are the busiest.
    faults: list[tuple[float, float, float, int, bool]]

    def text(self) -> str:
        users = [
            [*user[:6], user.sleeps_at_s, user.sleeps_s, len(user.collections), *user.collections]
            for user in self.users
        ]
        tables = self.relays, [[size] for size in self.sizes], users, self.faults
        rows = (row for table in tables for row in [[len(table)], *table])
        return "\n".join(" ".join(f"{figure:.12g}" for figure in row) for row in rows)


def as_judged(workload: Workload, seed: int) -> ModelCast:
    """Returns the nodes that the judge would draw for a workload, and the faults of its relays."""
    cast = Cast(workload, seed)
    numbers = {collection: number for number, collection in enumerate(cast.files)}
    return ModelCast(
        [(relay.up_mbit, relay.side == "download") for relay in cast.of("relay")],
        [cast.size(collection) for collection in numbers],
        [
            ModelUser(
                user.role == "seeder",
                user.public,
                FOR_EVER_S * user.stay,
                user.up_mbit,
                user.down_mbit,
                user.start_s,
                [numbers[collection] for collection in user.collections],
            )
            for user in cast.of("seeder") + cast.of("downloader")
        ],
        [
            (each.at_s, min(each.undo_after_s, FOR_EVER_S), each.mbit, each.count, each.pick == "busiest")
            for each in workload.faults
            if each.role == "relay"
        ],
    )


def whole_day(seed: int, users: float, repeats: float, mirrors_pct: float = 0, part: float = 1) -> ModelCast:
    """A day on the target's relays, from the quietest hour on, in which each user makes one download.

    Half of the hidden seeders sleep for eight hours. Mirrors hold collections in proportion to their demand.
    With a `part`, there are that many fewer relays, users and collections.
    """
    random, numbers, users = Random(seed), range(round(part * COLLECTIONS)), round(part * users)
    speeds = [
        random.uniform(*mbit) for count, mbit, *_ in target.RELAY_KINDS for _ in range(round(part * count))
    ]
    spread = LARGEST_BYTES / SMALLEST_BYTES
    sizes = [round(SMALLEST_BYTES * spread ** (random.random() ** 2)) for _ in numbers]
    demand = list(accumulate((number + 1) ** -EXPONENT_BY_REPEATS[repeats] for number in numbers))

    holdings: list[list[int]] = [[] for _ in range(round(SEEDERS_PER_USER * users))]
    for number in numbers:
        for held in random.sample(holdings, SEEDERS_PER_COLLECTION):
            held.append(number)
    people = []
    for held in filter(None, holdings):
        sleep = random.uniform(0, DAY), SLEEP_S * (random.random() < SLEEPING_FRACTION)
        people.append(ModelUser(True, False, 0, random.uniform(15, 30), 100, 0, held, *sleep))
    for first in range(archives := round(part * PUBLIC_SEEDERS)):
        held = numbers[first : round(len(numbers) * target.MIRRORED_FRACTION) : archives]
        people.append(ModelUser(True, True, 0, random.uniform(30, 60), 100, 0, held))

    seconds = range(0, DAY, ARRIVAL_GRAIN_S)
    for start_s in random.choices(seconds, list(map(_swing, seconds)), k=users):
        stays = random.random() < target.STAYING_FRACTION
        up, down = ((5, 30), (30, 150)) if stays else ((2, 5), (15, 30))
        line = random.uniform(*up), random.uniform(*down)
        wanted = random.choices(numbers, cum_weights=demand)
        people.append(ModelUser(False, False, STAY_S * stays, *line, start_s, wanted))

    copies = round(MIRROR_DISK_BYTES / fmean(sizes))
    for _ in range(round(users * mirrors_pct / 100 * target.MIRRORS_ONLINE_FRACTION)):
        held = sorted(set(random.choices(numbers, cum_weights=demand, k=copies)))
        people.append(ModelUser(True, True, 0, random.uniform(4, 24), 100, 0, held))

    leaving = round(len(speeds) * target.CHURN_PER_HOUR * CHURN_INTERVAL_S / HOUR)
    faults = [(at_s, HOUR, 0, leaving, False) for at_s in range(CHURN_INTERVAL_S, DAY, CHURN_INTERVAL_S)]
    return ModelCast([(mbit, bool(n % 2)) for n, mbit in enumerate(speeds)], sizes, people, faults)


def _swing(second: int) -> float:
    """The demand at a time of day, as a cosine between the lowest and the highest of `DAILY_SWING`."""
    low, high = min(DAILY_SWING), max(DAILY_SWING)
    return low + (high - low) * math.sin(math.pi * second / DAY) ** 2


@cache
def cast_text(name: str, seed: int) -> str:
    """Returns the named network, where `random` and `day` differ with each seed.

    The numbers in `population-1-0.05` and `whole-day-40000-20` are those functions' arguments.
    """
    if name.startswith("whole-day-"):
        return whole_day(seed, *map(float, name.split("-")[2:])).text()
    if name.startswith("population-"):
        workload = replace(target.population(*map(float, name.split("-")[1:])), idlers=[])
    elif name == "thinned":  # A tenth of the target's peak, which loses 30% of its relays.
        workload = replace(
            target.population(1, 0.1), idlers=[], faults=[Fault(200, "kill", "relay", 90, "random")]
        )
    elif name.endswith(".json"):
        workload = Workload.load(Path(name))
    else:
        workload = load(f"{name}-{seed}" if name in ("random", "day") else name)
    return as_judged(workload, seed).text()
