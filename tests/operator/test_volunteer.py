"""A relay with a quota, on real sockets, whose event loop the test turns by hand."""

import calendar
import select
import socket

from lab import MBIT
from lab.rigs.directory import NETWORK
from lanternfish.crypto import PrivateKey
from lanternfish.node.relay import RelayNode
from lanternfish.operator.volunteer import ManagedRelay
from lanternfish.runtime import EventLoopDriver, Home, UdpSockets
from lanternfish.wire import sizes

QUOTA = 10**9


def test_a_resting_relay_sends_nothing_until_the_next_month(tmp_path, request):
    udp = UdpSockets(("127.0.0.1", 0))
    driver = EventLoopDriver(udp, Home(tmp_path).open_saved_state("relay"))
    request.addfinalizer(driver.close)
    descriptor, ours = next(each for each in udp.sockets.items() if each[1].family == socket.AF_INET)
    host, start, address = driver.host, driver.now(), ours.getsockname()
    host.unix_offset = calendar.timegm((2030, 12, 31, 23, 59, 0)) - start
    node = RelayNode(host, NETWORK, PrivateKey(bytes(range(32))), address, 20 * MBIT, None, start)
    relay = ManagedRelay(driver, Home(tmp_path), node, QUOTA)

    def bytes_sent_to_a_visitor(seconds):
        with socket.socket(type=socket.SOCK_DGRAM) as visitor:
            visitor.sendto(bytes(sizes.CELL_SIZE), address)
            select.select([descriptor], [], [])
            before = udp.sent_bytes
            for datagram, source in udp.receive(descriptor):
                relay.receive(datagram, source, start + seconds)
            for step in range(10):
                host.timers.fire_due_timers(start + seconds + step / 10)
            udp.send([each for each in host.outbox if each[1][0] == "127.0.0.1"], host.drops)
            host.outbox.clear()
            while host.jobs:
                job = host.jobs.pop()
                job.done(job.work(), start + seconds + 1)
            return udp.sent_bytes - before

    assert bytes_sent_to_a_visitor(1)
    udp.received_bytes += QUOTA
    bytes_sent_to_a_visitor(5)
    assert not any(bytes_sent_to_a_visitor(seconds) for seconds in range(10, 60, 5))
    bytes_sent_to_a_visitor(61)
    assert bytes_sent_to_a_visitor(65)
