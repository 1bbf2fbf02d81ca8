"""A restriction is always accepted, a mistake changes nothing, and what has left returns only if asked."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.documents import scan
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from tests.client.test_reconciling import question, served, settle, voices  # noqa: F401
from tests.client.test_takedowns import announced, listed, maps, refused, seeding_follower  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


def hold_publication(owner, **terms):
    """Leaves a publication that has been approved, and has yet to be signed."""
    owner.machine.job_seconds = 1
    id = owner.call("publish", title="Harbour", **terms)["id"]
    owner.call("pause", id=id)
    owner.machine.job_seconds = 0.001
    assert owner.client.choices.transfers[id].has_pending_request
    return id


@pytest.mark.parametrize("flags", [{}, {"all_new_files": True}])
@pytest.mark.parametrize("way", ["answer", "yes", "exclude", "refused", "renamed first"])
def test_a_withdrawn_collection_returns_under_another_name_only_on_an_answer(owner, voices, maps, way, flags):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    if way == "renamed first":
        voices = str(Path(voices).rename(owner.folder / "away"))
    if way == "exclude":
        owner.call("exclude", path=voices, whole=True)
    elif way == "refused":
        refused(owner, "publish", keep=True, paths=[f"{maps}-typo"], without=[voices])
    else:
        owner.agree("publish", paths=[maps], drop_unnamed=way == "yes")
    Path(voices).rename(owner.folder / "holdings" / "embargoed")
    nightly = {"subfolders": [str(owner.folder / "holdings")], "drop_unnamed": True, **flags}
    assert "names.csv (like a file that you have" in question(owner, "publish", **nightly)[0]
    assert owner.client.choices.has_excluded and settle(owner) == {"quay"}
    owner.agree("publish", **nightly)
    owner.do("publish", **nightly)
    assert "names.csv" in served(owner)


def ended_edition(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    [old] = owner.client.choices.listings
    Path(voices, "interviews/names.csv").unlink()
    owner.agree("publish", keep=True)
    return old.link


@pytest.mark.parametrize(
    "returning",
    [{"interviews/names.csv": b"private"}, {"list": b"private"}, {"interviews/names.csv": b"edited"}],
)
def test_a_file_of_an_ended_edition_returns_only_on_an_answer(owner, voices, returning):
    owner.do("publish", keep=True, end_editions=[ended_edition(owner, voices)])
    put(Path(voices), {"harmless": b"new"})
    owner.do("publish", keep=True, all_new_files=True)
    put(Path(voices), returning)
    for flags in {}, {"all_new_files": True}, {"add": [f"{voices}/{name}" for name in returning]}:
        assert "that you have taken down" in question(owner, "publish", keep=True, **flags)[0]


def test_an_edition_that_is_ended_during_a_publication_is_not_listed_by_it(owner, voices):
    old = ended_edition(owner, voices)
    put(Path(voices), {"interviews/names.csv": b"private"})
    id = hold_publication(owner, keep=True)
    refused(owner, "publish", keep=True, end_editions=[old])
    owner.call("resume", id=id)
    assert settle(owner) == {"tape", "notes"}


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("way", ["pattern", "path", "beside a typo", "whole", "hidden"])
def test_a_restriction_during_a_publication_applies_to_it(owner, voices, maps, way, is_first):
    if not is_first:
        owner.do("publish", paths=[maps], title="Harbour")
    put(Path(voices), {".env": b"password"})
    id = hold_publication(owner, paths=[voices, maps], hidden=way == "hidden")
    assert owner.call("published_paths") == [maps, voices]
    if way == "whole":
        owner.call("exclude", path=voices, whole=True)
    elif way == "hidden":
        refused(owner, "publish", keep=True, hidden=False)
    else:
        patterns = {"pattern": ["*.csv"], "path": [f"{voices}/interviews/names.csv"]}.get(
            way, ["tpyo", "*.csv"]
        )
        with pytest.raises(Refused, match="have been recorded"):
            owner.call("publish", keep=True, exclude=patterns)
        assert len(owner.client.choices.own_exclusion_patterns(voices)) == 1
    owner.call("resume", id=id)
    owner.sim.run(20)
    # The wish for hidden files has been overtaken, so that request is refused.
    left = {"whole": {"quay"}, "hidden": set() if is_first else {"quay"}}.get(way, {"quay", "tape", "notes"})
    assert settle(owner) == left


def test_a_refused_requests_exclusion_of_a_new_file_holds_for_the_next_script(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    put(Path(voices), {"informants": b"secret"})
    refused(owner, "publish", keep=True, paths=[f"{maps}-typo"], exclude=[f"{voices}/informants"])
    owner.do("publish", keep=True)
    assert "informants" not in settle(owner)


@pytest.mark.parametrize("pattern", ["*", "{holdings}/*", "[mt]*"])
def test_a_pattern_that_is_refused_as_a_mistake_changes_nothing(owner, voices, maps, pattern):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    before = owner.client.choices
    with pytest.raises(Refused, match=r"^The exclusion .* so it was not added"):
        owner.call("publish", keep=True, exclude=[pattern.format(holdings=owner.folder / "holdings")])
    after = owner.client.choices
    assert (after.paths, after.editions, after.has_excluded) == (before.paths, before.editions, False)


@pytest.mark.parametrize("way", ["exclude", "without"])
def test_a_takedown_names_the_copy_that_still_goes_out(owner, voices, maps, way):
    put(Path(maps), {"highlight": b"private"})
    owner.do("publish", paths=[voices, maps], title="Harbour")
    terms = {"exclude": [f"{voices}/interviews/names.csv"]} if way == "exclude" else {"without": [voices]}
    refused(owner, "publish", keep=True, paths=[f"{maps}-typo"], **terms)
    named = f"still goes out as {maps}/highlight."
    assert named in announced(owner)["message"] and named in owner.do("publish", keep=True)["notice"]
    assert "still goes out" not in (owner.do("publish", keep=True)["notice"] or "")


def test_the_question_shows_the_title_and_licence_that_will_be_signed(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    for rights in "CC BY 4.0", "All rights reserved":
        put(
            Path(maps),
            {"bag-info.txt": f"Title: Quays\nRights: {rights}\n".encode(), "quay": rights.encode()},
        )
        assert f"(“Quays”, licence: {rights})" in question(owner, "publish", keep=True)[0]
        owner.agree("publish", keep=True)
        assert owner.call("search", words="Quays")["collections"][0]["about"]["rights"] == rights


def test_a_collection_that_is_put_back_is_not_called_unchanged(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    owner.call("exclude", path=voices, whole=True)
    row = owner.call("preview_edition", keep=True, paths=[voices])["collections"][0]
    assert (row["path"], row["status"], row["is_taken_down"]) == (voices, "changed", True)


@pytest.mark.parametrize("steps", [1, 2])
def test_handing_a_name_over_hides_no_takedown_from_a_follower(owner, reader, voices, maps, steps):
    catalogue, _ = seeding_follower(owner, reader, voices, maps)
    clean = str(put(owner.folder / "clean", {"tape": b"public"}))
    if steps == 2:
        owner.do("publish", keep=True, without=[voices])
    owner.agree("publish", paths=[maps, clean], lasting_names={clean: "voices"})
    pointer = owner.client.choices.published_edition.pointer
    owner.do("publish", keep=True, lasting_names={clean: "voices"})
    assert owner.client.choices.published_edition.pointer == pointer
    assert listed(reader, catalogue).keys() == {"maps", "clean"} and not settle(reader)


@pytest.mark.parametrize("case", ["one behind", "two behind", "also in a union", "first release"])
def test_a_follower_that_lacked_the_edition_with_its_link_obeys(
    world, owner, reader, voices, maps, tmp_path, case
):
    listed(reader, catalogue := owner.do("publish", paths=[maps], title="Harbour")["link"])
    owner.do("publish", keep=True, paths=[voices])
    if case == "also in a union":
        union = SimulatedDaemon(world, tmp_path / "union")
        copy = str(shutil.copytree(voices, union.folder / "voices"))
        listed(reader, union.do("publish", paths=[copy], title="Union")["link"])
    link = owner.client.choices.listings[1].link
    id = reader.do("get", link=link, to=str(reader.folder), seed=True, public=True)["id"]
    if case == "two behind":
        owner.do("publish", keep=True, title="Port")
    assert listed(reader, catalogue)["voices"] == link and "names.csv" in served(reader)
    if case == "first release":
        reader.kill()
        with Library(Home(reader.home), for_daemon=True).database.transaction() as draft:
            draft.transfers[id] = replace(
                draft.transfers[id], sources={}, possible_sources=None, requested_at=0
            )
        reader.start()
    owner.do("publish", keep=True, exclude=["*.csv"])
    listed(reader, catalogue)
    assert not settle(reader)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_preview_is_given_out_only_while_its_picture_is(owner, reader, restarts):
    pictures = {name: scan(n) for n, name in enumerate(["a.tif", "b.tif", "c.tif"])}
    photos = put(owner.folder / "photos", pictures)
    catalogue = owner.do("publish", paths=[str(photos)], title="Harbour", public=True)["link"]
    asked = {"catalogue": catalogue, "link": listed(reader, catalogue)["photos"], "kind": "large"}
    room = ReadingRoom(owner.api, owner.client)
    (photos / "a.tif").unlink()
    put(photos, {"b.tif": scan(9) + b"redacted"})
    if restarts:
        owner.start()
        room = ReadingRoom(owner.api, owner.client)
    owner.sim.run(20)
    assert [bool(owner.run(room.answer("picture", asked | {"index": n}))) for n in range(3)] == [
        False,
        False,
        True,
    ]
    for index in 0, 1:
        with pytest.raises(Refused, match="not arriving"):
            reader.run(reader.api.handle_request("picture", asked | {"index": index}), 300)
    put(photos, pictures)
    owner.sim.run(60)
    assert reader.call("picture", index=0, **asked)


def test_a_former_publishers_gateway_obeys_the_computer_that_has_taken_over(
    world, owner, voices, maps, tmp_path
):
    def offered():
        return {one["name"] for one in owner.run(room.answer("search", {}))["collections"]}

    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour", public=True)["link"]
    old, room = owner.client.choices.listings[0].link, ReadingRoom(owner.api, owner.client)
    assert offered() == {"voices", "maps"}
    laptop = SimulatedDaemon(world, tmp_path / "laptop")
    shutil.copy(owner.home / "catalogue.key", laptop.home)
    listed(laptop, catalogue)
    laptop.agree("publish", paths=[str(shutil.copytree(maps, laptop.folder / "maps"))], public=True)
    world.sim.run(45)
    assert offered() == {"maps"} and "names.csv" not in served(owner)
    with pytest.raises(NotOffered):
        owner.run(room.fetch_manifest(old))
