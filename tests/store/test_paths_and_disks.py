"""Tests the store against hard links, case-insensitive file systems and transient read errors."""

import errno
import os
import sqlite3
from pathlib import Path

import pytest

from lanternfish.manifest import PIECE_SIZE, ShareUri
from lanternfish.store import (
    STAGING_FOLDER,
    DamagedPiecesError,
    DownloadDestination,
    LocalDisk,
    StoreError,
    mount_point,
    mounts,
)
from lanternfish.store.retrying_reader import MAX_READ_ATTEMPTS
from tests.open_bugs import open_bug
from tests.store.rig import FILES, Fetch, contents, edit, link, linux_only, posix_only, put, rot

LARGE = 3  # The index of the file "b/large" in the manifest.


def mend(fetch, store) -> list[int]:
    with pytest.raises(DamagedPiecesError) as error:
        store.verify_and_move_into_place()
    fetch.fill(store).verify_and_move_into_place()
    return error.value.pieces


@pytest.mark.parametrize(("file", "name"), [(0, "a"), (LARGE, "b/large")])
def test_a_file_in_view_that_changes_while_the_rest_arrives_is_not_called_saved(fetch, file, name):
    fetch.fill(fetch.start([file])).verify_and_move_into_place()
    store = fetch.start()
    assert not store.reverify_pieces(store.pieces_awaiting_audit())
    rot(fetch.final / name)
    if file == LARGE:
        # Change the date so that this looks like an edit. Corruption in large files is left for `verify` to
        # find.
        os.utime(fetch.final / name, ns=(1, 1))
        with pytest.raises(StoreError, match="has changed since it was saved"):
            fetch.fill(store).verify_and_move_into_place()
        (fetch.final / name).unlink()
    mend(fetch, fetch.fill(store))
    assert contents(fetch.final) == FILES


def test_a_damaged_neighbour_of_a_chosen_file_comes_back_into_view(fetch):
    rot(fetch.fill(fetch.start([0])).verify_and_move_into_place() / "a")
    mend(fetch, fetch.start([1]))
    assert contents(fetch.final) == {name: FILES[name] for name in ("a", "b/c")}


@pytest.mark.parametrize("name", ["a", "b/large"])
@posix_only  # On Windows a repair waits until the editor closes the file. See tests/system.
def test_a_file_that_has_been_in_view_is_never_written_to(fetch, tmp_path, name):
    store = fetch.fill(fetch.start())
    os.link(store.verify_and_move_into_place() / name, mine := tmp_path / "mine")
    with open(mine, "ab", buffering=0) as editor:
        editor.write(b"Monday")
        assert store.drop_damaged_pieces(*store.pieces())
        editor.write(b"Tuesday")
        assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
        editor.write(b"Wednesday")
    assert contents(fetch.final) == FILES
    assert mine.read_bytes() == store.set_aside[0].read_bytes() == FILES[name] + b"MondayTuesdayWednesday"


class Faulty(LocalDisk):
    def __init__(self) -> None:
        self.fails = lambda path, offset, size: False
        self.code = errno.EIO

    def read(self, path, offset, size):
        if self.fails(path, offset, size):
            raise OSError(self.code, os.strerror(self.code))
        return super().read(path, offset, size)


def patiently(call, tries=4 * MAX_READ_ATTEMPTS):
    for _ in range(tries - 1):
        try:
            return call()
        except OSError:
            pass
    return call()


@pytest.mark.parametrize("saved", [False, True])
@pytest.mark.parametrize("code", [errno.EIO, errno.ENOENT])
@pytest.mark.parametrize("when", range(12))
def test_one_failed_read_costs_no_piece(fetch, saved, code, when):
    store = fetch.fill(fetch.start())
    if saved:
        store.verify_and_move_into_place()
    store, reads = fetch.start(disk=(disk := Faulty())), iter(range(1000))
    disk.code, disk.fails = code, lambda *_: next(reads) == when
    assert contents(patiently(store.verify_and_move_into_place)) == FILES
    assert not store.set_aside


