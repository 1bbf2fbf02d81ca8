"""What a directory tells its founder about the network."""

import contextlib

from lab.world import World
from lanternfish import __version__
from lanternfish.cli.monitor import _line
from lanternfish.directory.relays import RELEASE_EXTENSION_TYPE
from lanternfish.operator.metrics import PrometheusExporter


def test_a_directory_counts_capacity_sides_and_releases_and_publishes_no_relays_release():
    world = World(1, relays=8)
    world.settle()
    node = world.authorities[0].node
    status, listed = node.status(world.sim.now), node.authority.directory_client.current.relays
    with contextlib.closing(PrometheusExporter(0, lambda: status)) as server:
        families = {
            one.name: {label: s.value for s in one.samples for label in s.labels.values()}
            for one in server.collect()
        }
    assert families["lanternfish_network_relays_by_release"] == {__version__: 8}
    for side in "seed", "download":
        own = [relay.capacity for relay in listed if relay.side.value == side]
        assert families["lanternfish_network_relays"][side] == len(own) > 0
        assert families["lanternfish_network_capacity_bytes_per_second"][side] == sum(own) > 0
    assert f"{__version__} on 8" in _line(status)
    assert not any(RELEASE_EXTENSION_TYPE in relay.extensions for relay in listed)
