import sys

import pytest

from lanternfish.runtime.disks import (
    CallersDisk,
    MountCheckingDisk,
    missing_disk_message,
    remember_mount_point,
)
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


@pytest.mark.skipif(sys.platform == "win32", reason="it has no umask")
@pytest.mark.parametrize("umask", [0o002, 0o077])
def test_a_downloads_lock_and_ledger_follow_its_callers_umask(tmp_path, umask):
    disk = CallersDisk(umask)
    disk.lock(tmp_path / "lock")()
    disk.open_database(tmp_path / "ledger").close()
    assert {(tmp_path / name).stat().st_mode & 0o777 for name in ("lock", "ledger")} == {0o666 & ~umask}
