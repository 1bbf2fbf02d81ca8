"""A node in the caller's process stays offline until a request needs the network, and hides no failure."""

import contextlib
import inspect
import socket
from functools import partial

import pytest

from lanternfish.client.events import FixityCheckLogged
from lanternfish.client.limits import Limits
from lanternfish.daemon import commands
from lanternfish.daemon.local import LocalNode
from lanternfish.directory import Network, public_key_text
from lanternfish.library.library import Library
from lanternfish.library.requests import CheckFixityNow, DownloadRequest
from lanternfish.manifest import ShareUri
from lanternfish.runtime import EventLoopDriver, Home, Refused, UdpSockets
from lanternfish.runtime.bridge import ThreadBridge
from tests.store.rig import put

LINK = str(ShareUri.for_manifest(b"a manifest"))


@pytest.fixture
def directory():
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        listener.settimeout(60)
        yield listener


@pytest.fixture
def node(tmp_path, directory):
    member = f"{public_key_text(bytes(32))}@127.0.0.1:{directory.getsockname()[1]}"
    home, network = Home(tmp_path / "home"), Network.create([member], testing=True)
    driver = EventLoopDriver(UdpSockets(None, None), home.open_saved_state("user"))
    node = LocalNode(driver, Library(home), Limits(), lambda: network)
    node.api.register_stream(partial(commands.run_transfers, node.client), commands.RunTransfers)
    node.start(partial(driver.run, node.client, embedded=True), driver.close)
    with contextlib.closing(node):
        yield node


def test_only_an_accepted_request_for_the_network_takes_a_node_online(tmp_path, node, directory):
    events = [*node.run_one_shot(CheckFixityNow(str(put(tmp_path / "maps", {"sheet": b"sheet"}))))]
    assert [type(event) for event in events] == [FixityCheckLogged]
    with pytest.raises(Refused, match="needs `seed`"):
        [*node.run_one_shot(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path), public=True)]))]
    assert not node.client.is_connected
    with node.opened(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path))])):
        assert directory.recv(1)


def test_an_error_in_the_event_loop_ends_every_request_and_reaches_the_caller(tmp_path, node):
    with node.opened(commands.RunTransfers([DownloadRequest(LINK, str(tmp_path))])) as events:
        node.bridge.post(lambda now: 1 / 0)
        with pytest.raises(Refused) as refusal:
            list(events)
    assert refusal.value.reason == "stopped"
    with pytest.raises(ZeroDivisionError):
        node.close()


def test_a_call_that_arrives_as_the_loop_ends_leaves_no_coroutine_to_warn_of(tmp_path):
    driver = EventLoopDriver(UdpSockets(None, None), Home(tmp_path).open_saved_state("user"))
    with contextlib.closing(driver), contextlib.closing(ThreadBridge(driver, "Closed.")) as bridge:
        future = bridge.submit(call := driver.host.sleep(0))
    assert future.exception().reason == "stopped" and inspect.getcoroutinestate(call) == inspect.CORO_CLOSED
