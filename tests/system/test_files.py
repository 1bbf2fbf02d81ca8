"""What every system must do alike, and then what only one of them has to."""

import contextlib
import errno
import os
import stat
import sys
import threading
import time
from functools import partial
from types import SimpleNamespace

import pytest

from lanternfish import system
from lanternfish.archive import fixity
from lanternfish.runtime import ControlServer, Home, call_api_method, running_command_statuses
from lanternfish.store import LOCAL_DISK, SharedPath, download_saved_at_path
from lanternfish.system.sockets import ControlChannelListener, monotonic
from tests.store.rig import FILES, Fetch, contents, linux_only, posix_only, put, rot

on_windows = pytest.mark.skipif(sys.platform != "win32", reason="only Windows does this")


def test_a_key_can_be_made_on_a_disk_without_hard_links(tmp_path, monkeypatch):
    def refuse(*_):
        raise PermissionError(errno.EPERM, "not permitted")

    monkeypatch.setattr(os, "link", refuse)
    secret = Home(tmp_path).load_or_create_secret("relay")
    with pytest.raises(FileExistsError):
        system.rename_exclusively(put(tmp_path, {"draft": b"later"}) / "draft", tmp_path / "relay.key")
    assert Home(tmp_path).load_or_create_secret("relay") == secret


def refusing(code):
    def refuse(*_):
        raise OSError(code, os.strerror(code))

    return refuse


@posix_only
@pytest.mark.parametrize("code", [errno.EINVAL, errno.ENOTSUP])
def test_a_download_is_saved_and_repaired_without_folder_syncs_or_permissions(tmp_path, monkeypatch, code):
    def fsync(descriptor, real=os.fsync):
        (refusing(code) if stat.S_ISDIR(os.fstat(descriptor).st_mode) else real)(descriptor)

    fetch = Fetch(tmp_path)
    monkeypatch.setattr(os, "fsync", fsync)
    rot(file := fetch.fill(fetch.start()).verify_and_move_into_place() / "b/large")
    file.chmod(0o700)
    monkeypatch.setattr(os, "chmod", refusing(errno.EPERM))
    assert (store := fetch.start()).reverify_pieces(store.pieces_awaiting_audit())
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
    fetch.destination.close()


@linux_only
@pytest.mark.parametrize(
    ("call", "code", "lack"), [("os.fsync", errno.EINVAL, "sync"), ("fcntl.flock", errno.ENOLCK, "lock")]
)
def test_an_operation_that_a_download_needs_is_named_with_the_path(tmp_path, monkeypatch, call, code, lack):
    fetch = Fetch(tmp_path)
    monkeypatch.setattr(call, refusing(code))
    with pytest.raises(OSError, match=f"its disk cannot {lack} files") as error:
        fetch.start()
    assert error.value.filename.startswith(str(fetch.out)) and error.value.errno == errno.ENOTSUP
    if fetch.destination:
        fetch.destination.close()


def test_a_rename_replaces_nothing_unless_it_is_told_to(tmp_path):
    put(tmp_path, {"old": b"1", "new": b"2"})
    with pytest.raises(FileExistsError):
        system.rename_without_replacing(tmp_path / "old", tmp_path / "new")
    system.rename_replacing(tmp_path / "old", tmp_path / "new")
    assert contents(tmp_path) == {"new": b"1"}


def test_writes_leave_holes_cut_off_the_rest_and_translate_nothing(tmp_path):
    system.write_file_at_offset(path := tmp_path / "file", 3, b"\n\x1a\r\nxyz", 99)
    system.write_file_at_offset(path, 7, memoryview(b"!"), 8)
    assert system.read_file_at_offset(path, 1, 99) == b"\0\0\n\x1a\r\n!"
    assert system.read_file_at_offset(path, 1 << 40, 1) == b""


def test_errors_have_the_numbers_that_the_store_goes_by(tmp_path):
    for path, number in (tmp_path, errno.EISDIR), (tmp_path / "no/such", errno.ENOENT):
        with pytest.raises(OSError) as error:
            system.read_file_at_offset(path, 0, 1)
        assert error.value.errno == number


def test_a_read_only_file_can_be_synced_and_removed(tmp_path):
    (path := put(tmp_path / "file", {"": b"x"})).chmod(0o444)
    system.fsync_path(path)
    system.remove_file_or_empty_folder(path)
    assert not path.exists()


def test_a_collection_with_long_paths_is_saved_far_down_and_verified(tmp_path):
    deep = "/".join(["folder" * 10] * 5)
    put(
        system.to_long_path_form(tmp_path / "source"),
        files := {f"{deep}/{name}": FILES[name] for name in FILES},
    )
    fetch = Fetch(tmp_path)
    fetch.shared_path, fetch.out = SharedPath.open(tmp_path / "source"), tmp_path / deep
    saved = fetch.fill(fetch.start()).verify_and_move_into_place()
    fetch.destination.close()
    assert contents(system.to_long_path_form(saved)) == files
    assert fixity.check_fixity(download_saved_at_path(saved)) == fixity.FixityResult([], [], [])


