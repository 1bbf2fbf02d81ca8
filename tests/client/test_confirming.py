"""Once a home has excluded anything, a file goes out only if it was out already or its owner confirms it."""

import contextlib
import os
import shutil
import sqlite3
from pathlib import Path

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import ShareRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import LOCAL_DISK, FileSelectionRules
from tests.client.test_reconciling import INVALID_BAG, confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import files_in_question, offer
from tests.store.rig import link, put

# ruff: noqa: F811


@pytest.fixture
def maps(owner):
    return str(put(owner.folder / "holdings" / "maps", {"sheet": b"sheet"}))


def asked_about(owner, method, **params):
    with pytest.raises(Refused, match=r"(be|or) private") as refusal:
        owner.call(method, **params)
    return {
        os.path.relpath(path, owner.folder / "holdings") for path in files_in_question(str(refusal.value))
    }


def replace_keeping_the_date(path, content):
    (other := path.with_name("other")).write_bytes(content)
    shutil.copystat(path, other)
    while LOCAL_DISK.inode_and_ctime(other)[1] == LOCAL_DISK.inode_and_ctime(path)[1]:
        shutil.copystat(path, other)  # File timestamps are coarse.
    other.replace(path)


def test_nothing_is_asked_before_the_first_exclusion_nor_for_unchanged_files(owner, voices, maps):
    owner.do("share", path=str(put(Path(maps), {".env": b"hidden"})))
    owner.do("share", path=str(put(Path(maps), {"more": b"more"})))
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.start()
    os.utime(Path(voices, "tape"), (1, 1))
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.do("share", path=maps)


def test_a_command_that_was_killed_before_it_issued_a_link_is_not_asked_when_it_is_repeated(tmp_path):
    folder, home = put(tmp_path / "voices", {"tape": b"1", "names": b"2"}), tmp_path / "home"
    Library(Home(home)).add_transfers(ShareRequest(str(folder), exclude=("names",)))
    offer(folder, home, rules=FileSelectionRules(exclude=("names",)), all_new_files=False)


