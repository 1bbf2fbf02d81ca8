"""The driver on real loopback sockets, with a node that only echoes."""

import contextlib
import gc
import math
import select
import socket
import sys
import threading
import time
import weakref

import pytest

from lanternfish import system
from lanternfish.host import UNSYNCED_VALUE_KEY
from lanternfish.runtime import EventLoopDriver, Refused, SavedState, UdpSockets, udp
from lanternfish.wire import sizes

TIMEOUT = 20


class Echo:
    def __init__(self, host):
        self.host = host
        self.heard = []

    def receive(self, datagram, source, now):
        self.heard.append((datagram, source))
        self.host.outbox.append((datagram, source))

    def status(self, now):
        return {}


@pytest.fixture
def driver(tmp_path):
    with contextlib.closing(EventLoopDriver(UdpSockets(), SavedState(tmp_path / "memory.db"))) as driver:
        yield driver


@contextlib.contextmanager
def running(driver):
    node = Echo(driver.host)
    thread = threading.Thread(target=driver.run, args=(node,))
    thread.start()
    try:
        yield node
    finally:
        driver.call_soon_threadsafe(driver.stop)
        thread.join()


def port(driver, family):
    ports = [sock.getsockname()[1] for sock in driver.udp.sockets.values() if sock.family == family]
    return ports[0] if ports else pytest.skip("this machine lacks the address family")


