"""Lasting links, older editions on mirrors, and the totals that an archivist sees."""

import re
import shutil
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.tasks.announcing import POINTER_LOOKUP_GRACE_S
from lanternfish.client.tasks.citations import resolve_link
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals
from lanternfish.manifest.citation import Citation, ListedCollection
from lanternfish.rendezvous.client import QuorumLookup
from lanternfish.runtime import Refused
from tests.client.test_newer_editions import publish
from tests.client.test_reconciling import served
from tests.daemon.test_reading_room import follow
from tests.daemon.test_reading_room import publish as publish_papers
from tests.manifest.test_citation import as_printed_by_0_2
from tests.store.rig import put


def test_a_lasting_link_follows_corrections_and_outlasts_its_publisher(owner, reader):
    old = publish(owner, reader, {"notes": b"wrong"})
    place = {"catalogue": owner.call("key")["link"], "name": "Manuals", "path": "notes", "start": 3}
    cited = reader.call("cite", link=old, **place)
    put(owner.folder / "Manuals", {"notes": b"right!"})
    owner.agree("publish", keep=True)
    found = reader.call("resolve", link=f"See {cited}.")
    assert (found["path"], found["start"], found["notice"]) == ("notes", 3, None)
    assert found["link"] == owner.call("resolve", link=cited)["link"] != old
    exact = reader.call("resolve", link=old)
    assert (exact["link"], exact["newer_link"]) == (old, found["link"])
    with pytest.raises(Refused, match="lists no collection named 'Maps'"):
        reader.call("resolve", link=reader.call("cite", link=old, **place | {"name": "Maps"}))

    owner.do("publish", keep=True, title="Never fetched")
    owner.kill()
    held = reader.call("resolve", link=cited)
    assert held["link"] == found["link"] and "may be a newer one" in held["notice"]
    with pytest.raises(Refused, match=r"could not be brought up to date.*That edition lists no collection"):
        reader.call("resolve", link=reader.call("cite", link=old, **place | {"name": "Maps"}))


def test_a_mirror_serves_an_older_edition_only_while_the_catalogue_allows_it(world, owner, reader):
    def mirrored(**terms):
        owner.agree("publish", keep=True, **terms)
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
    owner.agree("publish", keep=True, **terms)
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
    for edition in range(2):
        link = publish(owner, reader, {"tape": Random(edition).randbytes(300_000)})
        reader.do("get", link=link, to=str(reader.folder / str(edition)))
        world.sim.run(2)
    world.sim.run(65)
    owner.start()
    [used] = owner.call("usage").values()
    assert used == {"served_bytes": 600_000, "downloads": 2}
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
    owner.agree("publish", keep=True)
    corrected, mirror = owner.call("resolve", link=cited)["link"], SimulatedDaemon(world, tmp_path / "mirror")
    mirror.do("mirror", link=catalogue, to=str(mirror.folder / "copies"))
    mirror.kill()
    owner.do("publish", keep=True, title="Never fetched")
    owner.kill()
    mirror.start()
    for follower in reader, SimulatedDaemon(world, tmp_path / "newcomer"):
        found = follower.run(resolve_link(follower.client, Citation.find(cited), None), 200)
        assert found.link == corrected != old


def downloads_counted(owner):
    owner.sim.run(75)
    totals = UsageTotals(owner.client.host.load_saved_value(SAVED_USAGE_KEY))
    return [one["downloads"] for one in totals.describe_all(owner.client.choices).values()]


def test_a_packed_download_counts_as_a_whole_one(owner, reader):
    put(owner.folder / "papers", {"census": b"Harbour Street, docker\n" * 100_000})
    reader.do("get", link=publish_papers(owner)[1], to=str(reader.folder))
    assert downloads_counted(owner) == [1]


