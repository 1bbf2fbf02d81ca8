"""Rot is recognised wherever its file is moved or copied, and a mere namesake is not taken for it."""

import contextlib
import os
import shutil
import sqlite3
import threading
import time
from unittest.mock import Mock

import pytest

from lanternfish import system
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library import known_files, links
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions, ShareRequest
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Home, Refused
from lanternfish.store import SharedPath, StoreError
from tests.library.rig import share
from tests.store.rig import edit, put, rot

ROT = "tape changed (while|although) the size and date did not"
CLOCK_TICK_S = 0.02


@pytest.fixture
def library(tmp_path):
    return Library(Home(tmp_path / "home"))


@pytest.fixture
def own(tmp_path, library):
    share(library, folder := put(tmp_path / "own", {"notes": b"notes", "b/tape": b"a tape"}))
    time.sleep(CLOCK_TICK_S)
    return folder


def check(library, path, **options):
    entry = (one := FixityCheck(library, path, FixityCheckOptions(**options))).verify_and_log()
    one.log_unrepaired_files()
    return entry


def set_date(path, date):
    os.utime(path, ns=(date, date))


DATES_OF_COPIES = {
    "kept": lambda date: date,
    "NTFS": lambda date: date - date % 100,
    "tar": lambda date: date - date % 10**9,
    "FAT in summer": lambda date: date + -date % (2 * 10**9) + 3600 * 10**9,
}


@pytest.mark.parametrize("disk", DATES_OF_COPIES)
def test_a_copy_of_a_rotten_file_is_neither_given_out_nor_recorded(tmp_path, library, own, disk):
    rot(own / "b/tape")
    tape = (copy := shutil.copytree(own, tmp_path / "larger/renamed")) / "b/tape"
    shutil.rmtree(own)
    set_date(tape, DATES_OF_COPIES[disk](tape.stat().st_mtime_ns))
    for path in copy, tape, copy.parent:
        with pytest.raises(Refused, match=ROT):
            share(library, path)
        for accept in False, True:
            with pytest.raises(StoreError, match=ROT):
                check(library, path, accept=accept)
    rot(tape)  # This undoes it.
    share(library, copy)


def test_rot_is_recognised_under_a_new_name_in_another_collection(tmp_path, library, own):
    share(library, other := put(tmp_path / "other", {"mine": b"mine"}))
    rot(own.joinpath("b/tape").rename(other / "old tape"))
    share(library, own)
    with pytest.raises(Refused, match=ROT):
        share(library, other)


def test_rot_is_recognised_in_a_copy_of_a_file_that_was_only_checked(tmp_path, library):
    check(library, tape := put(tmp_path / "own", {"tape": b"a tape"}) / "tape")
    time.sleep(CLOCK_TICK_S)
    rot(tape)
    with pytest.raises(Refused, match=ROT):
        share(library, shutil.copytree(tape.parent, tmp_path / "copy"))


def test_a_copy_that_is_edited_is_a_new_file(tmp_path, library, own):
    edit((copy := shutil.copytree(own, tmp_path / "copy")) / "b/tape")
    share(library, copy)
    assert check(library, copy)["intact"]


def test_the_answer_gives_out_just_the_content_that_was_asked_about(tmp_path, library, own):
    def scan(code):
        [id] = library.add_transfers(ShareRequest(str(copy), confirm=code))
        return links.scan_path(library, id, library.database.choices.transfers[id], str(copy))

    rot(tape := (copy := shutil.copytree(own, tmp_path / "copy")) / "b/tape")
    with pytest.raises(Refused, match=ROT) as refusal:
        scan(None)
    rot(tape, 1)
    with pytest.raises(Refused, match=ROT):
        scan(code := str(refusal.value).split()[-1])
    rot(tape, 1)
    assert scan(code).shared_path.manifest.uri == SharedPath.open(copy).manifest.uri
    share(library, shutil.copytree(copy, tmp_path / "third"))


