"""Other bytes under a recorded size and date go out only on an answer to a question about just that."""

import errno
import os
import shutil
from itertools import product
from pathlib import Path

import pytest

from lanternfish.archive.downloads import files_with_saved_size_and_mtime
from lanternfish.client.events import EditionPublished, ShareAnnounced, WaitingEvent
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions, ShareRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import LOCAL_DISK, SharedPath, download_saved_at_path
from lanternfish.store.dates import is_same_date
from tests.client.test_confirming import asked_about, maps, replace_keeping_the_date  # noqa: F401
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import files_in_question, offer
from tests.store.rig import Fetch, edit, put, rot

# ruff: noqa: F811

HOUR_NS = 3600 * 10**9


def overwrite_keeping_the_date(path):
    before = LOCAL_DISK.inode_and_ctime(path)
    rot(path)
    while LOCAL_DISK.inode_and_ctime(path) == before:
        path.chmod(path.stat().st_mode)  # File timestamps are coarse.


def shift_date(path, shift_ns=HOUR_NS):
    os.utime(path, ns=(path.stat().st_atime_ns, path.stat().st_mtime_ns + shift_ns))


def rot_and_change_the_clocks(path):
    rot(path)
    shift_date(path)


CHANGES = {
    "overwritten": overwrite_keeping_the_date,
    "replaced": lambda path: replace_keeping_the_date(path, path.read_bytes().swapcase()),
    "summer time": rot_and_change_the_clocks,
}


def damage_code(owner, method, **params):
    """The code of the question about damage with which a request is refused."""
    with pytest.raises(Refused, match="may be damaged or a bad copy") as refusal:
        owner.do(method, **params)
    assert "private" not in str(refusal.value).replace(str(owner.folder), "")
    return str(refusal.value).split()[-1]


def link_of(path):
    return str(SharedPath.open(Path(path)).manifest.uri)


def check(home, path):
    return FixityCheck(Library(Home(home)), path, FixityCheckOptions(repair=False)).verify_and_log()


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("shared", ["folder", "file", "removed folder"])
def test_a_file_in_doubt_gets_a_new_link_once_it_is_vouched_for(owner, maps, shared, change):
    path = f"{maps}/sheet" if shared == "file" else maps
    before = owner.do("share", path=path)
    if shared == "removed folder":
        owner.call("remove", id=before["id"])
    CHANGES[change](Path(maps, "sheet"))
    code = damage_code(owner, "share", path=path, all_new_files=True)
    assert owner.do("share", path=path, confirm=code)["link"] == link_of(path) != before["link"]
    owner.do("share", path=path)


def test_the_answer_lapses_when_the_file_changes_again(owner, maps):
    owner.do("share", path=maps)
    overwrite_keeping_the_date(sheet := Path(maps, "sheet"))
    code = damage_code(owner, "share", path=maps)
    replace_keeping_the_date(sheet, b"OTHER")
    assert damage_code(owner, "share", path=maps, confirm=code) != code


