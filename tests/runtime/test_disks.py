import pytest

from lanternfish.runtime.disks import MountCheckingDisk, missing_disk_message, remember_mount_point
from lanternfish.runtime.home import Home
from lanternfish.store import mounts


def test_a_disk_that_was_saved_to_is_missed_until_it_returns_or_its_place_is_used(tmp_path, monkeypatch):
    home, point, mounted = Home(tmp_path / "home"), tmp_path / "usb", set()
    monkeypatch.setattr(mounts, "_listed", lambda: mounted)
    point.mkdir()
    assert not missing_disk_message(home, point / "tapes")
    mounted.add(str(point))
    remember_mount_point(home, point / "tapes")
    assert not missing_disk_message(home, point / "tapes")
    mounted.clear()
    assert str(point) in missing_disk_message(home, point / "maps")
    assert not missing_disk_message(home, tmp_path / "elsewhere")
    with pytest.raises(OSError, match="reconnect"):
        MountCheckingDisk(home).make_folder(point / "maps")
    point.rmdir()
    assert missing_disk_message(home, point)
    (point / "mine").mkdir(parents=True)
    assert not missing_disk_message(home, point / "maps")
