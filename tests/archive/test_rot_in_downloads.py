"""Corruption of a downloaded file is repaired and never accepted, whatever has happened to its folder."""

import os
import re
import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import bagit
import click.testing
import pytest

from lanternfish.cli import preservation, transfers
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library import links, served_links
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest, FixityCheckOptions
from lanternfish.runtime import Home
from lanternfish.runtime.errors import Refused
from lanternfish.store import LOCAL_DISK, FileSelectionRules, SharedPath, StoreError
from tests.archive.plans import EVERYTHING, confirmed, plan_of
from tests.archive.test_every_disk_operation import NEW, NOTES, ONE, TWO, fetch, get, verify
from tests.library.rig import offer, share
from tests.store.rig import contents, edit, link, put, rot


@pytest.fixture
def library(tmp_path):
    return Library(Home(tmp_path / "home"))


def accept(library, folder):
    check = FixityCheck(library, folder, FixityCheckOptions(accept=True))
    entry = check.verify_and_log()
    assert entry["intact"] and not check.log_unrepaired_files()
    return entry["accepted"]


def updated(room, library):
    get(room, ONE)
    accept(library, put(room / "maps", NOTES))
    get(room, TWO, replace="maps")
    assert verify(library, room / "maps")


def completed(room, library):
    get(room, TWO, NEW)
    accept(library, put(room / "maps", NOTES))
    get(room, TWO)


def copied(room, library):
    get(room.with_name("first"), TWO)
    put(shutil.copytree(room.with_name("first"), room) / "maps", NOTES)
    os.utime(room / "maps/edition", (1, 1))
    assert verify(library, room / "maps")


HISTORIES = pytest.mark.parametrize("history", [updated, completed, copied])


@HISTORIES
def test_rot_in_a_download_is_not_accepted_and_is_repaired_each_time(tmp_path, library, history):
    history(tmp_path / "room", library)
    folder = tmp_path / "room/maps"
    for _ in range(2):
        rot(folder / "edition")
        with pytest.raises(StoreError, match="edition changed although the size and date did not"):
            accept(library, folder)
        assert verify(library, folder) and contents(folder) == TWO.files | NOTES


@HISTORIES
def test_an_edit_of_a_download_is_left_alone_and_is_named_when_accepted(tmp_path, library, history):
    history(tmp_path / "room", library)
    edit((folder := tmp_path / "room/maps") / "edition")
    edited = contents(folder)
    if history is not completed:  # There, the acceptance is to be the first check that sees the file.
        assert not verify(library, folder) and not verify(library, folder)
    assert accept(library, folder) == ["edition"]
    assert verify(library, folder) and contents(folder) == edited


def test_rot_in_an_original_that_has_replaced_an_accepted_edit_is_not_accepted(tmp_path, library):
    get(tmp_path / "room", TWO)
    accept(library, folder := put(tmp_path / "room/maps", {"edition": b"my own"}))
    (folder / "edition").unlink()
    get(tmp_path / "room", TWO)
    rot(folder / "edition")
    with pytest.raises(StoreError, match="edition changed although"):
        accept(library, folder)


@pytest.mark.parametrize("name", ["shortcut", "room/maps/b"])
def test_rot_is_not_accepted_through_a_link_or_a_subfolder(tmp_path, library, name):
    get(tmp_path / "room", TWO)
    if name == "shortcut":
        link(tmp_path / name, tmp_path / "room/maps")
    rot(tmp_path / "room/maps/b/tape")
    with pytest.raises(StoreError, match="tape changed although"):
        accept(library, tmp_path / name)


def test_a_check_records_new_dates_although_its_repair_never_ends(tmp_path, library):
    get(tmp_path / "room", TWO)
    os.utime((folder := tmp_path / "room/maps") / "edition", (1, 1))
    rot(folder / "kept")
    FixityCheck(library, folder, FixityCheckOptions()).verify_and_log()
    rot(folder / "edition")
    assert verify(library, folder) and contents(folder) == TWO.files


