"""A home counts each whole copy that it has once, and no other."""

import errno
import shutil

import pytest

from lanternfish.store import LOCAL_DISK
from tests.client.test_hung_disks import hang  # noqa: F401
from tests.client.test_risk import counted
from tests.store.rig import put

FILES = {"tape": b"Sound", "notes": b"Words"}


def test_a_download_that_is_also_published_is_one_copy(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "voices", FILES)))["link"]
    id = reader.do("get", link=link, to=str(reader.folder / "rescued"), seed=True)["id"]
    owner.kill()
    reader.do("publish", paths=[str(reader.folder / "rescued/voices")], title="Rescued")
    world.sim.run(120)
    assert counted(world, reader, id) == (1, True)


def test_a_share_that_has_lost_a_file_is_no_copy(world, owner, reader):
    shared = owner.do("share", path=str(put(owner.folder / "voices", FILES)))
    reader.do("get", link=shared["link"], to=str(reader.folder / "copies"), seed=True)
    world.sim.run(60)
    (owner.folder / "voices/tape").unlink()
    assert counted(world, owner, shared["id"]) == (1, True)


def test_a_download_that_has_lost_a_file_is_no_copy(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "voices", FILES)))["link"]
    id = reader.do("get", link=link, to=str(reader.folder / "copies"), seed=True)["id"]
    world.sim.run(60)
    (reader.folder / "copies/voices/tape").unlink()
    assert counted(world, reader, id) == (1, True)


@pytest.fixture
def lasting_descriptors(monkeypatch):
    """Makes descriptors last for hours, as those of a large archive do."""
    monkeypatch.setattr("lanternfish.rendezvous.service.announcer.MIN_REANNOUNCE_INTERVAL_S", 3600)


@pytest.mark.usefixtures("lasting_descriptors")
@pytest.mark.parametrize("fate", ["stays", "is killed", "is removed", "loses a file", "loses its home"])
def test_another_seeder_counts_once_and_only_while_it_offers_everything(world, owner, reader, fate):
    shared = owner.do("share", path=str(put(owner.folder / "voices", FILES)))
    id = reader.do("share", path=str(copy := put(reader.folder / "voices", FILES)))["id"]
    if fate == "is killed":
        reader.kill()
    elif fate == "is removed":
        reader.call("remove", id=id)
    elif fate == "loses a file":
        (copy / "tape").unlink()
    elif fate == "loses its home":
        reader.kill()
        reader.machine.wipe()
        shutil.rmtree(reader.home)
        reader.start()
        reader.do("share", path=str(copy), all_new_files=True)
    world.sim.run(100)
    assert counted(world, owner, shared["id"]) == (
        (2, False) if fate in ("stays", "loses its home") else (1, True)
    )


@pytest.mark.usefixtures("lasting_descriptors")
def test_a_seeder_of_many_collections_does_not_count_for_one_that_it_has_removed(world, owner, reader):
    shared = owner.do("share", path=str(put(owner.folder / "box4", FILES)))
    ids = [reader.do("share", path=str(put(reader.folder / f"box{n}", FILES)))["id"] for n in range(5)]
    reader.call("remove", id=ids[-1])
    world.sim.run(100)
    assert counted(world, owner, shared["id"]) == (1, True)


@pytest.mark.usefixtures("lasting_descriptors")
@pytest.mark.parametrize("pause_s", [1, 11, 60])
def test_it_counts_again_for_one_that_it_has_resumed(world, owner, reader, pause_s):
    shared = owner.do("share", path=str(put(owner.folder / "box5", FILES)))
    ids = [reader.do("share", path=str(put(reader.folder / f"box{n}", FILES)))["id"] for n in range(6)]
    reader.call("pause", id=ids[-1])
    world.sim.run(pause_s)
    reader.call("resume", id=ids[-1])
    world.sim.run(30)
    assert counted(world, owner, shared["id"]) == (2, False)


