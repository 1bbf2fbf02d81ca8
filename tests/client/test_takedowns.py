"""A takedown is one step: the home stops serving, and an edition tells the mirrors and the followers."""

import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles
from lanternfish.manifest.citation import Citation, ListedCollection
from lanternfish.runtime import Home, Refused
from tests.client.restoring import back_up, restore, roll_back
from tests.client.test_reconciling import served, settle, voices  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture
def maps(owner):
    return str(put(owner.folder / "holdings" / "maps", {"quay": b"quay"}))


def listed(reader, catalogue):
    """The link of each collection in the newest edition that a reader can get, by name."""
    reader.stream("update_catalogues", links=[catalogue])
    reader.sim.run(2)
    found = reader.call("search", catalogue=catalogue)["collections"]
    return {one["name"]: one["link"] for one in found}


def takedown(owner):
    return owner.call("list", kind="publish")["transfers"][0]["takedown"]


def announced(owner):
    for _ in range(60):
        if (found := takedown(owner))["announced"]:
            return found
        owner.sim.run(1)
    raise AssertionError(found)


def refused(owner, method, **params):
    with pytest.raises(Refused):
        owner.call(method, **params)


WAYS = {
    "exclude": lambda owner, path: owner.call("exclude", path=path, exclude=["*.csv"]),
    "exclude whole": lambda owner, path: owner.call("exclude", path=path, whole=True),
    "share": lambda owner, path: owner.call("share", path=path, exclude=["*.csv"]),
    "refused exclusion": lambda owner, path: refused(
        owner, "publish", keep=True, paths=[path, f"{path}-typo"], exclude=["*.csv"]
    ),
    "refused without": lambda owner, path: refused(
        owner, "publish", keep=True, paths=[f"{path}-typo"], without=[path]
    ),
}


@pytest.mark.parametrize("way", WAYS)
def test_every_way_of_taking_down_stops_the_mirror(owner, reader, voices, maps, way):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    WAYS[way](owner, voices)
    assert "names.csv" not in served(owner)
    assert takedown(owner)["collections"] == [voices] and "not been told yet" in takedown(owner)["message"]
    assert "has been announced" in announced(owner)["message"]
    assert listed(reader, catalogue).keys() == {"maps"}
    reader.sim.run(400)
    assert served(reader) == {"quay"}


@pytest.mark.parametrize("method", ["exclude", "share"])
def test_a_takedown_reads_no_folder_and_survives_a_crash(owner, reader, voices, maps, method):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    shutil.rmtree(owner.folder / "holdings")
    with pytest.raises(Refused, match=r"no longer served: interviews/names\.csv"):
        owner.call(method, path=voices, exclude=["*.csv"])
    owner.start()
    announced(owner)
    assert listed(reader, catalogue).keys() == {"maps"}


def test_the_last_collection_can_be_taken_down_and_brought_back(owner, reader, voices):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    before = listed(reader, catalogue)
    owner.do("publish", keep=True, without=[voices])
    assert not listed(reader, catalogue) and not served(owner)
    owner.start()
    assert not settle(owner) and not listed(reader, catalogue)
    owner.agree("publish", keep=True, paths=[voices])
    assert listed(reader, catalogue) == before and "tape" in served(owner)


def test_excluding_a_collections_only_file_takes_it_down(owner, reader, maps):
    catalogue = owner.do("publish", paths=[maps], title="Harbour")["link"]
    refused(owner, "publish", paths=[maps], exclude=["quay"])
    announced(owner)
    assert not listed(reader, catalogue)


@pytest.mark.parametrize("how", ["keep", "subfolders", "in one step"])
def test_a_collection_with_nothing_left_holds_up_no_later_edition(owner, reader, voices, maps, how):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    if how != "in one step":
        owner.call("exclude", path=maps, exclude=["quay"])
    terms = {"subfolders": [str(owner.folder / "holdings")]} if how == "subfolders" else {"keep": True}
    summary = owner.do("publish", **terms, exclude=["quay"] if how == "in one step" else None)
    assert "No longer listed" in summary["notice"]
    owner.do("publish", **terms)
    assert listed(reader, catalogue).keys() == {"voices"}


