"""The list of seeding guards beside a home outlasts the home, and is safe in a folder that others share."""

import shutil

import pytest

from lanternfish import system
from lanternfish.runtime import Refused
from lanternfish.runtime.former_guards import MAX_FORMER_GUARDS, FormerGuards
from tests.library.rig import offer
from tests.open_bugs import open_bug
from tests.store.rig import put

IDS = [bytes([number]) * 16 for number in range(MAX_FORMER_GUARDS + 2)]


def test_the_latest_guards_outlast_their_home_and_are_not_another_homes(tmp_path):
    for name in "home", "other":
        (tmp_path / name).mkdir()
    for id in *IDS, IDS[-2]:
        FormerGuards(tmp_path / "home").add(id)
    shutil.rmtree(tmp_path / "home")
    (tmp_path / "home").mkdir()
    assert FormerGuards(tmp_path / "home").read() == IDS[2:]
    assert not FormerGuards(tmp_path / "other").read()
    assert [system.is_owner_only(one) for one in tmp_path.glob(".lanternfish*")] == [True]


def test_a_torn_entry_spoils_no_other(tmp_path):
    (home := tmp_path / "home").mkdir()
    FormerGuards(home).add(IDS[0])
    [file] = tmp_path.glob(".lanternfish*")
    file.write_bytes(IDS[0] + b"torn")
    FormerGuards(home).add(IDS[1])
    assert FormerGuards(home).read() == IDS[:2]


def test_nothing_is_written_through_a_planted_link(tmp_path):
    (home := tmp_path / "home").mkdir()
    FormerGuards(home).add(IDS[0])
    [file] = tmp_path.glob(".lanternfish*")
    file.unlink()
    (target := tmp_path / "public").touch()
    file.symlink_to(target)
    FormerGuards(home).add(IDS[1])
    assert not target.read_bytes()


def test_a_home_that_is_a_mount_point_begins_no_hidden_seeding_but_a_folder_in_it_does(tmp_path, monkeypatch):
    for module in "store.mounts", "library.roles":
        monkeypatch.setattr(f"lanternfish.{module}.is_mounted_volume", lambda path: path.name == "volume")
    papers, home = put(tmp_path / "papers", {"a": b"a"}), tmp_path / "volume/home"
    with pytest.raises(Refused, match=r"--home .*home"):
        offer(papers, home.parent)
    offer(papers, home)
    FormerGuards(home).add(IDS[0])
    shutil.rmtree(home)
    home.mkdir()
    assert FormerGuards(home).read() == IDS[:1]


@open_bug("download_meets_at_a_former_guard")
def test_a_home_that_is_a_mount_point_knows_its_former_guards_once_it_is_emptied(tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfish.store.mounts.is_mounted_volume", lambda path: path.name == "home")
    (home := tmp_path / "home").mkdir()
    FormerGuards(home).add(IDS[0])
    shutil.rmtree(home)
    home.mkdir()
    assert FormerGuards(home).read() == IDS[:1]
