"""The upgrade holds only a seeding home that might be a backup, and forgets nothing that was withheld."""

import contextlib
import errno
import shutil
import time
from unittest import mock

import pytest

from lanternfish import system
from lanternfish.library.library import Library
from lanternfish.library.restores import confirm_home, describe_home
from lanternfish.library.rollback import RecordFiles
from lanternfish.runtime import Home, Refused
from tests.client.restoring import copy_of, put_back
from tests.client.test_restored_homes import Killed, change_permissions, failing_at, is_confirmed
from tests.library.rig import offer
from tests.store.rig import put
from tests.upgrade.make_homes import ROOT
from tests.upgrade.rig import as_if_made_here, unpack


def is_asked_about(commit, home):
    """Whether a home seeds, and is from before homes could show that they are no backup."""
    return commit in ("c5145e2", "e2e0ed49") and home.parent.name in ("archivist", "keeper")


@pytest.mark.parametrize("commit", ["c5145e2", "e2e0ed49", "3331745e", "a58953ad", "fc2e646a", "55dfe400"])
def test_the_upgrade_asks_at_most_once_and_pauses_nothing(tmp_path, commit):
    unpack(commit, tmp_path)
    for home in tmp_path.glob("*/home"):
        assert is_confirmed(home) != is_asked_about(commit, home)
        if is_asked_about(commit, home):
            confirm_home(Library(Home(home)), up_to_date=True)
    for home in [*tmp_path.glob("*/home")] * 2:
        database = Library(Home(home), for_daemon=True).database
        assert not (database.is_unconfirmed or any(one.copy_hold for one in database.choices.paths.values()))
        assert sum(one.paused for one in database.choices.transfers.values()) == (
            home.parent.name == "reader"
        )
        assert {path.name for path in home.glob("exclusions.*")} <= {"exclusions.key", "exclusions.place"}
    beside = [path.name for path in tmp_path.glob("archivist/.lanternfish?*") if ".guards-" not in path.name]
    assert sorted(".witness-" in name for name in beside) == [False, True]


@pytest.mark.parametrize("commit", ["c5145e2", "e2e0ed49"])
def test_a_home_from_before_format_3_is_held_unless_it_is_said_to_be_up_to_date(tmp_path, commit):
    unpack(commit, tmp_path)
    library = Library(Home(tmp_path / "archivist/home"), for_daemon=True)
    for summary in describe_home(library), confirm_home(library):
        assert summary.transfers and all(one.stopped for one in summary.transfers)
    assert summary.confirmed and not library.database.choices.links_to_serve


def test_an_unpacked_home_knows_no_record_outside_its_own_folder(tmp_path):
    unpack("a58953ad", tmp_path)
    assert [RecordFiles(Home(home)).has_moved() for home in tmp_path.glob("*/home")] == [False] * 3


@pytest.mark.parametrize("error", [Killed, OSError(errno.ENOSPC, "full")])
@pytest.mark.parametrize("commit", ["e2e0ed49", "3331745e", "a58953ad", "fc2e646a", "55dfe400"])
def test_nor_does_an_upgrade_that_is_cut_short_at_any_step(tmp_path, commit, error):
    for step in range(100):
        unpack(commit, folder := tmp_path / str(step))
        with failing_at(step, error) as taken, contextlib.suppress(Killed):
            Library(Home(folder / "archivist/home"))
        home = folder / "archivist/home"
        assert is_confirmed(home) != is_asked_about(commit, home), step
        choices = Library(Home(home), for_daemon=True).database.choices
        assert not any(one.copy_hold for one in choices.paths.values()), step
        assert not any(one.paused for one in choices.transfers.values()), step
        if len(taken) <= step:
            return
    pytest.fail("the upgrade never ended")


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("how", ["afresh", "over the home", "over the home, without later files", "database"])
def test_a_backup_of_format_3_gives_out_nothing_that_was_withdrawn_in_that_format(tmp_path, how, is_upgraded):
    unpack("3331745e", tmp_path)
    home, backup = tmp_path / "archivist/home", tmp_path / "archivist/backup"
    for path in home.glob("exclusions.*") if "over" in how else ():
        if (backup / path.name).exists():
            shutil.copy(path, backup)  # The backup knows the key's file as it is here.
    if is_upgraded:
        assert is_confirmed(home)
    if how == "database":
        shutil.copy(backup / "library.db", home)
    else:
        for path in home.glob("stamp-*") if "without" in how else ():
            path.unlink()
        put_back(backup, home) if how == "afresh" else copy_of(backup, home)
    assert not is_confirmed(home)
    summary = confirm_home(library := Library(Home(home), for_daemon=True))
    assert summary.exclusions[str(ROOT / "archivist/diaries")] == ["1951.txt"]
    assert [one.stopped for one in summary.transfers if one.paths[0].endswith("minutes")] == ["paused"]
    assert not library.database.choices.links_to_serve


