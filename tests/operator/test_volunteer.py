"""A relay with a quota, on real sockets, whose event loop the test turns by hand."""

import calendar
import select
import socket
import time

import pytest

from lab import MBIT
from lab.rigs.directory import NETWORK
from lanternfish.crypto import PrivateKey
from lanternfish.node.relay import RelayNode
from lanternfish.operator.volunteer import ManagedRelay
from lanternfish.runtime import EventLoopDriver, Home, UdpSockets
from lanternfish.runtime.hours import Hours
from lanternfish.wire import sizes

QUOTA = 10**9


def start_relay(folder, request, quota, hours=None):
    udp = UdpSockets(("127.0.0.1", 0))
    driver = EventLoopDriver(udp, Home(folder).open_saved_state("relay"))
    request.addfinalizer(driver.close)
    key, now = PrivateKey(bytes(range(32))), driver.now()
    driver.host.unix_offset = calendar.timegm((2030, 12, 15, 0, 0, 0)) - now
    node = RelayNode(driver.host, NETWORK, key, ("127.0.0.1", 7000), 40 * MBIT, None, now)
    return driver, node, ManagedRelay(driver, Home(folder), node, quota, hours)


def test_a_relay_that_is_restarted_while_it_rests_is_silent_from_the_start(tmp_path, request):
    driver, _, relay = start_relay(tmp_path, request, QUOTA)
    driver.udp.received_bytes += QUOTA
    relay.close()
    driver, _, _ = start_relay(tmp_path, request, QUOTA)
    driver.udp.send([(bytes(sizes.CELL_SIZE), ("127.0.0.1", 9))], driver.host.drops)
    assert not driver.udp.sent_bytes


def test_a_busy_relay_with_a_small_quota_leaves_room_for_what_is_on_its_way(tmp_path, request, monkeypatch):
    driver, node, relay = start_relay(tmp_path, request, quota := 30 * 10**6)
    monkeypatch.setattr(type(node.circuit_table), "circuit_count", 1)
    now = driver.now()
    while not driver.udp.is_muted:
        driver.udp.sent_bytes += int(node.upload / 10)
        driver.udp.received_bytes += int(node.upload / 10)
        driver.host.timers.fire_due_timers(now := now + 0.1)
    driver.udp.received_bytes += int(node.upload)  # Its neighbours take a second to notice.
    assert relay.status(now)["month"]["used_bytes"] <= quota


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


def test_a_relay_is_silent_outside_its_hours(tmp_path, request):
    midnight = calendar.timegm((2030, 12, 15, 0, 0, 0))
    hour = time.localtime(midnight).tm_hour
    hours = Hours.parse(f"{(hour + 2) % 24}-{(hour + 4) % 24}")
    driver, _, relay = start_relay(tmp_path, request, None, hours)
    now, seen = driver.now(), [(driver.udp.is_muted, relay.status(driver.now())["resting"])]
    for jump in 2, 2, 22:
        driver.host.unix_offset += jump * 3600
        for _ in range(10):
            driver.host.timers.fire_due_timers(now := now + 1)
        seen.append((driver.udp.is_muted, relay.status(now)["resting"]))
    assert seen == [(True, "hours"), (False, None)] * 2


def test_hours_may_include_a_midnight():
    night, noon = Hours.parse("22-7:30"), time.mktime((2030, 1, 15, 12, 0, 0, 0, 0, -1))
    assert str(night) == "22:00-07:30"
    waits = [night.begin_in_s(noon + hour * 3600) / 3600 for hour in (0, 10, 12, 19, 19.5)]
    assert waits == [10, 0, 0, 0, 14.5]


@pytest.mark.parametrize("text", ["", "9", "9-9", "0-24", "9-24:30", "25-3", "9:60-10", "9am-5pm"])
def test_bad_hours_are_refused(text):
    with pytest.raises(ValueError, match="such as"):
        Hours.parse(text)
