"""Streams on real sockets: a listener with only the link layer behind it, turned by hand."""

import contextlib
import gc
import os
import socket
import sys
import weakref
from itertools import pairwise
from random import Random

import pytest

from lab import MBIT
from lab.rigs.link import LinkCircuitEnd, Neighbour
from lanternfish.crypto import PrivateKey
from lanternfish.host import Host, no_op_callback
from lanternfish.host.streams import HostStreams
from lanternfish.link import CELL_WIRE_BYTES, CellKind
from lanternfish.link.encrypted.streams import StreamAddress
from lanternfish.link.scheduling.uplink import CellTransmitter, FlowQueue
from lanternfish.node.tcp_fallback import CARRIES_NOTHING, DialFailure
from lanternfish.runtime import Refused, UdpSockets
from lanternfish.runtime.streams import carrier, connection, dialler, listener, pacer
from lanternfish.runtime.streams.framing import Framing, LagMeter
from lanternfish.runtime.streams.proxy import PASSWORD_WANTED, PROXY_VARIABLE, Proxy, Tunnel, find_proxy
from lanternfish.system import tcp
from lanternfish.system.sockets import make_socket_poller
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import CELL_SIZE
from tests.fuzz.streams import ADDRESS, server_context
from tests.open_bugs import open_bug

IDENTITY = PrivateKey.generate(Random(1))
STEP_S = 0.005
on_linux = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127/8, or the kernel's counters")


class AlwaysTcp:
    """Stands in for the choices of a reader that has no UDP."""

    wants_streams = True

    def __init__(self, links):
        self.links = links
        self.on_stream_opened = self.on_stream_lost = no_op_callback
        self.failure = DialFailure()

    def on_dial_failed(self, address, failure, now):
        self.failure = failure

    def key_to_dial(self, address, now):
        return IDENTITY.public


class Bench(contextlib.ExitStack):
    """A relay and its readers, in virtual time. Whatever they leave for UDP is lost."""

    def __init__(self):
        super().__init__()
        self.now, self._nodes, self.pacing_rates = 0.0, [], {}
        self.udp = self.enter_context(contextlib.closing(UdpSockets()))
        self.relay = Neighbour(Host(Random(2)), IDENTITY, 10 * MBIT)
        self.listener = listener.StreamListener(
            self.relay.host, self.udp, self.relay.links.uplink, IDENTITY.public
        )
        self.listener.listen(("127.0.0.1", 0))
        self.address = "127.0.0.1", self.listener.status()["ports"][0]
        self._add(self.relay, self.listener)

    def _add(self, node, streams):
        node.streams, node.is_reading = self.enter_context(contextlib.closing(streams)), True
        self._nodes.append(node)

    def dial(self, address):
        node = Neighbour(Host(Random(len(self._nodes) + 2)), None, None)
        udp = self.enter_context(contextlib.closing(UdpSockets()))
        self._add(node, dialler.StreamDialler(node.host, udp, AlwaysTcp(node.links)))
        node.end = LinkCircuitEnd(node.links.connect(address, IDENTITY.public, self.now), acknowledges=True)
        node.end.flow_queue.push(CellKind.CREATE, b"", self.now)
        return node

    def reader(self, address=None):
        node = self.dial(address or self.address)
        self.run(0.6)
        node.far_end = self.relay.sinks[node.end.id]
        return node

    def stranger(self, ip, data=b""):
        sock = self.enter_context(socket.create_connection(self.address, source_address=(ip, 0)))
        sock.sendall(data)
        self.run(2 * STEP_S)

    def run(self, seconds, each_step=lambda: None):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            each_step()
            for node in self._nodes:
                host, streams = node.host, node.streams
                if node.is_reading and (descriptors := streams.descriptors()):
                    streams.receive([ready for ready, _ in make_socket_poller(descriptors)(0)], node.receive)
                host.timers.fire_due_timers(self.now)
                streams.send(host.outbox, self.now)
                host.outbox.clear()
                while host.jobs:
                    job = host.jobs.pop()
                    job.done(job.work(), self.now)

    def feed(self, seconds, *readers):
        """Has the relay send each reader 400 cells a second. The readers stay in touch."""

        def push():
            for reader in readers:
                reader.end.link.ping(self.now)
                for _ in range(2):
                    reader.far_end.flow_queue.push(CellKind.DATA, round(self.now * 1e6).to_bytes(8), self.now)

        self.run(seconds, push)