def test_a_disk_that_fails_every_read_for_a_long_time_costs_no_piece(fetch):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    store = fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda *_: True
    for call in (
        store.verify_and_move_into_place,
        lambda: store.read_piece(1),
        fetch.destination.stored_manifest,
    ):
        with pytest.raises(OSError, match="could not be read"):
            patiently(call, MAX_READ_ATTEMPTS - 1 if call == fetch.destination.stored_manifest else 20)
    disk.fails = lambda *_: False
    assert contents(store.verify_and_move_into_place()) == FILES


def test_a_bad_sector_costs_its_piece_and_no_more(fetch):
    bad = (fetch.fill(fetch.start()).verify_and_move_into_place() / "b/large").stat().st_ino
    store = fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda path, at, size: (
        path.exists() and path.stat().st_ino == bad and at <= PIECE_SIZE < at + size
    )
    with pytest.raises(DamagedPiecesError) as error:
        patiently(store.verify_and_move_into_place)
    assert error.value.pieces == [2]
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


def test_a_ledger_that_sqlite_once_fails_to_read_is_kept(fetch):
    class Once(LocalDisk):
        def open_database(self, path):
            if errors:
                raise errors.pop()
            return super().open_database(path)

    errors = [sqlite3.DatabaseError("database disk image is malformed")]
    errors[0].sqlite_errorcode = sqlite3.SQLITE_CORRUPT
    fetch.fill(fetch.start(), [0, 2])
    assert fetch.start(disk=Once()).pieces() == {0, 2}


class Shouting(LocalDisk):
    """A disk that ignores case, and lists the names inside a saved collection in capitals."""

    def list_folder(self, folder):
        return [
            name.upper() if "maps" in folder.parts and name == "d" else name
            for name in super().list_folder(folder)
        ]

    def stat(self, path):
        return super().stat(path.with_name("d") if path.name == "D" else path)

    def examine(self, folder, names):
        for name in names:
            for _, *found in super().examine(folder, ["d" if name == "D" else name]):
                yield name, *found


def test_a_file_that_the_disk_lists_under_another_spelling_is_still_ours(fetch):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    assert contents(fetch.start(disk=Shouting()).verify_and_move_into_place()) == FILES


def test_nothing_is_set_aside_through_a_symbolic_link(fetch, tmp_path):
    store = fetch.fill(fetch.start())
    (store.verify_and_move_into_place() / "b").rename(tmp_path / "old")
    link(fetch.final / "b", put(tmp_path / "thesis", {"large": b"mine"}))
    with pytest.raises(StoreError, match="holds other data"):
        store.drop_damaged_pieces(1)
    assert contents(tmp_path / "thesis") == {"large": b"mine"}


def test_a_download_that_must_be_there_already_makes_nothing(fetch):
    with pytest.raises(OSError, match="has gone"):
        DownloadDestination(fetch.shared_path.manifest.uri, fetch.out, begin=False)
    assert not fetch.out.exists()


@linux_only
def test_a_bind_mount_is_told_from_its_bare_mount_point(tmp_path, monkeypatch):
    (point := tmp_path / "my disk").mkdir()
    bare = mount_point(point / "not/yet")
    (table := tmp_path / "mounts").write_text(f"/dev/sda {tmp_path}/my\\040disk ext4 rw 0 0\n")
    monkeypatch.setattr(mounts, "_MOUNTS", table)
    assert Path(mount_point(point / "not/yet")) == point != Path(bare)


def test_a_rotten_file_that_is_not_chosen_this_time_comes_back_into_view(fetch):
    rot(fetch.fill(fetch.start()).verify_and_move_into_place() / "b/large")
    store = fetch.start([0])
    assert store.reverify_pieces(store.pieces_awaiting_audit())
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