def test_the_answer_about_privacy_signs_no_damage(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    overwrite_keeping_the_date(put(Path(voices), {"added": b"later"}) / "tape")
    preview = owner.call("preview_edition", keep=True)
    [row] = preview["collections"]
    assert (row["status"], row["edited"], row["damaged"]) == ("changed", 0, 1)
    assert preview["damage_question"]["text"].endswith("voices: tape.")
    both = damage_code(owner, "publish", keep=True, confirm=preview["question"]["code"])
    assert asked_about(owner, "publish", keep=True, confirm=preview["damage_question"]["code"]) == {
        "voices/added",
        "voices/tape",
    }
    owner.do("publish", keep=True, confirm=both)
    assert settle(owner) == {"tape", "notes", "added"}


@pytest.mark.parametrize("method", ["share", "publish"])
@pytest.mark.parametrize("name", ["added", "renamed"])
def test_after_a_first_exclusion_each_question_is_asked_once(owner, voices, method, name):
    request = {"path": voices} if method == "share" else {"paths": [voices], "title": "Harbour"}
    owner.do(method, **request)
    overwrite_keeping_the_date(put(Path(voices), {"added": b"later"}) / "tape")
    request |= {"exclude": ["*.csv"]}
    code = damage_code(owner, method, **request)
    assert "names.csv" not in served(owner)
    put(Path(voices), {name: b"an edited copy of the names"})
    text, code = question(owner, method, confirm=code, **request)
    assert f"{voices}/{name}" in files_in_question(text)
    owner.do(method, confirm=code, **request)
    assert settle(owner) == {"tape", "notes", "added", name}


def test_the_waiver_accepts_no_bad_copy_of_a_file_whose_exclusion_is_lifted(owner, voices):
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    overwrite_keeping_the_date(Path(voices, "interviews/names.csv"))
    damage_code(owner, "share", path=voices, lift_exclusions=True, all_new_files=True)


@pytest.mark.parametrize("touch", [lambda path: path.chmod(0o600), shift_date, os.utime])
def test_a_file_with_the_same_bytes_is_neither_asked_about_nor_called_edited(owner, maps, touch):
    owner.do("publish", paths=[maps], title="Harbour")
    touch(Path(maps, "sheet"))
    preview = owner.call("preview_edition", keep=True)
    assert (preview["counts"]["unchanged"], preview["damage_question"]) == (1, None)
    assert owner.do("share", path=maps)["link"] == link_of(maps)


def test_an_edit_is_called_one(owner, maps):
    owner.do("publish", paths=[maps], title="Harbour")
    edit(Path(maps, "sheet"))
    [row] = owner.call("preview_edition", keep=True)["collections"]
    assert (row["edited"], row["damaged"]) == (1, 0)


@pytest.mark.parametrize("change_time", [1, 4 * 10**18])
def test_an_overwritten_file_is_asked_about_on_a_disk_without_change_times(
    owner, maps, monkeypatch, change_time
):
    monkeypatch.setattr(
        type(LOCAL_DISK), "inode_and_ctime", lambda _, path: (path.lstat().st_ino, change_time)
    )
    owner.do("share", path=maps)
    rot(Path(maps, "sheet"))
    code = damage_code(owner, "share", path=maps)
    assert owner.call("preview", path=maps)["damage_question"]["code"] == code
    assert owner.do("share", path=maps, confirm=code)["link"] == link_of(maps)


def test_a_command_at_a_terminal_asks_about_an_overwritten_file(tmp_path):
    offer(folder := put(tmp_path / "maps", {"sheet": b"sheet"}), home := tmp_path / "home")
    overwrite_keeping_the_date(folder / "sheet")
    with pytest.raises(Refused, match="bad copy"):
        Library(Home(home), can_ask=True).add_transfers(ShareRequest(str(folder)))


@pytest.mark.parametrize(
    ("method", "cache"), [*product(["share", "publish"], ["kept", "lost"]), ("share", "lost after removal")]
)
def test_a_service_serves_its_intact_files_but_announces_no_link_until_the_repair(
    tmp_path, owner, voices, method, cache
):
    request = {"path": voices} if method == "share" else {"paths": [voices], "title": "Harbour"}
    link = (before := owner.do(method, **request))["link"]
    if cache == "lost after removal":
        owner.call("remove", id=before["id"])
    copy, files = shutil.copytree(voices, tmp_path / "copy"), ["interviews/names.csv", "tape"]
    for name in files:
        overwrite_keeping_the_date(Path(voices, name))
    if cache != "kept":
        shutil.rmtree(owner.home / "hashes")
    owner.client.library.can_ask = False
    task = owner.client.transfers[id := owner.call(method, **request)["id"]]
    while files:
        assert "notes" in settle(owner)
        assert f"cannot finish: {', '.join(files)}." in owner.call("summary", id=id)["notice"]
        events = {type(one): one for one in task.latest_events()}
        assert events[WaitingEvent].stage == owner.call("summary", id=id)["waiting"]["stage"] == "damaged"
        assert not (task.goal_reached or events.keys() & {ShareAnnounced, EditionPublished})
        shutil.copy2(copy / (name := files.pop()), tmp_path / "mended").replace(Path(voices, name))
    settle(owner)
    assert task.success_event.link == link
    assert "cannot finish" not in (owner.call("summary", id=id)["notice"] or "")


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(("checked", "shared"), [("a/b", "a"), ("a", "a/b"), ("a/b/c/notes", "a")])
def test_rot_in_a_checked_folder_is_not_shared_through_an_overlapping_one(tmp_path, checked, shared, change):
    notes, home = (
        put(tmp_path, {"a/b/c/notes": b"notes", "a/b/keep": b"keep"}) / "a/b/c/notes",
        tmp_path / "home",
    )
    check(home, tmp_path / checked)
    CHANGES[change](notes)
    with pytest.raises(Refused, match="usually means corruption"):
        offer(tmp_path / shared, home)
    assert check(home, tmp_path / checked)["damaged"]
    os.utime(notes, (1, 1))
    assert str(offer(tmp_path / shared, home).shared_path.manifest.uri) == link_of(tmp_path / shared)


def test_rot_is_called_damage_after_the_clocks_change(tmp_path):
    folder, home = put(tmp_path / "maps", {"a": b"a", "b": b"b"}), tmp_path / "home"
    before = offer(folder, home).shared_path
    rot_and_change_the_clocks(folder / "a")
    shift_date(folder / "b")
    assert (before.find_changed_files().damaged, before.find_changed_files().edited) == ((0,), ())
    assert offer(folder, home).shared_path.manifest.uri == before.manifest.uri


def test_rot_in_a_download_is_not_taken_for_an_edit_after_the_clocks_change(tmp_path):
    fetch = Fetch(tmp_path, {"rotten": b"a", "edited": b"b"})
    fetch.fill(fetch.start()).verify_and_move_into_place()
    fetch.destination.close()
    rot_and_change_the_clocks(fetch.final / "rotten")
    edit(fetch.final / "edited")
    saved = download_saved_at_path(fetch.final)
    assert [saved.path_of(file).name for file in files_with_saved_size_and_mtime(saved)] == ["rotten"]


@pytest.mark.parametrize(
    ("hours", "is_same"), [(0, True), (-1, True), (5.75, True), (26, True), (27, False), (1.001, False)]
)
def test_dates_are_the_same_if_they_differ_by_a_time_zone(hours, is_same):
    assert is_same_date(10**18 + 7, 10**18 + 7 + round(hours * HOUR_NS)) is is_same


@pytest.mark.parametrize("year", [1601, 2400, 30000])
def test_a_file_of_any_year_is_shared_and_checked(tmp_path, monkeypatch, year):
    class Dated:
        """Few file systems can store such a date."""

        def __init__(self, found):
            self._found, self.st_mtime_ns = found, (year - 1970) * 8766 * HOUR_NS

        def __getattr__(self, name):
            return getattr(self._found, name)

    folder, home, lstat = put(tmp_path / "maps", {"sheet": b"sheet"}), tmp_path / "home", os.lstat
    monkeypatch.setattr(
        os, "lstat", lambda at, **how: Dated(lstat(at)) if str(at).endswith("sheet") else lstat(at, **how)
    )
    uri = offer(folder, home).shared_path.manifest.uri
    assert check(home, folder)["intact"]
    (folder / "sheet").write_bytes(b"SHEET")
    assert offer(folder, home).shared_path.manifest.uri == uri


@pytest.fixture
def decay(monkeypatch):
    """Returns a function that rots a file as a disk does, without moving its change time."""
    real, frozen = type(LOCAL_DISK).inode_and_ctime, {}
    monkeypatch.setattr(
        type(LOCAL_DISK), "inode_and_ctime", lambda disk, path: frozen.get(now := real(disk, path), now)
    )

    def decay(path):
        before = LOCAL_DISK.inode_and_ctime(path)
        rot(path)
        frozen[real(LOCAL_DISK, path)] = before

    return decay


@pytest.mark.parametrize("checked", [".", "interviews", ".."])
def test_rot_that_a_check_has_reported_is_previewed_as_damage_and_asked_about(owner, decay, checked):
    folder = put(owner.folder / "room/voices", {"interviews/notes": b"notes", "tape": b"tape"})
    owner.do("publish", paths=[str(folder)], title="Harbour")
    os.utime(notes := folder / "interviews/notes", (1, 1))
    owner.do("publish", keep=True)  # The daemon has now read the intact file in a review.
    owner.stream("inspect", path=(path := str((folder / checked).resolve())))
    decay(notes)
    assert owner.call("preview_edition", keep=True)["counts"]["unchanged"] == 1
    owner.stream("inspect", path=path)
    preview = owner.call("preview_edition", keep=True)
    [row] = preview["collections"]
    assert (row["status"], row["edited"], row["damaged"]) == ("changed", 0, 1)
    assert damage_code(owner, "publish", keep=True) == preview["damage_question"]["code"]
    notes.write_bytes(b"notes")
    assert owner.call("preview_edition", keep=True)["counts"]["unchanged"] == 1


@pytest.mark.parametrize("renamed", ["room", "room/voices", "room/voices/interviews"])
@pytest.mark.parametrize("was", ["overwritten", "reported", "unnoticed"])
def test_renaming_a_folder_does_not_give_out_its_rot(owner, decay, renamed, was):
    folder = put(owner.folder / "room/voices", {"interviews/notes": b"notes", "tape": b"tape"})
    owner.do("share", path=str(folder))
    (overwrite_keeping_the_date if was == "overwritten" else decay)(folder / "interviews/notes")
    if was == "reported":
        check(owner.home, folder)
    (owner.folder / renamed).rename((owner.folder / renamed).with_name("renamed"))
    folder = next(owner.folder.glob("*/*/tape")).parent
    request = {"paths": [str(folder)], "title": "Harbour"}
    if was == "unnoticed":
        owner.agree("publish", **request)
        assert [Path(name).name for name in check(owner.home, folder)["damaged"]] == ["notes"]
    else:
        assert damage_code(owner, "publish", **request)
        owner.agree("publish", **request)
        assert check(owner.home, folder)["intact"]


def test_a_service_that_signs_an_edition_with_a_file_in_doubt_says_so(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    overwrite_keeping_the_date(Path(voices, "tape"))
    owner.client.library.can_ask = False
    id = owner.call("publish", paths=[voices], title="Quay")["id"]
    settle(owner)
    assert owner.client.choices.published_edition.title == "Quay"
    assert "The new edition is out" in owner.call("summary", id=id)["waiting"]["cause"]


def test_vouching_for_one_file_of_a_renamed_folder_gives_out_no_rot_in_another(owner, voices, decay):
    owner.do("share", path=voices)
    overwrite_keeping_the_date(Path(voices, "tape"))
    decay(Path(voices, "interviews/notes"))
    path = str(Path(voices).rename(owner.folder / "renamed"))
    owner.do("share", path=path, confirm=damage_code(owner, "share", path=path))
    assert check(owner.home, Path(path))["damaged"] == ["interviews/notes"]


def test_a_service_starts_again_although_a_check_has_found_a_bad_sector(tmp_path, monkeypatch):
    def read(disk, path, *span):
        if path.name == "a":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real(disk, path, *span)

    folder, home = put(tmp_path / "maps", {"a": b"a", "b": b"b"}), tmp_path / "home"
    uri, real = offer(folder, home).shared_path.manifest.uri, type(LOCAL_DISK).read
    monkeypatch.setattr(type(LOCAL_DISK), "read", read)
    assert check(home, folder)["damaged"] == ["a"]
    assert offer(folder, home).shared_path.manifest.uri == uri


def test_a_rare_name_that_is_left_out_is_not_lost_among_the_litter(tmp_path):
    litter = {f"{box}/{name}": b"x" for box in "abcd" for name in (".DS_Store", "Thumbs.db", "scan.tif")}
    folder = put(tmp_path / "papers", litter | {"a/ledger.bak": b"a database", "b/Recycled/work.jpg": b"art"})
    notice = offer(folder, tmp_path / "home").notice
    assert "a/ledger.bak" in notice and "b/Recycled" in notice
