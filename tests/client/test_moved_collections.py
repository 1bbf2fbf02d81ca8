"""All that belongs to a collection follows a move that is declared. Any other move is a question."""

import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.issued_links import earlier_manifests
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.moves import declare_moves
from lanternfish.library.records import SINGLE_ROW_KEY, hashed_record_key
from lanternfish.library.requests import CollectionDescription, FixityCheckOptions
from lanternfish.runtime import Refused
from tests.client.restoring import back_up, restore
from tests.client.test_reconciling import confirm, settle
from tests.store.rig import put

INTERVIEWS = {"1.wav": b"first voice", "2.wav": b"second voice", "3.wav": b"third voice"}
MAPS = {"north.tif": b"north", "south.tif": b"south"}


@pytest.fixture
def top(owner):
    top = owner.folder / "holdings"
    typed = {
        str(put(top / "box-1", INTERVIEWS)): {"rights": "Restricted"},
        str(put(top / "box-2", MAPS)): {"rights": "Public domain"},
    }
    person(owner, top, descriptions=typed)
    return top


def terms(top):
    return {"subfolders": [str(top)], "title": "Harbour", "public": True}


def entries(owner):
    return {
        one.lasting_name: one for one in last_published_catalogue(owner.client.library.database).collections
    }


def person(owner, top, **params):
    """Says yes to any question. Returns the licences, by the names in the lasting links."""
    owner.agree("publish", **terms(top), **params)
    return licences(owner)


def licences(owner):
    return {name: one.to_dublin_core().rights for name, one in entries(owner).items()}


def publish(owner, top, **params):
    owner.do("publish", **terms(top), **params)
    return licences(owner)


def script(owner, top, **params):
    """Publishes as a nightly script does, which answers no question."""
    return publish(owner, top, **params, all_new_files=True)


def stopped(owner, top, *named, **params):
    """Expects a script to be stopped by a question that has these words, and to give out nothing."""
    edition, before = owner.client.choices.published_edition.number, settle(owner)
    with pytest.raises(Refused, match="--confirm") as refusal:
        script(owner, top, **params)
    assert [one for one in named if one not in str(refusal.value)] == [], refusal.value
    assert settle(owner) <= before and owner.client.choices.published_edition.number == edition


def move(old, new):
    """Renames a folder, and returns the parameters that say so."""
    old.rename(new)
    return {"moved": [[str(old), str(new)]]}


def unsound(owner, path, **options):
    entry = FixityCheck(owner.client.library, path, FixityCheckOptions(**options)).verify_and_log()
    return sorted(entry["damaged"] + entry["missing"])


def cited(owner, name):
    catalogue = owner.client.choices.published_edition
    link = owner.call("cite", link=catalogue.listings[0].link, catalogue=catalogue.link, name=name)
    return owner.call("resolve", link=link)["link"]


def renumber(top):
    return {
        "moved": move(top / "box-2", top / "box-3")["moved"] + move(top / "box-1", top / "box-2")["moved"]
    }


def swap(top):
    renumber(top)
    (top / "box-3").rename(top / "box-1")
    return {"moved": [[str(top / "box-1"), str(top / "box-2")], [str(top / "box-2"), str(top / "box-1")]]}


@pytest.mark.parametrize("files", ["as they were", "without their dates", "renamed too"])
def test_renumbered_folders_keep_their_licences_and_their_lasting_links(owner, top, files):
    before = last_published_catalogue(owner.client.library.database)
    moved = renumber(top)
    for file in [*top.glob("*/*")]:
        if files == "without their dates":
            os.utime(file, (1, 1))
        elif files == "renamed too":
            file.rename(file.with_name(f"{file.parent.name}_{file.name}"))
    stopped(owner, top, "--moved OLD NEW", "Restricted", "Public domain")
    stored = owner.client.library.database.read_snapshot()
    rows = owner.call("preview_edition", **terms(top), **moved)["collections"]
    assert [[*map(row.get, ("name", "status", "moved_from", "lasting_name", "fields"))] for row in rows] == [
        ["box-2", "changed", str(top / "box-1"), "box-1", []],
        ["box-3", "changed", str(top / "box-2"), "box-2", []],
    ]
    assert owner.client.library.database.read_snapshot() == stored
    attempt = person if files == "renamed too" else script
    assert attempt(owner, top, **moved) == {"box-1": "Restricted", "box-2": "Public domain"}
    assert "No longer listed" not in owner.call("summary", id="Harbour")["notice"]
    assert entries(owner)["box-2"].name == "box-3" and cited(owner, "box-2") == entries(owner)["box-2"].link
    dropped = last_published_catalogue(owner.client.library.database).links_dropped_since(before)
    assert dropped == {one.link: entries(owner)[one.name].link for one in before.collections}


