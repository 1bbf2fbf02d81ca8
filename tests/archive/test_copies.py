"""Tests that a mirror deletes only its own copies, at whatever point the power is cut."""

from itertools import count
from pathlib import Path
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lab.world import Original
from lanternfish.archive.copies import MirrorFolder, mirrored_copy_folder
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.store import DownloadDestination, SharedPath, StoreError

FOLDER = Path("/mirror")
CATALOGUE, OTHER_CATALOGUE = CatalogueUri(bytes(32)), CatalogueUri(b"x" * 32)
MAPS = Original.make("maps", [40_000, 5, 7])
PLACE = mirrored_copy_folder(MAPS.uri, FOLDER)


class PowerCut(Exception):
    pass


def save(destination):
    disk = MemoryDisk()
    disk.put(FOLDER / MAPS.name, MAPS.files)
    source = SharedPath.open(FOLDER / MAPS.name, None, disk=disk)
    store = destination.open_piece_store(source.manifest)
    store.write_pieces({piece: source.read_piece(piece) for piece in range(source.manifest.piece_count)})
    store.verify_and_move_into_place()
    destination.close()


def mirrored():
    disk = MemoryDisk()
    copies = MirrorFolder(disk, FOLDER, CATALOGUE)
    save(copies.open_copy(MAPS.uri))
    return disk, copies


def drop(copies):
    copies.mark_for_deletion(MAPS.uri)
    copies.delete_marked_copy(MAPS.uri)


def test_its_own_copy_is_found_even_when_unlisted_and_leaves_nothing_behind():
    disk, copies = mirrored()
    [(uri, copy)] = copies.list_copies({}).items()
    assert (uri, copy.whole, copy.ours) == (MAPS.uri, True, True) and copy.size > 40_012
    drop(copies)
    assert not disk.stat(PLACE) and not disk.contents(FOLDER)


def test_a_copy_that_was_there_first_or_is_another_mirrors_is_counted_and_never_deleted():
    theirs, _ = mirrored()
    persons = MemoryDisk()
    save(DownloadDestination(MAPS.uri, PLACE, disk=persons))
    for disk in theirs, persons:
        copies = MirrorFolder(disk, FOLDER, OTHER_CATALOGUE)
        copies.open_copy(MAPS.uri).close()
        assert not copies.list_copies({MAPS.uri: 1})[MAPS.uri].ours and not copies.list_copies({})
        with pytest.raises(StoreError):
            drop(copies)
        assert disk.contents(PLACE / MAPS.name) == MAPS.files


@pytest.mark.parametrize("withdrawn", [False, True])
def test_a_copy_that_another_mirror_has_come_to_serve_is_never_deleted(withdrawn):
    disk, copies = mirrored()
    if withdrawn:
        copies.mark_for_deletion(MAPS.uri)
    MirrorFolder(disk, FOLDER, OTHER_CATALOGUE).open_copy(MAPS.uri).close()
    with pytest.raises(StoreError):
        copies.delete_marked_copy(MAPS.uri) if withdrawn else drop(copies)
    assert not copies.list_copies({})[MAPS.uri].ours
    assert disk.contents(PLACE / MAPS.name) == MAPS.files


def test_a_copy_that_was_withdrawn_when_the_power_failed_comes_back():
    disk, copies = mirrored()
    copies.mark_for_deletion(MAPS.uri)
    disk.cut_power(Random(0))
    assert copies.list_copies({})[MAPS.uri].ours
    assert disk.contents(PLACE / MAPS.name) == MAPS.files


@pytest.mark.parametrize("edit", [b"rewritten", b"x" * 40_000], ids=["resized", "in place"])
def test_what_a_person_added_or_rewrote_stays(edit):
    disk, copies = mirrored()
    theirs = {"notes.txt": b"mine", next(iter(MAPS.files)): edit}
    disk.put(PLACE / MAPS.name, theirs)
    drop(copies)
    assert disk.contents(PLACE / MAPS.name) == theirs


def test_a_copy_that_another_command_is_using_is_left_whole():
    disk, copies = mirrored()
    other = DownloadDestination(MAPS.uri, PLACE, disk=disk)
    with pytest.raises((OSError, StoreError)):
        drop(copies)
    assert copies.list_copies({})[MAPS.uri].ours
    other.close()
    assert disk.contents(PLACE / MAPS.name) == MAPS.files


