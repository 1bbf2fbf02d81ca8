"""How many hidden seeders come to use one fast relay that never leaves as a guard.

No cell is sent. Each seeder runs the production choice of guards and lanes, on a list of 3,000 relays that
changes every two hours. A relay is stable once it has served for long enough, as the authorities count it.
The attacker's relay has been stable from the start, and counts as a guard even if it only ever stood in for
one. With --attack, it also floods every lane, or blocks every relay but its own, once a day.

    python -m tests.attackers.becoming_a_guard [--seeders 4000] [--stable-after-days 0 4 14]
    python -m tests.attackers.becoming_a_guard --attack floods [--without-spares]
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random
from types import SimpleNamespace

from lab import MBIT
from lab.options import new_parser
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.authority.history import DOWNTIME_PENALTY_FACTOR
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import DAY, HOUR, PRODUCTION_TIMINGS
from lanternfish.host import Host, no_op_callback

RELAYS, DAYS, STEP = 3000, 30, 2 * HOUR
ATTACKER_MBIT = 150


@dataclass(frozen=True)
class Churn:
    """How relays leave. They take the hourly `rates` in turn, so each rate has an equal share of capacity."""

    rates: tuple[float, ...]
    returning: float = (
        0  # the part of those that leave which come back, after one step. The rest are replaced
    )


CHURNS = {
    "half at 0.1% an hour, half at 9.9%": Churn((0.001, 0.099)),
    "all at 5%, and 49 in 50 return after two hours": Churn((0.05,), returning=0.98),
    "all at 5%, for good": Churn((0.05,)),
    "all at 0.5%, for good": Churn((0.005,)),
}


class Place:
    """One place in the list, which a new relay takes when the last has left for good."""

    def __init__(self, random: Random, rate: float, returning: float, stable_after: float) -> None:
        self._random = random
        self._leaves = 1 - (1 - rate) ** (STEP / HOUR)
        self._returning = returning
        self._stable_after = stable_after
        self._relay = new_relay(random)
        self._service = random.expovariate(rate * (1 - returning) / HOUR)

    def step(self) -> Relay | None:
        """The relay as the next list has it, or None if it is away."""
        if self._random.random() < self._leaves:
            if self._random.random() < self._returning:
                self._service = max(0, self._service - DOWNTIME_PENALTY_FACTOR * STEP)
                return None
            self._relay = new_relay(self._random)
            self._service = -STEP
        self._service += STEP
        if self._relay.stable != (self._service >= self._stable_after):
            self._relay = replace(self._relay, stable=not self._relay.stable)
        return self._relay


def new_relay(random: Random) -> Relay:
    address = (f"{random.randrange(1, 224)}.{random.randrange(256)}.0.1", 7000)
    mbit = min(150, 5 * random.paretovariate(0.9))
    return Relay(random.randbytes(32), address, random.choice(list(Side)), int(mbit * MBIT))


def strand(paths: PathSelector, now: float, is_let_through: Callable[[Relay], bool]) -> None:
    """Does what a seeder comes to do while every lane is kept dead, and only some relays answer it."""
    for spare in filter(is_let_through, paths.spare_guards(now) if paths.may_adopt_spare else ()):
        if paths.may_adopt_spare and (path := paths.path_from_spare(spare, [], now)):
            paths.adopt_spare(path, now)


def exposure(
    churn: Churn,
    seeders: int,
    stable_after: float = PRODUCTION_TIMINGS.stable_after,
    seed: int = 1,
    attack: str | None = None,
    spares: bool = True,
) -> tuple[float, float]:
    """The parts of the seeders that used the attacker's relay as a guard, and as a lane's middle."""
    random = Random(seed)
    attacker = replace(new_relay(random), side=Side.SEED, capacity=int(ATTACKER_MBIT * MBIT))
    rates = [churn.rates[number % len(churn.rates)] for number in range(RELAYS - 1)]
    places = [Place(random, rate, churn.returning, stable_after) for rate in rates]
    client = SimpleNamespace(
        current=None,
        periods=PRODUCTION_TIMINGS,
        rounds=SimpleNamespace(on_answer=[], note_path_selection=no_op_callback),
        network=SimpleNamespace(testing=False),
    )
    users = [PathSelector(Host(Random(f"{seed} {n}"), 1.8e9), client, Side.SEED) for n in range(seeders)]
    as_guard, as_middle = set(), set()
    for now in range(0, DAYS * DAY, STEP):
        client.current = RelayList(
            1_800_000_000 + now, [attacker, *filter(None, (place.step() for place in places))]
        )
        for number, paths in enumerate(users):
            lanes = paths.lanes_in_use(now)
            if attack and now % DAY == 0:
                if spares:
                    strand(paths, now, lambda relay: attack == "floods" or relay.id == attacker.id)
                lanes = [(guard, lane) for guard in paths.sample if (lane := paths._lane(guard))]
            for guard, lane in lanes:
                if guard.id == attacker.id:
                    as_guard.add(number)
                if lane.middle_id == attacker.id:
                    as_middle.add(number)
    return len(as_guard) / seeders, len(as_middle) / seeders


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--seeders", type=int, default=4000, help="in all, over eight networks")
    parser.add_argument(
        "--stable-after-days", type=float, nargs="+", default=[PRODUCTION_TIMINGS.stable_after / DAY]
    )
    parser.add_argument(
        "--churns", type=int, nargs="+", default=range(len(CHURNS)), help="their numbers, from 0"
    )
    parser.add_argument("--attack", choices=["floods", "blocks"])
    parser.add_argument("--without-spares", action="store_true")
    options = parser.parse_args()
    for name in (list(CHURNS)[number] for number in options.churns):
        for days in options.stable_after_days:
            runs = [
                exposure(
                    CHURNS[name],
                    options.seeders // 8,
                    days * DAY,
                    seed,
                    options.attack,
                    not options.without_spares,
                )
                for seed in range(1, 9)
            ]
            guard, middle = (sum(column) / len(runs) for column in zip(*runs, strict=True))
            error = math.sqrt(guard * (1 - guard) / options.seeders)
            shares = f"a guard of {guard:.1%} ± {error:.1%}, a middle of {middle:.1%}"
            print(f"{name}; stable after {days:g} days: {shares}", flush=True)


if __name__ == "__main__":
    main()
