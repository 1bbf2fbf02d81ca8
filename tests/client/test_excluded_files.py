"""A file that one path has excluded never leaves another unasked, and no other file is held back unasked."""

import os
import shutil

import pytest

from lanternfish.library import excluded_files
from lanternfish.runtime import Refused
from lanternfish.store import mounts
from lanternfish.store.disk import LocalDisk
from tests.client.test_moved_collections import entries, publish, terms
from tests.client.test_reconciling import confirm, settle
from tests.store.rig import put

PUBLIC = {"1.wav": b"first voice", "2.wav": b"second voice", "LICENSE": b"free"}
PRIVATE = {"ana.pdf": b"Ana's consent", "rui.pdf": b"Rui's consent, signed"}


@pytest.fixture
def top(owner):
    top = owner.folder / "holdings"
    put(top / "maps", {"north.tif": b"north", "key.pdf": b"key"})
    publish(owner, top, exclude=[str(put(top / "voices", PUBLIC | PRIVATE) / "*.pdf")])
    return top


def nightly(owner, top):
    publish(owner, top, all_new_files=True)
    return settle(owner)


def by_a_person(owner, top):
    """Expects a script to be stopped, and then agrees."""
    with pytest.raises(Refused, match="--confirm"):
        nightly(owner, top)
    owner.agree("publish", **terms(top))
    return settle(owner)


def confirm_only(owner, top, name, rest=r" \(like [^,;]*\)"):
    """Expects a question about this file alone, and agrees."""
    with pytest.raises(Refused, match=rf"private: in [^;]*: {name}{rest}\. Nothing") as refusal:
        nightly(owner, top)
    assert name not in settle(owner) or name == "key.pdf"
    publish(owner, top, all_new_files=True, confirm=str(refusal.value).split()[-1])
    return nightly(owner, top)


@pytest.mark.parametrize("folder", ["exhibit", "maps"])
@pytest.mark.parametrize("bring", [shutil.move, shutil.copyfile])
def test_one_of_several_excluded_files_stays_excluded_beside_one_published_file(owner, top, folder, bring):
    new = put(top / folder, {"1.wav": PUBLIC["1.wav"], "panel": b"a panel for the exhibition"})
    bring(top / "voices/ana.pdf", new / "ana.pdf")
    with pytest.raises(Refused, match="may be private"):
        nightly(owner, top)
    assert "ana.pdf" not in settle(owner)
    owner.agree("publish", **terms(top), exclude=[str(new / "ana.pdf")])
    assert nightly(owner, top) == {*PUBLIC, "north.tif", "key.pdf", "panel"}


@pytest.mark.parametrize("bring", [shutil.move, shutil.copyfile])
def test_an_excluded_file_that_comes_alone_under_another_name_is_a_question(owner, top, bring):
    bring(top / "voices/ana.pdf", waiting := owner.folder / "desk")
    nightly(owner, top)
    waiting.rename(put(top / "maps", {"south.tif": b"south"}) / "form")
    others = ", south.tif" if bring is shutil.move else ""  # What has vanished may be any new file.
    assert {"form", "south.tif"} <= confirm_only(owner, top, "form", rf" \(like [^,;]*\){others}")


def test_a_script_shares_no_copy_of_an_excluded_file(owner, top):
    copy = shutil.copytree(top / "voices", owner.folder / "copy")
    with pytest.raises(Refused, match=r"copy: ana\.pdf \(like"):
        owner.call("share", path=str(copy), public=True, all_new_files=True)
    owner.agree("share", path=str(copy), public=True, exclude=["*.pdf"])
    assert not settle(owner) & PRIVATE.keys()


def test_an_edited_copy_of_an_excluded_file_beside_one_published_file_is_a_question(owner, top):
    put(top / "exhibit", {"1.wav": PUBLIC["1.wav"], "ana.pdf": b"Ana's consent, amended"})
    confirm_only(owner, top, "ana.pdf", "")


def test_an_excluded_folder_stays_excluded_for_later_files_after_a_merge(owner, top):
    owner.call("exclude", path=str(put(top / "voices", {"private/eva": b"Eva"})), exclude=["private"])
    (top / "voices").rename(top / "maps/voices")
    with pytest.raises(Refused, match="would be withdrawn"):
        nightly(owner, top)
    owner.agree(
        "publish", **terms(top), exclude=[str(top / "maps/voices" / one) for one in ("private", "*.pdf")]
    )
    put(top / "maps/voices", {"private/ivo": b"Ivo", "3.wav": b"third voice"})
    assert by_a_person(owner, top) == {*PUBLIC, "north.tif", "key.pdf", "3.wav"}


def test_a_licence_brings_no_exclusion_from_a_collection_whose_excluded_files_have_gone(owner, top):
    for name in *PRIVATE, "2.wav":
        (top / "voices" / name).unlink()
    put(top / "songs", {"LICENSE": b"free", "score.pdf": b"a long score"})
    named = "voices/2.wav", "songs/LICENSE", "songs/score.pdf"
    publish(owner, top, all_new_files=True, add=[str(top / name) for name in named])
    assert "score.pdf" in settle(owner)


