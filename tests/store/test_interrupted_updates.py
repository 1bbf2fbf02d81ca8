"""Tests updates that one release began and another meets, and updates whose surroundings change."""

import contextlib
import errno
import itertools
import os
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home
from lanternfish.store import (
    LOCAL_DISK,
    DownloadDestination,
    LocalDisk,
    StoreError,
    download_saved_at_path,
    staging_folder_name,
    walk_folder_tree,
)
from lanternfish.store.place import Place, edition_saved_as, settle_places_in
from lanternfish.store.saved import STAGING_FORMAT_VERSION, record_saved_files
from lanternfish.store.swap import EditionSwap
from lanternfish.wire.stamps import parse_format_stamp
from tests.store.rig import contents, linux_only, put
from tests.store.test_editions import FINAL, KEPT, OUT, Edition
from tests.store.test_place import (
    NEW,
    NOTES,
    ONE,
    THREE,
    TWO,
    filled,
    first_edition_with_notes,
    stopped_at_each_step,
)

WORKING = OUT / ".lanternfish"
OLD, STAGING = (WORKING / staging_folder_name(edition.manifest.uri) for edition in (ONE, TWO))
ROOT = KEPT / f"{STAGING.name[:8]}-earlier-1"
SOME = {name: content for name, content in TWO.files.items() if name != "unwanted"}


def update(disk):
    TWO.get(disk, "maps")


def left_by_a_release_without_journals(files):
    """Yields a disk for each of that release's steps, on which its update was killed just after the step."""
    for count in range(1, 9 if files else 5):
        disk = MemoryDisk()
        first_edition_with_notes(disk)
        destination, store = filled(TWO, disk, files, replace="maps")
        destination.close()
        for folder in KEPT, ROOT, ROOT / ".lanternfish":
            disk.make_folder(folder)
        steps = [(disk.rename, FINAL, ROOT / "maps"), (disk.rename, OLD, ROOT / ".lanternfish" / OLD.name)]
        if files:
            steps += [(disk.make_folder, FINAL / "pages")]
            steps += [(disk.rename, STAGING / "draft" / name, FINAL / name) for name in sorted(SOME)]
        else:
            steps += [(disk.rename, STAGING / "draft", FINAL)]
        steps += [(record_saved_files, disk, STAGING, TWO.manifest, store.selected_files)]
        for step, *arguments in steps[:count]:
            if step == disk.make_folder:
                disk.make_folder(FINAL)
            step(*arguments)
        yield disk


def assert_one_recorded_edition_with_notes(disk):
    record = download_saved_at_path(FINAL, disk)
    edition = ONE if record.manifest.uri == ONE.manifest.uri else TWO
    names = {"/".join(record.manifest.files[file].path) for file in record.files}
    assert names >= ONE.files.keys()
    assert disk.contents(FINAL) == {name: edition.files[name] for name in names} | NOTES


@pytest.mark.parametrize("files", [None, NEW])
@pytest.mark.parametrize("following", ["the same update", "another update", "a check"])
def test_an_update_that_an_earlier_release_left_half_done_is_recovered(files, following):
    for disk in left_by_a_release_without_journals(files):
        if following == "the same update":
            TWO.get(disk, "maps", files)
            assert disk.contents(FINAL) == (SOME if files else TWO.files) | NOTES
        elif following == "another update":
            THREE.get(disk, "maps")
            assert disk.contents(FINAL) == THREE.files | NOTES
        else:
            settle_places_in(OUT, disk)
            assert_one_recorded_edition_with_notes(disk)


def test_an_update_recovers_itself_if_the_folder_was_busy_when_it_started():
    disk = next(left_by_a_release_without_journals(NEW))
    with Place(disk, FINAL).locked():
        destination = DownloadDestination(
            TWO.manifest.uri, OUT, disk=disk, replace="maps", replaces_edition=OLD.name
        )
    destination.open_piece_store(TWO.manifest, NEW).verify_and_move_into_place()
    assert disk.contents(FINAL) == SOME | NOTES


def test_verify_recovers_an_update_that_an_earlier_release_left_half_done(tmp_path):
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    folder = put(store.verify_and_move_into_place(), NOTES)
    destination.close()
    filled(TWO, LOCAL_DISK, out=tmp_path, replace="maps")[0].close()
    (root := tmp_path / ROOT.relative_to(OUT)).mkdir(parents=True)
    folder.rename(root / "maps")
    check = FixityCheck(Library(Home(tmp_path / "home")), folder, FixityCheckOptions())
    assert check.verify_and_log()["intact"] and contents(folder) == ONE.files | NOTES


