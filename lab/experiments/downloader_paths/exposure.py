"""How long a downloader can fetch from a hostile seeder before it is found, among 3,000 changing relays.

Paths are chosen by the production code, and no cell is sent. The attacker is assumed to recognise its
victim's circuit at any relay that it watches, and so to learn the hop before.

python -m lab.experiments.downloader_paths.exposure {relay,orders} [--mbit 20] [--order-hours 24]
    [--churn 0.05]
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Iterator
from itertools import product
from random import Random
from types import SimpleNamespace

from lab import MBIT
from lab.experiments.downloader_paths.middles import MIDDLES
from lab.options import new_parser
from lab.rigs.lanes import lasting_middles
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import HOUR, PRODUCTION_TIMINGS
from lanternfish.host import Host, no_op_callback

RELAYS = 3000
# The numbers of circuits of each kind that a hostile seeder can provoke in an hour, as measured by the attack
# `draws`.
RENDEZVOUS_CIRCUITS, INTRODUCTIONS = 580, 240
OPEN_AT_ONCE = 8
REUSES_THAT_END_AN_HOUR = 15
HOURS = {"2 minutes": 1 / 30, "an hour": 1, "a day": 24, "a week": 168, "30 days": 720}

Path = tuple[Relay, ...]


class Victim:
    """A downloader that keeps building circuits to a hostile seeder."""

    def __init__(self, number: int, directory_client: SimpleNamespace) -> None:
        self.paths = PathSelector(Host(Random(number), 1.8e9), directory_client, Side.DOWNLOAD)
        self._random = Random(number)

    def circuits(self, hour: int, spy: Relay) -> Iterator[tuple[float, Path]]:
        """Yields an hour's paths with their times. `spy` is one of the seeder's three introduction points."""
        now, paths = hour * HOUR, self.paths
        guards = paths.refresh_guards(now)
        if middles := lasting_middles(paths, now):
            # With long-lived middle relays, a hostile seeder can keep provoking circuits until it has seen
            # every one, so all of them count at once.
            pairs = zip(guards, middles, strict=True) if paths.lanes_in_use(now) else product(guards, middles)
            yield from ((hour, (*hops, spy)) for hops in pairs)
            return
        points, held = (
            [spy, *(paths.pick_relay(now, side=None) for _ in range(2))],
            deque[Path](maxlen=OPEN_AT_ONCE),
        )
        count = RENDEZVOUS_CIRCUITS + INTRODUCTIONS
        reused = 0
        for number in range(count):
            last = self._random.choice(points) if self._random.random() < INTRODUCTIONS / count else None
            if path := paths.choose_path(
                now, last=last, busy=Counter(hop.id for each in held for hop in each)
            ):
                known = paths.with_known_middle(last is None, path, now + HOUR * number / count)
                if (reused := reused + 1 if known else 0) > REUSES_THAT_END_AN_HOUR:
                    return  # To save time, the hour's remaining draws are left to the next.
                path = known or path
                held.extend([path] if last is None else [])
                yield hour + number / count, path


class OneRelay:
    """An attacker who runs one relay, and waits for it to become the middle hop of the victim's circuit."""

    orders = 0

    def __init__(self, victim: Victim, own: Relay) -> None:
        self._victim, self._own = victim, own

    def hunt(self, hour: int, _listed: RelayList) -> float | None:
        return next((at for at, path in self._victim.circuits(hour, self._own) if path[1] == self._own), None)