def test_a_download_starts_although_another_tidies_up_their_folder_just_then(fetch):
    class Tidied(LocalDisk):
        def make_folder(self, path):
            if path.parent.name == STAGING_FOLDER and others:
                others.pop().close()
            super().make_folder(path)

    others = [DownloadDestination(ShareUri(bytes(32), 100), fetch.out)]
    assert contents(fetch.fill(fetch.start(disk=Tidied())).verify_and_move_into_place()) == FILES


def test_failed_reads_for_peers_do_not_use_up_the_attempts_of_a_recheck(fetch):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    store = fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda path, *_: path.name == "large"
    for piece in 1, 2, 3:
        with pytest.raises((OSError, DamagedPiecesError)):
            store.read_piece(piece)
    with pytest.raises(OSError, match="could not be read"):
        store.drop_damaged_pieces(3)
    disk.fails = lambda *_: False
    assert not store.drop_damaged_pieces(3) and not store.set_aside


def reread(store):
    while patiently(store.reread_unreadable, 40):
        pass


def unreadable_after_saving(fetch, names):
    """Returns a resumed store that cannot read these saved files, under whatever name, and its disk."""
    saved = fetch.fill(fetch.start()).verify_and_move_into_place()
    inodes, store = {(saved / name).stat().st_ino for name in names}, fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda path, *_: path.exists() and path.stat().st_ino in inodes
    with pytest.raises(DamagedPiecesError):
        patiently(store.verify_and_move_into_place, 40)
    reread(store)
    assert store.unreadable and contents(saved) == FILES
    return store, disk


SOME_FILES = pytest.mark.parametrize("names", [["b/large"], ["a", "d"], ["a", "b/c", "b/large", "d"]])


@pytest.mark.parametrize("is_restarted", [False, True])
@SOME_FILES
def test_saved_files_that_were_unreadable_for_a_while_stay_and_count_again(fetch, names, is_restarted):
    store, disk = unreadable_after_saving(fetch, names)
    disk.fails = lambda *_: False
    reread(store := fetch.start() if is_restarted else store)
    assert contents(store.verify_and_move_into_place()) == FILES and not store.set_aside


@pytest.mark.parametrize("is_restarted", [False, True])
@SOME_FILES
def test_unreadable_saved_files_stay_until_their_replacements_are_verified(fetch, names, is_restarted):
    store, disk = unreadable_after_saving(fetch, names)
    fetch.fill(store)
    assert contents(fetch.final) == FILES and not store.set_aside
    store = fetch.start(disk=disk) if is_restarted else store
    assert contents(patiently(store.verify_and_move_into_place, 40)) == FILES
    assert [path.read_bytes() for path in store.set_aside] == [FILES[name] for name in names]
    assert not any(disk.fails(fetch.final / name) for name in FILES) and not fetch.inside("spares").exists()
    rot(fetch.final / names[0])  # The replacement's date is recorded, so that this is not taken for an edit.
    assert mend(fetch, fetch.start())


def test_a_file_that_can_be_read_again_is_not_replaced_although_its_spares_have_arrived(fetch):
    store, disk = unreadable_after_saving(fetch, ["b/large"])
    fetch.fill(store)
    disk.fails = lambda *_: False
    assert contents(store.verify_and_move_into_place()) == FILES and not store.set_aside


@pytest.mark.parametrize("spoilt", ["spares", "draft"])
def test_a_wrong_replacement_never_takes_the_place_of_an_unreadable_file(fetch, monkeypatch, spoilt):
    def write(path, offset, content, length):
        LocalDisk().write(path, offset, bytes(len(content)) if spoilt in path.parts else content, length)

    store, disk = unreadable_after_saving(fetch, ["b/large"])
    with monkeypatch.context() as patched:
        patched.setattr(disk, "write", write)
        with pytest.raises((OSError, DamagedPiecesError)):
            patiently(fetch.fill(store).verify_and_move_into_place)
    assert contents(fetch.final) == FILES and not store.set_aside
    assert contents(patiently(fetch.fill(store).verify_and_move_into_place)) == FILES


