"""A new public seeder, in a swarm far larger than a ring relay's table."""

import pytest

from lab.rigs import throng as rig
from lab.rigs.rendezvous import Downloader, Seeder

pytestmark = pytest.mark.slow


def test_newcomers_hear_of_it_in_their_first_answer_and_earlier_readers_soon_after(monkeypatch):
    monkeypatch.setattr(rig, "INCOMPLETE_SEEDERS", 200)
    with rig.SeederCrowd.of(0, relays=16) as throng:
        world = throng.world
        earlier = Downloader(world).search()
        world.sim.run(20)
        key = Seeder(world, public=True).offer(complete=False).key  # so it does not bid
        world.sim.run(25)  # long enough for every other slot to have changed hands
        newcomers = [Downloader(world).search() for _ in range(5)]
        for newcomer in newcomers:
            world.sim.run_until(lambda: newcomer.peers, 30)  # noqa: B023
            assert key in newcomer.peers
        world.sim.run_until(lambda: key in earlier.peers, 60)
