"""Damage to one copy holds up nothing else, and a mirror stops vouching for what a check has failed."""

import shutil

import pytest

from lab.rigs.documents import scan
from lanternfish.manifest import ShareUri
from tests.client.test_mirror_room import TAPE, served
from tests.client.test_saved_downloads import checked
from tests.client.test_switching_off import rely_on
from tests.store.rig import put, rot


@pytest.fixture
def catalogue(owner):
    files = {name: {"tape": TAPE + name.encode(), "notes": name.encode()} for name in ("maps", "voices")}
    paths = [str(put(owner.folder / name, some)) for name, some in files.items()]
    return owner.do("publish", paths=paths, title="Harbour")["link"]


def test_a_mirror_serves_its_other_collections_while_one_is_being_repaired(world, owner, reader, catalogue):
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    [maps] = reader.folder.glob("mirror/*/maps")
    owner.kill()
    rot(maps / "tape")
    reader.call("verify", paths=[str(maps)], repair=True)
    world.sim.run_until(lambda: reader.client.repairing, 30, step=0.5)
    world.sim.run(20)
    assert served(reader) & {"maps", "voices"} == {"voices"}
    owner.start()
    world.sim.run_until(lambda: "maps" in served(reader), 200, step=1)
    assert (maps / "tape").read_bytes() == TAPE + b"maps"


def test_a_downloads_sound_files_can_be_read_while_it_is_being_repaired(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "maps", {"a": TAPE, "b": TAPE[::-1]})))["link"]
    reader.do("get", link=link, to=str(reader.folder))
    owner.kill()
    with reader.client.paused_for_repair(link):
        manifest = reader.run(reader.api.player.fetch_manifest(link))
        piece = manifest.pieces_of_file(1)[0]
        parcel = reader.run(reader.api.player.fetch_piece(link, manifest, 1, [piece]), timeout=20)
    assert manifest.uri == ShareUri.parse(link) and TAPE[::-1][:1000] in parcel


def test_a_mirror_stops_vouching_for_a_copy_that_has_failed_its_check(world, owner, reader, catalogue):
    rely_on(owner, reader, catalogue)
    assert owner.call("mirrors", patience=100)["safe"]
    [maps] = reader.folder.glob("mirror/*/maps")
    (maps / "notes").write_bytes(b"MAPS")
    assert not checked(reader, maps)["intact"]
    world.sim.run(10)
    assert "maps" not in served(reader) and not owner.call("mirrors", patience=20)["safe"]


def test_a_mirror_notices_that_its_previews_have_gone_and_fetches_them_again(world, owner, reader):
    link = owner.do("publish", paths=[str(put(owner.folder / "maps", {"quay.tif": scan(1)}))], title="H")[
        "link"
    ]
    reader.do("mirror", link=link, to=str(reader.folder / "mirror"))
    shutil.rmtree(previews := reader.folder / "mirror/.previews")
    world.sim.run_until(lambda: [*previews.rglob("previews/large/*")], 90, step=1)
