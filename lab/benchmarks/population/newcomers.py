"""A rush of users who have no relay list, at three authorities that pay for every handshake and cell.

    python -m lab.benchmarks.population.newcomers [--users 40000 --over 240] [--mbit 100] [--cores 1]
        [--shards 3]

`--mbit` and `--cores` are each authority's line and processor. Nothing is scaled, and the relays run too. A
new list is due a minute and a half into the rush. A user leaves once it has a list. Cryptography is faked,
but its processor time is charged in full.
"""

import gc
import math
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial

from lab import MBIT, Machine
from lab.benchmarks.population.founded import PrelistedNetwork
from lab.benchmarks.population.sham import fake_cryptography
from lab.benchmarks.population.sharing import share_lists
from lab.options import new_parser
from lab.processor import metered
from lab.shards import Shard, in_shards
from lab.weather import ROUGH
from lab.workload import percentile
from lanternfish.node.user import UserNode

QUIET_PERIOD_S = 70  # The quiet seconds before the users arrive, in which each relay is probed once.
LIST_AGE = 450
STEP = 20
TIMEOUT_S = 1800  # The run continues for at most this many seconds after the last user has arrived.
# A user should have been told that the network is busy after waiting for this many seconds.
BUSY_NOTICE_DEADLINE_S = 20


class Newcomers:
    """A crowd of new users who all need their first consensus from the same three authorities."""

    def __init__(self, sim: Shard, options) -> None:
        self.sim = sim
        self.founded = PrelistedNetwork(
            sim,
            options.relays,
            authority_cores=options.cores,
            authority_rate=options.mbit * MBIT,
            list_age=LIST_AGE,
        )
        self.arrived = 0
        self.waits: list[float] = []
        # The time at which each user without a consensus started waiting.
        self._waiting: dict[Machine, float] = {}
        self._sent = 0  # The datagrams sent by the users who have received a consensus.

    def add(self, after: float) -> None:
        self.arrived += 1
        machine = self.sim.machine(f"user{self.arrived}", up=2 * MBIT, down=20 * MBIT, buffer=0.25, nat=True)

        def served(now: float) -> None:
            machine.node.directory_client.listeners.remove(served)
            self.waits.append(now - self._waiting.pop(machine))
            self._sent += machine.up.packets
            self.sim._schedule(now + 1, self._remove, machine)

        def make(host, now: float) -> UserNode:
            node = UserNode(host, self.founded.network, now)
            node.directory_client.listeners.append(served)
            self._waiting[machine] = now
            return node

        self.founded.start(machine, after, make, cold=True)

    def totals(self) -> Counter[str]:
        totals = Counter({"user cells": self._sent})
        for machine in filter(self.sim.owns, self.founded.authorities):
            totals["uplink"] += machine.up.bytes / machine.up.rate
            totals["downlink"] += machine.down.bytes / machine.down.rate
            totals["processor"] += machine.busy_s
            totals["lost"] += machine.overflowed + machine.down.dropped
            totals.update({f"dropped: {why}": count for why, count in machine.host.drops.items()})
        return totals

    def state(self) -> Counter[str]:
        now, state = self.sim.now, Counter({"waiting": len(self._waiting)})
        for machine, since in self._waiting.items():
            if now - since > BUSY_NOTICE_DEADLINE_S:
                state["long"] += 1
                state["told"] += "busy" in machine.node.directory_client.wait_reason
        if self.sim.owns(authority := self.founded.authorities[0]):
            status = authority.node.status(now)
            state.update(vouched_for=status["vouched_for"], age=status["age_s"])
        return state

    def _remove(self, machine: Machine) -> None:
        machine.kill()
        del self.sim.machines[machine.name], machine.host, machine._make


def play(options, sim: Shard) -> Iterator[tuple[Counter[str], list[float]]]:
    users = Newcomers(sim, options)
    sim.run(QUIET_PERIOD_S)
    for start in range(0, options.over + TIMEOUT_S, STEP):
        before, users.waits = users.totals(), []
        for second in range(start + 1, start + STEP + 1):
            for _ in range(min(options.users, options.users * second // options.over) - users.arrived):
                users.add(sim.random.random())
            sim.run(1)
        yield users.totals() - before + users.state(), users.waits


def main() -> None:
    parser = new_parser(__doc__)
    for name, default in ("relays", 3000), ("users", 40_000), ("over", 240), ("shards", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--mbit", type=float, default=100)
    parser.add_argument("--cores", type=float, default=1)
    options = parser.parse_args()
    share_lists()
    gc.set_threshold(200_000, 20, 50)
    began, waits, total = time.monotonic(), [], Counter[str]()
    print(
        "   s  waiting  told busy  served/s  uplink  downlink  processor  lost/s  relays  list's age  real s"
    )
    for step, shares in enumerate(in_shards(options.shards, options.seed, ROUGH, partial(play, options)), 1):
        counts = sum((counts for counts, _ in shares), Counter[str]())
        served = [wait for _, some in shares for wait in some]
        waits += served
        total += counts
        up, down, busy, lost = (
            counts[name] / 3 / STEP for name in ("uplink", "downlink", "processor", "lost")
        )
        print(
            f"{step * STEP:4} {counts['waiting']:8} {counts['told'] / (counts['long'] or math.nan):10.0%}"
            f" {len(served) / STEP:9.0f} {up:7.0%} {down:9.0%} {busy:10.0%} {lost:7.0f}"
            f" {counts['vouched_for']:7} {counts['age']:11} {time.monotonic() - began:7.0f}",
            flush=True,
        )
        if len(waits) == options.users:
            break
    print(f"{len(waits)} have a list, and sent {total['user cells'] / max(1, len(waits)):.0f} datagrams each")
    waits += [math.inf] * (options.users - len(waits))
    print(
        "seconds: p50 {:.1f}, p95 {:.1f}, max {:.1f}".format(*(percentile(waits, p) for p in (50, 95, 100)))
    )
    print({why: count for why, count in total.most_common() if why.startswith("dropped")})


if __name__ == "__main__":
    with fake_cryptography(), metered():
        main()
