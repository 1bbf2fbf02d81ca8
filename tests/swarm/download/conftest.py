"""Connections with no network under them, for tests of one rule at a time."""

from copy import copy
from random import Random
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from lanternfish.swarm import bits
from lanternfish.swarm.download import connection as module
from lanternfish.swarm.download import dialler
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool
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
    receiver["exchange_notes.return_value"] = 0
    monkeypatch.setattr(module, "Receiver", lambda *_, **__: Mock(**receiver))
    monkeypatch.setattr(module.parity, "AVAILABLE", True)  # nothing is encoded, so any Python will do

    def make(rate: float, to: PeerState | None = None, *, new: bool = False) -> DownloadConnection:
        hello = DownloaderHello(
            token=bytes(16), fair_rate=100, rtt=1.0, watch=False, wants_manifest=False, seeds=False
        )
        established = Mock(
            hello=hello.encode().ljust(64, b"\0"), circuit=Mock(rtt=0.5, loads_beyond_guard=[0, 0])
        )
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


CHUNKS_LEFT = 20_000


class Spares(list):
    """Always has a circuit ready. A mock would make long runs slow."""

    def replenish(self, *_) -> None:
        pass

    def spares_suitable_for(self, *_) -> list:
        return self

    def take_best_spare(self, *_):
        return copy(self[0])


class Rig(SimpleNamespace):
    """A pool, and the mocks around it. Its relays never refuse a circuit, and no spare circuit is ready."""

    def add(self, connection, *path: str, has_work: bool = True):
        connection.update_rate_estimate = Mock()
        connection.circuit.path = path or ("guard", "middle", "last")
        connection.circuit.suspect_hops.return_value = path[1:]
        if has_work:
            connection.outstanding = 100
            connection.had_work_at = 1000
        self.pool.connections.append(connection)
        return connection

    def announce_seeder(self, key: object = "untried", now: float = 0, complete: bool = True, **state):
        self.finder.call_args.args[-1](Mock(key=str(key).encode(), public=False, complete=complete), now)
        peer = self.pool.dialler.queue.peers[str(key).encode()]
        for name, value in state.items():
            setattr(peer, name, value)
        return peer

    def have_spares(self) -> None:
        self.spares.__len__.return_value = 1
        self.spares.take_best_spare.side_effect = lambda _, __, now: Mock(
            invited_at=now, circuit=Mock(rtt=0.5)
        )

    def trials(self, seconds: range, each_second=lambda now: None) -> list[tuple[int, PeerState]]:
        """Returns when each trial was made, and of whom. Every peer answers, and then leaves at once."""
        spare = Mock(circuit=Mock(rtt=0.5), invited_at=1e9)
        self.pool.dialler.spares = Spares([spare])
        made, dialling = [], self.pool.dialler
        self.pool.multipath.size = len(self.pool.connections)
        for now in seconds:
            each_second(now)
            dialling.review(True, now)
            for peer, *_ in dialling.calls.values():
                made.append((now, peer))
                peer.on_invitation_answered(now)
                peer.on_connected(visit := SimpleNamespace(delivered=0, watching=True), 0, now)
                peer.on_disconnected(visit, now)
            dialling.calls.clear()
        return made

    def review(self, *times: float) -> None:
        for now in times:
            self.pool.adjust_connections(CHUNKS_LEFT, now)

    @property
    def circuits_wanted(self) -> int:
        return sum(self.spares.replenish.call_args.args[:2])


@pytest.fixture
def rig(monkeypatch) -> Rig:
    rig = Rig(host=Mock(random=Random(1), trace=None), finder=Mock(), spares=MagicMock())
    rig.circuits = Mock(**{"budget.is_backing_off.return_value": False})
    monkeypatch.setattr(dialler, "SeederLookup", rig.finder)
    uri = Mock(manifest_size=100)
    owner = Mock(**{"wants_manifest.return_value": False, "first_piece_request.return_value": None})
    rig.pool = ConnectionPool(rig.host, rig.circuits, Mock(), uri, owner, 0, circuit_pool=rig.spares)
    return rig