def test_a_moved_recording_withdraws_no_edit_of_a_collections_own_file(owner, top):
    (top / "voices/1.wav").rename(put(top / "maps", {"key.pdf": b"a better key"}) / "1.wav")
    assert "key.pdf" in by_a_person(owner, top)


def test_a_namesake_of_the_same_size_is_not_taken_for_an_excluded_file(owner, top):
    put(top / "songs", {"LICENSE": b"free", "ana.pdf": PRIVATE["ana.pdf"].upper()})
    confirm_only(owner, top, "ana.pdf", "")
    assert entries(owner)["songs"].files == 2


def test_two_common_files_bring_no_exclusion_for_later_files(owner, top):
    put(top / "voices", {"README": b"read"})
    by_a_person(owner, top)
    put(top / "songs", {"LICENSE": b"free", "README": b"read", "song": b"a very long song"})
    nightly(owner, top)
    put(top / "songs", {"score.pdf": b"score"})
    assert "score.pdf" in confirm_only(owner, top, "score.pdf", "")


def test_a_draft_may_leave_the_excluded_folder_of_its_own_collection(owner, top):
    owner.call("exclude", path=str(put(top / "maps", {"drafts/east.tif": b"east"})), exclude=["drafts"])
    (top / "maps/drafts/east.tif").rename(top / "maps/east.tif")
    assert "east.tif" in confirm_only(owner, top, "east.tif")


def test_content_that_is_public_anyway_raises_no_question(owner, top):
    owner.call("exclude", path=str(put(top / "voices", {"drafts/LICENSE": b"free"})), exclude=["drafts"])
    put(top / "songs", {"LICENSE": b"free", "song": b"a long song"})
    assert "song" in nightly(owner, top)


def test_a_file_that_was_shared_with_one_person_is_still_a_question(owner, top):
    path = str(shutil.copyfile(top / "voices/ana.pdf", owner.folder / "for Ana"))
    confirm(owner, "share", path=path, public=True)
    shutil.copyfile(path, top / "maps/form")
    confirm_only(owner, top, "form")


def test_an_excluded_file_beyond_the_limit_is_a_question(owner, top, monkeypatch):
    monkeypatch.setattr(excluded_files, "MAX_EXAMINED", 2)
    put(top / "voices", {"zita.pdf": b"Zita's consent"})
    put(top / "exhibit", {"1.wav": PUBLIC["1.wav"], "zita.pdf": b"Zita's consent"})
    confirm_only(owner, top, "zita.pdf", "")


def test_an_excluded_file_is_read_once_and_an_excluded_disk_never(owner, top, monkeypatch):
    voices = put(top / "voices", {"nas/tape": b"tape"})
    owner.call("exclude", path=str(voices), exclude=["nas"])
    nightly(owner, top)
    touched, read, stat = [], LocalDisk.read, LocalDisk.stat
    monkeypatch.setattr(mounts, "_listed", lambda: {"/", str(voices / "nas")})
    monkeypatch.setattr(LocalDisk, "read", lambda *its: touched.append(its[1].name) or read(*its))
    monkeypatch.setattr(
        LocalDisk, "stat", lambda *its: touched.extend({"nas"} & {*its[1].parts}) or stat(*its)
    )
    put(voices, {"3.wav": b"third voice"})
    by_a_person(owner, top)
    assert "3.wav" in touched and not {"nas", *PRIVATE}.intersection(touched)


def test_an_edited_copy_that_comes_alone_is_a_question(owner, top):
    put(top / "maps", {"ana.pdf": PRIVATE["ana.pdf"] + b", amended"})
    confirm_only(owner, top, "ana.pdf", "")


@pytest.mark.parametrize("own", [{"README": b"a"}, {"empty.pdf": b"", "song": b"a very long song"}])
def test_a_licence_brings_no_exclusion_to_a_folder_that_has_little_else(owner, top, own):
    put(top / "voices", {"blank.pdf": b""})
    nightly(owner, top)
    put(top / "songs", {"LICENSE": b"free"} | own)
    publish(owner, top, all_new_files=True, add=[str(top / "songs/empty.pdf")] * ("empty.pdf" in own))
    put(top / "songs", {"score.pdf": b"score"})
    assert "score.pdf" in confirm_only(owner, top, "score.pdf", "")


@pytest.mark.parametrize("name", ["eva.pdf", "1970/eva.pdf"])
def test_a_copied_part_gets_no_patterns_and_its_later_files_are_a_question(owner, top, name):
    put(top / "tapes", {"1.wav": PUBLIC["1.wav"], "2.wav": PUBLIC["2.wav"], "3.wav": b"third" * 99})
    put(top / "voices", {f"{n}.txt": b"%d" % n for n in range(4)})
    by_a_person(owner, top)
    put(top / "tapes", {name: b"Eva's consent"})
    for waives in False, True:
        with pytest.raises(Refused, match=r"eva\.pdf"):
            publish(owner, top, all_new_files=waives)
    assert "eva.pdf" not in {name.split("/")[-1] for name in settle(owner)}


