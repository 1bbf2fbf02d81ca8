"""A check repairs by itself only rot in a download. Any other repair is a plan that a person confirms."""

import errno
import os
import shutil
from contextlib import nullcontext
from pathlib import Path

import pytest

from lanternfish.library import links
from lanternfish.library.library import Library
from lanternfish.runtime import Home
from lanternfish.store import FileSelectionRules, StoreError
from tests.archive.plans import EVERYTHING, confirmed, plan_of
from tests.archive.test_every_disk_operation import TWO, fetch, get, verify
from tests.archive.test_rot_in_downloads import accept, checked, edition_of, fetch_repairs
from tests.library import rig
from tests.store.rig import contents, edit, put, rot


@pytest.fixture
def library(tmp_path):
    return Library(Home(tmp_path / "home"))


@pytest.fixture
def own(tmp_path):
    put(tmp_path / "room", {"beside": b"beside"})
    return put(tmp_path / "room/own", {"keep": b"keep", "inner/notes": b"notes"})


def share(library, path, **rules):
    rig.share(library, path, rules=FileSelectionRules(**rules), all_new_files=True)


def share_confirming_overwrites(library, path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(links, "files_vouched_for", lambda in_doubt, _: in_doubt)
        patch.setattr(links, "require_files_unchanged_since_review", lambda *_: None)
        share(library, path)


def overwrite(path, content):
    """Changes a file in place, keeping its size and date."""
    before = path.stat()
    path.write_bytes(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.fixture(params=["inner", ".."])
def overlapping(request, library, own):
    """A share that overlaps `own`, and has the same tape."""
    share(library, put(own, {"inner/tape": b"Jane Doe"}))
    share(library, overlapping := (own / request.param).resolve())
    checked(library, own)
    return overlapping


@pytest.fixture
def mirror(tmp_path, library, own):
    """Somebody else's copy of `own`, which has been shared and checked."""
    share(library, own)
    checked(library, own)
    return edition_of(shutil.copytree(own, tmp_path / "mirror/own"))


def included(library, path, only=()):
    return [file["name"] for file in plan_of(library, path, only)["files"] if file["included"]]


def restores(library, folder, name="inner/tape"):
    """Whether a confirmed plan would fetch a file if it were lost."""
    (folder / name).unlink(missing_ok=True)
    return bool(confirmed(library, folder, (name,)).to_repair)


def test_rot_in_ones_own_folder_is_repaired_only_with_the_plans_code(library, own, mirror):
    original = contents(own)
    rot(own / "keep")
    for codes in (), ("00000000",):
        assert not (check := checked(library, own, confirm=codes)).to_repair
        assert check.log_unrepaired_files()["changed"] == ["keep"]
    repaired, failure = fetch_repairs(confirmed(library, own), mirror)
    assert (repaired["files"], repaired["plan"], failure) == (["keep"], None, None)
    assert contents(own) == original


def test_a_plan_includes_an_edit_or_a_removal_only_if_it_is_named(library, own, mirror):
    original = contents(own)
    rot(own / "keep")
    edit(own / "inner/notes")
    assert [(one["change"], one["included"]) for one in plan_of(library, own)["files"]] == [
        ("edited", False),
        ("corrupted", True),
    ]
    assert included(library, own, ("inner",)) == included(library, own, ("*notes",)) == ["inner/notes"]
    assert not checked(library, own, only=EVERYTHING, confirm=(plan_of(library, own)["code"],)).to_repair
    repaired, failure = fetch_repairs(confirmed(library, own), mirror)
    assert (repaired["files"], failure["changed"]) == (["keep"], ["inner/notes"])
    fetch_repairs(checked(library, own, confirm=(repaired["plan"]["files"][0]["code"],)), mirror)
    assert contents(own) == original


@pytest.mark.parametrize("change", ["edit", "edit that keeps the date", "more rot", "accept", "share"])
def test_a_code_ends_when_the_files_or_their_record_change(library, own, mirror, change):
    only = () if change == "more rot" else ("keep",)
    rot(own / "keep") if change == "more rot" else edit(own / "keep")
    code = plan_of(library, own, only)["code"]
    assert checked(library, own, only=only, confirm=(code,)).to_repair
    if change == "accept":
        accept(library, own)
        edit(own / "keep")
    elif change == "share":
        share(library, own.parent)
    elif change == "more rot":
        rot(own / "inner/notes")
    else:
        (Path.write_bytes if change == "edit" else overwrite)(own / "keep", b"XXXX")
    assert not (check := checked(library, own, only=only, confirm=(code,))).to_repair
    assert "they have changed since" in check.log_unrepaired_files()["message"]


def test_a_code_works_once(library, own, mirror):
    (own / "keep").unlink()
    terms = {"only": ("keep",), "confirm": (plan_of(library, own, ("keep",))["code"],)}
    fetch_repairs(checked(library, own, **terms), mirror)
    (own / "keep").unlink()
    assert not checked(library, own, **terms).to_repair


def test_a_waiting_repair_does_not_undo_an_edit_that_keeps_the_date(library, own, mirror):
    rot(own / "keep")
    check = confirmed(library, own)
    overwrite(own / "keep", b"XXXX")
    with pytest.raises(StoreError, match="keep was changed meanwhile"):
        fetch_repairs(check, mirror)
    assert (own / "keep").read_bytes() == b"XXXX"


def test_in_a_download_only_what_was_downloaded_is_repaired_unasked(tmp_path, library):
    get(tmp_path / "room", TWO)
    share(library, folder := put(tmp_path / "room/maps", {"mine": b"mine"}))
    rot(folder / "mine")
    rot(folder / "kept")
    edit(folder / "edition")
    (folder / "new").unlink()
    assert [one.name for one in checked(library, folder, only=EVERYTHING).to_repair] == ["kept"]
    assert included(library, folder, EVERYTHING) == ["edition", "mine", "new"]


def test_a_drive_that_refuses_chmod_is_repaired(tmp_path, library, monkeypatch):
    def refuse(*_, **__):
        raise PermissionError(errno.EPERM, os.strerror(errno.EPERM))

    get(tmp_path / "room", TWO)
    rot((folder := tmp_path / "room/maps") / "kept")
    monkeypatch.setattr(os, "chmod", refuse)
    assert verify(library, folder) and contents(folder) == TWO.files


OTHERS = pytest.mark.parametrize("other", ["inner", ".."])


@OTHERS
@pytest.mark.parametrize("earlier", [{}, {"inner/tape": b"first"}])
@pytest.mark.parametrize("decide", [share, accept, checked])
def test_no_overlapping_link_stops_a_confirmed_repair(library, own, other, earlier, decide):
    share(library, (put(own, earlier) / other).resolve())
    decide(library, put(own, {"inner/tape": b"second edition"}))
    assert restores(library, own)


def test_a_link_from_before_a_download_does_not_stop_the_repair_of_all_its_files(library, own):
    share(library, own.parent)
    get(own.parent, TWO)
    for name in TWO.files:
        (own.parent / "maps" / name).unlink()
    assert not confirmed(library, own.parent / "maps").to_repair
    assert len(confirmed(library, own.parent / "maps", EVERYTHING).to_repair) == len(TWO.files)


def test_putting_one_file_back_does_not_bring_back_the_others_of_an_emptied_folder(library, own, mirror):
    (own / "keep").unlink()
    shutil.rmtree(own / "inner")
    share(library, own.parent)
    assert not confirmed(library, put(own, {"keep": b"keep"})).to_repair


@pytest.mark.parametrize("is_shared_again", [False, True])
@pytest.mark.parametrize("fate", ["intact", "rotten", "lost"])
def test_the_text_from_before_a_confirmed_edit_that_kept_its_date_is_not_planned(
    library, own, overlapping, fate, is_shared_again
):
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    share_confirming_overwrites(library, overlapping)
    if is_shared_again:
        share(library, own)
    if fate == "rotten":
        overwrite(tape, b"XXXX XX?")
    elif fate == "lost":
        tape.unlink()
    [file] = (plan := plan_of(library, own))["files"]
    assert not plan["code"] and file["differs_in"] == str(overlapping)
    assert not confirmed(library, own).to_repair


def test_rot_in_such_an_edit_is_repaired_from_the_share_that_has_it(tmp_path, library, own, overlapping):
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    share_confirming_overwrites(library, overlapping)
    mirror = edition_of(shutil.copytree(overlapping, tmp_path / "mirror" / overlapping.name))
    overwrite(tape, b"XXXX XX?")
    fetch_repairs(confirmed(library, overlapping, ("*tape",)), mirror)
    assert tape.read_bytes() == b"XXXX XXX" and not confirmed(library, own).to_repair
    os.utime(tape, (1, 1))
    assert accept(library, own) == ["inner/tape"]


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_a_waiting_repair_stops_only_if_its_file_is_confirmed_as_an_edit(
    tmp_path, library, own, overlapping, is_confirmed
):
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    check = confirmed(library, own)
    (share_confirming_overwrites if is_confirmed else share)(library, put(overlapping, {"new": b"new"}))
    with pytest.raises(StoreError, match="shared or updated meanwhile") if is_confirmed else nullcontext():
        fetch_repairs(check, mirror)
    assert tape.read_bytes() == (b"XXXX XXX" if is_confirmed else b"Jane Doe")


def test_a_waiting_repair_stops_if_the_removal_is_shared(library, own, mirror):
    (own / "keep").unlink()
    check = confirmed(library, own, ("keep",))
    share(library, own)
    with pytest.raises(StoreError, match="shared or updated meanwhile"):
        fetch_repairs(check, mirror)
    assert not (own / "keep").exists()


def test_sharing_an_unchanged_subfolder_does_not_end_a_waiting_repair_of_rot(library, own, mirror):
    rot(own / "keep")
    source, _ = next((check := confirmed(library, own)).repair_attempts())
    repair = check.prepare_repair(source)
    share(library, own / "inner")
    fetch(repair.open_scratch_destination(), mirror, repair.files)
    check.finish_repair(source, repair)
    assert (own / "keep").read_bytes() == b"keep"


def test_a_file_that_has_rotted_beside_a_corrected_one_is_fetched_from_the_latest_link(
    tmp_path, library, own, mirror
):
    share(library, put(own, {"inner/notes": b"corrected"}))
    latest = edition_of(shutil.copytree(own, tmp_path / "follower/own"))
    rot(own / "keep")
    assert fetch_repairs(confirmed(library, own), latest)[0]["files"] == ["keep"]
    assert contents(own) == {"keep": b"keep", "inner/notes": b"corrected"}


@pytest.mark.parametrize("name", ["", "tape"])
def test_a_collections_only_file_is_restored_if_a_person_names_it(tmp_path, library, name):
    share(library, path := put(tmp_path / "room/lone", {"tape": b"tape"}) / name)
    seeder = edition_of(shutil.copytree(tmp_path / "room/lone", tmp_path / "mirror/lone") / name)
    (tape := tmp_path / "room/lone/tape").unlink()
    with pytest.raises(StoreError, match="its disk is connected"):
        plan_of(library, path)
    fetch_repairs(confirmed(library, path, EVERYTHING), seeder)
    assert tape.read_bytes() == b"tape"