@pytest.mark.parametrize("seed", range(10))
def test_after_a_power_cut_a_copy_is_whole_or_gone(seed):
    for steps in count():
        disk, copies = mirrored()
        left = iter(range(steps, -1, -1))

        def cut(operation, path, left=left):
            if not next(left, 0):
                raise PowerCut

        disk.before = cut
        try:
            drop(copies)
            return
        except PowerCut:
            disk.before = None
            disk.cut_power(Random(seed))
        if copies.list_copies({}):
            assert disk.contents(PLACE / MAPS.name) == MAPS.files
        else:
            assert not disk.stat(PLACE) and disk.list_folder(FOLDER) == [".mirror"]


def test_a_withdrawn_copy_is_not_whole_even_to_a_mount_that_follows_its_folder():
    disk, copies = mirrored()
    copies.mark_for_deletion(MAPS.uri)
    assert disk.contents(PLACE.with_suffix(".withdrawn") / MAPS.name).keys() < MAPS.files.keys()
    copies.cancel_deletion(MAPS.uri)
    assert disk.contents(PLACE / MAPS.name) == MAPS.files


def test_a_copy_is_counted_whatever_its_files_are_named():
    disk, copies = mirrored()
    disk.make_folder(hidden := PLACE / MAPS.name / ".lanternfish")
    for name in MAPS.files:
        disk.rename(PLACE / MAPS.name / name, hidden / Path(name).name)
    assert copies.list_copies({})[MAPS.uri].size > 40_012


def test_a_copy_that_has_only_a_manifest_is_deleted_once_its_download_has_stopped():
    source, disk = MemoryDisk(), MemoryDisk()
    source.put(FOLDER / MAPS.name, MAPS.files)
    copies = MirrorFolder(disk, FOLDER, CATALOGUE)
    destination = copies.open_copy(MAPS.uri)
    destination.open_piece_store(SharedPath.open(FOLDER / MAPS.name, None, disk=source).manifest)
    assert not copies.list_copies({}) and destination.stored_manifest()
    destination.close()
    assert not copies.list_copies({}) and not disk.contents(PLACE)


def test_replaced_files_that_cannot_be_read_are_not_counted_and_stop_nothing(monkeypatch):
    def list_unless_replaced(folder):
        if folder.name == "replaced":
            raise PermissionError
        return list_folder(folder)

    disk, copies = mirrored()
    disk.put(PLACE / ".lanternfish/replaced", {"map": b"rotten"})
    assert copies.measure_replaced_files() == 6
    list_folder = disk.list_folder
    monkeypatch.setattr(disk, "list_folder", list_unless_replaced)
    monkeypatch.setattr(disk, "permits", lambda folder, writing: folder.name != "replaced")
    assert copies.measure_replaced_files() == 0
    save(copies.open_copy(MAPS.uri))


def dropped_after_a_repair():
    disk, copies = mirrored()
    disk.make_folder(replaced := PLACE / ".lanternfish" / "replaced")
    disk.write(replaced / "damaged", 0, b"rotten", 6)
    drop(copies)
    return disk, copies


def test_the_damaged_files_of_a_deleted_copy_count_only_against_its_own_mirror():
    disk, copies = dropped_after_a_repair()
    assert copies.measure_replaced_files() == 6
    assert MirrorFolder(disk, FOLDER, OTHER_CATALOGUE).measure_replaced_files() == 0


def test_a_copy_that_is_fetched_again_after_a_repair_can_be_deleted_again():
    disk, copies = dropped_after_a_repair()
    save(copies.open_copy(MAPS.uri))
    assert copies.list_copies({MAPS.uri: 1})[MAPS.uri].ours
    drop(copies)
    assert [*disk.contents(PLACE).values()] == [b"rotten"] and copies.measure_replaced_files() == 6


def test_mirrors_that_hold_a_collection_in_turn_each_count_only_their_own_damaged_files():
    disk, first = dropped_after_a_repair()
    second = MirrorFolder(disk, FOLDER, OTHER_CATALOGUE)
    save(second.open_copy(MAPS.uri))
    assert (first.measure_replaced_files(), second.measure_replaced_files()) == (6, 0)
    disk.put(PLACE / ".lanternfish/replaced", {"later/map": b"rot"})
    assert (first.measure_replaced_files(), second.measure_replaced_files()) == (6, 3)
    drop(second)
    assert (first.measure_replaced_files(), second.measure_replaced_files()) == (6, 3)
