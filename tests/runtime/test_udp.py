"""Sockets must behave alike whether `_batches` moves their datagrams or Python does."""

import contextlib
import select
import socket
import sys
from collections import Counter
from random import Random

import pytest

from lanternfish.runtime import udp
from lanternfish.system import sockets
from lanternfish.wire import sizes

TIMEOUT = 20
UDP_GRO, UNKNOWN_OPTION = 104, 999
SIZES = [sizes.CELL_SIZE] * 20 + [0, 1, sizes.CELL_SIZE - 1, sizes.CELL_SIZE + 1, 5000]


@pytest.fixture(params=["in C", "in Python"])
def new_socket(request, monkeypatch):
    if request.param == "in Python":
        monkeypatch.setattr(udp, "_batches", None)
    elif not udp._batches:
        pytest.skip("the C module is not built")
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(udp.UdpSockets(("127.0.0.1", 0))))


def address_of(end):
    return end._v4.getsockname()


def read(end, count):
    heard = []
    while len(heard) < count and select.select([end._v4], [], [], TIMEOUT)[0]:
        heard += end.receive(end._v4.fileno())
    assert end.receive(end._v4.fileno()) == []
    return heard


@pytest.mark.parametrize("seed", range(12))
def test_each_neighbour_gets_its_own_in_order_and_the_refused_are_counted(new_socket, seed):
    random, sender, drops = Random(seed), new_socket(), Counter()
    neighbours = {address_of(end): end for end in (new_socket() for _ in range(1 + seed))}
    addresses = [*neighbours, ("127.0.0.1", 0)]
    lengths = SIZES if seed % 2 else [sizes.CELL_SIZE]
    outbox = [
        (random.randbytes(random.choice(lengths)), address)
        for address in random.choices(addresses, k=40 * len(addresses))
    ]
    sender.send(outbox, drops)
    for address, end in neighbours.items():
        expected = [
            (datagram[: sizes.CELL_SIZE + 1], address_of(sender)) for datagram, to in outbox if to == address
        ]
        assert read(end, len(expected)) == expected
    assert sender.sent == sum(end.received for end in neighbours.values()) == len(outbox) - drops.total()


def test_more_cells_than_one_call_takes_all_arrive_and_are_read_a_batch_at_a_time(new_socket, monkeypatch):
    monkeypatch.setattr(udp, "MAX_RECEIVE_BATCH", 70)
    sender, end = new_socket(), new_socket()
    sender.may_segment = False
    cells, address = [bytes([n]) * sizes.CELL_SIZE for n in range(75)], address_of(end)
    sender.send([(cell, address) for cell in cells], Counter())
    first = end.receive(end._v4.fileno())
    assert len(first) <= 70
    assert [cell for cell, _ in first + read(end, 75 - len(first))] == cells


def test_sources_are_told_apart_however_many(new_socket):
    end = new_socket()
    for number in range(2500):
        with contextlib.closing(udp.UdpSockets((f"127.0.{number // 250}.{1 + number % 250}", 0))) as other:
            other.send([(b"hello", address_of(end))], Counter())
            assert read(end, 1) == [(b"hello", address_of(other))]


def test_every_datagram_counts_as_its_true_size_and_no_more(new_socket):
    sender, end = new_socket(), new_socket()
    for size in 0, sizes.CELL_SIZE, sizes.CELL_SIZE + 2, 9000, 1:
        sender.send([(bytes(size), address_of(end))] * 3, Counter())
        assert [len(datagram) for datagram, _ in read(end, 3)] == [min(size, sizes.CELL_SIZE + 1)] * 3
        assert end.received_bytes == sender.sent_bytes


def test_cells_are_not_joined_where_the_kernel_does_not_know_segmentation(new_socket, monkeypatch):
    """Such a kernel ignores the request, so a receiver that asks for joined cells shows what was sent."""
    monkeypatch.setattr(sockets, "UDP_SEGMENT", UNKNOWN_OPTION)
    sender, receiver = new_socket(), new_socket()
    with contextlib.suppress(OSError):  # Only Linux has the option, and only Linux joins cells.
        receiver._v4.setsockopt(socket.IPPROTO_UDP, UDP_GRO, 1)
    cell = bytes(sizes.CELL_SIZE)
    sender.send([(cell, address_of(receiver))] * 5, Counter())
    monkeypatch.setattr(udp, "_batches", None)  # It would separate joined cells.
    assert [len(datagram) for datagram, _ in read(receiver, 1)] == [len(cell)] * 5


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux joins datagrams")
@pytest.mark.parametrize("size", [1, 700, sizes.CELL_SIZE, 1400, 9000])
def test_joined_datagrams_arrive_and_count_as_if_they_had_come_singly(new_socket, size):
    sender, end = new_socket(), new_socket()
    datagrams = [bytes([n]) * size for n in range(6)] + [b"!"]
    joining = [(socket.IPPROTO_UDP, sockets.UDP_SEGMENT, size.to_bytes(2, sys.byteorder))]
    sender._v4.sendmsg(datagrams, joining, 0, address_of(end))
    assert read(end, 7) == [(datagram[: sizes.CELL_SIZE + 1], address_of(sender)) for datagram in datagrams]
    assert end.received_bytes == 6 * size + 1 + 7 * udp.HEADER_BYTES
