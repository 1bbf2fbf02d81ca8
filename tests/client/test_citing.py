"""Lasting links, older editions on mirrors, and the totals that an archivist sees."""

from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.client.tasks.citations import resolve_link
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.manifest.citation import Citation
from lanternfish.runtime import Refused
from tests.client.test_newer_editions import publish
from tests.client.test_reconciling import served
from tests.store.rig import put


def test_a_lasting_link_follows_corrections_and_outlasts_its_publisher(owner, reader):
    old = publish(owner, reader, {"notes": b"wrong"})
    place = {"catalogue": owner.call("key")["link"], "name": "Manuals", "path": "notes", "start": 3}
    cited = reader.call("cite", link=old, **place)
    put(owner.folder / "Manuals", {"notes": b"right!"})
    owner.do("publish", keep=True)
    found = reader.call("resolve", link=f"See {cited}.")
    assert (found["path"], found["start"], found["notice"]) == ("notes", 3, None)
    assert found["link"] == owner.call("resolve", link=cited)["link"] != old
    exact = reader.call("resolve", link=old)
    assert (exact["link"], exact["newer_link"]) == (old, found["link"])
    with pytest.raises(Refused, match="lists no collection named 'Maps'"):
        reader.call("resolve", link=cited.replace("Manuals", "Maps"))

    owner.do("publish", keep=True, title="Never fetched")
    owner.kill()
    held = reader.call("resolve", link=cited)
    assert held["link"] == found["link"] and "may be a newer one" in held["notice"]


def test_a_mirror_serves_an_older_edition_only_while_the_catalogue_allows_it(world, owner, reader):
    def mirrored(**terms):
        owner.do("publish", keep=True, **terms)
        reader.stream("update_catalogues", links=[catalogue])
        world.sim.run(15)
        return served(reader)

    old, catalogue = publish(owner, reader, {"tape": b"tape", "names": b"names"}), owner.call("key")["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    (owner.folder / "Manuals/names").unlink()
    assert mirrored() == {"tape"}
    assert mirrored(allow_editions=[old]) == {"tape", "names"}
    assert reader.call("resolve", link=old)["newer_link"]
    assert mirrored(end_editions=[old]) == {"tape"}
    owner.do("publish", keep=True, allow_editions=[old])
    assert mirrored(title="Remembered") == {"tape", "names"}
    assert mirrored(exclude=["names"]) == {"tape"}
    with pytest.raises(Refused, match="can be allowed only if"):
        mirrored(allow_editions=[old])


def allowed_after(owner, **terms):
    owner.do("publish", keep=True, **terms)
    [entry] = last_published_catalogue(owner.client.library.database).collections
    return [edition.link for edition in entry.earlier or ()]


@pytest.fixture
def old(owner):
    """The link of an older edition that the owner's catalogue allows."""
    folder = put(owner.folder / "Manuals", {"tape": b"tape", "notes": b"notes", "names": b"names"})
    owner.do("publish", paths=[str(folder)], title="Harbour")
    link = owner.client.choices.published_edition.listings[0].link
    (folder / "names").unlink()
    assert allowed_after(owner, allow_editions=[link]) == [link]
    return link


@pytest.mark.parametrize("allows_again", [False, True])
def test_an_ended_edition_stays_ended_when_a_failed_publication_is_tried_again(owner, old, allows_again):
    def fail(*_):
        raise FileNotFoundError("The disk has gone")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Refused):
        patch.setattr("lanternfish.library.editions.draft_edition", fail)
        allowed_after(owner, end_editions=[old], title="Redacted")
    assert allowed_after(owner, allow_editions=[old] * allows_again) == [old] * allows_again
    assert owner.client.choices.published_edition.title == "Redacted"


def test_only_an_older_edition_can_be_ended_but_that_more_than_once(owner, old):
    unlisted = owner.do("share", path=str(put(owner.folder / "other", {"a": b"a"})))["link"]
    for mistaken in owner.client.choices.published_edition.listings[0].link, unlisted:
        with pytest.raises(Refused, match="not an older edition"):
            allowed_after(owner, end_editions=[mistaken])
    assert allowed_after(owner, end_editions=[old]) == allowed_after(owner, end_editions=[old]) == []


def test_an_exclusion_takes_effect_even_if_the_edition_to_end_is_mistaken(owner, old):
    current = owner.client.choices.published_edition.listings[0].link
    with pytest.raises(Refused, match=r"no longer served.*not an older edition"):
        allowed_after(owner, end_editions=[current], exclude=["notes"])


def test_what_is_served_is_counted_coarsely_across_editions_and_restarts(world, owner, reader):
    sent = 0
    for edition in range(2):
        link = publish(owner, reader, {"tape": Random(edition).randbytes(300_000)})
        reader.do("get", link=link, to=str(reader.folder / str(edition)))
        world.sim.run(2)
        [task] = owner.client.transfers.values()
        sent += task.activity_status(world.sim.now)["sent_bytes"]
    world.sim.run(65)
    owner.start()
    [used] = owner.call("usage").values()
    assert sent >= 600_000 and used == {
        "served_bytes": float(f"{sent:.2g}"),
        "downloads": round(sent / 300_000),
    }
    assert owner.call("export").endswith(f",300000,{used['served_bytes']},{used['downloads']}\r\n")


def test_a_second_update_ends_although_the_newest_edition_is_still_unobtainable(owner, reader):
    publish(owner, reader, {"notes": b"first"})
    catalogue = owner.do("publish", keep=True, title="Never fetched")["link"]
    owner.kill()
    with pytest.raises(Refused, match="outdated"):
        reader.stream("update_catalogues", 150, links=[catalogue])


def test_a_lasting_link_takes_a_mirrors_edition_if_nobody_serves_the_newest(world, owner, reader, tmp_path):
    old, catalogue = publish(owner, reader, {"notes": b"wrong"}), owner.call("key")["link"]
    cited = reader.call("cite", link=old, catalogue=catalogue, name="Manuals")
    put(owner.folder / "Manuals", {"notes": b"right!"})
    owner.do("publish", keep=True)
    corrected, mirror = owner.call("resolve", link=cited)["link"], SimulatedDaemon(world, tmp_path / "mirror")
    mirror.do("mirror", link=catalogue, to=str(mirror.folder / "copies"))
    mirror.kill()
    owner.do("publish", keep=True, title="Never fetched")
    owner.kill()
    mirror.start()
    for follower in reader, SimulatedDaemon(world, tmp_path / "newcomer"):
        found = follower.run(resolve_link(follower.client, Citation.find(cited), None), 200)
        assert found.link == corrected != old
