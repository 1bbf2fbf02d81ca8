"""Slows relays' downlinks after their trains have measured them, with and without the vote on a queue.

    python -m lab.experiments.queue_vote 1 2 3

The arguments are the seeds. See journal/measuring-the-downlink.md.
"""

import sys
from unittest.mock import patch

from lab import MBIT, Weather
from lab.experiments.downlink_rules import AMPLE
from lab.workload import percentile
from lab.world import Original, World
from lanternfish.link.lines.relay_downlink import RelayDownlink

UPLINK = 5 * MBIT


def queue_ms(seed):
    """Returns the median of the longest queue in any downlink, from 10 to 20 s after all became symmetric."""
    world = World(seed, Weather(rtt=0.19, loss=0.03, jitter=0.005), relays=0)
    sim, bulk = world.sim, Original.make("bulk", [4_000_000])
    relays = [world.relay(up=UPLINK, down=10 * UPLINK) for _ in range(3)]
    for _ in range(4):
        world.seeder(bulk, public=True, **AMPLE)
    world.settle()
    for _ in range(20):
        sim.after(sim.random.uniform(10, 20), lambda: world.downloader(bulk, circuits=10, **AMPLE))
    sim.run(30)
    for relay in relays:
        relay.down.rate = UPLINK
    sim.run(10)
    waits_s = []
    for _ in range(200):
        sim.run(0.05)
        waits_s.append(max(relay.down.delay(sim.now) for relay in relays))
    return round(1000 * percentile(waits_s, 50))


if __name__ == "__main__":
    seeds = [*map(int, sys.argv[1:])]
    print("with the vote:", [*map(queue_ms, seeds)], "ms")
    with patch.object(RelayDownlink, "review", return_value=False):
        print("without it:", [*map(queue_ms, seeds)], "ms")
