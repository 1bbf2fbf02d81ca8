"""Seeders that lie, trickle or rot, beside an honest one. `World` checks every saved byte."""

import copy
import errno
from collections.abc import Callable

import pytest

from lab import MBIT, Weather
from lab.memory_disk import MemoryDisk
from lab.world import SHARED, Original, User, World
from lanternfish.manifest import Manifest
from lanternfish.node.user import UserNode
from lanternfish.store import SharedPath
from lanternfish.swarm.messages import SeederMessage
from lanternfish.swarm.upload.connection import UploadConnection

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
ATLAS = Original.make("atlas", [3_000_000, 70_000, 0, 900])
OTHER = Original.make("other", [3_000_000, 70_000, 0, 900])


def shared_path_of(original: Original) -> SharedPath:
    disk = MemoryDisk()
    disk.put(SHARED / original.name, original.files)
    return SharedPath.open(SHARED / original.name, None, disk=disk)


class Forgery:
    def __init__(self, forge: Callable[[int, bytes], bytes]) -> None:
        self._shared_path = shared_path_of(ATLAS)
        self._forge = forge
        self.manifest: Manifest = self._shared_path.manifest
        self.pieces = self._shared_path.pieces

    def read_piece(self, piece: int) -> bytes:
        return self._forge(piece, self._shared_path.read_piece(piece))


def flip(parcel: bytes, at: int) -> bytes:
    return parcel[:at] + bytes([parcel[at] ^ 1]) + parcel[at + 1 :]


def wrong_manifest() -> Forgery:
    forgery = Forgery(lambda piece, parcel: parcel)
    forgery.manifest = copy.copy(forgery.manifest)
    forgery.manifest.encoded = flip(forgery.manifest.encoded, 40)
    return forgery


