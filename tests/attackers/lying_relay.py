"""How many circuits a relay attracts by always saying that it is idle: python -m tests.attackers.lying_relay

Only the choice of paths runs. Each user builds a circuit a second and keeps the last twelve.
"""

from collections import Counter, deque
from dataclasses import dataclass
from random import Random

from lab import MBIT
from lab.rigs.directory import Reader, made_up
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.wire import sizes

CIRCUITS = 100  # of each user
BUSY_SHARE = 20  # cells a second
EVERY = 25  # one relay in so many is the attacker's, to gather figures sooner


@dataclass(frozen=True)
class Haul:
    drawn: float  # a downloader's middles and rendezvous points, over its part of all capacity
    as_guard: float  # of the circuits of a user among whose three guards it is
    as_middle: float  # of those of a hidden seeder among whose eight middles it is


def haul(count: int, users: int, mbit: int, *, busy: bool, lying: bool) -> Haul:
    random = Random(1)
    relays = [
        made_up(n, capacity=int(MBIT * (5 * 30 ** random.random() if n % EVERY else mbit)))
        for n in range(count)
    ]
    hostile = set(relays[::EVERY])
    drawn, as_guard, as_middle = 0, [], []
    for user in range(users):
        for side in Side:
            reader, live, held = Reader(relays, user), deque(maxlen=12), Counter()
            paths = PathSelector(reader.host, reader.directory_client, side)
            for now in range(CIRCUITS):
                live.append(paths.choose(now, busy=Counter(relay.id for path in live for relay in path)))
                for place, relay in enumerate(live[-1]):
                    idle = not busy or (lying and relay in hostile)
                    fair_rate = (
                        relay.capacity / sizes.CELL if idle else BUSY_SHARE * random.lognormvariate(0, 0.3)
                    )
                    paths.observed(relay, fair_rate, now)
                    held[place] += relay in hostile
            if len(hostile.intersection(paths.guards(CIRCUITS))) == 1:
                as_guard.append(held[0])
            if side is Side.DOWNLOAD:
                drawn += held[1] + held[2]
            elif len(hostile.intersection(paths._middles.members)) == 1:
                as_middle.append(held[1])
    part = len(hostile) * mbit * MBIT / sum(relay.capacity for relay in relays)
    guard, middle = (sum(each) / max(1, len(each)) / CIRCUITS for each in (as_guard, as_middle))
    return Haul(drawn / (2 * users * CIRCUITS) / part, guard, middle)


if __name__ == "__main__":
    for count in 100, 3000:
        for mbit in 20, 150:
            for busy, lying in (False, False), (True, False), (True, True):
                found = haul(count, 100, mbit, busy=busy, lying=lying)
                print(
                    f"{count} relays, {mbit} Mbit/s, {busy=}, {lying=}:",
                    f"drawn {found.drawn:.1f} times its part,",
                    f"{found.as_guard:.0%} as an entry, {found.as_middle:.0%} as a seeder's middle",
                )