@pytest.fixture
def bench(monkeypatch):
    monkeypatch.setenv(PROXY_VARIABLE, "none")
    with Bench() as bench:
        monkeypatch.setattr(carrier, "monotonic", lambda: bench.now)
        # The kernel would pace by the real clock, so the rates are only recorded.
        monkeypatch.setattr(
            pacer, "limit_pacing_rate", lambda sock, rate: bench.pacing_rates.update({id(sock): rate})
        )
        yield bench


class Counting(CellTransmitter):
    """Stands in for a link over UDP, and records when its cells leave."""

    def __init__(self, times):
        super().__init__()
        self.is_open, self._times = True, times

    def transmit(self, head, body, now):
        self._times.append(now)


def opened_pair():
    client, server = Framing.dial(ADDRESS, b"key"), Framing.accept(server_context(), b"key")
    while not client.is_open:
        server.receive(client.take_output(), 0)
        client.receive(server.take_output(), 0)
    return client, server


def test_a_reader_that_stops_reading_delays_nobody_and_its_cells_stay_in_the_fair_queue(bench):
    slow, other = bench.reader(), bench.reader()
    slow.is_reading = False
    bench.feed(2.4, slow, other)
    assert slow.far_end.flow_queue.queued_cell_count > 300 and not bench.relay.host.drops["stream full"]
    delays = [at - pushed / 1e6 for at, pushed in other.end.cells if pushed]  # Not acknowledgements.
    assert len(delays) > 900 and max(delays) < 0.05
    slow.is_reading = True
    bench.run(12)
    assert not bench.relay.links.uplink.queued


def test_a_socket_that_stays_full_searches_for_a_higher_rate_ever_more_seldom(bench, monkeypatch):
    searches = []
    monkeypatch.setattr(connection, "restart_rate_search", lambda sock: searches.append(bench.now))
    reader = bench.reader()
    [dialled] = reader.streams._connections.values()
    # Otherwise the kernel may grow this buffer until it holds all that the test sends.
    dialled.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * 1024)
    bench.feed(1, reader)
    assert not searches
    for _ in range(40):
        for is_reading, seconds in (False, 0.3), (True, STEP_S):
            reader.is_reading = is_reading
            bench.feed(seconds, reader)
    gaps = [later - earlier for earlier, later in pairwise(searches)]
    assert 2 <= len(gaps) <= 6 and gaps[-1] > 1.5 * gaps[0]


def test_a_stalled_stream_is_closed_and_leaves_nothing_queued(bench):
    slow = bench.reader()
    slow.is_reading = False
    bench.feed(2, slow)
    bench.run(carrier.MAX_STALL_S + 1)
    assert not (bench.listener.status()["streams"] or bench.relay.links.uplink.queued)


@on_linux
def test_the_uplink_and_the_quota_count_what_tcp_adds(bench):
    reader = bench.reader()
    bench.feed(1, reader)
    bench.run(0.5)
    assert (
        bench.relay.links.uplink.sent_bytes >= bench.udp.sent_bytes > 1.03 * CELL_SIZE * len(reader.end.cells)
    )


@on_linux
@pytest.mark.parametrize(
    "system", ["Linux", pytest.param("other", marks=open_bug("tcp_readers_hiccup_delays_quiet_circuits"))]
)
def test_sockets_that_hold_cells_are_together_paced_below_the_uplinks_rate(bench, monkeypatch, system):
    if system == "other":
        monkeypatch.setattr(connection, "measure_usage", lambda sock: None)
    *stalled, quiet = readers = [bench.reader() for _ in range(6)]
    for reader in stalled:
        reader.is_reading = False
    bench.feed(2, *stalled)
    quiet.far_end.flow_queue.push(CellKind.DATA, b"", bench.now)
    bench.run(0.05)
    *paced, free = (bench.listener._routes[reader.far_end.link.address] for reader in readers)
    rate = bench.relay.links.uplink.rate
    assert all(each.held_bytes > 10 * CELL_SIZE for each in paced)
    assert rate / 2 < sum(bench.pacing_rates[id(each.sock)] for each in paced) < 0.9 * rate
    assert bench.pacing_rates[id(free.sock)] > rate / 2