FORGERIES = {
    "wrong blocks": lambda: Forgery(lambda piece, parcel: flip(parcel, len(parcel) // 2)),
    "wrong proofs": lambda: Forgery(lambda piece, parcel: flip(parcel, 0)),
    "another collection": lambda: Forgery(lambda piece, parcel: shared_path_of(OTHER).read_piece(piece)),
    "wrong manifest": wrong_manifest,
}


def add_liar(world: World, forgery: Forgery) -> User:
    liar = world.seeder()
    assert isinstance(liar.machine.node, UserNode)
    liar.seedings.append(liar.machine.node.start_seeding(forgery, world.sim.now, public=True))
    return liar


@pytest.mark.parametrize("lie", FORGERIES)
def test_a_liar_is_dropped_and_an_honest_seeder_is_found(lie):
    world = World(1, LOSSY)
    add_liar(world, FORGERIES[lie]())
    world.settle()
    reader = world.downloader(ATLAS)
    world.sim.run_until(lambda: reader.machine.host.drops["lying seeder"], 30)
    world.sim.run(5)
    assert not reader.download.fetch.pool.connections
    world.seeder(ATLAS)
    world.sim.run_until(lambda: reader.saved_at, 40)
    assert reader.machine.host.drops["lying seeder"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_sharing_blocks_with_a_liar_does_not_get_an_honest_seeder_dropped(seed):
    world = World(seed, LOSSY)
    add_liar(world, Forgery(lambda piece, parcel: bytes(len(parcel)))).machine.up.rate = 0.4 * MBIT
    world.seeder(ATLAS, up=1 * MBIT)
    world.settle()
    reader = world.downloader(ATLAS)
    world.sim.run_until(lambda: reader.saved_at, 120)
    assert reader.machine.host.drops["lying seeder"] == 1


@pytest.mark.parametrize("seed", range(3))
def test_sharing_a_manifest_with_a_liar_does_not_get_an_honest_seeder_dropped(seed):
    """A manifest has only one hash, which cannot show who sent the wrong part."""
    world = World(seed, LOSSY)
    scans = Original.make("scans", [10] * 6000)
    forgery = shared_path_of(scans)
    forgery.manifest = copy.copy(forgery.manifest)
    forgery.manifest.encoded = bytes(len(forgery.manifest.encoded))
    add_liar(world, forgery).machine.up.rate = 0.4 * MBIT
    world.seeder(scans, up=1 * MBIT)
    world.settle()
    reader = world.downloader(scans)
    world.sim.run_until(lambda: reader.machine.host.drops["wrong manifest"], 30)
    assert not reader.machine.host.drops["lying seeder"]
    world.sim.run_until(lambda: reader.machine.reported("manifest"))


@pytest.mark.parametrize("one_in", [2, 50])
def test_a_seeder_that_withholds_chunks_holds_nothing_hostage(one_in, monkeypatch):
    world = World(2, LOSSY)
    liar = add_liar(world, Forgery(lambda piece, parcel: parcel))
    world.seeder(ATLAS, up=5 * MBIT)
    world.settle()
    withhold(liar, monkeypatch, lambda message: message[4] % one_in == 1)
    reader = world.downloader(ATLAS)
    world.sim.run_until(lambda: reader.saved_at, 35)


def test_a_slow_trickle_does_not_hold_up_the_end(monkeypatch):
    world = World(3, LOSSY)
    liar = add_liar(world, Forgery(lambda piece, parcel: parcel))
    world.seeder(ATLAS, up=5 * MBIT)
    world.settle()
    withhold(liar, monkeypatch, lambda message: message[4] % 40 != 0)
    reader = world.downloader(ATLAS)
    world.sim.run_until(lambda: reader.saved_at, 35)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("trickle", [False, True])
def test_seeders_that_spoil_the_manifest_and_stall_delay_a_reader_only_briefly(seed, trickle, monkeypatch):
    world = World(seed, LOSSY)
    scans = Original.make("scans", [10] * 1500)
    world.seeder(scans)
    stallers = []
    for _ in range(8):
        forgery = shared_path_of(scans)
        forgery.manifest = copy.copy(forgery.manifest)
        forgery.manifest.encoded = bytes(len(forgery.manifest.encoded))
        stallers.append(add_liar(world, forgery).machine.host)
    world.settle()
    cut, announce_changes, last_sent = (
        UploadConnection._queue_chunks,
        UploadConnection.announce_holdings_changes,
        {},
    )

    def stall(upload, number, parcel):
        """Sends one wrong chunk, and then either no more or one every two seconds."""
        if upload._host not in stallers:
            cut(upload, number, parcel)
            return
        due = upload.token not in last_sent or (trickle and world.sim.now > last_sent[upload.token] + 2)
        if due and number in upload._wanted:
            last_sent[upload.token] = world.sim.now
            upload._wanted[number] &= -upload._wanted[number]
            cut(upload, number, parcel)
        upload._wanted.pop(number, None)

    def chatter(upload, now):
        """Keeps a staller's connection from falling silent."""
        if upload._host not in stallers:
            announce_changes(upload, now)
            return
        upload._full_message_due = upload._announcement_due = True
        upload._sender.notify_data_ready(now)

    monkeypatch.setattr(UploadConnection, "_queue_chunks", stall)
    monkeypatch.setattr(UploadConnection, "announce_holdings_changes", chatter)
    readers = [world.downloader(scans) for _ in range(3)]
    world.sim.run_until(lambda: all(reader.machine.reported("manifest") for reader in readers), 120)
    assert any(reader.machine.host.drops["wrong manifest"] for reader in readers)


def withhold(liar: User, monkeypatch: pytest.MonkeyPatch, kept_back: Callable[[bytes], bool]) -> None:
    honest = UploadConnection._supply

    def supply(upload: UploadConnection, now: float) -> bytes | None:
        while (message := honest(upload, now)) is not None:
            if (
                upload._host is not liar.machine.host
                or message[0] != SeederMessage.CHUNK
                or not kept_back(message)
            ):
                break
        return message

    monkeypatch.setattr(UploadConnection, "_supply", supply)


def test_a_rotten_seeder_says_so_and_serves_the_rest():
    world = World(4, LOSSY)
    rotten = world.seeder(ATLAS)
    world.settle()
    for offset in 10, 1_000_000:
        rotten.disk.rot(SHARED / "atlas" / next(iter(ATLAS.files)), offset)
    reader = world.downloader(ATLAS)
    world.sim.run(25)
    assert rotten.machine.reported("damaged")[-1]["pieces"] == 2
    assert reader.verified == reader.download.total_bytes - 2 * 256 * 1024
    assert not reader.machine.host.drops["lying seeder"]
    assert reader.machine.reported("waiting")[-1]["stage"] == "transfer"
    world.seeder(ATLAS)
    world.sim.run_until(lambda: reader.saved_at, 30)


def test_pieces_that_were_damaged_are_offered_again_once_they_are_sound():
    world = World(4, LOSSY)
    seeder = world.seeder(ATLAS)
    world.settle()
    path = SHARED / "atlas" / next(iter(ATLAS.files))
    seeder.disk.rot(path, 10)
    reader = world.downloader(ATLAS)
    world.sim.run(100)
    assert seeder.machine.reported("damaged")
    assert not reader.saved_at
    seeder.disk.rot(path, 10)  # which flips it back
    world.sim.run_until(lambda: reader.saved_at, 90)
    assert seeder.seedings[0].status(world.sim.now)["damaged_pieces"] == 0


def test_a_disk_that_failed_every_read_for_a_while_is_served_from_again_within_a_minute(monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    world, films = World(4, LOSSY), Original.make("films", [40_000_000])
    seeder = world.seeder(films, public=True)
    world.settle()
    monkeypatch.setattr(seeder.disk, "read", fail)
    reader = world.downloader(films)
    world.sim.run(50)
    assert seeder.seedings[0].status(world.sim.now)["damaged_pieces"] > 150
    monkeypatch.undo()
    world.sim.run_until(lambda: reader.verified, 60)
    assert seeder.seedings[0].status(world.sim.now)["damaged_pieces"] == 0
