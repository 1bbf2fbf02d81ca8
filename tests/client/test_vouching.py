"""Tests for which of its seedings a publisher vouches, and that a mirror relies on no other."""

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.custody import desk_of
from lanternfish.archive.pointer import CatalogueUri
from tests.store.rig import put

FILM = {"reel": bytes(500_000)}


def test_a_mirror_keeps_its_copy_beside_a_reader_who_seeds_until_the_publisher_is_back(
    world, owner, reader, tmp_path
):
    def verdicts():
        return [one["event"] for one in reader.events if one["event"] in ("kept", "released")]

    published = owner.do("publish", paths=[str(put(owner.folder / "film", FILM))], title="Films")
    [film] = owner.call("show", id=published["id"])["collections"]
    mirror = {"link": published["link"], "to": str(reader.folder / "mirror")}
    reader.do("mirror", **mirror, disk=3_000_000)
    passing = SimulatedDaemon(world, tmp_path / "passing")
    passing.do("get", link=film["link"], to=str(passing.folder / "room"), seed=True)
    owner.kill()
    reader.call("mirror", **mirror, disk=300_000)
    world.sim.run_until(verdicts, 300, step=1)
    assert verdicts() == ["kept"] and [*reader.folder.glob("mirror/*/film/reel")]
    owner.start()
    world.sim.run_until(lambda: "released" in verdicts(), 900, step=1)


def test_a_publisher_vouches_for_nothing_that_its_catalogue_does_not_list(owner, reader):
    def vouched():
        user = owner.client.user_node
        seedings = [one for one in user._seedings.values() if not one.closed]
        assert {"film", "diary", "borrowed"} <= {one.manifest.name for one in seedings}
        voucher_for = user._seeder.voucher_for
        desk = desk_of(CatalogueUri.parse(owner.client.choices.published_edition.link)).manifest.uri
        vouched = (one.manifest for one in seedings if voucher_for and voucher_for(one))
        return {manifest.name for manifest in vouched if manifest.uri != desk}

    film, maps, diary = (
        str(put(owner.folder / name, {"a": name.encode()})) for name in ("film", "maps", "diary")
    )
    owner.do("share", path=film), owner.do("share", path=diary)
    borrowed = reader.do("share", path=str(put(reader.folder / "borrowed", {"a": b"a"})))["link"]
    owner.do("get", link=borrowed, to=str(owner.folder / "room"), seed=True)
    owner.do("publish", paths=[film, maps], title="Films")
    assert vouched() == {"film", "maps"}
    id = owner.agree("publish", paths=[maps], title="Films")["id"]
    assert vouched() == {"maps"}
    owner.call("pause", id=id)
    assert not vouched()
