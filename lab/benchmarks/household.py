"""What a node at full load does to the rest of its household: a ping, and TCP each way. Needs root.

    python -m lab.benchmarks.household relay
    python -m lab.benchmarks.household downloader

The household's server is 20 ms away on a clean path, where TCP alone fills the line. The relay's --upload
is the whole of its uplink, and the downloader's downlink is the narrowest part of its circuits.
"""

import json
import socket
import statistics
import sys
import threading
import time

from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser

THIS_PROGRAM = (sys.executable, "-m", "lab.benchmarks.household")
PORT = 7500
SECONDS = 20
SETTLE_TIME = 25
AMPLE = {"count": 1, "up_mbit": 100, "down_mbit": 200}
HOMES = {"relay": {"up_mbit": 10, "down_mbit": 50}, "downloader": {"up_mbit": 5, "down_mbit": 20}}


def send_forever(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    try:
        while True:
            connection.sendall(bytes(65536))
    except OSError:
        connection.close()


def measure_receive_rate(connection):
    """Reads from a TCP connection for `SECONDS`, and returns the rate in Mbit/s."""
    total, end = 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        total += len(connection.recv(1 << 20))
    return round(total * 8e-6 / SECONDS, 1)


def serve():
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", PORT))

    def echo():
        while True:
            udp.sendto(*udp.recvfrom(100))

    threading.Thread(target=echo).start()
    listener = socket.create_server(("", PORT))
    while True:
        with listener.accept()[0] as connection:
            if connection.recv(1) == b"d":
                send_forever(connection)
            else:
                print(measure_receive_rate(connection), flush=True)


def use(what, server):
    if what == "ping":
        udp, rtts = socket.socket(type=socket.SOCK_DGRAM), []
        udp.settimeout(1)
        end = time.monotonic() + SECONDS
        while (began := time.monotonic()) < end:
            udp.sendto(b"ping", (server, PORT))
            try:
                udp.recv(100)
                rtts.append(1000 * (time.monotonic() - began))
            except TimeoutError:
                rtts.append(1000)
            time.sleep(0.1)
        print(f"median {statistics.median(rtts):.0f} ms, p95 {judge.percentile(rtts, 95):.0f} ms")
        return
    connection = socket.create_connection((server, PORT))
    connection.send(what[0].encode())
    if what == "download":
        print(measure_receive_rate(connection), "Mbit/s")
    else:
        send_forever(connection)


def run(net, role):
    net.make_collection("bulk", [{"count": 1, "bytes": [500_000_000] * 2}])
    if role == "relay":
        net.start_relays([AMPLE | HOMES[role], AMPLE | {"count": 2}])
    else:
        net.start_relays([AMPLE | {"count": 12}])
    net.start_seeders([AMPLE | {"collections": ["bulk"], "public": True}])
    downloader = net.add_downloader(
        AMPLE | {"start_s": 0} | (HOMES[role] if role == "downloader" else {}), "bulk"
    )
    home = net.of(role)[0].host
    server = net.add("server", {"up_mbit": 1000, "down_mbit": 1000}).host
    net.wan.link(home, server, rtt_ms=20, loss_pct=0)
    log = net.root / "uploads"
    server.spawn([*THIS_PROGRAM, "serve"], log)
    time.sleep(2)

    def measure(when):
        for what in ("ping", "download", "upload"):
            net.wait(0.1)
            before = downloader.verified
            said = home.run([*THIS_PROGRAM, "use", what, server.address]).stdout.strip()
            net.wait(0.1)
            said = said or f"{log.read_text().split()[-1]} Mbit/s"
            ours = (downloader.verified - before) * 8e-6 / SECONDS
            print(f"{when:7}{what:9}{said:30} Lanternfish {ours:.1f} Mbit/s")

    agenda, net.agenda = net.agenda, []
    measure("alone")
    net.agenda = agenda
    net.begin()
    net.wait(SETTLE_TIME)
    measure("beside")
    print(json.dumps({"lateness": net.wan.lateness(), "violations": net.violations}))


if __name__ == "__main__":
    if sys.argv[1:] == ["serve"]:
        serve()
    elif sys.argv[1:2] == ["use"]:
        use(*sys.argv[2:])
    else:
        parser = new_parser(__doc__)
        parser.add_argument("role", choices=HOMES)
        options = parser.parse_args()
        with emulated(options.seed) as net:
            run(net, options.role)
