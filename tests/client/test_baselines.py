"""What each link changes in the record that checks compare with, whoever issues it and whenever they run."""

import contextlib
import os
import re
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from lab.rigs.daemon import answering
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.daemon.folders import preview_share
from lanternfish.library import links, rollback
from lanternfish.library.damage import hashes_of_latest_link
from lanternfish.library.database import EXCLUSIONS_LOST_MARKER_FILE
from lanternfish.library.library import Library
from lanternfish.library.moves import declare_moves
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import (
    ExcludeFiles,
    FixityCheckOptions,
    RemoveTransfer,
    RequestWithExclusionRules,
    ShareRequest,
)
from lanternfish.runtime import Home, Refused
from lanternfish.store import KEEP_STORED_RULES, SharedPath, StoreError
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get, later_edition  # noqa: F401
from tests.open_bugs import open_bug
from tests.store.rig import link, linux_only, put, rot

# ruff: noqa: F811


class Shelf:
    """One shared path, with no network."""

    def __init__(self, root: Path) -> None:
        self.library = Library(Home(root / "home"), for_daemon=True)
        self.path = put(root / "voices", {"tape": b"tape", "notes": b"notes"})

    def share(self, files=None, *, person=False, meanwhile=bool, **terms):
        """Writes the files, or deletes those that are None, and returns the notice of the new link.

        A person names them all, and answers any question. A script names only those that are new.
        """
        named = tuple(str(self.path / one) for one in files or () if person or not (self.path / one).exists())
        for name, content in (files or {}).items():
            (self.path / name).unlink() if content is None else put(self.path, {name: content})
        request = ShareRequest(
            str(self.path), all_new_files=True, unattended=not person, **{"add": named} | terms
        )

        def ask(confirm=None):
            return self.library.add_transfers(replace(request, confirm=confirm))

        [self.id] = answering(ask) if person else ask()
        transfer = self.library.database.choices.transfers[self.id]
        meanwhile()
        reading = links.scan_path(self.library, self.id, transfer, str(self.path))
        links.commit_shares(self.library, [(self.id, transfer, reading)])
        return reading.notice or ""

    def check(self, **options):
        return FixityCheck(self.library, self.path, FixityCheckOptions(**options)).verify_and_log()

    def unsound(self, **options):
        entry = self.check(**options)
        return sorted(entry["damaged"] + entry["missing"])


@pytest.fixture(params=["checked", "never checked"])
def shelf(request, tmp_path):
    (shelf := Shelf(tmp_path)).share()
    if request.param == "checked":
        assert not shelf.unsound()
    return shelf


def test_a_script_hides_nothing_once_a_folder_has_all_its_links(shelf):
    for day in range(links.MAX_LINKS_PER_PATH):
        shelf.share({f"day {day}": b"day"})
    shelf.share({"cut": b"cut", "lost": b"lost"}, person=True)
    shelf.share({"cut": b"", "lost": None})
    assert shelf.unsound() == ["cut", "lost"]


def test_a_person_who_adds_a_file_is_warned_of_a_scripts_damage_and_accepts_none(shelf):
    shelf.share({"tape": b"", "notes": None})
    assert "may be damaged: notes, tape" in shelf.share({"photo": b"photo"}, person=True)
    assert shelf.unsound() == ["notes", "tape"]


def test_a_persons_changes_are_named_and_outlast_a_scripts_link(shelf):
    assert "notes (removed), tape (edited)" in shelf.share({"tape": b"redacted", "notes": None}, person=True)
    shelf.share({"photo": b"photo"})
    assert not shelf.unsound()


@pytest.mark.parametrize("accept", [False, True])
def test_the_next_check_logs_what_an_answer_has_accepted(shelf, accept):
    shelf.share({"tape": b"redacted"}, person=True)
    assert shelf.check(accept=accept)["accepted"] == ["tape"] and "accepted" not in shelf.check()


def test_changes_that_nobody_has_named_are_not_accepted(shelf):
    names = [f"scan {number:03}" for number in range(202)]
    shelf.share(dict.fromkeys(names, b"scan"))
    (shelf.path / names.pop()).unlink()
    assert "may be damaged: scan 201." in shelf.share(dict.fromkeys(names), person=True)
    assert shelf.unsound() == ["scan 201"]


def test_a_loss_after_a_persons_request_is_not_accepted(shelf):
    with pytest.raises(Refused, match="lost after your request"):
        shelf.share({"photo": b"photo"}, person=True, meanwhile=(shelf.path / "tape").unlink)
    assert shelf.unsound() == ["tape"]


