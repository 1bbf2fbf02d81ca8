"""Measures what readers over TCP, whose lines stop and resume, add to strangers' echoes at the same relay.

    python -m lab.benchmarks.hiccups --seed 1 [--scene SCENE]        real processes; needs root

Every reader enters at one relay, and two readers with UDP keep its uplink full. Ten quiet circuits cross it.

    steady      no line stops
    apart       each line loses everything for up to 1.5 s, every few seconds
    together    all lines do so at the same moments, as behind one access point

`late` is the fraction of echoes that took more than 50 ms longer than the idle network's 99th percentile.
"""

import json
import os
import sys
from functools import partial

from lab.benchmarks.emulated import LANTERNFISH, emulated, judge
from lab.options import new_parser

SCENES = "steady", "apart", "together"
LINKS = {"rtt_ms": (80, 120), "loss_pct": (0, 0), "jitter_ms": 2}
AMPLE = {"count": 1, "up_mbit": 200, "down_mbit": 200, "public": True}
IDLE, READERS_START_S, LOADED = (8, 20), [20, 25], (45, 90)
HICCUP_S, BETWEEN_HICCUPS_S = [0.3, 1.5], [2, 5]
MAX_ADDED_MS = 50


def start_relays(net: judge.Network, guard_mbit: float) -> judge.Node:
    for side, mbit in ("seed", 100), ("seed", 100), ("download", guard_mbit):
        relay = net.add("relay", {"up_mbit": mbit, "down_mbit": 200})
        relay.argv = ["relay", "--listen", f"{relay.host.address}:{judge.PORT}", "--upload", f"{mbit}Mbit"]
        relay.argv += ["--side", side]
    net.start_all("relay", "ready")
    return relay


def plan_hiccups(net: judge.Network, readers: list[judge.Node]) -> None:
    at = LOADED[0] - 5 + net.draw(BETWEEN_HICCUPS_S)
    while at < LOADED[1]:
        end = at + net.draw(HICCUP_S)
        for reader in readers:
            net.agenda += [(at, reader.host.cut), (end, partial(reader.host.cut, False))]
        at = end + net.draw(BETWEEN_HICCUPS_S)


def measure(net: judge.Network, scene: str, count: int, guard_mbit: float, udp_count: int) -> dict:
    net.make_collection("bulk", [{"count": 1, "bytes": [300_000_000] * 2}])
    net.make_collection("note", [{"count": 1, "bytes": [1000] * 2}])
    guard = start_relays(net, guard_mbit)
    net.start_seeders([AMPLE | {"count": 2, "collections": ["bulk"]}, AMPLE | {"collections": ["note"]}])
    ping = ["ping", net.links["note"], "--interval", "1"]
    pingers = [net.add("pinger", AMPLE, argv=ping) for _ in range(10)]
    line = {"up_mbit": 20, "down_mbit": 50, "start_s": READERS_START_S}
    readers = [net.add_downloader(line | {"nat": "no-udp"}, "bulk") for _ in range(count)]
    others = [net.add_downloader(line, "bulk") for _ in range(udp_count)]
    for group in {"steady": [], "apart": [[reader] for reader in readers], "together": [readers]}[scene]:
        plan_hiccups(net, group)
    net.begin()
    for pinger in pingers:
        net.start(pinger)
    net.wait(READERS_START_S[1] + 1)
    for node in readers + others:  # Real readers would not compete with the relays for a processor.
        assert node.process
        os.setpriority(os.PRIO_PROCESS, node.process.pid, 19)
    net.wait(LOADED[0] - net.now())
    verified, before = {node: node.verified for node in readers + others}, guard.host.stats()["up"]
    net.wait(LOADED[1] - net.now())
    after, seconds = guard.host.stats()["up"], LOADED[1] - LOADED[0]
    added, expected = [], len(pingers) * seconds
    for pinger in pingers:
        idle_ms = judge.percentile([pong["rtt_ms"] for pong in pinger.said("pong", *IDLE)], 99)
        added += [pong["rtt_ms"] - idle_ms for pong in pinger.said("pong", *LOADED)]
    return {
        **{f"added_p{percent}_ms": judge.percentile(added, percent) for percent in (50, 99, 100)},
        "late": sum(ms > MAX_ADDED_MS for ms in added) / len(added),
        "lost": max(0, 1 - len(added) / expected),
        "tcp_mbit": sum(node.verified - verified[node] for node in readers) * 8e-6 / seconds,
        "udp_mbit": sum(node.verified - verified[node] for node in others) * 8e-6 / seconds,
        "guard_mbit": (after["bytes"] - before["bytes"]) * 8e-6 / seconds,
        "modem_wait_ms": (after["waited_ms"] - before["waited_ms"]) / (after["packets"] - before["packets"]),
        "lateness": net.wan.lateness(),
        "violations": net.violations,
    }


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--scene", choices=SCENES, default="apart")
    parser.add_argument("--readers", type=int, default=20)
    parser.add_argument("--udp-readers", type=int, default=2)
    parser.add_argument("--relay-mbit", type=float, default=20)
    parser.add_argument("--command", help="another build's `lanternfish`")
    options = parser.parse_args()
    with emulated(options.seed, LINKS, command=[options.command] if options.command else LANTERNFISH) as net:
        result = measure(net, options.scene, options.readers, options.relay_mbit, options.udp_readers)
    rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 3))
    print(json.dumps(vars(options) | rounded))
    sys.exit(bool(result["violations"]) or not result["added_p99_ms"] <= MAX_ADDED_MS)


if __name__ == "__main__":
    main()
