"""Pieces travel packed where that pays, and no packer can do worse than cost time."""

from collections import Counter

import pytest

from lab import MBIT, Weather
from lab.world import Original, User, World
from lanternfish.swarm.messages import SeederMessage, chunk_count
from lanternfish.swarm.upload import piece_reader
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.wire import packing, parity
from lanternfish.wire.sizes import PACKED_CHUNK_SIZE
from tests.swarm.hostile_packers import (
    HONEST_PACKERS,
    LYING_PACKERS,
    WASTEFUL_PACKERS,
    ForgesChunks,
    OtherVersion,
)
from tests.swarm.hostile_seeders import hostile_seeders

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
SIZE = 4_000_000
NOISE = Original.make("scans", [SIZE])
SCANS = NOISE.packable(2)


@pytest.fixture
def sent(monkeypatch) -> Counter:
    """Counts the messages that seeders send, by type."""
    counts, supply = Counter(), UploadConnection._supply

    def counting(connection, now):
        if message := supply(connection, now):
            counts[message[0]] += 1
        return message

    monkeypatch.setattr(UploadConnection, "_supply", counting)
    return counts


@pytest.fixture
def packed(monkeypatch) -> list[bytes]:
    """The parcels that anybody has tried to pack."""
    parcels, pack = [], packing.pack
    monkeypatch.setattr(packing, "pack", lambda parcel: parcels.append(parcel) or pack(parcel))
    return parcels


@pytest.fixture
def seeders():
    with hostile_seeders() as kinds:
        yield kinds


def seeded(original: Original, up: float = 2 * MBIT) -> tuple[World, User]:
    world = World(1, LOSSY, relays=8, authorities=1)
    seeder = world.seeder(original, public=True, up=up)
    world.settle()
    return world, seeder


def finish(world: World, reader: User, limit_s: float = 60) -> User:
    world.sim.run_until(lambda: reader.saved_at, limit_s)
    return reader


def test_a_packable_collection_takes_fewer_chunks_and_progress_counts_its_own_bytes(sent):
    world, _ = seeded(SCANS)
    reader = world.downloader(SCANS)
    world.sim.run_until(lambda: reader.download.status(world.sim.now)["rate"] > 1.5 * 2 * MBIT, 30)
    assert finish(world, reader).verified == SIZE
    assert not sent[SeederMessage.CHUNK]
    assert sent[SeederMessage.PACKED] < 0.4 * chunk_count(SIZE)


def test_noise_is_sent_as_it_is_after_only_a_look(sent, packed):
    noise = Original.make("video", [600_000])
    world, _ = seeded(noise)
    finish(world, world.downloader(noise))
    assert not packed and not sent[SeederMessage.PACKED]


def test_files_that_shrink_very_differently_arrive_whole():
    mixed = Original.make("box", [600_000, 300_000, 900_000, 5000, 300_000, 70]).packable(0, 8, 3)
    world, _ = seeded(mixed)
    reader = finish(world, world.downloader(mixed, seed=True), 15)
    assert not reader.machine.host.drops["wrong packing"]


def test_a_piece_is_packed_once_for_all_its_readers(packed):
    world, _ = seeded(SCANS)
    for _ in range(2):
        finish(world, world.downloader(SCANS))
    assert len(packed) == len(set(packed)) == 16


def test_a_cached_packing_is_not_sent_once_the_disk_has_lost_its_piece():
    world, seeder = seeded(SCANS)
    finish(world, world.downloader(SCANS))
    seeder.disk.rot(seeder.seedings[0]._piece_reader._source.path / next(iter(SCANS.files)), 10)
    late = world.downloader(SCANS)
    world.sim.run(15)
    assert late.verified == SIZE - 2**18


def test_a_slow_processor_sends_what_it_has_no_time_to_pack_as_it_is(sent, monkeypatch):
    world, seeder = seeded(SCANS, 20 * MBIT)
    host, run = seeder.machine.host, type(seeder.machine.host).run

    def slowly(self, queue, *job):
        if self is host and queue == "pack":
            host.timer(lambda now: run(self, queue, *job), world.sim.now + 3)
        else:
            run(self, queue, *job)

    monkeypatch.setattr(type(host), "run", slowly)
    finish(world, world.downloader(SCANS, circuits=1), 16 * 3 / 2)
    assert sent[SeederMessage.CHUNK] > chunk_count(SIZE) / 2


def test_the_switch_for_benchmarks_turns_packing_off(sent, monkeypatch):
    monkeypatch.setattr(piece_reader, "IS_PACKING_ON", False)
    page = Original.make("page", [300_000]).packable(2)
    world, _ = seeded(page)
    finish(world, world.downloader(page))
    assert not sent[SeederMessage.PACKED]