@on_linux
@pytest.mark.parametrize("fraction", [0.3, 0.8])
def test_the_shaper_stands_back_while_the_kernel_sends_again_what_was_paid_for_earlier(
    bench, monkeypatch, fraction
):
    def measure_usage(sock):
        usage = tcp.measure_usage(sock)
        return usage._replace(sent_bytes=usage.sent_bytes + round(resent_rate * (bench.now - began)))

    reader, uplink = bench.reader(), bench.relay.links.uplink
    reader.is_reading = False
    bench.feed(1.5, reader)
    sent_at = []
    for _ in range(20):
        flow_queue = FlowQueue(uplink, Counting(sent_at), 1)
        flow_queue.source = lambda now: b""
        flow_queue.wake(bench.now)
    bench.run(0.1)
    began, resent_rate = bench.now, fraction * uplink.rate
    sent_at.clear()
    monkeypatch.setattr(connection, "measure_usage", measure_usage)
    bench.run(0.5)
    left_s = len(sent_at) * CELL_WIRE_BYTES / uplink.rate + fraction * 0.5
    assert 0.4 < left_s < 0.5 + 0.025
    assert max(later - earlier for earlier, later in pairwise(sent_at)) < 0.025


def test_a_resting_relay_sends_no_cells(bench):
    reader = bench.reader()
    bench.udp.is_muted = True
    bench.feed(1.5, reader)
    assert len(reader.end.cells) == 1 and not bench.listener.status()["streams"]


def test_circuits_outlive_a_connection_that_is_cut(bench):
    reader = bench.reader()
    bench.feed(1, reader)
    [accepted] = bench.listener._connections.values()
    accepted.sock.shutdown(socket.SHUT_RDWR)
    bench.feed(2, reader)
    assert reader.end.cells[-1][0] > bench.now - 0.1 and reader.end.lost_at is None


def test_a_stream_that_dies_without_a_word_is_closed_with_its_link(bench):
    reader = bench.reader()
    bench.relay.is_reading = False
    bench.run(4)
    assert reader.end.lost_at and not reader.streams.status()["streams"]


@on_linux
@pytest.mark.parametrize("data", [b"", b"\x16\x03\x01"], ids=["idle", "slow"])
@pytest.mark.parametrize("pattern", ["127.9.9.{}", "127.{}.9.9"], ids=["one subnet", "many subnets"])
def test_strangers_displace_neither_a_reader_nor_a_newcomer_and_are_closed(bench, data, pattern):
    early = bench.reader()
    for number in range(1, 200):
        bench.stranger(pattern.format(number), data)
        bench.run(0.02)
        assert len(bench.listener.descriptors()) <= 1 + listener.MAX_STREAMS + listener.MAX_SILENT_CONNECTIONS
    assert {"too many streams", "too many silent connections"} & set(bench.relay.host.drops)
    late = bench.reader()
    bench.run(listener.FIRST_CELL_TIMEOUT_S + 1)
    assert set(bench.relay.host.streams.open) == {early.far_end.link.address, late.far_end.link.address}
    assert len(bench.listener.descriptors()) == 3


def test_a_closed_stream_is_freed_without_a_garbage_collection(bench):
    bench.stranger("127.0.0.1", b"not TLS")
    bench.run(0.1)
    hello = Framing.dial(ADDRESS, b"key").take_output()
    gc.collect()
    bench.callback(gc.enable)
    gc.disable()
    bench.stranger("127.0.0.1", hello)
    bench.run(listener.FIRST_CELL_TIMEOUT_S + 6)
    assert gc.collect() == 0


def _send_and_wait(data):
    def close(bench, reader):
        [dialled] = reader.streams._connections.values()
        dialled.sock.sendall(data(dialled.codec))

    return close


def _frame(send):
    def data(codec):
        send(codec._websocket)
        codec._encrypt()
        return codec.take_output()

    return _send_and_wait(data)


def _stall(bench, reader):
    reader.is_reading = False
    bench.feed(2, reader)
    bench.run(carrier.MAX_STALL_S)


