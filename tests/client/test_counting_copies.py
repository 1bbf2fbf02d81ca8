"""A home counts each whole copy that it has once, and no other."""

from tests.client.test_risk import counted
from tests.store.rig import put

FILES = {"tape": b"Sound", "notes": b"Words"}


def test_a_download_that_is_also_published_is_one_copy(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "voices", FILES)))["link"]
    id = reader.do("get", link=link, to=str(reader.folder / "rescued"), seed=True)["id"]
    owner.kill()
    reader.do("publish", paths=[str(reader.folder / "rescued/voices")], title="Rescued")
    world.sim.run(120)
    assert counted(world, reader, id) == (1, True)


def test_a_share_that_has_lost_a_file_is_no_copy(world, owner, reader):
    shared = owner.do("share", path=str(put(owner.folder / "voices", FILES)))
    reader.do("get", link=shared["link"], to=str(reader.folder / "copies"), seed=True)
    world.sim.run(60)
    (owner.folder / "voices/tape").unlink()
    assert counted(world, owner, shared["id"]) == (1, True)


def test_a_download_that_has_lost_a_file_is_no_copy(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "voices", FILES)))["link"]
    id = reader.do("get", link=link, to=str(reader.folder / "copies"), seed=True)["id"]
    world.sim.run(60)
    (reader.folder / "copies/voices/tape").unlink()
    assert counted(world, reader, id) == (1, True)
