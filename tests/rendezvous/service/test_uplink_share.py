"""A seeder's announcements leave most of its uplink to its readers, and take what the readers leave."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World

FILM = Original.make("film", [1_500_000])
RATE = 1 * MBIT


def announcing_archive(is_limit):
    """Returns a seeder that has announced the film, and has minutes of announcements still to make."""
    world = World(1, Weather(rtt=0.13))
    boxes = [Original.make(f"box{number}", [100]) for number in range(400)]
    archive = world.seeder(FILM, *boxes, up=20 * RATE if is_limit else RATE)
    archive.machine.node.set_rate_limits(upload=RATE if is_limit else None, download=None)
    world.sim.run_until(lambda: archive.seedings[0].findable, step=0.1)
    return world, archive.machine


@pytest.mark.parametrize("is_limit", [True, False], ids=["limit", "line"])
def test_a_reader_is_served_while_a_large_archive_announces(is_limit):
    world, archive = announcing_archive(is_limit)
    reader, announced = world.downloader(FILM), len(archive.reported("sharing"))
    world.sim.run_until(lambda: reader.saved_at, 40, step=0.1)  # The film alone fills the uplink for 14 s.
    assert announced + 10 < len(archive.reported("sharing")) < 200


def test_announcements_use_an_uplink_that_nobody_else_wants():
    world, archive = announcing_archive(is_limit=True)
    sent = archive.up.bytes
    world.sim.run(20)
    assert archive.up.bytes - sent > 0.7 * 20 * RATE
