"""How soon a download is back at speed when something on its way fails."""

import math

import pytest

from lab import MBIT, Weather
from lab.world import Original, User, World
from lanternfish.link import WIRE_BYTES

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
ATLAS = Original.make("atlas", [12_000_000])
FULL_SPEED = 310 * 1400 / WIRE_BYTES  # chunks a second from a seeder with 4 Mbit/s

# Much depends on how many connections a fault happens to hit, so one seed shows little.
SEEDS = [0, 1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 20))]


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


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("harm", "undo"), [("pause", "resume"), ("cut", "heal")])
def test_a_seeder_that_was_away_is_soon_used_in_full(harm, undo, seed):
    world, seeder, reader = flowing(seed)
    getattr(seeder.machine, harm)()
    world.sim.run(20)
    getattr(seeder.machine, undo)()
    world.sim.run(5)
    assert len(reader.download.fetch.pool.connections) >= 4
    assert speed(world, reader, 2) > 0.7


@pytest.mark.parametrize("seed", SEEDS)
def test_guards_that_let_only_a_trickle_through_are_gone_round(seed):
    world, _, reader = flowing(seed)
    for relay in guards(world, reader)[:2]:
        relay.up.rate = relay.down.rate = 0.2 * MBIT
    world.sim.run(8)
    connections = reader.download.fetch.pool.connections
    assert sum(connection.receiver.loss < 0.3 for connection in connections) >= 5
    assert speed(world, reader, 4) > 0.7
    assert reader.machine.node._downlink.budget == math.inf


@pytest.mark.parametrize("seed", SEEDS)
def test_the_death_of_the_busiest_guard_costs_less_than_three_seconds(seed):
    world, _, reader = flowing(seed)
    guards(world, reader)[0].kill()
    assert 6 * (1 - speed(world, reader, 6)) < 3
    assert speed(world, reader, 1) > 0.8


@pytest.mark.parametrize("seed", SEEDS)
def test_a_download_is_back_at_speed_soon_after_that_death(seed):
    world, _, reader = flowing(seed)
    guards(world, reader)[0].kill()
    world.sim.run(2.5)
    assert speed(world, reader, 1) > 0.8


@pytest.mark.parametrize("seed", SEEDS)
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
    assert list(reader.download.fetch.pool._peer_list.peers) == [seeder.seedings[0].key]
