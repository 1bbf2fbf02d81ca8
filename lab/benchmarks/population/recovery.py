"""Measures how soon the network recovers when half its relay capacity fails at the peak, and returns.

    python -m lab.benchmarks.population.recovery [--harm kill|cut|throttle] [--cores 1] [--shards 5]

The target's peak is 8 million cells a second, which is far more than can be simulated. So `--scale`
multiplies every relay's links, processor and socket buffer, and the users are fewer. What is not scaled: the
number of relays, the routes, the cells, and every timer and limit in the nodes. With more downloads than
10,000 times the scale, each relay spends more of its capacity on handshakes than it would on a real network.

Goodput counts each wanted chunk once, as it arrives: whole pieces come in waves at these speeds. Every user
begins another download when one is saved. Cryptography is faked, but its processor time is charged in full.
"""

import gc
import re
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from random import Random
from statistics import mean

from lab import MBIT, Machine
from lab.benchmarks.population.founded import RELAY_START_PERIOD_S, PrelistedNetwork
from lab.benchmarks.population.sham import fake_cryptography
from lab.benchmarks.population.sharing import share_lists
from lab.memory_disk import MemoryDisk
from lab.options import new_parser
from lab.processor import metered
from lab.rigs.floods import modelled_work
from lab.shards import Shard, in_shards
from lab.weather import ROUGH
from lab.world import OUT, SHARED
from lanternfish.host import Event
from lanternfish.node.user import UserNode
from lanternfish.store import DownloadDestination, SharedPath
from lanternfish.swarm.messages import CHUNK_SIZE

STEP = 5
DOWNLOADS_FROM, RAMP = 40, 25
OUTAGE_AT, OUTAGE, AFTERMATH = 110, 30, 70
BASELINE = 15  # The normal goodput is measured over this many seconds before the outage.
RECOVERED = 0.9  # The network counts as recovered at this fraction of its goodput before the outage.

SEEDERS_A_COLLECTION = 10
PUBLIC = 0.25
SIZES = 2_000_000, 12_000_000


class Peak:
    """A scaled-down network at peak load, in which every downloader starts again when it finishes."""

    def __init__(self, sim: Shard, options, shelf: list[SharedPath], hidden: float = 0) -> None:
        self.sim = sim
        self._shelf = shelf
        self.founded = PrelistedNetwork(
            sim, options.relays, scale=options.scale, relay_cores=options.cores, hidden=hidden
        )
        self.relays = [machine for machine in self.founded.relays if sim.owns(machine)]
        self.counts: Counter[str] = Counter()
        self._downloads = {}
        self._tables = []  # The request tables of all downloads so far, which count the chunks received.
        sim.listeners.append(self._hear)
        for number in range(len(shelf) * SEEDERS_A_COLLECTION):
            make = partial(self._seeder, shelf[number % len(shelf)], sim.random.random() < PUBLIC)
            self.founded.start(
                self._user(f"seeder{number}"), RELAY_START_PERIOD_S + sim.random.uniform(0, 15), make
            )
        for number in range(options.downloads):
            machine = self._user(f"downloader{number}")
            self.founded.start(
                machine, DOWNLOADS_FROM + sim.random.uniform(0, RAMP), partial(self._reader, machine)
            )

    def half(self) -> list[Machine]:
        """Picks random relays that hold half of the capacity, and returns those that this shard owns."""
        relays = self.sim.random.sample(list(self.founded.relays), len(self.founded.relays))
        left, chosen = sum(machine.up.rate for machine in relays) / 2, []
        while left > 0:
            chosen.append(relays.pop())
            left -= chosen[-1].up.rate
        return [machine for machine in chosen if self.sim.owns(machine)]

    def measure(self, seconds: float) -> Counter[str]:
        before = self._totals()
        self.sim.run(seconds)
        self.counts.update(self._totals() - before)
        running = [machine for machine in self.relays if machine.running and not machine.is_cut]
        self.counts["capacity"] = sum(machine.up.rate for machine in running)
        self.counts["estimated"] = sum(machine.node.links.uplink.rate for machine in running)
        self.counts["overloaded"] = sum(machine.host.load > 0.9 for machine in running)
        for download in self._downloads.values():
            status = download.status(self.sim.now)
            self.counts["connections"] += len(status["circuits"])
            if status["waiting"]:
                self.counts.update(["waiting", f"told: {re.sub('[0-9]+', 'N', status['waiting']['cause'])}"])
        counts, self.counts = self.counts, Counter()
        counts["processor_s"] = time.process_time()
        return counts

    def _totals(self) -> Counter[str]:
        totals = Counter({"goodput": CHUNK_SIZE * sum(table.received_chunks for table in self._tables)})
        for machine in self.relays:
            totals["sent"] += machine.up.bytes
            totals["overflowed"] += machine.overflowed
            if machine.running:
                status = machine.node.circuit_table.status()
                totals["admitted"] += status["circuits_admitted"]
                totals["refused"] += sum(status["circuits_refused"].values())
                totals.update({f"refused: {why}": n for why, n in status["circuits_refused"].items()})
                totals.update({f"dropped: {why}": n for why, n in machine.host.drops.items()})
        return totals

    def _user(self, name: str) -> Machine:
        return self.sim.machine(name, up=10 * MBIT, down=50 * MBIT, buffer=0.25, nat=True)

    def _seeder(self, shared: SharedPath, public: bool, host, now: float) -> UserNode:
        node = UserNode(host, self.founded.network, now)
        node.start_seeding(shared, now, public=public)
        return node

    def _reader(self, machine: Machine, host, now: float) -> UserNode:
        host.timer(partial(self._get, machine), now)
        return UserNode(host, self.founded.network, now)

    def _get(self, machine: Machine, now: float) -> None:
        if machine in self._downloads:
            self._downloads[machine].close(now)
        uri = machine.host.random.choice(self._shelf).manifest.uri
        self._downloads[machine] = machine.node.start_download(
            uri, DownloadDestination(uri, OUT, disk=MemoryDisk()), now
        )
        self._tables.append(self._downloads[machine].fetch.table)

    def _hear(self, machine: Machine, event: Event) -> None:
        machine.events.clear()
        if event["event"] == "saved":
            self.counts["saved"] += 1
            machine.host.timer(partial(self._get, machine), event["at"])


