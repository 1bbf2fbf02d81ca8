"""Known issues of a home's own files. Once one is fixed, its test joins those of its subject."""

import shutil

from lanternfish.runtime.former_guards import FormerGuards
from tests.open_bugs import open_bug
from tests.runtime.test_former_guards import IDS


@open_bug("download_meets_at_a_former_guard")
def test_a_home_that_is_a_mount_point_knows_its_former_guards_once_it_is_emptied(tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfish.store.mounts.is_mounted_volume", lambda path: path.name == "home")
    (home := tmp_path / "home").mkdir()
    FormerGuards(home).add(IDS[0])
    shutil.rmtree(home)
    home.mkdir()
    assert FormerGuards(home).read() == IDS[:1]