def test_rot_in_a_download_that_was_moved_and_linked_is_not_accepted_and_is_repaired(tmp_path, library):
    completed(tmp_path / "room", library)
    link(folder := tmp_path / "room/maps", moved := folder.rename(tmp_path / "larger"))
    rot(moved / "edition")
    with pytest.raises(StoreError, match="edition changed although"):
        accept(library, folder)
    assert verify(library, folder) and contents(moved) == TWO.files | NOTES


def test_rot_in_a_download_that_a_share_leaves_out_does_not_block_an_acceptance(tmp_path, library):
    get((own := put(tmp_path / "own", {"mine": b"mine"})) / "incoming", TWO)
    offer(own, library.home.path, rules=FileSelectionRules(exclude=("incoming",)), all_new_files=True)
    accept(library := Library(library.home), own)
    rot(own / "incoming/maps/edition")
    assert accept(library, put(own, {"mine": b"edited"})) == ["mine"]
    with pytest.raises(StoreError, match="edition changed although"):
        accept(library, own / "incoming/maps")


def move(download):
    """Moves a download to another folder and name, and leaves a symbolic link in its place."""
    (larger := download.parent.with_name("larger disk")).mkdir()
    link(download, real := download.rename(larger / "renamed"))
    return real


def fetch_repairs(check, edition):
    for source, _ in check.repair_attempts():
        assert source.manifest.uri == edition.manifest.uri
        repair = check.prepare_repair(source)
        fetch(repair.open_scratch_destination(), edition, repair.files)
        check.finish_repair(source, repair)
    return check.log_repair(), check.log_unrepaired_files()


def checked(library, path, **options):
    (check := FixityCheck(library, path, FixityCheckOptions(**options))).verify_and_log()
    return check


def edition_of(path):
    return SimpleNamespace(source=(source := SharedPath.open(path)), manifest=source.manifest)


@pytest.fixture
def film(tmp_path):
    get(tmp_path / "room", edition := edition_of(put(tmp_path / "origin", {"film": b"a film"}) / "film"))
    return edition


@pytest.mark.parametrize("has_new_date", [False, True])
def test_rot_in_a_moved_single_file_is_not_accepted_and_is_repaired(tmp_path, library, film, has_new_date):
    real = move(path := tmp_path / "room/film")
    if has_new_date:
        os.utime(real, (1, 1))
        assert verify(library, path)
    for _ in range(2):
        rot(real)
        with pytest.raises(StoreError, match="film changed although"):
            accept(library, path)
        repaired, failure = fetch_repairs(checked(library, path), film)
        assert repaired and not failure and path.is_symlink() and real.read_bytes() == b"a film"


def test_a_repair_of_a_moved_single_file_does_not_undo_a_later_edit(tmp_path, library, film):
    edit(real := move(path := tmp_path / "room/film"))
    assert not checked(library, path).to_repair
    check = confirmed(library, path, EVERYTHING)
    real.write_bytes(b"my later work")
    with pytest.raises(StoreError, match="was changed meanwhile"):
        fetch_repairs(check, film)
    assert real.read_bytes() == b"my later work"


@pytest.mark.parametrize("name", ["room/maps", "room/maps/b", "room/maps/b/tape", "shortcut", "shortcut/b"])
def test_rot_in_a_moved_download_is_not_given_out_or_recorded_under_any_name(tmp_path, library, name):
    get(tmp_path / "room", TWO)
    rot(move(tmp_path / "room/maps") / "b/tape")
    link(tmp_path / "shortcut", tmp_path / "room/maps")
    if name != "room/maps":
        with pytest.raises(StoreError, match="belongs to a download"):
            verify(library, tmp_path / name)
    with pytest.raises(StoreError, match="tape changed although"):
        accept(library, tmp_path / name)
    with pytest.raises(Refused, match="tape changed while the size and date did not"):
        share(library, tmp_path / name, all_new_files=True)
    assert verify(library, tmp_path / "room/maps")
    share(library, tmp_path / name, all_new_files=True)


