"""A lane's secret delay must not mislead the uplink estimator."""

from lab import MBIT, Weather
from lab.world import Original, World

ATLAS = Original.make("atlas", [30_000_000])


def test_cells_that_a_lane_holds_back_do_not_count_as_sent():
    """The estimator divides that count by the time of departure, to learn the modem's rate."""
    world = World(1, Weather(rtt=0.1))
    seeder = world.seeder(ATLAS, up=4 * MBIT).machine
    world.settle()
    world.downloader(ATLAS)
    uplink, departures = seeder.node.links.uplink, []
    world.sim.taps.append(lambda sender, *_: departures.append(sender))
    counted_before = uplink.sent_cells
    world.sim.run(10)
    assert uplink.sent_cells - counted_before == departures.count(seeder) > 1000