def test_an_update_that_an_earlier_release_is_still_running_is_left_alone():
    disk = next(left_by_a_release_without_journals(None))
    disk.lock(STAGING / "lock")
    before = disk.contents(OUT)
    settle_places_in(OUT, disk)
    assert disk.contents(OUT) == before


def test_a_folder_that_took_the_name_from_a_half_done_update_is_left_alone():
    disk = next(left_by_a_release_without_journals(None))
    disk.put(FINAL, {"other": b"another collection"})
    settle_places_in(OUT, disk)
    assert disk.contents(FINAL) == {"other": b"another collection"}


def stamps(disk):
    return {
        parse_format_stamp(content)
        for name, content in disk.contents(WORKING).items()
        if name.endswith("/format")
    }


@pytest.mark.parametrize("can_exchange", [True, False])
def test_earlier_releases_are_kept_out_for_as_long_as_a_swap_is_half_done(can_exchange):
    for disk in stopped_at_each_step(first_edition_with_notes, update, can_exchange):
        is_recorded = download_saved_at_path(FINAL, disk) and NOTES.items() <= disk.contents(FINAL).items()
        assert is_recorded or min(stamps(disk)) > STAGING_FORMAT_VERSION
        Place(disk, FINAL).settle()
        assert stamps(disk) == {STAGING_FORMAT_VERSION}


def swap_journals(disk):
    return [WORKING / name for name in disk.list_folder(WORKING) if name.endswith(".swap")]


@pytest.mark.parametrize("bad_bytes", [[0], [-1], [0, -1]])
def test_a_rotten_journal_is_never_taken_for_one_that_was_not_acted_on(bad_bytes):
    for disk in filter(swap_journals, stopped_at_each_step(first_edition_with_notes, update)):
        [journal] = swap_journals(disk)
        for offset in bad_bytes:
            disk.rot(journal, offset % disk.stat(journal).size)
        if bad_bytes[1:]:
            with pytest.raises(StoreError, match="its record is damaged"):
                update(disk)
        else:
            Place(disk, FINAL).settle()
            assert_one_recorded_edition_with_notes(disk)


def test_the_record_names_the_edition_in_the_folder_although_the_replaced_folder_was_emptied():
    for disk in filter(swap_journals, stopped_at_each_step(ONE.get, update)):
        for parts, _ in reversed(list(walk_folder_tree(disk, KEPT))):
            disk.remove(KEPT.joinpath(*parts))
        Place(disk, FINAL).settle()
        is_old = download_saved_at_path(FINAL, disk).manifest.uri == ONE.manifest.uri
        assert disk.contents(FINAL) == (ONE if is_old else TWO).files


def test_an_update_is_not_repeated_after_the_earlier_edition_was_brought_back():
    disk = MemoryDisk()
    ONE.get(disk)
    requested = edition_saved_as(OUT, "maps", disk)
    update(disk)
    ONE.get(disk, "maps")
    with pytest.raises(StoreError, match="after this update was requested"):
        filled(TWO, disk, replace="maps", replaces_edition=requested)
    assert disk.contents(FINAL) == ONE.files


def test_a_download_that_is_fetched_again_does_not_claim_a_folder_that_took_its_name_meanwhile():
    disk = MemoryDisk()
    ONE.get(disk)
    disk.rename(FINAL, OUT / "elsewhere")
    _, store = filled(ONE, disk)
    disk.put(FINAL, {"other": b"another collection"})
    with pytest.raises(StoreError, match="holds other data"):
        store.verify_and_move_into_place()
    assert disk.contents(FINAL) == {"other": b"another collection"}


def test_an_update_keeps_an_empty_folder_that_the_reader_added():
    disk = MemoryDisk()
    ONE.get(disk)
    disk.make_folder(FINAL / "to sort")
    update(disk)
    assert disk.stat(FINAL / "to sort")


def test_a_download_inside_another_is_never_torn_by_an_update_of_the_outer_one():
    inner, before = FINAL / "related", {}

    def nested(disk):
        ONE.get(disk)
        destination, store = filled(THREE, disk, out=inner)
        store.verify_and_move_into_place()
        destination.close()
        before.update(disk.contents(inner))

    for disk in stopped_at_each_step(nested, update):
        assert disk.contents(inner) in ({}, before)
        Place(disk, FINAL).settle()
        assert disk.contents(inner) == before


