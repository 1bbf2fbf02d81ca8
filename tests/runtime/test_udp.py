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
        yield lambda host="127.0.0.1": stack.enter_context(contextlib.closing(udp.UdpSockets((host, 0))))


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
    sender.segments_only_to = set()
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


@pytest.mark.parametrize("may_segment", [True, False])
def test_a_socket_on_all_addresses_answers_each_peer_from_the_one_that_it_asked(new_socket, may_segment):
    server, drops = new_socket("0.0.0.0"), Counter()
    server.segments_only_to, peers = None if may_segment else set(), [new_socket(), new_socket()]
    answer = [bytes(sizes.CELL_SIZE)] * 3 + [b"short"]
    for hosts in ("127.0.0.2", "127.0.0.3"), ("127.0.0.3", "127.0.0.1"):
        asked = {peer: (host, address_of(server)[1]) for peer, host in zip(peers, hosts, strict=True)}
        for peer in peers:
            peer.send([(bytes(sizes.CELL_SIZE), asked[peer])] * 2, drops)
        assert len(read(server, 4)) == 4
        for part in answer[:3], answer[3:]:
            server.send([(datagram, address_of(peer)) for datagram in part for peer in peers], drops)
        for peer in peers:
            assert read(peer, 4) == [(datagram, asked[peer]) for datagram in answer]


def test_an_answer_still_leaves_once_the_machine_has_lost_the_address_that_was_asked(new_socket):
    server, peer, drops = new_socket("0.0.0.0"), new_socket(), Counter()
    server._asked[address_of(peer)] = socket.inet_aton("192.0.2.1")
    server.send([(b"answer", address_of(peer))], drops)
    assert [datagram for datagram, _ in read(peer, 1)] == [b"answer"] and not drops and server.sent == 1


def test_only_so_many_peers_addresses_are_remembered(new_socket, monkeypatch):
    monkeypatch.setattr(udp, "MAX_ASKING_PEERS", 3)
    server = new_socket("0.0.0.0")
    for _ in range(9):
        new_socket().send([(b"hello", ("127.0.0.2", address_of(server)[1]))], Counter())
        assert read(server, 1) and len(server._asked) <= 4


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux segments datagrams")
def test_segments_go_only_to_the_named_addresses_except_in_a_trial(new_socket, monkeypatch):
    sender, proven, other = new_socket(), new_socket(), new_socket()
    for end in proven, other:
        end._v4.setsockopt(socket.IPPROTO_UDP, UDP_GRO, 1)  # Segments then arrive as one long datagram.
    sender.segments_only_to, cell = {address_of(proven)}, bytes(sizes.CELL_SIZE)
    sender.send([(cell, address) for address in [address_of(proven), address_of(other)] * 3], Counter())
    sender.try_segments([([cell] * 2, address_of(other))])
    monkeypatch.setattr(udp, "_batches", None)
    assert len(read(proven, 1)) == 1
    assert [len(datagram) > len(cell) for datagram, _ in read(other, 4)] == [False, False, False, True]
    assert sender.sent == 8