@pytest.mark.parametrize("person", ["archivist", "reader", "keeper"])
def test_a_copy_of_a_home_of_format_3_is_held(tmp_path, person):
    unpack("3331745e", tmp_path)
    assert not is_confirmed(copy_of(tmp_path / person / "home", tmp_path / "server/home"))


@pytest.mark.parametrize("commit", ["e2e0ed49", "3331745e"])
def test_a_database_of_another_home_is_held_in_a_home_of_format_3(tmp_path, commit):
    unpack("3331745e", tmp_path / "new")
    unpack(commit, tmp_path / "old")
    shutil.copy(tmp_path / "old/archivist/home/library.db", home := tmp_path / "new/keeper/home")
    as_if_made_here(home)
    assert not is_confirmed(home)


@pytest.mark.parametrize("successor", ["the home, upgraded", "a home of format 3"])
def test_a_backup_without_a_key_is_held_where_a_later_home_has_shared(tmp_path, successor):
    unpack("e2e0ed49", tmp_path / "backups")
    unpack("e2e0ed49" if "upgraded" in successor else "3331745e", tmp_path)
    home = tmp_path / "archivist/home"
    if "upgraded" in successor:
        confirm_home(Library(Home(home)))
    assert not is_confirmed(put_back(tmp_path / "backups/archivist/home", home))
    assert all(one.stopped for one in confirm_home(Library(Home(home))).transfers)
    with pytest.raises(Refused, match="may be private"):
        offer(put(tmp_path / "photos", {"names": b"names"}), home)


@pytest.mark.parametrize("error", [Killed, OSError(errno.ENOSPC, "full")])
def test_it_is_held_even_if_its_first_use_is_cut_short_at_any_step(tmp_path, error):
    unpack("e2e0ed49", tmp_path / "backups")
    for step in range(100):
        unpack("3331745e", folder := tmp_path / str(step))
        home = folder / "archivist/home"
        assert is_confirmed(home)
        put_back(tmp_path / "backups/archivist/home", home)
        with failing_at(step, error) as taken, contextlib.suppress(Killed):
            Library(Home(home))
        assert not is_confirmed(home), step
        assert all(one.stopped for one in confirm_home(Library(Home(home))).transfers), step
        assert not RecordFiles(Home(home)).of_other_homes(), step
        if len(taken) <= step:
            return
    pytest.fail("the first use never ended")


def test_so_is_a_backup_without_a_key_on_another_computer(tmp_path):
    unpack("e2e0ed49", tmp_path)
    assert not is_confirmed(copy_of(tmp_path / "archivist/home", tmp_path / "server/home"))


def test_a_change_of_owner_holds_no_home_that_was_made_on_a_disk_without_generations(tmp_path):
    with mock.patch.multiple(system, inode_generation=lambda _: 0, creation_mark=lambda _: 0):
        for commit in "3331745e", "a58953ad":
            unpack(commit, tmp_path / commit)
    time.sleep(0.011)  # A file's change time is coarse, and must differ.
    for commit in "3331745e", "a58953ad":
        change_permissions(home := tmp_path / commit / "archivist/home")
        assert is_confirmed(home)
