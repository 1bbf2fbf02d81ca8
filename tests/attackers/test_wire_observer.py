"""Somebody who sees every packet of every user and relay, from before a hidden download until after it."""

import os
import socket
import struct
import sys
from collections import defaultdict
from pathlib import Path
from random import Random

import numpy
import pytest

import lanternfish
from lab import Weather
from lab.world import Original, World
from lanternfish.manifest import ShareUri
from lanternfish.wire import sizes

COMMON_BYTES = 8  # among the 20 million windows of a capture, chance makes a match once in 100,000 runs
BULK = 100  # datagrams that make a link worth matching by its counters


def findings(links: dict[object, list[bytes]], secrets: list[bytes]) -> set[str]:
    """What there is to learn from the datagrams of each pair of machines, apart from their timing."""
    everything = [datagram for datagrams in links.values() for datagram in datagrams]
    bulk = [datagrams for datagrams in links.values() if len(datagrams) >= BULK]
    stream = b"".join(everything)
    checks = {
        "sizes differ": {len(datagram) for datagram in everything} != {sizes.CELL_SIZE},
        "plaintext": any(secret in stream for secret in secrets),
        "bytes in common": _overlap([_windows(b"".join(datagrams)) for datagrams in links.values()]),
        "indexes in common": _overlap([_field(datagrams, 0) for datagrams in bulk]),
        "counters in common": _overlap([_field(datagrams, 4) for datagrams in bulk]),
    }
    return {finding for finding, found in checks.items() if found}


def _windows(data):
    return numpy.ndarray((len(data) - COMMON_BYTES + 1,), "u8", data, strides=(1,))


def _field(datagrams, offset):
    return numpy.array([int.from_bytes(datagram[offset : offset + 4]) for datagram in datagrams], "u8")


def _distinct(values):
    values = numpy.sort(values)
    return values[numpy.concatenate(([True], values[1:] != values[:-1]))]


def _overlap(groups) -> bool:
    together = numpy.concatenate([_distinct(group) for group in groups])
    return len(_distinct(together)) < len(together)


def _telltales(link: ShareUri, name: str, content: bytes) -> list[bytes]:
    samples = [content[at : at + 16] for at in range(0, len(content) - 16, len(content) // 20)]
    return [link.info_hash[:16], str(link)[-16:].encode(), name.encode(), bytes(16), *samples]


@pytest.mark.parametrize(
    ("leak", "finding"),
    [
        (lambda ours, theirs: ours[:-1], "sizes differ"),
        (lambda ours, theirs: ours[:50] + b"secret" + ours[56:], "plaintext"),
        (lambda ours, theirs: ours[:51] + theirs[300:308] + ours[59:], "bytes in common"),
        (lambda ours, theirs: theirs[:4] + ours[4:], "indexes in common"),
        (lambda ours, theirs: ours[:4] + theirs[4:8] + ours[8:], "counters in common"),
    ],
)
def test_the_observer_would_notice(leak, finding):
    random = Random(1)
    links = {n: [random.randbytes(sizes.CELL_SIZE) for _ in range(BULK)] for n in range(2)}
    assert findings(links, [b"secret"]) == set()
    links[0][7] = leak(links[0][7], links[1][9])
    assert findings(links, [b"secret"]) == {finding}


def test_a_simulated_download_shows_nothing():
    world = World(1, Weather(rtt=0.1, loss=0.03), relays=8)
    links = defaultdict(list)
    world.sim.taps.append(lambda by, to, datagram, now: links[frozenset((by.address, to))].append(datagram))
    original = Original.make("harbour-voices", [300_000])
    world.seeder(original)
    reader = world.downloader(original)
    world.sim.run_until(lambda: reader.saved_at)
    (content,) = original.files.values()
    assert sum(len(datagrams) >= BULK for datagrams in links.values()) >= 4
    assert findings(links, _telltales(original.uri, original.name, content)) == set()


def _sent_by(address: str, pcap: bytes):
    """The destination, IP header and UDP payload of each IPv4 packet from that address."""
    at = 24
    while at + 16 <= len(pcap):
        (size,) = struct.unpack_from("I", pcap, at + 8)
        packet, at = pcap[at + 16 : at + 16 + size], at + 16 + size
        # ICMP is the kernel's, for datagrams that come before a node has started.
        whole = len(packet) == size and packet[0] == 0x45 and packet[9] != socket.IPPROTO_ICMP
        if whole and socket.inet_ntoa(packet[12:16]) == address:
            yield socket.inet_ntoa(packet[16:20]), packet[:20], packet[28:]


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux" or os.geteuid() != 0, reason="the emulator and capture need root")
def test_a_real_packet_capture_shows_nothing(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "yardstick")
    monkeypatch.setenv("PYTHONPATH", str(Path(lanternfish.__file__).parents[1]))
    from judge import Network
    from wan import Wan

    def tap(node):
        with open(node.folder / "pcap", "wb") as pcap:
            node.host.spawn([sys.executable, Path(__file__).with_name("capture.py"), "wan"], stdout=pcap)
        net.wait(30, lambda: (node.folder / "pcap").stat().st_size)
        tapped.append(node)

    def start_tapped(node):
        tap(node)
        start(node)

    line, tapped = {"count": 1, "up_mbit": 20, "down_mbit": 100}, []
    with Wan(1, (80, 120), (3, 3)) as wan:
        net = Network(wan, [sys.executable, "-m", "lanternfish"], tmp_path, 1)
        start, net.start = net.start, start_tapped
        net.make_collection("harbour-voices", [{"count": 1, "bytes": [1_000_000] * 2}])
        net.start_relays([line | {"count": 8}])
        net.start_seeders([line | {"collections": ["harbour-voices"], "public": False}])
        reader = net.add_downloader(line | {"start_s": 0}, "harbour-voices")
        assert net.wait(120, lambda: reader.saved_s)
        net.wait(1)

    links, headers = defaultdict(list), set()
    for node in tapped:
        for to, header, datagram in _sent_by(node.host.address, (node.folder / "pcap").read_bytes()):
            links[frozenset((node.host.address, to))].append(datagram)
            headers.add((header[1], header[8], header[9]))  # type of service, time to live, protocol
    (content,) = (path.read_bytes() for path in (tmp_path / "originals").rglob("*.bin"))
    secrets = _telltales(ShareUri.parse(net.links["harbour-voices"]), "harbour-voices", content)
    assert sum(map(len, links.values())) > 6 * len(content) / sizes.CELL_SIZE
    assert headers == {(0, 64, socket.IPPROTO_UDP)}
    assert findings(links, secrets) == set()