def test_a_renamed_folder_gets_another_lasting_link_only_when_told(owner, top):
    moved = move(top / "box-2", top / "maps")
    with pytest.raises(Refused, match="cannot be the name"):
        person(owner, top, lasting_names={str(top / "maps"): ""}, **moved)
    with pytest.raises(Refused, match="has the name 'box-1'"):
        owner.call("publish", **terms(top), lasting_names={str(top / "maps"): "box-1"})
    renamed = script(owner, top, lasting_names={str(top / "maps"): "maps"}, **moved)
    assert renamed == {"box-1": "Restricted", "maps": "Public domain"}
    assert "and not in 'box-2'" in owner.call("summary", id="Harbour")["notice"]
    with pytest.raises(Refused, match="no collection named"):
        cited(owner, "box-2")


def test_a_namesake_never_takes_over_a_lasting_link(owner, top):
    original = cited(owner, "box-1")
    other = put(owner.folder / "annex" / "box-1", {"1.wav": b"another"}).parent
    assert person(owner, other, keep=True) == {
        "box-1": "Restricted",
        "2~box-1": None,
        "box-2": "Public domain",
    }
    assert cited(owner, "box-1") == original
    for _ in range(2):
        assert person(owner, other) == {"2~box-1": None}
    assert person(owner, top, paths=[str(top / "box-1"), str(top / "box-2")]) == {
        "box-1": "Restricted",
        "box-2": "Public domain",
    }


def test_a_retracted_licence_does_not_return_with_the_folder(owner, top):
    moved = move(top, spare := owner.folder / "spare")
    person(owner, spare, descriptions={str(spare / "box-2"): {"rights": "No reuse"}}, **moved)
    assert person(owner, top, **move(spare, top))["box-2"] == "No reuse"


def test_a_home_of_format_4_forgets_a_stale_licence_and_an_ambiguous_name(owner, top):
    moved = move(top, spare := owner.folder / "spare")
    namesake = str(put(owner.folder / "annex" / "box-1", {"other": b"other"}))
    person(
        owner, spare, paths=[namesake], descriptions={str(spare / "box-2"): {"rights": "No reuse"}}, **moved
    )
    with owner.client.library.database.transaction() as draft:
        listings = tuple(replace(one, id=None, names=()) for one in draft.published_edition.listings)
        draft.editions[SINGLE_ROW_KEY] = replace(draft.published_edition, listings=listings, retired=None)
        draft.paths[hashed_record_key(top / "box-2")] = replace(
            draft.paths[hashed_record_key(spare / "box-2")],
            root=str(top / "box-2"),
            place=None,
            moved_from=None,
            typed=CollectionDescription(rights="Public domain"),
        )
    assert person(owner, top, **move(spare, top)) == {"2~box-1": "Restricted", "box-2": "No reuse"}


def test_allowed_editions_and_usage_follow_a_collection(owner, reader, top):
    old = cited(owner, "box-1")
    reader.do("get", link=old, to=str(reader.folder / "out"))
    owner.sim.run(70)
    used = owner.call("usage")[str(top / "box-1")]["served_bytes"]
    put(top / "box-1", {"3.wav": b"corrected"})
    person(owner, top, allow_editions=[old])
    owner.call("move", **renumber(top))
    for place in "larger disk", "holdings":
        moved = move(top, top := owner.folder / place)
        script(owner, top, **moved)
        allowed = {one.name: [each.link for each in one.earlier or ()] for one in entries(owner).values()}
        assert allowed == {"box-2": [old], "box-3": []}
    assert used and [one["served_bytes"] for one in owner.call("usage").values()] == [used, 0]
    assert owner.call("preview_edition", keep=True, end_editions=[old])["collections"][0]["fields"] == [
        "allowed_editions"
    ]
    person(owner, top, end_editions=[old])
    assert not entries(owner)["box-1"].earlier
    person(owner, top, allow_editions=[old])
    assert entries(owner)["box-1"].earlier
    person(owner, top, exclude=["3.wav"])
    assert not entries(owner)["box-1"].earlier


