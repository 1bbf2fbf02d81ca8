import contextlib
import errno
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import pytest

from lanternfish import system
from lanternfish.runtime import (
    ControlServer,
    Home,
    Refused,
    SavedState,
    call_api_method,
    running_command_statuses,
)
from lanternfish.runtime import home as home_module
from lanternfish.system.sockets import ControlChannelListener, connect_control_channel
from tests.store.rig import posix_only, put
from tests.upgrade.rig import unpack


def test_racing_processes_agree_on_one_private_key(tmp_path):
    with ThreadPoolExecutor(8) as pool:
        secrets = set(pool.map(lambda _: Home(tmp_path / "home").load_or_create_secret("relay"), range(8)))
    assert len(secrets) == 1
    assert [path.name for path in (tmp_path / "home").iterdir()] == ["relay.key"]
    assert system.is_owner_only(tmp_path / "home")
    assert system.is_owner_only(tmp_path / "home" / "relay.key")


def test_a_damaged_key_is_never_replaced(tmp_path):
    (tmp_path / "relay.key").write_text("abc")
    with pytest.raises(Refused, match="damaged"):
        Home(tmp_path).load_or_create_secret("relay")
    assert (tmp_path / "relay.key").read_text() == "abc"


def test_a_role_is_played_once_in_a_home(tmp_path):
    with Home(tmp_path).lock_role("relay"), pytest.raises(Refused), Home(tmp_path).lock_role("relay"):
        pass
    with Home(tmp_path).lock_role("relay"):
        pass


def test_damaged_memory_is_set_aside(tmp_path):
    (tmp_path / "user.db").write_bytes(b"not a database" * 100)
    memory = SavedState(tmp_path / "user.db")
    assert memory.load() == {}
    memory.queue_for_saving({"list": b"1"})
    assert memory.save()
    assert memory.load() == {"list": b"1"}


def test_values_outlast_a_failing_disk_and_newer_ones_win(tmp_path):
    memory = SavedState(tmp_path / "away" / "user.db")
    memory.queue_for_saving({"list": b"1", "entries": b"a"})
    assert not memory.save()
    memory.queue_for_saving({"list": b"2"})
    (tmp_path / "away").mkdir()
    assert memory.save()
    assert memory.load() == {"list": b"2", "entries": b"a"}


def test_control_works_in_a_home_whose_path_is_too_long_for_a_socket_address(tmp_path):
    home = Home(tmp_path / ("deep" * 40))
    with contextlib.closing(ControlServer(home, "get-1", lambda method, params: {"asked": method})):
        assert running_command_statuses(home) == [{"asked": "status"}]
    assert running_command_statuses(home) == []


@posix_only
def test_the_socket_of_a_killed_process_is_swept_away(tmp_path, monkeypatch):
    monkeypatch.chdir(Home(tmp_path).ensure_folder("run"))
    with socket.socket(socket.AF_UNIX) as dead:
        dead.bind("relay-1.sock")
    assert running_command_statuses(Home(tmp_path)) == []
    assert not list((tmp_path / "run").iterdir())


@pytest.mark.parametrize(
    "line", [b"", b"{", b"[]", b'{"method": 1}', b'{"method": "a", "params": []}', b"\xff"]
)
def test_a_bad_request_gets_an_error_and_the_next_an_answer(tmp_path, line):
    with contextlib.closing(ControlServer(Home(tmp_path), "daemon", lambda method, params: params)):
        with contextlib.closing(connect_control_channel(tmp_path / "run" / "daemon.sock", 30)) as channel:
            channel.send(line + b"\n")
            assert channel.receive(1000).startswith(b'{"error"')
        assert call_api_method(tmp_path / "run" / "daemon.sock", "echo", {"a": 1}) == {"a": 1}


def test_a_key_restored_with_a_loose_mode_is_made_private(tmp_path):
    (tmp_path / "relay.key").write_text("ab" * 32)
    (tmp_path / "relay.key").chmod(0o644)
    assert Home(tmp_path).load_or_create_secret("relay") == b"\xab" * 32
    assert system.is_owner_only(tmp_path / "relay.key")


@posix_only
def test_so_is_the_rest_of_a_restored_home_but_not_its_owners_other_files(tmp_path):
    own = "library.db", "user.db", "user.db-reserve0", "user.db.damaged-1", "fixity.log", "fixity/0a"
    home = put(tmp_path / "home", dict.fromkeys([*own, "thesis.db", "photos/one"], b""))
    (home / "hashes").symlink_to(home / "photos")
    for path in home, *home.rglob("*"):
        path.chmod(0o755 if path.is_dir() else 0o644)
    Home(home).ensure_folder("run")
    still_open = {path.name for path in home.iterdir() if not system.is_owner_only(path)}
    assert still_open == {"thesis.db", "photos", "hashes"}
    assert (home / "fixity").stat().st_mode & 0o777 == 0o700


def test_control_outlives_a_lack_of_descriptors_and_a_fault_in_one_answer(tmp_path, monkeypatch):
    accept, failures = ControlChannelListener.accept, [OSError(errno.EMFILE, "Too many open files")] * 3

    def unreliable(listener, timeout):
        if failures:
            raise failures.pop()
        return accept(listener, timeout)

    monkeypatch.setattr(ControlChannelListener, "accept", unreliable)
    with contextlib.closing(ControlServer(Home(tmp_path), "daemon", lambda method, params: params["a"])):
        with pytest.raises(Refused, match="KeyError"):
            call_api_method(tmp_path / "run" / "daemon.sock", "echo")
        assert call_api_method(tmp_path / "run" / "daemon.sock", "echo", {"a": 1}) == 1


@posix_only
def test_every_entry_that_a_home_can_have_is_closed_after_a_restore_without_permissions(tmp_path):
    listed = re.findall(r"^(\S+?)(?:, (\S+))?  ", home_module.__doc__, re.MULTILINE)
    examples = {
        "ROLE": "relay",
        "NAME": "user.db",
        "-N": "-1",
        "*reserve*": "guards-reserve1",
        "db*": "db-journal",
    }
    examples |= {"stamp-*": "stamp-confirmed-1a.2", "spare*": "spare0", "disk-*": "disk-1a", "/": ""}
    names = {
        re.sub("|".join(map(re.escape, examples)), lambda at: examples[at[0]], one) for one in chain(*listed)
    }
    unpack("55dfe400", tmp_path / "samples")
    names |= {path.name for path in tmp_path.glob("samples/*/home/*")}
    home = put(tmp_path / "home", dict.fromkeys([*filter(None, names), "notes.txt"], b""))
    for path in home, *home.iterdir():
        path.chmod(0o755)
    Home(home).ensure_folder()
    assert "fixity.copies" in names
    assert [path.name for path in home.iterdir() if not system.is_owner_only(path)] == ["notes.txt"]
