"""Tests that one folder holds one edition, whichever commands share it and wherever one of them stops."""

import contextlib
import errno
import itertools
import os
import shutil
import sqlite3
import zlib
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.store import (
    LOCAL_DISK,
    DamagedPiecesError,
    DownloadDestination,
    LocalDisk,
    StoreError,
    download_saved_at_path,
    staging_folder_name,
)
from lanternfish.store.place import Place, edition_saved_as
from tests.store.rig import FILES, Stopped, contents, edit, link, linux_only, posix_only, put, rot
from tests.store.test_editions import FINAL, OUT, STORIES, Edition, Story

ONE = Edition({"kept": b"kept", "edition": b"1", "pages/a": b"a"})
TWO = Edition({"kept": b"kept", "edition": b"2", "pages/a": b"a", "new": b"new", "unwanted": b"unwanted"})
THREE = Edition({"kept": b"kept", "edition": b"3"})
NOTES = {"pages/my notes": b"a year's work"}
NEW = [index for index, file in enumerate(TWO.manifest.files) if file.path == ("new",)]


def filled(edition, disk, files=None, out=OUT, **options):
    destination = DownloadDestination(edition.manifest.uri, out, disk=disk, **options)
    store = destination.open_piece_store(edition.manifest, files)
    store.write_pieces({piece: edition.source.read_piece(piece) for piece in store.wanted_pieces()})
    return destination, store


def stopped_at_each_step(before, work, can_exchange=True):
    """Yields a disk for each change that `work` makes, on which it was killed just before that change."""
    for step in itertools.count():
        disk, steps = MemoryDisk(), itertools.count()
        disk.can_exchange = can_exchange
        before(disk)

        def stop(operation, path, steps=steps, step=step):
            if next(steps) == step:
                raise Stopped

        disk.before = stop
        with contextlib.suppress(Stopped):
            work(disk)
            assert step > 10
            return
        disk.before = None
        disk.kill()
        yield disk


def first_edition_with_notes(disk):
    ONE.get(disk)
    disk.put(FINAL, NOTES)


@pytest.mark.parametrize("files", [None, [0, 1]])
def test_two_collections_of_one_name_are_never_mixed(files):
    harbour, hill = (Edition({f"{town} {n}": b"x" for n in range(3)}) for town in ("harbour", "hill"))
    for step in itertools.count():
        disk, steps, saved = MemoryDisk(), itertools.count(), []
        first, second = (filled(edition, disk, files)[1] for edition in (harbour, hill))

        def save(store, saved=saved):
            with contextlib.suppress(StoreError, OSError):
                saved.append(store.verify_and_move_into_place())

        disk.before = lambda *_, steps=steps, step=step, store=second: next(steps) == step and save(store)
        save(first)
        assert len(saved) == len({name.split()[0] for name in disk.contents(FINAL)}) == 1
        if next(steps) <= step:
            break


def test_a_stale_record_does_not_claim_the_folder_of_a_download_that_was_killed():
    mine, other = Edition({"a": b"a", "b": b"b"}), Edition({".hidden": b"other"})

    def saved_and_deleted(disk):
        mine.get(disk)
        disk.rename(FINAL, OUT / "elsewhere")

    for disk in stopped_at_each_step(saved_and_deleted, other.get):
        with contextlib.suppress(StoreError):
            mine.get(disk)
        assert disk.contents(FINAL) in (mine.files, other.files)


@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_killed_update_of_some_files_still_inherits_the_others(can_exchange):
    def update(disk):
        TWO.get(disk, "maps", NEW)

    for disk in stopped_at_each_step(first_edition_with_notes, update, can_exchange):
        update(disk)
        assert disk.contents(FINAL) == {n: c for n, c in TWO.files.items() if n != "unwanted"} | NOTES


def test_a_killed_update_never_leaves_the_folder_absent():
    for disk in stopped_at_each_step(first_edition_with_notes, lambda disk: TWO.get(disk, "maps")):
        assert disk.contents(FINAL)["kept"] == b"kept"


@pytest.mark.parametrize("can_exchange", [True, False])
def test_the_next_update_brings_back_the_files_that_a_killed_one_had_set_aside(can_exchange):
    for disk in stopped_at_each_step(first_edition_with_notes, lambda d: TWO.get(d, "maps"), can_exchange):
        THREE.get(disk, "maps")
        assert disk.contents(FINAL) == THREE.files | NOTES


