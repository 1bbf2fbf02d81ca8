"""Kills a command, or fails one call, at every disk operation, including reads. Another command follows.

Afterwards the folder must be exactly one edition plus the person's own files, nothing may have been lost, and
what each command reported must be true. The files are real, so that `verify` runs as it does for a user.
"""

import contextlib
import errno
import itertools
import re
import shutil
from pathlib import Path
from random import Random

import pytest

from lanternfish.archive.copies import MirrorFolder, UnfinishedDeletionError
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.check_logs import fixity_check_passed
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Home
from lanternfish.store import (
    LOCAL_DISK,
    DamagedPiecesError,
    DownloadDestination,
    LocalDisk,
    StoreError,
    download_saved_at_path,
)
from tests.store.rig import Stopped, contents, put, rot
from tests.store.test_editions import Edition

SAME = {"kept": b"kept", "b/tape": Random(0).randbytes(PIECE_SIZE + 1)}
ONE, THREE = (Edition(SAME | {"edition": number}) for number in (b"1", b"3"))
TWO = Edition(SAME | {"edition": b"2", "new": b"new", "unwanted": b"unwanted"})
NEW = [index for index, file in enumerate(TWO.manifest.files) if file.path == ("new",)]
NOTES = {"b/my notes": b"a year's work"}
OPERATIONS = [
    "stat",
    "list_folder",
    "examine",
    "read",
    "write",
    "sync",
    "make_folder",
    "rename",
    "exchange",
    "remove",
    "lock",
    "open_database",
]


class Faults:
    """Fails one disk operation with an I/O error, or kills the command there, so that no later one runs."""

    def __init__(self, monkeypatch, kills: bool, can_exchange: bool = True) -> None:
        self._kills, self._left, self._root = kills, None, Path()
        self._held = contextlib.ExitStack()  # What the system releases when the command's process ends.
        open_database, lock = LocalDisk.open_database, LocalDisk.lock

        def open_unsynced(disk, path):
            database = self._held.enter_context(contextlib.closing(open_database(disk, path)))
            database.execute("PRAGMA synchronous = OFF")
            return database

        # No power is cut here, so syncing would only cost time.
        monkeypatch.setattr(LocalDisk, "sync", lambda *_: None)
        monkeypatch.setattr(LocalDisk, "open_database", open_unsynced)
        monkeypatch.setattr(LocalDisk, "lock", lambda disk, path: self._held.callback(lock(disk, path)))
        if not can_exchange:
            monkeypatch.setattr(LocalDisk, "exchange", lambda *_: False)
        for name in OPERATIONS:
            monkeypatch.setattr(LocalDisk, name, self._counted(name, getattr(LocalDisk, name)))

    def _counted(self, name, operation):
        # A kill before an operation that changes nothing is the same as a kill before the next one.
        is_counted = not (self._kills and name in ("stat", "list_folder", "examine", "read"))

        def call(disk, path, *arguments):
            if self._left is not None and is_counted and path.is_relative_to(self._root):
                self._left -= 1
                if self._kills and self._left < 0:
                    raise Stopped
                if self._left == -1:
                    raise OSError(errno.EIO, "injected", str(path))
            return operation(disk, path, *arguments)

        return call

    def at_each_operation(self, template: Path, room: Path, command):
        """Runs `command` on a new copy of `template` for each operation. Yields its result, or its error."""
        for step in itertools.count():
            shutil.rmtree(room, ignore_errors=True)
            shutil.copytree(template, room)
            self._left, self._root = step, room
            try:
                outcome = command()
            except (Stopped, OSError, StoreError, DamagedPiecesError) as error:
                outcome = error
            was_reached, self._left = self._left < 0, None
            self._held.close()
            yield outcome
            if not was_reached:
                assert step > 10 and not isinstance(outcome, BaseException)
                return


def fetch(destination, edition, files=None) -> bool:
    with contextlib.closing(destination):
        store = destination.open_piece_store(edition.manifest, files)
        store.reverify_pieces(store.pieces_awaiting_audit())
        lacking = store.wanted_pieces() - store.pieces()
        store.write_pieces({piece: edition.source.read_piece(piece) for piece in lacking})
        store.verify_and_move_into_place()
    return True


def get(room, edition, files=None, replace=None) -> bool:
    return fetch(DownloadDestination(edition.manifest.uri, room, replace=replace), edition, files)