def test_a_moved_folder_keeps_its_exclusions_and_gets_no_strangers_hidden_flag(owner, top):
    put(top, {"box-1/names.csv": b"private", "box-1/1.bak": b"unredacted", "box-2/.index": b"meant"})
    person(
        owner, top, choices={str(top / "box-1"): {"exclude": ["*.csv"]}, str(top / "box-2"): {"hidden": True}}
    )
    put(top, {"box-1/.informants": b"names"})
    moved = renumber(top)
    stopped(owner, top, "names.csv", ".informants")
    script(owner, top, **moved)
    assert settle(owner) == {*INTERVIEWS, *MAPS, ".index"}
    confirm(owner, "publish", **terms(top), lift_exclusions=True)
    assert "names.csv" in settle(owner)


def test_files_that_all_collections_have_prove_nothing(owner, top):
    forms = put(owner.folder / "forms", {f"form {n}": b"a long form %d" % n * 9 for n in range(9)})
    for box in "box-1", "box-2":
        shutil.copytree(forms, top / box, dirs_exist_ok=True)
    person(owner, top)
    shutil.rmtree(top / "box-2")
    put(Path(shutil.copytree(forms, top / "diaries")), {"diary": b"diary"})
    stopped(owner, top, "would be withdrawn")
    assert person(owner, top) == {"box-1": "Restricted", "diaries": None}


def test_a_copy_beside_its_original_is_a_new_collection(owner, top):
    shutil.copytree(top / "box-2", top / "a copy")
    put(top / "box-2", {"east.tif": b"east"})
    assert person(owner, top) == {"a copy": None, "box-1": "Restricted", "box-2": "Public domain"}


def test_two_equal_successors_are_a_question(owner, top):
    shutil.copytree((top / "box-2").rename(top / "one"), top / "two")
    stopped(owner, top, "would be withdrawn", "--moved")
    with pytest.raises(Refused, match="only one place"):
        script(owner, top, moved=[[str(top / "box-2"), str(top / one)] for one in ("one", "two")])
    assert person(owner, top) == {"box-1": "Restricted", "one": None, "two": None}


def test_a_split_is_a_question(owner, top):
    moved = move(top / "box-1", top / "most")
    os.renames(top / "most" / "3.wav", top / "box-1" / "3.wav")
    stopped(owner, top, "1.wav, 2.wav", "Restricted", "--moved OLD NEW")
    stopped(owner, top, "most: 3.wav", **moved)
    assert person(owner, top, **moved) == {"box-1": "Restricted", "2~box-1": None, "box-2": "Public domain"}
    assert entries(owner)["box-1"].name == "most"


def test_a_name_alone_is_a_question(owner, top):
    shutil.rmtree(top)
    other = put(owner.folder / "annex" / "box-2", {"north.tif": b"NORTH"}).parent
    stopped(owner, other, "would be withdrawn")
    assert person(owner, other) == {"2~box-2": None}


def test_a_preview_names_each_field_that_changes(owner, top):
    typed = {str(top / "box-1"): {"rights": "", "title": "Voices"}}
    assert owner.call("preview_edition", keep=True, descriptions=typed)["collections"][0]["fields"] == [
        "title",
        "rights",
    ]


def test_a_link_that_was_taken_down_is_not_served_from_the_renamed_folder(owner, top):
    put(top, {"box-1/.informants": b"names"})
    person(owner, top, hidden=True)
    person(owner, top, without=[str(top / "box-1")])
    (top / "box-1").rename(top / "box-7")
    stopped(owner, top, "box-7")
    for _ in range(2):
        person(owner, top)
        assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_redacted_copy_does_not_inherit_its_originals_allowed_edition(owner, top):
    old = cited(owner, "box-1")
    put(top, {"box-1/4.wav": b"fourth voice"})
    person(owner, top, allow_editions=[old])
    Path(shutil.copytree(top / "box-1", top / "redacted"), "1.wav").unlink()
    person(owner, top, without=[str(top / "box-1")])
    assert not entries(owner)["redacted"].earlier


