"""A download outlasts a list of relays that is too short to use."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.directory import Side

ATLAS = Original.make("atlas", [5_000_000])


@pytest.mark.parametrize("seeds", [False, True], ids=["get", "get --seed"])
def test_a_download_goes_on_after_the_list_has_had_only_one_relay(seeds):
    world = World(1, Weather(rtt=0.1), relays=0)
    seed_side, download_side = (
        [world.relay(side=side) for _ in range(4)] for side in (Side.SEED, Side.DOWNLOAD)
    )
    world.seeder(ATLAS, public=True, up=2 * MBIT)
    world.settle()
    reader = world.downloader(ATLAS, seed=seeds)
    world.sim.run_until(lambda: reader.verified)
    node = reader.machine.node
    meeting_point = node._downloads[0].fetch.pool.connections[0].circuit.path[-1].address
    away = [relay for relay in seed_side + download_side if relay.address != meeting_point]
    for relay in away:
        relay.kill()
    world.sim.run_until(lambda: len(node.directory_client.current.relays) == 1, 300)
    world.sim.run(30)
    for relay in away:
        relay.restart()
    world.sim.run_until(lambda: reader.saved_at, 240)
