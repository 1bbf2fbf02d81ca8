"""Ten hosts ask three relays for three-hop circuits, and keep all that they get. Real processes; needs root.

    python -m lab.benchmarks.circuit_flood              ten addresses
    python -m lab.benchmarks.circuit_flood --ports 20   200, since a testing network counts each port as one

A download runs throughout, and another starts in the middle. The relays have 50 Mbit/s up and 100 down.
"""

import json
import os
import socket
import sys
import time
from pathlib import Path
from random import Random

from lab.benchmarks.crowd import AMPLE
from lab.benchmarks.emulated import emulated, exchange_datagrams, judge, mbit_until, resident_mib
from lab.options import new_parser
from lanternfish.directory import Network, Side
from lanternfish.host import Host, no_op_callback
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest

HOSTS = 10
FLOOD_AT, NEWCOMER_AT = 30, 70
TURN_TIME = 0.02


def attack(network: Network, ports: int, requests: int) -> None:
    random, nodes = Random(os.urandom(8)), []
    for _ in range(ports):
        node = UserNode(Host(random, time.time() - time.monotonic()), network, time.monotonic())
        nodes.append((node, socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)))
    while True:
        now = time.monotonic()
        for _ in range(round(requests * TURN_TIME)):
            circuits = random.choice(nodes)[0].circuit_manager(Side.DOWNLOAD)
            if path := circuits.paths.choose_path(now):
                request = bytes([ServiceRequest.WAIT]) + random.randbytes(RENDEZVOUS_COOKIE_SIZE)
                circuits.build(
                    path,
                    request,
                    now,
                    on_open=no_op_callback,
                    on_cell=no_op_callback,
                    on_close=no_op_callback,
                )
        for node, sock in nodes:
            exchange_datagrams(node, sock, now)
        time.sleep(max(0, now + TURN_TIME - time.monotonic()))


def measure(net: judge.Network, ports: int, requests: int, seconds: float) -> dict[str, object]:
    net.make_collection("bulk", [{"count": 1, "bytes": [1_500_000_000] * 2}])
    net.make_collection("note", [{"count": 1, "bytes": [100_000] * 2}])
    net.start_relays([{"count": 3, "up_mbit": 50, "down_mbit": 100}])
    net.start_seeders([AMPLE | {"collections": ["bulk", "note"]}])
    running = net.add_downloader(AMPLE | {"start_s": 0}, "bulk")
    newcomer = net.add_downloader(AMPLE | {"start_s": NEWCOMER_AT}, "note")
    attackers, relays = [net.add("attacker", AMPLE).host for _ in range(HOSTS)], net.of("relay")
    argv = [
        sys.executable,
        "-m",
        "lab.benchmarks.circuit_flood",
        "attack",
        net.root / "network.toml",
        ports,
        requests,
    ]
    net.agenda += [(FLOOD_AT, lambda host=host: host.spawn(argv, net.root / "attack")) for host in attackers]
    memory = []

    def weigh() -> None:
        memory.append(round(max(map(resident_mib, relays))))

    net.begin()
    net.wait(15)
    figures = {
        "mbit_before": mbit_until(net, running, FLOOD_AT, weigh),
        "mbit_during": mbit_until(net, running, FLOOD_AT + seconds, weigh),
    }
    statuses = [json.loads(net.ask(relay, "status", "--json")) for relay in relays]
    return figures | {
        "newcomer_s": newcomer.saved_s and round(newcomer.saved_s - NEWCOMER_AT, 1),
        "flood_mbit": round(sum(host.stats()["up"]["bytes"] for host in attackers) * 8e-6 / seconds),
        "relay_mib": memory,
        "relay_peak_mib": round(max(relay.peak_mib for relay in relays)),
        **{key: [status[key] for status in statuses] for key in ("circuits", "circuits_refused", "load")},
        "lateness": net.wan.lateness(),
        "violations": net.violations + (net.root / "attack").read_text().splitlines()[-1:],
    }


if __name__ == "__main__":
    if sys.argv[1:2] == ["attack"]:
        attack(Network.parse(Path(sys.argv[2]).read_text()), *map(int, sys.argv[3:]))
    parser = new_parser(__doc__)
    parser.add_argument("--requests", type=int, default=50, help="a second from each host, in steps of 50")
    parser.add_argument("--ports", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=150)
    options = parser.parse_args()
    with emulated(options.seed) as net:
        print(json.dumps(vars(options) | measure(net, options.ports, options.requests, options.seconds)))
