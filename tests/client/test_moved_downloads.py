"""A home recognises rot in what it has downloaded, after the files have left their record behind."""

import shutil
import time
from pathlib import Path

import pytest

from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get  # noqa: F401
from tests.library.rig import share
from tests.library.test_known_files import CLOCK_TICK_S, ROT
from tests.store.rig import rot

# ruff: noqa: F811


def assert_rot_is_recognised(reader, place):
    rot(place / "tape")
    for path in place, place / "tape":
        with pytest.raises(Refused, match=ROT):
            share(Library(Home(reader.home)), path)
    assert "tape changed" in checked(reader, place)["message"]
    rot(place / "tape")  # This undoes it.
    share(Library(Home(reader.home)), place)


@pytest.mark.parametrize("carry", [shutil.move, shutil.copytree])
def test_rot_in_a_download_is_recognised_in_its_new_place(reader, get, folder, tmp_path, carry):
    reader.call("remove", id=reader.do("get", **get)["id"])
    time.sleep(CLOCK_TICK_S)
    assert_rot_is_recognised(reader, Path(carry(folder, tmp_path / "renamed")))


def test_a_listed_download_that_the_home_has_no_fingerprints_of_is_noted_at_a_start(
    world, reader, get, folder, tmp_path
):
    reader.do("get", **get)
    shutil.rmtree(reader.home / "hashes", ignore_errors=True)
    reader.start()
    world.sim.run(5)
    assert_rot_is_recognised(reader, folder.rename(tmp_path / "renamed"))


def test_rot_is_recognised_in_a_copy_that_is_taken_from_a_mirror(owner, reader, voices, tmp_path):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    reader.do("mirror", link=catalogue, to=str(mirror := reader.folder / "mirror"))
    time.sleep(CLOCK_TICK_S)
    assert_rot_is_recognised(reader, shutil.copytree(next(mirror.glob("*/voices")), tmp_path / "taken"))
