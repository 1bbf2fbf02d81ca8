"""A home recognises rot in what it has downloaded, after the files have left their record behind."""

import shutil
import time
from pathlib import Path

import pytest

from lanternfish.archive.downloads import download_reached_by, record_folder_of
from lanternfish.library.contents import content_id
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.store import SharedPath
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get  # noqa: F401
from tests.library.rig import share
from tests.library.test_known_files import CLOCK_TICK_S, ROT
from tests.store.rig import contents, put, rot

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
    reader.do("get", **get)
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


def traces_of(folder, home):
    """Returns the home's files that can confirm that it had one of a folder's."""
    ids = [content_id(file.size, file.root) for file in SharedPath.open(folder).manifest.files]
    return [name for name, content in contents(home).items() if any(one in content for one in ids)]


@pytest.mark.parametrize("kind", ["get", "mirror"])
def test_a_home_forgets_the_files_of_a_removed_transfer(owner, reader, voices, get, tmp_path, kind):
    if kind == "mirror":
        get |= {"link": owner.do("publish", paths=[voices], title="Harbour")["link"]}
    id = reader.do(kind, link=get["link"], to=get["to"])["id"]
    checked(reader, own := put(tmp_path / "own", {"tape": b"my own"}))  # This builds the index.
    assert len(traces_of(Path(voices), reader.home)) == 2
    reader.call("remove", id=id)
    assert not traces_of(Path(voices), reader.home)
    time.sleep(CLOCK_TICK_S)
    assert_rot_is_recognised(reader, shutil.copytree(own, tmp_path / "copy"))


def test_a_download_that_no_daemon_lists_leaves_no_trace(reader, get, folder, tmp_path):
    reader.call("remove", id=reader.do("get", **get)["id"])
    command = Library(Home(reader.home))
    command.known_files.note_listed_download(get["link"], record_folder_of(download_reached_by(folder)))
    assert checked(reader, folder)["intact"] and not traces_of(folder, reader.home)


def test_an_earlier_releases_fingerprints_are_erased(tmp_path):
    put(hashes := Home(tmp_path / "home").ensure_folder("hashes"), {"0a.saved": b"a", "known.db": b"b"})
    Library(Home(tmp_path / "home"))
    assert not contents(hashes)
