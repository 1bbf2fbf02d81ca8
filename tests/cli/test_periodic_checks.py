"""`verify --every` without a daemon, under a clock that moves only while the command sleeps."""

import contextlib
import signal
import time
import weakref
from types import SimpleNamespace

import click.testing
import pytest

from lanternfish.archive.fixity_log import FixityLog
from lanternfish.cli import preservation
from lanternfish.client.tasks import verify
from lanternfish.daemon import remote
from lanternfish.runtime import Home, Refused
from tests.archive.test_every_disk_operation import ONE, get
from tests.store.rig import put, rot


class StopWatchingError(Exception):
    """Ends the command, which would otherwise never end."""


@pytest.fixture
def watch(tmp_path, monkeypatch):
    """Runs the command for some seconds, calling back at each sleep, and returns the events in the log."""

    def run(seconds, at_sleep=lambda slept: None, ending=StopWatchingError):
        slept = 0

        def sleep(more):
            nonlocal slept
            if (slept := slept + more) > seconds:
                raise StopWatchingError
            at_sleep(slept)

        clock = SimpleNamespace(time=lambda: time.time() + slept, monotonic=lambda: slept, sleep=sleep)
        monkeypatch.setattr(preservation, "time", clock)
        argv = [str(tmp_path / "maps"), "--every", "30d", "--home", str(home.path), "--json"]
        with contextlib.suppress(ending):
            click.testing.CliRunner().invoke(preservation.verify, argv, catch_exceptions=False)
        return [entry["event"] for entry in FixityLog(home.path / "fixity.log").read_entries()]

    home = Home(tmp_path / "home")
    return run


def test_a_check_that_met_an_absent_disk_is_repeated_once_it_is_back(tmp_path, watch):
    def plug_in(slept):
        if slept > 86400 and not (tmp_path / "maps").exists():
            put(tmp_path / "maps", {"sheet": b"sheet"})

    *failures, last = watch(10 * 86400, plug_in)
    assert last == "checked" and set(failures) == {"failed"} and len(failures) <= 12


def test_a_repair_that_was_killed_is_resumed_at_the_next_start(tmp_path, watch, monkeypatch):
    async def die(_, one_shot):
        one_shot.host.timer(lambda _: signal.raise_signal(signal.SIGTERM), 0)
        await one_shot.host.wait_until_cancelled()

    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(verify, "repair", die)
    assert watch(0, ending=Refused) == ["checked"]
    assert watch(0, ending=Refused) == ["checked", "checked"]


def test_the_node_of_a_repair_is_not_kept_for_ever(tmp_path, watch, monkeypatch):
    async def repair(_, one_shot):
        nodes.append(weakref.ref(one_shot.client))

    nodes = []
    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(verify, "repair", repair)
    watch(0)
    assert [node() for node in nodes] == [None]


def test_a_repair_that_met_a_full_disk_is_repeated_soon(tmp_path, watch, monkeypatch):
    async def repair(check, _):
        check.prepare_repair(next(check.repair_attempts())[0])
        raise Refused("No space left on device")  # The node reports each of its errors as a refusal.

    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(verify, "repair", repair)
    assert watch(100) == ["checked", "failed"] * 2


@pytest.mark.parametrize("fate", ["stopped", "suspended", "suspended before the check"])
def test_the_schedule_outlasts_a_daemon_that_started_later(tmp_path, watch, monkeypatch, fate):
    def network(*_):
        if not (states and states.pop()):
            raise FileNotFoundError
        if fate == "suspended before the check":
            raise TimeoutError
        return ""

    def check(*_):
        raise ConnectionRefusedError if fate == "stopped" else TimeoutError

    def wait_for_daemon(_):
        raise StopWatchingError

    states = [True, False]  # A daemon is there only when the command looks for the second time.
    put(tmp_path / "maps", {"sheet": b"sheet"})
    monkeypatch.setattr(remote, "call_api_method", network)
    monkeypatch.setattr(remote, "call_streaming_api_method", check)
    monkeypatch.setattr(remote, "time", SimpleNamespace(sleep=wait_for_daemon))
    assert watch(100) == ["checked"] and not states
