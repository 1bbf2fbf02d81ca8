"""How much of its uplink the seeder uses during a workload, and what that does to its modem. Needs root.

python -m lab.benchmarks.seeder_uplink yardstick/workloads/single-hidden.json --seed 1
"""

import json
from itertools import pairwise
from pathlib import Path

from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser

# The periods that are reported, in seconds from the first bulk traffic.
SPANS = ((0, 2), (2, 5), (5, 10), (10, 30), (30, 1000))
# Bulk traffic has started once the seeder sends more than this many packets in a tenth of a second.
BULK_PACKETS = 40
TAIL_TIME = 8  # The last seconds of the download are excluded, because there is little left to send.


class Watched(judge.Network):
    """An emulated network that keeps sampling the statistics of the seeder's uplink."""

    def begin(self):
        super().begin()
        self.record = []
        self.watch()

    def watch(self):
        self.record.append({"t": self.now(), **self.of("seeder")[0].host.stats()["up"]})
        self.agenda.append((self.now(), self.watch))


def describe(record, mbit):
    first, last = record[0], record[-1]
    change = {key: last[key] - first[key] for key in first}
    return {
        "busy": round(change["bytes"] * 8e-6 / change["t"] / mbit, 3),
        "mean_queue_ms": round(change["waited_ms"] / max(1, change["packets"])),
        "dropped": change["dropped"],
    }


def main():
    parser = new_parser(__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seconds", action="store_true", help="a line for every second")
    options = parser.parse_args()
    workload = json.loads(options.workload.read_text())
    with emulated(options.seed, workload["links"], network=Watched) as net:
        print(json.dumps(judge.run_workload(net, workload) | net.finish()))
    record, mbit = net.record, net.of("seeder")[0].shape[0]
    start = next(a["t"] for a, b in pairwise(record) if b["packets"] - a["packets"] > BULK_PACKETS)
    end = record[-1]["t"] - (0 if options.seconds else TAIL_TIME)
    print(f"bulk traffic from {start:.1f} s")
    for since, until in [(s, s + 1) for s in range(int(end))] if options.seconds else SPANS:
        span = [each for each in record if start + since - 0.1 < each["t"] <= min(start + until, end)]
        if len(span) > 1:
            print(f"{since}-{span[-1]['t'] - start:.0f} s", describe(span, mbit))


if __name__ == "__main__":
    main()
