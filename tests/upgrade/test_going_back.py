"""A home that this release has used is closed to the releases that would ignore what it has withdrawn."""

import contextlib

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles
from lanternfish.runtime import ControlServer, Home, Refused
from lanternfish.wire.stamps import FORMAT_VERSION_FILE_NAME, encode_format_stamp
from tests.cli.conftest import Person
from tests.library.rig import offer
from tests.store.rig import put

LAST_FORMAT_OF_FC2E646A = 5


@pytest.fixture
def folder(tmp_path):
    return put(tmp_path / "voices", {"tape": b"tape", "names": b"names", "notes": b"notes"})


@pytest.fixture
def home(tmp_path, folder):
    offer(folder, path := tmp_path / "home")
    (path / FORMAT_VERSION_FILE_NAME).write_bytes(encode_format_stamp(LAST_FORMAT_OF_FC2E646A))
    return Home(path)


def test_a_new_home_is_closed_to_earlier_releases(tmp_path, folder):
    offer(folder, tmp_path / "home")
    assert Home(tmp_path / "home").check_format() > LAST_FORMAT_OF_FC2E646A


def test_so_is_an_earlier_home_once_a_daemon_has_started_there(home):
    assert Library(home, for_daemon=True).database.choices.paths
    assert home.check_format() > LAST_FORMAT_OF_FC2E646A


@pytest.mark.parametrize("running", ["daemon", "share"])
def test_a_home_is_not_upgraded_under_an_earlier_release_that_would_miss_new_exclusions(
    home, folder, running
):
    with (
        contextlib.closing(ControlServer(home, "daemon", lambda *_: None))
        if running == "daemon"
        else home.lock_role("hidden-0123abcd")
    ):
        with pytest.raises(Refused, match="earlier release"):
            Library(home).exclude_files(ExcludeFiles(str(folder), ["names"]))
        assert home.check_format() == LAST_FORMAT_OF_FC2E646A
    Library(home).exclude_files(ExcludeFiles(str(folder), ["names"]))
    assert home.check_format() > LAST_FORMAT_OF_FC2E646A


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/upgrade_ends_a_running_schedule.md"
)
def test_nor_under_an_earlier_release_that_checks_on_a_schedule(tmp_path, folder):
    with Person(tmp_path / "keeper") as keeper:
        offer(folder, keeper.home)
        keeper.start("verify", folder, "--no-repair", "--every", "30d").wait_for("checked")
        (keeper.home / FORMAT_VERSION_FILE_NAME).write_bytes(encode_format_stamp(LAST_FORMAT_OF_FC2E646A))
        with pytest.raises(Refused, match="earlier release"):
            Library(Home(keeper.home))
