"""Takes away one of the rules that keep a crowd's first seconds out of a relay's downlink, at a time.

    python -m lab.experiments.downlink_rules 5 1 2 3 4

The arguments are the relays' Mbit/s each way, and the seeds. See journal/measuring-the-downlink.md.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from unittest.mock import patch

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.link.scheduling import grants, pace

AMPLE = {"up": 200 * MBIT, "down": 200 * MBIT}
VARIANTS = {
    "as it is": [],
    "tight only after an overflow": [(grants, "SURGE_UPLINKS", -100)],
    "no room for rising arrivals": [(grants, "RISE_FACTOR", 0)],
    "a faster fall instead": [(grants, "RISE_FACTOR", 0), (grants, "LEVEL_FALL_PER_S", 6)],
    "links start faster, and are granted later": [
        (pace, "MIN_STARTING_CELLS_PER_S", 80),
        (grants, "MIN_STARTING_CELLS_PER_S", 80),
        (grants, "CELLS_BEFORE_FIRST_GRANT", 16),
    ],
    "no more room for few circuits": [(grants, "PROBING_ROOM_FACTOR", 0), (grants, "CROWD_CIRCUITS", 1)],
}


def longest_wait_ms(mbit, seed):
    """Returns the longest queue in any relay's downlink while forty downloaders begin to arrive."""
    world = World(seed, Weather(rtt=0.19, loss=0.05, jitter=0.005), relays=0)
    sim, bulk = world.sim, Original.make("bulk", [mbit * 700_000])
    relays = [world.relay(up=mbit * MBIT, down=mbit * MBIT) for _ in range(3)]
    for _ in range(8):
        world.seeder(bulk, public=True, **AMPLE)
    world.settle()
    sim.run(25)
    for _ in range(40):
        sim.after(sim.random.uniform(0, 30), lambda: world.downloader(bulk, circuits=mbit, **AMPLE))
    longest_s = 0.0
    for _ in range(1500):
        sim.run(0.01)
        longest_s = max(longest_s, *(relay.down.delay(sim.now) for relay in relays))
    return round(1000 * longest_s)


def measure(case):
    variant, mbit, seed = case
    with ExitStack() as stack:
        for change in VARIANTS[variant]:
            stack.enter_context(patch.object(*change))
        return longest_wait_ms(mbit, seed)


if __name__ == "__main__":
    mbit, *seeds = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for variant in VARIANTS:
            print(
                f"{variant}: {list(pool.map(measure, [(variant, mbit, seed) for seed in seeds]))} ms",
                flush=True,
            )
