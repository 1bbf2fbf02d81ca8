"""The opt-in trace of a download's controller."""

import json

from lab import MBIT, trace_plot
from lab.world import Original, World

MAPS = Original.make("maps", [6_000_000])


def test_a_trace_shows_a_failed_connection_holds_only_numbers_and_can_be_plotted(tmp_path):
    world = World(1)
    world.seeder(MAPS, up=4 * MBIT)
    world.settle()
    reader, events = world.downloader(MAPS), []
    reader.machine.host.trace = events.append
    world.sim.run(6)
    guard = reader.download.fetch.pool.connections[0].circuit.path[0]
    next(relay for relay in world.relays if relay.address == guard.address).kill()
    world.sim.run(5)

    assert any(event.get("state") == "SUSPECT" for event in events)
    words = {value for event in events for value in event.values() if isinstance(value, str)}
    assert all(word.replace("_", "").isalpha() for word in words)
    trace_plot.draw(json.loads(json.dumps(events)), tmp_path / "trace.png")
    assert (tmp_path / "trace.png").stat().st_size
