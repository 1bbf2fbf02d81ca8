"""Transfers whose home's disk fills up after their request has been accepted."""

import errno
import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish import system
from lanternfish.library import editions, links
from lanternfish.library.reserve import DISK_RESERVE_FILE
from tests.archive.plans import restore_files
from tests.client.test_reconciling import INVALID_BAG, voices  # noqa: F401
from tests.client.test_restored_homes import served
from tests.client.test_saved_downloads import checked
from tests.store.rig import contents, put, rot

# ruff: noqa: F811


def waits(daemon):
    return [event for event in daemon.events if event.get("stage") == "disk"]


@pytest.mark.parametrize("method", ["share", "publish"])
def test_a_link_that_cannot_be_stored_yet_is_issued_once_there_is_room(owner, voices, method):
    params = {"path": voices} if method == "share" else {"paths": [voices], "title": "Voices"}
    owner.machine.job_seconds = 1
    id = owner.call(method, **params)["id"]
    owner.full, owner.machine.job_seconds = True, 0.001
    owner.sim.run(100)
    assert owner.call("summary", id=id)["waiting"]["stage"] == "disk" and not served(owner)
    owner.full = False
    owner.follow(id)
    assert not owner.call("summary", id=id)["waiting"]
    assert not [event for event in owner.events if event["event"] == "failed"]


def test_an_excluded_file_stays_withdrawn_while_its_new_link_waits_for_room(owner, voices):
    owner.do("share", path=voices)
    owner.machine.job_seconds = 1
    id = owner.call("share", path=voices, exclude=["*.csv"])["id"]
    owner.full, owner.machine.job_seconds = True, 0.001
    for _ in range(2):
        owner.sim.run(100)
        assert waits(owner) and not served(owner)
        owner.start()
    owner.full = False
    owner.follow(id)
    assert served(owner) and "names.csv" not in served(owner)


def test_a_restarted_share_needs_no_inode_for_a_lock(owner, voices, monkeypatch):
    def lock_unless_new(path, lock=system.lock_file):
        if not path.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return lock(path)

    id = owner.do("share", path=voices)["id"]
    with monkeypatch.context() as patch:
        patch.setattr(system, "lock_file", lock_unless_new)
        owner.start()
        owner.sim.run(100)
        assert not owner.call("summary", id=id)["waiting"]
        assert served(owner)