@pytest.mark.parametrize("seed", [0, *(pytest.param(n, marks=pytest.mark.slow) for n in range(1, 5))])
@pytest.mark.parametrize("can_exchange", [True, False])
@pytest.mark.parametrize("files", [None, NEW])
def test_recovery_may_itself_be_cut_short(files, can_exchange, seed):
    random = Random(seed)
    new = {name: content for name, content in TWO.files.items() if name != "unwanted" or not files}
    for disk in stopped_at_each_step(
        first_edition_with_notes, lambda d: TWO.get(d, "maps", files), can_exchange
    ):
        if random.random() < 0.5:
            disk.cut_power(random)
        steps = iter(range(random.randrange(30), -1, -1))

        def stop(operation, path, steps=steps):
            if not next(steps, 0):
                raise Stopped

        disk.before = stop
        with contextlib.suppress(Stopped):
            Place(disk, FINAL).settle()
        disk.before = None
        disk.cut_power(random)
        Place(disk, FINAL).settle()
        disk.cut_power(random)
        record = download_saved_at_path(FINAL, disk)
        expected = ONE.files if record.manifest.uri == ONE.manifest.uri else new
        assert disk.contents(FINAL) == expected | NOTES and len(record.files) == len(expected)


@pytest.mark.parametrize("name", STORIES)
def test_a_power_cut_at_every_step_of_an_update_on_a_disk_that_cannot_exchange(name):
    for step in itertools.count():
        story, random = Story(name), Random(step)
        story.disk.can_exchange = False
        reached = story.run_until(step, Stopped())
        story.disk.cut_power(random)
        story.assert_no_mixture_and_no_loss()
        story.assert_finishes(random)
        if not reached:
            break


def test_rot_in_the_waiting_edition_does_not_make_recovery_think_that_it_was_swapped_in():
    old, new = Edition({"a": b"old"}), Edition({"a": b"new"})
    for disk in stopped_at_each_step(old.get, lambda disk: new.get(disk, "maps")):
        for name, content in disk.contents(OUT).items():
            if name.endswith("incoming/a") and content == b"new":
                disk.rot(OUT / name, 0)
        Place(disk, FINAL).settle()
        is_old = download_saved_at_path(FINAL, disk).manifest.uri == old.manifest.uri
        assert disk.contents(FINAL) == (old if is_old else new).files


@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_folder_that_is_in_use_keeps_its_edition_until_the_update_is_tried_again(can_exchange):
    disk = MemoryDisk()
    disk.can_exchange = can_exchange
    first_edition_with_notes(disk)
    _, store = filled(TWO, disk, replace="maps")

    def in_use(operation, path):
        if path == FINAL and operation in ("rename", "exchange"):
            raise OSError(errno.EBUSY, "in use")

    disk.before = in_use
    with pytest.raises(OSError, match="in use"):
        store.verify_and_move_into_place()
    assert disk.contents(FINAL) == ONE.files | NOTES
    assert download_saved_at_path(FINAL, disk).manifest.uri == ONE.manifest.uri
    disk.before = None
    store.verify_and_move_into_place()
    assert disk.contents(FINAL) == TWO.files | NOTES


def test_recovery_does_not_wait_for_a_command_that_has_the_earlier_edition_open():
    for disk in stopped_at_each_step(first_edition_with_notes, lambda disk: TWO.get(disk, "maps")):
        disk.lock(OUT / ".lanternfish" / staging_folder_name(ONE.manifest.uri) / "lock")
        Place(disk, FINAL).settle()
        is_old = download_saved_at_path(FINAL, disk).manifest.uri == ONE.manifest.uri
        assert disk.contents(FINAL) == (ONE if is_old else TWO).files | NOTES


def test_an_update_replaces_only_the_edition_that_was_there_when_it_was_requested():
    disk = MemoryDisk()
    ONE.get(disk)
    requested = edition_saved_as(OUT, "maps", disk)
    THREE.get(disk, "maps")
    with pytest.raises(StoreError, match="after this update was requested"):
        filled(TWO, disk, replace="maps", replaces_edition=requested)
    assert disk.contents(FINAL) == THREE.files