@pytest.mark.usefixtures("lasting_descriptors")
def test_nor_does_it_count_for_one_that_has_gone_while_it_was_stopped(world, owner, reader):
    shared = owner.do("share", path=str(put(owner.folder / "box4", FILES)))
    for n in range(5):
        reader.do("share", path=str(put(reader.folder / f"box{n}", FILES)))
    world.sim.run(20)
    reader.kill()
    shutil.rmtree(reader.folder / "box4")
    reader.start()
    world.sim.run(100)
    assert counted(world, owner, shared["id"]) == (1, True)


@pytest.mark.usefixtures("lasting_descriptors")
def test_it_counts_for_those_that_it_still_has_after_a_restart(world, owner, reader):
    ids = [owner.do("share", path=str(put(owner.folder / f"box{n}", FILES)))["id"] for n in range(6)]
    for n in range(6):
        reader.do("share", path=str(put(reader.folder / f"box{n}", FILES)))
    world.sim.run(20)
    reader.kill()
    reader.start()
    world.sim.run(30)
    assert [counted(world, owner, id) for id in ids] == [(2, False)] * 6


def test_a_mirror_that_has_lost_a_file_is_no_copy(world, owner, reader):
    link = owner.do("publish", paths=[str(put(owner.folder / "voices", FILES))], title="Harbour")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    owner.kill()
    next(reader.folder.glob("mirror/*/voices/tape")).unlink()
    world.sim.run(100)
    assert counted(world, reader, id) == (0, True)


def test_a_file_that_gives_read_errors_is_not_called_damaged(world, owner, reader, monkeypatch):
    def read(disk, path, *place):
        if path == owner.folder / "voices/tape":
            raise OSError(errno.EIO, "Input/output error")
        return sound_read(disk, path, *place)

    shared, sound_read = (
        owner.do("share", path=str(put(owner.folder / "voices", FILES))),
        type(LOCAL_DISK).read,
    )
    monkeypatch.setattr(type(LOCAL_DISK), "read", read)
    reader.call("get", link=shared["link"], to=str(reader.folder))
    world.sim.run(30)
    assert "tape has given read errors" in owner.call("summary", id=shared["id"])["notice"]
    messages = [one["message"] for one in owner.events if one["event"] == "damaged"]
    assert messages and not any("damaged" in message for message in messages)


@pytest.mark.parametrize("kind", ["get", "mirror"])
def test_a_copy_with_an_emptied_file_counts_in_neither_home(world, owner, reader, kind):
    published = owner.do("publish", paths=[str(put(owner.folder / "voices", FILES))], title="Harbour")
    link = owner.client.choices.published_edition.listings[0].link
    terms = {"link": link, "seed": True} if kind == "get" else {"link": published["link"]}
    id = reader.do(kind, to=str(reader.folder / "copies"), **terms)["id"]
    next(reader.folder.glob("copies/**/voices/tape")).write_bytes(b"")
    world.sim.run(60)
    assert counted(world, owner, published["id"]) == counted(world, reader, id) == (1, True)


def test_a_share_whose_disk_hangs_is_no_copy(world, owner, reader, hang):  # noqa: F811
    owner.do("share", path=str(put(owner.folder / "nas/voices", FILES)))
    id = reader.do("share", path=str(put(reader.folder / "voices", FILES)))["id"]
    hang()
    world.sim.run(100)
    assert counted(world, reader, id) == (1, True)


@pytest.mark.parametrize("kind", ["get", "mirror"])
def test_nor_is_a_download_or_a_mirror_whose_disk_hangs(world, owner, reader, hang, kind):  # noqa: F811
    published = reader.do("publish", paths=[str(put(reader.folder / "voices", FILES))], title="Harbour")
    link = reader.client.choices.published_edition.listings[0].link
    terms = {"link": link, "seed": True} if kind == "get" else {"link": published["link"]}
    owner.do(kind, to=str(owner.folder / "nas/copies"), **terms)
    hang()
    world.sim.run(100)
    assert counted(world, reader, published["id"]) == (1, True)