def fill_up_before_an_edition(monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(editions, "commit_published_edition", fail)


def test_a_file_that_is_deleted_to_make_room_is_not_in_the_link(owner, voices, monkeypatch):
    with monkeypatch.context() as patch:
        fill_up_before_an_edition(patch)
        id = owner.call("publish", paths=[voices], title="Voices")["id"]
        owner.sim.run(100)
        assert waits(owner)
        Path(voices, "interviews", "names.csv").unlink()
    owner.follow(id)
    assert served(owner) == {"tape", "notes"}


def test_an_edition_that_drops_a_collection_and_cannot_be_stored_serves_it_no_more(
    owner, voices, monkeypatch
):
    maps = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
    owner.do("publish", paths=[voices, maps], title="Voices")
    with monkeypatch.context() as patch:
        fill_up_before_an_edition(patch)
        id = owner.call("publish", keep=True, without=[maps])["id"]
        owner.sim.run(100)
        assert waits(owner) and "sheet" not in served(owner) and "tape" in served(owner)
    owner.follow(id)
    assert [one["name"] for one in owner.call("search")["collections"]] == ["voices"]


def test_a_wait_for_room_does_not_read_unchanged_files_again(owner, voices, monkeypatch):
    with monkeypatch.context() as patch:
        fill_up_before_an_edition(patch)
        id = owner.call("publish", paths=[voices], title="Voices")["id"]
        owner.sim.run(100)
        assert waits(owner)
        put(Path(voices), {"later": b"not approved"})
    owner.follow(id)
    assert served(owner) == {"tape", "notes", "names.csv"}
    assert len([event for event in owner.events if event["event"] == "reading"]) == 1


def drop_a_collection_on_a_full_disk(owner, voices):
    maps = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
    owner.do("publish", paths=[voices, maps], title="Voices")
    owner.machine.job_seconds = 1
    id = owner.call("publish", keep=True, without=[maps])["id"]
    owner.full, owner.machine.job_seconds = True, 0.001
    owner.sim.run(100)
    return id


@pytest.mark.parametrize("restarts", [False, True])
def test_a_dropped_collection_is_not_served_while_its_edition_waits_for_room(owner, voices, restarts):
    id = drop_a_collection_on_a_full_disk(owner, voices)
    assert waits(owner) and "sheet" not in served(owner)
    assert "Mirrors have not been told" in owner.call("summary", id=id)["notice"]
    if restarts:
        owner.start()
    owner.full = False
    owner.follow(id)
    assert "sheet" not in served(owner)
    assert [one["name"] for one in owner.call("search")["collections"]] == ["voices"]


def test_the_reserve_makes_room_for_a_refusal(owner, voices, monkeypatch):
    def is_full(daemon):
        return daemon.__dict__["full"] and (daemon.home / DISK_RESERVE_FILE).exists()

    full = property(is_full, lambda daemon, value: daemon.__dict__.update(full=value))
    monkeypatch.setattr(type(owner), "full", full, raising=False)
    owner.do("publish", paths=[voices], title="Voices")
    owner.machine.job_seconds = 1
    id = owner.call("publish", keep=True, paths=[str(put(owner.folder / "bag", INVALID_BAG))])["id"]
    owner.full, owner.machine.job_seconds = True, 0.001
    owner.sim.run(100)
    assert "last request failed" in owner.call("summary", id=id)["notice"]


@pytest.mark.parametrize(("name", "answer"), [("new", "repair"), ("new", "accept"), ("tape", "accept")])
def test_rot_is_no_edit_in_a_file_whose_hashes_could_not_be_cached(
    world, owner, voices, tmp_path, name, answer
):
    owner.do("share", path=voices)
    checked(owner, voices)
    earlier_cache = contents(owner.home / "hashes")
    put(Path(voices), {name: b"added"})
    owner.do("share", path=voices)
    put(owner.home / "hashes", earlier_cache)
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    rot(Path(voices, name))
    if answer == "repair":
        restore_files(owner, voices, only=())
        assert Path(voices, name).read_bytes() == b"added"
    else:
        checked(owner, voices, accept=True)
        assert checked(owner, voices)["damaged"] == [name]


def test_a_removed_share_remembers_the_hashes_that_had_found_no_room(owner, voices, monkeypatch):
    def scan_without_room(*terms):
        earlier_cache = contents(owner.home / "hashes")
        reading = scan(*terms)
        put(owner.home / "hashes", earlier_cache)
        return reading

    owner.do("share", path=voices)
    checked(owner, voices)
    put(Path(voices), {"new": b"added"})
    scan = links.scan_path
    monkeypatch.setattr(links, "scan_path", scan_without_room)
    owner.do("share", path=voices)
    owner.call("remove", id="voices")
    rot(Path(voices, "new"))
    [file] = checked(owner, voices)["plan"]["files"]  # Only its remembered date shows that it is no edit.
    assert (file["name"], file["change"]) == ("new", "corrupted")


def test_a_removed_share_remembers_the_hashes_whose_cache_was_cut_short(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    put(Path(voices), {"new": b"added"})
    owner.do("share", path=voices)
    for cache in (owner.home / "hashes").glob("*.files"):
        cache.write_bytes(cache.read_bytes()[:40])
    owner.call("remove", id="voices")
    rot(Path(voices, "new"))
    [file] = checked(owner, voices)["plan"]["files"]  # Only its remembered date shows that it is no edit.
    assert (file["name"], file["change"]) == ("new", "corrupted")