def _hang_up(how):
    def close(bench, reader):
        [dialled] = reader.streams._connections.values()
        reader.is_reading = False
        how(dialled.sock)

    return close


def _rest(bench, reader):
    bench.udp.is_muted = True
    bench.feed(0.1, reader)


def _fall_silent(bench, reader):
    reader.is_reading = False
    bench.run(listener.STREAM_IDLE_TIMEOUT_S + 10)


WAYS_TO_CLOSE = {
    "shutdown": _hang_up(lambda sock: sock.shutdown(socket.SHUT_WR)),
    "reset": _hang_up(lambda sock: (tcp.reset_on_close(sock), os.dup2(sys.stderr.fileno(), sock.fileno()))),
    "junk": _send_and_wait(lambda codec: bytes(100)),
    "bad frame": _frame(lambda websocket: websocket.writes.append(b"\xff" * 20)),
    "close frame": _frame(lambda websocket: websocket.send_close(1000)),
    "bad close frame": _frame(lambda websocket: websocket.writes.append(b"\x88\x84\0\0\0\0\x03\xe8\xff\xff")),
    "text": _frame(lambda websocket: websocket.send_text(b"text")),
    "too long": _frame(lambda websocket: websocket.send_binary(bytes(4 + 13 * CELL_SIZE))),
    "pings": _frame(lambda websocket: [websocket.send_ping(b"") for _ in range(20)]),
    "stall": _stall,
    "rest": _rest,
    "silence": _fall_silent,
    "eviction": lambda bench, reader: setattr(bench.relay.host, "room", 0.001),
}


@pytest.fixture
def no_collector():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


@on_linux
@pytest.mark.parametrize("way", WAYS_TO_CLOSE)
def test_every_way_of_closing_a_stream_frees_it_without_the_collector(bench, no_collector, way):
    reader = bench.reader()
    bench.feed(0.1, reader)
    [accepted] = bench.listener._connections.values()
    parts = accepted, accepted.sock, accepted.stream, accepted.codec, accepted.codec._websocket
    parts = [weakref.ref(part) for part in parts]
    del accepted
    WAYS_TO_CLOSE[way](bench, reader)
    bench.run(0.2)
    bench._nodes.remove(reader)
    bench.run(12)  # The uplink remembers its recent flow queues.
    assert [part() for part in parts] == [None] * len(parts)


@pytest.mark.parametrize(
    "request_text",
    [
        b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n",
        b"POST / HTTP/1.1\r\n\r\n",
        b"nonsense\r\n",
        b"GET / HTTP/1.1\r\nno colon\r\n\r\n",
        b"GET / HTTP/1.1\r\nContent-Length: 1\r\n\r\n",
        b"GET / HTTP/1.1\r\n" + b"A: b\r\n" * 200,
        b"GET / HTTP/1.1\r\nConnection: (\r\n\r\n",
        b"GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n",
        b"GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: !\r\n\r\n",
        b"GET / HTTP/1.1\r\nHost: rel",
    ],
    ids=lambda text: repr(text[-24:]),
)
def test_no_web_request_leaves_anything_for_the_collector(request_text, no_collector):
    client, server = Framing.dial(ADDRESS, b"key"), Framing.accept(server_context(), b"key")
    client._websocket.writes = [request_text]
    server.receive(client.take_output(), 0)
    client.receive(server.take_output(), 0)
    gc.collect()
    with contextlib.suppress(Malformed):
        server.receive(client.take_output(), 0)
    server.close()
    server = weakref.ref(server)
    assert server() is None and gc.collect() == 0


def test_port_443_is_tried_when_the_nodes_own_port_is_closed(bench, monkeypatch):
    closed = bench.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    monkeypatch.setattr(dialler, "HTTPS_PORT", bench.address[1])
    monkeypatch.setattr(dialler, "is_public_address", lambda address: True)
    assert bench.reader(closed.getsockname()).end.cells


def test_a_port_that_is_taken_is_refused_or_waited_for(bench, caplog):
    with socket.create_server(("127.0.0.1", 0)) as other:
        address = other.getsockname()
        with pytest.raises(Refused, match=f"TCP port {address[1]}"):
            bench.listener.listen(address)
        bench.listener.listen_when_free(address, bench.now)
    bench.now += listener.LISTEN_RETRY_S
    assert bench.reader(address).end.cells and len(caplog.records) == 1


