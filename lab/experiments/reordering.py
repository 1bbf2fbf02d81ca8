"""What reordering costs an uplink and a download, in the simulator. See journal/mutations.md.

python -m lab.experiments.reordering
"""

from dataclasses import asdict, replace

from lab import MBIT, Weather
from lab.rigs.link import LinkTestbed, neighbours
from lab.weather import ROUGH
from lab.world import Original, World

# The fraction of datagrams that each link holds back, and the longest time for which it holds one.
LEVELS = (0, 0), (0.05, 0.02), (0.05, 0.05), (0.25, 0.2), (0.25, 1.0)
SEEDS = 1, 2, 3
SIZE = 3_000_000


def uplink_mbit(seed: int, weather: Weather) -> float:
    """Returns how much of a 10 Mbit/s uplink a user with one busy link uses."""
    testbed = LinkTestbed(seed, **asdict(weather))
    user = testbed.user(up=10 * MBIT)
    [relay] = neighbours(testbed, user, 1)
    testbed.bulk(user, relay)
    testbed.run(6)
    return float(testbed.mbit_sent(user, 15))


def download_seconds(seed: int, weather: Weather) -> float:
    world, original = World(seed, weather), Original.make("talk", [SIZE])
    world.seeder(original)
    world.settle()
    reader = world.downloader(original)
    return world.sim.run_until(lambda: reader.saved_at, 3600, step=0.1)


if __name__ == "__main__":
    for reorder, max_hold in LEVELS:
        weather = replace(ROUGH, reorder=reorder, max_hold=max_hold)
        rates = ", ".join(f"{uplink_mbit(seed, weather):.1f}" for seed in SEEDS)
        times = ", ".join(f"{download_seconds(seed, weather):.0f}" for seed in SEEDS)
        print(f"{reorder:.0%} up to {max_hold} s late: uplink {rates} Mbit/s; download {times} s", flush=True)
