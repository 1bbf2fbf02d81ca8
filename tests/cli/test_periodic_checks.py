"""`verify --every` without a daemon, under a clock that moves only while the command sleeps."""

import contextlib
import gc
import time
import weakref
from types import SimpleNamespace

import click.testing
import pytest

from lanternfish.archive.fixity_log import FixityLog
from lanternfish.cli import preservation
from lanternfish.daemon import remote
from lanternfish.runtime import Home, Refused
from tests.archive.test_every_disk_operation import ONE, get
from tests.store.rig import put, rot


class StopWatchingError(Exception):
    """Ends the command, which would otherwise never end."""


@pytest.fixture
def watch(tmp_path, monkeypatch):
    """Runs the command for some seconds, calling back at each sleep, and returns the events in the log."""

    def run(seconds, at_sleep=lambda slept: None):
        slept = 0

        def sleep(more):
            nonlocal slept
            if (slept := slept + more) > seconds:
                raise StopWatchingError
            at_sleep(slept)

        clock = SimpleNamespace(time=lambda: time.time() + slept, monotonic=lambda: slept, sleep=sleep)
        monkeypatch.setattr(preservation, "time", clock)
        argv = [str(tmp_path / "maps"), "--every", "30d", "--home", str(home.path), "--json"]
        with contextlib.suppress(StopWatchingError):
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
    def die(*_, **__):
        raise StopWatchingError

    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(preservation, "run_on_in_process_node", die)
    assert watch(0) == ["checked"]
    assert watch(0) == ["checked", "checked"]


def test_the_node_of_a_repair_is_not_kept_for_ever(tmp_path, watch, monkeypatch):
    class Node:
        """Like a real node, it is part of a reference cycle, and is frozen when its driver starts."""

    def run_node(*_, **__):
        node = Node()
        node.host = node
        nodes.append(weakref.ref(node))
        gc.freeze()
        return True

    nodes = []
    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(preservation, "run_on_in_process_node", run_node)
    try:
        watch(0)
        assert [node() for node in nodes] == [None]
    finally:
        gc.unfreeze()


def test_a_repair_that_met_a_full_disk_is_repeated_soon(tmp_path, watch, monkeypatch):
    def run_node(*_, one_shot):
        [check] = one_shot.args
        check.prepare_repair(next(check.repair_attempts())[0])
        raise Refused("No space left on device")  # The node reports each of its errors as a refusal.

    get(tmp_path, ONE)
    rot(tmp_path / "maps/kept")
    monkeypatch.setattr(preservation, "run_on_in_process_node", run_node)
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
