"""Each folder is matched once with the earlier editions, and all that belongs to a collection follows it."""

import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.issued_links import earlier_manifests
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.records import SINGLE_ROW_KEY, hashed_record_key
from lanternfish.library.requests import CollectionDescription, FixityCheckOptions
from lanternfish.runtime import Refused
from tests.client.test_reconciling import confirm, settle
from tests.open_bugs import open_bug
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
    publish(owner, top, descriptions=typed)
    return top


def terms(top):
    return {"subfolders": [str(top)], "title": "Harbour", "public": True}


def entries(owner):
    return {
        one.lasting_name: one for one in last_published_catalogue(owner.client.library.database).collections
    }


def publish(owner, top, **params):
    """Returns the licences, by the names in the lasting links."""
    owner.do("publish", **terms(top), **params)
    return {name: one.to_dublin_core().rights for name, one in entries(owner).items()}


def answer(owner, top, doubt):
    with pytest.raises(Refused, match=doubt) as refusal:
        publish(owner, top, all_new_files=True)
    code = owner.call("preview_edition", **terms(top))["match_question"]["code"]
    assert str(refusal.value).endswith(code)
    owner.agree("publish", **terms(top))
    return publish(owner, top)


def cited(owner, name):
    catalogue = owner.client.choices.published_edition
    link = owner.call("cite", link=catalogue.listings[0].link, catalogue=catalogue.link, name=name)
    return owner.call("resolve", link=link)["link"]


def renumber(top):
    (top / "box-2").rename(top / "box-3")
    (top / "box-1").rename(top / "box-2")


@pytest.mark.parametrize("files", ["as they were", "without their dates", "renamed too"])
def test_renumbered_folders_keep_their_licences_and_take_over_no_link(owner, top, files):
    before = last_published_catalogue(owner.client.library.database)
    renumber(top)
    for file in [*top.glob("*/*")]:
        if files == "without their dates":
            os.utime(file, (1, 1))
        elif files == "renamed too":
            file.rename(file.with_name(f"{file.parent.name}_{file.name}"))
    rows = owner.call("preview_edition", **terms(top))["collections"]
    keys = "name", "status", "former_lasting_name", "fields"
    assert [[*map(row.get, keys)] for row in rows] == [
        ["box-2", "changed", "box-1", []],
        ["box-3", "changed", "box-2", []],
    ]
    assert publish(owner, top) == {"2~box-2": "Restricted", "box-3": "Public domain"}
    notice = owner.call("summary", id="Harbour")["notice"]
    assert "and not in 'box-2'" in notice and "No longer listed" not in notice
    with pytest.raises(Refused, match="no collection named"):
        cited(owner, "box-2")
    assert not any(
        last_published_catalogue(owner.client.library.database).links_dropped_since(before).values()
    )


def test_a_renamed_folder_may_go_on_being_cited_by_its_old_name(owner, top):
    renumber(top)
    with pytest.raises(Refused, match="cannot be the name"):
        publish(owner, top, lasting_names={str(top / "box-2"): ""})
    publish(owner, top, lasting_names={str(top / "box-2"): "box-1", str(top / "box-3"): "box-2"})
    (top / "box-3").rename(top / "maps")
    assert publish(owner, top) == {"box-1": "Restricted", "box-2": "Public domain"}
    assert entries(owner)["box-2"].name == "maps" and cited(owner, "box-2") == entries(owner)["box-2"].link
    with pytest.raises(Refused, match="has the name 'box-1'"):
        owner.call("publish", **terms(top), lasting_names={str(top / "maps"): "box-1"})


def test_a_namesake_never_takes_over_a_lasting_link(owner, top):
    original = cited(owner, "box-1")
    other = put(owner.folder / "annex" / "box-1", {"1.wav": b"another"}).parent
    assert publish(owner, other, keep=True) == {
        "box-1": "Restricted",
        "2~box-1": None,
        "box-2": "Public domain",
    }
    assert cited(owner, "box-1") == original
    for _ in range(2):
        assert publish(owner, other) == {"2~box-1": None}
    assert publish(owner, top) == {"box-1": "Restricted", "box-2": "Public domain"}


