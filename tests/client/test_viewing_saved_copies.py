"""Tests that looking at a stopped download needs no seeder, and changes nothing."""

import pytest

from tests.daemon.test_player import read
from tests.store.rig import put

VOICES = {"a.wav": bytes(range(256)) * 2000, "notes": b"notes"}


@pytest.mark.parametrize("change", ["edit", "move"])
def test_an_intact_file_is_read_from_disk_whatever_has_happened_around_it(world, owner, reader, change):
    link = owner.do("share", path=str(put(owner.folder / "voices", VOICES)), public=True)["link"]
    reader.do("get", link=link, to=str(room := reader.folder / "room"))
    owner.kill()
    reader.start()
    if change == "edit":
        put(room, {"voices/notes": b"notes, and one of mine"})
    else:
        (room / "voices").rename(room / "renamed")
    reader.call("show", id=link)
    world.sim.run(3)
    if change == "move":
        (room / "renamed").rename(room / "voices")
        world.sim.run(25)
    assert reader.call("files", id=link)["files"][0]["saved"]
    assert read(reader, link, 0) == VOICES["a.wav"]
