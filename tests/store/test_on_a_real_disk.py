import errno
import os
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path
from random import Random

import pytest

from lanternfish.manifest import PIECE_SIZE, verify_piece
from lanternfish.store import (
    DamagedPiecesError,
    LocalDisk,
    SharedPath,
    StoreError,
    download_saved_at_path,
)
from tests.store.rig import FILES, Fetch, contents, edit, link, linux_only, posix_only, put, rot


@pytest.mark.parametrize("files", [FILES, {"": b""}, {"": b"x"}, {"a/b": b""}, {"maps": b"x"}], ids=len)
def test_nothing_is_in_view_until_it_is_published(tmp_path, files):
    fetch = Fetch(tmp_path, files)
    store = fetch.fill(fetch.start())
    assert not fetch.final.exists()
    assert contents(store.verify_and_move_into_place()) == files
    assert contents(fetch.start().verify_and_move_into_place()) == files
    assert download_saved_at_path(fetch.final).manifest.uri == fetch.shared_path.manifest.uri
    fetch.destination.discard_partial_data()
    assert contents(download_saved_at_path(fetch.final).path) == files


def test_an_unfinished_download_cannot_be_published(fetch):
    with pytest.raises(DamagedPiecesError) as error:
        fetch.fill(fetch.start(), [0, 1, 3, 4, 5]).verify_and_move_into_place()
    assert error.value.pieces == [2]
    assert not fetch.final.exists()


def test_a_restart_reads_no_content_and_can_serve_at_once(fetch):
    class Watched(LocalDisk):
        def read(self, path, offset, size):
            names.add(path.name)
            return super().read(path, offset, size)

    names = set()
    fetch.fill(fetch.start(), [0, 2])
    store = fetch.start(disk=Watched())
    assert fetch.destination.stored_manifest().encoded == fetch.shared_path.manifest.encoded
    assert names == {"format", "manifest", "dates"}
    assert store.pieces_awaiting_audit() == sorted(store.pieces()) == [0, 2]
    assert store.read_piece(2) == fetch.shared_path.read_piece(2)


def test_only_the_chosen_files_appear(fetch):
    assert contents(fetch.fill(fetch.start([0, 2])).verify_and_move_into_place()) == {
        "a": FILES["a"],
        "b/empty": b"",
    }
    assert contents(fetch.fill(fetch.start()).verify_and_move_into_place()) == FILES


@pytest.mark.parametrize("saved", [False, True])
@pytest.mark.parametrize(
    ("harm", "lost"),
    [
        (lambda path: rot(path, PIECE_SIZE), [2]),
        (lambda path: os.truncate(path, 2 * PIECE_SIZE + 5), [3, 4]),
        (lambda path: os.truncate(path, 9 * PIECE_SIZE), [4]),
        (Path.unlink, [1, 2, 3, 4]),
    ],
)
def test_damage_while_it_was_down_costs_only_those_pieces(fetch, saved, harm, lost):
    store = fetch.fill(fetch.start())
    harm((store.verify_and_move_into_place() if saved else fetch.inside("draft")) / "b/large")
    store = fetch.start(repair=True)
    with pytest.raises(DamagedPiecesError) as error:
        store.verify_and_move_into_place()
    assert error.value.pieces == lost
    assert not (fetch.final / "b/large").exists()
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


def test_a_damaged_small_file_leaves_view_without_its_neighbours(fetch):
    store = fetch.fill(fetch.start())
    rot(store.verify_and_move_into_place() / "b/c", 0)
    with pytest.raises(DamagedPiecesError):
        store.read_piece(0)
    store.drop_damaged_pieces(0)
    assert contents(fetch.final).keys() == FILES.keys() - {"b/c"}
    assert contents(fetch.fill(fetch.start()).verify_and_move_into_place()) == FILES