def test_rot_in_a_download_within_a_shared_folder_is_given_out_only_as_an_edit(tmp_path, library):
    get((own := put(tmp_path / "own", {"mine": b"mine"})) / "incoming", TWO)
    rot(tape := own / "incoming/maps/b/tape")
    with pytest.raises(Refused, match="tape changed while the size and date did not"):
        share(library, own, all_new_files=True)
    os.utime(tape, (1, 1))
    share(library, own, all_new_files=True)


def test_rot_behind_a_link_that_a_share_skips_is_no_obstacle(tmp_path, library):
    get(own := put(tmp_path / "own", {"mine": b"mine"}), TWO)
    rot(move(own / "maps") / "edition")
    share(library, own, rules=FileSelectionRules(skip_bad_names=True), all_new_files=True)
    assert accept(library, put(own, {"mine": b"edited"})) == ["mine"]


@pytest.mark.parametrize("is_download", [False, True, "moved"])
def test_rot_in_an_edit_that_was_shared_is_repaired_to_that_edit(tmp_path, library, is_download):
    folder = tmp_path / "room/maps"
    if is_download:
        get(folder.parent, TWO)
    else:
        put(folder, TWO.files)
    if is_download == "moved":
        move(folder)
    share(library, folder, all_new_files=True)
    assert verify(library, folder)
    share(library, put(folder, {"edition": b"corrected"}), all_new_files=True)
    mirror = edition_of(shutil.copytree(folder, tmp_path / "mirror/maps"))
    assert not confirmed(library, folder).to_repair
    for _ in range(2):
        rot(folder / "edition")
        repaired, failure = fetch_repairs(confirmed(library, folder), mirror)
        assert (folder / "edition").read_bytes() == b"corrected"
        assert repaired["files"] == failure["changed"] == ["edition"]
    edit(folder / "edition")
    assert not confirmed(library, folder).to_repair
    assert accept(library, folder) == ["edition"]


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("name", ["room/maps/b", "room/maps/b/tape", "room"])
def test_rot_in_an_edit_that_an_overlapping_share_gave_out_is_repaired(tmp_path, library, name, is_moved):
    get(tmp_path / "room", TWO)
    folder, shared = put(tmp_path / "room/maps", {"b/tape": b"corrected"}), tmp_path / name
    if is_moved:
        real = move(folder)
        shared = real.parent if name == "room" else shared
    share(library, shared, all_new_files=True)
    copy = shutil.copytree if shared.is_dir() else shutil.copy
    (tmp_path / "mirror").mkdir()
    mirror = edition_of(copy(shared, tmp_path / "mirror" / shared.name))
    assert not confirmed(library, folder).to_repair
    for is_accepted in False, False, True, True:
        if is_accepted:
            accept(library, folder)
        rot(folder / "b/tape")
        with pytest.raises(StoreError, match="tape changed although"):
            accept(library, folder)
        repaired, failure = fetch_repairs(confirmed(library, folder), mirror)
        assert contents(folder / "b")["tape"] == b"corrected"
        assert repaired["files"] == ["b/tape"] and bool(failure) != is_accepted
    edit(folder / "b/tape")
    assert not confirmed(library, folder).to_repair
    assert accept(library, folder) == ["b/tape"]


def test_rot_in_an_added_file_that_a_subfolder_gave_out_is_reported_and_not_accepted(tmp_path, library):
    get(tmp_path / "room", TWO)
    share(library, (folder := put(tmp_path / "room/maps", {"b/mine": b"mine"})) / "b", all_new_files=True)
    assert verify(library, folder)
    rot(folder / "b/mine")
    entry = (check := FixityCheck(library, folder, FixityCheckOptions(repair=False))).verify_and_log()
    assert entry["intact"] is False and entry["damaged"] == ["b/mine"] and not check.to_repair
    with pytest.raises(StoreError, match="mine changed although"):
        accept(library, folder)


def test_rot_that_only_an_overlapping_share_covers_does_not_block_an_acceptance(tmp_path, library):
    own = put(tmp_path / "own", {"beside": b"beside", "inner/mine": b"mine"})
    share(library, own, all_new_files=True)
    share(library, own / "inner", all_new_files=True)
    rot(own / "beside")
    assert accept(library, put(own / "inner", {"mine": b"edited"})) == ["mine"]


