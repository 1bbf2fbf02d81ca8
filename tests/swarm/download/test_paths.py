"""Where the multipath controller puts a download's connections, on whole networks."""

from itertools import chain, islice
from statistics import mean

import pytest

from lab import MBIT, Weather
from lab.simulator import Machine
from lab.world import Original, World
from lanternfish.rendezvous import descriptors
from lanternfish.swarm.upload.connection import UploadConnection

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
FILM = Original.make("film", [40_000_000])

pytestmark = pytest.mark.slow


def network(*mbits: float, seed: int = 1) -> World:
    world = World(seed, LOSSY, relays=0)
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
    # One connection brings it about 0.3 Mbit/s.
    assert any(sent(world, [relay], 10)[0] > 0.8 for _ in range(14))


def test_slow_relays_carry_their_part():
    """One run depends on which guards are drawn, and gives between 0.2 and 0.6 of the slow relays' rate."""

    def carried(seed: int) -> float:
        world = network(4, 4, 4, 4, *[1] * 8, seed=seed)
        world.seeder(FILM)
        world.settle()
        for _ in range(2):
            world.downloader(FILM)
        world.sim.run(10)
        return sum(sent(world, world.relays[4:], 40))

    assert mean(map(carried, range(1, 13))) > 0.35 * 8


def test_on_busy_relays_most_comes_from_a_public_seeder():
    world = network(*[2] * 8)
    seeders = [world.seeder(FILM, public=public).machine for public in (True, False, False)]
    world.settle()
    world.downloader(FILM)
    world.sim.run(15)
    public, *hidden = sent(world, seeders, 20)
    assert public > 2 * sum(hidden)


@pytest.mark.parametrize("lie", ["none", "never full", "not public"])
def test_a_slow_public_seeder_cannot_hold_a_download(lie, monkeypatch):
    world = network(*[20] * 8)
    hidden = world.seeder(FILM, up=4 * MBIT).machine
    slow = world.seeder(FILM, public=lie != "not public", up=0.5 * MBIT)
    report_uplink_full, sign = UploadConnection.report_uplink_full, descriptors.SeederKeys.sign
    if lie != "none":
        monkeypatch.setattr(
            UploadConnection,
            "report_uplink_full",
            lambda self, now: self._host is hidden.host and report_uplink_full(self, now),
        )
    monkeypatch.setattr(
        descriptors.SeederKeys,
        "sign",
        lambda self, _, *rest: sign(self, self.key == slow.seedings[0].key, *rest),
    )
    world.settle()
    reader = world.downloader(FILM)
    world.sim.run(15)
    assert sent(world, [hidden], 10)[0] > 0.8 * 4
    assert (
        sum(peer.descriptor.public for peer in reader.download.fetch.pool.dialler.queue.peers.values()) == 1
    )


def test_a_swarm_of_peers_on_thin_lines_is_used_widely():
    world = network(*[20] * 8)
    seeders = [world.seeder(FILM, up=0.6 * MBIT).machine for _ in range(16)]
    world.settle()
    world.downloader(FILM)
    in_use = (sum(mbit > 0.3 for mbit in sent(world, seeders, 5)) for _ in range(20))  # every five seconds
    first_minute = list(islice(in_use, 12))
    assert max(first_minute) >= 11
    assert any(count >= 13 for count in chain(first_minute, in_use))
