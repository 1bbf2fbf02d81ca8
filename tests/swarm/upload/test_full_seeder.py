"""A stranger with one link cannot shut other readers out of a seeder."""

import pytest

from lab import MBIT, Weather
from lab.rigs.rendezvous import Downloader
from lab.world import Original, World
from lanternfish.swarm.messages import DownloaderHello, DownloaderMessage, encode_chunk_range_messages
from lanternfish.swarm.upload import seeding
from lanternfish.transport import Receiver
from tests.open_bugs import open_bug

KNOWN, OTHER = Original.make("known", [1000]), Original.make("other", [300_000])
[ONE_CHUNK] = encode_chunk_range_messages(DownloaderMessage.WANT, [(1, 1)])


def stranger_holds(count: int, message: bytes, every_s: float, invites_every_s: float = 0.25):
    """Returns a world in which a stranger keeps `count` connections, and repeats `message` on each."""
    world = World(1, Weather(rtt=(0.08, 0.2), loss=0.02))
    seeder = world.seeder(KNOWN, OTHER)
    world.settle()
    sim, stranger, held = world.sim, Downloader(world, KNOWN.uri).search(), []
    sim.run_until(lambda: stranger.peers)

    def repeat(receiver):
        if receiver in held:
            receiver.send(message, sim.now)
            sim.after(every_s, lambda: repeat(receiver))

    def keep_up():
        sim.after(invites_every_s, keep_up)
        while stranger.connections:
            new = stranger.connections.pop()
            wake = new.circuit.notify_data_ready
            receiver = Receiver(
                stranger.host, new.keys, sim.now, wake=wake, on_message=lambda *_: None, rtt=1
            )
            new.circuit.source = receiver.next_payload
            new.set_callbacks(receiver.receive, lambda now, gone=receiver: held.remove(gone))
            held.append(receiver)
            repeat(receiver)
        if len(held) < count:
            hello = DownloaderHello(sim.random.randbytes(8), 2, 1, False, False, False)
            stranger.meet(next(iter(stranger.peers.values())), hello.encode())

    keep_up()
    sim.run(15)
    return world, seeder


@pytest.mark.parametrize("message", [ONE_CHUNK[:1], ONE_CHUNK], ids=["nothing", "one chunk"])
def test_a_newcomer_displaces_one_of_the_connections_that_fill_a_seeder(message, monkeypatch):
    monkeypatch.setattr(seeding, "MAX_UPLOAD_CONNECTIONS", 24)
    world, seeder = stranger_holds(30, message, every_s=10)
    assert len(seeder.machine.node._seeder._connections) == 24
    reader = world.downloader(OTHER)
    world.sim.run_until(lambda: reader.saved_at, 30)


def test_a_newcomer_displaces_a_connection_from_a_crowded_uplink(monkeypatch):
    world, seeder = stranger_holds(4, ONE_CHUNK, every_s=5)
    monkeypatch.setattr(seeder.machine.node._seeder, "_uplink", Crowded(seeder.machine.node.links.uplink))
    reader = world.downloader(OTHER)
    world.sim.run_until(lambda: reader.saved_at, 60)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("wanted", "rate"),
    [
        (OTHER, None),
        (KNOWN, None),
        pytest.param(
            KNOWN,
            0.2 * MBIT,
            marks=open_bug("reconnecting_stranger_takes_a_crowded_seeders_places", TimeoutError),
        ),
    ],
    ids=["another collection", "the same collection", "the same collection, on a very slow line"],
)
def test_a_stranger_that_keeps_reconnecting_does_not_take_every_place_on_a_crowded_uplink(
    wanted, rate, monkeypatch
):
    world, seeder = stranger_holds(10_000, ONE_CHUNK, every_s=5, invites_every_s=0.1)
    uplink = Crowded(seeder.machine.node.links.uplink)
    if rate:
        uplink.rate = rate
    monkeypatch.setattr(seeder.machine.node._seeder, "_uplink", uplink)
    readers = [world.downloader(wanted) for _ in range(4)]
    world.sim.run_until(lambda: all(reader.saved_at for reader in readers), 60, step=1)


class Crowded:
    def __init__(self, uplink):
        self._uplink = uplink

    def __getattr__(self, name):
        return (lambda now: True) if name == "is_crowded" else getattr(self._uplink, name)


def test_introductions_over_open_connections_are_rationed():
    world, seeder = stranger_holds(20, bytes([DownloaderMessage.INTRODUCE]) + bytes(150), every_s=0.1)
    drops = seeder.machine.host.drops
    before = drops["malformed introduction"]
    world.sim.run(10)
    assert 0 < drops["malformed introduction"] - before <= 200