def test_a_retracted_licence_does_not_return_with_the_folder(owner, top):
    spare = top.rename(owner.folder / "spare")
    publish(owner, spare, descriptions={str(spare / "box-2"): {"rights": "No reuse"}})
    assert publish(owner, spare.rename(top))["box-2"] == "No reuse"


def test_a_home_of_format_4_forgets_a_stale_licence_and_an_ambiguous_name(owner, top):
    spare = top.rename(owner.folder / "spare")
    namesake = str(put(owner.folder / "annex" / "box-1", {"other": b"other"}))
    publish(owner, spare, paths=[namesake], descriptions={str(spare / "box-2"): {"rights": "No reuse"}})
    with owner.client.library.database.transaction() as draft:
        listings = tuple(replace(one, id=None, names=()) for one in draft.published_edition.listings)
        draft.editions[SINGLE_ROW_KEY] = replace(draft.published_edition, listings=listings, retired=None)
        key = hashed_record_key(top / "box-2")
        draft.paths[key] = replace(draft.paths[key], typed=CollectionDescription(rights="Public domain"))
    assert publish(owner, spare.rename(top)) == {"2~box-1": "Restricted", "box-2": "No reuse"}


def test_allowed_editions_and_usage_follow_a_collection(owner, reader, top):
    old = cited(owner, "box-1")
    reader.do("get", link=old, to=str(reader.folder / "out"))
    owner.sim.run(70)
    used = owner.call("usage")[str(top / "box-1")]["served_bytes"]
    put(top / "box-1", {"3.wav": b"corrected"})
    publish(owner, top, allow_editions=[old])
    renumber(top)
    for place in "larger disk", "holdings":
        publish(owner, top := top.rename(owner.folder / place))
        allowed = {one.name: [each.link for each in one.earlier or ()] for one in entries(owner).values()}
        assert allowed == {"box-2": [old], "box-3": []}
    assert used and [one["served_bytes"] for one in owner.call("usage").values()] == [used, 0]
    assert owner.call("preview_edition", keep=True, end_editions=[old])["collections"][0]["fields"] == [
        "allowed_editions"
    ]
    publish(owner, top, end_editions=[old])
    assert not entries(owner)["2~box-2"].earlier
    publish(owner, top, allow_editions=[old])
    assert entries(owner)["2~box-2"].earlier
    publish(owner, top, exclude=["3.wav"])
    assert f"Mirrors may no longer serve: {old}" in owner.call("summary", id="Harbour")["notice"]


def test_a_moved_folder_keeps_its_exclusions_and_gets_no_strangers_hidden_flag(owner, top):
    put(top, {"box-1/names.csv": b"private", "box-1/1.bak": b"unredacted", "box-2/.index": b"meant"})
    publish(
        owner, top, choices={str(top / "box-1"): {"exclude": ["*.csv"]}, str(top / "box-2"): {"hidden": True}}
    )
    renumber(top)
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS}
    confirm(owner, "publish", **terms(top), lift_exclusions=True)
    assert "names.csv" in settle(owner)


def test_files_that_all_collections_have_prove_nothing(owner, top):
    forms = put(owner.folder / "forms", {f"form {n}": b"a long form %d" % n * 9 for n in range(9)})
    for box in "box-1", "box-2":
        shutil.copytree(forms, top / box, dirs_exist_ok=True)
    publish(owner, top)
    shutil.rmtree(top / "box-2")
    put(Path(shutil.copytree(forms, top / "diaries")), {"diary": b"diary"})
    assert publish(owner, top) == {"box-1": "Restricted", "diaries": None}


def test_a_copy_beside_its_original_is_a_new_collection(owner, top):
    shutil.copytree(top / "box-2", top / "a copy")
    put(top / "box-2", {"east.tif": b"east"})
    assert publish(owner, top) == {"a copy": None, "box-1": "Restricted", "box-2": "Public domain"}


def test_two_equal_successors_are_a_question(owner, top):
    shutil.copytree((top / "box-2").rename(top / "one"), top / "two")
    assert answer(owner, top, "resembles") == {"box-1": "Restricted", "one": None, "two": None}