def test_keep_brings_a_corrected_collection_back_and_a_reader_updates(owner, reader, voices, maps):
    about = {voices: "Dockers"}
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour", descriptions=about)["link"]
    reader.do("get", link=(before := listed(reader, catalogue))["maps"], to=str(reader.folder))
    reader.do("get", link=before["voices"], to=str(reader.folder))
    cited = reader.call("cite", link=before["voices"], catalogue=catalogue, name="voices")
    owner.call("exclude", path=voices, exclude=["*.csv"])
    announced(owner)
    assert "voices" not in listed(reader, catalogue) and "voices" not in owner.call("export")
    assert owner.do("publish", keep=True)["takedown"] is None
    corrected = listed(reader, catalogue)["voices"]
    assert reader.call("resolve", link=cited)["link"] == corrected != before["voices"]
    assert reader.call("search", words="Dockers")["collections"][0]["link"] == corrected
    reader.do("get", link=corrected, to=str(reader.folder), update=True)
    assert not (reader.folder / "voices/interviews/names.csv").exists()


def test_an_exclusion_that_touches_nothing_listed_signs_nothing(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    before = owner.client.choices.published_edition
    put(Path(voices), {"later": b"later"})
    assert owner.call("exclude", path=voices, exclude=["later"]) is None
    assert "tape" in settle(owner) and owner.client.choices.published_edition == before


def test_a_collection_that_is_left_out_is_not_served_by_its_share_until_shared_again(owner, voices, maps):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices, maps], title="Harbour")
    owner.do("publish", paths=[maps], left_out=[voices])
    assert settle(owner) == {"quay"}
    assert "taken its link down" in owner.call("summary", id="voices")["error"]
    owner.agree("share", path=voices)
    assert "tape" in served(owner)


@pytest.mark.parametrize("way", ["share", "refused publish", "exclude"])
def test_no_hidden_withdraws_as_an_exclusion_does(owner, reader, voices, maps, way):
    put(Path(voices), {".env": b"password"})
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour", hidden=True)["link"]
    if way == "refused publish":
        refused(owner, "publish", paths=[voices, maps, f"{maps}-typo"], hidden=False)
    else:
        owner.call(way, path=voices, hidden=False)
    assert ".env" not in served(owner)
    announced(owner)
    assert listed(reader, catalogue).keys() == {"maps"}
    owner.agree("publish", keep=True)
    owner.start()
    assert {"tape", ".env"} & settle(owner) == {"tape"}


def test_an_allowed_edition_is_ended_by_a_refused_request(owner, reader, voices):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    old = listed(reader, catalogue)["voices"]
    reader.do("get", link=old, to=str(reader.folder), seed=True)
    put(Path(voices), {"more": b"more"})
    owner.agree("publish", keep=True, allow_editions=[old])
    assert listed(reader, catalogue) and served(reader) and owner.client.seeds.served_files(old)
    refused(owner, "publish", keep=True, paths=[f"{voices}-typo"], end_editions=[old])
    assert not owner.client.seeds.served_files(old)
    assert announced(owner)["older_editions"] == [old]
    assert listed(reader, catalogue) and not served(reader) and "more" in served(owner)


def test_a_paused_publication_says_that_mirrors_have_not_been_told(owner, reader, voices):
    publication = owner.do("publish", paths=[voices], title="Harbour")
    owner.call("pause", id=publication["id"])
    assert "not been told, since" in owner.call("exclude", path=voices, exclude=["*.csv"])["message"]
    owner.call("resume", id=publication["id"])
    announced(owner)
    assert not listed(reader, publication["link"])


@pytest.mark.parametrize("how", [restore, roll_back])
def test_a_home_that_lacks_the_newest_edition_signs_no_takedown_over_it(owner, reader, voices, maps, how):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    backup = back_up(owner)
    owner.call("exclude", path=voices, exclude=["*.csv"])
    announced(owner)
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    how(owner, backup)
    owner.call("exclude", path=maps, whole=True)
    assert not settle(owner)
    assert "not been told, since" in takedown(owner)["message"]
    assert listed(reader, catalogue).keys() == {"maps"}


@pytest.mark.parametrize("where", ["a listed collection", "a later collection"])
def test_excluding_a_file_that_only_a_newer_edition_has_says_that_mirrors_serve_on(
    owner, reader, voices, maps, where
):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    backup = back_up(owner)
    path = str(put(Path(maps if "later" in where else voices), {"informants": b"secret"}))
    owner.do("publish", keep=True, paths=[path])
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    roll_back(owner, backup)
    assert not settle(owner)
    told = owner.call("exclude", path=path, exclude=["informants"])
    assert told == takedown(owner) and not told["announced"]
    assert "not been told, since the catalogue has a newer edition" in told["message"]
    owner.agree("publish", keep=True)
    reader.sim.run(400)
    assert "informants" not in served(reader) and takedown(owner) is None


