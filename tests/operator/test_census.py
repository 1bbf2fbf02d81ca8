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


def test_a_dead_directory_is_reported_by_its_colleagues_and_by_relays_until_it_returns():
    world = World(1, relays=4, authorities=3)
    world.settle()
    survivor, _, dead = world.authorities

    def seen():
        status = survivor.node.status(world.sim.now)
        with contextlib.closing(PrometheusExporter(0, lambda: status)) as server:
            [gauge] = (one for one in server.collect() if "silent" in one.name)
        assert gauge.samples[0].value == len(status["silent_directories"]) == ("Silent" in _line(status))
        by_relay = world.relays[0].node.publisher.status(world.sim.now)["directories"]
        return status["silent_directories"], sorted(by_relay)

    world.sim.run(60)
    assert seen() == ([], ["reaches us"] * 3) and not survivor.reported("warning")
    dead.kill()
    world.sim.run(90)
    assert seen() == (["{}:{}".format(*dead.address)], ["no answer", "reaches us", "reaches us"])
    dead.restart()
    world.sim.run(60)
    assert seen() == ([], ["reaches us"] * 3)
    [warning] = survivor.reported("warning")
    assert "one more failure" in warning["message"]