def test_a_split_is_a_question(owner, top):
    (top / "box-1").rename(top / "most")
    os.renames(top / "most" / "3.wav", top / "box-1" / "3.wav")
    assert answer(owner, top, "box-1 would count as a new") == {
        "most": "Restricted",
        "2~box-1": None,
        "box-2": "Public domain",
    }


def test_a_name_alone_is_a_question(owner, top):
    shutil.rmtree(top)
    other = put(owner.folder / "annex" / "box-2", {"north.tif": b"NORTH"}).parent
    assert answer(owner, other, "its files are different") == {"box-2": "Public domain"}


def test_a_preview_names_each_field_that_changes(owner, top):
    typed = {str(top / "box-1"): {"rights": "", "title": "Voices"}}
    assert owner.call("preview_edition", keep=True, descriptions=typed)["collections"][0]["fields"] == [
        "title",
        "rights",
    ]


def test_a_link_that_was_taken_down_is_not_served_from_the_renamed_folder(owner, top):
    put(top, {"box-1/.informants": b"names"})
    publish(owner, top, hidden=True)
    publish(owner, top, without=[str(top / "box-1")])
    (top / "box-1").rename(top / "box-7")
    for _ in range(2):
        publish(owner, top, all_new_files=True)
        assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_redacted_copy_does_not_inherit_its_originals_allowed_edition(owner, top):
    old = cited(owner, "box-1")
    put(top, {"box-1/4.wav": b"fourth voice"})
    publish(owner, top, allow_editions=[old])
    Path(shutil.copytree(top / "box-1", top / "redacted"), "1.wav").unlink()
    publish(owner, top, without=[str(top / "box-1")])
    assert not entries(owner)["redacted"].earlier


def test_a_sample_does_not_pass_its_licence_to_the_whole(owner, top):
    put((top / "box-2").rename(top / "atlas"), {f"{n}.tif": b"%d" % n for n in range(9)})
    assert answer(owner, top, "resembles")["atlas"] is None


@pytest.mark.parametrize(
    ("folder", "pattern"), [("box-1", "*.csv"), ("box-1/notes", "names.csv"), (".", "box-1/notes/names.csv")]
)
@pytest.mark.parametrize("is_split", [False, True])
def test_exclusions_follow_a_collection_or_its_parts(owner, top, folder, pattern, is_split):
    put(top, {"box-1/notes/names.csv": b"private"})
    owner.call("exclude", path=str(top / folder), exclude=[pattern])
    new = (top / "box-1").rename(top / "part 1")
    for number in (2, 3) if is_split else ():
        os.renames(new / f"{number}.wav", top / f"part {number}" / f"{number}.wav")
    question = owner.call("preview_edition", **terms(top))["match_question"]
    assert bool(question) == is_split
    publish(owner, top, all_new_files=True, confirm=question and question["code"])
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_collection_that_was_left_out_and_has_taken_anothers_place_is_a_question(owner, top):
    with pytest.raises(Refused, match="no rows"):
        owner.call("publish", keep=True, without=[str(top / "box-1")], csv="")
    renumber(top)
    (top / "box-3").rename(top / "box-1")
    with pytest.raises(Refused, match="box-2 would be listed, although you left"):
        owner.call("publish", keep=True, public=True, all_new_files=True)


def test_an_identical_copy_does_not_strip_its_originals_entry(owner, top):
    old = cited(owner, "box-1")
    put(top, {"box-1/3.wav": b"corrected"})
    licences = publish(owner, top, allow_editions=[old])
    backup = shutil.copytree(top, owner.folder / "backup")
    for _ in range(2):
        assert publish(owner, backup, keep=True) == licences and entries(owner)["box-1"].earlier


@pytest.mark.parametrize("pattern", ["//tapes/names.csv", "tapes/*.csv"])
@pytest.mark.parametrize("place", ["tapes", "box-1/1950s/tapes", "box-3/recordings"])
def test_an_exclusion_by_path_follows_its_subfolder_to_another_depth(owner, top, pattern, place):
    tapes = {f"tapes/{number}.flac": b"tape" * number for number in range(1, 5)}
    namesakes = {name.replace("tapes", "discs"): content.upper() for name, content in tapes.items()}
    put(top / "voices", tapes | namesakes | {"tapes/names.csv": b"private"})
    owner.call("exclude", path=str(top / "voices"), exclude=[pattern])
    publish(owner, top, all_new_files=True)
    os.renames(top / "voices/tapes", top / place)
    publish(owner, top, all_new_files=True)
    assert {name.rpartition("/")[2] for name in settle(owner)} & {"1.flac", "names.csv"} == {"1.flac"}


