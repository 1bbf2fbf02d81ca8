import pytest

from lab import MBIT, Weather
from lab.world import Original, World

TALK = Original.make("talk", [3_000_000])
NARROW = 1280 - 20  # the simulator counts IPv4's header, and IPv6's is that much longer


def test_everybody_works_on_the_narrowest_path_that_ipv6_allows():
    world = World(1, Weather(rtt=0.1, loss=0.03), relays=8)
    world.seeder(TALK)
    reader = world.downloader(TALK)
    for machine in world.sim.machines.values():
        machine.mtu = NARROW
    world.sim.run_until(lambda: reader.saved_at, 120)


@pytest.mark.parametrize("seed", range(2))
def test_a_path_that_narrows_during_a_download_changes_nothing(seed):
    def saved_at(mtu):
        world = World(seed, Weather(rtt=0.1, loss=0.03), relays=8)
        seeder = world.seeder(TALK, up=4 * MBIT)
        reader = world.downloader(TALK)
        world.sim.run_until(lambda: reader.machine.down.bytes > 1_000_000)
        seeder.machine.mtu = reader.machine.mtu = mtu
        world.sim.run_until(lambda: reader.saved_at)
        return reader.saved_at

    assert saved_at(NARROW) == saved_at(1500)
