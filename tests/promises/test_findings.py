"""Ways to break a promise that were found by reading the code (journal/checking-promises.md)."""

import errno

import pytest

from lab import MBIT, Weather
from lab.memory_disk import MemoryDisk
from lab.world import OUT, SHARED, Original, World
from lanternfish.store import DamagedPiecesError, DownloadDestination, SharedPath, StoreError
from lanternfish.swarm.messages import SeederMessage
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.transport import Receiver
from tests.promises.bugs import around

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
FILM = Original.make("film", [6_000_000])
TALK = Original.make("talk", [1_500_000])


def save(files: dict[str, bytes], disk: MemoryDisk) -> None:
    source = MemoryDisk()
    source.put(SHARED / "letters", files)
    shared_path = SharedPath.open(SHARED / "letters", disk=source)
    destination = DownloadDestination(shared_path.manifest.uri, OUT, disk=disk)
    try:
        store = destination.open_piece_store(shared_path.manifest)
        store.reverify_pieces(store.pieces_awaiting_audit())
        store.write_pieces(
            {piece: shared_path.read_piece(piece) for piece in store.wanted_pieces() - store.pieces()}
        )
        store.verify_and_move_into_place()
    finally:
        destination.close()


FIRST_EDITION = {"a": b"a" * 300_000, "b": b"born 1931"}


@pytest.mark.parametrize(
    "second",
    [
        FIRST_EDITION | {"b": b"born 1913"},
        {"a": FIRST_EDITION["a"], "c": b"new"},
        FIRST_EDITION | {"c": b"new"},
    ],
    ids=["corrected", "replaced", "added"],
)
def test_getting_an_old_edition_again_leaves_the_new_one_alone(second):
    disk = MemoryDisk()
    save(FIRST_EDITION, disk)
    disk.rename(OUT / "letters", OUT / "old letters")
    save(second, disk)
    with pytest.raises(StoreError, match="other data"):
        save(FIRST_EDITION, disk)
    assert disk.contents(OUT / "letters") == second
    save(second, disk)


def test_a_seeder_that_restarts_with_its_clock_set_back_is_found_again():
    world = World(1, LOSSY)
    seeder = world.seeder(TALK, up=MBIT)
    world.settle()
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.verified)
    seeder.machine.clock_error = -1200
    seeder.machine.restart()
    world.sim.run_until(lambda: reader.saved_at, 150, step=0.5)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_a_piece_that_was_unreadable_for_a_moment_is_asked_for_again(seed):
    """The second failure comes just before the seeder tries its disk again. Only one connection hears of it.

    When the seeder reads is up to the downloader, so that retry is moved to follow the failure.
    """
    failures = []

    def read(real, shared_path, piece):
        now = world.sim.now
        if len(failures) == 1 and now > failures[0] + 20:
            seeder.seedings[0]._piece_reader._retry.set(now + 0.5)
        elif failures and not (len(failures) > 1 and now < failures[1] + 0.5):
            return real(shared_path, piece)
        failures.append(now)
        raise OSError(errno.ESTALE, "Stale file handle")

    world = World(seed, LOSSY)
    seeder = world.seeder(FILM, up=MBIT)
    world.settle()
    reader = world.downloader(FILM)
    with around(SharedPath, "read_piece", read):
        world.sim.run_until(lambda: reader.saved_at, 200, step=0.5)
    assert len(failures) > 1


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_a_seeder_that_claims_a_long_round_trip_holds_nothing_hostage(seed):
    def withhold(real, connection, now):
        message = real(connection, now)
        if (
            connection._host is liar.machine.host
            and message
            and message[0] == SeederMessage.CHUNK
            and message[4] % 8 == 3
        ):
            return message[:4] + b"\xff" + message[5:]
        return message

    def exaggerate(real, receiver, header, now):
        real(receiver, header, now)
        if any(
            f.receiver is receiver and f.peer.descriptor.public
            for f in reader.download.fetch.pool.connections
        ):
            receiver.rtt = 60

    world = World(seed, LOSSY)
    liar = world.seeder(FILM, public=True)
    world.seeder(FILM, up=4 * MBIT)
    world.settle()
    with around(UploadConnection, "_supply", withhold), around(Receiver, "_apply_header", exaggerate):
        reader = world.downloader(FILM)
        world.sim.run_until(lambda: reader.saved_at, 23, step=0.5)  # the honest seeder alone needs 15 s


def test_a_seeder_says_why_it_cannot_be_found():
    world = World(1, LOSSY)
    seeder = world.seeder(TALK).machine
    seeder.cut()
    world.sim.run(15)
    seeder.heal()
    world.settle()
    world.sim.run(60)
    assert [wait["cause"].split(":")[0] for wait in seeder.reported("waiting")] == [
        "no directory has answered"
    ]
    seeder.cut()
    world.sim.run(40)
    assert "no circuit can be built" in seeder.node.status(world.sim.now)["shares"][0]["waiting"]["cause"]
    assert len(seeder.reported("waiting")) == 2


@pytest.mark.parametrize("before", [1, 3], ids=["midway", "just before it is saved"])
@pytest.mark.parametrize("length", [1, 700_000], ids=["cut short", "written over"])
def test_a_draft_that_something_else_changes_while_we_run_is_not_saved(before, length):
    disk, content = MemoryDisk(), b"x" * 700_000
    disk.put(SHARED / "tape", {"": content})
    shared_path = SharedPath.open(SHARED / "tape", disk=disk)
    store = DownloadDestination(shared_path.manifest.uri, OUT, disk=disk).open_piece_store(
        shared_path.manifest
    )
    store.write_pieces({piece: shared_path.read_piece(piece) for piece in range(before)})
    disk.write(store._locations.draft, 0, b"y", length)
    store.write_pieces({piece: shared_path.read_piece(piece) for piece in range(before, 3)})
    with pytest.raises(DamagedPiecesError) as damage:
        store.verify_and_move_into_place()
    store.write_pieces({piece: shared_path.read_piece(piece) for piece in damage.value.pieces})
    assert disk.contents(store.verify_and_move_into_place()) == {"": content}


@pytest.mark.parametrize("audited", [False, True], ids=["before it is read back", "afterwards"])
def test_nor_is_a_small_draft_that_is_written_over(audited):
    disk, files = MemoryDisk(), {"a": b"x" * 100, "b": b"y" * 100}
    disk.put(SHARED / "notes", files)
    shared_path = SharedPath.open(SHARED / "notes", disk=disk)
    store = DownloadDestination(shared_path.manifest.uri, OUT, disk=disk).open_piece_store(
        shared_path.manifest
    )
    store.write_pieces({0: shared_path.read_piece(0)})
    if audited:
        assert not store.reverify_pieces([0])
    disk.write(store._locations.draft / "b", 0, b"z" * 100, 100)
    with pytest.raises(DamagedPiecesError):
        store.verify_and_move_into_place()
    store.write_pieces({0: shared_path.read_piece(0)})
    assert disk.contents(store.verify_and_move_into_place()) == files