def test_an_update_of_some_files_stops_if_more_were_saved_meanwhile():
    disk = MemoryDisk()
    ONE.get(disk, files=[0])
    destination, store = filled(TWO, disk, NEW, replace="maps")
    ONE.get(disk)
    with pytest.raises(StoreError, match="more files were saved"):
        store.verify_and_move_into_place()
    assert disk.contents(FINAL) == ONE.files
    destination.close()
    TWO.get(disk, "maps", NEW)
    assert disk.contents(FINAL).keys() == {*ONE.files, "new"}


def test_an_update_refuses_a_folder_that_has_become_a_link(tmp_path):
    destination, store = filled(ONE, LOCAL_DISK, out=tmp_path)
    put(store.verify_and_move_into_place(), NOTES).rename(tmp_path / "other disk")
    destination.close()
    link(tmp_path / "maps", tmp_path / "other disk")
    with (
        contextlib.closing(DownloadDestination(TWO.manifest.uri, tmp_path, replace="maps")) as destination,
        pytest.raises(StoreError, match="is a link"),
    ):
        destination.open_piece_store(TWO.manifest)
    assert contents(tmp_path / "other disk") == ONE.files | NOTES


@linux_only
def test_a_download_into_the_top_folder_of_a_disk_is_refused_at_once(fetch, monkeypatch):
    fetch.final.mkdir(parents=True)
    monkeypatch.setattr("lanternfish.store.mounts._listed", lambda: {str(fetch.final)})
    with pytest.raises(StoreError, match="top folder of a disk"):
        fetch.start()


LARGE = sorted(FILES).index("b/large")


def test_a_change_that_keeps_the_crc_is_found_before_saving(fetch):
    store, draft = fetch.fill(fetch.start()), fetch.inside("draft/b/large")
    before, original = draft.stat(), draft.read_bytes()
    altered = bytes(a ^ b for a, b in zip(original, bytes.fromhex("410671db01"), strict=False)) + original[5:]
    assert zlib.crc32(altered) == zlib.crc32(original)
    draft.write_bytes(altered)
    os.utime(draft, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(DamagedPiecesError):
        store.verify_and_move_into_place()
    fetch.fill(store).verify_and_move_into_place()
    assert contents(fetch.final) == FILES


def test_a_rotten_proof_is_rebuilt_from_the_intact_file(fetch):
    store = fetch.fill(fetch.start())
    store.verify_and_move_into_place()
    fetch.destination.close()
    piece = store.manifest.pieces_of_file(LARGE)[1]
    with contextlib.closing(sqlite3.connect(fetch.inside("pieces.sqlite"))) as ledger, ledger:
        ledger.execute("UPDATE pieces SET proof = zeroblob(length(proof)) WHERE piece = ?", [piece])
    store = fetch.start()
    assert store.reverify_pieces(store.pieces_awaiting_audit()) == []
    assert contents(fetch.final) == FILES and store.read_piece(piece) == fetch.shared_path.read_piece(piece)


def test_an_edit_of_an_adopted_file_is_not_taken_for_rot(fetch):
    put(fetch.final, {"a": FILES["a"]})
    store = fetch.fill(fetch.start())
    edit(fetch.final / "a")
    edited = (fetch.final / "a").read_bytes()
    with pytest.raises(StoreError, match="has changed"):
        store.verify_and_move_into_place()
    assert (fetch.final / "a").read_bytes() == edited


@pytest.mark.parametrize("added", [".DS_Store", "my notes"])
def test_the_only_saved_file_is_repaired_beside_an_added_one(fetch, added):
    fetch.fill(fetch.start([LARGE])).verify_and_move_into_place()
    rot(put(fetch.final, {added: b"mine"}) / "b/large")
    store = fetch.start([LARGE])
    assert store.reverify_pieces(store.pieces_awaiting_audit())
    fetch.fill(fetch.start([LARGE])).verify_and_move_into_place()
    assert contents(fetch.final) == {"b/large": FILES["b/large"], added: b"mine"}


@pytest.mark.parametrize("fetch_missing", [False, True])
def test_a_download_that_was_away_for_a_moment_is_still_its_own(fetch, fetch_missing):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    put(fetch.final, {"my notes": b"mine"}).rename(fetch.out / "old")
    with contextlib.suppress(StoreError):
        fetch.start(fetch_missing=fetch_missing)
    (fetch.out / "old").rename(fetch.final)
    fetch.start().verify_and_move_into_place()
    assert contents(fetch.final) == FILES | {"my notes": b"mine"}


def test_the_record_does_not_claim_another_folder_that_was_given_the_name(fetch):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    fetch.final.rename(fetch.out / "old")
    put(fetch.final, {"other": b"another collection"})
    with pytest.raises(StoreError, match="holds other data"):
        fetch.start()


def test_a_ledger_that_could_not_be_opened_does_not_lock_the_next_attempt_out(fetch, monkeypatch):
    sync, errors = LocalDisk.sync, []

    def full(disk, path):
        if path == fetch.inside("") and fetch.inside("pieces.sqlite").exists():
            raise OSError(errno.ENOSPC, "full")
        sync(disk, path)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="full") as error:
        patch.setattr(LocalDisk, "sync", full)
        fetch.start()
    errors.append(error)  # As in a running download, the error keeps the failed call's variables alive.
    fetch.fill(fetch.destination.open_piece_store(fetch.shared_path.manifest)).verify_and_move_into_place()