def test_what_is_viewed_as_it_arrives_is_not_packed(sent):
    world, _ = seeded(SCANS)
    machine = world.seeder().machine
    viewer = machine.node.open_on_demand_fetcher(SCANS.uri, world.sim.now, lambda now: None)
    world.sim.run_until(lambda: viewer.manifest, 30)
    viewer.want_pieces([3], world.sim.now)
    viewer.want_pieces([4], world.sim.now)
    world.sim.run_until(lambda: viewer.cached_parcel(3) and viewer.cached_parcel(4), 30)
    assert not sent[SeederMessage.PACKED]


def test_what_a_player_awaits_of_a_download_is_not_packed(packed):
    world, seeder = seeded(SCANS)
    reader = world.downloader(SCANS)
    reader.download.prioritise_pieces([9], world.sim.now)
    finish(world, reader)
    assert len(packed) == 15
    assert seeder.seedings[0]._piece_reader._source.read_piece(9) not in packed


@pytest.mark.skipif(not parity.AVAILABLE, reason="this Python has no erasure code")
def test_parity_restores_packed_pieces(monkeypatch):
    sizes, recover = set(), parity.recover_missing_chunks

    def recording(chunks, spares):
        sizes.update(map(len, spares.values()))
        return recover(chunks, spares)

    monkeypatch.setattr(parity, "recover_missing_chunks", recording)
    world, _ = seeded(SCANS)
    reader = finish(world, world.downloader(SCANS))
    assert sizes == {PACKED_CHUNK_SIZE}
    assert not reader.machine.host.drops["wrong packing"]


def test_a_packed_download_resumes(sent):
    world, _ = seeded(SCANS, MBIT)
    reader = world.downloader(SCANS)
    world.sim.run_until(lambda: reader.verified > 0.7 * SIZE, 60)
    reader.machine.kill()
    world.sim.run(5)
    before = sent[SeederMessage.PACKED]
    reader.machine.restart()
    finish(world, reader)
    assert sent[SeederMessage.PACKED] - before < before * 0.7


@pytest.mark.parametrize("kind", [UploadConnection, *HONEST_PACKERS])
def test_another_seeder_finishes_the_pieces_of_one_that_dies(seeders, kind):
    world, first = seeded(SCANS, MBIT)
    reader = world.downloader(SCANS)
    pieces = reader.download.fetch.table
    world.sim.run_until(lambda: any(20 < p.lacking < 40 for p in pieces.open.values() if p.label), 30)
    first.machine.kill()
    seeders.add(world, SCANS, kind)
    finish(world, reader, 120)
    assert not reader.machine.host.drops["wrong packing"] and not reader.machine.host.drops["lying seeder"]


@pytest.mark.parametrize("kind", HONEST_PACKERS)
def test_seeders_that_pack_differently_waste_little_and_are_not_blamed(seeders, kind):
    atlas = Original.make("atlas", [2 * SIZE]).packable(2)
    world, _ = seeded(atlas)
    seeders[world.seeder(atlas, public=True, up=MBIT).machine.host] = kind
    world.settle()
    reader = world.downloader(atlas, circuits=8)
    table = reader.download.fetch.table
    finish(world, reader)
    assert table.keeps_peers_apart and table.wasted_chunks < 0.2 * table.received_chunks
    assert not reader.machine.host.drops["wrong packing"] and not reader.machine.host.drops["lying seeder"]


@pytest.mark.parametrize("kind", [*LYING_PACKERS, *WASTEFUL_PACKERS])
def test_a_hostile_packer_only_costs_time_and_a_liar_is_named(seeders, kind):
    world, honest = seeded(SCANS)
    hostile = seeders.add(world, SCANS, kind)
    world.settle()
    reader = world.downloader(SCANS)
    pool, banned = reader.download.fetch.pool, set()
    ban = pool.ban
    pool.ban = lambda peer, now: (banned.add(peer.descriptor.key), ban(peer, now))
    finish(world, reader)
    assert honest.seedings[0].key not in banned
    assert kind not in LYING_PACKERS or banned == {hostile.seedings[0].key}


def test_a_forger_is_named_although_the_reader_packs_differently_from_every_seeder(seeders):
    world = World(1, LOSSY, relays=8, authorities=1)
    for kind in OtherVersion, type("Forger", (ForgesChunks, OtherVersion), {}):
        seeders[world.seeder(SCANS, public=True, up=MBIT).machine.host] = kind
    world.settle()
    reader = finish(world, world.downloader(SCANS, circuits=8))
    assert reader.machine.host.drops["lying seeder"] == 1
