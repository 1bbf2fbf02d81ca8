"""Measures how soon low-rate circuits recover when a relay's uplink falls to a quarter. Needs root.

    python -m lab.benchmarks.uplink_fall --circuits 50

There are three relays of 50 Mbit/s, so every circuit crosses the one that falls, in both directions.
"""

import json

from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser

AMPLE = {"count": 1, "up_mbit": 200, "down_mbit": 200, "public": True}
CROWD_AT, FALL_AT, RISE_AT, END = 30, 80, 140, 170
WINDOWS = {
    "idle": (12, CROWD_AT),
    "loaded": (FALL_AT - 20, FALL_AT),
    **{f"fallen {s}-{s + 5} s": (FALL_AT + s, FALL_AT + s + 5) for s in (0, 5, 10)},
    "fallen 15-60 s": (FALL_AT + 15, RISE_AT),
    "restored 0-15 s": (RISE_AT, RISE_AT + 15),
    "restored 15-30 s": (RISE_AT + 15, END),
}


def run(net, circuits):
    net.make_collection("bulk", [{"count": 1, "bytes": [300_000_000] * 2}])
    net.make_collection("note", [{"count": 1, "bytes": [1000] * 2}])
    net.start_relays([{"count": 3, "up_mbit": 50, "down_mbit": 200}])
    net.start_seeders([AMPLE | {"count": 2, "collections": ["bulk"]}, AMPLE | {"collections": ["note"]}])
    ping = ["ping", net.links["note"], "--interval", "0.5"]
    pingers = [net.add("pinger", AMPLE, argv=ping) for _ in range(8)]
    for _ in range(10):
        net.add_downloader(
            AMPLE | {"start_s": [CROWD_AT, CROWD_AT + 10]}, "bulk", "--circuits", circuits // 10
        )
    relay, stats = net.of("relay")[0].host, {}
    net.agenda += [(FALL_AT, lambda: relay.shape(12.5, 200)), (RISE_AT, lambda: relay.shape(50, 200))]
    for at in {at for window in WINDOWS.values() for at in window}:
        net.agenda.append((at, lambda at=at: stats.update({at: relay.stats()["up"]})))
    net.begin()
    for pinger in pingers:
        net.start(pinger)
    net.wait(END + 1)

    for name, (since, until) in WINDOWS.items():
        rtts = [pong["rtt_ms"] for pinger in pingers for pong in pinger.said("pong", since, until)]
        change = {key: stats[until][key] - stats[since][key] for key in stats[since]}
        figures = {f"echo_p{p}_ms": judge.percentile(rtts, p) for p in (50, 95, 99)} | {
            "echoes": len(rtts),
            "relay_mbit": round(change["bytes"] * 8e-6 / (until - since), 1),
            "modem_mean_ms": round(change["waited_ms"] / max(1, change["packets"])),
            "modem_drops": change["dropped"],
        }
        print(f"{name:17}", json.dumps(figures))
    print(json.dumps({"lateness": net.wan.lateness(), "violations": net.violations}))


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("--circuits", type=int, default=50)
    options = parser.parse_args()
    with emulated(options.seed) as net:
        run(net, options.circuits)
