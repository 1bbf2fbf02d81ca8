"""How a seeder divides itself among downloaders."""

import gc
import weakref
from unittest.mock import Mock

import pytest

from lab import MBIT, Weather
from lab.world import Original, User, World
from lanternfish.node.user import UserNode
from lanternfish.swarm import bits
from lanternfish.swarm.messages import DownloaderMessage, encode_chunk_range_messages
from lanternfish.swarm.upload import seeding
from lanternfish.transport.sender import CONNECTION_DEAD_AFTER_S

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
FILM = Original.make("film", [12_000_000])


def seeded(up: float) -> tuple[World, User]:
    world = World(1, LOSSY)
    seeder = world.seeder(FILM, up=up)
    world.settle()
    return world, seeder


def test_a_downloader_that_asks_for_too_many_parcels_at_once_loses_the_connection(monkeypatch):
    world, seeder = seeded(MBIT)
    reader = world.downloader(FILM, circuits=1)
    world.sim.run_until(lambda: reader.verified)
    monkeypatch.setattr("lanternfish.swarm.upload.connection.MAX_WANTED_PARCELS", 20)
    world.sim.run(3)
    assert not seeder.machine.host.drops["malformed request"]
    [connection] = reader.download.fetch.pool.connections
    [request] = encode_chunk_range_messages(
        DownloaderMessage.WANT, [(parcel, bits.lowest_n_bits(200)) for parcel in range(1, 41)]
    )
    connection.send_message(DownloaderMessage.WANT, world.sim.now, request[1:])
    world.sim.run(3)
    assert seeder.machine.host.drops["malformed request"] == 1
    assert connection not in reader.download.fetch.pool.connections


def test_a_hurried_parcel_overtakes_those_that_were_requested_before_it():
    world, _ = seeded(MBIT)
    reader = world.downloader(FILM, circuits=1)
    world.sim.run_until(lambda: reader.verified)
    table, [connection] = reader.download.fetch.table, reader.download.fetch.pool.connections
    for number in 30, 31, 32:
        table.request_chunks(connection, piece := table.start(number), piece.missing, world.sim.now)
    connection.hurry([32], world.sim.now)
    connection.flush_requests(world.sim.now)
    reader.download.fetch._scheduler.assign = Mock()  # It would take the excess back.
    world.sim.run_until(lambda: piece.lacking < 100)
    assert table.open[30].lacking > 200


def test_more_connections_buy_no_more_of_the_uplink():
    world, _ = seeded(3 * MBIT)
    modest, greedy = world.downloader(FILM, circuits=2), world.downloader(FILM, circuits=12)
    world.sim.run(25)
    ratio = greedy.download.fetch.table.received_chunks / modest.download.fetch.table.received_chunks
    assert 0.7 < ratio < 1.4


def test_a_full_seeder_stays_within_its_limit_and_still_lets_a_newcomer_in(monkeypatch):
    monkeypatch.setattr(seeding, "MAX_UPLOAD_CONNECTIONS", 8)
    world, seeder = seeded(3 * MBIT)
    world.downloader(FILM, circuits=16)
    world.sim.run(10)
    assert seeder.machine.host.drops["no room for a downloader"] or connections(world, seeder) == 8
    newcomer = world.downloader(FILM, circuits=2)
    world.sim.run_until(lambda: newcomer.verified or connections(world, seeder) > 8, 30)
    assert connections(world, seeder) <= 8


@pytest.mark.parametrize(("public", "kept"), [(False, 4), (True, 8)])
def test_a_hidden_seeder_keeps_fewer_connections_than_a_public_one(public, kept, monkeypatch):
    monkeypatch.setattr(seeding, "MAX_HIDDEN_CONNECTIONS", 4)
    world = World(1)
    seeder = world.seeder(FILM, up=3 * MBIT, public=public)
    world.settle()
    world.downloader(FILM, circuits=8)
    world.sim.run(10)
    assert connections(world, seeder) == kept


def test_a_closed_connection_is_freed_without_waiting_for_the_collector(request):
    """Downloads replace connections all the time, and a seeder may go for hours between full collections."""
    world, seeder = seeded(3 * MBIT)
    downloader = world.downloader(FILM, circuits=4)
    world.sim.run(8)
    gc.disable()
    request.addfinalizer(gc.enable)
    senders = [weakref.ref(connection._sender) for connection in seeder.seedings[0]._connections]
    downloader.download.close(world.sim.now)
    world.sim.run(2 * CONNECTION_DEAD_AFTER_S)
    assert [sender() for sender in senders] == [None] * 4


def connections(world: World, seeder: User) -> int:
    return seeder.seedings[0].status(world.sim.now)["channels"]


def test_a_lone_download_takes_few_connections_to_a_seeder_whose_uplink_is_full():
    world, seeder = seeded(5 * MBIT)
    world.downloader(FILM)
    world.sim.run(18)
    assert connections(world, seeder) <= 8


def test_a_seeder_that_appears_later_is_used_within_seconds():
    world, _ = seeded(0.5 * MBIT)
    reader = world.downloader(FILM)
    world.sim.run(15)
    world.seeder(FILM)
    world.sim.run_until(lambda: len(reader.download.fetch.pool.peers) == 2, 8)


def test_ping_finds_a_new_circuit_when_its_relay_dies():
    world, _ = seeded(3 * MBIT)
    machine = world.seeder().machine
    assert isinstance(machine.node, UserNode)
    pinger = machine.node.ping(FILM.uri, 0.5, world.sim.now)
    world.sim.run_until(lambda: machine.reported("pong"), 10)
    middle = pinger._pool.connections[0].circuit.path[1]
    next(relay for relay in world.relays if relay.address == middle.address).kill()
    world.sim.run(2)
    before = len(machine.reported("pong"))
    world.sim.run_until(lambda: len(machine.reported("pong")) > before, 15)


def test_a_downloaders_share_goes_less_to_a_connection_that_loses_more():
    sound, lossy = (Mock(delivery_fraction=part, **{"missed_acks.return_value": 0}) for part in (0.95, 0.8))
    better, worse = seeding._relative_weights([sound, lossy], 0)
    assert worse < better / 3


def test_an_origin_tells_a_downloader_what_it_is_sending_to_others():
    world, _ = seeded(1 * MBIT)
    pool = world.downloader(FILM, seed=True).download.fetch.pool
    world.downloader(FILM, seed=True)
    world.sim.run_until(lambda: any(peer.taken for peer in pool.peers), 30)
