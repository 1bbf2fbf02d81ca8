"""How much of its path one circuit fills: real processes on the yardstick's emulator. Needs root.

    python -m lab.benchmarks.one_circuit single-hidden --seed 1

The path's limit is what its narrowest uplink carries as content, less the loss on the links. A hidden
seeder picks its relays blindly, so a path may cross one twice, which lowers the limit. The download is
timed from its first verified piece, and also from a cold start.
"""

import json
import statistics

from lab.benchmarks.emulated import YARDSTICK, emulated, judge
from lab.options import new_parser
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.wire.sizes import CHUNK_SIZE


def measure(net: judge.Network, workload: dict) -> dict:
    (collection,), (seeder,), (downloader,) = (workload[k] for k in ("collections", "seeders", "downloaders"))
    net.make_collection(collection["name"], collection["files"])
    net.start_relays(workload["relays"])
    net.start_seeders([seeder])
    node = net.add_downloader(downloader, collection["name"], "--circuits", 1)
    net.begin()
    net.wait(workload["deadline_s"], lambda: node.saved_s)
    end = node.saved_s or net.now()
    first = next(event for event in node.said("progress") if event["verified_bytes"])
    survives = (1 - statistics.mean(workload["links"]["loss_pct"]) / 100) ** (4 if seeder["public"] else 6)
    limit = (
        min(n.shape[0] for n in net.of("relay") + net.of("seeder")) * CHUNK_SIZE / CELL_WIRE_BYTES * survives
    )
    mbit = (node.verified - first["verified_bytes"]) * 8e-6 / (end - first["t"])
    seeded = net.of("seeder")[0].host.stats()["up"]["bytes"]
    busiest = max(relay.host.stats()["up"]["bytes"] for relay in net.of("relay")) / seeded
    limit /= max(1, busiest)
    figures = net.finish()
    return {
        "mbit": round(mbit, 2),
        "busiest_relay_sent_per_seeded_byte": round(busiest, 2),
        "limit_mbit": round(limit, 2),
        "share_of_limit": round(mbit / limit, 3),
        "share_from_cold": round(node.verified * 8e-6 / end / limit, 3),
        "lateness": figures["lateness"],
        "violations": figures["violations"],
    }


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("workload", choices=["single-public", "single-hidden", "worst-links"])
    options = parser.parse_args()
    workload = json.loads((YARDSTICK / "workloads" / f"{options.workload}.json").read_text())
    with emulated(options.seed, workload["links"]) as net:
        print(json.dumps(vars(options) | measure(net, workload)))


if __name__ == "__main__":
    main()