def test_keys_and_the_control_channel_are_private_even_in_a_home_that_is_not(tmp_path):
    home = Home(tmp_path / "open")
    home.path.mkdir()
    home.path.chmod(0o755)
    home.load_or_create_secret("relay")
    with contextlib.closing(ControlServer(home, "daemon", lambda method, params: params)):
        assert all(system.is_owner_only(home.path / name) for name in ("relay.key", "run", "run/daemon.sock"))
        assert call_api_method(home.path / "run/daemon.sock", "echo", large := {"a": "b" * 999_999}) == large


def test_a_channel_whose_listener_has_gone_is_swept_and_a_silent_one_times_out(tmp_path):
    run = Home(tmp_path).ensure_folder("run")
    with contextlib.closing(ControlChannelListener(run / "get-1.sock")), pytest.raises(TimeoutError):
        call_api_method(run / "get-1.sock", "status", timeout=0.1)
    assert running_command_statuses(Home(tmp_path)) == []
    assert not os.listdir(run)


def test_the_clock_is_fine_enough_to_see_a_queue_grow():
    assert time.get_clock_info(monotonic.__name__).resolution < 1e-5


@pytest.mark.skipif(sys.platform == "win32", reason="it plays macOS")
@pytest.mark.parametrize(
    ("refusal", "calls"), [(0, ["full"]), (errno.ENOTSUP, ["full", "plain"]), (errno.EIO, None)]
)
def test_a_full_sync_is_used_where_there_is_one_and_its_failure_is_not_hidden(
    tmp_path, monkeypatch, refusal, calls
):
    def full(descriptor, command):
        made.append("full")
        if refusal:
            raise OSError(refusal, os.strerror(refusal))

    made = []
    monkeypatch.setattr("fcntl.F_FULLFSYNC", 51, raising=False)
    monkeypatch.setattr("fcntl.fcntl", full)
    monkeypatch.setattr(os, "fsync", lambda descriptor: made.append("plain"))
    with contextlib.nullcontext() if calls else pytest.raises(OSError):
        LOCAL_DISK.sync(tmp_path)
    assert made == (calls or ["full"])


@on_windows
def test_files_and_folders_are_really_flushed(tmp_path, monkeypatch):
    from lanternfish.system import win32

    flushed, flush = [], win32.FlushFileBuffers
    monkeypatch.setattr(win32, "FlushFileBuffers", lambda handle: flushed.append(flush(handle)))
    system.fsync_path(put(tmp_path / "file", {"": b"x"}))
    system.fsync_path(tmp_path)
    assert flushed == [1, 1]


@on_windows
def test_a_brief_hold_on_a_file_is_waited_out(tmp_path):
    with open(put(tmp_path / "old", {"": b"x"}), "rb") as scanner:
        threading.Timer(0.02, scanner.close).start()
        system.rename_without_replacing(tmp_path / "old", tmp_path / "new")


@on_windows
def test_a_damaged_file_that_another_program_holds_is_mended_once_it_lets_go(tmp_path):
    fetch = Fetch(tmp_path)
    store = fetch.fill(fetch.start())
    rot(path := store.verify_and_move_into_place() / "b/large")
    damaged = path.read_bytes()
    with open(path, "rb"), pytest.raises(OSError, match="another program has it open"):
        store.drop_damaged_pieces(*store.pieces())
    assert path.read_bytes() == damaged
    assert store.drop_damaged_pieces(*store.pieces()) == [1]
    assert contents(fetch.fill(store).verify_and_move_into_place()) == FILES
    assert store.set_aside[0].read_bytes() == damaged
    fetch.destination.close()


@on_windows
def test_a_pipe_that_is_somebody_elses_is_told_nothing(tmp_path, monkeypatch):
    heard = []
    with contextlib.closing(ControlServer(Home(tmp_path), "daemon", lambda *said: heard.append(said))):
        monkeypatch.setattr("lanternfish.system.win32.is_owned_by_current_user", lambda handle: False)
        with pytest.raises(ConnectionRefusedError):
            call_api_method(tmp_path / "run/daemon.sock", "get", {"link": "secret"})
    assert not heard


def test_a_copy_of_a_folder_and_a_clone_of_the_machine_have_other_instance_ids(tmp_path, monkeypatch):
    home, copy = put(tmp_path / "home", {"a": b"1"}), put(tmp_path / "copy", {"a": b"1"})
    monkeypatch.setattr(system, "BOOT_ID_PATH", boot_id := tmp_path / "boot_id")
    boot_id.write_text("first")
    original = system.folder_instance_id(home)
    assert system.folder_instance_id(home) == original != system.folder_instance_id(copy)
    boot_id.write_text("second")
    assert system.folder_instance_id(home) != original


def test_without_a_boot_id_a_crash_loop_gets_one_instance_id_an_hour(tmp_path, monkeypatch):
    home, copy = put(tmp_path / "home", {"a": b"1"}), put(tmp_path / "copy", {"a": b"1"})
    monkeypatch.setattr(system, "BOOT_ID_PATH", tmp_path / "absent")
    ids = set()
    for second in range(0, 4 * 3600, 60):
        monkeypatch.setattr(system, "time", SimpleNamespace(time=partial(float, second)))
        ids.add(system.folder_instance_id(home))
    assert len(ids) == 4 and system.folder_instance_id(copy) not in ids