def test_a_draft_deleted_during_the_download_is_not_published_with_holes(fetch):
    store = fetch.fill(fetch.start(), [0, 1])
    fetch.inside("draft/b/large").unlink()
    fetch.inside("draft/a").unlink()
    with pytest.raises(DamagedPiecesError) as error:
        fetch.fill(store).verify_and_move_into_place()
    assert error.value.pieces == [0, 1]


@pytest.mark.parametrize("name", ["pieces.sqlite", "manifest"])
def test_damaged_records_cost_time_and_never_a_wrong_file(tmp_path, name):
    random = Random(1)
    for trial in range(40):
        fetch = Fetch(tmp_path / str(trial))
        fetch.fill(fetch.start(), [0, 1, 2])
        fetch.destination.close()
        record = bytearray(fetch.inside(name).read_bytes())
        for at in random.sample([at for at, byte in enumerate(record) if byte], 3):
            record[at] = random.randrange(256)
        fetch.inside(name).write_bytes(record)
        store = fetch.start()
        store.reverify_pieces(store.pieces_awaiting_audit())
        assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
        fetch.destination.close()


@pytest.mark.parametrize(
    "other",
    [{"": b"a file"}, {"notes": b"mine"}, {"a": b"0123456789"}, {"a": b"short"}, {"b": b""}, {"a/b": b""}],
    ids=str,
)
@pytest.mark.parametrize("late", [False, True])
def test_other_data_is_refused_and_left_alone(fetch, other, late):
    store = fetch.fill(fetch.start()) if late else None
    put(fetch.final, other)
    with pytest.raises(StoreError, match="holds other data"):
        store.verify_and_move_into_place() if store else fetch.start()
    fetch.destination.close()
    assert contents(fetch.final) == other
    assert late or os.listdir(fetch.out) == ["maps"]


@pytest.mark.parametrize("name", ["", "b"])
def test_a_symbolic_link_in_the_destination_is_not_followed(fetch, tmp_path, name):
    (tmp_path / "elsewhere").mkdir()
    (fetch.final / name).parent.mkdir(parents=True)
    link(fetch.final / name, tmp_path / "elsewhere")
    with pytest.raises(StoreError):
        fetch.start()


def test_a_saved_file_that_someone_edited_is_not_overwritten_unasked(fetch):
    put(fetch.fill(fetch.start()).verify_and_move_into_place(), {"a": b"my corrections"})
    with pytest.raises(StoreError):
        fetch.start()


def test_each_rotten_version_is_set_aside_before_it_is_mended(fetch):
    fetch.fill(fetch.start()).verify_and_move_into_place()
    copies, versions = [], []
    for offset in range(2):
        rot(fetch.final / "a", offset)
        versions.append((fetch.final / "a").read_bytes())
        store = fetch.start()
        store.reverify_pieces(store.pieces_awaiting_audit())
        assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
        copies += store.set_aside
    assert [copy.read_bytes() for copy in copies] == versions


@pytest.mark.parametrize("name", ["a", "b/large"])
def test_an_edit_that_keeps_the_size_is_undone_neither_by_seeding_nor_by_a_restart(fetch, name):
    store = fetch.fill(fetch.start())
    edit(store.verify_and_move_into_place() / name)
    edited = contents(fetch.final)
    for step in lambda: store.drop_damaged_pieces(*store.pieces()), fetch.start:
        with pytest.raises(StoreError, match="has changed since it was saved"):
            step()
        assert contents(fetch.final) == edited


def test_rot_is_still_recognised_in_a_copy_whose_dates_all_changed(fetch):
    os.utime(fetch.fill(fetch.start()).verify_and_move_into_place() / "a", ns=(1, 1))
    fetch.start().verify_and_move_into_place()
    rot(fetch.final / "a")
    store = fetch.start()
    assert store.reverify_pieces(store.pieces_awaiting_audit())


