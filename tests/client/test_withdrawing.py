"""Content that a home gave out and has since excluded is served by none of its transfers."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from PIL import Image

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.library.first_withdrawal import withdraw_before_reading
from lanternfish.library.library import Library
from lanternfish.library.requests import ShareRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import LocalDisk
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.store.rig import link, put

# ruff: noqa: F811


@pytest.mark.parametrize("holder", ["mirror", "later mirror", "download", "share"])
@pytest.mark.parametrize("change", ["removed", "renamed"])
def test_withdrawn_content_is_not_served_from_another_collection(
    world, owner, voices, tmp_path, holder, change
):
    owner.do("share", path=voices)
    partner = SimulatedDaemon(world, tmp_path / "partner")
    copy = str(put(partner.folder / "reprints", {"list": b"private", "preface": b"preface"}))

    def hold():
        if holder == "share":
            owner.do("share", path=str(shutil.copytree(copy, owner.folder / "reprints")))
        elif holder == "download":
            owner.do(
                "get", link=partner.do("share", path=copy)["link"], to=str(owner.folder / "room"), seed=True
            )
        else:
            catalogue = partner.do("publish", paths=[copy], title="Union")["link"]
            owner.do("mirror", link=catalogue, to=str(owner.folder / "mirror"))

    if holder != "later mirror":
        hold()
        assert "list" in served(owner)
    if change == "removed":
        owner.call("remove", id="voices")
    else:
        Path(voices, "interviews/names.csv").rename(Path(voices, "private.csv"))
    owner.call("share", path=voices, exclude=["*.csv"])
    assert "list" not in served(owner)
    if holder == "later mirror":
        hold()
    assert settle(owner) == {"tape", "notes"}
    owner.start()
    assert settle(owner) == {"tape", "notes"}
    confirm(owner, "share", path=voices, lift_exclusions=True)
    assert "list" in settle(owner)


def test_the_waiver_does_not_give_out_withdrawn_content_but_a_confirmation_does(owner, voices):
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    maps = str(put(owner.folder / "maps", {"list": b"private"}))
    assert "withdrawn" in question(owner, "share", path=maps, all_new_files=True)[0]
    confirm(owner, "share", path=maps)
    owner.do("share", path=voices)
    assert settle(owner) == {"tape", "notes", "list"}


@pytest.mark.parametrize("obstacle", ["question", "fault"])
def test_a_refused_request_still_withdraws_its_file(owner, voices, obstacle):
    owner.do("share", path=voices, exclude=["tape"])
    put(Path(voices), {"new": b"new"}) if obstacle == "question" else link(Path(voices, "link"), owner.folder)
    with pytest.raises(Refused, match="no longer served"):
        owner.call("share", path=voices, exclude=["*.csv"])
    assert served(owner) == set()


def test_the_code_of_a_refusal_that_withdrew_a_file_is_still_valid(owner, voices):
    maps = put(owner.folder / "maps", {"list": b"private", "a.tmp": b"draft"})
    owner.do("publish", paths=[voices, str(maps)], title="Harbour", exclude=["*.tmp"])
    put(maps, {"new": b"new"})
    confirm(owner, "publish", keep=True, choices={voices: {"exclude": ["*.csv"]}})


def test_a_share_of_the_wrong_kind_still_withdraws_its_file(owner, voices):
    owner.do("share", path=voices, public=True)
    with pytest.raises(Refused, match=r"no longer served.*public shares"):
        owner.call("share", path=voices, exclude=["*.csv"])
    assert served(owner) == set()


def test_an_unplugged_collection_does_not_hold_up_a_withdrawal_from_another(owner, voices):
    maps = put(owner.folder / "maps", {"sheet": b"sheet"})
    owner.do("publish", paths=[voices, str(maps)], title="Harbour")
    maps.rename(owner.folder / "unplugged")
    with pytest.raises(Refused, match=r"no longer served.*missing"):
        owner.call("publish", keep=True, exclude=["*.csv"])
    assert "names.csv" not in served(owner)


def test_an_exclusion_touches_no_other_path(owner, voices, monkeypatch):
    owner.do("share", path=voices)
    away = put(owner.folder / "nas" / "voices", {"sheet": b"sheet", "notes.tmp": b"notes"})
    owner.do("share", path=str(away), exclude=["*.tmp"])
    owner.call("remove", id=owner.call("list")["transfers"][-1]["id"])
    touched = []
    for name in "stat", "resolve", "list_folder":
        real = getattr(LocalDisk, name)
        monkeypatch.setattr(
            LocalDisk, name, lambda disk, path, real=real: touched.append(path) or real(disk, path)
        )
    owner.do("share", path=voices, exclude=["*.csv"])
    assert touched and not any(path.is_relative_to(away.parent) for path in touched)


def test_a_publication_withdraws_a_file_before_it_reads_its_other_collections(owner, voices, monkeypatch):
    away = put(owner.folder / "nas" / "maps", {"sheet": b"sheet"})
    owner.do("publish", paths=[voices, str(away)], title="Harbour")
    library, real, exclusions = owner.client.library, LocalDisk.list_folder, []

    def list_folder(disk, path):
        if path == away:  # On a disk that hangs, the request would get no further.
            exclusions.append(library.database.choices.own_exclusion_patterns(voices))
        return real(disk, path)

    monkeypatch.setattr(LocalDisk, "list_folder", list_folder)
    owner.call("publish", keep=True, choices={voices: {"exclude": ["*.csv"]}})
    assert all(exclusions)


def test_a_file_that_has_been_deleted_can_still_be_withdrawn(owner, voices):
    owner.do("share", path=voices)
    owner.do("share", path=str(put(owner.folder / "reprints", {"list": b"private"})))
    Path(voices, "interviews/names.csv").unlink()
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=[f"{voices}/interviews/names.csv"])
    assert settle(owner) == {"tape", "notes"}


def test_a_first_exclusion_of_a_file_that_has_gone_asks_about_what_has_come(owner, voices):
    owner.do("share", path=voices)
    Path(voices, "interviews/names.csv").rename(Path(voices, "2027.txt")).write_bytes(b"one more name")
    assert "2027.txt" in question(owner, "share", path=voices, exclude=["names.csv"])[0]


def test_a_second_copy_that_has_been_redacted_does_not_keep_content_from_being_withdrawn(owner, voices):
    owner.do("share", path=str(put(Path(voices), {"copy": b"private"})))
    owner.do("share", path=str(put(owner.folder / "reprints", {"list": b"private"})))
    os.utime(put(Path(voices), {"copy": b"XXXXXXX"}) / "copy", (1, 1))
    owner.do("share", path=voices, exclude=["names.csv"])
    assert "list" not in settle(owner)


@pytest.mark.parametrize("method", ["publish", "share_all"])
def test_a_file_and_its_copies_are_withdrawn_while_another_paths_disk_hangs(
    owner, voices, monkeypatch, method
):
    away = str(put(owner.folder / "nas" / "maps", {"sheet": b"sheet"}))
    owner.do("publish", paths=[away, voices], title="Harbour")
    owner.do("share", path=str(put(owner.folder / "reprints", {"list": b"private"})))
    real, meanwhile = Library.accept_requests, []
    # Everything that reads a collection's disk is inside this call.
    monkeypatch.setattr(
        Library,
        "accept_requests",
        lambda *given, **named: meanwhile.append(served(owner)) or real(*given, **named),
    )
    if method == "publish":
        owner.call("publish", keep=True, exclude=[f"{voices}/interviews/names.csv"])
    else:
        owner.call("share_all", shares=[{"path": away}, {"path": voices, "exclude": ["*.csv"]}])
    assert meanwhile == [{"sheet"}]
    assert settle(owner) == {"sheet", "tape", "notes"}


def test_a_publications_first_exclusion_asks_nothing_and_spares_a_copy_that_stays(owner, voices):
    maps = put(owner.folder / "maps", {"list": b"private"})
    owner.do("publish", paths=[voices, str(maps)], title="Harbour")
    put(maps, {"new": b"new"})
    owner.do("publish", keep=True, exclude=["*.csv"])
    assert settle(owner) == {"tape", "notes", "list", "new"}


@pytest.mark.parametrize("command", [["catalogue", "publish"], ["share"]])
def test_a_command_withdraws_a_file_before_it_looks_at_any_of_its_paths(owner, voices, command):
    owner.do("share", path=voices)
    words = [
        *command,
        str(owner.folder / "unplugged"),
        voices,
        "--exclude",
        "*.csv",
        "--home",
        str(owner.home),
    ]
    result = subprocess.run([sys.executable, "-m", "lanternfish", *words], capture_output=True, text=True)
    assert result.returncode and "no longer served: interviews/names.csv" in result.stderr
    assert not settle(owner)


def test_a_publication_withdraws_a_file_while_the_last_one_is_still_being_read(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    owner.machine.job_seconds = 1
    owner.call("publish", keep=True, title="Second")
    owner.call("pause", id="Harbour")
    with pytest.raises(Refused, match=r"no longer served.*not been signed yet"):
        owner.call("publish", keep=True, exclude=["*.csv"])
    assert owner.client.choices.own_exclusion_patterns(voices) == {"*.csv"}


@pytest.mark.parametrize("folder", ["the copy", "above it"])
def test_a_mirror_obeys_an_exclusion_from_its_own_copy(owner, reader, voices, folder):
    maps = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    (reader.folder / "disk").mkdir()
    link(reader.folder / "mirror", reader.folder / "disk")
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    [copy] = (reader.folder / "disk").rglob("voices") if folder == "the copy" else [reader.folder / "disk"]
    reader.call("exclude", path=str(copy), exclude=["*.csv"])
    assert "names.csv" not in served(reader) and settle(reader) == {"sheet"}
    reader.start()
    assert settle(reader) == {"sheet"}


def test_a_homes_own_mirror_does_not_serve_an_edition_that_quotes_an_excluded_file(owner, reader, voices):
    Image.new("RGB", (50, 50)).save(Path(voices, "cover.png"))
    published = owner.do("publish", paths=[voices], title="Harbour")
    reader.do("mirror", link=published["link"], to=str(reader.folder / "mirror"))
    owner.call("remove", id=published["id"])
    owner.do("mirror", link=published["link"], to=str(owner.folder / "mirror"))
    before = [*owner.client.user_node._seedings.values()]
    owner.call("exclude", path=voices, exclude=["cover.png"])
    assert before and all(seeding.closed for seeding in before)
    owner.sim.run(20)
    pointer = owner.client.choices.published_edition.pointer  # That of the edition without the collection.
    empty = SignedEditionPointer.decode(CatalogueUri.parse(published["link"]), pointer).edition
    going = [one.manifest for one in owner.client.user_node._seedings.values() if not one.closed]
    assert (
        all(one.uri == empty or one.name == "desk" for one in going)
        and not owner.call("search")["collections"]
    )


@pytest.mark.parametrize("method", ["share", "publish"])
def test_a_first_exclusion_whose_request_never_finished_counts_for_the_next_one(owner, voices, method):
    where = {"path": voices} if method == "share" else {"paths": [voices], "title": "Harbour"}
    owner.do(method, **where)
    # A command got this far, and was then refused or killed.
    withdraw_before_reading(Library(Home(owner.home)).database, [ShareRequest(voices, exclude=("*.csv",))])
    assert not settle(owner)
    put(Path(voices), {"names.txt": b"private, and edited"})
    assert "names.txt" in question(owner, method, exclude=["*.csv"], **where)[0]


@pytest.mark.parametrize("first", ["program", "command"])
def test_an_unfinished_first_exclusion_also_counts_for_a_request_with_patterns_as_is(owner, voices, first):
    owner.do("share", path=voices)
    request = ShareRequest(voices, exclude=("*.csv",), exclude_as_is=first == "program")
    withdraw_before_reading(Library(Home(owner.home)).database, [request])
    assert not settle(owner)
    put(Path(voices), {"names.txt": b"private, and edited"})
    assert "names.txt" in question(owner, "share", path=voices, exclude=["*.csv"], exclude_as_is=True)[0]


def test_a_refused_commands_first_exclusion_counts_for_a_program(owner, voices):
    owner.do("share", path=voices)
    words = "share", str(owner.folder / "unplugged"), voices, "--exclude", "*.csv", "--home", str(owner.home)
    assert subprocess.run([sys.executable, "-m", "lanternfish", *words], capture_output=True).returncode
    assert not settle(owner)
    put(Path(voices), {"names.txt": b"private, and edited"})
    with pytest.raises(Refused, match=r"may be private.*names\.txt"):
        owner.call("share", path=voices, exclude=["*.csv"], exclude_as_is=True, confirm="abcdef")


def test_a_first_exclusion_with_patterns_as_is_asks_nothing(owner, voices):
    owner.do("share", path=voices)
    put(Path(voices), {"more": b"more"})
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"], exclude_as_is=True)