def test_a_tcp_port_is_never_taken_for_the_udp_port_of_a_relay():
    address = StreamAddress(ADDRESS)
    assert address not in {ADDRESS} and ADDRESS not in [address] and address in {address}


def test_cells_survive_any_division_of_the_bytes():
    client, server = opened_pair()
    cells = [bytes([number]) * CELL_SIZE for number in range(30)]
    data = client.send(cells, 1.0)
    pieces = (data[at : at + 777] for at in range(0, len(data), 777))
    assert [cell for piece in pieces for cell, _ in server.receive(piece, 2.0)] == cells


def test_a_request_for_another_node_is_refused():
    client, server = Framing.dial(ADDRESS, b"one"), Framing.accept(server_context(), b"other")
    server.receive(client.take_output(), 0)
    client.receive(server.take_output(), 0)
    with pytest.raises(Malformed, match="not for this node"):
        server.receive(client.take_output(), 0)


@pytest.mark.parametrize(
    "misbehave",
    [
        lambda websocket: [websocket.send_ping(b"") for _ in range(100)],
        lambda websocket: websocket.send_binary(bytes(4)),
        lambda websocket: websocket.send_binary(bytes(4 + 13 * CELL_SIZE)),
        lambda websocket: websocket.send_text(bytes(4 + CELL_SIZE)),
    ],
    ids=["pings", "no cell", "too long", "text"],
)
def test_a_peer_that_sends_anything_but_cells_is_cut_off(misbehave):
    client, server = opened_pair()
    misbehave(client._websocket)
    with pytest.raises(Malformed):
        server.receive(client.send([bytes(CELL_SIZE)], 0), 0)


def test_a_proxys_pings_are_answered_but_cells_buy_no_more_of_them():
    def ping(now):
        client._websocket.send_ping(bytes(125))
        server.receive(client.send([bytes(CELL_SIZE)], now), now)
        return server.take_output()

    client, server = opened_pair()
    assert all(map(ping, range(0, 500, 5)))
    with pytest.raises(Malformed, match="pings"):
        all(ping(500) for _ in range(20))


def test_the_lag_is_the_wait_beyond_the_quickest_delivery_also_when_the_clock_wraps():
    meter = LagMeter()
    arrivals = [(-100, 5.2), (0, 5.2), (100, 5.6), (200, 5.6), (500, 5.7)]
    lags = [meter.lag_s(stamp % 2**32, now) for stamp, now in arrivals]
    assert lags == pytest.approx([0, 0, 0.3, 0.2, 0], abs=0.001)


def test_the_systems_proxy_serves_only_public_addresses_and_can_be_overruled(monkeypatch):
    public, private = ("30.1.0.1", 7400), ("127.0.0.1", 7400)
    monkeypatch.delenv(PROXY_VARIABLE, raising=False)
    monkeypatch.setenv("https_proxy", "http://ann:p%40ss@127.0.0.1:3128")
    monkeypatch.setenv("no_proxy", "30.2.0.1")
    proxy = find_proxy(public)
    assert proxy.address == ("127.0.0.1", 3128) and "Basic YW5uOnBAc3M=" in proxy.authorization
    assert not find_proxy(private) and not find_proxy(("30.2.0.1", 7400))
    monkeypatch.setenv(PROXY_VARIABLE, "none")
    assert not find_proxy(public)
    monkeypatch.setenv(PROXY_VARIABLE, "socks5://127.0.0.1:1080")
    with pytest.raises(Malformed, match="must be given as"):
        find_proxy(private)


def test_a_proxys_wish_for_a_password_is_reported_although_it_first_refused_another_port(bench, monkeypatch):
    def answer():
        with contextlib.suppress(BlockingIOError):
            callers.append(bench.enter_context(proxy.accept()[0]))
            callers[-1].setblocking(False)
        for caller in callers:
            with contextlib.suppress(OSError):
                status = 407 if b":%d " % https.getsockname()[1] in caller.recv(1000) else 403
                caller.sendall(b"HTTP/1.1 %d No\r\n\r\n" % status)

    own, https, proxy = (bench.enter_context(socket.socket()) for _ in range(3))
    for sock in own, https, proxy:
        sock.bind(("127.0.0.1", 0))
    proxy.listen()
    proxy.setblocking(False)
    monkeypatch.setattr(dialler, "HTTPS_PORT", https.getsockname()[1])
    monkeypatch.setattr(dialler, "is_public_address", lambda address: True)
    monkeypatch.setenv(PROXY_VARIABLE, f"http://127.0.0.1:{proxy.getsockname()[1]}")
    reader, callers = bench.dial(own.getsockname()), []
    bench.run(15, answer)
    assert reader.streams.status()["failure"] == PASSWORD_WANTED


