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


@pytest.fixture
def link(monkeypatch):
    """1 Mbit/s each way, so 972 bytes take 8 ms; 100 ms of buffer; 50 ms to anywhere; the clock at 0."""
    monkeypatch.setattr(access, "monotonic", lambda: 0.0)
    udp = access.EmulatedUdp(("127.0.0.1", 0), Member("relay0", "relay", 1, 1, 100), Weather(rtt=0.1), 1)
    node = Recorder()
    yield udp, node, udp.attach(node, lab_ports=[7])
    udp.close()


def test_datagrams_leave_after_the_uplink_and_the_route_have_held_them(link):
    udp, node, _ = link
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", 0))
        other.settimeout(10)
        udp.send([(bytes(972), other.getsockname())] * 100, node.host.drops)
        for now, sent in (0.057, 0), (0.061, 1), (0.101, 6), (1, 13):
            node.host.timers.expire(now)
            assert udp.sent == sent
        assert other.recv(2000) == bytes(972)


@pytest.mark.parametrize(("port", "delay"), [(7, 0), (8, 0.05)])
def test_the_downlink_paces_everyone_and_only_strangers_are_delayed_again(link, port, delay):
    _, node, outside = link
    for _ in range(100):
        outside.receive(bytes(972), ("127.0.0.1", port), 0)
    for millisecond in range(300):
        node.host.timers.expire(millisecond / 1000)
    assert node.heard == pytest.approx([delay + 0.008 * n for n in range(13)], abs=0.0035)


def test_what_gathered_during_a_long_rest_is_not_queued_again_and_keeps_its_order(link):
    _, node, outside = link
    node.host.lag, order = 0.015, []
    node.receive = lambda datagram, source, now: order.append((datagram[0], now))
    for number, now in enumerate([0, 0, 0, 0, 0.02]):
        outside.receive(bytes([number]) * 972, ("127.0.0.1", 7), now)
    assert order == [(0, 0), (1, 0), (2, 0), (3, 0.02), (4, 0.02)]
