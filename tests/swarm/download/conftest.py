"""Connections with no network under them, for tests of one rule at a time."""

from unittest.mock import Mock

import pytest

from lanternfish.swarm import bits
from lanternfish.swarm.download import connection as module
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.messages import DownloaderHello


@pytest.fixture
def peer():
    def make(
        *, public: bool = False, complete: bool = True, full: bool = False, parity: bool = False
    ) -> PeerState:
        descriptor = Mock(public=public, complete=complete, has_parity=parity)
        return PeerState(descriptor, has=bits.lowest_n_bits(1000), full_until=1e9 * full)

    return make


@pytest.fixture
def connect(monkeypatch, peer):
    """Makes a connection with a round trip of a second that was opened at time 0, and is never silent."""
    receiver = {"rtt": 1.0, "loss": 0.0, "heard_at": 1e9, "unconfirmed_upstream_bytes": 0}
    monkeypatch.setattr(module, "Receiver", lambda *_, **__: Mock(**receiver))
    monkeypatch.setattr(module.parity, "AVAILABLE", True)  # nothing is encoded, so any Python will do

    def make(rate: float, to: PeerState | None = None, *, new: bool = False) -> DownloadConnection:
        hello = DownloaderHello(
            token=bytes(16), fair_rate=100, rtt=1.0, watch=False, wants_manifest=False, seeds=False
        )
        established = Mock(hello=hello.encode().ljust(64, b"\0"), circuit=Mock(rtt=0.5))
        connection = DownloadConnection(
            Mock(),
            to or peer(),
            established,
            0,
            on_message=Mock(),
            on_close=Mock(),
            downlink=None,
            slow_start=new,
        )
        connection.rate = connection.rate_when_heard = rate
        if not new:
            connection.usual_rate = rate
            connection.measured_for, connection.delivered = 10, 100
        connection.peer.connections.append(connection)
        return connection

    return make
