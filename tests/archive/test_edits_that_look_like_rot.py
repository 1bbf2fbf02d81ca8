"""Edits that keep a file's size and date, and rot that comes with a new date."""

import os
import shutil

import pytest

from lanternfish import system
from lanternfish.store import StoreError
from tests.archive.plans import plan_of
from tests.archive.test_every_disk_operation import TWO, get, verify
from tests.archive.test_rot_in_downloads import accept, library  # noqa: F401
from tests.library.rig import share
from tests.store.rig import contents, edit, linux_only, put, rot

# ruff: noqa: F811

pytestmark = linux_only


@pytest.fixture
def maps(tmp_path):
    get(tmp_path / "room", TWO)
    return tmp_path / "room/maps"


def redate(path, seconds):
    os.utime(path, ns=(0, path.stat().st_mtime_ns + seconds * 10**9))


def saved_as_a_new_file(path):
    """As `exiftool -P` does."""
    rot(new := shutil.copy2(path, path.with_name("temporary")))
    new.replace(path)


def made_an_hour_later(path):
    rot(path)
    redate(path, 3600)


def with_a_second_link(path):
    os.link(path, path.parents[2] / "backup")
    edit(path)


IN_PLACE = pytest.param(rot, marks=pytest.mark.xfail(strict=True, reason="it is taken for corruption"))


@pytest.mark.parametrize("change", [saved_as_a_new_file, made_an_hour_later, with_a_second_link, IN_PLACE])
def test_an_edit_of_a_download_is_not_undone_unasked(library, maps, change):
    change(maps / "edition")
    edited = contents(maps)
    assert not verify(library, maps)
    with pytest.raises(StoreError, match="was left as it is"):
        get(maps.parent, TWO)
    assert contents(maps) == edited
    only = ("edition",)
    assert verify(library, maps, only=only, confirm=(plan_of(library, maps, only)["code"],))
    rot(maps / "edition")
    assert verify(library, maps) and contents(maps) == TWO.files


def overwrite(path, content):
    before = path.stat()
    with open(path, "r+b") as file:
        file.write(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_check_undoes_no_redaction_in_place_but_repairs_a_bad_sector(library, maps):
    large = max(TWO.files, key=lambda name: len(TWO.files[name]))
    overwrite(maps / large, bytes(512))
    assert verify(library, maps) and contents(maps) == TWO.files
    overwrite(maps / large, b"[redacted]")
    edited = contents(maps)
    with pytest.raises(StoreError, match="seems to have been edited"):
        verify(library, maps)
    assert not verify(library, maps)
    with pytest.raises(StoreError, match="was left as it is"):
        get(maps.parent, TWO)
    assert contents(maps) == edited
    assert verify(library, maps, only=(large,), confirm=(plan_of(library, maps, (large,))["code"],))


def test_an_edit_that_has_the_inode_number_of_a_replaced_file_is_not_undone(library, tmp_path, monkeypatch):
    generations = {}
    monkeypatch.setattr(system, "inode_generation", lambda path: generations.get(path.lstat().st_ino, 1))
    get(tmp_path / "room", TWO)
    maps = tmp_path / "room/maps"
    os.link(maps / "kept", reused := tmp_path / "freed")
    saved_as_a_new_file(maps / "kept")
    generations[reused.stat().st_ino] = 2
    rot(shutil.copy2(maps / "edition", reused))
    reused.replace(maps / "edition")
    edited = contents(maps)
    assert not verify(library, maps) and contents(maps) == edited


def test_rot_is_repaired_in_a_download_that_was_copied_whole_and_a_later_edit_is_not(library, maps, tmp_path):
    rot((copy := shutil.copytree(maps.parent, tmp_path / "new disk") / "maps") / "edition")
    assert not verify(library, copy, repair=False)
    assert verify(library, copy) and contents(copy) == TWO.files
    saved_as_a_new_file(copy / "kept")
    assert not verify(library, copy)


@pytest.mark.xfail(strict=True, reason="a new date counts as an edit")
@pytest.mark.parametrize("is_download", [False, True])
def test_rot_in_a_copy_without_dates_is_not_taken_for_an_edit(library, maps, tmp_path, is_download):
    if not is_download:
        share(library, maps := put(tmp_path / "own/maps", TWO.files))
    for name in TWO.files:
        redate(maps / name, 60)
    rot(maps / "edition")
    rotten = contents(maps)
    if is_download:
        with pytest.raises(StoreError, match="edition changed"):
            accept(library, maps)
    else:
        assert not verify(library, maps, accept=True)
    assert [one["change"] for one in plan_of(library, maps)["files"]] == ["corrupted"]
    assert not verify(library, maps) and contents(maps) == rotten
    redate(maps / "edition", 60)
    assert accept(library, maps) == ["edition"]