def test_an_unreadable_file_that_is_edited_meanwhile_is_not_replaced(fetch):
    store, _ = unreadable_after_saving(fetch, ["b/large"])
    edit(fetch.final / "b/large")
    edited = contents(fetch.final)
    with pytest.raises(StoreError, match="has changed since it was saved"):
        patiently(fetch.fill(store).verify_and_move_into_place)
    assert contents(fetch.final) == edited


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("unreadable", "rotten"), [("a", "b/c"), ("b/c", "a"), ("b/large", "d")])
def test_rot_beside_an_unreadable_file_is_repaired_while_that_file_stays(
    fetch, unreadable, rotten, is_restarted
):
    store, disk = unreadable_after_saving(fetch, [unreadable])
    rot(fetch.final / rotten)
    with pytest.raises(DamagedPiecesError):
        patiently(fetch.fill(store).verify_and_move_into_place)
    assert contents(fetch.final) == {name: FILES[name] for name in FILES if name != rotten}
    store = fetch.start(disk=disk) if is_restarted else store
    assert contents(patiently(fetch.fill(store).verify_and_move_into_place)) == FILES


@pytest.mark.parametrize("names", [["b/large"], ["a", "d"]])
@pytest.mark.parametrize("fault", [None, "rot", "bad sector"])
def test_files_that_an_earlier_release_set_aside_are_taken_back_if_sound(fetch, names, fault):
    store = fetch.fill(fetch.start())
    store.verify_and_move_into_place()
    for name in names:  # That release moved the file aside, and put zeros in the draft.
        (fetch.final / name).write_bytes(bytes(len(FILES[name])))
    store = fetch.start(repair=True)
    with pytest.raises(DamagedPiecesError):
        store.verify_and_move_into_place()
    for copy in store.set_aside:
        copy.write_bytes(FILES["/".join(copy.parts[copy.parts.index("maps") + 1 :])])
    last, disk = store.set_aside[-1], Faulty()
    if fault == "rot":
        rot(last)
    disk.fails = lambda path, *_: fault == "bad sector" and path == last
    store = fetch.start(disk=disk)
    lost = [] if not fault else [*store.manifest.pieces_of_file([*FILES].index(names[-1]))]
    assert [*(store.wanted_pieces() - store.pieces())] == lost
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


@pytest.mark.parametrize("is_saved", [False, True])
def test_an_unreadable_ledger_is_discarded_only_if_saved_files_can_replace_it(fetch, is_saved):
    class Unreadable(Faulty):
        def open_database(self, path):
            if path.exists() and self.fails(path):
                error = sqlite3.DatabaseError("database disk image is malformed")
                error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
                raise error
            return super().open_database(path)

    store = fetch.fill(fetch.start())
    if is_saved:
        store.verify_and_move_into_place()
    fetch.destination.close()
    os.link(ledger := fetch.inside("pieces.sqlite"), kept := fetch.out.parent / "ledger")
    disk, manifest = Unreadable(), store.manifest
    disk.fails = lambda path, *_: path == ledger and path.exists() and path.samefile(kept)
    fetch.destination = DownloadDestination(manifest.uri, fetch.out, disk=disk)
    if not is_saved:
        with pytest.raises(OSError, match=r"pieces\.sqlite cannot be read"):
            patiently(lambda: fetch.destination.open_piece_store(manifest))
        disk.fails = lambda *_: False
    assert patiently(lambda: fetch.destination.open_piece_store(manifest)).pieces() == store.wanted_pieces()


