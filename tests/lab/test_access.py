import socket
from random import Random

import pytest

from lab import Weather, access
from lab.workload import Member
from lanternfish.host import Host


class Recorder:
    def __init__(self):
        self.host = Host(Random(0))
        self.heard = []

    def receive(self, datagram, source, now):
        self.heard.append(now)


def stamp_for(arrival):
    return access.STAMP.pack(arrival, access.STAMP_MARKER)


@pytest.fixture
def link(monkeypatch):
    """1 Mbit/s each way, so 972 bytes take 8 ms; 100 ms of buffer; 50 ms to anywhere; the clock at 0."""
    monkeypatch.setattr(access, "monotonic", lambda: 0.0)
    udp = access.EmulatedUdp(("127.0.0.1", 0), Member("relay0", "relay", 1, 1, 100), Weather(rtt=0.1), 1)
    node = Recorder()
    yield udp, node, udp.attach(node, lab_ports=[7], stamped=True)
    udp.close()


def test_datagrams_to_a_stranger_leave_after_the_uplink_and_the_route_have_held_them(link):
    udp, node, _ = link
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", 0))
        other.settimeout(10)
        udp.send([(bytes(972), other.getsockname())] * 100, node.host.drops)
        for now, sent in (0.057, 0), (0.061, 1), (0.101, 6), (1, 13):
            node.host.timers.fire_due_timers(now)
            assert udp.sent == sent
        assert other.recv(2000) == bytes(972)


def test_datagrams_to_another_node_leave_at_once_and_carry_their_time_of_arrival(link):
    udp, node, _ = link
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", 0))
        other.settimeout(10)
        udp.stamped_ports = [other.getsockname()[1]]
        node.host.unix_offset = 1000
        udp.send([(bytes(972), other.getsockname())] * 100, node.host.drops)
        assert udp.sent == 13
        arrivals = [access.STAMP.unpack(other.recv(2000)[972:])[0] - 1000 for _ in range(13)]
    assert arrivals == pytest.approx([0.058 + 0.008 * n for n in range(13)], abs=0.001)


@pytest.mark.parametrize(
    ("port", "stamp", "delay"), [(7, stamp_for(0.03), 0.03), (8, b"", 0.05), (7, b"", -access.TICK)]
)
def test_the_downlink_paces_datagrams_after_their_routes_delay(link, port, stamp, delay):
    _, node, outside = link
    node.host.unix_offset = 0
    for _ in range(100):
        outside.receive(bytes(972) + stamp, ("127.0.0.1", port), 0)
    for millisecond in range(300):
        node.host.timers.fire_due_timers(millisecond / 1000)
    # The route and the downlink each release a datagram at the end of a tick.
    expected = [delay + access.TICK + 0.008 * n for n in range(13)]
    assert node.heard == pytest.approx(expected, abs=0.0035)


def test_what_gathered_during_a_long_rest_is_not_queued_again_and_keeps_its_order(link):
    _, node, outside = link
    node.host.lag, node.host.unix_offset, order = 0.015, 0, []
    node.receive = lambda datagram, source, now: order.append((datagram[0], now))
    for number, now in enumerate([0, 0, 0, 0, 0.02]):
        outside.receive(bytes([number]) * 972 + stamp_for(-1), ("127.0.0.1", 7), now)
        outside.in_transit.release(now, now)
    assert order == [(0, 0), (1, 0), (2, 0), (3, 0.02), (4, 0.02)]
