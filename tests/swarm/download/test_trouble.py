"""How soon a download is back at speed when something on its way fails.

In a network of twelve relays, a fault now and then hits most of a download's connections, and new ones
take three seconds. So each limit must hold on nearly all of many seeds, and a later limit on every seed.
"""

import math
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

import pytest

from lab import MBIT, Weather
from lab.world import Original, User, World
from lanternfish.link import CELL_WIRE_BYTES
from tests.open_bugs import open_bug

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
ATLAS = Original.make("atlas", [12_000_000])
FULL_SPEED = 310 * 1400 / CELL_WIRE_BYTES  # chunks a second from a seeder with 4 Mbit/s

SEEDS = range(120)
MAX_MISSES = 4
PROCESSES = 8
GRACE = 8.0  # After this much longer, a download that missed its limit must be back at speed too.


def flowing(seed: int, seeds: bool = False) -> tuple[World, User, User]:
    world = World(seed, LOSSY)
    seeder = world.seeder(ATLAS, up=4 * MBIT)
    world.settle()
    reader = world.downloader(ATLAS, seed=seeds)
    world.sim.run(10)
    return world, seeder, reader


def speed(world: World, reader: User, seconds: float) -> float:
    """As a part of the full speed."""
    table = reader.download.fetch.table
    before = table.received_chunks
    world.sim.run(seconds)
    return (table.received_chunks - before) / seconds / FULL_SPEED


def guards(world: World, reader: User) -> list:
    """The reader's, the one with the most connections first."""
    addresses = [connection.circuit.path[0].address for connection in reader.download.fetch.pool.connections]
    relays = [relay for relay in world.relays if relay.address in addresses]
    return sorted(relays, key=lambda relay: -addresses.count(relay.address))


def seeder_returns(world: World, seeder: User, reader: User, harm: str, undo: str) -> bool:
    """A seeder that was away for twenty seconds is in full use five seconds after its return."""
    getattr(seeder.machine, harm)()
    world.sim.run(20)
    getattr(seeder.machine, undo)()
    world.sim.run(5)
    return len(reader.download.fetch.pool.connections) >= 4 and speed(world, reader, 2) > 0.7


def guards_trickle(world: World, _: User, reader: User) -> bool:
    """Two guards that let only a trickle through are bypassed within eight seconds."""
    for relay in guards(world, reader)[:2]:
        relay.up.rate = relay.down.rate = 0.2 * MBIT
    world.sim.run(8)
    sound = sum(connection.receiver.loss < 0.3 for connection in reader.download.fetch.pool.connections)
    is_back = sound >= 5 and speed(world, reader, 4) > 0.7
    assert reader.machine.node._downlink.budget == math.inf, "the reader blamed its own line"
    return is_back


def guard_dies(world: World, _: User, reader: User) -> bool:
    """The busiest guard's death costs under three seconds, and speed is back after 2.5 and 6 seconds."""
    guards(world, reader)[0].kill()
    durations = 2.5, 1, 2.5
    speeds = [speed(world, reader, seconds) for seconds in durations]
    seconds_lost = sum(seconds * (1 - part) for seconds, part in zip(durations, speeds, strict=True))
    return seconds_lost < 3 and speeds[1] > 0.8 and speed(world, reader, 1) > 0.8


TROUBLES = {
    "seeder paused": partial(seeder_returns, harm="pause", undo="resume"),
    "seeder cut off": partial(seeder_returns, harm="cut", undo="heal"),
    "guards trickle": guards_trickle,
    "guard dies": guard_dies,
}


def recovers_in_time(trouble: str, seed: int) -> bool:
    world, seeder, reader = flowing(seed)
    in_time = TROUBLES[trouble](world, seeder, reader)
    if not in_time:
        world.sim.run(GRACE - 2)
        assert reader.saved_at or speed(world, reader, 2) > 0.7, f"seed {seed} is still slow"
    return in_time


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize("trouble", TROUBLES)
@pytest.mark.cores(PROCESSES)
def test_a_download_is_soon_back_at_speed(trouble):
    with ProcessPoolExecutor(min(PROCESSES, os.cpu_count() or 1), get_context("fork")) as pool:
        in_time = list(pool.map(partial(recovers_in_time, trouble), SEEDS))
    misses = [seed for seed in SEEDS if not in_time[seed]]
    assert len(misses) <= MAX_MISSES, misses


@pytest.mark.parametrize("trouble", TROUBLES)
def test_a_download_is_soon_back_at_speed_on_the_first_seeds(trouble):
    assert sum(recovers_in_time(trouble, seed) for seed in range(3)) >= 2


@pytest.mark.parametrize("seed", [0, 1, *(pytest.param(n, marks=pytest.mark.slow) for n in range(2, 20))])
def test_a_seeders_uplink_goes_to_the_connections_that_deliver(seed):
    world, seeder, reader = flowing(seed)
    connections = list(seeder.machine.node._seeder._connections)
    connection = min(reader.download.fetch.pool.connections, key=lambda connection: connection.opened_at)
    connection.circuit.source = None  # no acknowledgement leaves, though cells still arrive
    world.sim.run(2.5)
    least, *others = sorted(upload.circuit.weight for upload in connections)
    assert least < 0.1 * others[-1]


def test_a_download_that_seeds_does_not_invite_itself():
    _, seeder, reader = flowing(1, seeds=True)
    assert reader.download.seeding.findable
    assert list(reader.download.fetch.pool.dialler.queue.peers) == [seeder.seedings[0].key]


@pytest.mark.slow
@pytest.mark.timeout(1800)
@pytest.mark.cores(PROCESSES)
@open_bug("slow_recovery_when_a_guard_dies", pytest.fail.Exception)
def test_every_download_is_soon_back_at_speed():
    troubles = sorted(TROUBLES, key="guards trickle".__ne__)  # The likeliest to miss goes first.
    with ProcessPoolExecutor(min(PROCESSES, os.cpu_count() or 1), get_context("fork")) as pool:
        for trouble in troubles:
            # The runs that have not begun are cancelled as soon as `all` lets go of the results.
            if not all(pool.map(partial(recovers_in_time, trouble), range(3 * len(SEEDS)))):
                pytest.fail("a download missed its limit")
