"""A collection's record moves whole, with its share and its checks, and only when its owner says so."""

import shutil

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.library.library import Library
from lanternfish.library.moves import declare_moves
from lanternfish.runtime import Home, Refused
from tests.client.test_moved_collections import (
    INTERVIEWS,
    MAPS,
    entries,
    move,
    person,
    script,
    stopped,
    swap,
    top,  # noqa: F401
    unsound,
)
from tests.client.test_reconciling import settle
from tests.store.rig import put, rot

# ruff: noqa: F811


@pytest.fixture
def voices(owner):
    folder = put(owner.folder / "voices", INTERVIEWS | {"names.csv": b"private"})
    owner.do("share", path=str(folder), exclude=["names.csv"])
    return folder


def transfers(owner):
    return owner.call("list")["transfers"]


@pytest.mark.parametrize("by", ["the daemon", "a command", "a command while the daemon is stopped"])
def test_a_share_goes_on_from_its_new_place_with_its_link_and_its_schedule(owner, reader, voices, by):
    [before] = transfers(owner)
    owner.call("verify", id=before["id"], every=86400)
    moved = move(voices, tapes := owner.folder / "tapes")
    if by == "the daemon":
        owner.call("move", **moved)
    else:
        if "stopped" in by:
            owner.kill()
        declare_moves(Library(Home(owner.home)).database, moved["moved"])
        if "stopped" in by:
            owner.start()
    assert settle(owner) == {*INTERVIEWS}
    [after] = transfers(owner)
    assert (after["path"], after["link"], after["state"]) == (str(tapes), before["link"], "seeding")
    assert [*owner.client.choices.schedules] == [str(tapes)]
    assert reader.do("get", link=before["link"], to=str(reader.folder / "out"))["saved"]
    assert owner.do("share", path=str(tapes))["name"] == "tapes" and len(transfers(owner)) == 1
    assert settle(owner) == {*INTERVIEWS}


def test_a_share_that_is_not_said_to_have_moved_is_a_question(owner, voices):
    moved = move(voices, tapes := owner.folder / "tapes")
    assert "names.csv" in owner.call("preview", path=str(tapes))["files"]["names"]
    with pytest.raises(Refused, match=r"names\.csv \(like"):
        owner.call("share", path=str(tapes), all_new_files=True)
    owner.do("share", path=str(tapes), **moved)
    assert owner.call("preview", path=str(tapes))["excluded"]["names"] == ["names.csv"]
    assert settle(owner) == {*INTERVIEWS}


def test_rot_in_a_copy_that_is_said_to_be_the_collection_is_not_shared_as_new(owner):
    owner.do("share", path=str(old := put(owner.folder / "old/maps", MAPS)))
    new = shutil.copytree(old, owner.folder / "new/charts")
    rot(new / "north.tif")
    with pytest.raises(Refused, match=r"may be damaged.*north\.tif"):
        owner.call("share", path=str(new), moved=[[str(old), str(new)]])
    assert unsound(owner, new) == ["north.tif"]


def test_a_collection_that_has_moved_gets_no_verdict_of_the_one_that_was_there(owner, top):
    def state():
        return owner.call("summary", id="Harbour")["fixity"]["state"]

    for box in "box-1", "box-2":
        owner.stream("inspect", path=str(top / box))
    assert state() == "intact"
    owner.call("move", **swap(top))
    assert state() == "unchecked"
    for box in "box-1", "box-2":
        owner.stream("inspect", path=str(top / box))
    assert state() == "intact"


def test_a_folder_that_was_only_checked_moves_too(owner):
    old = put(owner.folder / "old/maps", MAPS)
    assert not unsound(owner, old)
    moved = move(old.parent, owner.folder / "new")
    ((new := owner.folder / "new/maps") / "north.tif").unlink()
    owner.call("verify", paths=[str(new)], every=86400, **moved)
    assert unsound(owner, new) == ["north.tif"]


@pytest.mark.parametrize(
    ("pairs", "error"),
    [
        ([("box-l", "maps")], "knows no collection"),
        ([("box-2", "mpas")], "missing or unreadable"),
        ([("box-2", "maps"), ("box-l", "box-1")], "knows no collection"),
        ([("box-2", "maps"), ("box-1", "maps")], "only one place"),
    ],
)
def test_a_mistaken_move_changes_nothing(owner, top, pairs, error):
    (top / "box-2").rename(top / "maps")
    before = owner.client.library.database.read_snapshot()
    with pytest.raises(Refused, match=error):
        owner.call("move", moved=[[str(top / name) for name in pair] for pair in pairs])
    assert owner.client.library.database.read_snapshot() == before


def test_a_mistaken_move_holds_up_no_exclusion(owner, voices):
    with pytest.raises(Refused, match=r"no longer served.*knows no collection"):
        owner.call("share", path=str(voices), exclude=["1.wav"], moved=[[f"{voices}-typo", str(voices)]])
    assert "1.wav" not in settle(owner)


def test_an_exclusion_that_comes_with_a_move_applies_to_the_collection_that_has_arrived(owner, top):
    person(owner, top, choices={str(top / "box-1"): {"exclude": ["north.tif"]}}, **swap(top))
    assert settle(owner) == {*INTERVIEWS, "south.tif"}
    assert not owner.client.choices.own_exclusion_patterns(str(top / "box-2"))