def test_a_sample_does_not_pass_its_licence_to_the_whole(owner, top):
    put((top / "box-2").rename(top / "atlas"), {f"{n}.tif": b"%d" % n for n in range(9)})
    stopped(owner, top, "would be withdrawn")
    assert person(owner, top)["atlas"] is None


@pytest.mark.parametrize(
    ("folder", "pattern"), [("box-1", "*.csv"), ("box-1/notes", "names.csv"), (".", "box-1/notes/names.csv")]
)
@pytest.mark.parametrize("is_split", [False, True])
def test_exclusions_follow_a_collection_that_is_said_to_have_moved(owner, top, folder, pattern, is_split):
    put(top, {"box-1/notes/names.csv": b"private"})
    owner.call("exclude", path=str(top / folder), exclude=[pattern])
    moved = move(top / "box-1", new := top / "part 1")
    for number in (2, 3) if is_split else ():
        os.renames(new / f"{number}.wav", top / f"part {number}" / f"{number}.wav")
    stopped(owner, top, "--moved")
    (person if is_split else script)(owner, top, **moved)
    assert settle(owner) == {*INTERVIEWS, *MAPS}


@pytest.mark.parametrize("is_declared", [False, True])
def test_a_collection_that_was_left_out_does_not_return_in_anothers_place(owner, top, is_declared):
    with pytest.raises(Refused, match="no rows"):
        owner.call("publish", keep=True, without=[str(top / "box-1")], csv="")
    moved = swap(top)
    if is_declared:
        assert script(owner, top, keep=True, **moved) == {"box-2": "Public domain"}
        assert settle(owner) == {*MAPS}
    else:
        stopped(owner, top, "are missing", "--moved", keep=True)


def test_an_identical_copy_does_not_strip_its_originals_entry(owner, top):
    old = cited(owner, "box-1")
    put(top, {"box-1/3.wav": b"corrected"})
    before = person(owner, top, allow_editions=[old])
    backup = shutil.copytree(top, owner.folder / "backup")
    for _ in range(2):
        assert person(owner, backup, keep=True) == before and entries(owner)["box-1"].earlier


@pytest.mark.parametrize("pattern", ["//tapes/names.csv", "tapes/*.csv"])
@pytest.mark.parametrize("place", ["tapes", "box-1/1950s/tapes", "box-3/recordings"])
def test_an_excluded_file_is_asked_about_when_its_subfolder_moves_to_another_depth(
    owner, top, pattern, place
):
    tapes = {f"tapes/{number}.flac": b"tape" * number for number in range(1, 5)}
    namesakes = {name.replace("tapes", "discs"): content.upper() for name, content in tapes.items()}
    put(top / "voices", tapes | namesakes | {"tapes/names.csv": b"private"})
    owner.call("exclude", path=str(top / "voices"), exclude=[pattern])
    person(owner, top, all_new_files=True)
    os.renames(top / "voices/tapes", top / place)
    stopped(owner, top, "names.csv (like")


def test_a_move_in_two_steps_keeps_the_lasting_links_and_licences(owner, top):
    before = person(owner, top, lasting_names={str(top / "box-1"): "harbour-voices"})
    new = shutil.copytree(top, owner.folder / "new disk")
    assert person(owner, new, keep=True) == before
    stopped(owner, new, "would be withdrawn")
    for _ in range(2):
        assert person(owner, new, moved=[[str(top), str(new)]]) == before