@pytest.mark.parametrize(("entered", "typed"), [("maps", "."), ("maps", "b"), ("maps/b", "..")])
def test_a_share_from_inside_a_moved_download_does_not_give_out_its_rot(
    tmp_path, library, monkeypatch, entered, typed
):
    def share_from_shell(*options):
        argv = [typed, "--home", str(library.home.path), "--all-new-files", *options]
        click.testing.CliRunner().invoke(transfers.share, argv, catch_exceptions=False)
        request = asked.pop()
        share(library, Path(request.path), rules=request.selection_rules, agrees=True)

    get(tmp_path / "room", TWO)
    rot(move(tmp_path / "room/maps") / "b/tape")
    monkeypatch.chdir(tmp_path / "room" / entered)
    monkeypatch.setenv("PWD", str(tmp_path / "room" / entered))
    asked = []
    monkeypatch.setattr(
        transfers, "perform_with_consent", lambda _, __, wanted, *___, **____: asked.extend(wanted)
    )
    with pytest.raises(Refused, match="tape changed while the size and date did not"):
        share_from_shell()
    put(tmp_path / "room/maps", {"b/mine": b"mine"})
    share_from_shell("--exclude", "./tape" if entered == "maps/b" else "./b/tape")


@pytest.mark.xfail(strict=True, reason="This home never saw the files, and nothing leads to their record.")
@pytest.mark.parametrize("is_listed", [True, False])
def test_rot_in_a_moved_download_is_not_given_out_from_its_new_place(tmp_path, library, is_listed):
    get(tmp_path / "room", TWO)
    if is_listed:
        library.add_transfers(DownloadRequest(str(TWO.manifest.uri), str(tmp_path / "room")))
    rot((real := move(tmp_path / "room/maps")) / "b/tape")
    for path in real, real / "b", real.parent:
        with pytest.raises(Refused, match="tape changed while the size and date did not"):
            share(library, path, all_new_files=True)


@pytest.fixture
def own(tmp_path, library):
    """A folder that has been shared and checked."""
    files = {"keep": b"keep", "inner/tape": b"private", "inner/notes": b"notes"}
    share(library, folder := put(tmp_path / "room/own", files))
    assert checked(library, folder).holding
    return folder


@pytest.mark.parametrize("name", ["room/own/inner", "room/own/inner/tape", "room"])
def test_a_plan_warns_of_an_edit_that_an_overlapping_share_gave_out(tmp_path, library, own, name):
    put(own, {"inner/tape": b"redacted since"})
    share(library, tmp_path / name, all_new_files=True)
    assert not confirmed(library, own).to_repair
    for lost in "notes", "tape":
        (own / "inner" / lost).unlink()
        notes, tape = plan_of(library, own)["files"]
        assert "differs_in" not in notes and tape["differs_in"] == str(tmp_path / name)


def test_a_repair_under_way_undoes_no_edit_that_a_subfolder_then_gives_out(tmp_path, library, own):
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    check = confirmed(library, put(own, {"inner/tape": b"redacted since"}), EVERYTHING)
    share(library, own / "inner", all_new_files=True)
    with pytest.raises(StoreError, match="shared or updated meanwhile"):
        fetch_repairs(check, mirror)
    assert contents(own / "inner")["tape"] == b"redacted since"


@pytest.mark.parametrize("name", ["own/data/sub", "own/data/sub/tape", "."])
def test_a_repair_from_an_overlapping_link_keeps_its_files_beside_the_checked_folder(tmp_path, library, name):
    own = put(tmp_path / "room/own", files := {"keep": b"keep", "data/sub/tape": b"a tape"})
    accept(library, own)
    share(library, shared := tmp_path / "room" / name, all_new_files=True)
    (tmp_path / "mirror").mkdir()
    copy = shutil.copytree if shared.is_dir() else shutil.copy
    mirror = edition_of(copy(shared, tmp_path / "mirror" / shared.name))
    rot(own / "data/sub/tape")
    rotten = (own / "data/sub/tape").read_bytes()
    repaired, failure = fetch_repairs(confirmed(library, own), mirror)
    assert not failure and contents(own) == files and not [*own.rglob(".lanternfish")]
    assert (kept := Path(repaired["kept_in"])).parent == tmp_path / "room/.lanternfish/replaced"
    assert contents(kept) == {"own/data/sub/tape": rotten}


