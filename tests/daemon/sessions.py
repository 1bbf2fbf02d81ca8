"""Sessions with a real node in this process, on a network whose directory never answers."""

import socket
from unittest.mock import patch

import pytest

from lanternfish.client.limits import Limits
from lanternfish.daemon import commands
from lanternfish.daemon.api import DescribeHome
from lanternfish.daemon.local import HomeNode
from lanternfish.directory import Network, public_key_text
from lanternfish.library.requests import DownloadRequest
from lanternfish.manifest import ShareUri
from lanternfish.runtime import EventLoopDriver, Home

LINK = str(ShareUri.for_manifest(b"a manifest"))


@pytest.fixture
def directory():
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        listener.settimeout(60)
        yield listener


@pytest.fixture
def join(tmp_path, directory, request):
    def join(limits=Limits(), command="get"):  # noqa: B008
        member = f"{public_key_text(bytes(32))}@127.0.0.1:{directory.getsockname()[1]}"
        node = HomeNode(Home(tmp_path / "home"), command, limits, Network.create([member], testing=True))
        request.addfinalizer(node.close)
        node.send_request(DescribeHome())
        return node

    real = EventLoopDriver.run
    with patch.object(EventLoopDriver, "run", lambda driver, node, **_: real(driver, node, embedded=True)):
        yield join


@pytest.fixture
def node(join):
    return join()


def download(folder, **options):
    return commands.RunTransfers([DownloadRequest(LINK, str(folder), **options)])
