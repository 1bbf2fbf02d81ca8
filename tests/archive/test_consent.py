"""A confirmed repair that is waiting for a seeder gives way to what any home decides meanwhile."""

import errno
import os
import shutil

import pytest

from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.store import LocalDisk, StoreError
from tests.archive.plans import EVERYTHING, confirmed
from tests.archive.test_rot_in_downloads import accept, checked, edition_of, fetch_repairs, library, own  # noqa: F401
from tests.library.rig import share
from tests.store.rig import contents, linux_only, put

# ruff: noqa: F811


@pytest.fixture
def colleague(tmp_path):
    return Library(Home(tmp_path / "another home"))


@pytest.fixture
def seeder(tmp_path, own):
    return edition_of(shutil.copytree(own, tmp_path / "mirror/own"))


@pytest.mark.parametrize("decide", [accept, share])
@pytest.mark.parametrize("name", ["room/own", "room/own/inner", "room/own/inner/tape", "room"])
def test_a_waiting_repair_undoes_no_edit_that_another_home_takes(
    tmp_path, library, own, colleague, seeder, decide, name
):
    check = confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)
    decide(colleague, tmp_path / name)
    with pytest.raises(StoreError, match="accepted, shared or updated meanwhile"):
        fetch_repairs(check, seeder)
    assert contents(own / "inner")["tape"] == b"redacted since"
    assert fetch_repairs(confirmed(library, own, EVERYTHING), seeder)[0]["files"] == ["inner/tape"]


def test_a_waiting_repair_undoes_no_removal_that_another_home_accepts(library, own, colleague, seeder):
    (own / "inner/tape").unlink()
    check = confirmed(library, own, EVERYTHING)
    accept(colleague, own)
    with pytest.raises(StoreError, match="accepted, shared or updated meanwhile"):
        fetch_repairs(check, seeder)
    assert not (own / "inner/tape").exists()


def test_a_waiting_repair_goes_ahead_if_another_home_decides_nothing_about_it(
    library, own, colleague, seeder
):
    share(colleague, own / "keep")
    check = confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)
    accept(colleague, put(own.with_name("neighbour"), {"mine": b"mine"}))
    share(colleague, own / "keep")
    checked(colleague, own)
    repaired, failure = fetch_repairs(check, seeder)
    assert repaired["files"] == ["inner/tape"] and not failure
    assert not [*own.parent.glob(".lanternfish/consent-*")]


def test_a_code_that_confirms_nothing_leaves_nothing_beside_the_folder(library, own):
    checked(library, own, confirm=("stale",)).log_unrepaired_files()
    assert [*own.parent.iterdir()] == [own]


def failing(monkeypatch, operation, code):
    """Makes one operation fail on a repair's notes, or on the folder that has them."""
    real = getattr(LocalDisk, operation)

    def fail(self, path, *arguments):
        if path.name.startswith(("consent-", ".lanternfish")):
            raise OSError(code, os.strerror(code))
        return real(self, path, *arguments)

    monkeypatch.setattr(LocalDisk, operation, fail)


@pytest.mark.parametrize("decide", [accept, share])
@pytest.mark.parametrize(
    ("operation", "code"),
    [
        ("remove", errno.EACCES),
        ("remove", errno.EROFS),
        ("read", errno.EIO),
        ("list_folder", errno.EIO),
        pytest.param("list_folder", errno.EACCES, marks=linux_only),
    ],
)
def test_a_home_that_cannot_stop_a_waiting_repair_confirms_nothing(
    library, own, colleague, monkeypatch, decide, operation, code
):
    check = confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)
    failing(monkeypatch, operation, code)
    with pytest.raises((StoreError, Refused, OSError), match=os.strerror(code)[1:]):
        decide(colleague, own / "inner")
    assert check.to_repair


@linux_only
def test_a_closed_working_folder_stops_only_what_a_living_repair_concerns(
    library, own, colleague, monkeypatch
):
    check = confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)
    failing(monkeypatch, "list_folder", errno.EACCES)
    assert share(colleague, put(own.with_name("neighbour") / "inner", {"mine": b"mine"}))
    with pytest.raises(Refused, match=r"a repair of .*own is waiting"):
        share(colleague, own / "inner")
    check._consent._held.close()
    assert share(colleague, own / "inner")


@linux_only
def test_the_note_of_a_repair_that_has_died_stops_nobody(library, own, colleague, monkeypatch):
    confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)._consent._held.close()
    failing(monkeypatch, "remove", errno.EACCES)
    assert share(colleague, own) and [*own.parent.glob(".lanternfish/consent-*")]


@linux_only
def test_on_a_network_disk_a_repair_needs_a_working_folder_that_the_files_users_can_list(
    tmp_path, library, own, seeder, monkeypatch
):
    (table := tmp_path / "mounts").write_text(f"server:/archive {tmp_path} nfs4 rw 0 0\n")
    monkeypatch.setattr("lanternfish.store.mounts._MOUNTS", table)
    own.chmod(0o775)
    (folder := own.with_name(".lanternfish")).mkdir(exist_ok=True)
    folder.chmod(0o700)
    with pytest.raises(StoreError, match="could not stop this repair"):
        fetch_repairs(confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING), seeder)
    assert contents(own / "inner")["tape"] == b"redacted since"
    folder.chmod(0o755)
    assert fetch_repairs(confirmed(library, own, EVERYTHING), seeder)[0]["files"] == ["inner/tape"]
