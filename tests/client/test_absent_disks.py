"""A download waits for a disk that is already read-only or disconnected when the download starts."""

import errno
import os
from unittest.mock import Mock

import pytest

from lanternfish.cli import work
from lanternfish.client.tasks.premises import why_not_to_begin
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.disks import remember_mount_point
from lanternfish.store import LocalDisk, mounts
from tests.client.test_reconciling import voices  # noqa: F401
from tests.store.rig import Fetch, contents

# ruff: noqa: F811


@pytest.mark.parametrize("code", [errno.EROFS, errno.ENOTCONN])
def test_a_download_that_was_begun_waits_to_lock_its_folder(owner, voices, reader, monkeypatch, code):
    room, lock = reader.folder / "room", LocalDisk.lock
    get = {"link": owner.do("share", path=voices)["link"], "to": str(room)}
    reader.do("get", only=["tape"], **get)

    def fail(disk, path):
        if path.is_relative_to(room):
            raise OSError(code, os.strerror(code))
        return lock(disk, path)

    with monkeypatch.context() as patched:
        patched.setattr(LocalDisk, "lock", fail)
        id = reader.call("get", **get)["id"]
        reader.sim.run(20)
        assert reader.call("summary", id=id)["waiting"]["stage"] == "disk"
    reader.follow(id)
    assert contents(room / "voices") == contents(owner.folder / "holdings/voices")


def test_a_get_makes_its_request_only_once_its_disk_is_connected(tmp_path, monkeypatch):
    gone = OSError(errno.ENOTCONN, "not connected")
    monkeypatch.setattr(LocalDisk, "stat", Mock(side_effect=[gone, gone, None]))
    monkeypatch.setattr(work.time, "sleep", Mock())
    monkeypatch.setattr(work, "connect_to_running_daemon", Mock(side_effect=LookupError))
    show = Mock()
    with pytest.raises(LookupError):
        work.perform_transfers(
            Mock(home=Home(tmp_path)), "get", [DownloadRequest("link", str(tmp_path))], Mock(), show
        )
    assert [call.args[0]["stage"] for call in show.call_args_list] == ["disk", "disk"]


@pytest.fixture
def stick(tmp_path, monkeypatch):
    """A home has saved to the disk at `out`, which is not mounted. Returns the list of mount points."""
    monkeypatch.setattr(mounts, "_listed", lambda: mounted)
    (out := tmp_path / "out").mkdir()
    mounted = {str(out)}
    remember_mount_point(Home(tmp_path / "home"), out)
    mounted.clear()
    return mounted


def test_a_get_that_was_accepted_without_its_disk_begins_once_that_is_mounted(tmp_path, stick):
    library, fetch = Library(Home(tmp_path / "home")), Fetch(tmp_path)
    [id] = library.add_transfers(get := DownloadRequest(str(fetch.shared_path.manifest.uri), str(fetch.out)))
    known = library.database.choices.resume_data[id]
    assert "reconnect" in why_not_to_begin(library.home, id, get, known, known.mount, True)
    stick.add(str(fetch.out))
    assert not why_not_to_begin(library.home, id, get, known, str(fetch.out), True)


@pytest.mark.parametrize("fault", ["unmounted", "unreadable"])
def test_what_an_update_replaces_is_not_decided_without_its_disk(tmp_path, stick, monkeypatch, fault):
    def end_fault(_=None):
        monkeypatch.setattr(LocalDisk, "read", read)
        stick.add(str(fetch.out))
        fetch.fill(fetch.start()).verify_and_move_into_place()
        fetch.destination.close()

    library, fetch, read = Library(Home(tmp_path / "home")), Fetch(tmp_path), LocalDisk.read
    later = Fetch(tmp_path / "later", {"a": b"corrected"}).shared_path.manifest.uri
    if fault == "unreadable":
        end_fault()
        monkeypatch.setattr(LocalDisk, "read", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    update = DownloadRequest(str(later), str(fetch.out), update=True)
    with pytest.raises(Refused, match="connect"):
        library.add_transfers(update)
    monkeypatch.setattr(work.time, "sleep", end_fault)
    assert [event.stage for event in work._waits_for_disks(Mock(home=library.home), [update])] == ["disk"]
    [id] = library.add_transfers(update)
    assert library.database.choices.transfers[id].request.replace == "maps"
