"""A path that has not changed keeps its link without a scan, and nothing that has changed passes for one."""

import os
from pathlib import Path

import pytest

from lanternfish.library import links
from lanternfish.runtime import Refused
from lanternfish.store import selection
from tests.client.test_files_in_doubt import CHANGES, damage_code
from tests.client.test_reconciling import confirm, question, settle, voices  # noqa: F401
from tests.client.test_saved_downloads import checked
from tests.store.rig import edit, put, rot

# ruff: noqa: F811


@pytest.fixture
def scanned(monkeypatch):
    """The names of the paths that have been scanned."""
    names, scan = [], links.scan_path
    monkeypatch.setattr(links, "scan_path", lambda *given: names.append(Path(given[-1]).name) or scan(*given))
    return names


def test_a_new_edition_scans_only_the_collections_that_have_changed(owner, scanned):
    paths = [str(put(owner.folder / name, {"tape": name.encode(), ".DS_Store": b"x"})) for name in "abc"]
    owner.do("publish", paths=paths, title="Harbour")
    owner.start()
    put(Path(paths[1]), {"tape": b"corrected"})
    notice = owner.agree("publish", keep=True, descriptions={paths[0]: {"title": "Tides"}})["notice"]
    assert scanned == ["a", "b", "c", "b"]
    assert "Left out of c" in notice and "b has changed" in notice
    assert notice.index("b has changed") < notice.index("Left out of a")
    assert owner.call("search", words="tides")["matches"] == 1
    assert "has changed" not in owner.do("publish", keep=True)["notice"] and len(scanned) == 4


@pytest.mark.parametrize(
    "change",
    [
        edit,
        os.remove,
        lambda path: path.rename(path.with_name("reel")),
        lambda at: put(at.parent, {"z": b""}),
    ],
)
def test_any_change_to_the_files_gives_a_new_link(owner, voices, scanned, change):
    [link] = {owner.do("share", path=voices)["link"] for _ in range(2)}
    assert len(scanned) == 1
    change(Path(voices, "tape"))
    assert owner.do("share", path=voices)["link"] != link


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_keeps_the_size_and_date_is_still_questioned(owner, voices, change):
    for _ in range(2):
        owner.do("share", path=voices)
    CHANGES[change](Path(voices, "tape"))
    assert damage_code(owner, "share", path=voices)


def test_rot_that_only_a_check_has_seen_is_questioned(owner, voices, scanned, monkeypatch):
    monkeypatch.setattr("lanternfish.system.change_stamp", lambda _, found: found.st_mtime_ns | 1)
    link = owner.do("share", path=voices)["link"]
    rot(Path(voices, "tape"))
    assert owner.do("share", path=voices)["link"] == link and len(scanned) == 1
    assert checked(owner, voices)["damaged"] == ["tape"]
    assert damage_code(owner, "share", path=voices)


def test_a_rotten_file_that_is_renamed_does_not_pass_for_a_new_one(owner, voices):
    owner.do("share", path=voices)
    rot(Path(voices, "tape"))
    Path(voices, "tape").rename(Path(voices, "interviews/reel"))
    assert damage_code(owner, "share", path=voices)


def test_a_file_that_was_excluded_between_two_requests_needs_consent_again(owner, voices):
    owner.do("share", path=voices)
    owner.call("exclude", path=voices, exclude=["*.csv"])
    assert "names.csv" in question(owner, "share", path=voices, lift_exclusions=True)[0]
    owner.do("share", path=voices)
    assert settle(owner) == {"tape", "notes"}


def test_an_exclusion_that_overtakes_an_unchanged_request_is_obeyed(owner, voices):
    owner.do("share", path=voices)
    owner.machine.job_seconds = 1
    owner.call("pause", id=(id := owner.call("share", path=voices)["id"]))
    owner.call("exclude", path=voices, exclude=["*.csv"])
    owner.call("resume", id=id)
    assert settle(owner) == {"tape", "notes"}


def test_too_many_files_are_refused_before_the_rest_are_looked_at(owner, monkeypatch):
    folder = put(owner.folder / "many", {f"{box}/{sheet}": b"" for box in range(10) for sheet in range(10)})
    monkeypatch.setattr(selection, "MAX_MANIFEST_ENTRIES", 15)
    seen, lstat = set(), os.lstat
    monkeypatch.setattr(os, "lstat", lambda path: seen.add(str(path)) or lstat(path))
    with pytest.raises(Refused, match="more than 15 files and folders"):
        owner.call("share", path=str(folder))
    assert sum(path.startswith(str(folder)) for path in seen) < 35
    assert owner.call("list")["transfers"] == []


def test_a_repair_without_a_seeder_holds_up_no_other_check(world, owner, reader):
    saved = []
    for name in "ab":
        shared = owner.do("share", path=str(put(owner.folder / name, {"tape": name.encode() * 99})))
        saved.append(reader.do("get", link=shared["link"], to=str(reader.folder / "room"))["saved"])
    owner.kill()
    rot(Path(saved[0], "tape"))
    reader.call("verify", paths=saved)
    world.sim.run(30)
    results = [reader.call("summary", id=name)["fixity"] for name in "ab"]
    assert [(one["state"], one["checking"]) for one in results] == [("damaged", True), ("intact", False)]
