"""`progress` comes at least twice a second while `verified_bytes` is changing. Virtual time can show that."""

from lab import MBIT, Weather
from lab.world import Original, World

ATLAS = Original.make("atlas", [5_000_000, 40_000])


def test_no_verified_byte_goes_unreported_for_half_a_second():
    world = World(1, Weather(rtt=(0.08, 0.3), loss=(0.01, 0.05)))
    world.seeder(ATLAS, up=4 * MBIT)
    world.settle()
    reader, figures = world.downloader(ATLAS), set()
    while not reader.saved_at:
        figures.add(verified := reader.download.verified_bytes)
        world.sim.run(0.5)
        reported = [event["verified_bytes"] for event in reader.machine.reported("progress")]
        assert max(reported, default=0) >= verified
    assert len(figures) > 10
