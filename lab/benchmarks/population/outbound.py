"""What relays behind symmetric NAT add at the peak, and what keeping their links costs them.

    python -m lab.benchmarks.population.outbound goodput [--hidden 0.3] [--shards 4]
    python -m lab.benchmarks.population.outbound upkeep

`goodput` plays the peak of `recovery.py`, scaled down in the same way, with no outage. Compare a run with
`--hidden 0`. `upkeep` leaves an unscaled network without users for 25 minutes, and counts every byte that
its hidden relays send and receive: keepalives, new keys, the authorities' probes and the relay list.
Trains, which every relay sends twice a day and here within the run, are shown apart.
"""

import gc
import json
from collections import Counter
from collections.abc import Iterator
from functools import partial
from random import Random
from statistics import mean
from unittest.mock import patch

from lab import MBIT
from lab.benchmarks.population.founded import PrelistedNetwork
from lab.benchmarks.population.recovery import SEEDERS_A_COLLECTION, Peak, fill_shelf
from lab.benchmarks.population.sham import fake_cryptography
from lab.benchmarks.population.sharing import share_lists
from lab.options import new_parser
from lab.processor import metered
from lab.rigs.floods import modelled_work
from lab.shards import Shard, in_shards
from lab.weather import ROUGH
from lab.workload import rounded
from lanternfish.directory.relay import publisher
from lanternfish.directory.trains import send_packet_train
from lanternfish.host import Host
from lanternfish.link import CELL_WIRE_BYTES, Link
from lanternfish.store import SharedPath

PEAK_FROM, PEAK = 90, 40
# The start and length of the idle measurement, which is long enough to include two rekeyings of each link.
IDLE_FROM, IDLE = 300, 1200
KBIT = MBIT / 1000


def play_peak(options, shelf: list[SharedPath], sim: Shard) -> Iterator[Counter[str]]:
    gc.freeze()
    peak = Peak(sim, options, shelf, options.hidden)
    hidden = [machine for machine in peak.relays if machine.nat]
    peak.measure(PEAK_FROM)
    sent_before = sum(machine.up.bytes for machine in hidden)
    counts = peak.measure(PEAK)
    counts["hidden"] = len(hidden)
    counts["hidden sent"] = sum(machine.up.bytes for machine in hidden) - sent_before
    counts["hidden capacity"] = sum(machine.up.rate for machine in hidden)
    yield counts


def goodput(options) -> dict:
    shelf = fill_shelf(options.downloads // SEEDERS_A_COLLECTION, Random(options.seed))
    [shares] = in_shards(options.shards, options.seed, ROUGH, partial(play_peak, options, shelf))
    counts = sum(shares, Counter[str]())
    reachable_capacity = counts["capacity"] - counts["hidden capacity"]
    return {
        "hidden_relays": counts["hidden"],
        "goodput_mbit": counts["goodput"] / PEAK / MBIT,
        "reachable_busy": (counts["sent"] - counts["hidden sent"]) / PEAK / reachable_capacity,
        "hidden_busy": counts["hidden sent"] / PEAK / max(1, counts["hidden capacity"]),
        "relayed_bytes_per_byte": counts["sent"] / counts["goodput"],
        "connections": counts["connections"],
    }


def play_idle(options, sim: Shard) -> Iterator[list[tuple[float, float, float, int]]]:
    hidden = list(filter(sim.owns, PrelistedNetwork(sim, options.relays, hidden=options.hidden).hidden))
    sim.run(IDLE_FROM)
    for machine in hidden:
        machine.up.bytes = machine.down.bytes = 0
    trains: Counter[Host] = Counter()

    def count_train(link: Link, circuit_id: int, cells: int, now: float) -> None:
        trains[link._host] += cells * CELL_WIRE_BYTES
        send_packet_train(link, circuit_id, cells, now)

    with patch.object(publisher, "send_packet_train", count_train):
        sim.run(IDLE)
    yield [
        (
            (machine.up.bytes - trains[machine.host]) / IDLE / KBIT,
            trains[machine.host] / IDLE / KBIT,
            machine.down.bytes / IDLE / KBIT,
            machine.node.status(sim.now)["registration"]["anchors"],
        )
        for machine in hidden
    ]


def upkeep(options) -> dict:
    [shares] = in_shards(options.shards, options.seed, ROUGH, partial(play_idle, options))
    sent, trains, received, anchors = zip(*(row for share in shares for row in share), strict=True)
    figures = {"hidden_relays": len(sent)}
    columns = {"sent_kbit": sent, "trains_kbit": trains, "received_kbit": received, "anchors": anchors}
    for name, values in columns.items():
        figures |= {f"{name}_mean": float(mean(values)), f"{name}_max": max(values)}
    return figures


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("what", choices=["goodput", "upkeep"])
    defaults = {"relays": 3000, "downloads": 350, "scale": 1 / 50, "cores": 1.0, "hidden": 0.3, "shards": 4}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    share_lists()
    gc.set_threshold(200_000, 20, 50)
    figures = goodput(options) if options.what == "goodput" else upkeep(options)
    print(json.dumps({"seed": options.seed, "hidden": options.hidden} | rounded(figures)))


if __name__ == "__main__":
    with fake_cryptography(), metered(), modelled_work():
        main()
