"""A home's node stays offline until a request needs the network, hides no failure, and is shared."""

import contextlib
import inspect

import pytest

from lanternfish.cli import daemon
from lanternfish.client.events import FixityCheckLogged
from lanternfish.client.limits import Limits
from lanternfish.daemon import commands
from lanternfish.daemon.api import DescribeHome
from lanternfish.library.requests import CheckFixityNow, DownloadRequest, ShareRequest
from lanternfish.runtime import EventLoopDriver, Home, Refused, UdpSockets, running_command_statuses
from lanternfish.runtime.bridge import ThreadBridge
from tests.daemon.sessions import LINK, download
from tests.daemon.sessions import directory as directory
from tests.daemon.sessions import join as join
from tests.daemon.sessions import node as node
from tests.store.rig import put


def test_only_an_accepted_request_for_the_network_takes_a_node_online(tmp_path, node, directory):
    events = [*node.run_one_shot(CheckFixityNow(str(put(tmp_path / "maps", {"sheet": b"sheet"}))))]
    assert [type(event) for event in events] == [FixityCheckLogged]
    with pytest.raises(Refused, match="needs `seed`"):
        [*node.run_one_shot(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path), public=True)]))]
    assert not node.runner.node.user
    with node.opened(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path))])):
        assert directory.recv(2000)


def test_an_error_in_the_event_loop_ends_every_request_and_reaches_the_caller(tmp_path, node):
    with node.opened(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path))])) as events:
        node.runner.driver.call_soon_threadsafe(lambda now: 1 / 0)
        with pytest.raises(Refused) as refusal:
            list(events)
    assert refusal.value.reason == "stopped"
    with pytest.raises(ZeroDivisionError):
        node.close()


def test_a_session_takes_its_transfers_to_the_next_node_and_leaves_none_behind(tmp_path, join):
    owner, guest = join(), join()
    assert owner.runner and not guest.runner
    owner.open(download(tmp_path / "one"))
    with guest.opened(download(tmp_path / "two")):
        assert len(running_command_statuses(Home(tmp_path / "home"))) == 2
        owner.close()
        guest.send_request(DescribeHome())
        [session] = guest.runner.sessions
        assert [task.path for task in session.client.transfers.values()] == [str(tmp_path / "two")]


def test_the_strictest_limits_apply_while_their_sessions_last(tmp_path, join):
    owner, guest = join(Limits(upload=2e6, download=1e6)), join(Limits(upload=1e6, monthly=10**9))
    owner.open(download(tmp_path / "one")), guest.open(download(tmp_path / "two"))
    assert owner.runner.node.limits == Limits(1e6, 1e6, 10**9) and owner.runner.meter.limit == 10**9
    guest.close()
    assert owner.runner.node.limits == Limits(2e6, 1e6) and owner.runner.meter.limit is None


def test_two_sessions_cannot_begin_to_seed_in_both_ways(tmp_path, join):
    join().open(commands.RunTransfers([ShareRequest(str(put(tmp_path / "maps", {"sheet": b"sheet"})))]))
    with pytest.raises(Refused, match="hidden shares"):
        join().open(download(tmp_path, seed=True, public=True))


@pytest.mark.parametrize("garbage", [{}, {"op": "read", "stream": 1}, []])
def test_a_malformed_message_ends_only_its_own_session(join, garbage):
    owner, guest = join(), join()
    guest._send(garbage)
    with pytest.raises(Refused, match="request failed"):
        guest.send_request(DescribeHome())
    assert owner.send_request(DescribeHome())["confirmed"]


def test_a_daemon_that_waits_for_room_leaves_the_node_to_the_commands(tmp_path, node, monkeypatch):
    monkeypatch.setattr(Home, "is_disk_full", lambda _: True)
    monkeypatch.setattr(daemon, "is_waiting_daemon", lambda: True)
    runner = node.runner
    with pytest.raises(Refused, match="full"), daemon._taking_node(Home(tmp_path / "home"), print):
        pass
    assert node.send_request(DescribeHome()) and node.runner is runner


def test_a_call_that_arrives_as_the_loop_ends_leaves_no_coroutine_to_warn_of(tmp_path):
    driver = EventLoopDriver(UdpSockets(None, None), Home(tmp_path).open_saved_state("user"))
    with contextlib.closing(driver), contextlib.closing(ThreadBridge(driver, "Closed.")) as bridge:
        future = bridge.submit(call := driver.host.sleep(0))
    assert future.exception().reason == "stopped" and inspect.getcoroutinestate(call) == inspect.CORO_CLOSED