@linux_only
def test_an_update_refuses_a_folder_with_a_disk_mounted_inside(tmp_path, monkeypatch):
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    folder = put(store.verify_and_move_into_place(), NOTES)
    destination.close()
    monkeypatch.setattr("lanternfish.store.mounts._listed", lambda: {str(folder / "pages")})
    with (
        contextlib.closing(DownloadDestination(TWO.manifest.uri, tmp_path, replace="maps")) as destination,
        pytest.raises(StoreError, match="mounted on it or inside it"),
    ):
        destination.open_piece_store(TWO.manifest)
    assert contents(folder) == ONE.files | NOTES


@linux_only
@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("name", "mode"), [("from-cd", 0o555), ("pages", 0o555), ("from-cd/side", 0o300)])
def test_an_update_refuses_a_folder_that_it_could_not_empty(tmp_path, monkeypatch, name, mode, is_late):
    def access_as_owner(path, wanted):
        return os.stat(path).st_mode >> 6 & wanted == wanted

    monkeypatch.setattr(os, "access", access_as_owner)  # Root may do anything.
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    folder = put(store.verify_and_move_into_place(), added := NOTES | {"from-cd/side/track": b"la"})
    destination.close()
    if is_late:
        destination, store = filled(TWO, LOCAL_DISK, out=tmp_path, replace="maps")
    else:
        destination = DownloadDestination(TWO.manifest.uri, tmp_path, replace="maps")
    (folder / name).chmod(mode)
    with contextlib.closing(destination), pytest.raises(StoreError, match=f"permissions of .*{name}"):
        store.verify_and_move_into_place() if is_late else destination.open_piece_store(TWO.manifest)
    (folder / name).chmod(0o755)
    assert contents(folder) == ONE.files | added
    (folder / "from-cd/side").chmod(0o555)
    destination, store = filled(TWO, LOCAL_DISK, out=tmp_path, replace="maps")
    with contextlib.closing(destination):
        assert contents(store.verify_and_move_into_place()) == TWO.files | added


