"""Founds a large testing network, and sends a rush of new users at its authorities. In virtual time.

    python -m lab.benchmarks.rush [--relays 3000 --founding 25] [--users 3100 --over 120]
                              [--mbit 100 25] [--stalls]

`--mbit` is what the authorities' uplinks really carry, first while the relays come and then for the users.
The authorities are configured for 100 Mbit/s. With `--stalls` each authority is paused for a third of the
time, 50 to 400 ms at once, as on a machine with too much else to do.
"""

import time
from functools import partial

from lab import MBIT
from lab.benchmarks.population.sharing import share_lists
from lab.options import new_parser
from lab.population import RELAY_KINDS
from lab.simulator import Machine
from lab.weather import ROUGH
from lab.world import World
from lanternfish.directory import Side
from lanternfish.node.user import UserNode

TURN = 0.25
REPORT_EVERY = 10
# This many of the users stay online, to measure the traffic of keeping the consensus up to date.
RESIDENTS = 100


class Rush:
    """A simulated testing network to which thousands of relays, and then users, are added quickly."""

    def __init__(self, seed: int, stalls: bool) -> None:
        self.world = World(seed, ROUGH, relays=0)
        self.sim = self.world.sim
        self.waits: list[float] = []
        self.residents: list[Machine] = []
        self.users = 0
        self._reported_at = self.sim.now
        self._sent = 0
        self._received = 0
        self._serials: set[int] = set()
        for machine in self.world.authorities:
            machine.node.authority.directory_client.on_consensus.append(
                lambda new, now: self._serials.add(new.serial)
            )
            if stalls:
                self._stall(machine)
        self.sim.run(8)

    @property
    def listed(self) -> int:
        return max(
            len(machine.node.authority.directory_client.consensus.records)
            for machine in self.world.authorities
        )

    def throttle(self, mbit: float) -> None:
        for machine in self.world.authorities:
            machine.up.rate = mbit * MBIT

    def add_relay(self) -> None:
        random = self.sim.random
        _, up, down, buffer_ms = random.choices(RELAY_KINDS, [kind[0] for kind in RELAY_KINDS])[0]
        up, down = random.uniform(*up) * MBIT, random.uniform(*down) * MBIT
        self.world.relay(up=up, down=down, buffer=buffer_ms / 1000)

    def add_user(self) -> None:
        self.users += 1
        machine = self.sim.machine(f"user{self.users}", up=2 * MBIT, down=10 * MBIT, buffer=0.25, nat=True)
        node, started = machine.start(lambda host, now: UserNode(host, self.world.network, now)), self.sim.now

        def served(now: float) -> None:
            node.directory_client.listeners.remove(served)
            self.waits.append(now - started)
            if len(self.residents) < RESIDENTS:
                self.residents.append(machine)
                node.circuit_manager(Side.DOWNLOAD)
            else:
                del self.sim.machines[machine.name]
                self.sim._schedule(now + 1, Machine.kill, machine)

        node.directory_client.listeners.append(served)

    def spread(self, add, count: int, seconds: float) -> None:
        turns = round(seconds / TURN)
        for turn in range(turns):
            for _ in range(count * turn // turns, count * (turn + 1) // turns):
                add()
            self.turn()

    def until(self, condition, longest: float) -> None:
        end = self.sim.now + longest
        while not condition() and self.sim.now < end:
            self.turn()

    def turn(self) -> None:
        self.sim.run(TURN)
        if (span := self.sim.now - self._reported_at) >= REPORT_EVERY:
            authorities = self.world.authorities
            sent, received = sum(m.up.bytes for m in authorities), sum(m.down.bytes for m in authorities)
            print(
                f"  {self.sim.now:4.0f} s: {self.listed:4} listed, {self.ready():4} know it;"
                f" {len(self._serials)} lists; {self.users - len(self.waits):5} users wait; each directory"
                f" sends {(sent - self._sent) / span / 3 / MBIT:4.1f}"
                f" and gets {(received - self._received) / span / 3 / MBIT:4.1f} Mbit/s"
                f" ({time.process_time():.0f} s of CPU)",
                flush=True,
            )
            self._reported_at, self._sent, self._received = self.sim.now, sent, received
            self._serials.clear()

    def ready(self) -> int:
        return sum(bool(machine.reported("ready")) for machine in self.world.relays)

    def _stall(self, machine: Machine) -> None:
        length = self.sim.random.uniform(0.05, 0.4)
        machine.pause()
        self.sim._schedule(self.sim.now + length, Machine.resume, machine)
        self.sim._schedule(self.sim.now + 3 * length, partial(Rush._stall, self), machine)


def main() -> None:
    parser = new_parser(__doc__)
    for name, default in ("relays", 3000), ("founding", 25), ("users", 3100), ("over", 120):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--mbit", type=float, nargs=2, default=[100, 25])
    parser.add_argument("--stalls", action="store_true")
    options = parser.parse_args()
    share_lists()
    rush = Rush(options.seed, options.stalls)
    sim, began = rush.sim, rush.sim.now
    rush.throttle(options.mbit[0])
    rush.spread(rush.add_relay, options.relays, options.founding)
    rush.until(lambda: rush.listed >= options.relays, 200)
    print(f"{rush.listed} relays listed {sim.now - began:.0f} s after the first started")
    rush.until(lambda: rush.ready() >= 0.99 * options.relays, 60)
    print(f"{rush.ready()} know it after {sim.now - began:.0f} s")
    rush.throttle(options.mbit[1])
    rush.spread(rush.add_user, options.users, options.over)
    before, then = sum(machine.down.bytes for machine in rush.residents), sim.now
    rush.until(lambda: len(rush.waits) == rush.users and sim.now > then + 60, 400)
    waits = sorted(rush.waits) + [float("inf")] * (rush.users - len(rush.waits))
    p50, p95, last = (waits[int(share * (len(waits) - 1))] for share in (0.5, 0.95, 1))
    print(f"seconds to a first list: p50 {p50:.1f}, p95 {p95:.1f}, max {last:.1f}")
    following = sum(machine.down.bytes for machine in rush.residents) - before
    print(f"following it then costs a user {following * 8 / RESIDENTS / (sim.now - then) / 1000:.1f} kbit/s")


if __name__ == "__main__":
    main()
