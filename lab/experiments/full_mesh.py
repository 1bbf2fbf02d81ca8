"""What a full mesh of links between relays would save at the start of a download.

    python -m lab.experiments.full_mesh [--seeds 32] [--jobs 4]

It plays the first row of `lab/benchmarks/start.py`. A mesh is imitated by opening every link beforehand, and
by waiving the handshakes that relays make before they extend a circuit.
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import pytest

from lab import MBIT, Weather
from lab.options import new_parser
from lab.workload import percentile
from lab.world import Original, World
from lanternfish.link.lines.saved_rate import SAVED_UPLINK_RATE_KEY
from lanternfish.relay.next_hops import NextHopHandshake, NextHops

RTT = 0.19
SEEDER_UPLINK = 20 * MBIT

# For each option, a function that says whether a relay may skip the link handshake. It receives the user's
# address at a guard, and None at a middle relay.
OPTIONS = {
    "handshakes on demand": lambda user: False,
    "a mesh for middles only": lambda user: user is None,
    "a mesh for guards and middles": lambda user: True,
}


def download(option: str, seed: int) -> float:
    original = Original.make("collection", [200_000])
    world = World(seed, Weather(rtt=RTT, loss=0.03, jitter=0.005), relays=36)
    seeder = world.seeder(original, up=SEEDER_UPLINK).machine
    seeder.kill()
    seeder.memory[SAVED_UPLINK_RATE_KEY] = round(SEEDER_UPLINK).to_bytes(8)
    seeder.restart()
    world.settle()
    for machine in world.relays:
        for number, relay in enumerate(machine.node.directory_client.current.relays):
            connect = partial(machine.node.links.connect, relay.address, relay.key)
            machine.host.timer(connect, world.sim.now + 0.02 * number)
    world.sim.run(4)
    reach = NextHops.connect_for_user

    def reach_in_mesh(next_hops, relay, user, now):
        link, handshake = reach(next_hops, relay, user, now)
        return link, NextHopHandshake(now - 1, RTT) if OPTIONS[option](user) else handshake

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(NextHops, "connect_for_user", reach_in_mesh)
        reader = world.downloader(original)
        return world.sim.run_until(lambda: reader.saved_at)


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--seeds", type=int, default=32)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    print("| 200 KB saved | median | p95 |\n|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for option in OPTIONS:
            times = list(pool.map(partial(download, option), range(1, options.seeds + 1)))
            print(
                f"| {option} | {statistics.median(times):.2f} s | {percentile(times, 95):.2f} s |", flush=True
            )


if __name__ == "__main__":
    main()