@pytest.mark.parametrize("by", ["a person", "a script that names it", "--accept"])
def test_a_withdrawn_file_is_missed_until_a_person_publishes_its_removal(shelf, by):
    shelf.share({"private/names": b"names"})
    shelf.share(exclude=("private",), person=True)
    assert "may be damaged: private/names" in shelf.share({"private/names": None})
    assert shelf.unsound() == ["private/names"]
    shelf.share()
    assert shelf.unsound() == ["private/names"]
    if by == "--accept":
        assert not shelf.unsound(accept=True)
    else:
        terms = {"person": True} if by == "a person" else {"add": (str(shelf.path / "private/names"),)}
        assert "private/names (removed)" in shelf.share(**terms)
        assert shelf.check()["accepted"] == ["private/names"]
    assert not shelf.unsound()


def test_nobody_accepts_unasked_the_loss_of_a_withdrawn_file_that_had_been_kept(shelf):
    shelf.share({"private/master": b"master"})
    shelf.share(exclude=("private",), person=True)
    (shelf.path / "private/master").unlink()
    os.utime(shelf.path / "private", (0, time.time() + 86400))  # That was a day later.
    for _ in range(2):
        shelf.share(person=True)
        assert shelf.unsound() == ["private/master"]


@open_bug("verify_wants_a_withdrawn_file_back")
def test_nor_the_loss_of_one_just_after_its_withdrawal(shelf):
    shelf.share({"private/master": b"master"})
    shelf.share(exclude=("private",), person=True)
    (shelf.path / "private/master").unlink()
    shelf.share(person=True)
    assert shelf.unsound() == ["private/master"]


def test_a_person_accepts_only_the_deletion_of_a_withdrawn_file_and_only_if_it_had_gone(shelf):
    shelf.share({"private/names": b"names", "private/master": b"master"})
    shelf.share(exclude=("private",), person=True)
    put(shelf.path, {"private/names": b""})
    shelf.share(person=True, meanwhile=(shelf.path / "private/master").unlink)
    assert shelf.unsound() == ["private/master", "private/names"]


@pytest.mark.parametrize("unattended", [False, True])
def test_only_a_persons_edition_accepts_the_deletion_of_a_withdrawn_file(owner, voices, unattended):
    owner.do("publish", paths=[voices], title="Harbour")
    owner.do("publish", keep=True, exclude=["*.csv"])
    Path(voices, "interviews/names.csv").unlink()
    owner.do("publish", keep=True)
    owner.do("publish", keep=True, unattended=unattended)
    assert checked(owner, voices)["missing"] == ["interviews/names.csv"] * unattended


@pytest.mark.parametrize("how", ["removal", "exclusion"])
def test_files_stay_in_the_record_when_their_links_are_forgotten(shelf, how):
    shelf.share({"cut": b"cut", "lost": b"lost"}, person=True)
    if how == "removal":
        shelf.library.change_transfer(RemoveTransfer(shelf.id))
        shelf.share({"cut": b"", "lost": None})
    else:
        shelf.share(exclude=("notes",))
        with pytest.raises(Refused, match="--confirm"):
            shelf.share({"cut": b"", "lost": None})
    assert shelf.unsound() == ["cut", "lost"]


def test_a_file_that_returns_after_its_removal_was_accepted_enters_again(shelf):
    (shelf.path / "tape").unlink()
    assert not shelf.unsound(accept=True)
    shelf.share({"tape": b"tape"})
    shelf.share({"tape": b""})
    assert shelf.unsound() == ["tape"]


def test_a_person_may_put_a_file_in_a_folders_place_and_edit_it(shelf):
    shutil.rmtree(shelf.path)
    shelf.path.write_bytes(b"one")
    shelf.share()
    assert not shelf.unsound(accept=True)
    for content, named, unsound in (b"three", (str(shelf.path),), []), (b"t", (), ["voices"]):
        shelf.path.write_bytes(content)
        shelf.share(add=named)
        assert shelf.unsound() == unsound


@pytest.mark.parametrize("unattended", [False, True])
@pytest.mark.parametrize("method", ["share", "publish"])
def test_a_caller_of_the_api_accepts_only_what_it_has_answered(owner, voices, method, unattended):
    request = {"path": voices} if method == "share" else {"paths": [voices], "title": "Harbour"}
    owner.do(method, **request)
    checked(owner, voices)
    put(Path(voices), {"tape": b"pub"})
    with pytest.raises(Refused, match="--confirm") if method == "publish" else contextlib.nullcontext():
        owner.do(method, **request, unattended=unattended)
    assert checked(owner, voices)["damaged"] == ["tape"]