@pytest.mark.parametrize(("family", "address"), [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")])
def test_datagrams_come_and_go_with_plain_addresses(driver, family, address):
    with running(driver) as node, socket.socket(family, socket.SOCK_DGRAM) as other:
        other.settimeout(TIMEOUT)
        try:
            other.bind((address, 0))
        except OSError:
            pytest.skip("no such loopback address here")
        for number in range(50):
            other.sendto(bytes([number]) * sizes.CELL_SIZE, (address, port(driver, family)))
        assert [other.recv(2000) for _ in range(50)] == [bytes([n]) * sizes.CELL_SIZE for n in range(50)]
        assert {source for _, source in node.heard} == {(address, other.getsockname()[1])}


@pytest.mark.skipif(sys.platform == "win32", reason="Windows drops it")
def test_an_overlong_datagram_is_not_cut_down_to_a_cell(driver):
    with running(driver), socket.socket(type=socket.SOCK_DGRAM) as other:
        other.settimeout(TIMEOUT)
        other.sendto(bytes(5000), ("127.0.0.1", port(driver, socket.AF_INET)))
        assert len(other.recv(9000)) > sizes.CELL_SIZE


def test_what_follows_an_overlong_datagram_is_read_in_the_same_turn(driver):
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        for datagram in bytes(5000), b"next":
            other.sendto(datagram, ("127.0.0.1", port(driver, socket.AF_INET)))
    select.select([driver.udp._v4], [], [], TIMEOUT)
    time.sleep(0.1)
    assert driver.udp.receive(driver.udp._v4.fileno())[-1][0] == b"next"


def test_a_refused_send_is_counted_and_the_rest_leave(driver):
    with running(driver), socket.socket(type=socket.SOCK_DGRAM) as other:
        other.settimeout(TIMEOUT)
        other.bind(("127.0.0.1", 0))
        outbox = [(b"lost", ("127.0.0.1", 0)), (b"next", other.getsockname())]
        driver.call_and_wait(lambda now: driver.host.outbox.extend(outbox))
        assert other.recv(10) == b"next"
    assert sum(driver.host.drops.values()) == 1


def test_timers_never_fire_early(driver):
    due, fired = driver.now() + 0.02, []
    driver.host.timer(fired.append, due)
    driver.stop(due + 0.01)
    driver.run(Echo(driver.host))
    assert len(fired) == 1
    assert fired[0] >= due


def test_a_timer_that_holds_up_the_loop_is_recorded_by_name(driver):
    def slow_sweep(now):
        time.sleep(0.05)
        driver.stop(now)

    driver.host.timer(slow_sweep, driver.now())
    driver.run(Echo(driver.host))
    recorded = driver.pauses.status(driver.now())["longest"]
    assert slow_sweep.__qualname__ in [pause["longest_step"] for pause in recorded]


def test_the_host_learns_how_long_a_slow_turn_delayed_its_datagrams(driver):
    made_at = []

    def stall(now):
        made_at.append(now)
        time.sleep(0.05)
        driver.stop(now)

    driver.host.timer(stall, driver.now())
    driver.run(Echo(driver.host))
    assert driver.host.send_delay_s(made_at[0]) >= 0.05
    assert driver.host.send_delay_s(made_at[0] - 10) == driver.host.send_delay_s(driver.now()) == 0


def test_a_datagram_is_never_stamped_before_it_was_read(driver, monkeypatch):
    """As it would be if the process were stopped between reading the clock and reading the socket."""
    receive, read_at, stamps = driver.udp.receive, [], []

    def receive_after_a_pause(descriptor):
        time.sleep(0.01)
        read_at.append(driver.now())
        return receive(descriptor)

    def stamp(datagram, source, now):
        stamps.append(now)
        driver.stop(now)

    node = Echo(driver.host)
    monkeypatch.setattr(node, "receive", stamp)
    monkeypatch.setattr(driver.udp, "receive", receive_after_a_pause)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.sendto(b"cell", ("127.0.0.1", port(driver, socket.AF_INET)))
    driver.run(node)
    assert stamps[0] >= read_at[0]


@pytest.mark.parametrize("reader", ["the best", "Python"])
def test_a_node_learns_how_long_its_datagrams_can_have_waited_in_the_socket(driver, monkeypatch, reader):
    if reader == "Python":
        monkeypatch.setattr(udp, "_batches", None)
    host, node, heard = driver.host, Echo(driver.host), []

    def note(datagram, source, now):
        heard.append((min(now, host.arrived_at), host.unknown_wait_s, now))
        driver.stop(now)

    monkeypatch.setattr(node, "receive", note)
    time.sleep(0.05)  # The first socket that asks for stamps makes the kernel switch them on.
    began = driver.now()
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        for datagram in b"one", b"other":
            other.sendto(datagram, ("127.0.0.1", port(driver, socket.AF_INET)))
    time.sleep(0.2)
    driver.run(node)
    assert len(heard) == 2
    for at, unknown_wait_s, now in heard:
        assert began - 0.001 < at <= now and at - unknown_wait_s < now - 0.1
        assert not (udp._batches and unknown_wait_s)
    assert (host.arrived_at, host.unknown_wait_s) == (math.inf, 0)


def test_a_stuck_queue_holds_up_only_itself_and_keeps_its_order(driver):
    gate, order = threading.Event(), []

    def done(name, now):
        order.append((name, threading.current_thread()))
        if name == "other":
            gate.set()
        elif name == "second":
            driver.stop(now)

    driver.host.run("disk", lambda: gate.wait(TIMEOUT) and "first", done)
    driver.host.run("disk", lambda: "second", done)
    driver.host.run("elsewhere", lambda: "other", done)
    driver.run(Echo(driver.host))
    assert order == [(name, threading.current_thread()) for name in ("other", "first", "second")]


def test_a_failure_goes_to_its_handler_or_else_ends_the_node(driver):
    handled = []
    driver.host.run("disk", lambda: 1 / 0, pytest.fail, lambda error, now: handled.append(type(error)))
    driver.host.run("disk", lambda: [][0], pytest.fail)
    with pytest.raises(IndexError):
        driver.run(Echo(driver.host))
    assert handled == [ZeroDivisionError]


def test_a_call_from_another_thread_brings_back_its_exception_and_spares_the_loop(driver):
    with running(driver):
        with pytest.raises(ZeroDivisionError):
            driver.call_and_wait(lambda now: 1 / 0)
        assert driver.call_and_wait(lambda now: threading.current_thread()) is not threading.current_thread()


def test_what_was_remembered_in_the_last_turn_is_recalled_after_a_restart(driver, tmp_path):
    def last_words(now):
        driver.host.save_value("entries", b"abc")
        driver.stop(now)

    driver.call_soon_threadsafe(last_words)
    driver.run(Echo(driver.host))
    assert SavedState(tmp_path / "memory.db").load() == {"entries": b"abc"}
    assert system.is_owner_only(tmp_path / "memory.db")


def test_a_port_in_use_is_refused_with_advice():
    with socket.socket(type=socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        with pytest.raises(Refused, match="choose another port"):
            UdpSockets(holder.getsockname())


def test_garbage_that_has_grown_old_is_collected_without_waiting_for_more_objects(driver, monkeypatch):
    monkeypatch.setattr("lanternfish.runtime.driver.FULL_GC_INTERVAL_S", 0.01, raising=False)
    freed = threading.Event()

    def make_old_garbage(now):
        cycle = Echo(None)
        cycle.host = cycle
        weakref.finalize(cycle, freed.set)
        gc.collect(1)

    with running(driver):
        driver.call_soon_threadsafe(make_old_garbage)
        assert freed.wait(TIMEOUT)


def test_the_unsynced_value_is_written_while_the_database_is_stalled(driver, tmp_path):
    state = driver._saved_state
    state.queue_for_saving({"key": b"value"})
    state.save()
    with running(driver), state._saving:
        driver.call_and_wait(lambda now: driver.host.save_value("key", b"stalled"))
        for size in range(8, 4097, 8):
            driver.call_and_wait(
                lambda now, size=size: driver.host.save_value(UNSYNCED_VALUE_KEY, b"x" * size)
            )
        deadline = time.monotonic() + TIMEOUT
        while SavedState(tmp_path / "memory.db").load() != {"key": b"value", UNSYNCED_VALUE_KEY: b"x" * 4096}:
            assert time.monotonic() < deadline
            time.sleep(0.01)
