"""Where the multipath controller puts a download's connections, on whole networks."""

import dataclasses

import pytest

from lab import MBIT, Weather
from lab.simulator import Machine
from lab.world import Original, User, World

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
FILM = Original.make("film", [40_000_000])

pytestmark = pytest.mark.slow


def network(*mbits: float) -> World:
    world = World(1, LOSSY, relays=0)
    for mbit in mbits:
        world.relay(up=mbit * MBIT)
    world.settle()
    return world


def sent(world: World, machines: list[Machine], seconds: float) -> list[float]:
    """In Mbit/s."""
    before = [machine.up.bytes for machine in machines]
    world.sim.run(seconds)
    return [(each.up.bytes - then) / seconds / MBIT for each, then in zip(machines, before, strict=True)]


@pytest.mark.parametrize("arrival", ["new", "back"])
def test_a_relay_that_arrives_during_a_download_is_put_to_work(arrival):
    world = network(*[2] * 8)
    world.seeder(FILM)
    world.settle()
    if arrival == "back":
        relay = world.relay(up=8 * MBIT)
        world.settle()
        relay.kill()
    world.downloader(FILM)
    world.sim.run(25)
    if arrival == "back":
        relay.restart()
    else:
        relay = world.relay(up=8 * MBIT)
    for _ in range(7):
        *others, its = sent(world, world.relays, 10)
        print("V", round(its, 1), round(sum(others), 1), end=" ")


def test_slow_relays_carry_their_part():
    world = network(4, 4, 4, 4, *[1] * 8)
    world.seeder(FILM)
    world.settle()
    for _ in range(2):
        world.downloader(FILM)
    world.sim.run(10)
    print("V", *(round(x, 2) for x in sent(world, world.relays, 40)))


def test_on_busy_relays_most_comes_from_a_public_seeder():
    world = network(*[2] * 8)
    seeders = [world.seeder(FILM, public=public).machine for public in (True, False, False)]
    world.settle()
    world.downloader(FILM)
    world.sim.run(15)
    print("V", *(round(x, 2) for x in sent(world, seeders, 20)))


@pytest.mark.parametrize("admits_it", [True, False])
def test_a_slow_public_seeder_cannot_hold_a_download(admits_it, monkeypatch):
    if not admits_it:
        monkeypatch.setattr("lanternfish.swarm.upload.connection.UploadConnection.say_full", lambda *_: None)
    world = network(*[20] * 8)
    world.seeder(FILM, public=True, up=0.5 * MBIT)
    hidden = world.seeder(FILM, up=4 * MBIT).machine
    world.settle()
    world.downloader(FILM)
    world.sim.run(15)
    print("V", *(round(x, 2) for x in sent(world, [hidden], 10)))


def test_a_swarm_of_peers_on_thin_lines_is_used_widely():
    world, note = network(*[20] * 8), Original.make("tape", [20_000_000])
    seeders = [world.seeder(note, up=0.3 * MBIT).machine for _ in range(16)]
    world.settle()
    world.downloader(note)
    for _ in range(5):
        print("V", sum(x > 0.15 for x in sent(world, seeders, 10)), end=" ")