def throttle(factor: float, machine: Machine) -> None:
    machine.up.rate *= factor
    machine.cores *= factor


HARMS = {
    "kill": (Machine.kill, Machine.restart),
    "cut": (Machine.cut, Machine.heal),
    # Throttling halves the speed of every relay, instead of stopping half of the relays.
    "throttle": (partial(throttle, 0.5), partial(throttle, 2)),
}


def play(options, shelf: list[SharedPath], sim: Shard) -> Iterator[Counter[str]]:
    gc.freeze()
    peak = Peak(sim, options, shelf)
    victims = peak.relays if options.harm == "throttle" else peak.half()
    actions = dict(zip((OUTAGE_AT, OUTAGE_AT + OUTAGE), HARMS[options.harm], strict=True))
    for second in range(0, OUTAGE_AT + OUTAGE + AFTERMATH, STEP):
        for machine in victims if second in actions else ():
            actions[second](machine)
        yield peak.measure(STEP)


def fill_shelf(collections: int, random: Random) -> list[SharedPath]:
    disk = MemoryDisk()
    for number in range(collections):
        disk.put(SHARED / str(number), {"film": random.randbytes(random.randint(*SIZES))})
    return [SharedPath.open(SHARED / str(number), None, disk=disk) for number in range(collections)]


def main() -> None:
    parser = new_parser(__doc__)
    for name, default in (
        ("relays", 3000),
        ("downloads", 350),
        ("scale", 1 / 50),
        ("cores", 1.0),
        ("shards", 5),
    ):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--harm", choices=HARMS, default="kill")
    parser.add_argument(
        "--why", action="store_true", help="also print refusals, drops, and what users are told"
    )
    options = parser.parse_args()
    share_lists()
    gc.set_threshold(200_000, 20, 50)
    shelf = fill_shelf(options.downloads // SEEDERS_A_COLLECTION, Random(options.seed))
    began, goodput = time.monotonic(), {}
    print(
        "   s  Mbit/s  uplinks  believed  overloaded  hops/s  refused/s  connections  waiting  real s  core s"
    )
    for step, shares in enumerate(
        in_shards(options.shards, options.seed, ROUGH, partial(play, options, shelf))
    ):
        counts, second = sum(shares, Counter[str]()), (step + 1) * STEP
        goodput[second] = counts["goodput"] / STEP / MBIT
        print(
            f"{second:4} {goodput[second]:7.1f} {counts['sent'] / STEP / counts['capacity']:8.0%}"
            f" {counts['estimated'] / counts['capacity']:9.0%} {counts['overloaded']:11}"
            f" {counts['admitted'] / STEP:7.0f} {counts['refused'] / STEP:10.0f} {counts['connections']:12}"
            f" {counts['waiting']:8} {time.monotonic() - began:7.0f}"
            f" {max(share['processor_s'] for share in shares):7.0f}",
            flush=True,
        )
        if options.why:
            print("      ", {why: count for why, count in counts.most_common() if ": " in why})
    back = OUTAGE_AT + OUTAGE
    usual = mean(rate for second, rate in goodput.items() if OUTAGE_AT - BASELINE < second <= OUTAGE_AT)
    during = mean(rate for second, rate in goodput.items() if back - BASELINE < second <= back)
    last_low = max([back, *(second for second, rate in goodput.items() if rate < RECOVERED * usual)])
    print(f"{usual:.1f} Mbit/s before the outage, and {during / usual:.0%} of that at its end")
    if last_low == max(goodput):
        print(f"not recovered {AFTERMATH} s after it")
    else:
        print(f"above {RECOVERED:.0%} for good from {last_low - back} s after it")


if __name__ == "__main__":
    with fake_cryptography(), metered(), modelled_work():
        main()
