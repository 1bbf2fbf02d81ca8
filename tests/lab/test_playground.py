"""`make playground`, as somebody who follows what it prints would meet it."""

import signal
import subprocess
import sys
from pathlib import PurePath

import pytest

from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home, running_command_statuses
from tests.cli.browser import link_behind
from tests.cli.conftest import TIMEOUT, wait_for

pytestmark = [pytest.mark.slow, pytest.mark.realtime]


def test_it_opens_onto_an_invitation_to_a_sample_archive_and_leaves_nothing_running(tmp_path):
    command = [sys.executable, "-m", "lab", "playground", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as playground:
        try:
            url = next(line for line in playground.stdout if "http://" in line)
            reader = DaemonClient(Home(tmp_path / "reader"))
            assert reader.call("list")["network"] is None
            reader.call("join", text=link_behind(url.strip()))
            collections = wait_for(lambda: reader.call("search")["collections"])
            assert all(one["cover"] and one["about"].keys() >= {"title", "date"} for one in collections)
            kinds = {PurePath(name["path"]).suffix for one in collections for name in one["names"]}
            assert kinds == {".wav", ".jpg", ".pdf", ".txt"}
        finally:
            playground.send_signal(signal.SIGINT)
            assert playground.wait(TIMEOUT) == 0
    assert not running_command_statuses(Home(tmp_path / "reader")) and not running_command_statuses(
        Home(tmp_path / "archive/home")
    )