def test_a_folder_that_cannot_be_changed_does_not_fill_the_disk_with_copies(fetch):
    # Simulate the permission errors, because the tests may run as root, which ignores permissions.
    class Guarded(LocalDisk):
        def rename(self, old, new):
            if locked and old.is_relative_to(fetch.final):
                raise PermissionError(errno.EACCES, "Permission denied")
            super().rename(old, new)

    rot(fetch.fill(fetch.start()).verify_and_move_into_place() / "b/large")
    store, locked = fetch.start(disk=Guarded()), True
    for _ in range(3):
        with pytest.raises(PermissionError):
            store.reverify_pieces(store.pieces_awaiting_audit())
    locked = False
    store.reverify_pieces(store.pieces_awaiting_audit())
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
    assert len(contents(fetch.out / ".lanternfish/replaced")) == 1


def test_a_read_only_file_can_be_mended(fetch):
    rot(path := fetch.fill(fetch.start()).verify_and_move_into_place() / "b/large")
    path.chmod(0o444)
    store = fetch.start()
    store.reverify_pieces(store.pieces_awaiting_audit())
    assert fetch.inside("draft/b/large").stat().st_mode & 0o777 == (
        0o666 if sys.platform == "win32" else 0o644
    )


@pytest.mark.parametrize("make", [lambda path: put(path, {"thesis": b"x"}), lambda path: link(path, "d")])
def test_what_takes_a_saved_file_s_place_while_we_seed_is_left_there(fetch, make):
    store = fetch.fill(fetch.start())
    (path := store.verify_and_move_into_place() / "a").unlink()
    make(path)
    with pytest.raises(DamagedPiecesError):
        store.read_piece(0)
    with pytest.raises(StoreError, match="holds other data"):
        store.drop_damaged_pieces(0)
    assert os.path.lexists(path)


def test_additions_to_a_saved_folder_are_let_be(fetch):
    put(fetch.fill(fetch.start()).verify_and_move_into_place(), {".DS_Store": b"x"})
    assert contents(fetch.start().verify_and_move_into_place()) == FILES | {".DS_Store": b"x"}


def test_a_copy_that_is_there_already_is_adopted(fetch):
    put(fetch.final, {name: FILES[name] for name in ("a", "b/large")})
    store = fetch.start()
    assert store.pieces() == {1, 2, 3, 4}
    assert store.read_piece(3) == fetch.shared_path.read_piece(3)
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


def test_a_second_process_is_refused_until_the_first_is_killed(fetch):
    program = (
        "import sys, pathlib, lanternfish.manifest as m, lanternfish.store as s;"
        "held = s.DownloadDestination(m.ShareUri.parse(sys.argv[1]), pathlib.Path(sys.argv[2]));"
        "print(flush=True); input()"
    )
    command = [sys.executable, "-c", program, str(fetch.shared_path.manifest.uri), fetch.out]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as first:
        first.stdout.readline()
        with pytest.raises(StoreError, match="already being fetched"):
            fetch.start()
        first.kill()
    fetch.start()


@posix_only  # Only POSIX systems can rename a folder while a file in it is open.
def test_a_vanished_disk_is_waited_for_and_nothing_is_written_in_its_place(fetch, tmp_path):
    store = fetch.fill(fetch.start(), [0, 1])
    fetch.out.rename(tmp_path / "unplugged")
    for call in (
        lambda: fetch.fill(store),
        lambda: store.read_piece(0),
        lambda: store.reverify_pieces([0, 1]),
        store.verify_and_move_into_place,
    ):
        with pytest.raises(OSError, match="has gone"):
            call()
    assert not fetch.out.exists()
    (tmp_path / "unplugged").rename(fetch.out)
    assert store.pieces() == {0, 1}
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


@pytest.mark.parametrize(("room", "piece"), [(PIECE_SIZE + 100, 2), (100, 5)], ids=["content", "ledger"])
def test_a_disk_with_no_room_loses_nothing(fetch, room, piece):
    resource = pytest.importorskip("resource")
    store = fetch.fill(fetch.start(), [0, 1])
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, limits[1]))
    try:
        with pytest.raises(OSError) as error:
            fetch.fill(store, [piece])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert error.value.errno in (errno.EFBIG, errno.EIO, errno.ENOSPC)
    assert store.pieces() == {0, 1}
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES


