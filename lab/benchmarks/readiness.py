"""What a daemon's circuits in reserve save at the start of a download, and what they cost while it is idle.

    python -m lab.benchmarks.readiness [--trials 20]

In virtual time, on the target's links, from a hidden seeder. Idle traffic includes following the list of
relays, which a testing network signs every few seconds; the row without a reserve shows that part.
"""

import statistics

from lab.options import new_parser
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import OUT, Original, World
from lanternfish.rendezvous.client import preemptive_circuits
from lanternfish.store import DownloadDestination

IDLE_TIMEOUT = 120
MONTH = 30 * 86400
TAPE = Original.make("tape", [3_000_000])


def trial(seed: int, of_each_kind: int | None) -> tuple[float, float, float]:
    """Returns the seconds to get the manifest, the seconds to finish, and the idle bytes per second.

    `of_each_kind` is the number of spare circuits, or None for a cold start.
    """
    world = World(seed, ROUGH_WITHOUT_JITTER)
    world.seeder(TAPE)
    world.settle()
    sim, idle = world.sim, 0.0
    if of_each_kind is None:
        user = world.downloader(TAPE)
    else:
        preemptive_circuits.SPARE_CIRCUITS_PER_SEEDER_KIND = of_each_kind
        user = world.seeder()  # A seeder of no collections is simply a user who is online.
        user.wanted, machine = TAPE, user.machine
        machine.node.keep_circuits_ready(True, sim.now)
        sim.run(10)
        before = machine.up.bytes + machine.down.bytes
        sim.run(IDLE_TIMEOUT)
        idle = (machine.up.bytes + machine.down.bytes - before) / IDLE_TIMEOUT
        machine.node.start_download(TAPE.uri, DownloadDestination(TAPE.uri, OUT, disk=user.disk), sim.now)
    began = sim.now
    sim.run_until(lambda: user.saved_at, 120)
    return user.machine.reported("manifest")[0]["at"] - began, user.saved_at - began, idle


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--trials", type=int, default=20)
    trials = parser.parse_args().trials
    print("in reserve   manifest: median, worst   3 MB saved: median, worst   idle GB a month")
    for of_each_kind in None, 0, 1, 2:
        manifest, saved, idle = zip(*(trial(seed, of_each_kind) for seed in range(trials)), strict=True)
        name = "cold start" if of_each_kind is None else 2 * of_each_kind
        times = "".join(f"{statistics.median(one):18.2f} s {max(one):5.2f} s" for one in (manifest, saved))
        print(f"{name:>10}{times}{statistics.mean(idle) * MONTH / 1e9:15.1f}", flush=True)


if __name__ == "__main__":
    main()