def test_what_a_mirror_fetches_together_is_counted(owner, reader):
    boxes = [str(put(owner.folder / f"box{n}", {"letter": Random(n).randbytes(20_000)})) for n in range(32)]
    catalogue = owner.do("publish", paths=boxes, title="Harbour", public=True)["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), public=True)
    assert downloads_counted(owner) == [1] * 32


def test_a_lasting_link_that_is_broken_in_its_name_leads_to_no_other_collection(owner):
    paths = [str(put(owner.folder / name, {"index": name.encode()})) for name in ("maps", "maps-1890")]
    done = owner.do("publish", paths=paths, title="Harbour")
    link = {one["name"]: one["link"] for one in owner.call("search")["collections"]}["maps-1890"]
    cited = owner.call("cite", link=link, catalogue=done["link"], name="maps-1890")
    assert owner.call("resolve", link=cited.replace("/maps", "/maps\n"))["link"] == link


def test_a_former_publisher_is_told_that_its_held_edition_was_used(owner):
    catalogue, link = publish_papers(owner)
    owner.call("remove", id=owner.client.choices.publications()[0])
    assert owner.call("resolve", link=owner.call("cite", link=link, catalogue=catalogue, name="papers"))[
        "notice"
    ]


def test_an_update_that_cannot_store_the_newest_edition_fails(owner, reader):
    reader.stream("update_catalogues", links=[catalogue := publish_papers(owner)[0]])
    publish_papers(owner, "letters")
    reader.full = True
    with pytest.raises(Refused):
        reader.stream("update_catalogues", links=[catalogue], patience=20)
    assert [one for one in reader.events if one["event"] == "outdated" and one["newest_edition"]]


@pytest.mark.parametrize("size", [10, 5000, 100_000])
def test_each_download_of_a_small_collection_counts_once(world, owner, tmp_path, size):
    folder = put(owner.folder / "notes", {"note": Random(1).randbytes(size)})
    owner.do("publish", paths=[str(folder)], title="Harbour")
    for reader in (SimulatedDaemon(world, tmp_path / name) for name in "abc"):
        reader.do("get", link=owner.client.choices.published_edition.listings[0].link, to=str(reader.folder))
    assert downloads_counted(owner) == [3]


def test_the_catalogue_shows_where_a_link_without_a_checksum_ends(owner):
    paths = [
        str(put(owner.folder / name, {"index": name.encode()})) for name in ("box1", "box10", "Odd scans")
    ]
    catalogue = owner.do("publish", paths=paths, title="Harbour")["link"]
    links = {one["name"]: one["link"] for one in owner.call("search")["collections"]}
    cited = owner.call("cite", link=links["box1"], catalogue=catalogue, name="box1")
    head = as_printed_by_0_2(Citation.find(cited)).removesuffix("box1")
    meanings = {
        "box1/index": "box1",
        "box10\nYours, Ben": "box10",
        "box10 has it": "box10",
        "Odd%20sc ans": "Odd scans",
    }
    for tail, name in meanings.items():
        assert owner.call("resolve", link=head + tail)["link"] == links[name]
    for tail in "box1", "box1\nYours, Ben":
        with pytest.raises(Refused, match=r"cut off.*/box1 or .*/box10"):
            owner.call("resolve", link=head + tail)
    for tail in "box1\n0", "box1 0", "box1/in\ndex has it":
        with pytest.raises(Refused, match="not clear where this link ends"):
            owner.call("resolve", link=f"See {head}{tail}")


@pytest.mark.parametrize(
    "place", [{"name": "a\ud800"}, {"path": "a/\udcff"}, {"name": "a/b"}, {"path": "../a"}]
)
def test_no_link_is_made_that_could_not_be_read_back(owner, place):
    catalogue, link = publish_papers(owner)
    with pytest.raises(Refused, match="No link can name"):
        owner.call("cite", link=link, catalogue=catalogue, **{"name": "papers"} | place)


def test_fetching_a_catalogue_reports_no_download(owner, reader):
    catalogue, link = publish_papers(owner)
    reader.call("resolve", link=owner.call("cite", link=link, catalogue=catalogue, name="papers"))
    assert {"progress", "saved"}.isdisjoint(one["event"] for one in reader.events)


def test_a_former_public_publisher_finds_the_edition_of_its_new_computer(world, owner, tmp_path):
    catalogue, _ = publish_papers(owner, public=True)
    owner.call("remove", id=owner.client.choices.publications()[0])
    successor = SimulatedDaemon(world, tmp_path / "successor")
    successor.home.mkdir(exist_ok=True)
    shutil.copy(owner.home / "catalogue.key", successor.home)
    with pytest.raises(Refused, match="newer"):
        publish_papers(successor, "letters", public=True)
    _, newer = publish_papers(successor, "letters", public=True)
    found = owner.call(
        "resolve", link=successor.call("cite", link=newer, catalogue=catalogue, name="letters")
    )
    assert (found["link"], found["notice"]) == (newer, None)


def test_an_update_ends_once_every_ring_relay_that_it_asked_has_answered(owner, reader):
    reader.stream("update_catalogues", links=[catalogue := publish_papers(owner)[0]])
    began = reader.sim.now
    reader.stream("update_catalogues", links=[catalogue])
    assert reader.sim.now - began < POINTER_LOOKUP_GRACE_S


def test_a_short_patience_does_not_cut_the_wait_for_slower_ring_relays(owner, reader, monkeypatch):
    reader.stream("update_catalogues", links=[catalogue := publish_papers(owner)[0]])
    monkeypatch.setattr(QuorumLookup, "has_read_everything", False)  # One of them is slow.
    began = reader.sim.now
    reader.stream("update_catalogues", links=[catalogue], patience=3)
    assert reader.sim.now - began >= POINTER_LOOKUP_GRACE_S


@pytest.mark.parametrize(
    ("folder", "name"),
    [
        ("Guides", "Manuals"),
        ("Manuals", "Guides"),
    ],
)
def test_a_reader_is_told_of_a_newer_edition_that_has_changed_one_of_its_names(owner, reader, folder, name):
    old = publish(owner, reader, {"notes": b"wrong", "tape": b"tape"})
    reader.do("get", link=old, to=str(reader.folder), only=["tape"])
    path = str(put((owner.folder / "Manuals").rename(owner.folder / folder), {"notes": b"right!"}))
    reader.stream(
        "update_catalogues", links=[owner.agree("publish", paths=[path], lasting_names={path: name})["link"]]
    )
    newer = reader.call("resolve", link=old)["newer_link"]
    assert newer == owner.client.choices.published_edition.listings[0].link
    reader.do("get", link=newer, to=str(reader.folder), update=True)
    assert (reader.folder / folder / "notes").read_bytes() == b"right!"


def test_a_reader_is_told_of_a_renamed_edition_that_allows_the_earlier_one(owner, reader):
    old = publish(owner, reader, {"notes": b"wrong", "tape": b"tape"})
    path = str(put(owner.folder / "Manuals", {"notes": b"right!"}))
    catalogue = owner.agree("publish", paths=[path], lasting_names={path: "Guides"}, allow_editions=[old])
    reader.stream("update_catalogues", links=[catalogue["link"]])
    newer = reader.call("resolve", link=old)["newer_link"]
    assert newer == owner.client.choices.published_edition.listings[0].link


def test_a_visitor_can_open_a_lasting_link_into_a_catalogue_on_offer(owner, reader):
    catalogue, link = publish_papers(owner)
    cited = owner.call("cite", link=link, catalogue=catalogue, name="papers")
    assert reader.run(follow(reader, catalogue).answer("resolve", {"link": cited}))["link"] == link


def test_a_visitor_is_told_if_a_lasting_link_is_read_in_an_outdated_edition(owner, reader):
    catalogue, link = publish_papers(owner)
    cited = owner.call("cite", link=link, catalogue=catalogue, name="papers")
    room = follow(reader, catalogue)
    assert reader.run(room.answer("resolve", {"link": cited}))["notice"] is None
    reader.kill()
    put(owner.folder / "papers", {"minutes.txt": b"Corrected"})
    owner.agree("publish", keep=True)
    owner.kill()
    reader.start()
    room = ReadingRoom(reader.api, reader.client)
    reader.sim.run(20)
    with pytest.raises(NotOffered, match="waiting for the catalogue's newest edition"):
        reader.run(room.answer("resolve", {"link": cited}))
    reader.call("serve_edition", link=catalogue, edition=reader.call("catalogues")[0]["edition"])
    found = reader.run(room.answer("resolve", {"link": cited}))
    assert found["link"] == link and "may be a newer one" in found["notice"]


def test_a_visitors_lasting_link_reaches_nothing_that_is_not_on_offer(owner, reader):
    catalogue, link = publish_papers(owner)
    room = follow(reader, catalogue)
    cited, absent = (
        reader.run(room.answer("cite", {"link": link, "catalogue": catalogue, "name": name}))
        for name in ("papers", "letters")
    )
    with pytest.raises(NotOffered):
        reader.run(room.answer("resolve", {"link": absent}))
    reader.call("unsubscribe", link=catalogue)
    for text in cited, link, "nonsense":
        with pytest.raises(NotOffered):
            reader.run(room.answer("resolve", {"link": text}))
    assert not reader.client.choices.catalogues


def test_a_link_without_a_checksum_that_may_be_cut_leads_to_no_shorter_name(owner):
    paths = [str(put(owner.folder / name, {"index": name.encode()})) for name in ("box1", "box10")]
    catalogue = owner.do("publish", paths=paths, title="Harbour")["link"]
    links = {one["name"]: one["link"] for one in owner.call("search")["collections"]}
    whole = as_printed_by_0_2(
        Citation.find(owner.call("cite", link=links["box10"], catalogue=catalogue, name="box10"))
    )
    assert owner.call("resolve", link=whole)["link"] == links["box10"]
    with pytest.raises(Refused, match="cut off") as question:
        owner.call("resolve", link=str(Citation.find(whole[:-1])))
    offered = re.findall(r"lanternfish:\S+", str(question.value))
    assert [owner.call("resolve", link=one)["link"] for one in offered] == [links["box1"], links["box10"]]


def on_a_new_computer(world, owner, tmp_path):
    owner.kill()
    world.sim.run(200)  # The relays forget its edition.
    (new := tmp_path / "new/home").mkdir(parents=True)
    shutil.copy(owner.home / "catalogue.key", new)
    return SimulatedDaemon(world, new.parent)


def test_an_export_gives_a_new_computer_its_lasting_links_back(world, owner, tmp_path):
    box = put(owner.folder / "box-1", {"a": b"voice"})
    owner.do("publish", paths=[str(box)], title="Harbour")
    owner.agree("publish", keep=True, moved=[(str(box), voices := str(box.rename(box.with_name("voices"))))])
    [cited] = re.findall(r"lanternfish:collection-[^\"]+", exported := owner.call("export"))
    new = on_a_new_computer(world, owner, tmp_path)
    new.agree("publish", paths=[voices], title="Harbour", csv=exported)
    assert new.call("resolve", link=cited)["link"] == new.call("search")["collections"][0]["link"]


def test_a_link_without_an_id_leads_to_no_namesake_that_a_new_computer_has_listed(world, owner, tmp_path):
    early, late = (str(put(owner.folder / year / "photos", {"a": year.encode()})) for year in ("10", "20"))
    key = CatalogueUri.parse(owner.do("publish", paths=[early], title="Harbour")["link"]).key
    cited = str(ListedCollection(key, "photos"))
    assert owner.call("resolve", link=cited)
    new = on_a_new_computer(world, owner, tmp_path)
    for title in "Harbour", "The harbour":
        new.agree("publish", paths=[late], title=title)
        with pytest.raises(Refused, match="may have been another"):
            new.call("resolve", link=cited)
    new.agree("publish", paths=[late], lasting_names={late: "photos"})
    assert new.call("resolve", link=cited)
