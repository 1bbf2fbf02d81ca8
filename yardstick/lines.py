#!/usr/bin/env python3
"""Times one cold download whose bottleneck is a home line that is shared, or that changes.

WHO names that line: the `reader`'s downlink, the `seeder`'s uplink, or the uplink of a `relay` that is the
reader's only guard. TROUBLE is one of

    none
    cubic, bbr   a bulk TCP flow; the ideal gets half of the line while the flow runs
    video        TCP in segments of 4 s, which average --other-mbit; the ideal gets the rest
    call         1 Mbit/s of UDP; the ideal gets the rest
    longer       after 20 s, every path to that home is 60 ms longer each way, and a user's ports change
    swing        the rate jumps between the full rate and a tenth of it about every 3 s

The result is one JSON line. A run that is cut off at --patience is scored on the bytes verified by then.
"""

import argparse
import json
import random
import shlex
import socket
import statistics
import sys
import tempfile
import time
from pathlib import Path

import judge
from ideal import ideal_seconds
from wan import Wan

PORT = 7500
AMPLE = {"count": 1, "up_mbit": 30, "down_mbit": 100}
CALL_MBIT, SEGMENT_S, SWING_S, LONGER_MS, LONGER_AT_S = 1, 4, 3, 60, 20
NEW_PORTS = """table ip nat { chain out { type nat hook postrouting priority 100;
    oifname "wan" meta l4proto udp masquerade random; }; }
"""


def send(kind, address, mbit, seconds):
    """Sends the household's other traffic."""
    is_call = kind == "call"
    out = socket.socket(type=socket.SOCK_DGRAM if is_call else socket.SOCK_STREAM)
    if not is_call:
        out.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr" if kind == "bbr" else b"cubic")
    out.connect((address, PORT))
    size, interval = {"call": (1222, 0.01), "video": (int(float(mbit) * 125_000 * SEGMENT_S), SEGMENT_S)}.get(
        kind, (65536, 0)
    )
    began, count = time.monotonic(), 0
    while time.monotonic() < began + float(seconds):
        count += 1
        out.sendall(count.to_bytes(8, "big").ljust(size))
        time.sleep(max(0, began + count * interval - time.monotonic()))


def receive(kind):
    """Prints the rate and the loss of that traffic so far, once a second."""
    if kind == "call":
        source = socket.socket(type=socket.SOCK_DGRAM)
        source.bind(("", PORT))
    else:
        source = socket.create_server(("", PORT)).accept()[0]
    began = said_at = time.monotonic()
    size = count = 0
    while data := source.recv(1 << 20):
        size, count, now = size + len(data), count + 1, time.monotonic()
        if now > said_at + 1:
            said_at, report = now, {"other_mbit": round(size * 8e-6 / (now - began), 2)}
            if kind == "call":
                report["call_loss"] = round(1 - count / int.from_bytes(data[:8], "big"), 3)
            print(json.dumps(report), flush=True)