def test_a_publication_accepts_no_loss_that_its_preview_does_not_count(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", unattended=False)
    owner.do("share", path=str(put(Path(voices), {"lost": b"lost"})))
    Path(voices, "lost").unlink()
    assert not owner.call("preview_edition", keep=True)["collections"][0]["deleted"]
    owner.do("publish", keep=True, unattended=False)
    assert checked(owner, voices)["missing"] == ["lost"]


@pytest.mark.parametrize("was_shared", [False, True])
def test_sharing_a_damaged_download_warns_and_accepts_nothing(reader, get, folder, was_shared):
    reader.do("get", **get)
    request = {"paths": [str(folder)], "title": "Harbour", "unattended": False}
    if was_shared:
        reader.do("publish", **request)
    put(folder, {"tape": b"pub"}).joinpath("interviews/notes").unlink()
    notice = reader.agree("publish", **request)["notice"]
    assert "downloaded, and may be damaged: interviews/notes, tape" in notice
    entry = checked(reader, folder)
    assert (entry["damaged"], entry["missing"]) == (["tape"], ["interviews/notes"])


def test_a_file_that_an_update_drops_is_not_missed_for_having_been_shared(owner, voices, reader, get, folder):
    reader.do("get", **get)
    reader.do("publish", paths=[str(folder)], title="Harbour")
    Path(voices, "interviews/notes").unlink()
    reader.do("get", replace="voices", **later_edition(owner, voices, get))
    assert checked(reader, folder)["intact"]


def test_a_moved_folder_keeps_the_files_that_no_check_has_seen(shelf, tmp_path):
    shelf.share({"lost": b"lost"})
    link(shelf.path, shelf.path.rename(tmp_path / "larger disk"))
    (shelf.path / "lost").unlink()
    assert shelf.unsound() == ["lost"]


def test_an_edit_of_the_same_size_can_be_accepted_although_every_file_was_rewritten(shelf):
    for path in put(shelf.path, {"tape": b"XXXX"}).iterdir():
        os.utime(path, (1, 1))
    assert shelf.unsound() == ["tape"] and not shelf.unsound(accept=True)


def as_an_earlier_release(library):
    with library.database.transaction() as draft:
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, inventory=None)


def leave_earlier_baseline(library, path):
    manifest = SharedPath.open(path).manifest
    baseline = library.home.ensure_folder("fixity") / hashed_record_key(path)
    baseline.write_bytes(manifest.uri.info_hash + manifest.encoded)


def test_a_file_that_an_earlier_release_shared_from_a_download_is_missed(reader, get, folder):
    reader.do("get", **get)
    reader.do("share", path=str(put(folder, {"mine": b"mine"})))
    as_an_earlier_release(reader.client.library)
    (folder / "mine").unlink()
    assert checked(reader, folder)["missing"] == ["mine"]