@pytest.mark.parametrize("errors", [2, 4, 1000])
@pytest.mark.parametrize("record", ["*/updating-1", "replaced/*/.lanternfish/*/manifest"])
def test_an_update_waits_out_read_errors_on_its_records(fetch, tmp_path, record, errors):
    put(fetch.fill(fetch.start()).verify_and_move_into_place(), notes := {"notes": b"mine"})
    fetch.destination.close()
    later, left = Fetch(tmp_path, files := FILES | {"a": b"corrected"}), iter(range(errors))
    store = later.fill(later.start(replace="maps", disk=(disk := Faulty())))
    disk.fails = lambda path, *_: path.match(f".lanternfish/{record}") and next(left, None) is not None
    assert contents(patiently(store.verify_and_move_into_place)) == files | notes
    assert contents(later.fill(later.start(replace="maps")).verify_and_move_into_place()) == files | notes
    later.destination.close()


def dropped_for_read_errors(fetch):
    """Returns a resumed store that could read none of its drafts, and its disk."""
    fetch.fill(fetch.start())
    store = fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda path, *_: "draft" in path.parts
    patiently(lambda: store.reverify_pieces(store.pieces()), 40)
    reread(store)
    assert store.unreadable and not store.pieces()
    return store, disk


@pytest.mark.parametrize("is_restarted", [False, True])
def test_pieces_of_drafts_that_were_unreadable_for_a_while_are_taken_back(fetch, is_restarted):
    store, disk = dropped_for_read_errors(fetch)
    disk.fails = lambda *_: False
    reread(store := fetch.start() if is_restarted else store)
    assert not store.unreadable and contents(store.verify_and_move_into_place()) == FILES


def test_neither_a_bad_sector_nor_rot_is_taken_back_or_holds_up_the_rest(fetch):
    store, disk = dropped_for_read_errors(fetch)
    rot(next(fetch.out.glob(".lanternfish/*/draft/b/large")), 2 * PIECE_SIZE)
    disk.fails = lambda path, at, _: path.name == "large" and at == 0
    for _ in range(2):
        reread(store)
    patiently(lambda: store.reverify_pieces(store.pieces_awaiting_audit()))
    assert [*(store.wanted_pieces() - store.pieces())] == [1, 3]
    assert 3 not in fetch.start().pieces()


def test_unreadable_pieces_that_have_been_fetched_again_are_kept(fetch):
    store, disk = dropped_for_read_errors(fetch)
    reread(fetch.fill(store))
    assert not store.unreadable and store.pieces() == store.wanted_pieces()
    disk.fails = lambda *_: False
    assert contents(store.verify_and_move_into_place()) == FILES


def test_pieces_that_rot_while_others_are_unreadable_are_not_saved(fetch):
    fetch.fill(fetch.start())
    store = fetch.start(disk=(disk := Faulty()))
    disk.fails = lambda path, at, _: path.name == "large" and at == 0
    assert patiently(lambda: store.reverify_pieces(store.pieces())) == [1]
    rot(next(fetch.out.glob(".lanternfish/*/draft/b/large")), 2 * PIECE_SIZE)
    disk.fails = lambda *_: False
    reread(store)
    with pytest.raises(DamagedPiecesError):
        store.verify_and_move_into_place()


@open_bug("read_errors_on_records_mislead_an_update")
def test_a_resumed_update_gives_added_files_back_without_the_earlier_manifest(fetch, tmp_path, monkeypatch):
    put(fetch.fill(fetch.start()).verify_and_move_into_place(), notes := {"notes": b"mine"})
    fetch.destination.close()
    later = Fetch(tmp_path, files := FILES | {"a": b"corrected"})
    with monkeypatch.context() as killed:
        killed.setattr("lanternfish.store.update.EditionUpdate.merge", lambda *_: False)
        later.fill(later.start(replace="maps")).verify_and_move_into_place()
    (disk := Faulty()).fails = lambda path, *_: path.match("replaced/*/.lanternfish/*/manifest")
    store = patiently(lambda: later.start(replace="maps", disk=disk))
    assert contents(patiently(store.verify_and_move_into_place)) == files | notes