class Scene:
    def __init__(self, net, wan, options):
        self.net, self.wan, self.options = net, wan, options
        self.is_down = options.who == "reader"
        self.random = random.Random(options.seed)
        line = AMPLE | {"buffer_ms": options.buffer_ms, "down_mbit" if self.is_down else "up_mbit": options.mbit}
        lines = {"reader": AMPLE, "seeder": AMPLE | {"up_mbit": options.seeder_mbit}, options.who: line}
        net.make_collection("film", [{"count": 1, "bytes": [options.mb * 1_000_000] * 2}])
        if options.who == "relay":
            for group, side in [(line, "download")] + [(AMPLE, "seed")] * 11:
                node = net.add("relay", group)
                node.argv = ["relay", "--listen", f"{node.host.address}:{judge.PORT}", "--side", side]
                node.argv += ["--upload", f"{node.shape[0]:.1f}Mbit"]
            net.start_all("relay", "ready")
        else:
            net.start_relays([AMPLE | {"count": 12}])
        net.start_seeders([lines["seeder"] | {"collections": ["film"], "public": options.who == "relay"}])
        self.reader = net.add_downloader(lines["reader"] | {"start_s": 0}, "film")
        self.node = self.reader if self.is_down else net.of(options.who)[0]
        self.home = self.node.host
        self.device = "ifb0" if self.is_down else "wan"
        self.fair_mbit = [(0, options.mbit)]  # What the ideal gets, from each time on.

    def share(self, log):
        options = self.options
        server = self.net.add("server", {"up_mbit": 1000, "down_mbit": 1000}).host
        self.wan.link(self.home, server, rtt_ms=20, loss_pct=0)
        source, sink = (server, self.home) if self.is_down else (self.home, server)
        taken = {"call": CALL_MBIT, "video": options.other_mbit or options.mbit / 4}.get(
            options.trouble, options.mbit / 2
        )
        seconds = options.other_seconds or options.patience
        self.fair_mbit = [(0, options.mbit - taken), (seconds, options.mbit)]
        program = [sys.executable, str(Path(__file__).resolve())]
        sink.spawn([*program, "receive", options.trouble], log)
        time.sleep(1)
        source.spawn([*program, "send", options.trouble, sink.address, taken, seconds])

    def lengthen(self):
        for pair, (rtt_ms, loss_pct) in list(self.wan.links.items()):
            if self.home in pair:
                self.wan.link(*pair, rtt_ms + 2 * LONGER_MS, loss_pct)
        if self.options.who != "relay":
            self.home.run(["nft", "-f", "-"], input=NEW_PORTS, check=True)

    def swing(self):
        """Uses the kernel's shaper, whose buffer holds the same number of bytes at every rate."""
        if self.is_down and len(self.fair_mbit) == 1:
            self.configure("ip link add ifb0 up type ifb")
            self.configure("tc qdisc add dev wan ingress")
            self.configure("tc filter add dev wan ingress u32 match u32 0 0 action mirred egress redirect dev ifb0")
        options, now = self.options, self.net.now()
        mbit = options.mbit / (1 if len(self.fair_mbit) % 2 else 10)
        limit = options.mbit * 125 * options.buffer_ms
        self.configure(f"tc qdisc replace dev {self.device} root tbf rate {mbit}mbit burst 4000 limit {limit}")
        self.fair_mbit.append((now, mbit))
        self.net.agenda.append((now + self.random.uniform(0.5, 1.5) * SWING_S, self.swing))

    def configure(self, command):
        return self.home.run(command.split(), check=True).stdout

    def capacity(self, second):
        mbit = statistics.mean(
            next(rate for at, rate in reversed(self.fair_mbit) if at <= second + tenth / 10) for tenth in range(10)
        )
        return (AMPLE["up_mbit"], mbit) if self.is_down else (mbit, AMPLE["down_mbit"])

    def play(self, log):
        net, reader, trouble = self.net, self.reader, self.options.trouble
        if trouble == "longer":
            net.agenda.append((LONGER_AT_S, self.lengthen))
        elif trouble == "swing":
            net.agenda.append((0, self.swing))
        elif trouble != "none":
            self.share(log)
        net.begin()
        net.wait(self.options.patience, lambda: reader.saved_s)
        seconds = reader.saved_s or net.now()
        for check in net.checks:
            check.result()

        # The ideal pools all relays, so the only guard's uplink is given to it as the reader's downlink.
        if self.options.who == "relay":
            reader.capacity = lambda second: self.capacity(second)[::-1]
        else:
            self.node.capacity = self.capacity
        ideal = ideal_seconds(net.of("relay"), net.of("seeder"), [reader], {"film": reader.verified or 1}, 3)
        modem = self.home.stats()["down" if self.is_down else "up"]
        dropped, passed = modem["dropped"], modem["packets"]
        if trouble == "swing":
            shaper = json.loads(self.configure(f"tc -s -j qdisc show dev {self.device}"))[0]
            dropped, passed = dropped + shaper["drops"], shaper["packets"]
        return (json.loads(log.read_text().splitlines()[-1]) if log.exists() else {}) | {
            "ratio": round(seconds / ideal[reader], 2),
            "seconds": round(seconds),
            "verified": round(reader.verified / net.sizes["film"], 2),
            "line_dropped": round(dropped / (dropped + passed), 3),
            "lateness": self.wan.lateness(),
            "violations": net.violations,
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("who", choices=["reader", "seeder", "relay"])
    parser.add_argument("trouble", choices=["none", "cubic", "bbr", "video", "call", "longer", "swing"])
    parser.add_argument("--command", default="lanternfish")
    defaults = {"mbit": 10, "buffer-ms": 250, "seeder-mbit": 30, "mb": 100, "patience": 200, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--other-mbit", type=float, help="the video's rate; a quarter of the line by default")
    parser.add_argument("--other-seconds", type=float, help="stop the other traffic after this long")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, Wan(options.seed) as wan:
        net = judge.Network(wan, shlex.split(options.command), Path(root), options.seed)
        result = Scene(net, wan, options).play(Path(root, "other"))
    print(json.dumps(result))
    return bool(result["violations"])


if __name__ == "__main__":
    role = {"send": send, "receive": receive}.get(sys.argv[1] if sys.argv[1:] else "")
    sys.exit(role(*sys.argv[2:]) if role else main())
