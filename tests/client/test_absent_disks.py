"""A download waits for a disk that is already read-only or disconnected when the download starts."""

import errno
import os
from unittest.mock import Mock

import pytest

from lanternfish.cli import work
from lanternfish.library.requests import DownloadRequest
from lanternfish.store import LocalDisk
from tests.client.test_reconciling import voices  # noqa: F401
from tests.store.rig import contents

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
        work.perform_transfers(Mock(), "get", [DownloadRequest("link", str(tmp_path))], Mock(), show)
    assert [call.args[0]["stage"] for call in show.call_args_list] == ["disk", "disk"]