def test_an_excluded_file_in_a_part_that_is_split_off_is_a_question(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.csv"])
    for name in "3.wav", "names.csv":
        os.renames(top / "box-1" / name, top / "box-3" / name)
    stopped(owner, top, "names.csv (like")


def test_a_takedown_can_be_asked_for_again(owner, top):
    for _ in range(2):
        owner.do("publish", keep=True, without=[str(top / "box-1")], public=True)
        assert len(entries(owner)) == 1
    with pytest.raises(Refused, match="cannot be left out"):
        owner.do("publish", keep=True, without=[str(top / "box-l")], public=True)


@pytest.mark.parametrize("how", [renumber, swap, lambda top: move(top / "box-1", top / "voices")])
def test_a_move_can_be_asked_for_again(owner, top, how):
    moved = how(top)
    for _ in range(2):
        assert script(owner, top, keep=True, **moved) == {"box-1": "Restricted", "box-2": "Public domain"}
        assert entries(owner)["box-1"].files == len(INTERVIEWS)
        owner.start()


def test_two_folders_can_change_places_twice(owner, top):
    for name in "box-2", "box-1":
        script(owner, top, **swap(top))
        assert (entries(owner)["box-1"].name, entries(owner)["box-1"].files) == (name, len(INTERVIEWS))


def test_one_common_name_does_not_revive_a_collection_that_was_taken_down(owner, top):
    shutil.rmtree(top / "box-1")
    person(owner, top)
    put(top / "box-1", {"1.wav": b"a ship's bell", "ship.tif": b"a ship"})
    assert script(owner, top) == {"box-2": "Public domain"}
    stopped(owner, top, "ship.tif", "Restricted", paths=[str(top / "box-1")])


def test_a_file_from_another_collection_withdraws_none_of_a_folders_own(owner, top):
    put(top, {"box-1/consent.tif": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.tif"])
    (top / "box-1/3.wav").rename(top / "box-2/3.wav")
    person(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_an_excluded_file_in_a_copy_of_a_collection_is_a_question(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["names.csv"])
    person(owner, top, all_new_files=True)
    shutil.copytree(top / "box-1", top / "copy")
    stopped(owner, top, "names.csv (like")


def test_a_takedown_by_a_former_path_is_refused_while_new_folders_come_in(owner, top):
    person(owner, top, without=[str(top / "box-1")])
    with pytest.raises(Refused, match="cannot be left out"):
        person(owner, top.rename(owner.folder / "new"), without=[str(top / "box-1")], all_new_files=True)


def test_a_namesake_that_has_stayed_in_its_place_shifts_no_exclusion(owner, top):
    put(
        top / "box-1",
        {"raw/README": b"read", "public/README": b"read", "public/a.txt": b"a", "raw/b.txt": b"b"},
    )
    owner.call("exclude", path=str(top / "box-1"), exclude=["raw/*.txt"])
    person(owner, top, all_new_files=True)
    (top / "box-1/raw/README").unlink()
    person(owner, top, **move(top / "box-1", top / "box-3"))
    assert {name.rpartition("/")[2] for name in settle(owner) if name.endswith(".txt")} == {"a.txt"}


def test_a_common_licence_brings_no_exclusion_to_a_new_collection(owner, top):
    put(top / "box-1", {"LICENSE": b"free", "witness.flac": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.flac"])
    person(owner, top, all_new_files=True)
    put(top / "songs", {"LICENSE": b"free", "a.flac": b"a", "b.flac": b"b"})
    stopped(owner, top, "songs: a.flac, b.flac.")
    script(owner, top, add=[*map(str, top.glob("songs/*.flac"))])
    assert {name for name in settle(owner) if name.endswith(".flac")} == {"a.flac", "b.flac"}


def test_an_excluded_file_that_is_copied_into_a_listed_collection_is_a_question(owner, top):
    put(top / "box-1", {"tapes/a.flac": b"a", "tapes/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["tapes/names.csv"])
    person(owner, top, all_new_files=True)
    shutil.copytree(top / "box-1/tapes", top / "box-2/tapes")
    stopped(owner, top, "names.csv (like")


@pytest.mark.parametrize("keeps_dates", [True, False])
def test_a_split_is_a_question_although_its_scans_have_namesakes_of_their_size(owner, top, keeps_dates):
    scans = {f"{n}.tif": b"face %d" % n for n in range(8)} | {
        f"backs/{n}.tif": b"back %d" % n for n in range(4)
    }
    person(owner, top, all_new_files=True)
    owner.call("exclude", path=str(put(top / "cards", scans)), exclude=["backs/3.tif"])
    person(owner, top, all_new_files=True)
    backs = (top / "cards/backs").rename(top / "backs")
    for scan in () if keeps_dates else backs.iterdir():
        os.utime(scan, (1, 1))
    stopped(owner, top, "3.tif (like")


def test_what_was_accepted_at_a_new_place_stays_accepted_when_it_is_published(owner, top):
    put(top / "box-1", {f"{n}.wav": b"voice %d" % n for n in range(4, 8)})
    person(owner, top)
    owner.stream("inspect", path=str(box := top / "box-3"), **move(top / "box-1", box))
    (put(box, {"1.wav": b"the first voice, cleaned"}) / "3.wav").unlink()
    assert unsound(owner, box) == ["1.wav", "3.wav"]
    unsound(owner, box, accept=True)
    person(owner, top)
    assert not unsound(owner, box)


def test_an_excluded_file_in_a_second_copy_is_a_question_too(owner, top):
    owner.call("exclude", path=str(put(top / "box-1", {"names.csv": b"private"})), exclude=["names.csv"])
    for language in "pt", "fr":
        copy = put(shutil.copytree(top / "box-1", top / language), {"notes": language.encode()})
        stopped(owner, top, "names.csv (like")
        person(owner, top, exclude=[str(copy / "names.csv")])
    assert "names.csv" not in settle(owner)


def test_a_takedown_can_be_repeated_beside_a_folder_that_is_always_left_out(owner, top):
    staff = str(put(top / "staff", {"rota": b"private"}))
    person(owner, top, without=[staff])
    shutil.rmtree(top / "box-1")
    for _ in range(2):
        assert [*person(owner, top, keep=True, without=[staff, str(top / "box-1")])] == ["box-2"]


def test_a_renamed_collection_is_not_offered_as_an_update_of_its_old_folder(owner, reader, top):
    shelf, catalogue = str(reader.folder / "shelf"), owner.client.choices.published_edition.link
    reader.stream("update_catalogues", links=[catalogue])
    for name in "box-1", "box-2":
        reader.do("get", link=entries(owner)[name].link, to=shelf)
    put(top / "box-2", {"east.tif": b"east"})
    person(owner, top, **move(top / "box-1", top / "voices"))
    reader.stream("update_catalogues", links=[catalogue])
    renamed, extended = (
        reader.call("earlier_edition", link=entries(owner)[one].link) for one in ("box-1", "box-2")
    )
    assert renamed is None and extended["name"] == "box-2"


def test_a_repair_also_asks_for_the_links_from_before_a_move(owner, top):
    before = entries(owner)["box-1"].link
    moved = move(top, new := owner.folder / "new disk")
    ((box := new / "box-1") / "3.wav").unlink()
    person(owner, new, **moved)
    assert before in [str(one.uri) for one in earlier_manifests(owner.client.library, box)]


def test_a_collection_that_only_a_restores_record_knows_follows_its_symbolic_link(owner):
    disk = put(owner.folder / "first", {"maps/north": b"north", "voices/tape": b"tape", "voices/names": b"n"})
    (top := owner.folder / "holdings").symlink_to(disk)
    person(owner, top, exclude=[str(top / "voices/names")])
    person(owner, top, without=[str(top / "voices")])
    with owner.client.library.database.transaction() as draft:  # That record has no places.
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, place=None)
    top.unlink()
    top.symlink_to(disk.rename(owner.folder / "second"))
    person(owner, top, paths=[str(top / "voices")], all_new_files=True)
    assert settle(owner) == {"north", "tape"}


@pytest.mark.parametrize(("on_disk", "typed"), [("Tapes", "tapes"), ("Canc\u0327o", "Can\u00e7o")])
def test_a_split_is_a_question_if_an_exclusion_spells_its_folder_otherwise(owner, top, on_disk, typed):
    put(top / "box-1" / on_disk, {"a.flac": b"a", "names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=[f"{typed}/names.csv"])
    person(owner, top, all_new_files=True)
    (top / "box-1" / on_disk).rename(top / "audio")
    stopped(owner, top, "names.csv (like")


def test_a_new_folder_in_a_moved_collections_place_does_not_miss_its_files(owner, top):
    moved = move(top / "box-1", top / "box-3")
    box = put(top / "box-1", {"photo.tif": b"photo"})
    stopped(owner, top, "are missing")
    script(owner, top, **moved)
    assert not unsound(owner, box)


def test_an_excluded_file_that_replaces_its_namesake_in_a_merge_is_a_question(owner, top):
    put(top, {"box-1/index.csv": b"real names", "box-2/index.csv": b"captions"})
    person(owner, top, exclude=[str(top / "box-1/index.csv")], all_new_files=True)
    for file in [*(top / "box-1").iterdir()]:
        file.replace(top / "box-2" / file.name)
    (top / "box-1").rmdir()
    stopped(owner, top, "index.csv (", "like a file")


def test_a_copy_is_a_question_if_its_original_has_an_exclusion_from_a_folder_above(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top), exclude=["names.csv"])
    person(owner, top, all_new_files=True)
    copy = put(shutil.copytree(top / "box-1", owner.folder / "exhibit"), {"panel.txt": b"panel"})
    stopped(owner, top, "names.csv (like", paths=[str(copy)])


def test_an_excluded_file_that_is_moved_beside_copies_of_public_ones_is_a_question(owner, top):
    owner.call("exclude", path=str(put(top / "box-1", {"names.csv": b"private"})), exclude=["names.csv"])
    person(owner, top, all_new_files=True)
    new = put(top / "exhibit", {"1.wav": INTERVIEWS["1.wav"], "a": b"a", "b": b"b", "c": b"c"})
    (top / "box-1/names.csv").rename(new / "names.csv")
    stopped(owner, top, "names.csv (like")


def test_a_listed_collection_that_gets_the_common_licence_keeps_its_own_files(owner, top):
    put(top, {"box-1/LICENSE": b"free", "box-1/01.flac": b"private", "box-2/02.flac": b"song"})
    person(owner, top, exclude=[str(top / "box-1/*.flac")], all_new_files=True)
    put(top / "box-2", {"LICENSE": b"free", "01.flac": b"a song", "02.flac": b"song, cleaned"})
    stopped(owner, top, "box-2: 01.flac")
    person(owner, top)
    assert entries(owner)["box-2"].files == len(MAPS) + 3


def test_a_subfolders_excluded_file_that_replaces_a_namesake_is_a_question(owner, top):
    put(top, {"box-1/in/index.csv": b"real names", "box-1/in/a": b"a", "box-1/index.csv": b"list"})
    put(top, {"box-2/index.csv": b"captions"})
    person(owner, top, exclude=[str(top / "box-1/in/index.csv")], all_new_files=True)
    for file in [*(top / "box-1/in").iterdir()]:
        file.replace(top / "box-2" / file.name)
    stopped(owner, top, "index.csv (", "like a file")


def test_two_common_files_bring_no_exclusion_either(owner, top):
    common = {"LICENSE": b"free", "README": b"read"}
    owner.call("exclude", path=str(put(top / "box-1", common | {"w.flac": b"private"})), exclude=["*.flac"])
    person(owner, top, all_new_files=True)
    put(top / "songs", common | {"a.flac": b"a", "b.flac": b"b"})
    stopped(owner, top, "songs: a.flac, b.flac.")
    script(owner, top, add=[*map(str, top.glob("songs/*.flac"))])
    assert entries(owner)["songs"].files == 4


def test_a_copy_is_a_question_although_an_open_collection_has_its_public_files_too(owner, top):
    recordings = {"a1.flac": b"first", "a2.flac": b"second"}
    put(top / "box-1/ana", recordings | {"consent.pdf": b"private"})
    put(top / "box-2", recordings)
    person(owner, top, exclude=[str(top / "box-1/ana/consent.pdf")], all_new_files=True)
    put(shutil.copytree(top / "box-1/ana", top / "ana"), {"about": b"about"})
    stopped(owner, top, "consent.pdf (like")


def test_a_common_licence_makes_no_request_read_a_folder_that_it_does_not_name(owner, top, monkeypatch):
    put(top, {"box-1/LICENSE": b"free", "box-1/w.flac": b"private"})
    person(owner, top, exclude=[str(top / "box-1/*.flac")], all_new_files=True)
    put(top, {"box-2/LICENSE": b"free"})
    walked, walk = [], os.walk
    monkeypatch.setattr(
        os, "walk", lambda path, *rest, **named: walked.append(str(path)) or walk(path, *rest, **named)
    )
    owner.agree("publish", paths=[str(top / "box-2")], public=True, all_new_files=True)
    assert str(top / "box-1") not in walked


@pytest.mark.parametrize("accepted_on", ["first", "third"])
def test_a_script_changes_no_inventory_after_a_symbolic_link_has_moved(owner, top, accepted_on):
    put(top / "box-1", {f"{n}.wav": b"voice %d" % n for n in range(4, 8)})
    for disk in "first", "second", "third":
        real = top.resolve().rename(owner.folder / disk)
        top.unlink(missing_ok=True)
        top.symlink_to(real)
        if disk == "first":
            person(owner, top)
        elif disk == "second":
            gone = [str(top / "box-1/3.wav")] if accepted_on == "first" else []
            owner.do("share", path=str(top / "box-1"), public=True, add=gone)
        if disk == accepted_on:
            (put(box := (real if disk == "first" else top) / "box-1", {"film": b"a film"}) / "3.wav").unlink()
            unsound(owner, box, accept=True)
    put(box := top / "box-1", {"film": b"a f"})
    with pytest.raises(Refused, match=r"3\.wav"):
        script(owner, top)
    assert unsound(owner, box) == ["film"]


def test_a_returning_collection_gets_no_inventory_from_the_one_that_has_taken_its_place(owner, top):
    away = (top / "box-1").rename(owner.folder / "away")
    assert person(owner, top, **move(top / "box-2", top / "box-1")) == {"box-2": "Public domain"}
    box = put(away, {"3.wav": b"third"}).rename(top / "box-9")
    owner.call("move", moved=[[str(top / "box-1 (replaced)"), str(box)]])
    assert unsound(owner, box) == ["3.wav"] and not unsound(owner, top / "box-1")
    assert person(owner, top, paths=[str(box)])["box-1"] == "Restricted"


def test_boxes_that_swap_names_on_their_way_to_a_new_disk_miss_no_files(owner, top):
    top.symlink_to(top.rename(owner.folder / "first"))
    script(owner, top)
    assert not any(unsound(owner, box) for box in top.iterdir())
    top.unlink()
    top.symlink_to((owner.folder / "first").rename(owner.folder / "second"))
    moved = swap(top)
    with pytest.raises(Refused, match="--moved"):
        script(owner, top)
    assert script(owner, top, **moved) == {"box-1": "Restricted", "box-2": "Public domain"}
    assert not any(unsound(owner, box) for box in top.iterdir())


@pytest.mark.parametrize("later", ["nothing", "an exclusion", "a takedown"])
def test_a_restore_takes_a_renamed_collection_down_only_if_its_owner_has(owner, top, later):
    backup, moved = back_up(owner), [(str(top / "box-1"), str(top / "voices"))]
    shutil.copytree(*moved[0])
    terms = {"keep": True, "public": True}
    owner.agree("publish", **terms, moved=moved)
    if later == "an exclusion":
        owner.agree("publish", **terms, exclude=[str(top / "voices/3.wav")])
    elif later == "a takedown":
        owner.agree("publish", **terms, without=[str(top / "voices")])
    restore(owner, backup)
    assert (str(top / "box-1") in owner.client.choices.current_settings.taken_back) == (later == "a takedown")
    assert bool(owner.client.choices.own_exclusion_patterns(str(top / "box-1"))) == (later == "an exclusion")
    owner.agree("publish", **terms, moved=moved)
    assert ("box-1" in licences(owner)) == (later != "a takedown")


def test_a_collection_cannot_move_to_the_folder_that_holds_its_siblings(owner, top):
    (top / "box-1").rename(top / "voices")
    with pytest.raises(Refused, match=r"holds another collection, .*box-2"):
        owner.do("publish", keep=True, public=True, moved=[(str(top / "box-1"), str(top))])
    assert owner.client.choices.record_at(top / "box-1").links


def test_a_collection_that_has_stayed_where_it_was_does_not_move_with_one_around_it(owner, top):
    database = owner.client.library.database
    FixityCheck(owner.client.library, top, FixityCheckOptions()).verify_and_log()
    declare_moves(database, ((str(top), str(put(top / "voices", INTERVIEWS))),))
    assert database.choices.record_at(top / "voices").inventory
    assert [one.root for one in database.choices.listings] == [str(top / "box-1"), str(top / "box-2")]