def test_an_earlier_releases_script_hides_no_loss_from_a_first_check(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    shelf.share({"tape": None})
    as_an_earlier_release(shelf.library)
    assert shelf.unsound() == ["tape"]


def test_a_file_on_which_an_earlier_releases_links_disagree_is_unconfirmed_until_it_is_accepted(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    shelf.share({"tape": b"t"})
    as_an_earlier_release(shelf.library)
    for _ in range(2):
        assert (entry := shelf.check())["unconfirmed"] == ["tape"] and entry["intact"] is False
        shelf.share({"photo": b"photo"})
    assert shelf.check(accept=True)["accepted"] == ["tape"] and shelf.check()["intact"]


@pytest.mark.parametrize("how", ["interrupts", "restarts"])
@pytest.mark.parametrize("is_named", [False, True])
def test_what_is_accepted_does_not_depend_on_who_waits_for_the_link(owner, voices, how, is_named):
    owner.do("share", path=voices)
    put(Path(voices), {"tape": b""})
    owner.machine.job_seconds = 1
    id = owner.call("share", path=voices, unattended=False, add=[f"{voices}/tape"] * is_named)["id"]
    if how == "interrupts":
        owner.run(owner.api.open_stream("follow", {"id": id})).close(owner.sim.now)
    else:
        owner.start()
    owner.machine.job_seconds = 0.001
    owner.follow(id)
    assert checked(owner, voices)["damaged"] == ([] if is_named else ["tape"])


def test_a_persons_edit_under_an_earlier_release_is_no_damage_although_it_came_with_an_exclusion(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    leave_earlier_baseline(shelf.library, shelf.path)
    shelf.share({"tape": b"redacted"}, person=True, exclude=("notes",))
    with shelf.library.database.transaction() as draft:
        [(key, path)] = draft.paths.items()
        draft.paths[key] = replace(path, inventory=None, links=(replace(path.links[0], by_person=True),))
    assert not shelf.unsound() and shelf.check()["unconfirmed"] == ["tape"]


def test_a_path_that_an_earlier_release_had_only_checked_keeps_its_baseline(tmp_path):
    shelf = Shelf(tmp_path)
    leave_earlier_baseline(shelf.library, shelf.path)
    put(shelf.path, {"tape": b"t"})
    assert shelf.unsound() == shelf.unsound() == ["tape"]


def test_a_damaged_inventory_vouches_for_nothing_until_it_is_accepted(shelf):
    with shelf.library.database.transaction() as draft:
        [(key, path)] = draft.paths.items()
        draft.paths[key] = replace(path, inventory="0" * len(path.inventory))
    shelf.share({"tape": b"t"})
    with pytest.raises(StoreError, match="itself damaged"):
        shelf.check()
    assert shelf.check(accept=True)["intact"] and shelf.check()["intact"]


def test_a_check_during_a_scan_loses_no_entry(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    [id] = shelf.library.add_transfers(ShareRequest(str(put(shelf.path, {"photo": b"photo"}))))
    transfer = shelf.library.database.choices.transfers[id]
    reading = links.scan_path(shelf.library, id, transfer, str(shelf.path))
    put(shelf.path, {"film": b"film"}).joinpath("photo").unlink()
    shelf.check(accept=True)
    links.commit_shares(shelf.library, [(id, transfer, reading)])
    (shelf.path / "film").unlink()
    assert shelf.unsound() == ["film", "photo"]


def test_a_path_that_has_only_been_checked_does_not_count_as_shared(tmp_path):
    shelf = Shelf(tmp_path)
    put(shelf.path, {".hidden": b"hidden"})
    assert shelf.check()["file_count"] == shelf.check(accept=True)["file_count"] == 3
    database = shelf.library.database
    assert not rollback.record_of(database.home, database.choices).restrictions
    database.home.write_file_atomically(EXCLUSIONS_LOST_MARKER_FILE, "")
    with pytest.raises(Refused, match="may have been lost"):
        shelf.share()


def test_other_bytes_of_the_old_size_under_a_new_date_may_be_damage(shelf):
    put(shelf.path, {"tape": b"TAPE", "notes": b"longer notes"})
    os.utime(shelf.path / "tape", (1, 1))
    files = shelf.check()["plan"]["files"]
    assert {one["name"]: one.get("same_size") for one in files} == {"notes": None, "tape": True}


@pytest.mark.parametrize("was_checked", [False, True])
@pytest.mark.parametrize("person", [False, True])
def test_a_published_collection_takes_its_record_along_when_it_moves(owner, person, was_checked):
    def unsound(path):
        entry = FixityCheck(owner.client.library, path, FixityCheckOptions()).verify_and_log()
        return sorted(entry["damaged"] + entry["missing"])

    old = put(owner.folder / "old/tapes", {name: name.encode() * 9 for name in "abcdefgh"})
    owner.do("publish", paths=[str(old)], title="Harbour")
    assert not (was_checked and unsound(old))
    (new := put(old.parent.rename(owner.folder / "new") / "tapes", {"a": b"a"})).joinpath("b").unlink()
    assert not (was_checked and unsound(new))  # Nothing connects the two places yet.
    terms = {"paths": [str(new)], "moved": [[str(old), str(new)]]}
    with contextlib.nullcontext() if person else pytest.raises(Refused, match="--confirm"):
        (owner.agree if person else owner.do)("publish", **terms)
    notice = owner.call("summary", id="Harbour")["notice"] or ""
    assert ("a (edited), b (removed)" in notice, unsound(new)) == (person, [] if person else ["a", "b"])


@linux_only
def test_a_folder_keeps_its_record_and_exclusions_when_its_symbolic_link_leads_to_a_new_disk(tmp_path):
    shelf = Shelf(tmp_path)
    shelf.library = Library(shelf.library.home)
    os.renames(shelf.path, tmp_path / "old/voices")
    (holdings := tmp_path / "holdings").symlink_to("old")
    shelf.path = holdings / "voices"
    shelf.share(exclude=("notes",))
    assert not shelf.unsound()
    shelf.share({"photo": b"photo"})
    holdings.unlink()
    holdings.symlink_to((tmp_path / "old").rename(tmp_path / "new"))
    (shelf.path / "photo").unlink()
    shelf.library = Library(shelf.library.home)  # A command's transfers end with it.
    assert shelf.unsound() == ["photo"]
    shelf.share()
    assert shelf.library.database.choices.own_exclusion_patterns(str(shelf.path.resolve())) == {"notes"}
    assert shelf.unsound() == ["photo"]


@linux_only
def test_another_folder_behind_the_same_symbolic_link_is_a_question_and_has_the_exclusions(tmp_path):
    shelf = Shelf(tmp_path)
    (current := tmp_path / "current").symlink_to(shelf.path)
    shelf.path = current
    shelf.share(hidden=True, exclude=("notes",))
    current.unlink()
    current.symlink_to(other := put(tmp_path / "other", {".env": b"secret", "notes": b"n", "map": b"map"}))
    with pytest.raises(Refused, match=r"missing: .*tape.*private: .*\.env, map\. "):
        shelf.share()
    shelf.share(person=True, hidden=False)
    assert [*hashes_of_latest_link(shelf.library.database, shelf.library.database.choices, str(other))] == [
        "map"
    ]
    assert not shelf.unsound()


@linux_only
def test_a_subfolders_exclusion_follows_a_symbolic_link_too(tmp_path):
    shelf = Shelf(tmp_path)
    (current := tmp_path / "current").symlink_to(old := put(shelf.path, {"inner/names": b"names"}))
    shelf.path = current
    shelf.library.exclude_files(ExcludeFiles(str(current / "inner"), ["names"]))
    shelf.share(person=True)
    current.unlink()
    current.symlink_to(new := old.rename(tmp_path / "new"))
    shelf.share()
    assert "inner/names" not in hashes_of_latest_link(
        shelf.library.database, shelf.library.database.choices, str(new)
    )


def test_a_mirrors_earlier_edition_is_repaired_from_the_current_link(owner, reader, monkeypatch):
    def stat(path, *, real=os.stat, **options):
        if "lost+found/" in str(path):
            raise PermissionError(13, "Permission denied")
        return real(path, **options)

    for notes in b"teh harbour", b"the old harbour":
        put(voices := owner.folder / "voices", {"tape": b"tape", "notes": notes})
        catalogue = owner.agree("publish", paths=[str(voices)], title="Harbour")["link"]
        id = reader.do("mirror", link=catalogue, to=str(mirror := reader.folder / "mirror"))["id"]
        reader.call("remove", id=id)
    [earlier] = (one.parent for one in mirror.glob("*/voices/notes") if one.read_bytes() != notes)
    rot(earlier / "tape")
    (mirror / "lost+found").mkdir()
    monkeypatch.setattr(os, "stat", stat)
    reader.stream("inspect", path=str(earlier), patience=30)
    assert (earlier / "tape").read_bytes() == b"tape"


class LinkedShelf(Shelf):
    """It is named through a symbolic link, which can be pointed at another disk."""

    def __init__(self, root: Path) -> None:
        super().__init__(root / "first")
        self.library, self.root = Library(Home(root / "home")), root
        self.path = root / "holdings/voices"
        self.point_at("first")

    def point_at(self, disk):
        self.path.parent.unlink(missing_ok=True)
        self.path.parent.symlink_to(self.root / disk)
        self.library = Library(self.library.home, can_ask=True)

    def copy_to(self, disk):
        shutil.copytree(self.path, self.root / disk / "voices", dirs_exist_ok=True)
        self.point_at(disk)

    @property
    def record(self):
        return self.library.database.choices.paths[hashed_record_key(str(self.path.resolve()))]


@linux_only
def test_earlier_links_follow_a_symbolic_link_to_a_new_disk(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    shelf.share({"photo": b"photo"})
    issued = shelf.record.issued_links()
    shelf.copy_to("second")
    shelf.share()
    assert len(issued) == 2 and shelf.record.issued_links() == issued


@linux_only
def test_the_preview_of_a_new_disk_does_not_count_as_the_move(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    shelf.copy_to("second")
    preview_share(shelf.library, shelf.path, RequestWithExclusionRules())
    shelf.point_at("first")
    shelf.share({"names": b"names", "photo": b"photo"}, exclude=("names",))
    shelf.copy_to("second")
    (shelf.path / "photo").unlink()
    assert shelf.unsound() == ["photo"]
    with pytest.raises(Refused, match="photo"):
        shelf.share()
    assert shelf.record.rules.exclude == ("names",) and shelf.unsound() == ["photo"]


@linux_only
def test_a_restores_hold_follows_a_symbolic_link_to_a_new_disk(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    held = replace(shelf.record, copy_hold="found", held_by_restore="restore")
    with shelf.library.database.transaction() as draft:
        draft.paths[hashed_record_key(held.root)] = held
    shelf.copy_to("second")
    with pytest.raises(Refused, match="--confirm"):
        shelf.library.add_transfers(ShareRequest(str(shelf.path), all_new_files=True))


@linux_only
def test_a_second_move_takes_the_record_of_the_second_place(tmp_path):
    shelf = Shelf(archive := tmp_path / "archive")
    shelf.library = Library(Home(tmp_path / "home"))
    shelf.share()
    assert not shelf.unsound()
    archive.symlink_to(archive.rename(tmp_path / "first"))
    shelf.share({"photo": b"photo"})
    archive.unlink()
    archive.symlink_to((tmp_path / "first").rename(tmp_path / "second"))
    put(shelf.path, {"photo": b"cut"})
    assert shelf.unsound() == ["photo"]
    shelf.share()
    assert shelf.unsound() == ["photo"]


@linux_only
def test_a_subfolder_that_is_shared_first_from_a_new_disk_has_its_parents_exclusion(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share({"inner/a": b"a", "inner/names": b"names"}, exclude=("names",))
    shelf.copy_to("second")
    shelf.path /= "inner"
    shelf.share(person=True)
    database = shelf.library.database
    assert [*hashes_of_latest_link(database, database.choices, shelf.record.root)] == ["a"]


@linux_only
@pytest.mark.parametrize(
    "other",
    [
        {"LICENSE": b"free", "north": b"north", "south": b"south"},
        {"LICENSE": b"free", "tape": b"a longer tape", "notes": b"n"},
        {"LICENSE": b"free", "tape": b"a longer tape", "notes": b""},
    ],
)
def test_whatever_a_symbolic_link_leads_to_is_compared_with_its_inventory(tmp_path, other):
    (shelf := LinkedShelf(tmp_path)).share({"LICENSE": b"free"})
    put(tmp_path / "second/voices", other)
    shelf.point_at("second")
    shelf.share()
    assert shelf.unsound() == ["notes", "tape"] and not shelf.unsound(accept=True)


@linux_only
def test_accepting_through_a_repointed_symbolic_link_vouches_for_no_other_folder(tmp_path):
    shelf = LinkedShelf(tmp_path)
    assert not shelf.unsound()
    put(tmp_path / "second/voices", {"map": b"map"})
    shelf.point_at("second")
    assert not shelf.unsound(accept=True)
    shelf.path = put(tmp_path / "first/voices", {"tape": b"cut"})
    with pytest.raises(StoreError, match="damaged or lost"):
        shelf.check()


@linux_only
def test_a_preview_through_a_repointed_symbolic_link_stores_nothing(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share(exclude=("notes",))
    shelf.copy_to("second")
    before = shelf.library.database.read_snapshot().paths
    assert preview_share(shelf.library, shelf.path, RequestWithExclusionRules())["files"]["names"] == ["tape"]
    assert shelf.library.database.read_snapshot().paths == before


@linux_only
def test_a_move_that_cuts_every_file_short_is_noticed(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    shelf.copy_to("second")
    shelf.share({"tape": b"t", "notes": b"n"})
    assert shelf.unsound() == ["notes", "tape"]


@linux_only
def test_a_check_of_a_new_disk_that_is_still_empty_undoes_no_acceptance(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    (shelf.path / "notes").unlink()
    assert not shelf.unsound(accept=True)
    (tmp_path / "second/voices").mkdir(parents=True)
    shelf.point_at("second")
    with pytest.raises(StoreError, match="none of the collection's files"):
        shelf.unsound()
    shutil.copytree(tmp_path / "first", tmp_path / "second", dirs_exist_ok=True)
    assert not shelf.unsound()


@linux_only
@pytest.mark.parametrize("is_shared_first", [False, True])
def test_a_baseline_that_was_made_by_the_real_path_follows_a_symbolic_link(tmp_path, is_shared_first):
    (shelf := LinkedShelf(tmp_path)).share()
    real = put(tmp_path / "first/voices", {"photo": b"photo"})
    FixityCheck(shelf.library, real, FixityCheckOptions(accept=True)).verify_and_log()
    shelf.copy_to("second")
    (shelf.path / "photo").unlink()
    if is_shared_first:
        shelf.share()
    assert shelf.unsound() == ["photo"]


@linux_only
def test_an_acceptance_through_a_symbolic_link_holds_for_a_folder_that_has_been_away(tmp_path):
    shelf = LinkedShelf(tmp_path)
    assert not shelf.unsound()
    shelf.copy_to("second")
    assert not shelf.unsound()
    shelf.point_at("first")
    put(shelf.path, {"notes": b"corrected"})
    assert not shelf.unsound(accept=True)
    shelf.path = shelf.path.resolve()
    assert not shelf.unsound()


@linux_only
def test_a_second_move_brings_back_no_exclusion_that_was_lifted(tmp_path):
    shelf = Shelf(archive := tmp_path / "archive")
    shelf.library = Library(Home(tmp_path / "home"), can_ask=True)
    shelf.share(exclude=("notes",))
    archive.symlink_to(archive.rename(tmp_path / "first"))
    shelf.share()
    with shelf.library.database.transaction() as draft:
        key = hashed_record_key(str(shelf.path.resolve()))
        draft.paths[key] = replace(draft.paths[key], rules=KEEP_STORED_RULES)
    archive.unlink()
    archive.symlink_to((tmp_path / "first").rename(tmp_path / "second"))
    for _ in range(2):
        shelf.share(person=True)
        assert not shelf.library.database.choices.own_exclusion_patterns(str(shelf.path.resolve()))


@linux_only
def test_a_collection_that_comes_back_to_its_first_disk_brings_its_later_record(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share()
    shelf.copy_to("second")
    shelf.share({"photo": b"photo"})
    issued = shelf.record.issued_links()
    shelf.copy_to("first")
    shelf.share({"photo": b"cut"})
    assert shelf.unsound() == ["photo"] and issued <= shelf.record.issued_links()


@linux_only
def test_what_was_accepted_on_a_spare_disk_holds_for_the_real_path_afterwards(tmp_path):
    shelf = LinkedShelf(tmp_path)
    shelf.unsound()
    shelf.copy_to("second")
    put(shelf.path, {"notes": b"corrected"})
    shelf.unsound(accept=True)
    shelf.copy_to("first")
    shelf.unsound()
    shelf.path = shelf.path.resolve()
    assert not shelf.unsound()


@linux_only
@pytest.mark.parametrize("other", [{"film": b"film"}, {}])
def test_a_former_disk_is_compared_with_what_was_accepted_on_the_later_one(tmp_path, other):
    (shelf := LinkedShelf(tmp_path)).unsound()
    shelf.copy_to("second")
    (put(shelf.path, other) / "notes").unlink()
    shelf.unsound(accept=True)
    shelf.point_at("first")
    for path in [shelf.path, shelf.path.resolve()]:
        shelf.path = path
        assert (shelf.check()["missing"], shelf.check()["added"]) == ([*other], ["notes"])


@linux_only
def test_a_check_through_a_symbolic_link_undoes_nothing_that_the_real_path_has_accepted(tmp_path):
    (shelf := LinkedShelf(tmp_path)).unsound()
    link, original = shelf.path, (shelf.path / "notes").read_bytes()
    shelf.copy_to("second")
    shelf.unsound()
    shelf.path = real = put(tmp_path / "first/voices", {"notes": b"a redaction"})
    shelf.unsound(accept=True)
    shelf.path = link
    shelf.point_at("first")
    put(real, {"notes": original})
    with pytest.raises(Refused, match="record of its own"):
        shelf.unsound()
    shelf.path = real
    assert shelf.unsound() == ["notes"]


@linux_only
def test_an_exclusion_that_was_lifted_on_a_spare_disk_does_not_return(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share(exclude=("notes",))
    shelf.copy_to("second")
    shelf.share()
    with shelf.library.database.transaction() as draft:
        draft.paths[hashed_record_key(shelf.record.root)] = replace(shelf.record, rules=KEEP_STORED_RULES)
    shelf.copy_to("first")
    shelf.share(person=True)
    assert not shelf.record.rules.exclude


@linux_only
def test_accepting_through_a_repointed_symbolic_link_hides_no_loss_that_it_did_not_name(tmp_path):
    (shelf := LinkedShelf(tmp_path)).unsound()
    link = shelf.path
    shelf.path = real = put(tmp_path / "second/voices", {"film": b"film", "map": b"map", "plan": b"plan"})
    shelf.unsound()
    (put(real, {"map": b"", "added": b"added"}) / "film").unlink()
    shelf.path = link
    shelf.point_at("second")
    with pytest.raises(Refused, match="record of its own"):
        shelf.unsound(accept=True)
    shelf.path = real
    (real / "added").unlink()
    assert sorted(shelf.unsound()) == ["film", "map"]


@linux_only
@pytest.mark.parametrize("is_shared_again", [True, False])
@pytest.mark.parametrize("disks", [["second"], ["second", "third"]])
def test_a_collection_that_comes_back_brings_what_was_accepted_elsewhere(tmp_path, disks, is_shared_again):
    def by_real_path(disk, accept=False):
        options = FixityCheckOptions(repair=False, accept=accept)
        check = FixityCheck(shelf.library, tmp_path / disk / "voices", options)
        return check.verify_and_log()["accepted" if accept else "missing"]

    (shelf := LinkedShelf(tmp_path)).share()
    by_real_path("first")
    for disk in disks:
        shelf.copy_to(disk)
        shelf.share()
        put(shelf.path, {disk: b"new"})
        shelf.unsound(accept=True)
    with pytest.raises(StoreError, match="damaged or lost"):
        by_real_path("first")
    assert not by_real_path("first", accept=True)
    shelf.point_at("first")
    if is_shared_again:
        shelf.share()
    assert sorted(shelf.unsound()) == disks
    assert not shelf.unsound(accept=True) and not shelf.unsound() and not by_real_path("first")


@linux_only
def test_a_file_that_has_grown_hides_none_that_a_move_has_emptied(tmp_path):
    (shelf := LinkedShelf(tmp_path)).share({"photo": b"photo"})
    shelf.copy_to("second")
    shelf.share({"notes": b"many, many more notes", "tape": b"", "photo": b""})
    assert sorted(shelf.unsound()) == ["notes", "photo", "tape"]


@linux_only
@pytest.mark.parametrize("on_second", [{}, {"notes": b"NOTES"}])
@pytest.mark.parametrize("has_moved", [False, True])
def test_a_symbolic_link_that_returns_keeps_what_the_first_disk_has_shared_meanwhile(
    tmp_path, on_second, has_moved
):
    (shelf := LinkedShelf(tmp_path)).share()
    shelf.copy_to("second")
    shelf.share(on_second)
    link, shelf.path = shelf.path, tmp_path / "first/voices"
    shelf.check(accept=True)
    shelf.share({"film": b"a film"})
    shelf.path = link
    shelf.point_at("first")
    for attempt in lambda: shelf.share({"film": b"a f"}), shelf.unsound:
        with pytest.raises(Refused, match="record of its own") as refusal:
            attempt()
    there, back = re.findall(r"--moved (\S+) (\S+)\.", str(refusal.value))
    declare_moves(shelf.library.database, (there if has_moved else back,))
    entry = shelf.check()
    assert (entry["damaged"], entry["added"]) == (([*on_second], ["film"]) if has_moved else (["film"], []))


@linux_only
def test_an_acceptance_by_the_real_path_holds_for_a_symbolic_link_with_its_own_baseline(tmp_path):
    (shelf := LinkedShelf(tmp_path)).unsound()
    link, real = shelf.path, shutil.copytree(shelf.path, tmp_path / "second/voices")
    FixityCheck(shelf.library, real, FixityCheckOptions()).verify_and_log()
    shelf.point_at("second")
    shelf.unsound()
    shelf.path = put(real, {"film": b"film", "notes": b"corrected"})
    shelf.unsound(accept=True)
    (real / "film").unlink()
    shelf.path = link
    assert shelf.unsound() == ["film"]


@linux_only
def test_a_symbolic_link_that_returns_from_another_collection_accepts_nothing_unseen(tmp_path):
    (shelf := LinkedShelf(tmp_path)).unsound()
    put(tmp_path / "second/voices", {"film": b"film"})
    shelf.point_at("second")
    assert shelf.check(accept=True)["accepted"] == ["notes", "tape"]
    shelf.point_at("first")
    with pytest.raises(StoreError, match="none of the collection's files"):
        shelf.check()


@linux_only
def test_a_removal_that_is_accepted_in_the_former_folder_hides_no_loss_in_the_new_one(tmp_path):
    shelf = LinkedShelf(tmp_path)
    link, real = shelf.path, shutil.copytree(shelf.path, tmp_path / "second/voices")
    shelf.unsound()
    FixityCheck(shelf.library, real, FixityCheckOptions()).verify_and_log()
    shelf.point_at("second")
    shelf.unsound()
    shelf.copy_to("third")
    for place in link, real:
        (place / "notes").unlink()
    FixityCheck(shelf.library, real, FixityCheckOptions(accept=True)).verify_and_log()
    assert shelf.unsound() == ["notes"]