@linux_only
def test_proofs_are_served_although_the_last_checkpoint_failed(fetch):
    import resource
    import signal

    store = fetch.fill(fetch.start())
    store.verify_and_move_into_place()
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))  # Every write fails, as on a full disk.
    try:
        fetch.destination.release_lock_and_files()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert fetch.inside("pieces.sqlite-wal").stat().st_size
    assert all(store.read_piece(piece) == fetch.shared_path.read_piece(piece) for piece in store.pieces())


@posix_only  # On Windows, such names are escaped.
def test_a_file_is_saved_although_the_disk_refuses_the_name_of_another_in_its_piece():
    disk, edition = MemoryDisk(), Edition({"answer": b"yes", "question?": b"is it so"})

    def refuse(operation, path):
        if "?" in path.name:
            raise OSError(errno.EINVAL, "invalid name")

    disk.before = refuse
    edition.get(disk, files=[0])
    assert disk.contents(FINAL) == {"answer": b"yes"}


def refuse_question_marks(operation, path):
    if "?" in path.name:
        raise OSError(errno.ENOENT, "this is how exFAT refuses a name")


@posix_only
@pytest.mark.parametrize("name", ["question?", "questions?/first"])
def test_a_file_with_a_refused_name_is_seeded_and_gets_its_name_once_it_can(name):
    disk, edition = MemoryDisk(), Edition({"answer": b"yes", "other": b"no", name: b"is it so"})
    disk.before = refuse_question_marks
    edition.get(disk, files=[0])
    disk.cut_power(Random(0))
    assert edition.get(disk, files=[1]) == []
    assert disk.contents(FINAL) == {"answer": b"yes", "other": b"no"}
    disk.before = None  # The download has been copied to another disk.
    assert edition.get(disk) == []
    assert disk.contents(FINAL) == edition.files


@posix_only
def test_a_selected_file_with_a_refused_name_is_an_error():
    disk, edition = MemoryDisk(), Edition({"answer": b"yes", "question?": b"is it so"})
    disk.before = refuse_question_marks
    with pytest.raises(OSError, match="refuses a name"):
        edition.get(disk, files=[1])


def test_a_repair_goes_on_although_the_replaced_folder_was_emptied(fetch):
    fetch.fill(fetch.start([LARGE])).verify_and_move_into_place()
    rot(put(fetch.final, {"my notes": b"mine"}) / "b/large")
    store = fetch.start([LARGE])
    assert store.reverify_pieces(store.pieces_awaiting_audit())
    shutil.rmtree(fetch.out / ".lanternfish" / "replaced")
    fetch.fill(fetch.start([LARGE])).verify_and_move_into_place()
    assert contents(fetch.final) == {"b/large": FILES["b/large"], "my notes": b"mine"}


def test_a_finished_repair_does_not_let_a_download_claim_a_folder_that_took_its_name(fetch):
    fetch.fill(fetch.start([LARGE])).verify_and_move_into_place()
    rot(fetch.final / "b/large")
    store = fetch.start([LARGE])
    assert store.reverify_pieces(store.pieces_awaiting_audit())
    fetch.fill(store).verify_and_move_into_place()
    fetch.final.rename(fetch.out / "elsewhere")
    store = fetch.start([LARGE])
    store.reverify_pieces(store.pieces_awaiting_audit())
    fetch.fill(store)
    put(fetch.final, {"other": b"another collection"})
    with pytest.raises(StoreError, match="holds other data"):
        store.verify_and_move_into_place()