def test_a_move_in_two_steps_keeps_the_lasting_links_and_licences(owner, top):
    licences = publish(owner, top, lasting_names={str(top / "box-1"): "harbour-voices"})
    new = shutil.copytree(top, owner.folder / "new disk")
    assert publish(owner, new, keep=True) == licences
    for _ in range(2):
        assert publish(owner, new, all_new_files=True) == licences


def test_a_part_that_is_split_off_gets_the_exclusions_of_the_folder_that_stays(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.csv"])
    for name in "3.wav", "names.csv":
        os.renames(top / "box-1" / name, top / "box-3" / name)
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS}


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_takedown_or_a_move_can_be_asked_for_again(owner, top, has_moved):
    new = [str((top / "box-1").rename(owner.folder / "box-1"))] if has_moved else []
    for _ in range(2):
        owner.do("publish", keep=True, paths=new, without=[str(top / "box-1")], public=True)
        assert len(entries(owner)) == 1 + has_moved
    with pytest.raises(Refused, match="cannot be left out"):
        owner.do("publish", keep=True, without=[str(top / ("box-1" if has_moved else "box-l"))], public=True)


def test_one_common_name_does_not_revive_a_collection_that_was_taken_down(owner, top):
    shutil.rmtree(top / "box-1")
    publish(owner, top)
    put(top / "box-1", {"1.wav": b"a ship's bell", "ship.tif": b"a ship"})
    with pytest.raises(Refused, match="its files are different"):
        publish(owner, top, all_new_files=True)