@pytest.mark.xfail(strict=True, reason="without an atomic exchange, two renames are needed")
def test_a_killed_update_never_leaves_the_folder_absent_on_a_disk_that_cannot_exchange():
    for disk in stopped_at_each_step(ONE.get, update, can_exchange=False):
        assert disk.stat(FINAL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one replacing rename could destroy an edit")
def test_a_killed_update_never_leaves_a_single_file_absent_on_a_disk_that_cannot_exchange():
    first, second = (Edition({"": content}) for content in (b"1", b"2"))
    for disk in stopped_at_each_step(first.get, lambda disk: second.get(disk, "maps"), can_exchange=False):
        assert disk.stat(FINAL)


@pytest.mark.xfail(strict=True, reason="added files move into the new edition after the exchange")
def test_a_killed_update_leaves_added_files_in_the_folder():
    for disk in stopped_at_each_step(first_edition_with_notes, update):
        assert NOTES.items() <= disk.contents(FINAL).items()


ADDED = NOTES | {"mine/deep/a": b"deep", "top": b"top", "dropped/mine": b"in a dropped folder"}
WHOLE = Edition(ONE.files | {"dropped/file": b"dropped"})


def whole_edition_with_added_files(disk):
    WHOLE.get(disk)
    disk.put(FINAL, ADDED)


def recorded_files(disk):
    record = download_saved_at_path(FINAL, disk)
    return next(one for one in (ONE, TWO, WHOLE) if one.manifest.uri == record.manifest.uri).files


# An edition that only drops a file is the hardest to tell from the earlier one.
@pytest.mark.parametrize("new", [ONE, TWO], ids=["drops a file", "changes files"])
def test_recovery_from_a_power_cut_in_an_update_gives_added_files_back(new):
    disks = stopped_at_each_step(whole_edition_with_added_files, lambda disk: new.get(disk, "maps"))
    for step, disk in enumerate(disks):
        disk.cut_power(Random(step))
        assert ADDED | disk.contents(FINAL) in (WHOLE.files | ADDED, new.files | ADDED)
        Place(disk, FINAL).settle()
        assert disk.contents(FINAL) == recorded_files(disk) | ADDED
        new.get(disk, "maps")
        assert disk.contents(FINAL) == new.files | ADDED
        assert {*ADDED.values()}.isdisjoint(disk.contents(WORKING).values())


@pytest.mark.parametrize("new", [ONE, TWO], ids=["drops a file", "changes files"])
def test_an_added_file_that_is_replaced_after_a_crash_keeps_its_new_version(new):
    for disk in stopped_at_each_step(whole_edition_with_added_files, lambda disk: new.get(disk, "maps")):
        if disk.stat(FINAL / "top"):
            disk.remove(FINAL / "top")
        disk.put(FINAL, later := {"top": b"a later version"})
        Place(disk, FINAL).settle()
        assert disk.contents(FINAL) == recorded_files(disk) | ADDED | later
        new.get(disk, "maps")
        assert disk.contents(FINAL) == new.files | ADDED | later


@pytest.mark.parametrize("name", ["top", "mine/deep/a"])
def test_an_added_file_that_is_replaced_just_before_the_exchange_keeps_its_new_version(name):
    disk = MemoryDisk()
    whole_edition_with_added_files(disk)

    def save_in_an_editor(operation, path):
        if operation == "exchange":
            disk.before = None
            disk.remove(FINAL / name)
            disk.put(FINAL, {name: b"a later version"})

    disk.before = save_in_an_editor
    update(disk)
    assert disk.contents(FINAL) == TWO.files | ADDED | {name: b"a later version"}


@linux_only
def test_an_added_folder_stays_private_and_stays_the_same_folder(tmp_path):
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    folder = put(store.verify_and_move_into_place(), ADDED)
    destination.close()
    (folder / "mine").chmod(0o2700)
    (folder / "shortcut").symlink_to("mine")
    before = (folder / "mine").stat()
    destination, store = filled(TWO, LOCAL_DISK, out=tmp_path, replace="maps")
    store.verify_and_move_into_place()
    destination.close()
    after = (folder / "mine").stat()
    assert os.path.samestat(before, after) and after.st_mode == before.st_mode
    assert contents(folder) == TWO.files | ADDED and (folder / "top").stat().st_nlink == 1


@pytest.mark.parametrize("files", [None, NEW])
def test_an_earlier_edition_that_the_reader_copied_back_is_not_taken_for_the_new_one(files):
    for disk in left_by_a_release_without_journals(files):
        if not disk.stat(FINAL):
            disk.put(FINAL, disk.contents(ROOT / "maps"))
            settle_places_in(OUT, disk)
            record = download_saved_at_path(FINAL, disk)
            assert disk.contents(FINAL) == ONE.files | NOTES
            assert not record or record.manifest.uri == ONE.manifest.uri


@pytest.mark.parametrize("bad_byte", [0, -1])
def test_a_bad_sector_in_one_copy_of_the_journal_stops_no_recovery(bad_byte):
    for disk in filter(swap_journals, stopped_at_each_step(first_edition_with_notes, update)):
        [journal] = swap_journals(disk)
        bad = bad_byte % disk.stat(journal).size

        def read(path, offset, size, real=disk.read, journal=journal, bad=bad):
            if path == journal and offset <= bad < offset + size:
                raise OSError(errno.EIO, "bad sector")
            return real(path, offset, size)

        disk.read = read
        Place(disk, FINAL).settle()
        assert_one_recorded_edition_with_notes(disk)


def save_in_an_editor(path, content, year):
    put(path.parent, {"temporary": content})
    os.utime(path.with_name("temporary"), (0, (year - 1970) * 365 * 86400))
    path.with_name("temporary").replace(path)


@linux_only
@pytest.mark.parametrize("name", ["top", "mine/deep/a"])
@pytest.mark.parametrize(("before", "after"), [(None, 2002), (None, 1990), (2001, 2002), (1990, None)])
def test_an_added_file_that_is_saved_around_the_exchange_keeps_its_last_version(
    tmp_path, monkeypatch, name, before, after
):
    """`before` and `after` are the dates of the versions that are saved then, if any."""
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    folder, exchange = put(store.verify_and_move_into_place(), ADDED), LocalDisk.exchange
    destination.close()

    def save_meanwhile(disk, one, other):
        if one == folder and before:
            save_in_an_editor(folder / name, b"before", before)
        is_exchanged = exchange(disk, one, other)
        if one == folder and after:
            save_in_an_editor(folder / name, b"after", after)
        return is_exchanged

    monkeypatch.setattr(LocalDisk, "exchange", save_meanwhile)
    destination, store = filled(TWO, LOCAL_DISK, out=tmp_path, replace="maps")
    store.verify_and_move_into_place()
    destination.close()
    assert contents(folder) == TWO.files | ADDED | {name: b"after" if after else b"before"}


@pytest.mark.parametrize("name", ["top", "mine/deep/a"])
def test_an_added_file_that_is_deleted_after_a_crash_does_not_come_back(name):
    for disk in stopped_at_each_step(whole_edition_with_added_files, update):
        if disk.stat(FINAL / name):
            disk.remove(FINAL / name)
            update(disk)
            assert disk.contents(FINAL) == TWO.files | {one: ADDED[one] for one in ADDED if one != name}


@pytest.mark.parametrize("name", ["top", "mine/deep/a"])
def test_an_added_file_that_is_renamed_during_an_update_has_only_its_new_name(name):
    for step in itertools.count():
        disk, steps, expected = MemoryDisk(), itertools.count(), dict(ADDED)
        whole_edition_with_added_files(disk)

        def rename(operation, path, disk=disk, steps=steps, step=step, expected=expected):
            if next(steps) == step and disk.stat(FINAL / name):  # It is absent just after the exchange.
                disk.rename(FINAL / name, FINAL / "renamed")
                expected["renamed"] = expected.pop(name)

        disk.before = rename
        update(disk)
        if next(steps) <= step:
            break
        assert disk.contents(FINAL) == TWO.files | expected


class NamesIgnoringCase(dict):
    """The entries of a folder on a disk such as macOS's, which keeps each name's case but ignores it."""

    def _stored(self, name):
        return next((one for one in self if one.lower() == name.lower()), name)

    def get(self, name):
        return super().get(self._stored(name))


def test_an_added_file_in_a_folder_whose_case_has_changed_does_not_mislead_recovery(monkeypatch):
    new, create = Edition({"edition": b"2", "PAGES/a": b"a"}), MemoryDisk._create

    def create_ignoring_case(disk, path, kind):
        inode = create(disk, path, kind)
        inode.children = NamesIgnoringCase()
        return inode

    monkeypatch.setattr(MemoryDisk, "_create", create_ignoring_case)
    for disk in stopped_at_each_step(first_edition_with_notes, lambda disk: new.get(disk, "maps")):
        Place(disk, FINAL).settle()
        is_new = download_saved_at_path(FINAL, disk).manifest.uri == new.manifest.uri
        assert disk.contents(FINAL)["edition"] == (b"2" if is_new else b"1")
        new.get(disk, "maps")
        assert disk.contents(FINAL) == new.files | {"PAGES/my notes": NOTES["pages/my notes"]}


def update_while(out, monkeypatch, actions):
    """Updates a folder on the real disk, and runs each action as soon as its step of the swap has ended."""
    destination, store = filled(ONE, LOCAL_DISK, out=out)
    folder = put(store.verify_and_move_into_place(), ADDED)
    destination.close()

    def followed_by_action(step):
        def run(*arguments):
            result = step(*arguments)
            actions.pop(step.__name__, lambda folder: None)(folder)
            return result

        return run

    for step in "prepare", "exchange_folders":
        monkeypatch.setattr(EditionSwap, step, followed_by_action(getattr(EditionSwap, step)))
    exchange = LocalDisk.exchange

    def act_and_exchange(*arguments):
        actions.pop("last look", lambda folder: None)(folder)
        return exchange(*arguments)

    monkeypatch.setattr(LocalDisk, "exchange", act_and_exchange)
    destination, store = filled(TWO, LOCAL_DISK, out=out, replace="maps")
    store.verify_and_move_into_place()
    destination.close()
    assert not actions
    return contents(folder)


@linux_only
@pytest.mark.parametrize("renamed_after", ["prepare", "last look"])
def test_a_new_file_does_not_overwrite_the_added_file_that_had_its_name(tmp_path, monkeypatch, renamed_after):
    actions = {
        renamed_after: lambda folder: (folder / "top").rename(folder / "top.1"),
        "exchange_folders": lambda folder: put(folder, {"top": b"new"}),
    }
    found = update_while(tmp_path, monkeypatch, actions)
    assert found == TWO.files | ADDED | {"top.1": ADDED["top"], "top": b"new"}


@linux_only
@pytest.mark.parametrize("name", ["top", "mine/deep/a"])
@pytest.mark.parametrize("in_place", [False, True])
def test_an_added_file_that_is_deleted_and_written_again_stays_in_the_folder(
    tmp_path, monkeypatch, name, in_place
):
    def write(folder):
        put(folder, {name: b"written again"}) if in_place else save_in_an_editor(
            folder / name, b"saved", 2001
        )

    actions = {"last look": lambda folder: (folder / name).unlink(), "exchange_folders": write}
    found = update_while(tmp_path, monkeypatch, actions)
    assert found == TWO.files | ADDED | {name: b"written again" if in_place else b"saved"}
