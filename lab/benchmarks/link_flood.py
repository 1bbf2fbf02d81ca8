"""Floods a relay with handshakes or junk while one download crosses it and another starts. Needs root.

    python -m lab.benchmarks.link_flood hellos --mbit 50

hellos  valid first messages, from a forged address
junk    random cells, from a forged address
links   whole handshakes from one real host, each followed by a circuit-less link that is never closed

The relay has 20 Mbit/s up and 100 down. There are three relays, so every circuit crosses it.
"""

import json
import random
import socket
import struct
import sys
import time

from lab.benchmarks.emulated import emulated, exchange_datagrams, judge, mbit_until
from lab.options import new_parser
from lanternfish.crypto import PrivateKey, hybrid
from lanternfish.host import Host
from lanternfish.link import CELL_WIRE_BYTES, Links
from lanternfish.link.encrypted import handshake
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.wire import sizes

AMPLE = {"count": 1, "up_mbit": 100, "down_mbit": 200}
FLOOD_AT, NEWCOMER_AT, END = 25, 55, 85
# The attacker uses this many ports, because a testing network treats each port as a separate address.
PORTS = 200


def forge(kind, victim, key, source, per_second):
    chance = random.Random(1)
    payloads = [chance.randbytes(sizes.CELL_SIZE) for _ in range(5000)]
    for n in range(len(payloads) if kind == "hellos" else 0):
        message = hybrid.Initiator(key, handshake.LINK_NOISE_PROLOGUE, chance).message
        payloads[n] = handshake.pad_to_cell_size(handshake.encode_link_hello(key, message, b""), chance)
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    ip = struct.pack(
        ">BBHIBBH4s4s", 0x45, 0, CELL_WIRE_BYTES, 0, 64, 17, 0, *map(socket.inet_aton, (source, victim))
    )
    began, sent = time.monotonic(), 0
    while True:
        time.sleep(0.002)
        while sent < (time.monotonic() - began) * per_second:
            udp = struct.pack(">4H", chance.randrange(1024, 65536), judge.PORT, sizes.CELL_SIZE + 8, 0)
            raw.sendto(ip + udp + chance.choice(payloads), (victim, 0))
            sent += 1


def open_links(victim, key):
    nodes = []
    for n in range(PORTS):
        links = Links(Host(random.Random(n)), ceiling=1e9)
        links.remove = lambda link: None
        nodes.append((links, socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)))
    while True:
        time.sleep(0.02)
        for links, sock in nodes:
            now = time.monotonic()
            if not links.dialling:
                OutgoingLink(links, (victim, judge.PORT), key, now)
            exchange_datagrams(links, sock, now)


def run(net, kind, mbit):
    net.make_collection("bulk", [{"count": 1, "bytes": [300_000_000] * 2}])
    net.make_collection("note", [{"count": 1, "bytes": [100_000] * 2}])
    net.start_relays([{"count": 1, "up_mbit": 20, "down_mbit": max(100, 2 * mbit)}, AMPLE | {"count": 2}])
    net.start_seeders([AMPLE | {"collections": ["bulk", "note"], "public": True}])
    running = net.add_downloader(AMPLE | {"start_s": 0}, "bulk")
    newcomer = net.add_downloader(AMPLE | {"start_s": NEWCOMER_AT}, "note")
    victim = net.of("relay")[0]
    key = PrivateKey(bytes.fromhex((victim.folder / "home" / "relay.key").read_text())).public
    attacker, framed = (
        net.add(role, {"up_mbit": 2000, "down_mbit": 2000}).host for role in ("attacker", "framed")
    )
    argv = [
        sys.executable,
        "-m",
        "lab.benchmarks.link_flood",
        "attack",
        kind,
        victim.host.address,
        key.hex(),
        framed.address,
        mbit,
    ]
    net.agenda.append((FLOOD_AT, lambda: attacker.spawn(argv, net.root / "attack")))

    net.begin()
    net.wait(10)
    figures = {"mbit_before": mbit_until(net, running, FLOOD_AT), "mib_before": round(victim.peak_mib)}
    net.wait(5)
    figures |= {"mbit_during": mbit_until(net, running, END), "mib_during": round(victim.peak_mib)}
    print(
        json.dumps(
            figures
            | {
                "newcomer_s": newcomer.saved_s and round(newcomer.saved_s - NEWCOMER_AT, 1),
                "links": json.loads(net.ask(victim, "status", "--json"))["links"]["links"],
                "flood_bytes": attacker.stats()["up"]["bytes"],
                "reflected_bytes": framed.stats()["down"]["bytes"],
                "lateness": net.wan.lateness(),
                "violations": net.violations,
            }
        ),
        (net.root / "attack").read_text(),
    )


def attack(kind, victim, key, framed, mbit):
    if kind == "links":
        open_links(victim, bytes.fromhex(key))
    else:
        forge(kind, victim, bytes.fromhex(key), framed, float(mbit) * 1e6 / 8 / CELL_WIRE_BYTES)


if __name__ == "__main__":
    if sys.argv[1:2] == ["attack"]:
        attack(*sys.argv[2:])
    parser = new_parser(__doc__)
    parser.add_argument("kind", choices=["hellos", "junk", "links"])
    parser.add_argument("--mbit", type=float, default=50, help="above 50, the relay's downlink is twice this")
    options = parser.parse_args()
    with emulated(options.seed) as net:
        run(net, options.kind, options.mbit)
