"""Every system must tell an overwritten file, and a copied home, from one that has been left alone."""

import os
import shutil
import time

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles, ShareRequest
from lanternfish.runtime import Home, Refused
from tests.library.rig import offer
from tests.store.rig import put, rot


def stored_path(home):
    [path] = Library(Home(home)).database.read_snapshot().paths.values()
    return path


def test_an_overwritten_file_is_asked_about(tmp_path):
    folder, home = put(tmp_path / "maps", {"sheet": b"sheet"}), tmp_path / "home"
    os.utime(folder / "sheet", (1e9, 1e9))
    offer(folder, home)
    Library(Home(home), can_ask=True).add_transfers(ShareRequest(str(folder)))
    time.sleep(0.05)  # File timestamps are coarse.
    rot(folder / "sheet")
    with pytest.raises(Refused, match="bad copy"):
        Library(Home(home), can_ask=True).add_transfers(ShareRequest(str(folder)))


def test_a_restored_home_catches_up_and_only_a_copy_elsewhere_has_its_links_held(tmp_path):
    offer(folder := put(tmp_path / "maps", {"a": b"a", "b": b"b"}), home := tmp_path / "home")
    time.sleep(0.05)
    backup = shutil.copytree(home, tmp_path / "elsewhere" / "home", copy_function=shutil.copy)
    Library(Home(home)).exclude_files(ExcludeFiles(str(folder), ["a"]))
    assert not stored_path(home).copy_hold
    shutil.rmtree(home)
    shutil.copytree(backup, home)
    assert stored_path(home).rules.exclude == ("a",) and not stored_path(home).copy_hold
    assert stored_path(backup).copy_hold
