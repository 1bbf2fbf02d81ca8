"""What a delivered gigabyte costs each role in processor time, with many links and few cells on each.

    python -m lab.benchmarks.cell_cost thin     one machine's part of `lab population 0.2`
    python -m lab.benchmarks.cell_cost slice    1/300 of the whole peak, at its real speeds
    python -m lab.benchmarks.cell_cost swarm    a third of the users and relays of swarm.json, without faults

Every node is a process on the lab's emulated links, whose cost is included. Needs Linux, but not root.
"""

import json
import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from msgspec.structs import replace

from lab import records
from lab.layout import Layout
from lab.options import new_parser
from lab.population import population
from lab.rack import Rack
from lab.workload import Cast, Group, Workload
from lanternfish.link.cell import CELL_WIRE_BYTES

SWARM = Path(__file__).parents[2] / "yardstick" / "workloads" / "swarm.json"
WARMUP = 15
STARTS = (0, 5)
SETTLED = 15
SAMPLE_INTERVAL = 3


def thin(speed: float = 0.2, relays: int = 20) -> Workload:
    part = population(speed, network_part=relays / 3000)
    downloaders = [replace(group, start_s=STARTS) for group in part.downloaders]
    return replace(part, downloaders=downloaders, faults=[])


def swarm() -> Workload:
    def third(groups: list[Group]) -> list[Group]:
        return [replace(group, count=round(group.count / 3)) for group in groups]

    whole = Workload.load(SWARM)
    # Only a third of a third of the downloaders are kept, because about a third of the workload's downloads
    # run at any one time.
    downloaders = [replace(group, start_s=STARTS) for group in third(third(whole.downloaders))]
    return replace(whole, relays=third(whole.relays), downloaders=downloaders, faults=[])


def figures(folder: Path, cast: Cast) -> dict[str, object]:
    seen = defaultdict(list)
    for event in records.read(folder):
        if event["t"] >= SETTLED:
            seen[event["who"], event["event"]].append(event)

    def rate(role: str, kind: str, field: str) -> float:
        """Returns the rate per second of one counter, summed over all the nodes in a role."""
        series = [seen[member.name, kind] for member in cast.of(role)]
        return sum((s[-1][field] - s[0][field]) / (s[-1]["t"] - s[0]["t"]) for s in series if len(s) > 1)

    gigabytes = rate("downloader", "progress", "verified_bytes") / 1e9
    if not gigabytes:
        raise SystemExit("Nothing was delivered. Is the machine overloaded?")
    cores = {role: rate(role, "sample", "cpu_s") for role in ("relay", "seeder", "downloader", "idler")}
    relayed = rate("relay", "sample", "sent")
    last_samples = [seen[relay.name, "sample"][-1] for relay in cast.of("relay")]
    return {
        "mbit": round(gigabytes * 8000, 1),
        "cores": round(sum(cores.values()), 2),
        "s_per_gb": {role: round(used / gigabytes) for role, used in cores.items()},
        "all_s_per_gb": round(sum(cores.values()) / gigabytes),
        "relay_us_per_cell": round(1e6 * cores["relay"] * CELL_WIRE_BYTES / relayed, 1),
        "relayed_per_byte": round(relayed / 1e9 / gigabytes, 2),
        "uplink_cuts": sum(last["status"]["links"]["uplink_cuts"] for last in last_samples),
        "late": round(rate("relay", "sample", "late") / rate("relay", "sample", "released"), 4),
    }


def main() -> None:
    loads = {"thin": thin, "slice": lambda: thin(1, 10), "swarm": swarm}
    parser = new_parser(__doc__)
    parser.add_argument("load", choices=loads)
    parser.add_argument("--seconds", type=float, default=30, help="of steady downloading")
    options = parser.parse_args()
    cast = Cast(loads[options.load](), options.seed)
    host = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        epoch = time.time() + WARMUP + 2
        rack = Rack(Layout(cast, 1, WARMUP), [host], 0, folder, folder / "homes", epoch, SAMPLE_INTERVAL)
        try:
            rack.run(until=lambda: rack.recorder.now() > SETTLED + options.seconds)
        finally:
            rack.close()
        print(json.dumps(vars(options) | figures(folder, cast)))


if __name__ == "__main__":
    main()
