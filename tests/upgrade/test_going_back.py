"""A home that this release has used is closed to the releases that would ignore what it has withdrawn."""

import contextlib

import pytest

from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.library import Library
from lanternfish.library.requests import (
    ExcludeFiles,
    PublishCatalogueRequest,
    SharePathsRequest,
    ShareRequest,
)
from lanternfish.runtime import ControlServer, Home, Refused
from lanternfish.wire.stamps import FORMAT_VERSION_FILE_NAME, encode_format_stamp
from tests.library.rig import offer
from tests.store.rig import put

LAST_FORMAT_OF_E2E0ED49 = 2


@pytest.fixture
def folder(tmp_path):
    return put(tmp_path / "voices", {"tape": b"tape", "names": b"names", "notes": b"notes"})


@pytest.fixture
def home(tmp_path, folder):
    offer(folder, path := tmp_path / "home")
    (path / FORMAT_VERSION_FILE_NAME).write_bytes(encode_format_stamp(LAST_FORMAT_OF_E2E0ED49))
    return Home(path)


def test_a_new_home_is_closed_to_earlier_releases(tmp_path, folder):
    offer(folder, tmp_path / "home")
    assert Home(tmp_path / "home").check_format() > LAST_FORMAT_OF_E2E0ED49


def test_so_is_an_earlier_home_once_a_daemon_has_started_there(home):
    assert Library(home, for_daemon=True).database.choices.paths
    assert home.check_format() > LAST_FORMAT_OF_E2E0ED49


@pytest.mark.parametrize("running", ["daemon", "share"])
def test_a_running_earlier_release_is_not_locked_out_of_new_exclusions(home, folder, running):
    with (
        contextlib.closing(ControlServer(home, "daemon", lambda *_: None))
        if running == "daemon"
        else home.lock_role("hidden-0123abcd")
    ):
        Library(home).exclude_files(ExcludeFiles(str(folder), ["names"]))
        Library(home).snapshot_with_daemon_transfers()
        assert home.check_format() == LAST_FORMAT_OF_E2E0ED49
    Library(home).exclude_files(ExcludeFiles(str(folder), ["notes"]))
    assert home.check_format() > LAST_FORMAT_OF_E2E0ED49


def test_a_daemon_closes_the_home_once_an_earlier_release_has_stopped(home, folder):
    with home.lock_role("hidden-0123abcd"):
        library = Library(home, for_daemon=True)
    with contextlib.closing(ControlServer(home, "daemon", lambda *_: None)):
        library.exclude_files(ExcludeFiles(str(folder), ["names"]))
    assert home.check_format() > LAST_FORMAT_OF_E2E0ED49


@pytest.mark.parametrize("lifting", [{"exclude": ("",)}, {"hidden": True}])
def test_an_earlier_daemon_is_not_asked_to_lift_what_would_come_back(home, folder, lifting):
    asked, daemon = [], DaemonClient(home)
    with contextlib.closing(ControlServer(home, "daemon", lambda method, _: asked.append(method))):
        daemon.send_request(ShareRequest(str(folder), **lifting))  # This release has recorded nothing yet.
        Library(home).exclude_files(ExcludeFiles(str(folder), ["names"]))
        daemon.send_request(ShareRequest(str(folder), exclude=("notes",)))
        for request in (
            ShareRequest(str(folder), **lifting),
            SharePathsRequest([ShareRequest(str(folder), **lifting)]),
            PublishCatalogueRequest(paths=[str(folder)], **lifting),
        ):
            with pytest.raises(Refused, match="earlier release"):
                daemon.send_request(request)
        assert [method for method in asked if method != "network"] == ["share", "share"]
        home.upgrade_format_for_library()
        daemon.send_request(request)