def test_a_read_that_meets_a_rename_still_succeeds(fetch):
    class Overtaken(LocalDisk):
        def read(self, path, offset, size):
            if "draft" in path.parts and overtaker.ident is None:
                overtaker.start()
                overtaker.join()
            return super().read(path, offset, size)

    store = fetch.fill(fetch.start(disk=Overtaken()))
    overtaker = threading.Thread(target=store.verify_and_move_into_place)
    assert store.read_piece(1) == fetch.shared_path.read_piece(1)
    assert fetch.final.exists()


def test_a_rotted_shared_path_keeps_its_link_and_serves_the_rest(fetch, tmp_path):
    root, cache = fetch.shared_path.path, tmp_path / "home/hashes"
    SharedPath.open(root, cache)
    rot(root / "b/large", PIECE_SIZE)
    (root / "b/large").chmod(0o444)
    shared_path = SharedPath.open(root, cache)
    assert shared_path.manifest.uri == fetch.shared_path.manifest.uri
    with pytest.raises(DamagedPiecesError):
        shared_path.read_piece(2)
    assert all(
        verify_piece(shared_path.manifest, piece, shared_path.read_piece(piece)) == []
        for piece in shared_path.pieces() - {2}
    )
    (root / "b/large").chmod(0o644)
    shutil.rmtree(root)
    with pytest.raises(OSError, match="has gone"):
        shared_path.read_piece(0)


def test_an_edit_changes_the_link_and_a_rotted_cache_does_not(fetch, tmp_path):
    root, cache = fetch.shared_path.path, tmp_path / "hashes"
    SharedPath.open(root, cache)
    rot(next(cache.iterdir()), -1)
    assert SharedPath.open(root, cache).manifest.uri == fetch.shared_path.manifest.uri
    (root / "a").write_bytes(b"0123456789")
    os.utime(root / "a", ns=(1, 1))
    assert (
        SharedPath.open(root, cache).manifest.uri
        == SharedPath.open(root).manifest.uri
        != fetch.shared_path.manifest.uri
    )


@pytest.mark.parametrize(
    ("spoil", "reason"),
    [
        (shutil.rmtree, "does not exist"),
        (lambda root: [path.unlink() for path in root.rglob("*") if path.is_file()], "holds no files"),
        (lambda root: link(root / "key", "/etc/passwd"), "is a link"),
        pytest.param(lambda root: os.mkfifo(root / "pipe"), "is a link or a device", marks=posix_only),
        pytest.param(lambda root: (root / "A").touch(), "ignore case", marks=linux_only),
        pytest.param(lambda root: (root / os.fsdecode(b"caf\xe9")).touch(), "not UTF-8", marks=linux_only),
    ],
)
def test_what_cannot_be_shared_is_explained(fetch, spoil, reason):
    spoil(fetch.shared_path.path)
    with pytest.raises(StoreError, match=reason):
        SharedPath.open(fetch.shared_path.path)


@pytest.mark.parametrize("at", [0, 3, 17, 21, 39, 40])
def test_rot_in_any_piece_of_this_run_is_found_before_it_is_published(tmp_path, at):
    fetch = Fetch(tmp_path, files := {"": Random(0).randbytes(40 * PIECE_SIZE + 1)})
    store = fetch.fill(fetch.fill(fetch.start(), [3, 20, 21]))
    rot(fetch.inside("draft"), at * PIECE_SIZE)
    with pytest.raises(DamagedPiecesError) as error:
        store.verify_and_move_into_place()
    assert error.value.pieces == [at]
    assert contents(fetch.fill(store).verify_and_move_into_place()) == files
    fetch.destination.close()


def test_discarding_leaves_only_the_pieces_of_saved_files(fetch):
    (store := fetch.fill(fetch.start([0]))).verify_and_move_into_place()
    saved = store.pieces()
    fetch.fill(fetch.start())
    fetch.destination.discard_partial_data()
    assert fetch.start().pieces() == saved
