"""A mirror serves the catalogue that it reports as mirrored, and keeps what its own home gives out."""

import shutil
from unittest import mock

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.library.library import Library
from tests.store.rig import put, rot


@pytest.fixture
def request_to_mirror(owner, reader):
    film = put(owner.folder / "film", {"reel": bytes(500_000)})
    link = owner.do("publish", paths=[str(film)], title="Films")["link"]
    return {"link": link, "to": str(reader.folder / "mirror")}


@pytest.mark.parametrize("method", ["share", "publish"])
def test_a_mirror_keeps_a_copy_for_as_long_as_its_home_gives_it_out(reader, request_to_mirror, method):
    reader.do("mirror", **request_to_mirror, disk=3_000_000)
    [copy] = reader.folder.glob("mirror/*/film")
    terms = {"path": str(copy)} if method == "share" else {"paths": [str(copy)], "title": "Mine"}
    id = reader.do(method, **terms)["id"]
    reader.call("mirror", **request_to_mirror, disk=300_000)
    for _ in range(60):
        reader.sim.run(1)
        assert (copy / "reel").exists()
    reader.call("remove", id=id)
    reader.sim.run_until(lambda: any(one["event"] == "released" for one in reader.events), 300, step=1)


def test_a_mirror_without_a_daemon_keeps_a_copy_that_the_stopped_daemon_shares(reader, request_to_mirror):
    id = reader.do("mirror", **request_to_mirror, disk=3_000_000)["id"]
    [copy] = reader.folder.glob("mirror/*/film")
    reader.do("share", path=str(copy))
    reader.call("remove", id=id)
    reader.sim.run(5)
    with mock.patch("lab.rigs.daemon.Library", lambda home, for_daemon: Library(home)):
        reader.start()
    reader.call("mirror", **request_to_mirror, disk=300_000)
    for _ in range(120):
        reader.sim.run(1)
        assert (copy / "reel").exists()


def test_a_mirror_whose_recorded_limit_is_unreadable_seeds_and_deletes_nothing(reader, request_to_mirror):
    id = reader.do("mirror", **request_to_mirror, disk=3_000_000)["id"]
    reader.sim.run(10)
    reader.kill()
    [limit] = reader.folder.glob("mirror/.mirror/*.limit")
    limit.unlink()
    limit.mkdir()  # It can be listed, but not read.
    reader.start()
    reader.sim.run(60)
    summary = reader.call("summary", id=id)
    assert summary["state"] == "seeding" and "Nothing is deleted" in summary["notice"]


@pytest.mark.parametrize("fate", ["lost", "rotten"])
def test_a_mirror_restores_its_edition_from_its_home(world, owner, reader, request_to_mirror, tmp_path, fate):
    reader.do("mirror", **request_to_mirror)
    owner.kill()
    reader.kill()
    [edition] = reader.folder.glob("mirror/.catalogues/*/*/catalogue.json")
    shutil.rmtree(edition.parents[2]) if fate == "lost" else rot(edition)
    reader.start()
    newcomer = SimulatedDaemon(world, tmp_path / "newcomer")
    newcomer.stream("update_catalogues", links=[request_to_mirror["link"]], patience=60)


def test_a_mirror_that_cannot_serve_its_edition_is_not_called_mirrored(owner, reader, request_to_mirror):
    reader.do("mirror", **request_to_mirror)
    owner.kill()
    reader.kill()
    [edition] = reader.folder.glob("mirror/.catalogues/*/*/catalogue.json")
    edition.write_text("An edit, which is never undone.")
    reader.events.clear()
    reader.start()
    reader.sim.run(90)
    assert {"mirrored", "waiting"} & {one["event"] for one in reader.events} == {"waiting"}


def test_a_mirror_that_was_away_catches_up_before_it_serves(owner, reader, request_to_mirror):
    def served():
        return {one.manifest.name for one in reader.client.user_node._seedings.values()}

    reader.do("mirror", **request_to_mirror)
    reader.kill()
    owner.agree("publish", paths=[str(put(owner.folder / "maps", {"a": b"a"}))], title="Films")
    reader.start()
    reader.sim.run_until(lambda: served() & {"film", "maps"}, 120, step=0.01)
    assert "film" not in served()


def test_a_mirror_that_starts_offline_catches_up_before_it_serves(world, owner, reader, request_to_mirror):
    def served():
        return {one.manifest.name for one in reader.client.user_node._seedings.values()}

    reader.do("mirror", **request_to_mirror)
    reader.kill()
    owner.agree("publish", paths=[str(put(owner.folder / "maps", {"a": b"a"}))], title="Films")
    back_at = world.sim.now + 100
    world.sim.taps.append(lambda sender, *_: sender is not reader.machine or world.sim.now > back_at)
    reader.start()
    reader.sim.run_until(lambda: served() & {"film", "maps"}, 300, step=0.01)
    assert "film" not in served()
