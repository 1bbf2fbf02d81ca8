"""Found with 40,000 users: a downloader's own search for seeders filled its uplink, and never ended."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.rendezvous.service import placement


@pytest.mark.slow
@pytest.mark.parametrize(
    ("size", "cut_at"), [(3_000_000, 6), (8_000_000, 15)], ids=["while it searches", "when it knows them all"]
)
def test_a_thin_uplink_is_not_drowned_by_invitations_to_a_large_swarm(monkeypatch, size, cut_at):
    # Or the seeders' bidding for places on the ring would take minutes of real time.
    monkeypatch.setattr(placement, "MAX_SLOT_BID", placement.MIN_SLOT_BID)
    world = World(1, Weather((0.08, 0.3), (0.01, 0.05), 0.005), relays=30)
    maps = Original.make("maps", [size])
    for _ in range(100):
        world.seeder(maps, up=0.6 * MBIT)
    world.settle()
    reader = world.downloader(maps, up=0.4 * MBIT, down=3.5 * MBIT, buffer=0.8)
    world.sim.after(cut_at, reader.machine.cut)
    world.sim.after(cut_at + 30, reader.machine.heal)
    queued = []
    world.sim.run_until(
        lambda: queued.append(reader.machine.node.links.uplink.queued) or reader.saved_at, 120, 0.5
    )
    assert max(queued) < 500
