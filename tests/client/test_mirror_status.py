"""A mirror shows how its copies are arriving, and goes on serving from a disk that has turned read-only."""

import errno
import os
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.store import LocalDisk
from tests.store.rig import contents, put

FILES = {"reel": Random(0).randbytes(3_000_000), "notes": b"Notes"}


@pytest.fixture
def published(owner):
    done = owner.do("publish", paths=[str(put(owner.folder / "film", FILES))], title="Films", public=True)
    return done["link"], owner.call("show", id=done["id"])["collections"][0]["link"]


def test_a_mirror_shows_its_progress_within_a_collection_and_why_that_has_stopped(owner, reader, published):
    owner.call("configure", upload_limit=100_000)
    id = reader.call("mirror", link=published[0], to=str(reader.folder / "mirror"))["id"]
    reader.sim.run(30)
    moving = reader.call("summary", id=id)
    assert 1_000_000 < moving["verified_bytes"] < moving["total_bytes"]
    assert moving["rate"] > 50_000 and moving["left_s"] and not moving["waiting"]
    owner.kill()
    reader.sim.run(30)
    stopped = reader.call("summary", id=id)
    assert stopped["verified_bytes"] >= moving["verified_bytes"]
    assert stopped["waiting"] and not (stopped["rate"] or stopped["left_s"])


def refuse(patch, folder, code, methods):
    def refusing(method):
        def call(disk, path, *rest, **options):
            if path.is_relative_to(folder):
                raise OSError(code, os.strerror(code), str(path))
            return method(disk, path, *rest, **options)

        return call

    for name in methods:
        patch.setattr(LocalDisk, name, refusing(getattr(LocalDisk, name)))


@pytest.mark.parametrize("code", [errno.EROFS, errno.EACCES])
def test_a_mirror_restarted_on_a_read_only_disk_serves_what_it_has(
    world, owner, reader, published, monkeypatch, code
):
    (catalogue, link), folder = published, reader.folder / "mirror"
    id = reader.do("mirror", link=catalogue, to=str(folder))["id"]
    owner.kill()
    reader.kill()
    with monkeypatch.context() as patch:
        refuse(patch, folder, code, ["lock", "write", "make_folder", "open_database"])
        reader.start()
        reader.follow(id)
        visitor = SimulatedDaemon(world, owner.folder.parent / "visitor")
        visitor.stream("update_catalogues", links=[catalogue])
        visitor.do("get", link=link, to=str(visitor.folder))
        assert contents(visitor.folder / "film") == contents(owner.folder / "film")
        assert os.strerror(code) in reader.call("summary", id=id)["waiting"]["cause"]
    world.sim.run(80)
    summary = reader.call("summary", id=id)
    assert summary["state"] == "seeding" and not summary["waiting"]


def test_a_mirror_says_why_it_cannot_open_its_copies(owner, reader, published, monkeypatch):
    id = reader.do("mirror", link=published[0], to=str(reader.folder / "mirror"))["id"]
    [copy] = reader.folder.glob("mirror/*/film")
    reader.kill()
    refuse(monkeypatch, copy.parent, errno.EIO, ["lock"])
    reader.start()
    reader.sim.run(20)
    assert os.strerror(errno.EIO) in reader.call("summary", id=id)["waiting"]["cause"]


@pytest.mark.parametrize("is_lost_first", [True, False])
def test_a_read_only_copy_that_lacks_a_file_is_not_counted(
    world, owner, reader, published, monkeypatch, is_lost_first
):
    id = reader.do("mirror", link=published[0], to=str(folder := reader.folder / "mirror"))["id"]
    owner.kill(), reader.kill()
    file = next(folder.glob("*/film/*"))
    refuse(monkeypatch, folder, errno.EROFS, ["lock", "write", "make_folder", "open_database"])
    if is_lost_first:
        file.unlink()
    reader.start()
    world.sim.run(30)
    assert bool(reader.client.transfers[id].goal_reached) != is_lost_first
    file.unlink(missing_ok=True)
    world.sim.run(80)
    assert reader.call("summary", id=id)["verified_bytes"] == 0