def test_exactly_the_new_and_the_edited_files_are_listed(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    put(Path(voices), {"tape": b"PUBLIC", "interviews/a": b"", "interviews/b": b"b", "more.csv": b"excluded"})
    os.utime(Path(voices, "tape"), (1, 1))
    assert asked_about(owner, "share", path=voices) == {
        "voices/tape",
        "voices/interviews/a",
        "voices/interviews/b",
    }


def test_the_waiver_covers_one_request(owner, voices, maps):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.do("share", path=maps, all_new_files=True)
    owner.start()
    put(Path(maps), {"more": b"more"})
    assert asked_about(owner, "share", path=maps) == {"maps/more"}


@pytest.mark.parametrize("event", ["lifted", "damaged"])
def test_the_condition_is_permanent(owner, voices, maps, event):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.agree("share", path=voices, lift_exclusions=True)
    owner.call("remove", id="voices")
    if event == "damaged":
        owner.kill()
        with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
            database.execute("DELETE FROM withheld")
        owner.start()
    assert asked_about(owner, "share", path=maps) == {"maps/sheet"}


def test_an_edition_is_compared_with_the_last_edition_and_not_with_a_share(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    confirm(owner, "share", path=str(put(Path(voices), {"for a friend": b"not for everybody"})))
    assert asked_about(owner, "publish", keep=True) == {"voices/for a friend"}


def test_a_confirmation_for_an_edition_that_failed_lapses_with_the_next_edition(owner, voices, maps):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    with pytest.raises(Refused, match="not a valid bag"):
        confirm(owner, "publish", paths=[maps, str(put(owner.folder / "bag", INVALID_BAG))])
    owner.agree("publish", paths=[voices])
    assert asked_about(owner, "publish", paths=[voices, maps]) == {"maps/sheet"}


def test_confirming_one_list_releases_no_other_file(owner, voices, maps):
    owner.do("share", path=voices, exclude=["names.csv"])
    Path(voices, "interviews/names.csv").rename(Path(voices, "2027.csv")).write_bytes(b"one more name")
    confirm(owner, "share", path=maps)
    assert asked_about(owner, "share", path=voices) == {"voices/2027.csv"}


def test_a_copy_of_a_file_that_a_pattern_has_begun_to_match_is_asked_about(owner, voices, maps):
    owner.do("share", path=maps)
    owner.do("share", path=voices, exclude=["*.csv"])
    shutil.copy2(put(Path(voices), {"informants.csv": b"secret"}) / "informants.csv", maps)
    assert asked_about(owner, "share", path=maps) == {"maps/informants.csv"}


def test_what_an_excluded_symbolic_link_leads_to_is_asked_about(owner, voices):
    holdings = Path(voices).parent
    link(holdings / "restricted", put(owner.folder / "disk", {"informants": b"secret"}))
    owner.do("share", path=str(holdings), exclude=["restricted"])
    paths = [voices, str(holdings / "restricted")]
    assert "../disk/informants" in asked_about(owner, "publish", paths=paths, title="Harbour")


def test_a_folder_that_was_left_out_is_asked_about_when_another_has_taken_its_name(owner, voices, maps):
    request = {"subfolders": [str(Path(maps).parent)], "without": [maps], "title": "Harbour"}
    owner.do("publish", **request)
    Path(maps).rename(f"{maps}-2026")
    put(Path(maps), {"letter": b"letter"})
    assert asked_about(owner, "publish", **request) == {"maps-2026/sheet"}


@pytest.mark.parametrize("in_place", [False, True])
def test_an_excluded_file_cannot_go_out_as_a_shared_one_of_its_size_and_date(owner, maps, in_place):
    for path in put(Path(maps), {"names": b"NAMES"}).iterdir():
        os.utime(path, (1, 1))
    owner.do("share", path=maps)
    owner.do("share", path=maps, exclude=["names"])
    if in_place:
        shutil.copy2(Path(maps, "names"), Path(maps, "sheet"))
        with pytest.raises(Refused):
            owner.do("share", path=maps)
    else:
        replace_keeping_the_date(Path(maps, "sheet"), b"NAMES")
    assert asked_about(owner, "share", path=maps) == {"maps/sheet"}


def test_files_of_one_size_and_date_that_swap_names_are_not_taken_for_bad_copies(owner, maps):
    for path in put(Path(maps), {"other": b"OTHER"}).iterdir():
        os.utime(path, (1, 1))
    before = owner.do("share", path=maps)["link"]
    for old, new in ("sheet", "x"), ("other", "sheet"), ("x", "other"):
        Path(maps, old).rename(Path(maps, new))
    assert owner.do("share", path=maps)["link"] != before


def test_a_home_whose_stopped_daemon_has_a_public_request_shares_nothing_as_hidden(tmp_path):
    folder, home = put(tmp_path / "leaks", {"memo": b"memo"}), tmp_path / "home"
    Library(Home(home), for_daemon=True).add_transfers(ShareRequest(str(folder), public=True))
    with pytest.raises(Refused, match="public shares"):
        offer(folder, home)


@pytest.mark.parametrize("consent", ["confirmed", "named"])
def test_consent_to_share_a_file_is_no_consent_to_list_it_in_a_first_edition(owner, voices, consent):
    owner.do("share", path=voices, exclude=["*.csv"])
    put(Path(voices), {"for a friend": b"not for everybody"})
    if consent == "confirmed":
        confirm(owner, "share", path=voices)
    else:
        owner.do("share", path=voices, add=[f"{voices}/for a friend"])
    assert "voices/for a friend" in asked_about(owner, "publish", paths=[voices], title="Harbour")


def test_a_share_that_was_confirmed_before_a_restart_does_not_stand_in_for_a_first_edition(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    confirm(owner, "share", path=str(put(Path(voices), {"for a friend": b"not for everybody"})))
    owner.start()
    owner.do("share", path=voices)
    assert "voices/for a friend" in asked_about(owner, "publish", paths=[voices], title="Harbour")
