"""A read error is no verdict: it costs no progress and no file, and a lasting one is said and repaired."""

import errno
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import LocalDisk
from tests.store.rig import contents, put, rot

REEL = {"reel": Random(0).randbytes(3_000_000)}
OUTAGES = pytest.mark.parametrize("outage_s", [2, 30])


@pytest.fixture
def get(owner, reader):
    film = put(owner.folder / "film", REEL)
    return {"link": owner.do("share", path=str(film))["link"], "to": str(reader.folder / "room")}


def fail_reads(daemon, monkeypatch, outage_s):
    """Makes every read of the download's data fail for a while."""
    read, until = LocalDisk.read, daemon.sim.now + outage_s

    def failing(disk, path, *rest):
        if path.name == "reel" and daemon.sim.now < until:
            raise OSError(errno.EIO, "Input/output error")
        return read(disk, path, *rest)

    monkeypatch.setattr(LocalDisk, "read", failing)


@OUTAGES
def test_verified_bytes_do_not_fall_while_a_sound_draft_is_unreadable(
    owner, reader, get, monkeypatch, outage_s
):
    def verified():
        return reader.call("summary", id=id)["verified_bytes"]

    reader.call("configure", download_limit=100_000)
    id = reader.call("get", **get)["id"]
    reader.sim.run_until(lambda: verified() > 1_000_000, 120, step=1)
    owner.kill()
    reader.sim.run(10)
    before, figures = verified(), []
    fail_reads(reader, monkeypatch, outage_s)
    reader.start()
    for _ in range(60):
        reader.sim.run(1)
        figures.append(verified())
    assert min(figures) >= before


@OUTAGES
def test_a_sound_file_stays_in_its_folder_while_it_is_unreadable(owner, reader, get, monkeypatch, outage_s):
    reader.do("get", **get)
    owner.kill()
    fail_reads(reader, monkeypatch, outage_s)
    reader.call("get", **get)
    for _ in range(60):
        reader.sim.run(1)
        assert (reader.folder / "room/film/reel").exists()


def give_bad_sector(monkeypatch, file):
    """Makes a file's second piece unreadable under any name, until it is rewritten, as disks then remap."""
    inode, read, write, is_bad = file.stat().st_ino, LocalDisk.read, LocalDisk.write, True

    def is_hit(path, offset):
        return is_bad and offset == PIECE_SIZE and path.exists() and path.stat().st_ino == inode

    def failing(disk, path, offset, size):
        if is_hit(path, offset):
            raise OSError(errno.EIO, "Input/output error")
        return read(disk, path, offset, size)

    def remapping(disk, path, offset, *rest):
        nonlocal is_bad
        is_bad &= not is_hit(path, offset)
        write(disk, path, offset, *rest)

    monkeypatch.setattr(LocalDisk, "read", failing)
    monkeypatch.setattr(LocalDisk, "write", remapping)


def watch(reader, id, seconds, files=()):
    """Checks for some time that a transfer's figure does not fall, and that these files stay."""
    figures = [reader.call("summary", id=id)["verified_bytes"]]
    for _ in range(2 * seconds):
        reader.sim.run(0.5)
        figures.append(reader.call("summary", id=id)["verified_bytes"])
        assert all(file.exists() for file in files)
    assert figures == sorted(figures)


def is_said_to_be_unreadable(reader, file):
    return any(f"{file} cannot be read" in event.get("cause", "") for event in reader.events)


def test_a_bad_sector_in_a_draft_is_named_and_then_fetched_again(owner, reader, get, monkeypatch):
    def has_second_piece():
        drafts = reader.folder.glob("room/.lanternfish/*/draft/reel")
        return any(REEL["reel"][PIECE_SIZE : 2 * PIECE_SIZE] in draft.read_bytes() for draft in drafts)

    reader.call("configure", download_limit=300_000)
    id = reader.call("get", **get)["id"]
    reader.sim.run_until(has_second_piece, 120, step=0.2)
    owner.kill()
    give_bad_sector(monkeypatch, draft := next(reader.folder.glob("room/.lanternfish/*/draft/reel")))
    reader.start()
    watch(reader, id, 30)
    assert is_said_to_be_unreadable(reader, draft)
    owner.start()
    reader.follow(id)
    assert contents(reader.folder / "room/film") == REEL