def test_a_move_lifts_no_exclusion_that_was_made_for_the_new_path(owner, top):
    moved = move(top / "box-1", top / "voices")
    owner.call("exclude", path=str(top / "voices"), exclude=["1.wav"])
    person(owner, top, **moved)
    assert "1.wav" not in settle(owner)


@pytest.mark.parametrize("half", [None, 0, 1])
def test_an_exchange_in_two_moves_excludes_nothing_from_the_other_collection(owner, top, half):
    put(top / "box-2", {"1.wav": b"a public voice"})
    person(owner, top, exclude=[str(top / "box-1" / "1.wav")])
    moved = swap(top)["moved"]
    if half is not None:
        before = owner.client.library.database.read_snapshot()
        with pytest.raises(Refused, match="place of another collection"):
            owner.call("move", moved=[moved[half]])
        assert owner.client.library.database.read_snapshot() == before
    owner.call("move", moved=moved)
    person(owner, top)
    assert "1.wav" in settle(owner)
    assert not owner.client.choices.own_exclusion_patterns(str(top / "box-1"))
    assert owner.client.choices.own_exclusion_patterns(str(top / "box-2"))


def test_a_collection_takes_on_anothers_exclusions_only_once_that_is_said_to_have_gone(owner, top):
    put(top / "box-2", {"1.wav": b"another voice"})
    person(owner, top, exclude=[str(top / "box-1" / "1.wav")])
    shutil.rmtree(box := top / "box-1")
    moved = move(top / "box-2", box)["moved"]
    with pytest.raises(Refused, match="or that it has gone"):
        owner.call("move", moved=moved)
    assert person(owner, top, moved=[*moved, [str(box), f"{box} (replaced)"]]) == {"box-2": "Public domain"}
    assert settle(owner) == {*MAPS}


def test_a_move_ends_no_other_share(owner, voices):
    id = owner.do("share", path=str(maps := put(owner.folder / "maps", MAPS)), all_new_files=True)["id"]
    with pytest.raises(Refused, match=f"lanternfish remove {id}"):
        owner.call("move", moved=[[str(voices), str(maps)]])
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_move_that_is_declared_late_brings_back_the_description_and_the_lasting_link(owner, top):
    moved = move(top / "box-1", top / "voices")
    assert person(owner, top) == {"voices": None, "box-2": "Public domain"}
    restored = person(owner, top, paths=[str(top / "voices")], **moved)
    assert restored == {"box-1": "Restricted", "box-2": "Public domain"}


@pytest.mark.parametrize("was_listed", [False, True])
@pytest.mark.parametrize("how", ["renamed", "with its parent", "behind a symbolic link"])
def test_a_folder_that_was_left_out_stays_out_when_it_moves(owner, top, how, was_listed):
    staff = put(top / "staff", {"rota": b"private"})
    if was_listed:
        person(owner, top)
    person(owner, top, without=[str(staff)])
    put(staff, {"rota": b"private, and corrected"})
    moved = move(staff, top / "people") if how == "renamed" else move(top, owner.folder / "disk")
    if how == "behind a symbolic link":
        top.symlink_to(owner.folder / "disk")
        moved = {}
    for _ in range(2):
        assert len(script(owner, owner.folder / "disk" if "parent" in how else top, **moved)) == 2
    assert settle(owner) == {*INTERVIEWS, *MAPS}


def test_a_collection_that_was_taken_down_does_not_return_under_another_name(owner, top):
    person(owner, top, without=[str(top / "box-1")])
    (top / "box-1").rename(top / "box-7")
    stopped(owner, top, "box-7")


def test_a_request_that_waits_to_be_read_approves_nothing_in_the_new_place(owner, voices):
    put(voices, {"4.wav": b"fourth"})
    copy = shutil.copytree(voices, owner.folder / "copy")
    stamp = (copy / "4.wav").stat()
    shutil.copystat(voices / "4.wav", put(copy, {"4.wav": b"SECRET"}) / "4.wav")
    assert (copy / "4.wav").stat().st_mtime_ns == stamp.st_mtime_ns
    owner.machine.job_seconds = 1
    owner.call("share", path=str(voices), add=[str(voices / "4.wav")])
    owner.kill()
    declare_moves(Library(Home(owner.home)).database, ((str(voices), str(copy)),))
    owner.machine.job_seconds = 0
    owner.start()
    assert settle(owner) == {*INTERVIEWS}


def test_a_new_computer_knows_a_collection_by_its_name_or_by_what_it_is_told(world, owner, top, tmp_path):
    new, link = SimulatedDaemon(world, tmp_path / "new"), owner.client.choices.published_edition.link
    new.stream("update_catalogues", links=[link])
    owner.kill()
    shutil.copy(owner.home / "catalogue.key", new.home)
    moved = move(top / "box-2", top / "maps")
    assert person(new, top, **moved) == {"box-1": "Restricted", "box-2": "Public domain"}
    assert entries(new)["box-2"].name == "maps"