def verify(library, path, **options) -> bool:
    """Returns whether `verify` would exit with 0."""
    check = FixityCheck(library, path, FixityCheckOptions(**options))
    entries = [check.verify_and_log()]
    for source, _ in check.repair_attempts():
        if repair := check.prepare_repair(source):
            [edition] = [one for one in (ONE, TWO, THREE) if one.manifest.uri == source.manifest.uri]
            fetch(repair.open_scratch_destination(), edition, repair.files)
        check.finish_repair(source, repair)
    entries += filter(None, [check.log_repair(), check.log_unrepaired_files()])
    return fixity_check_passed(entries[-1])


def state_of(room):
    """Describes all that is on disk, apart from dates. Most faults leave the same as the one before."""
    return {
        re.sub(r"[-0-9]+T[.0-9]+Z", "", path.relative_to(room).as_posix()): path.is_dir()
        or path.name.startswith(("dates", "pieces.sqlite"))
        or path.read_bytes()
        for path in room.rglob("*")
    } | {"ledgers": sorted(path.read_bytes() for path in room.rglob("pieces.sqlite"))}


def without(files, name):
    return {other: content for other, content in files.items() if other != name}


# An I/O error has several times as many places to strike, so those cases take longer.
FAULTS = pytest.mark.parametrize(
    "kills", [pytest.param(True, id="kill"), pytest.param(False, id="error", marks=pytest.mark.slow)]
)


@FAULTS
@pytest.mark.parametrize(
    ("story", "can_exchange"),
    [
        ("download", True),
        ("download --only", True),
        *itertools.product(["update", "update --only", "repair"], [True, False]),
    ],
)
def test_a_fault_at_every_operation(tmp_path, monkeypatch, story, can_exchange, kills):
    faults, library = Faults(monkeypatch, kills, can_exchange), Library(Home(tmp_path / "home"))
    template, room, folder = tmp_path / "template", tmp_path / "room", tmp_path / "room" / "maps"
    template.mkdir()
    if own := {} if story.startswith("download") else NOTES:
        get(template, ONE)
        put(template / "maps", own)
    if story == "repair":
        rot(template / "maps" / "b/tape")
    before = contents(template / "maps")
    command, wanted = {
        "download": (lambda: get(room, TWO), TWO.files),
        "download --only": (lambda: get(room, TWO, [0, *NEW]), {"b/tape": SAME["b/tape"], "new": b"new"}),
        "update": (lambda: get(room, TWO, replace="maps"), TWO.files),
        "update --only": (lambda: get(room, TWO, NEW, "maps"), without(TWO.files, "unwanted")),
        "repair": (lambda: verify(library, folder), ONE.files),
    }[story]

    def the_same_command():
        assert command() and contents(folder) == wanted | own

    def another_edition():
        assert get(room, THREE, replace="maps") and contents(folder) == THREE.files | own

    def a_check():
        if own or contents(folder):
            assert verify(library, folder)
            record = download_saved_at_path(folder)
            recorded = {"/".join(record.manifest.files[file].path) for file in record.files}
            edition = ONE if record.manifest.uri == ONE.manifest.uri else TWO
            assert contents(folder) == {name: edition.files[name] for name in recorded} | own
            assert not own or recorded in (ONE.files.keys(), wanted.keys())

    seen = []
    for outcome in faults.at_each_operation(template, room, command):
        assert outcome is not True or contents(folder) == wanted | own
        assert not can_exchange or without(before, "b/my notes").keys() <= contents(folder).keys()
        if (state := state_of(room)) in seen:
            continue
        seen.append(state)
        left = room.rename(tmp_path / "left")
        for follow in the_same_command, another_edition, a_check:
            shutil.copytree(left, room)
            follow()
            assert {*before.values()} <= {*contents(room).values()}
            shutil.rmtree(room)
        shutil.rmtree(left)


@FAULTS
def test_a_fault_at_every_operation_of_a_mirrors_deletion(tmp_path, monkeypatch, kills):
    faults, uri, room = Faults(monkeypatch, kills), ONE.manifest.uri, tmp_path / "room"
    template = MirrorFolder(LOCAL_DISK, tmp_path / "template", CatalogueUri(bytes(32)))
    fetch(template.open_copy(uri), ONE)
    put(template.folder_of_copy(uri) / "maps", NOTES)
    copies = MirrorFolder(LOCAL_DISK, room, CatalogueUri(bytes(32)))
    folder = copies.folder_of_copy(uri) / "maps"

    def delete():
        copies.mark_for_deletion(uri)
        copies.delete_marked_copy(uri)

    for outcome in faults.at_each_operation(tmp_path / "template", room, delete):
        is_listed = uri in copies.list_copies({})
        assert contents(folder) == (ONE.files if is_listed else {}) | NOTES
        if not isinstance(outcome, Stopped):  # The mirror says that it kept the copy after any other error.
            assert is_listed == (outcome is not None and not isinstance(outcome, UnfinishedDeletionError))
