"""A relay that leaves, rests or moves, in a whole simulated network."""

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.relay import SHUTDOWN_DRAIN_TIME_S


def listed(world, machine):
    return world.relays[0].node.directory_client.current.has_address(machine.address)


def test_a_download_carries_on_while_its_busiest_relay_leaves():
    world = World(1, Weather(rtt=0.1, loss=0.02), relays=8)
    original = Original.make("talk", [5_000_000])
    world.seeder(original, up=1.5 * MBIT)
    reader = world.downloader(original)
    world.sim.run_until(lambda: reader.verified)
    leaver = max(world.relays[1:], key=lambda machine: machine.node.circuit_table.circuit_count)
    leaver.node.begin_graceful_shutdown(world.sim.now)
    world.sim.run(SHUTDOWN_DRAIN_TIME_S + 0.5)
    assert leaver.node.circuit_table.circuit_count == 0
    assert (listed(world, leaver), reader.saved_at) == (False, None)
    leaver.kill()
    world.sim.run_until(lambda: reader.saved_at, timeout=20)


def test_a_relay_is_listed_again_after_a_rest_and_after_a_move():
    world = World(1, relays=4)
    machine = world.relays[1]
    machine.node.begin_graceful_shutdown(world.sim.now)
    world.sim.run_until(lambda: not listed(world, machine))
    machine.node.cancel_shutdown(world.sim.now)
    world.sim.run_until(lambda: listed(world, machine))
    assert not machine.node.status(world.sim.now)["draining"]
    machine.change_address()
    machine.node.publisher.change_address(machine.address, world.sim.now)
    world.sim.run_until(lambda: listed(world, machine))