@pytest.mark.parametrize("was_shared", [False, True])
@pytest.mark.parametrize(("first", "second"), [(".", "sub"), ("sub", "."), (".", "sub/c"), ("sub/c", ".")])
def test_rot_that_an_overlapping_share_can_tell_is_not_given_out(
    tmp_path, library, first, second, was_shared
):
    own = put(tmp_path / "own", {"a": b"a", "sub/c": b"first"})
    if was_shared:
        share(library, own / second, all_new_files=True)
        put(own, {"sub/c": b"the second"})
    share(library, own / first, all_new_files=True)
    rot(own / "sub/c")
    for _ in range(2):
        with pytest.raises(Refused, match="c changed while the size and date did not"):
            share(library, own / second, all_new_files=True)
    os.utime(own / "sub/c", (1, 1))
    share(library, own / second, all_new_files=True)


def test_a_share_neither_reads_nor_minds_the_rest_of_an_overlapping_share(tmp_path, library, monkeypatch):
    own = put(tmp_path / "own", {"beside/tape": b"beside", "inner/mine": b"mine"})
    share(library, own, all_new_files=True)
    share(library, own / "beside", all_new_files=True)
    rot(own / "beside/tape")
    seen, stat = [], type(LOCAL_DISK).stat
    monkeypatch.setattr(type(LOCAL_DISK), "stat", lambda disk, path: seen.append(path) or stat(disk, path))
    share(library, put(own / "inner", {"mine": b"edited"}), all_new_files=True)
    assert own / "inner/mine" in seen and not [one for one in seen if one.is_relative_to(own / "beside")]


def test_a_confirmed_edit_that_kept_its_date_is_shared_and_accepted_despite_an_overlapping_share(
    tmp_path, library, monkeypatch
):
    own = put(tmp_path / "own", {"a": b"a", "sub/c": b"first"})
    share(library, own / "sub", all_new_files=True)
    share(library, own, all_new_files=True)
    accept(library, own)
    rot(own / "sub/c")
    with monkeypatch.context() as patch:  # The owner confirms whatever hashing takes for damaged.
        patch.setattr(links, "files_vouched_for", lambda in_doubt, _: in_doubt)
        patch.setattr(links, "require_files_unchanged_since_review", lambda *_: None)
        assert "has a new link" in share(library, own, all_new_files=True)[1]
    share(library, own, all_new_files=True)
    entry = FixityCheck(library, own, FixityCheckOptions()).verify_and_log()
    assert entry["intact"] and entry["accepted"] == ["sub/c"]
    assert accept(library, own) == []  # The answer to the question has accepted it already.


def test_rot_in_an_added_file_that_a_subfolder_gave_out_is_repaired(tmp_path, library):
    get(tmp_path / "room", TWO)
    share(library, (folder := put(tmp_path / "room/maps", {"b/mine": b"mine"})) / "b", all_new_files=True)
    mirror = edition_of(shutil.copytree(folder / "b", tmp_path / "mirror/b"))
    rot(folder / "b/mine")
    for _ in range(2):
        repaired, failure = fetch_repairs(confirmed(library, folder), mirror)
        assert (folder / "b/mine").read_bytes() == b"mine"
        assert repaired["files"] == ["b/mine"] and not failure
        rot(folder / "b/mine")
    check = confirmed(library, folder)
    put(folder, {"b/mine": b"my later work"})
    with pytest.raises(StoreError, match="was changed meanwhile"):
        fetch_repairs(check, mirror)
    assert not confirmed(library, folder, EVERYTHING).to_repair