def test_a_file_from_another_collection_withdraws_none_of_a_folders_own(owner, top):
    put(top, {"box-1/consent.tif": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.tif"])
    (top / "box-1/3.wav").rename(top / "box-2/3.wav")
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_copy_of_an_unchanged_collection_gets_its_exclusions(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["names.csv"])
    publish(owner, top, all_new_files=True)
    shutil.copytree(top / "box-1", top / "copy")
    publish(owner, top, all_new_files=True)
    assert "names.csv" not in settle(owner)


def test_a_takedown_by_a_former_path_is_refused_while_new_folders_come_in(owner, top):
    publish(owner, top, without=[str(top / "box-1")])
    with pytest.raises(Refused, match="cannot be left out"):
        publish(owner, top.rename(owner.folder / "new"), without=[str(top / "box-1")], all_new_files=True)


def test_a_namesake_that_has_stayed_in_its_place_shifts_no_exclusion(owner, top):
    put(
        top / "box-1",
        {"raw/README": b"read", "public/README": b"read", "public/a.txt": b"a", "raw/b.txt": b"b"},
    )
    owner.call("exclude", path=str(top / "box-1"), exclude=["raw/*.txt"])
    publish(owner, top, all_new_files=True)
    (top / "box-1").rename(top / "box-3").joinpath("raw/README").unlink()
    publish(owner, top, all_new_files=True)
    assert {name.rpartition("/")[2] for name in settle(owner) if name.endswith(".txt")} == {"a.txt"}


def test_a_common_licence_brings_no_exclusion_to_a_new_collection(owner, top):
    put(top / "box-1", {"LICENSE": b"free", "witness.flac": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["*.flac"])
    publish(owner, top, all_new_files=True)
    put(top / "songs", {"LICENSE": b"free", "a.flac": b"a", "b.flac": b"b"})
    publish(owner, top, all_new_files=True)
    assert {name for name in settle(owner) if name.endswith(".flac")} == {"a.flac", "b.flac"}


def test_a_part_that_is_copied_into_a_listed_collection_gets_its_exclusions(owner, top):
    put(top / "box-1", {"tapes/a.flac": b"a", "tapes/names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=["tapes/names.csv"])
    publish(owner, top, all_new_files=True)
    shutil.copytree(top / "box-1/tapes", top / "box-2/tapes")
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS, "a.flac"}


@pytest.mark.parametrize("keeps_dates", [True, False])
def test_a_split_is_followed_although_its_scans_have_namesakes_of_their_size(owner, top, keeps_dates):
    scans = {f"{n}.tif": b"face %d" % n for n in range(8)} | {
        f"backs/{n}.tif": b"back %d" % n for n in range(4)
    }
    publish(owner, top, all_new_files=True)
    owner.call("exclude", path=str(put(top / "cards", scans)), exclude=["backs/3.tif"])
    publish(owner, top, all_new_files=True)
    backs = (top / "cards/backs").rename(top / "backs")
    for scan in () if keeps_dates else backs.iterdir():
        os.utime(scan, (1, 1))
    publish(owner, top, all_new_files=True)
    assert entries(owner)["backs"].files == 3


def test_what_was_accepted_at_a_new_place_stays_accepted_when_a_script_publishes_it(owner, top):
    def check(**options):
        entry = FixityCheck(owner.client.library, box, FixityCheckOptions(**options)).verify_and_log()
        return sorted(entry["damaged"] + entry["missing"])

    put(top / "box-1", {f"{n}.wav": b"voice %d" % n for n in range(4, 8)})
    publish(owner, top)
    box = (top / "box-1").rename(top / "box-3")
    check()
    (put(box, {"1.wav": b"the first voice, cleaned"}) / "3.wav").unlink()
    check(accept=True)
    publish(owner, top, all_new_files=True, unattended=True)
    assert not check()


def test_a_second_copy_gets_the_exclusions_too(owner, top):
    owner.call("exclude", path=str(put(top / "box-1", {"names.csv": b"private"})), exclude=["names.csv"])
    for language in "pt", "fr":
        publish(owner, top, all_new_files=True)
        put(shutil.copytree(top / "box-1", top / language), {"notes": language.encode()})
    publish(owner, top, all_new_files=True)
    assert "names.csv" not in settle(owner)


def test_a_takedown_can_be_repeated_beside_a_folder_that_is_always_left_out(owner, top):
    staff = str(put(top / "staff", {"rota": b"private"}))
    publish(owner, top, without=[staff])
    shutil.rmtree(top / "box-1")
    for _ in range(2):
        assert [*publish(owner, top, keep=True, without=[staff, str(top / "box-1")])] == ["box-2"]


def test_a_renamed_collection_is_not_offered_as_an_update_of_its_old_folder(owner, reader, top):
    shelf, catalogue = str(reader.folder / "shelf"), owner.client.choices.published_edition.link
    reader.stream("update_catalogues", links=[catalogue])
    for name in "box-1", "box-2":
        reader.do("get", link=entries(owner)[name].link, to=shelf)
    new = (top / "box-1").rename(top / "voices")
    put(top / "box-2", {"east.tif": b"east"})
    publish(owner, top, lasting_names={str(new): "box-1"})
    reader.stream("update_catalogues", links=[catalogue])
    renamed, extended = (
        reader.call("earlier_edition", link=entries(owner)[one].link) for one in ("box-1", "box-2")
    )
    assert renamed is None and extended["name"] == "box-2"


def test_a_repair_also_asks_for_the_links_from_before_a_move(owner, top):
    before = entries(owner)["box-1"].link
    box = (top.rename(new := owner.folder / "new disk")) / "box-1"
    (box / "3.wav").unlink()
    publish(owner, new, all_new_files=True, unattended=True)
    assert before in [str(one.uri) for one in earlier_manifests(owner.client.library, box)]


def test_a_collection_that_only_a_restores_record_knows_follows_its_symbolic_link(owner):
    disk = put(owner.folder / "first", {"maps/north": b"north", "voices/tape": b"tape", "voices/names": b"n"})
    (top := owner.folder / "holdings").symlink_to(disk)
    publish(owner, top, exclude=[str(top / "voices/names")])
    publish(owner, top, without=[str(top / "voices")])
    with owner.client.library.database.transaction() as draft:  # That record has no aliases.
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, aliases=())
    top.unlink()
    top.symlink_to(disk.rename(owner.folder / "second"))
    publish(owner, top, paths=[str(top / "voices")], all_new_files=True)
    assert settle(owner) == {"north", "tape"}


@pytest.mark.parametrize(("on_disk", "typed"), [("Tapes", "tapes"), ("Canc\u0327o", "Can\u00e7o")])
def test_a_split_keeps_an_exclusion_that_spells_its_folder_otherwise(owner, top, on_disk, typed):
    put(top / "box-1" / on_disk, {"a.flac": b"a", "names.csv": b"private"})
    owner.call("exclude", path=str(top / "box-1"), exclude=[f"{typed}/names.csv"])
    publish(owner, top, all_new_files=True)
    (top / "box-1" / on_disk).rename(top / "audio")
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS, "a.flac"}


def test_a_new_folder_in_a_moved_collections_place_does_not_miss_its_files(owner, top):
    (top / "box-1").rename(top / "box-3")
    box = put(top / "box-1", {"photo.tif": b"photo"})
    publish(owner, top, all_new_files=True, unattended=True)
    assert not FixityCheck(owner.client.library, box, FixityCheckOptions()).verify_and_log()["missing"]


def test_an_excluded_file_that_replaces_its_namesake_in_a_merge_stays_excluded(owner, top):
    put(top, {"box-1/index.csv": b"real names", "box-2/index.csv": b"captions"})
    publish(owner, top, exclude=[str(top / "box-1/index.csv")], all_new_files=True)
    for file in [*(top / "box-1").iterdir()]:
        file.replace(top / "box-2" / file.name)
    (top / "box-1").rmdir()
    publish(owner, top, all_new_files=True)
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_copy_gets_the_exclusions_that_its_original_has_from_a_folder_above(owner, top):
    put(top, {"box-1/names.csv": b"private"})
    owner.call("exclude", path=str(top), exclude=["names.csv"])
    publish(owner, top, all_new_files=True)
    copy = put(shutil.copytree(top / "box-1", owner.folder / "exhibit"), {"panel.txt": b"panel"})
    publish(owner, top, paths=[str(copy)], all_new_files=True)
    assert "names.csv" not in settle(owner)


def test_an_excluded_file_that_is_moved_beside_copies_of_public_ones_stays_excluded(owner, top):
    owner.call("exclude", path=str(put(top / "box-1", {"names.csv": b"private"})), exclude=["names.csv"])
    publish(owner, top, all_new_files=True)
    new = put(top / "exhibit", {"1.wav": INTERVIEWS["1.wav"], "a": b"a", "b": b"b", "c": b"c"})
    (top / "box-1/names.csv").rename(new / "names.csv")
    publish(owner, top, all_new_files=True)
    assert "names.csv" not in settle(owner)


def test_a_listed_collection_that_gets_the_common_licence_keeps_its_own_files(owner, top):
    put(top, {"box-1/LICENSE": b"free", "box-1/01.flac": b"private", "box-2/02.flac": b"song"})
    publish(owner, top, exclude=[str(top / "box-1/*.flac")], all_new_files=True)
    put(top / "box-2", {"LICENSE": b"free", "01.flac": b"a song", "02.flac": b"song, cleaned"})
    with pytest.raises(Refused, match=r"box-2: 01\.flac \(like [^,]*\)\. ") as refusal:
        publish(owner, top, all_new_files=True)
    publish(owner, top, all_new_files=True, confirm=str(refusal.value).split()[-1])
    assert entries(owner)["box-2"].files == len(MAPS) + 3


def test_a_subfolders_excluded_file_that_replaces_a_namesake_stays_excluded(owner, top):
    put(top, {"box-1/in/index.csv": b"real names", "box-1/in/a": b"a", "box-1/index.csv": b"list"})
    put(top, {"box-2/index.csv": b"captions"})
    publish(owner, top, exclude=[str(top / "box-1/in/index.csv")], all_new_files=True)
    for file in [*(top / "box-1/in").iterdir()]:
        file.replace(top / "box-2" / file.name)
    publish(owner, top, all_new_files=True)
    assert entries(owner)["box-2"].files == len(MAPS) + 1


def test_two_common_files_bring_no_exclusion_either(owner, top):
    common = {"LICENSE": b"free", "README": b"read"}
    owner.call("exclude", path=str(put(top / "box-1", common | {"w.flac": b"private"})), exclude=["*.flac"])
    publish(owner, top, all_new_files=True)
    put(top / "songs", common | {"a.flac": b"a", "b.flac": b"b"})
    with pytest.raises(Refused, match=r"songs: a\.flac \(like a file") as refusal:
        publish(owner, top, all_new_files=True)
    publish(owner, top, all_new_files=True, confirm=str(refusal.value).split()[-1])
    assert entries(owner)["songs"].files == 4


def test_a_copy_is_recognised_although_an_open_collection_has_its_public_files_too(owner, top):
    recordings = {"a1.flac": b"first", "a2.flac": b"second"}
    put(top / "box-1/ana", recordings | {"consent.pdf": b"private"})
    put(top / "box-2", recordings)
    publish(owner, top, exclude=[str(top / "box-1/ana/consent.pdf")], all_new_files=True)
    put(shutil.copytree(top / "box-1/ana", top / "ana"), {"about": b"about"})
    publish(owner, top, all_new_files=True)
    assert entries(owner)["ana"].files == 3


def test_a_common_licence_makes_no_request_read_a_folder_that_it_does_not_name(owner, top, monkeypatch):
    put(top, {"box-1/LICENSE": b"free", "box-1/w.flac": b"private"})
    publish(owner, top, exclude=[str(top / "box-1/*.flac")], all_new_files=True)
    put(top, {"box-2/LICENSE": b"free"})
    walked, walk = [], os.walk
    monkeypatch.setattr(
        os, "walk", lambda path, *rest, **named: walked.append(str(path)) or walk(path, *rest, **named)
    )
    owner.do("publish", paths=[str(top / "box-2")], public=True, all_new_files=True)
    assert str(top / "box-1") not in walked


@pytest.mark.parametrize("accepted_on", ["first", "third"])
def test_a_scripts_publication_after_a_symbolic_link_has_moved_changes_no_baseline(owner, top, accepted_on):
    def check(**options):
        entry = FixityCheck(owner.client.library, box, FixityCheckOptions(**options)).verify_and_log()
        return entry["damaged"] + entry["missing"]

    put(top / "box-1", {f"{n}.wav": b"voice %d" % n for n in range(4, 8)})
    for disk in "first", "second", "third":
        real = top.resolve().rename(owner.folder / disk)
        top.unlink(missing_ok=True)
        top.symlink_to(real)
        if disk == "first":
            publish(owner, top)
        elif disk == "second":
            owner.do("share", path=str(top / "box-1"), public=True, unattended=True)
        if disk == accepted_on:
            (put(box := (real if disk == "first" else top) / "box-1", {"film": b"a film"}) / "3.wav").unlink()
            check(accept=True)
    put(box := top / "box-1", {"film": b"a f"})
    publish(owner, top, unattended=True)
    assert check() == ["film"]


def test_a_returning_collection_gets_no_baseline_from_the_one_that_has_taken_its_place(owner, top):
    away = (top / "box-1").rename(owner.folder / "away")
    (top / "box-2").rename(top / "box-1")
    publish(owner, top, unattended=True)
    box = put(away, {"3.wav": b"third"}).rename(top / "box-9")
    publish(owner, top, unattended=True)
    entry = FixityCheck(owner.client.library, box, FixityCheckOptions()).verify_and_log()
    assert (entry["damaged"], entry["missing"]) == (["3.wav"], [])


@open_bug("renumbering_during_a_symlinked_move_mixes_baselines")
def test_boxes_that_swap_names_on_their_way_to_a_new_disk_miss_no_files(owner, top):
    def missing():
        checks = (FixityCheck(owner.client.library, box, FixityCheckOptions()) for box in top.iterdir())
        return [name for check in checks for name in check.verify_and_log()["missing"]]

    top.symlink_to(top.rename(owner.folder / "first"))
    publish(owner, top)
    missing()
    top.unlink()
    top.symlink_to((owner.folder / "first").rename(owner.folder / "second"))
    renumber(top)
    (top / "box-3").rename(top / "box-1")
    publish(owner, top, unattended=True)
    assert not missing()