@pytest.mark.parametrize("is_mirror", [False, True])
def test_a_saved_file_with_a_bad_sector_is_named_and_stays_until_a_seeder_replaces_it(
    owner, reader, get, monkeypatch, is_mirror
):
    if is_mirror:
        catalogue = owner.do("publish", paths=[str(owner.folder / "film")], title="Films")["link"]
        id = reader.do("mirror", link=catalogue, to=get["to"])["id"]
    else:
        id = reader.do("get", seed=True, **get)["id"]
    owner.kill()
    (reel,) = reader.folder.glob("room/**/film/reel")
    give_bad_sector(monkeypatch, reel)
    inode = reel.stat().st_ino
    reader.start()
    watch(reader, id, 40, [reel])
    assert is_said_to_be_unreadable(reader, reel) and reel.stat().st_ino == inode
    owner.start()
    watch(reader, id, 120, [reel])
    assert reel.stat().st_ino != inode and reel.read_bytes() == REEL["reel"]
    (told,) = [event for event in reader.events if event["event"] == "set_aside"]
    assert "could not be read" in told["message"]


def test_a_mirror_replaces_a_bad_sector_that_a_reader_meets(world, owner, reader, get, monkeypatch, tmp_path):
    catalogue = owner.do("publish", paths=[str(owner.folder / "film")], title="Films")["link"]
    id = reader.do("mirror", link=catalogue, to=get["to"])["id"]
    owner.kill()
    (reel,) = reader.folder.glob("room/**/film/reel")
    give_bad_sector(monkeypatch, reel)
    stranger = SimulatedDaemon(world, tmp_path / "stranger")
    stranger.call("get", link=get["link"], to=str(tmp_path / "lost"))
    watch(reader, id, 120, [reel])
    assert is_said_to_be_unreadable(reader, reel)
    stranger.kill()
    owner.start()
    watch(reader, id, 120, [reel])
    owner.kill()
    SimulatedDaemon(world, tmp_path / "next").do("get", link=get["link"], to=str(tmp_path / "theirs"))
    assert contents(tmp_path / "theirs/film") == REEL


def test_unreadable_copies_keep_no_other_collection_from_a_mirror(owner, reader, monkeypatch):
    films = [put(owner.folder / f"film{n}", {"reel": bytes([n]) * 600_000}) for n in range(4)]
    catalogue = owner.do("publish", paths=[*map(str, films)], title="Films")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "room"))["id"]
    owner.kill()
    for reel in (reels := [*reader.folder.glob("room/*/film?/reel")]):
        give_bad_sector(monkeypatch, reel)
    reader.start()
    watch(reader, id, 120, reels)
    assert len(reels) == 4 and all(is_said_to_be_unreadable(reader, reel) for reel in reels)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("other_rots", [False, True])
def test_a_last_copy_that_was_unreadable_counts_again_by_itself_after_a_fresh_audit(
    owner, reader, monkeypatch, other_rots, is_restarted
):
    files = REEL | {"sound": bytes(range(250)) * 4000}
    get = {"link": owner.do("share", path=str(put(owner.folder / "film", files)))["link"]}
    id = reader.do("get", to=str(reader.folder), **get)["id"]
    owner.kill()
    fail_reads(reader, monkeypatch, 120)
    reader.call("get", to=str(reader.folder), **get)
    watch(reader, id, 90, [reader.folder / "film/reel"])
    if is_restarted:
        reader.start()
        watch(reader, id, 29, [reader.folder / "film/reel"])
    if other_rots:
        rot(reader.folder / "film/sound")
        reader.sim.run(41 if is_restarted else 70)
        owner.start()
    reader.follow(id)
    assert contents(reader.folder / "film") == files
    assert reader.call("summary", id=id)["verified_bytes"] == sum(map(len, files.values()))
