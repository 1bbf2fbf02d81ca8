"""What the system must offer is probed, and `doctor` reports it."""

import errno
import json
import sqlite3
import subprocess
import sys
import time
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from lanternfish import system
from lanternfish.cli import doctor
from lanternfish.system import sockets
from tests.open_bugs import open_bug

PLATFORM_CHECKS = "SQLite", "timer", "UDP segmentation", "locks"
# This stands in for Windows, so that the call can be seen on any system.
WINDOWS_START = """
import ctypes, sys, unittest.mock as mock
from lanternfish import system
sys.platform, sys.modules["msvcrt"], ctypes.WinDLL = "win32", mock.Mock(), (library := mock.Mock())
for name in "windows", "win32":
    sys.modules.pop(f"lanternfish.system.{name}", None), vars(system).pop(name, None)
with mock.patch("signal.SIGBREAK", create=True):
    from lanternfish.system import windows
call = library().SetProcessInformation
call.side_effect = OSError if sys.argv[1] == "Windows 10" else None
windows.configure_encoding_and_limits()
print(call.call_args.args[1], *call.call_args.args[2])
"""


@pytest.mark.parametrize(
    "expanded",
    ["%PATH%", pytest.param("$maps", marks=open_bug("edit_advice_fails_with_an_apostrophe_or_parentheses"))],
)
def test_windows_advice_has_nothing_that_a_shell_expands(expanded):
    program = WINDOWS_START.partition("call =")[0] + "print(windows.quote_for_shell(sys.argv[1]))"
    quoted = subprocess.check_output(
        [sys.executable, "-c", program, path := rf"C:\old {expanded}"], text=True
    )
    assert expanded not in quoted and quoted.strip().replace('"', "") == path


def findings(home):
    lines = CliRunner().invoke(doctor.doctor, ["--home", str(home), "--json"]).stdout.splitlines()
    return {event["check"]: event for event in map(json.loads, lines) if event["event"] == "finding"}


def test_doctor_reports_the_platform_even_without_a_network(tmp_path):
    found = findings(tmp_path / "home")
    assert all(found[check]["verdict"] != "problem" for check in PLATFORM_CHECKS)
    assert sqlite3.sqlite_version in found["SQLite"]["found"] and not any(tmp_path.iterdir())


def test_doctor_names_what_an_old_platform_lacks(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 7, 17))
    monkeypatch.setattr(sockets, "UDP_SEGMENT", 999)
    monkeypatch.setattr(system, "lock_folder", Mock(side_effect=OSError(errno.EINVAL, "Invalid argument")))
    monkeypatch.setattr(doctor, "make_socket_poller", lambda _: lambda _: time.sleep(0.016))
    found = findings(tmp_path)
    assert [found[check]["verdict"] for check in PLATFORM_CHECKS] == ["problem", "warning", "ok", "problem"]
    assert "absent" in found["UDP segmentation"]["found"]


@pytest.mark.parametrize("version", ["Windows 10", "Windows 11"])
def test_a_command_on_windows_opts_out_of_the_throttling_of_timers(version):
    done = subprocess.run(
        [sys.executable, "-c", WINDOWS_START, version], capture_output=True, text=True, check=True
    )
    assert done.stdout.split() == [
        "4",
        "1",
        "4",
        "0",
    ]  # ProcessPowerThrottling, and its three fields.