def smuggle(top, target):
    (top / "voices/ana.pdf").rename(target)
    target.write_bytes(b"Ana's consent, amended")


@pytest.mark.parametrize("folder", ["maps", "exhibit"])
def test_new_files_are_a_question_from_when_an_excluded_file_vanishes_until_an_answer(owner, top, folder):
    smuggle(top, desk := owner.folder / "desk")
    nightly(owner, top)
    owner.start()
    desk.rename(put(top / folder, {"south.tif": b"south"}) / "form")
    for _ in range(2):
        with pytest.raises(Refused, match="form"):
            nightly(owner, top)
    assert "form" not in settle(owner)
    (top / folder / "form").unlink()
    by_a_person(owner, top)
    put(top / folder, {"west.tif": b"west"})
    assert "west.tif" in nightly(owner, top)


def test_an_answer_about_other_folders_says_nothing_of_where_an_excluded_file_went(owner, top):
    share = {"path": str(other := put(owner.folder / "other", {"a": b"a"})), "public": True}
    owner.agree("share", **share)
    smuggle(top, top / "maps/form")
    confirm(owner, "share", path=str(put(top / "voices", {"3.wav": b"third voice"})), public=True)
    with pytest.raises(Refused, match="form"):
        nightly(owner, top)
    (top / "maps/form").rename(other / "form")
    by_a_person(owner, top)
    with pytest.raises(Refused, match="form"):
        owner.call("share", **share, all_new_files=True)


def test_an_excluded_file_that_is_edited_or_renamed_where_it_lies_stops_no_script(owner, top):
    (top / "voices/rui.pdf").rename(top / "voices/rui-1970.pdf")
    put(top, {"voices/ana.pdf": b"Ana's consent, amended", "maps/south.tif": b"south"})
    assert "south.tif" in nightly(owner, top)


def test_pages_that_agree_in_their_blank_parts_are_not_one_file(owner, top):
    def page(ink):
        return bytes(5000) + ink + bytes(900_000)

    os.utime(put(top / "voices", {"letter.pdf": page(b"a")}) / "letter.pdf", (1, 1))
    nightly(owner, top)
    put(top / "minutes", {"LICENSE": b"free", "1.pdf": page(b"b"), "letter.pdf": page(b"c")})
    assert {"1.pdf", "letter.pdf"} <= confirm_only(owner, top, r"1.pdf \(like [^,;]*\), letter.pdf")


def test_a_large_copy_with_a_new_name_and_date_is_a_question(owner, top):
    os.utime(put(top / "voices", {"eva.pdf": b"Eva's consent" * 9000}) / "eva.pdf", (1, 1))
    nightly(owner, top)
    shutil.copyfile(top / "voices/eva.pdf", top / "maps/form")
    confirm_only(owner, top, "form")


def test_a_copied_part_keeps_the_patterns_that_it_is_given_again(owner, top):
    boats = {f"licence-190{n}.tif": b"boat" * n for n in (1, 2)}
    put(top / "voices", boats | {f"{n}.txt": b"%d" % n for n in range(4)})
    by_a_person(owner, top)
    put(top / "boats", boats)
    owner.agree(
        "publish", **terms(top), choices={str(top / "boats"): {"exclude": ["*.pdf"]}}, exclude_as_is=True
    )
    put(top / "boats", {"owners.pdf": b"Owners"})
    assert "owners.pdf" not in nightly(owner, top)


def test_a_draft_may_leave_its_excluded_folder_after_the_collection_was_renamed(owner, top):
    owner.call("exclude", path=str(put(top / "maps", {"drafts/east.tif": b"east"})), exclude=["drafts"])
    atlas = (top / "maps").rename(top / "atlas")
    owner.agree("publish", **terms(top), exclude=[str(atlas / "drafts")])
    (atlas / "drafts/east.tif").rename(atlas / "east.tif")
    assert "east.tif" in confirm_only(owner, top, "east.tif")


def test_an_excluded_folder_that_is_empty_is_not_given_out_by_a_script_after_a_merge(owner, top):
    (top / "voices/private").mkdir()
    owner.call("exclude", path=str(top / "voices"), exclude=["private"])
    (top / "voices").rename(top / "maps/voices")
    for name in PRIVATE:
        (top / "maps/voices" / name).unlink()
    by_a_person(owner, top)
    put(top / "maps/voices", {"private/ivo": b"Ivo"})
    with pytest.raises(Refused, match="ivo"):
        nightly(owner, top)
    assert "ivo" not in settle(owner)


def test_a_confirmed_file_may_be_renamed_within_its_share(owner, top):
    folder = put(owner.folder / "for Ana", {"form": PRIVATE["ana.pdf"]})
    confirm(owner, "share", path=str(folder), public=True)
    (folder / "form").rename(folder / "signed")
    owner.do("share", path=str(folder), public=True, all_new_files=True, add=[str(folder / "form")])
    assert "signed" in settle(owner)