def seeding_follower(owner, reader, *paths):
    catalogue = owner.do("publish", paths=[*paths], title="Harbour")["link"]
    link = listed(reader, catalogue)["voices"]
    return catalogue, reader.do("get", link=link, to=str(reader.folder), seed=True, public=True)


@pytest.mark.parametrize("corrects", [False, True])
def test_a_follower_stops_seeding_when_it_hears_and_can_resume(owner, reader, voices, maps, corrects):
    catalogue, download = seeding_follower(owner, reader, voices, maps)
    if corrects:  # The follower never sees the edition without the collection.
        reader.machine.pause()
    owner.call("exclude", path=voices, exclude=["*.csv"])
    announced(owner)
    if corrects:
        owner.do("publish", keep=True)
        reader.machine.resume()
    reader.sim.run(45)
    assert not served(reader) and (reader.folder / "voices/interviews/names.csv").exists()
    assert [one["catalogue"] for one in reader.events if one["event"] == "taken_down"] == [catalogue]
    reader.call("unsubscribe", link=catalogue)
    reader.start()
    summary = reader.call("summary", id=download["id"])
    assert not settle(reader) and summary["taken_down_by"] == catalogue and "resume" in summary["notice"]
    reader.call("pause", id=download["id"])
    assert not reader.call("resume", id=download["id"])["seed"]
    assert reader.call("resume", id=download["id"])["public"]
    listed(reader, catalogue)
    assert "names.csv" in settle(reader)


def test_a_follower_that_crashes_as_it_hears_never_seeds_again(owner, reader, voices, monkeypatch):
    catalogue, _ = seeding_follower(owner, reader, voices)
    owner.do("publish", keep=True, without=[voices])
    with monkeypatch.context() as patch:
        patch.setattr("lanternfish.library.followed_takedowns.obey", lambda database: None)
        listed(reader, catalogue)
    reader.start()
    for _ in range(200):
        assert not served(reader)
        reader.sim.run(0.05)


def test_a_follower_goes_on_seeding_what_is_only_replaced(owner, reader, voices, maps):
    catalogue, _ = seeding_follower(owner, reader, voices, maps)
    put(Path(voices), {"tape": b"remastered"})
    owner.agree("publish", keep=True, without=[maps])
    assert listed(reader, catalogue).keys() == {"voices"}
    assert "names.csv" in settle(reader)
    owner.agree("publish", keep=True, exclude=["*.csv"])
    listed(reader, catalogue)
    assert not served(reader)


def test_a_catalogue_that_lists_a_link_later_cannot_stop_its_seeders(world, owner, reader, voices, tmp_path):
    stranger = SimulatedDaemon(world, tmp_path / "stranger")
    other = stranger.do("publish", paths=[str(put(stranger.folder / "own", {"a": b"a"}))], title="Other")
    listed(reader, other["link"])
    _, download = seeding_follower(owner, reader, voices)
    copy = str(shutil.copytree(voices, stranger.folder / "voices"))
    stranger.do("publish", keep=True, paths=[copy])
    assert listed(reader, other["link"])["voices"] == download["link"]
    stranger.do("publish", keep=True, without=[copy])
    assert "voices" not in listed(reader, other["link"])
    assert "names.csv" in settle(reader)


def test_a_lasting_link_without_an_id_leads_to_its_name_and_one_with_another_id_is_refused(owner, voices):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    [entry] = owner.call("search")["collections"]
    cited = Citation.find(owner.call("cite", link=entry["link"], catalogue=catalogue, name="voices"))
    assert cited.collection.id == entry["collection_id"]
    key = cited.collection.catalogue_key
    assert owner.call("resolve", link=str(ListedCollection(key, "voices")))["link"] == entry["link"]
    with pytest.raises(Refused, match="another collection"):
        owner.call("resolve", link=str(ListedCollection(key, "voices", "00" * 6)))


def test_a_home_that_is_restored_without_its_record_swaps_no_lasting_links(owner, voices):
    def cited():
        return {
            owner.call("cite", link=one["link"], catalogue=catalogue, name=one["lasting_name"]): one["link"]
            for one in owner.call("search")["collections"]
        }

    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    backup = back_up(owner)
    early, late = (str(put(owner.folder / year / "photos", {"a": year.encode()})) for year in ("10", "20"))
    for path in late, early:
        owner.do("publish", keep=True, paths=[path])
    before, links = cited(), {one.path: one.link for one in owner.client.choices.published_edition.listings}
    owner.kill()
    owner.sim.run(200)  # The relays forget the newer editions.
    roll_back(owner, backup)
    owner.do("publish", keep=True, paths=[early, late])
    lasting = {path: text for text in before for path in links if links[path] == before[text]}
    assert owner.call("resolve", link=lasting[voices])["link"] == links[voices]
    for path in early, late:
        with pytest.raises(Refused, match="another collection"):
            owner.call("resolve", link=lasting[path])
    owner.do("publish", keep=True, lasting_names=lasting)
    assert cited() == before


