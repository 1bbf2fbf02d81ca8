"""A rush of users who have no relay list, at three authorities that pay for every handshake and cell.

    python -m benchmarks.population.newcomers [--users 40000 --over 240] [--mbit 100] [--cores 1]

`--mbit` and `--cores` are each authority's line and processor. Nothing is scaled down, and the relays run too.
A new list is due a minute and a half into the rush. A user leaves once it has a list.
"""

import gc
import math
import time
from collections import Counter

from benchmarks.population.founded import Founded
from benchmarks.population.sharing import share_lists
from lab import MBIT, Machine, Simulator
from lab.options import new_parser
from lab.processor import metered
from lab.weather import ROUGH
from lab.workload import percentile
from lanternfish.node.user import UserNode

CALM = 70  # before the rush, in which each relay is probed once
LIST_AGE = 450
REPORT_EVERY = 20
PATIENCE = 900  # after the last user has arrived


class Newcomers:
    def __init__(self, founded: Founded) -> None:
        self.founded, self.sim = founded, founded.sim
        self.arrived = 0
        self.waiting: dict[Machine, float] = {}  # since when
        self.waits: list[float] = []
        self.sent = 0  # datagrams, by those who were served

    def add(self, after: float) -> None:
        self.arrived += 1
        machine = self.sim.machine(f"user{self.arrived}", up=2 * MBIT, down=20 * MBIT, buffer=0.25, nat=True)
        self.waiting[machine] = self.sim.now + after

        def served(now: float) -> None:
            machine.node.directory_client.listeners.remove(served)
            self.waits.append(now - self.waiting.pop(machine))
            self.sent += machine.up.packets
            self.sim._schedule(now + 1, self._remove, machine)

        def make(host, now: float) -> UserNode:
            node = UserNode(host, self.founded.network, now)
            node.directory_client.listeners.append(served)
            return node

        self.founded.start(machine, after, make, cold=True)

    def told(self, now: float) -> Counter[str]:
        """What is said to those who have waited for ten seconds."""
        waited = (machine for machine, since in self.waiting.items() if now - since > 10)
        return Counter(machine.node.directory_client.waiting.split(":")[0] for machine in waited)

    def _remove(self, machine: Machine) -> None:
        machine.kill()
        del self.sim.machines[machine.name], machine.host, machine._make


def totals(authorities: list[Machine]) -> list[float]:
    rows = [(m.up.bytes / m.up.rate, m.down.bytes / m.down.rate, m.busy_s, m.overflowed) for m in authorities]
    return [sum(column) / len(rows) for column in zip(*rows, strict=True)]


def main() -> None:
    parser = new_parser(__doc__)
    for name, default in ("relays", 3000), ("users", 40_000), ("over", 240), ("mbit", 100.0), ("cores", 1.0):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    share_lists()
    gc.set_threshold(200_000, 20, 50)
    sim = Simulator(options.seed, ROUGH, public=True)
    founded = Founded(
        sim, options.relays, authority_cores=options.cores, authority_rate=options.mbit * MBIT, list_age=LIST_AGE
    )
    users, authorities = Newcomers(founded), founded.authorities
    sim.run(CALM)
    print(f"the list has {len(founded.document):,} bytes")
    print("   s  waiting  served/s  uplink  downlink  processor  overflow/s  listed  list's age")
    second, told = 0, Counter[str]()
    while second < options.over or (users.waiting and second < options.over + PATIENCE):
        before, served = totals(authorities), len(users.waits)
        for _ in range(REPORT_EVERY):
            second += 1
            for _ in range(min(options.users, options.users * second // options.over) - users.arrived):
                users.add(sim.random.random())
            sim.run(1)
        up, down, busy, lost = ((b - a) / REPORT_EVERY for a, b in zip(before, totals(authorities), strict=True))
        status = authorities[0].node.status(sim.now)
        told += users.told(sim.now)
        print(
            f"{second:4} {len(users.waiting):8} {(len(users.waits) - served) / REPORT_EVERY:9.0f} {up:7.0%}"
            f" {down:9.0%} {busy:10.0%} {lost:11.0f} {status['vouched_for']:7} {status['age_s']:11}",
            flush=True,
        )
    waits = users.waits + [math.inf] * len(users.waiting)
    p50, p95, last = (percentile(waits, percent) for percent in (50, 95, 100))
    print(f"{len(users.waits)} of {users.arrived} have a list; seconds: p50 {p50:.1f}, p95 {p95:.1f}, max {last:.1f}")
    print(f"each sent {users.sent / max(1, len(users.waits)):.0f} datagrams; those waiting were told {dict(told)}")
    print(f"the authorities dropped {dict(sum((m.host.drops for m in authorities), Counter()))}")
    print(f"this took {time.process_time():.0f} s of processor time")


if __name__ == "__main__":
    with metered():
        main()