def test_a_rotten_added_file_does_not_keep_the_others_from_being_repaired(tmp_path, library):
    checked(library, folder := put(tmp_path / "own", {"keep": b"keep", "inner/notes": b"notes"}))
    mirror = edition_of(shutil.copytree(folder, tmp_path / "mirror/own"))
    share(library, put(folder / "inner", {"tape": b"a tape"}), all_new_files=True)
    rot(folder / "keep")
    rot(folder / "inner/tape")
    check = confirmed(library, folder)
    unseeded, source = {one.path: one for one, _ in check.repair_attempts()}.values()
    assert unseeded.path == folder / "inner" and source.manifest.uri == mirror.manifest.uri
    repair = check.prepare_repair(source)
    fetch(repair.open_scratch_destination(), mirror, repair.files)
    check.finish_repair(source, repair)
    assert (folder / "keep").read_bytes() == b"keep" and not check.is_repaired


def test_an_older_overlapping_link_does_not_keep_a_lost_file_from_being_restored(library, own):
    share(library, inner := put(own / "inner", {"tape": b"second edition"}), all_new_files=True)
    assert checked(library, inner).holding
    (inner / "tape").unlink()
    assert confirmed(library, inner, EVERYTHING).to_repair


def make_bag(path):
    bagit.make_bag(str(put(path, {"keep": b"keep", "sub/tape": b"a tape"})))
    return path


@pytest.mark.parametrize("shared", [".", "data/sub"])
@pytest.mark.parametrize("name", ["data/sub", "data/sub/tape"])
def test_a_repair_of_part_of_a_bag_leaves_the_bag_valid(tmp_path, library, name, shared):
    bag = make_bag(tmp_path / "room/bag")
    accept(library, bag / name)
    share(library, bag / shared, all_new_files=True)
    mirror = edition_of(shutil.copytree(bag / shared, tmp_path / "mirror" / (bag / shared).name))
    rot(bag / "data/sub/tape")
    repaired, failure = fetch_repairs(confirmed(library, bag / name), mirror)
    assert not failure and bagit.Bag(str(bag)).is_valid() and not [*bag.rglob(".lanternfish")]
    assert Path(repaired["kept_in"]).parent == tmp_path / "room/.lanternfish/replaced"


@pytest.mark.parametrize("witness", ["parent", "download", "bag"])
def test_a_share_that_is_refused_for_rot_does_not_take_it_for_the_original(tmp_path, library, witness):
    if witness == "download":
        get(tmp_path / "room", TWO)
        tape = (folder := tmp_path / "room/maps/b") / "tape"
    elif witness == "bag":
        tape = (folder := make_bag(tmp_path / "bag")) / "data/sub/tape"
    else:
        share(library, put(tmp_path / "own", {"sub/tape": b"a tape"}))
        tape = (folder := tmp_path / "own/sub") / "tape"
    original = edition_of(folder).manifest.uri
    rot(tape)
    with pytest.raises(Refused, match=r"size and date did not|not a valid bag"):
        share(library, folder, all_new_files=True)
    rot(tape)  # This restores the bit in place, as `cp -p` from a backup would.
    assert not share(library, folder, all_new_files=True)[1]
    assert library.database.choices.issued_links_of_path(str(folder))[0].link == str(original)


@pytest.mark.skipif(not shutil.which("bash"), reason="The advice is tried in a POSIX shell.")
@pytest.mark.parametrize("name", ["Bob's", "maps(1920)", "a $b & c;", "Oral histories", "Zoë's\t\u202a1"])
def test_advice_that_names_a_folder_runs_as_typed(tmp_path, library, name):
    share(library, folder := put(tmp_path / name / "own", {"a": b"a", "sub/c": b"first"}))
    source = edition_of(folder).source
    rot(folder / "sub/c")
    with pytest.raises(Refused) as refusal:
        share(library, folder / "sub")
    edit(folder / "a")
    get(tmp_path / name, TWO)
    edit(tmp_path / name / "maps/edition")
    with pytest.raises(StoreError) as edited:
        get(tmp_path / name, TWO)
    advice = f"{refusal.value} {served_links.share_health(source).notice} {edited.value}"
    commands = re.findall(r"`lanternfish ((?:verify|share) [^`]*)`", advice)
    for command, path in zip(commands, [folder] * 3 + [tmp_path / name / "maps"], strict=True):
        shell = "sh" if name.isprintable() else "bash"  # Only POSIX.1-2024 has escapes within quotes.
        words = subprocess.check_output([shell, "-c", f"printf '%s\\n' {command}"], text=True)
        assert str(path) in words.splitlines()