def test_a_first_check_takes_the_answer_too(tmp_path, library, own):
    rot((copy := shutil.copytree(own, tmp_path / "copy")) / "b/tape")
    with pytest.raises(StoreError, match=ROT) as refusal:
        check(library, copy)
    assert check(library, copy, confirm=(str(refusal.value).split()[-1],))["first"]
    assert check(library, copy)["intact"]


@pytest.mark.parametrize("size", [6, PIECE_SIZE + 6])
def test_volumes_that_were_unpacked_together_are_not_copies_of_each_other(tmp_path, library, size):
    volumes = [put(tmp_path / f"volume {n}", {"tape": bytes([n]) * size}) for n in range(3)]
    for volume in volumes:
        set_date(volume / "tape", 10**18)
    for volume in volumes:
        share(library, volume)
    time.sleep(CLOCK_TICK_S)
    for volume in volumes:
        assert check(library, shutil.copytree(volume, tmp_path / "copy" / volume.name))["first"]


def test_namesakes_are_read_once_for_all_the_files_that_have_their_name(tmp_path, library, monkeypatch):
    first, second = (
        put(tmp_path / one, {f"{n}/tape": f"{one}{n:02}".encode() for n in range(30)}) for one in "ab"
    )
    for path in tmp_path.glob("?/*/tape"):
        set_date(path, 10**18)
    time.sleep(CLOCK_TICK_S)
    share(library, first)
    monkeypatch.setattr(known_files, "is_date_of_copy", compare := Mock(wraps=known_files.is_date_of_copy))
    share(library, second)
    assert compare.call_count == 30


def test_a_file_is_noted_although_another_command_is_writing_to_the_index(tmp_path, library, own):
    SharedPath.open(new := put(tmp_path / "new", {"reel": b"a reel"}), library.home.path / "hashes")
    other = sqlite3.connect(library.home.path / "hashes/known.index", check_same_thread=False)
    with contextlib.closing(other):
        [(before,)] = other.execute("SELECT count(*) FROM files")
        other.execute("BEGIN IMMEDIATE")
        (end := threading.Timer(0.2, other.rollback)).start()
        library.known_files.note_hashed(new)
        end.join()
        assert other.execute("SELECT count(*) FROM files").fetchone()[0] > before


def test_a_backup_from_before_the_record_is_recognised_by_its_intact_pieces(tmp_path, library):
    own = put(tmp_path / "own", {"tape": b"t" * (PIECE_SIZE + 6)})
    rot((backup := shutil.copytree(own, tmp_path / "backup")) / "tape")
    share(library, own)
    with pytest.raises(Refused, match=ROT):
        share(library, backup)


@pytest.mark.parametrize("fault", ["lost", "all caches lost", "cut short", "garbled", "unwritable"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_fault_of_the_index_changes_no_answer(tmp_path, library, own, monkeypatch, fault, is_restarted):
    def open_unless_index(path, **options):
        if path == index:
            raise sqlite3.OperationalError("disk I/O error")
        return open_database(path, **options)

    index, open_database = library.home.path / "hashes/known.index", system.open_sqlite_database
    stored, root = index.read_bytes(), SharedPath.open(own / "notes").manifest.files[0].root[:8]
    match fault:
        case "lost":
            index.unlink()
        case "all caches lost":
            shutil.rmtree(index.parent)
        case "cut short":
            index.write_bytes(stored[: len(stored) // 2])
        case "garbled":
            assert root in stored
            index.write_bytes(stored.replace(root, bytes(len(root))))
        case "unwritable":
            monkeypatch.setattr(system, "open_sqlite_database", open_unless_index)
    library = Library(library.home) if is_restarted else library
    rot((copy := shutil.copytree(own, tmp_path / "copy")) / "b/tape")
    with pytest.raises(Refused, match=ROT) as refusal:
        share(library, copy)
    assert "notes" not in str(refusal.value)
