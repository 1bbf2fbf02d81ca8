"""A daemon that both seeds and downloads, in a network with a single `seed` relay."""

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.directory import Side
from tests.client.test_client import Person

MAPS = Original.make("maps", [1_000_000])


def network(download_relays: int) -> World:
    world = World(1, Weather(rtt=0.1), relays=0)
    for side in [Side.SEED] + [Side.DOWNLOAD] * download_relays:
        world.relay(side=side)
    world.settle()
    return world


def test_three_relays_are_enough_for_a_download_that_seeds(tmp_path):
    world = network(2)
    world.seeder(MAPS, public=True, up=MBIT)
    reader = Person(world, tmp_path)
    world.settle()
    task = reader.get(str(MAPS.uri), seed=True)
    world.sim.run_until(lambda: task.success_event, 60)


def test_a_download_that_finds_no_seeder_does_not_keep_a_share_waiting(tmp_path):
    world = network(7)
    owner = Person(world, tmp_path / "owner")
    owner.call("get", link=str(MAPS.uri), to=str(owner.folder))
    world.sim.run(5)
    share = owner.share("tape")
    task = Person(world, tmp_path / "reader").get(share.link)
    world.sim.run_until(lambda: task.success_event, 120)