def verify_from_shell(library, monkeypatch, folder, *argv):
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PWD", str(folder))
    asked = []
    runner = SimpleNamespace(daemon=None, count_unsound=asked.extend)
    monkeypatch.setattr(preservation, "_FixityCheckRunner", lambda *_, **__: runner)
    argv = [*argv, "--home", str(library.home.path)]
    click.testing.CliRunner().invoke(preservation.verify, argv, catch_exceptions=False)
    return asked


@pytest.mark.parametrize("options", [[], ["--accept"]])
@pytest.mark.parametrize(("entered", "typed"), [("maps", "."), ("maps", "b"), ("maps/b", "..")])
def test_a_first_check_from_inside_a_moved_download_does_not_record_its_rot(
    tmp_path, library, monkeypatch, entered, typed, options
):
    get(tmp_path / "room", TWO)
    rot(move(folder := tmp_path / "room/maps") / "b/tape")
    with pytest.raises(Refused, match=f"against its link, name {re.escape(str(folder))}$"):
        verify_from_shell(library, monkeypatch, tmp_path / "room" / entered, typed, *options)
    assert verify_from_shell(library, monkeypatch, folder, str(folder)) == [str(folder)]


def test_other_checks_from_inside_a_linked_folder_go_ahead(tmp_path, library, monkeypatch):
    get(tmp_path / "room", TWO)
    link(tmp_path / "shortcut", folder := tmp_path / "room/maps")
    link(tmp_path / "mine", own := put(tmp_path / "own", {"a": b"a"}))
    assert verify_from_shell(library, monkeypatch, tmp_path / "shortcut", ".") == [str(folder)]
    assert verify_from_shell(library, monkeypatch, tmp_path / "mine", ".") == [str(own)]
    accept(library, real := move(folder))
    assert verify_from_shell(library, monkeypatch, folder, ".") == [str(real)]


@pytest.mark.parametrize(("shared", "name"), [(".", "sub"), ("sub", "."), (".", "sub/tape")])
def test_a_first_check_does_not_record_rot_that_an_overlapping_share_can_tell(
    tmp_path, library, shared, name
):
    share(library, (own := put(tmp_path / "own", {"a": b"a", "sub/tape": b"a tape"})) / shared)
    rot(own / "sub/tape")
    with pytest.raises(StoreError, match="tape changed while the size and date did not"):
        checked(library, own / name)
    rot(own / "sub/tape")
    assert verify(library, own / name) and verify(library, own / name)


def test_a_refused_acceptance_does_not_take_the_rot_for_the_original(tmp_path, library):
    share(library, own := put(tmp_path / "own", {"a": b"a", "sub/tape": b"a tape"}))
    rot(own / "sub/tape")
    with pytest.raises(StoreError, match="tape changed although the size and date did not"):
        accept(library, own / "sub")
    rot(own / "sub/tape")
    assert not accept(library, own / "sub") and verify(library, own / "sub")


def test_a_repair_does_not_take_the_rot_in_another_file_for_the_original(tmp_path, library):
    share(library, own := put(tmp_path / "own", {"a": b"a", "sub/b": b"b"}))
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    share(library, put(own / "sub", {"tape": b"a tape"}), all_new_files=True)
    rot(own / "a")
    rot(own / "sub/tape")
    check = confirmed(library, own)
    source, _ = next(check.repair_attempts())
    assert source.manifest.uri == mirror.manifest.uri and check.prepare_repair(source)
    rot(own / "a")
    rot(own / "sub/tape")
    assert verify(library, own) and not accept(library, own)
