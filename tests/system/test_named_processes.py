"""Finding a process by a name that takes no room on any disk."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from lanternfish import system

PROGRAM = """
import os, sys
from lanternfish import system
drop = system.name_this_process(sys.argv[1].encode())
print(os.getpid(), flush=True)
input()
drop()
print(flush=True)
input()
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_process_is_found_until_it_drops_its_name_or_ends(is_killed):
    name = os.urandom(8).hex()
    with subprocess.Popen(
        [sys.executable, "-c", PROGRAM, name],
        cwd=Path(system.__file__).parents[2],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        pid = int(process.stdout.readline())
        assert system.find_named_process(name.encode()) == pid
        assert system.find_named_process(name.encode() + b"x") is None
        if is_killed:
            os.kill(pid, signal.SIGTERM)
            process.wait()
        else:
            print(file=process.stdin, flush=True)
            process.stdout.readline()
        assert system.find_named_process(name.encode()) is None
        process.kill()


@pytest.mark.skipif(sys.platform == "win32", reason="Windows uses no lock")
def test_a_program_that_locks_the_whole_root_folder_has_no_name(monkeypatch, tmp_path):
    # Another folder stands in for the root, where such a lock would hide the names of parallel tests.
    lock = "import fcntl, os; fcntl.lockf(os.open('.', 0), fcntl.LOCK_SH); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", lock], cwd=tmp_path, **pipes) as process:
        process.stdout.readline()
        with monkeypatch.context() as patch:
            patch.setattr(os, "open", lambda _, flags, open=os.open: open(tmp_path, flags))
            assert system.find_named_process(b"anything") is None
        process.kill()


STRANGER = 65534
needs_root = pytest.mark.skipif(sys.platform != "linux" or os.getuid() != 0, reason="needs a second account")


@contextlib.contextmanager
def named_process(name, user, preparation=""):
    program = PROGRAM.replace("drop =", f"{preparation}\nos.setuid({user}); drop =")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program, name], **pipes) as process:
        try:
            yield int(process.stdout.readline())
        finally:
            process.kill()


@needs_root
def test_another_account_is_found_only_for_a_folder_that_it_owns(tmp_path):
    name = os.urandom(8).hex()
    with named_process(name, STRANGER) as pid:
        assert system.find_named_process(name.encode()) is None
        assert system.find_named_process(name.encode(), tmp_path) is None
        os.chown(tmp_path, STRANGER, -1)
        assert system.find_named_process(name.encode(), tmp_path) == pid
        assert system.find_named_process(name.encode(), tmp_path / "not" / "made") == pid
        (tmp_path / "mine").mkdir()
        assert system.find_named_process(name.encode(), tmp_path / "mine") is None


@needs_root
def test_another_account_cannot_hide_a_process_by_taking_its_name():
    name = os.urandom(8).hex()
    with named_process(name, STRANGER), named_process(name, 0) as pid, named_process(name, STRANGER):
        assert system.find_named_process(name.encode()) == pid


@needs_root
def test_another_account_cannot_hide_a_process_on_a_system_with_no_list_of_locks(tmp_path, monkeypatch):
    (tmp_path / "Library").mkdir(0o700)
    like_macos = (
        f"import pwd, types; pwd.getpwuid = lambda _: types.SimpleNamespace(pw_dir={str(tmp_path)!r});"
        "system.posix._LIST_OF_LOCKS = system.posix.Path('/proc/none')"
    )
    monkeypatch.setattr("pwd.getpwuid", lambda _: SimpleNamespace(pw_dir=str(tmp_path)))
    monkeypatch.setattr("lanternfish.system.posix._LIST_OF_LOCKS", Path("/proc/none"))
    name = os.urandom(8).hex()
    with named_process(name, STRANGER, like_macos):
        assert system.find_named_process(name.encode()) is None
        with named_process(name, 0, like_macos) as pid, named_process(name, STRANGER, like_macos):
            assert system.find_named_process(name.encode()) == pid


@needs_root
def test_a_process_is_found_although_one_reading_of_the_locks_skips_it(monkeypatch):
    name, readings = os.urandom(8).hex(), iter(["", ""])
    real = SimpleNamespace(
        exists=lambda: True, read_text=lambda: next(readings, Path("/proc/locks").read_text())
    )
    with named_process(name, STRANGER), named_process(name, 0) as pid, named_process(name, STRANGER):
        monkeypatch.setattr("lanternfish.system.posix._LIST_OF_LOCKS", real)
        assert system.find_named_process(name.encode()) == pid
