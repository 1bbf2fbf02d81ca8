"""Tests that the user hears of unfinished data that could not be deleted or set aside."""

import errno

import pytest

from lanternfish.runtime import Refused
from lanternfish.store import REPLACED_FILES_FOLDER, STAGING_FOLDER, LocalDisk
from tests.client.test_newer_editions import FILES, begin, room, share  # noqa: F401
from tests.store.rig import contents

# ruff: noqa: F811


def test_a_discard_that_fails_says_where_the_data_is(world, owner, reader, room, monkeypatch):
    def refuse(disk, path):
        raise OSError(errno.EROFS, "Read-only file system", str(path))

    task = begin(world, reader, link := share(owner, "Manuals", FILES), room)
    with monkeypatch.context() as patched, pytest.raises(Refused, match=r"(?i)read-only") as refusal:
        patched.setattr(LocalDisk, "remove", refuse)
        reader.call("remove", id=task.id, discard=True)
    assert f"still in {room / STAGING_FOLDER}" in str(refusal.value)
    reader.call("remove", id=reader.call("get", link=link, to=str(room))["id"], discard=True)
    assert not contents(room)


def test_a_download_that_has_stored_nothing_is_discarded_without_complaint(owner, reader, room):
    link = share(owner, "Manuals", {"notes": b"notes"})
    owner.kill()
    reader.call("remove", id=reader.call("get", link=link, to=str(room))["id"], discard=True)
    assert not reader.call("list")["transfers"]


def test_an_update_that_cannot_set_last_copies_aside_says_where_they_are(owner, reader, room, monkeypatch):
    def make_folder(disk, path, real=LocalDisk.make_folder):
        if "-unfinished-" in path.name:
            raise OSError(errno.ENOSPC, "No space left on device", str(path))
        real(disk, path)

    first = share(owner, "one/Manuals", {"index": b"index", "tape": b"tape"})
    update = {"link": share(owner, "two/Manuals", {"index": b"new"}), "to": str(room), "update": True}
    reader.do("get", link=first, to=str(room), only=["index"])
    with monkeypatch.context() as patched:
        patched.setattr(LocalDisk, "make_folder", make_folder)
        notice = reader.do("get", **update)["notice"]
    [tape], [index] = room.rglob("tape"), (room / STAGING_FOLDER).rglob("index")
    assert f"kept in {tape.parent}" in notice and f"kept in {index.parent}" in notice
    notice = reader.do("get", **update)["notice"]
    [tape] = (room / STAGING_FOLDER / REPLACED_FILES_FOLDER).rglob("tape")
    assert notice.endswith(f"kept in {tape.parent}")


def test_a_download_that_was_saved_on_a_full_home_does_not_bring_a_deleted_file_back(
    world, owner, reader, room
):
    reader.call("get", link=share(owner, "Manuals", {"a": b"a", "b": b"b"}), to=str(room))
    reader.full = True
    world.sim.run_until((room / "Manuals").exists)
    world.sim.run(5)
    assert [one["state"] for one in reader.call("list")["transfers"]] == ["saved"]
    (room / "Manuals/a").unlink()
    reader.kill()
    reader.full = False
    reader.start()
    world.sim.run(30)
    assert contents(room / "Manuals") == {"b": b"b"}
    [listed] = reader.call("list")["transfers"]
    assert listed["state"] == "saved"
    reader.do("get", link=listed["link"], to=str(room))
    assert contents(room / "Manuals") == {"a": b"a", "b": b"b"}


def test_such_a_download_brings_the_file_back_if_it_is_repeated_straight_after_the_restart(
    world, owner, reader, room
):
    reader.call("get", link=(link := share(owner, "Manuals", {"a": b"a", "b": b"b"})), to=str(room))
    reader.full = True
    world.sim.run_until((room / "Manuals").exists)
    world.sim.run(5)
    (room / "Manuals/a").unlink()
    reader.kill()
    reader.full = False
    reader.start()
    reader.do("get", link=link, to=str(room))
    assert contents(room / "Manuals") == {"a": b"a", "b": b"b"}