def test_a_probe_of_the_paths_mtu_goes_by_udp_although_a_stream_is_open(bench):
    reader, probe = bench.reader(), (bytes(40), bench.address)
    assert reader.streams.send([probe], bench.now) == [probe]


def test_a_stream_that_opens_and_carries_nothing_counts_as_a_failure(bench):
    bench.relay.receive = lambda *datagram: None
    reader = bench.dial(bench.address)
    bench.run(listener.FIRST_CELL_TIMEOUT_S + 1)
    assert reader.streams.status()["failure"] == CARRIES_NOTHING


@pytest.mark.parametrize(("queue_s", "lag_s"), [(0, 0.3), (0.2, 0.1), (0.5, 0)])
def test_a_reader_sees_as_much_of_a_delay_as_tcps_own_round_trips_show(bench, monkeypatch, queue_s, lag_s):
    monkeypatch.setattr(dialler, "measure_queue_s", lambda sock: queue_s)
    reader, lags = bench.reader(), []
    reader.receive = lambda *datagram: lags.append(reader.host.streams.lag_s)
    reader.is_reading = False
    reader.far_end.flow_queue.push(CellKind.DATA, b"", bench.now)
    bench.run(0.3)
    reader.is_reading = True
    bench.run(STEP_S)
    assert 0 < lags[0] == pytest.approx(lag_s, abs=0.01)


def test_an_interim_answer_of_a_proxy_is_no_refusal():
    tunnel = Tunnel(Proxy(ADDRESS, ""), ADDRESS, Framing.dial(ADDRESS, b"key"))
    assert tunnel.take_output().startswith(b"CONNECT")
    tunnel.receive(b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 2", 0)
    assert not tunnel.take_output()
    tunnel.receive(b"00 OK\r\n\r\n", 0)
    assert tunnel.take_output()


def test_no_proxy_may_name_ranges(monkeypatch):
    monkeypatch.delenv(PROXY_VARIABLE, raising=False)
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:3128")
    monkeypatch.setenv("no_proxy", "localhost, 30.2.0.0/16,2600:1::/32")
    hosts = "30.2.9.9", "2600:1::5", "30.3.0.1"
    assert [bool(find_proxy((host, 7400))) for host in hosts] == [False, False, True]


@on_linux
def test_listeners_follow_the_udp_socket_from_a_lost_address(bench):
    bench.listener.listen(("127.0.0.3", 0))
    ports = bench.listener.status()["ports"]
    bench.udp.on_address_lost("127.0.0.1")
    bench.run(0.1)
    assert bench.reader(("127.0.0.2", bench.address[1])).end.cells
    assert bench.listener.status()["ports"] == ports
    assert {sock.getsockname()[0] for sock in bench.listener._listeners} == {"127.0.0.3", "0.0.0.0"}


@on_linux
def test_a_resting_relay_counts_the_connections_that_it_turns_away(bench):
    bench.udp.is_muted = True
    bench.stranger("127.0.0.1", bytes(5000))
    bench.run(0.1)
    assert bench.udp.received_bytes > 5000 and bench.udp.sent_bytes


def test_a_daemons_own_proxy_does_not_outrank_the_commands(monkeypatch):
    monkeypatch.setenv(PROXY_VARIABLE, "http://127.0.0.1:1")
    streams = HostStreams()
    for port in 3, 2:
        streams.add_proxy_settings({"https_proxy": f"http://127.0.0.1:{port}"})
    ways, _ = dialler._find_ways(("30.1.0.1", 443), bytes(32), streams.proxy_settings)
    assert [way[1][1] for way in ways[:3]] == [2, 3, 1]