def test_a_restored_home_empties_its_catalogue_only_when_a_person_confirms(owner, reader, voices):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    restore(owner, back_up(owner))
    with pytest.raises(Refused, match="start afresh"):
        owner.call("publish", keep=True, without=[voices])
    assert not settle(owner) and "has been restored" in takedown(owner)["message"]
    owner.agree("publish", keep=True, without=[voices])
    assert not listed(reader, catalogue)


def test_naming_one_collection_to_leave_out_drops_no_other_unasked(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    with pytest.raises(Refused, match="would be withdrawn"):
        owner.call("publish", left_out=[voices])
    assert settle(owner) == {"quay"}


def test_the_pointer_names_the_last_edition_that_took_down_or_changed_something(owner, voices, maps):
    def only_adds(change):
        before = pointer()
        change()
        return pointer().only_adds_to(before.version)

    def pointer():
        edition = owner.client.choices.published_edition
        return SignedEditionPointer.decode(CatalogueUri.parse(edition.link), edition.pointer)

    owner.do("publish", paths=[voices], title="Harbour")
    assert only_adds(lambda: owner.do("publish", keep=True, paths=[maps]))
    assert not only_adds(lambda: owner.do("publish", keep=True, descriptions={maps: "Quays"}))
    assert not only_adds(lambda: (owner.call("exclude", path=voices, exclude=["*.csv"]), announced(owner)))
    assert only_adds(lambda: owner.do("publish", keep=True))


def test_a_folder_that_is_listed_in_spite_of_an_outer_exclusion_survives_another_commands(
    owner, voices, maps
):
    owner.do("share", path=str(owner.folder / "holdings"), exclude=["voices"])
    owner.agree("publish", paths=[voices], title="Harbour", lift_exclusions=True)
    put(Path(maps), {"draft": b"draft"})
    Library(Home(owner.home)).exclude_files(ExcludeFiles(maps, ("draft",)))
    assert "tape" in settle(owner) and takedown(owner) is None


def test_an_unreadable_edition_holds_up_no_exclusion(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    with (database := owner.client.library.database).transaction() as draft:
        [(key, edition)] = draft.editions.items()
        draft.editions[key] = replace(edition, document=database.add_document(b"{"), taken_down=None)
    assert owner.call("exclude", path=voices, exclude=["*.csv"])["collections"] == [voices]
    assert "names.csv" not in served(owner)


def test_what_an_earlier_release_excluded_but_never_published_is_taken_down(owner, reader, voices, maps):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    owner.kill()
    with mock.patch("lanternfish.library.takedown.note"):
        (library := Library(Home(owner.home))).exclude_files(ExcludeFiles(voices, ("*.csv",)))
        with library.database.transaction() as draft:
            [(key, edition)] = draft.editions.items()
            draft.editions[key] = replace(edition, taken_down=None)
    owner.start()
    announced(owner)
    assert listed(reader, catalogue).keys() == {"maps"}


@pytest.mark.parametrize("how", ["exclude", "publish", "end"])
def test_a_link_that_was_replaced_first_can_still_be_taken_from_its_followers(owner, reader, voices, how):
    catalogue, download = seeding_follower(owner, reader, voices)
    Path(voices, "interviews/names.csv").unlink()
    owner.agree("publish", keep=True)
    before = listed(reader, catalogue)
    assert "names.csv" in served(reader)
    terms = {"end_editions": [download["link"]]} if how == "end" else {"exclude": ["*.csv"]}
    if how == "exclude":
        owner.call("exclude", path=voices, **terms)
        assert announced(owner)["older_editions"] == [download["link"]]
    else:
        owner.agree("publish", keep=True, **terms)
    assert listed(reader, catalogue) == before and not served(reader) and "tape" in served(owner)
    for _ in range(2):  # A script that repeats itself takes nothing down again.
        pointer = owner.client.choices.published_edition.pointer
        owner.agree("publish", keep=True, **terms)
        assert owner.client.choices.published_edition.pointer == pointer
