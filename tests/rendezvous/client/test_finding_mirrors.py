"""Downloaders find a new public seeder even in a swarm with far more seeders than a topic has slots."""

import pytest

from lab.rigs import throng as rig
from lab.rigs.rendezvous import Downloader, Seeder

pytestmark = pytest.mark.slow


def test_new_readers_find_the_mirror_in_their_first_reply_and_earlier_readers_soon_after(monkeypatch):
    monkeypatch.setattr(rig, "INCOMPLETE_SEEDERS", 200)
    with rig.SeederCrowd.of(0, relays=16) as throng:
        world = throng.world
        earlier = Downloader(world).search()
        world.sim.run(20)
        # An incomplete seeder does not bid for a slot.
        key = Seeder(world, public=True).offer(complete=False).key
        world.sim.run(25)  # Long enough for every other slot to have been taken by a different seeder.
        newcomers = [Downloader(world).search() for _ in range(5)]
        for newcomer in newcomers:
            world.sim.run_until(lambda: newcomer.peers, 30)  # noqa: B023
            assert key in newcomer.peers
        world.sim.run_until(lambda: key in earlier.peers, 60)