class Orders:
    """An attacker who runs no relay, but can order relays to be monitored, one after another.

    The attacker wants the victim's address. Each order targets a known guard, or else a long-lived middle
    relay, or else a fast relay.
    """

    def __init__(self, victim: Victim, order_hours: int) -> None:
        self.orders = 0
        self._victim, self._order_hours = victim, order_hours
        self._watched: list[Relay] = []
        self._ordered: Relay | None = None
        self._guards: list[Relay] = []
        self._middles: set[Relay] = set()

    def hunt(self, hour: int, listed: RelayList) -> float | None:
        due = hour % self._order_hours == 0
        if due and self._ordered:
            self._watched.append(self._ordered)
        self._watched = [relay for relay in self._watched if listed.get_reachable(relay.id)]
        self._guards = [relay for relay in self._guards if listed.get_reachable(relay.id)]
        if set(self._watched) & set(self._victim.paths.refresh_guards(hour * HOUR)):
            return hour
        if self._watched and not self._guards:
            self._watch(hour)
        if due:
            self._ordered, self.orders = self._target(listed), self.orders + 1
        return None

    def _watch(self, hour: int) -> None:
        watched, self._middles = set(self._watched), set()
        for _, path in self._victim.circuits(hour, self._watched[-1]):
            if path[1] in watched:
                self._guards.append(path[0])
                return
            if lasting_middles(self._victim.paths, hour * HOUR):
                self._middles.add(path[1])

    def _target(self, listed: RelayList) -> Relay:
        known = self._guards or [relay for relay in self._middles if listed.get_reachable(relay.id)]
        unwatched = (relay for relay in known or listed.relays if relay not in self._watched)
        return max(unwatched, key=lambda relay: (relay.capacity, relay.id))


def hours_until_found(options) -> tuple[list[float], list[int]]:
    """Returns the hours until each victim is found, and the monitoring orders that each discovery took."""
    random = Random(1)

    def relay(mbit: float | None = None, side: Side | None = None) -> Relay:
        mbit = mbit or min(150, 5 * random.paretovariate(0.9))
        address = (f"{random.randrange(1, 224)}.{random.randrange(256)}.0.1", 7000)
        return Relay(random.randbytes(32), address, side or random.choice(list(Side)), int(mbit * MBIT))

    # The attacker's relay never leaves the network, and is on the seed side, so it cannot be the victim's
    # guard.
    own, honest = relay(options.mbit, Side.SEED), [relay() for _ in range(RELAYS - 1)]
    directory_client = SimpleNamespace(
        current=None,
        periods=PRODUCTION_TIMINGS,
        rounds=SimpleNamespace(on_answer=[], note_path_selection=no_op_callback),
        network=SimpleNamespace(testing=False),
    )
    victims = [Victim(number, directory_client) for number in range(options.victims)]
    hunters = [
        OneRelay(victim, own) if options.attacker == "relay" else Orders(victim, options.order_hours)
        for victim in victims
    ]
    found, orders = [], []
    for hour in range(options.hours):
        listed = directory_client.current = RelayList(1_800_000_000 + 3600 * hour, [own, *honest])
        for hunter in list(hunters):
            if (at := hunter.hunt(hour, listed)) is not None:
                hunters.remove(hunter)
                found.append(at)
                orders.append(hunter.orders)
        if not hunters:
            break
        honest = [relay() if random.random() < options.churn else each for each in honest]
    return found + [math.inf] * len(hunters), orders


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("attacker", choices=["relay", "orders"], help="finds a guard, or the address")
    parser.add_argument("--mbit", type=float, default=20, help="of the attacker's own relay")
    parser.add_argument("--order-hours", type=int, default=24, help="that each order takes")
    parser.add_argument(
        "--churn", type=float, default=0.05, help="the part of the relays that leave each hour"
    )
    parser.add_argument("--victims", type=int, default=300)
    parser.add_argument("--hours", type=int, default=max(HOURS.values()))
    parser.add_argument(
        "--middles", nargs="+", choices=MIDDLES, default=["limited", "fresh", "none", "lasting"]
    )
    options = parser.parse_args()
    for name in options.middles:
        with MIDDLES[name]():
            hours, orders = hours_until_found(options)
        shares = (
            f"{label} {statistics.mean(at <= limit for at in hours):.0%}"
            for label, limit in HOURS.items()
            if limit <= options.hours
        )
        medians = f"median {statistics.median(hours):.1f} hours, {statistics.median(orders or [0]):g} orders"
        print(f"{name:8} found within {', '.join(shares)}; {medians}", flush=True)


if __name__ == "__main__":
    main()
