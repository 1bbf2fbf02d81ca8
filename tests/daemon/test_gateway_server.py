"""The gateway's HTTP server and its limits, over real sockets, before a room that holds one file."""

import asyncio
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, IncompleteRead
from ipaddress import ip_address
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanternfish.daemon.page import gateway, playback, visitors
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Refused
from lanternfish.store import DamagedPiecesError, SharedPath
from tests.store.rig import put

REEL = Random(0).randbytes(24 * PIECE_SIZE)


class Room:
    """Offers the file under any link, and fails for the pieces in `errors`."""

    def __init__(self, folder):
        self.files = SharedPath.open(put(folder, {"bobine d'été.bin": REEL}))
        self.player = SimpleNamespace(
            cache_pieces=128, fetch_piece=lambda _, *asked: self.fetch_piece(*asked)
        )
        self.errors = {}

    async def fetch_manifest(self, link):
        return self.files.manifest

    async def require_offered(self, link, manifest):
        assert manifest is self.files.manifest

    async def fetch_piece(self, manifest, file, coming, patience=None):
        if coming[0] in self.errors:
            raise self.errors[coming[0]]
        return self.files.read_piece(coming[0])


@pytest.fixture
def room(tmp_path, monkeypatch):
    def ask(method="GET", path="/content/link/0", **headers):
        connections.append(connection := HTTPConnection("localhost"))
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        connection.sock.settimeout(60)
        connection.sock.connect(listener.getsockname())
        connection.request(method, path, headers=headers)
        return connection.getresponse()

    room, listener = Room(tmp_path / "film"), socket.create_server(("127.0.0.1", 0))
    room.ask, room.connections = ask, (connections := [])
    monkeypatch.setattr(gateway, "_listen", lambda address: listener)
    with ThreadPoolExecutor(1) as node:
        bridge = SimpleNamespace(submit=lambda coroutine: node.submit(asyncio.run, coroutine))
        gateway.GatewayServer(room, bridge, gateway.GatewaySettings(None, ["read.example.org"], [], 1e9))
        yield room
        for connection in connections:
            connection.close()


def test_a_slow_visitor_is_kept(room, monkeypatch):
    """In the time that a stall may last, it takes far less than the kernel would buffer."""
    monkeypatch.setattr(visitors, "STALLED_AFTER_S", 3)
    answer, taken = room.ask(), b""
    for _ in range(40):
        taken += answer.read(20_000)
        time.sleep(0.1)
    assert taken + answer.read() == REEL


def test_a_stalled_visitors_connection_is_reset(room, monkeypatch):
    monkeypatch.setattr(visitors, "STALLED_AFTER_S", 0.2)
    with room.ask():
        for _ in range(600):
            if room.connections[0].sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                return
            time.sleep(0.05)
    pytest.fail("the connection was kept")


@pytest.mark.parametrize("error", [Refused("In /home/operator"), DamagedPiecesError([0])])
def test_a_file_that_cannot_begin_is_an_error_and_one_that_cannot_go_on_is_cut_short(room, error):
    room.errors = {0: error}
    with room.ask() as answer:
        assert (answer.status, answer.read().decode()) == (503, gateway.UNAVAILABLE)
    room.errors = {1: error}
    with room.ask() as answer, pytest.raises(IncompleteRead):
        answer.read()


def test_local_names_and_the_operators_are_answered_and_no_others(room):
    local = "box", "box.lan", "Box.Home", "box.localdomain", "box.local.", "[fd00::1]", "read.example.org"
    assert {room.ask(path="/", Host=f"{name}:7480").status for name in local} == {200}
    for name in "box.lan.example.org", "box.plan", "example.org":
        with room.ask(path="/", Host=name) as answer:
            assert answer.status == 403 and answer.read().startswith(b"This gateway")


def test_head_describes_a_file_by_a_name_that_curl_reads_too_and_fetches_nothing(room):
    room.errors = {0: Refused("Nobody seeds it.")}
    with room.ask("HEAD") as answer:
        assert (answer.status, answer.headers["Content-Length"]) == (200, str(len(REEL)))
        assert answer.headers["Content-Disposition"].encode("latin-1").decode() == (
            "attachment; filename=\"bobine d'été.bin\"; filename*=UTF-8''bobine%20d%27%C3%A9t%C3%A9.bin"
        )


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_listening_at_every_ipv6_address_lets_in_ipv4_too():
    with gateway._listen(("::", 0)) as listener, socket.socket() as visitor:
        assert visitor.connect_ex(("127.0.0.1", listener.getsockname()[1])) == 0


def test_an_ipv6_visitor_has_one_share_of_the_connections_however_many_addresses_it_uses():
    hosts = ["192.0.2.1"] * 2 + [f"2a00:1:2:3::{number}" for number in range(3)]
    connections = [Mock(get_extra_info={"peername": (host, 1)}.get) for host in hosts]
    assert visitors.VisitorConnections(4).choose_victim(dict.fromkeys(connections, True)) is connections[2]


def test_a_visitor_is_an_address_or_a_public_64_and_only_a_proxy_may_name_another():
    def of(remote, *forwarded):
        return known.of(SimpleNamespace(remote=remote, headers=SimpleNamespace(getall=lambda *_: forwarded)))

    known = visitors.Visitors(1, [ip_address("10.0.0.1")])
    assert of("2a00:1:2:3::1") is of("2a00:1:2:3::2") is not of("2a00:1:2:4::1")
    assert of("fd00::1") is not of("fd00::2")
    for proxy in "127.0.0.1", "10.0.0.1", "::ffff:127.0.0.1", "::ffff:10.0.0.1":
        assert of(proxy, "192.0.2.9, 192.0.2.1") is of("192.0.2.1")
    assert of("10.0.0.2", "192.0.2.1") is of("10.0.0.2")


def test_a_visitor_waits_beyond_its_allowance_of_requests_and_of_bytes(monkeypatch):
    async def sleep(seconds):
        slept.append(seconds)

    async def visit():
        visitor = visitors.Visitor(5_000_000)
        for _ in range(visitors.REQUEST_BURST + 300):
            await visitor.wait_to_ask()
        assert sum(slept) == pytest.approx(10)
        await visitor.wait_to_receive(visitors.BURST_BYTES + 25_000_000)
        assert sum(slept) == pytest.approx(15)

    slept = []
    monkeypatch.setattr(visitors, "asyncio", SimpleNamespace(sleep=sleep, Lock=asyncio.Lock))
    monkeypatch.setattr(visitors, "time", SimpleNamespace(monotonic=lambda: sum(slept)))
    asyncio.run(visit())


def test_a_run_of_pieces_ends_as_soon_as_its_collection_is_withdrawn(room, monkeypatch):
    async def require_offered(link, manifest):
        if len(checks) == 2:  # Runs of one and of two pieces have begun.
            raise Refused("withdrawn")
        checks.append(link)

    checks, room.require_offered = [], require_offered
    monkeypatch.setattr(playback, "MAX_S_PER_PIECE_IN_RUNS", 600)
    monkeypatch.setattr(gateway, "OFFER_VALIDITY_S", -1)  # As if the visitor took each piece slowly.
    with pytest.raises(IncompleteRead) as cut:
        room.ask().read()
    assert cut.value.partial == REEL[: 2 * PIECE_SIZE]
