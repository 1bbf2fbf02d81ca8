"""The rules for a busy processor, which the simulator otherwise never applies. `World` checks every byte."""

import pytest

from lab import Weather
from lab.world import World
from tests.swarm.download.test_liars import ATLAS, FORGERIES, add_liar


@pytest.mark.parametrize("lie", ["wrong blocks", "wrong proofs"])
def test_a_busy_loop_verifies_plain_parcels_itself_and_still_catches_a_liar(lie, monkeypatch):
    monkeypatch.setattr("lanternfish.wire.parity.AVAILABLE", False)  # Decoding parity is left to a thread.
    world, queues = World(1, Weather(rtt=0.1, loss=0.02), relays=8), []
    add_liar(world, FORGERIES[lie]())
    world.settle()
    reader = world.downloader(ATLAS)
    host, run = reader.machine.host, reader.machine.host.run
    host.load, host.run = 0.9, lambda queue, *job: queues.append(queue) or run(queue, *job)
    world.sim.run_until(lambda: host.drops["lying seeder"], 30)
    world.seeder(ATLAS).machine.host.load = 0.9
    world.sim.run_until(lambda: reader.saved_at, 40)
    assert host.drops["lying seeder"] == 1
    assert queues.count("check") <= 1  # The manifest's.
